//! The protobuf messages of etcd's v3 API, reduced to the fields in use.
//!
//! They are declared here so that the build needs no `protoc`. Field numbers are those of etcd's
//! `rpc.proto` and `kv.proto`. Where at most one variant of a `oneof` is set, optional fields have
//! the same encoding.

use bytes::Bytes;
use mirrorvol_core::metadata_trust::ReadPath;
use prost::Message;

/// A request message with the gRPC method that accepts it.
pub trait Call: Message + Clone + 'static {
    const PATH: &str;
    type Response: Message + Default + 'static;

    fn get_header(response: &Self::Response) -> ResponseHeader;
}

macro_rules! define_calls {
    ($($request:ty => $response:ty, $path:literal;)*) => {$(
        impl Call for $request {
            const PATH: &str = $path;
            type Response = $response;

            fn get_header(response: &$response) -> ResponseHeader {
                response.header
            }
        }
    )*};
}

define_calls! {
    RangeRequest => RangeResponse, "/etcdserverpb.KV/Range";
    TxnRequest => TxnResponse, "/etcdserverpb.KV/Txn";
    DeleteRangeRequest => EmptyResponse, "/etcdserverpb.KV/DeleteRange";
    CompactionRequest => EmptyResponse, "/etcdserverpb.KV/Compact";
    LeaseGrantRequest => LeaseResponse, "/etcdserverpb.Lease/LeaseGrant";
    LeaseRevokeRequest => EmptyResponse, "/etcdserverpb.Lease/LeaseRevoke";
    LeaseKeepAliveRequest => LeaseResponse, "/etcdserverpb.Lease/LeaseKeepAlive";
    LeaseTimeToLiveRequest => LeaseResponse, "/etcdserverpb.Lease/LeaseTimeToLive";
    StatusRequest => StatusResponse, "/etcdserverpb.Maintenance/Status";
}

/// Only branches that never run write this key.
pub const UNWRITTEN_KEY: &str = "/mirrorvol/unwritten";

pub const WATCH_PATH: &str = "/etcdserverpb.Watch/Watch";
pub const MEMBER_LIST_PATH: &str = "/etcdserverpb.Cluster/MemberList";

#[derive(Clone, Copy, Message)]
pub struct ResponseHeader {
    #[prost(uint64, tag = 2)]
    pub member_id: u64,
    #[prost(int64, tag = 3)]
    pub revision: i64,
    #[prost(uint64, tag = 4)]
    pub raft_term: u64,
}

#[derive(Clone, Message)]
pub struct EmptyResponse {
    #[prost(message, required, tag = 1)]
    pub header: ResponseHeader,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(int64, tag = 2)]
    pub create_revision: i64,
    #[prost(int64, tag = 3)]
    pub mod_revision: i64,
    #[prost(bytes = "bytes", tag = 5)]
    pub value: Bytes,
    #[prost(int64, tag = 6)]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub struct RangeRequest {
    #[prost(string, tag = 1)]
    pub key: String,
    /// Exclusive. Empty selects `key` alone.
    #[prost(string, tag = 2)]
    pub range_end: String,
    #[prost(int64, tag = 3)]
    pub limit: i64,
    /// 0 selects the latest revision.
    #[prost(int64, tag = 4)]
    pub revision: i64,
    #[prost(bool, tag = 8)]
    pub keys_only: bool,
}

impl RangeRequest {
    pub fn contains_key(&self, key: &str) -> bool {
        key == self.key || (self.key.as_str()..self.range_end.as_str()).contains(&key)
    }
}

#[derive(Clone, Message)]
pub struct RangeResponse {
    #[prost(message, required, tag = 1)]
    pub header: ResponseHeader,
    #[prost(message, repeated, tag = 2)]
    pub kvs: Vec<KeyValue>,
    #[prost(bool, tag = 3)]
    pub more: bool,
}

#[derive(Clone, Message)]
pub struct PutRequest {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(bytes = "bytes", tag = 2)]
    pub value: Bytes,
    #[prost(int64, tag = 3)]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub struct DeleteRangeRequest {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(string, tag = 2)]
    pub range_end: String,
}

#[derive(Clone, Message)]
pub struct Compare {
    /// An enumeration in which 0 means equal.
    #[prost(int32, tag = 1)]
    result: i32,
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(string, tag = 3)]
    key: String,
    #[prost(int64, optional, tag = 6)]
    mod_revision: Option<i64>,
    #[prost(bytes, optional, tag = 7)]
    value: Option<Vec<u8>>,
    /// If not empty, the comparison must hold for every key from `key` up to this one.
    #[prost(string, tag = 64)]
    range_end: String,
}

impl Compare {
    const GREATER: i32 = 1;
    const LESS: i32 = 2;

    /// Requires that `key` was last modified at `mod_revision`, which is 0 for an absent key.
    pub fn new(key: &str, mod_revision: i64) -> Self {
        const TARGET_MOD_REVISION: i32 = 2;
        Self {
            target: TARGET_MOD_REVISION,
            key: key.into(),
            mod_revision: Some(mod_revision),
            ..Self::default()
        }
    }

    /// Requires that `key` was not created or modified after `revision`.
    pub fn for_unmodified_key(key: &str, revision: i64) -> Self {
        Self { result: Self::LESS, ..Self::new(key, revision + 1) }
    }

    /// Requires that no key under `prefix` was created or modified after `revision`.
    pub fn for_unmodified_prefix(prefix: &str, revision: i64) -> Self {
        Self { range_end: get_prefix_end(prefix), ..Self::for_unmodified_key(prefix, revision) }
    }

    /// Requires that `key` exists, and has `value`.
    pub fn for_value(key: &str, value: Vec<u8>) -> Self {
        const TARGET_VALUE: i32 = 3;
        Self { target: TARGET_VALUE, key: key.into(), value: Some(value), ..Self::default() }
    }

    /// Requires that the value of `key` starts with `prefix`, and continues with a byte below 255.
    pub fn for_value_prefix(key: &str, prefix: &[u8]) -> Vec<Self> {
        let build_bound = |result, value| Self { result, ..Self::for_value(key, value) };
        vec![
            build_bound(Self::GREATER, prefix.into()),
            build_bound(Self::LESS, [prefix, &[u8::MAX]].concat()),
        ]
    }
}

#[derive(Clone, Message)]
pub struct RequestOp {
    #[prost(message, optional, tag = 1)]
    pub range: Option<RangeRequest>,
    #[prost(message, optional, tag = 2)]
    pub put: Option<PutRequest>,
    #[prost(message, optional, tag = 3)]
    pub delete: Option<DeleteRangeRequest>,
    #[prost(message, optional, tag = 4)]
    pub txn: Option<TxnRequest>,
}

impl RequestOp {
    pub fn new_get(key: &str) -> Self {
        Self::new_range(RangeRequest { key: key.into(), ..RangeRequest::default() })
    }

    pub fn new_range(range: RangeRequest) -> Self {
        Self { range: Some(range), ..Self::default() }
    }

    pub fn new_put(key: &str, value: Bytes, lease: i64) -> Self {
        Self { put: Some(PutRequest { key: key.into(), value, lease }), ..Self::default() }
    }

    pub fn new_delete(key: &str) -> Self {
        let request = DeleteRangeRequest { key: key.into(), range_end: String::new() };
        Self { delete: Some(request), ..Self::default() }
    }

    pub fn new_prefix_deletion(prefix: &str) -> Self {
        let request = DeleteRangeRequest { key: prefix.into(), range_end: get_prefix_end(prefix) };
        Self { delete: Some(request), ..Self::default() }
    }

    pub fn new_txn(txn: TxnRequest) -> Self {
        Self { txn: Some(txn), ..Self::default() }
    }

    /// Returns whether any branch stores a value.
    pub fn has_put(&self) -> bool {
        let mut nested = self.txn.iter().flat_map(|txn| txn.success.iter().chain(&txn.failure));
        self.put.is_some() || nested.any(Self::has_put)
    }

    /// Counts as etcd does for its limit, for a transaction that nests no other.
    pub fn count_nested_operations(&self) -> usize {
        (self.txn.as_ref())
            .map_or(0, |it| it.compare.len().max(it.success.len()).max(it.failure.len()))
    }

    pub fn get_written_keys(&self) -> Vec<&str> {
        let nested = self.txn.iter().flat_map(|txn| txn.success.iter().chain(&txn.failure));
        let mut keys: Vec<_> = nested.flat_map(Self::get_written_keys).collect();
        keys.extend(self.put.iter().map(|put| put.key.as_str()));
        keys.extend(self.delete.iter().map(|delete| delete.key.as_str()));
        keys
    }
}

#[derive(Clone, Message)]
pub struct ResponseOp {
    #[prost(message, optional, tag = 1)]
    pub range: Option<RangeResponse>,
    #[prost(message, optional, tag = 4)]
    pub txn: Option<TxnResponse>,
}

impl ResponseOp {
    pub fn into_key_value(self) -> Option<KeyValue> {
        self.range?.kvs.pop()
    }
}

#[derive(Clone, Message)]
pub struct TxnRequest {
    #[prost(message, repeated, tag = 1)]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = 2)]
    pub success: Vec<RequestOp>,
    #[prost(message, repeated, tag = 3)]
    pub failure: Vec<RequestOp>,
}

impl TxnRequest {
    /// etcd appends a transaction to its log unless both branches have only ranges. A deletion of an
    /// absent key adds no revision and does not count toward the quota, so a full etcd accepts it.
    pub fn with_read_path(mut self, path: ReadPath) -> Self {
        let is_read_only = self.success.iter().chain(&self.failure).all(|it| it.range.is_some());
        if is_read_only && path == ReadPath::Log {
            self.failure.push(RequestOp::new_delete(UNWRITTEN_KEY));
        }
        self
    }
}

#[derive(Clone, Message)]
pub struct TxnResponse {
    #[prost(message, required, tag = 1)]
    pub header: ResponseHeader,
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
    #[prost(message, repeated, tag = 3)]
    pub responses: Vec<ResponseOp>,
}

#[derive(Clone, Message)]
pub struct CompactionRequest {
    #[prost(int64, tag = 1)]
    pub revision: i64,
    /// The answer follows the removal from the member's database.
    #[prost(bool, tag = 2)]
    pub is_physical: bool,
}

#[derive(Clone, Message)]
pub struct LeaseGrantRequest {
    #[prost(int64, tag = 1)]
    pub ttl_seconds: i64,
}

#[derive(Clone, Message)]
pub struct LeaseRevokeRequest {
    #[prost(int64, tag = 1)]
    pub id: i64,
}

/// The method is a bidirectional stream. A stream of one request yields one response.
#[derive(Clone, Message)]
pub struct LeaseKeepAliveRequest {
    #[prost(int64, tag = 1)]
    pub id: i64,
}

#[derive(Clone, Message)]
pub struct LeaseTimeToLiveRequest {
    #[prost(int64, tag = 1)]
    pub id: i64,
}

/// The response to a grant, a keep-alive or a query of the remaining time.
#[derive(Clone, Message)]
pub struct LeaseResponse {
    #[prost(message, required, tag = 1)]
    pub header: ResponseHeader,
    #[prost(int64, tag = 2)]
    pub id: i64,
    /// Not positive if the lease has expired.
    #[prost(int64, tag = 3)]
    pub ttl_seconds: i64,
}

#[derive(Clone, Message)]
pub struct StatusRequest {}

#[derive(Clone, Message)]
pub struct StatusResponse {
    #[prost(message, required, tag = 1)]
    pub header: ResponseHeader,
    #[prost(string, tag = 2)]
    pub version: String,
    #[prost(uint64, tag = 4)]
    pub leader_id: u64,
    /// The member's last committed log entry. etcd reads it after the header's revision.
    #[prost(int64, tag = 5)]
    pub raft_index: i64,
    /// The cluster's alarms, such as `memberID:1 alarm:NOSPACE`.
    #[prost(string, repeated, tag = 8)]
    pub errors: Vec<String>,
    /// The size of the member's database without its free pages.
    #[prost(uint64, tag = 9)]
    pub used_bytes: u64,
}

#[derive(Clone, Message)]
pub struct MemberListRequest {}

#[derive(Clone, Message)]
pub struct MemberListResponse {
    /// Each is an encoded `Member`.
    #[prost(bytes = "bytes", repeated, tag = 2)]
    pub members: Vec<Bytes>,
}

#[derive(Clone, Message)]
pub struct WatchRequest {
    #[prost(message, optional, tag = 1)]
    pub create: Option<WatchCreateRequest>,
    #[prost(message, optional, tag = 2)]
    pub cancel: Option<WatchCancelRequest>,
}

#[derive(Clone, Message)]
pub struct WatchCreateRequest {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(string, tag = 2)]
    pub range_end: String,
    #[prost(int64, tag = 3)]
    pub start_revision: i64,
    #[prost(int64, tag = 7)]
    pub watch_id: i64,
}

#[derive(Clone, Message)]
pub struct WatchCancelRequest {
    #[prost(int64, tag = 1)]
    pub watch_id: i64,
}

#[derive(Clone, Message)]
pub struct WatchResponse {
    #[prost(int64, tag = 2)]
    pub watch_id: i64,
    #[prost(bool, tag = 4)]
    pub canceled: bool,
    #[prost(message, repeated, tag = 11)]
    pub events: Vec<WatchEvent>,
}

#[derive(Clone, Message)]
pub struct WatchEvent {
    /// An enumeration in which 0 is a put and 1 a deletion.
    #[prost(bool, tag = 1)]
    pub is_deletion: bool,
    #[prost(message, required, tag = 2)]
    pub kv: KeyValue,
}

/// Returns the exclusive end of the keys that start with `prefix`, which ends in `/`.
pub fn get_prefix_end(prefix: &str) -> String {
    let mut end = prefix.to_owned();
    let last = end.pop().filter(char::is_ascii_punctuation).expect("a prefix ends in a separator");
    end.push((last as u8 + 1).into());
    end
}

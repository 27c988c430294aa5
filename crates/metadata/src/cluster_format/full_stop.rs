//! The raise from formats 1 to 4, whose daemons cannot run beside those of a later one.
//!
//! The builds of formats 1 and 2 do not know the format's key. The raise stops them by also
//! converting the values that they read before they register, acquire a volume or change anything.

use bytes::Bytes;
use mirrorvol_core::format::Format;

use crate::{
    Error,
    certificates::REVOCATIONS_KEY,
    cluster::CLUSTER_KEY,
    entry::{ENTRY_ROOT, convert_value, encode_value},
    etcd::{
        messages::{
            Compare, KeyValue, RangeRequest, RangeResponse, RequestOp, TxnRequest, get_prefix_end,
        },
        transport::Transport,
    },
    version::{REGISTRATION_PREFIX, Version, parse_daemon_name},
};

// A build that drops format 5 must refuse such a cluster, because only `finalize` may raise it.
const _: () = assert!(Format::OLDEST.0 == 5);

/// Every waiting daemon polls, so it stops at the first page that has an older daemon.
const PAGE_KEY_COUNT: i64 = 20;
/// The tables of the client fences of formats 2 to 4.
const OBSOLETE_TABLES: [&str; 4] =
    ["fences", "snapshot-clients", "known-gateways", "awaited-gateways"];

/// Returns the conversions that accompany the raise.
pub(super) async fn build_conversion(transport: &Transport) -> Result<TxnRequest, Error> {
    let cluster = read_key(transport, CLUSTER_KEY).await?;
    let revocations = read_key(transport, REVOCATIONS_KEY).await?;
    let compare = [(CLUSTER_KEY, &cluster), (REVOCATIONS_KEY, &revocations)]
        .map(|(key, pair)| Compare::new(key, pair.as_ref().map_or(0, |pair| pair.mod_revision)));
    let revocations = match &revocations {
        Some(pair) => convert_value(pair)?,
        None => encode_value(&Bytes::new()),
    };
    let mut success = vec![RequestOp::new_put(REVOCATIONS_KEY, revocations, 0)];
    success.extend(
        OBSOLETE_TABLES
            .map(|table| RequestOp::new_prefix_deletion(&format!("{ENTRY_ROOT}{table}/"))),
    );
    if let Some(pair) = &cluster {
        success.push(RequestOp::new_put(CLUSTER_KEY, convert_value(pair)?, 0));
    }
    Ok(TxnRequest { compare: compare.into(), success, failure: Vec::new() })
}

/// Returns a revision at which every registered daemon supported `Format::OLDEST`.
pub(super) async fn check_registrations(transport: &Transport) -> Result<i64, Error> {
    let mut request = RangeRequest {
        key: REGISTRATION_PREFIX.into(),
        range_end: get_prefix_end(REGISTRATION_PREFIX),
        limit: PAGE_KEY_COUNT,
        ..RangeRequest::default()
    };
    loop {
        let page = read_range(transport, request.clone()).await?;
        if request.revision == 0 {
            request.revision = page.header.revision;
        }
        let mut older_daemons = Vec::new();
        for pair in &page.kvs {
            if Version::from_registration(pair)?.max_format < Format::OLDEST {
                older_daemons.extend(parse_daemon_name(&pair.key));
            }
        }
        if !older_daemons.is_empty() {
            older_daemons.extend(page.more.then(|| "and possibly more".into()));
            return Err(Error::OlderDaemons(older_daemons.join(", ")));
        }
        match page.kvs.last() {
            Some(last) if page.more => request.key = format!("{}\0", last.key),
            _ => return Ok(request.revision),
        }
    }
}

pub(super) async fn read_key(transport: &Transport, key: &str) -> Result<Option<KeyValue>, Error> {
    let request = RangeRequest { key: key.into(), ..RangeRequest::default() };
    Ok(read_range(transport, request).await?.kvs.pop())
}

async fn read_range(transport: &Transport, range: RangeRequest) -> Result<RangeResponse, Error> {
    let request = TxnRequest { success: vec![RequestOp::new_range(range)], ..Default::default() };
    let response = transport.call_unchecked(request).await?.responses.pop();
    response
        .and_then(|it| it.range)
        .ok_or_else(|| Error::Unavailable("a read has no result".into()))
}

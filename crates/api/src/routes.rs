//! The routes, each with its request and response type.
//!
//! The request of a `Get` or `Delete` route is its query string; that of any other is its body.

use std::marker::PhantomData;

use mirrorvol_core::id::Name;

use crate::*;

/// Every response has this header, whose value is the controller's release.
pub const VERSION_HEADER: &str = "mirrorvol-version";
/// Every response has this header, whose value is the newest format that the controller supports.
pub const MAX_FORMAT_HEADER: &str = "mirrorvol-max-format";
/// In a response about one volume, its id. A request with that id in `If-Match` fails on any other.
pub const VOLUME_ID_HEADER: &str = "mirrorvol-volume-id";
/// Every response has this header, whose value is the format that the controller writes.
pub const ACTIVE_FORMAT_HEADER: &str = "mirrorvol-active-format";
/// Followed by a volume's id, it can replace that volume's name in a path.
pub const VOLUME_ID_PREFIX: &str = "id:";
/// All changes with one value of this header have one effect and one response.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// Every response has this header. A key that starts with its value was created after the last loss or
/// restore of etcd, so that the absence of its record shows that it is new.
pub const KEY_PREFIX_HEADER: &str = "mirrorvol-key-prefix";
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;
/// `true` in a stored response, and `false` in any other after the key was accepted.
pub const REPLAY_HEADER: &str = "idempotent-replayed";
/// The largest request body.
pub const MAX_BODY_BYTES: usize = 2 << 20;
/// The most names in one `CreateVolumes`.
pub const MAX_CREATE_COUNT: usize = 20_000;
/// The most volumes in one `DeleteVolumes`.
pub const MAX_DELETE_COUNT: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Get,
    Post,
    Put,
    Delete,
}

pub struct Route<Request, Response> {
    pub method: Method,
    /// Has one `{parameter}` per name that `format_path` takes.
    pub path: &'static str,
    types: PhantomData<fn(Request) -> Response>,
}

impl<Request, Response> Route<Request, Response> {
    /// Returns the one of `names` that is the path's `{volume}`.
    pub fn find_volume<'a>(&self, names: &[&'a Name]) -> Option<&'a Name> {
        names.first().copied().filter(|_| self.path.starts_with(GET_VOLUME.path))
    }

    /// Substitutes `names` for the path's parameters, in order.
    pub fn format_path(&self, names: &[&Name]) -> String {
        assert_eq!(self.path.matches('{').count(), names.len(), "parameters of {}", self.path);
        let mut names = names.iter();
        let segments = self.path.split('/').map(|segment| {
            let name = if segment.starts_with('{') { names.next() } else { None };
            name.map_or(segment, |name| name.as_str())
        });
        segments.collect::<Vec<_>>().join("/")
    }
}

macro_rules! define_routes {
    ($($(#[$doc:meta])* $name:ident = $method:ident $path:literal, $request:ty => $response:ty;)*) => {$(
        $(#[$doc])*
        pub const $name: Route<$request, $response> =
            Route { method: Method::$method, path: $path, types: PhantomData };
    )*};
}

define_routes! {
    /// Sorted by name, or by urgency if `VolumeQuery::needs_attention` is set without `after`.
    LIST_VOLUMES = Get "/v1/volumes", VolumeQuery => Vec<VolumeStatus>;
    /// Returns when the volumes are usable. If any name is taken, it creates none.
    CREATE_VOLUMES = Post "/v1/volumes", CreateVolumes => CreatedVolumes;
    /// Makes a volume that was created with `is_import` available to all clients.
    CONFIRM_IMPORT = Post "/v1/volumes/{volume}/import-confirmation", Empty => VolumeStatus;
    /// Returns at once. A volume that needs no parent stays unchanged.
    FLATTEN_VOLUME = Post "/v1/volumes/{volume}/flatten", Empty => VolumeStatus;
    GET_VOLUME = Get "/v1/volumes/{volume}", Empty => VolumeStatus;
    /// Refused while the volume is attached, unless it is forced.
    DELETE_VOLUME = Delete "/v1/volumes/{volume}", DeleteVolume => Empty;
    /// Succeeds also if some volumes are not deleted, and lists those.
    DELETE_VOLUMES = Post "/v1/volume-deletions", DeleteVolumes => DeletedVolumes;
    /// Refused while the volume or one of its snapshots is attached.
    RENAME_VOLUME = Post "/v1/volumes/{volume}/rename", RenameVolume => VolumeStatus;
    CHANGE_LABELS = Post "/v1/volumes/{volume}/labels", ChangeLabels => VolumeStatus;
    /// Returns when the replicas have stored the attachment, and its gateway accepts connections.
    ATTACH_VOLUME = Post "/v1/volumes/{volume}/attachments", AttachVolume => AttachmentStatus;
    /// Returns when no request of the clients can succeed.
    DETACH_VOLUME = Delete "/v1/volumes/{volume}/attachments", DetachVolume => VolumeStatus;
    SET_SHARING = Put "/v1/volumes/{volume}/sharing", SetEnabled => VolumeStatus;
    RESIZE_VOLUME = Put "/v1/volumes/{volume}/size", ResizeVolume => VolumeStatus;
    SET_LIMITS = Put "/v1/volumes/{volume}/limits", SetLimits => VolumeStatus;
    SET_WRITE_QUORUM = Put "/v1/volumes/{volume}/write-quorum", SetWriteQuorum => VolumeStatus;
    GET_LINEAGE = Get "/v1/volumes/{volume}/lineage", Empty => VolumeLineage;
    GET_LINEAGE_GRAPH = Get "/v1/volumes/{volume}/lineage/graph", Empty => LineageGraph;
    /// Oldest first.
    LIST_EVENTS = Get "/v1/volumes/{volume}/events", Empty => Vec<VolumeEvent>;
    TAKE_OVER_VOLUME = Post "/v1/volumes/{volume}/takeover", TakeOverVolume => VolumeStatus;
    /// Returns at once. Poll `GET_VOLUME` until `last_scrub.request` reaches the returned one.
    START_SCRUB = Post "/v1/volumes/{volume}/scrub", Empty => StartedScrub;
    ACKNOWLEDGE_WRITES = Post "/v1/volumes/{volume}/acknowledgement", AcknowledgeWrites => VolumeStatus;
    /// Shows what keeping this replica's history discards, for both of the next two routes.
    PREVIEW_CHOICE = Get "/v1/volumes/{volume}/replicas/{node}/preview", Empty => ChoicePreview;
    FORCE_PROMOTE = Post "/v1/volumes/{volume}/replicas/{node}/promote", ConfirmChoice => VolumeStatus;
    /// Returns when the other histories are erased. Their resync continues.
    RESOLVE_VOLUME = Post "/v1/volumes/{volume}/replicas/{node}/keep", ConfirmChoice => VolumeStatus;
    /// The response is not JSON, but a stream of encoded frames.
    EXPORT_REPLICA = Get "/v1/volumes/{volume}/replicas/{node}/image", Empty => export::ExportFrame;

    /// Oldest first.
    LIST_SNAPSHOTS = Get "/v1/volumes/{volume}/snapshots", Empty => Vec<SnapshotStatus>;
    LIST_ALL_SNAPSHOTS = Get "/v1/snapshots", SnapshotQuery => Vec<VolumeSnapshot>;
    GET_SNAPSHOT = Get "/v1/volumes/{volume}/snapshots/{snapshot}", Empty => SnapshotStatus;
    CREATE_SNAPSHOT = Post "/v1/volumes/{volume}/snapshots", CreateSnapshot => SnapshotStatus;
    CREATE_SNAPSHOT_GROUP = Post "/v1/snapshot-groups", CreateSnapshotGroup => SnapshotGroup;
    DELETE_SNAPSHOT = Delete "/v1/volumes/{volume}/snapshots/{snapshot}", Empty => Empty;
    ATTACH_SNAPSHOT = Post "/v1/volumes/{volume}/snapshots/{snapshot}/attachments", AttachVolume => AttachmentStatus;
    DETACH_SNAPSHOT = Delete "/v1/volumes/{volume}/snapshots/{snapshot}/attachments", DetachVolume => Empty;
    /// Ascending, and at most `MAX_DIFF_RANGE_COUNT`.
    DIFF_SNAPSHOTS = Get "/v1/volumes/{volume}/snapshots/{snapshot}/diff", DiffSnapshots => Vec<ByteRange>;
    /// Returns once the intent is durable. Poll `GET_VOLUME` until its `revert` has ended.
    REVERT_SNAPSHOT = Post "/v1/volumes/{volume}/snapshots/{snapshot}/revert", RevertSnapshot => RevertStatus;
    /// The response is not JSON, but a backup stream.
    EXPORT_BACKUP = Get "/v1/volumes/{volume}/snapshots/{snapshot}/backup", ExportBackup => backup_stream::BackupFrame;
    /// The request's body is not JSON, but a backup stream of any length.
    IMPORT_BACKUP = Put "/v1/volumes/{volume}/backup", backup_stream::BackupFrame => ImportedBackup;

    LIST_NODES = Get "/v1/nodes", NodeQuery => Vec<NodeStatus>;
    GET_NODE = Get "/v1/nodes/{node}", Empty => NodeStatus;
    /// Declares the node lost for good. Refused while it is up.
    REMOVE_NODE = Delete "/v1/nodes/{node}", Empty => RemovedNode;
    /// Returns when no client of that gateway can read or write.
    EVACUATE_GATEWAY = Delete "/v1/gateways/{gateway}/attachments", Empty => EvacuatedGateway;
    /// Removes a retired gateway from the cluster's status. Refused while it is up or has attachments.
    REMOVE_GATEWAY = Delete "/v1/gateways/{gateway}", Empty => Empty;
    /// Removes a retired controller from the cluster's status. Refused while it is up.
    REMOVE_CONTROLLER = Delete "/v1/controllers/{controller}", Empty => Empty;
    /// Lists the volumes that `REMOVE_FORMER_DISK` would change.
    PREVIEW_FORMER_DISK = Get "/v1/nodes/{node}/former-disk", Empty => FormerDiskPreview;
    /// Declares the disks lost that a running node had before its present one.
    REMOVE_FORMER_DISK = Delete "/v1/nodes/{node}/former-disk", Empty => RemovedNode;
    /// Returns at once. Poll `GET_NODE` until `replica_count` is 0.
    SET_DRAIN = Put "/v1/nodes/{node}/drain", SetEnabled => NodeStatus;
    /// `target` is a node, a host or a rack, here and in the next three routes.
    SET_TARGET_DRAIN = Put "/v1/drains/{target}", SetEnabled => Vec<NodeStatus>;
    GET_TARGET_DRAIN = Get "/v1/drains/{target}", Empty => Vec<NodeStatus>;
    SET_MAINTENANCE = Put "/v1/maintenance/{target}", SetEnabled => StopSafety;
    CHECK_STOP_SAFETY = Get "/v1/maintenance/{target}", Empty => StopSafety;

    GET_LOAD = Get "/v1/load", LoadQuery => ClusterLoad;
    GET_CLUSTER = Get "/v1/cluster", Empty => ClusterStatus;
    /// Oldest first.
    LIST_CLUSTER_EVENTS = Get "/v1/cluster/events", EventQuery => Vec<ClusterEvent>;
    GET_CERTIFICATES = Get "/v1/cluster/certificates", Empty => CertificateUsage;
    GET_REVOCATIONS = Get "/v1/cluster/revocations", Empty => Revocations;
    SET_REVOCATIONS = Put "/v1/cluster/revocations", SetRevocations => Empty;
    GET_RECOVERY_PLAN = Get "/v1/cluster/recovery", Empty => RecoveryReport;
    /// Returns when each volume that waited for the named machines is served or refused.
    RECOVER_CLUSTER = Post "/v1/cluster/recovery", RecoverCluster => RecoveryReport;
    REBUILD_CLUSTER = Post "/v1/cluster/rebuild", RebuildCluster => RebuildReport;
    GET_UPGRADE = Get "/v1/cluster/upgrade", Empty => UpgradeStatus;
    FINALIZE_UPGRADE = Post "/v1/cluster/upgrade", FinalizeUpgrade => UpgradeStatus;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_path_substitutes_names_in_order() {
        let (volume, node) = ("vm-1".parse().unwrap(), "node-2".parse().unwrap());
        let path = FORCE_PROMOTE.format_path(&[&volume, &node]);
        assert_eq!(path, "/v1/volumes/vm-1/replicas/node-2/promote");
    }
}

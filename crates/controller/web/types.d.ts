// The fields of the API's responses that the page reads. /openapi.json describes them.

interface ClusterStatus {
  volumes: Record<
    | "total"
    | "healthy"
    | "degraded"
    | "read_only"
    | "unavailable"
    | "quarantined"
    | "needing_attention"
    | "attached"
    | "with_attachments"
    | "with_discarded_writes"
    | "with_lost_blocks",
    number
  >;
  resync: {
    running_count: number;
    waiting_count: number;
    bytes_per_second: number;
    remaining_seconds: number | null;
  };
  moves: {
    finished_count: number;
    running_count: number;
    planned_count: number;
    remaining_seconds: number | null;
  };
  racks: {
    node_count: number;
    up_node_count: number;
    replica_count: number;
    in_sync_replica_count: number;
  }[];
  daemons: {
    role: string;
    name: string;
    is_up: boolean;
    attachment_count: number;
    snapshot_attachment_count: number;
  }[];
  gateways: {
    name: string;
    write_p99_micros: number | null;
    writes_per_second: number;
    failed_requests_per_second: number;
    stalled_volume_count: number;
  }[];
  elected_controller: string | null;
  capacity_bytes: number;
  allocated_bytes: number;
  write_p99_micros: number | null;
  used_bytes: number;
  free_bytes: number;
  latency_target_micros: number | null;
  upgrade: {
    active_format: number;
    max_format: number;
    daemon_count: number;
    outdated_daemons: string[];
  };
  awaited: { name: string; kind: string; rack: string | null; volume_count: number }[];
  warnings: string[];
  advisories: string[];
}

interface NodeStatus {
  name: string;
  rack: string;
  host: string | null;
  state: string;
  replica_count: number;
  in_sync_replica_count: number;
  resyncing_replica_count: number;
  used_bytes: number;
  free_bytes: number;
  slowness: { latency_micros: number; peer_latency_micros: number } | null;
  is_draining: boolean;
  is_in_maintenance: boolean;
}

interface StopSafety {
  nodes: string[];
  is_safe_to_stop: boolean;
  blocking_volume_count: number;
  etcd_blocker: string | null;
}

interface ReplicaStatus {
  node: string;
  rack: string | null;
  state: string;
  reason: string | null;
  progress: { total_bytes: number; finished_bytes: number } | null;
  is_quarantined: boolean;
}

interface ByteRange {
  offset_bytes: number;
  length_bytes: number;
}

interface VolumeStatus {
  name: string;
  id: string;
  created_millis: number | null;
  labels: Record<string, string>;
  size_bytes: number;
  state: string;
  owner: string | null;
  generation: number;
  replicas: ReplicaStatus[];
  reason: string | null;
  options: string[];
  needs_attention: boolean;
  used_bytes: number;
  lost_block_count: number;
  discarded_writes: { node: string; path: string }[];
  lost_ranges: ByteRange[];
  unreadable_snapshots: { name: string; lost_ranges: ByteRange[] }[];
  attachments: AttachmentStatus[];
  limits: VolumeLimits;
  clone: CloneStatus | null;
  revert: RevertStatus | null;
}

interface RevertStatus {
  is_import: boolean;
  snapshot: string | null;
  state:
    "starting" | "importing" | "reverting" | "blocked" | "completed" | "cancelled" | "abandoned";
  percent: number;
}

interface Window {
  showSaveFilePicker?: (options: { suggestedName: string }) => Promise<FileSystemFileHandle>;
}

interface CloneStatus {
  source: string;
  is_flat: boolean;
  total_bytes: number;
  finished_bytes: number | null;
}

interface VolumeLimits {
  requests_per_second: number | null;
  bytes_per_second: number | null;
  burst?: { requests_per_second: number; duration_seconds: number };
}

interface OperationLoad {
  requests_per_second: number;
  bytes_per_second: number;
  p99_latency_micros: number;
}

interface ClusterLoad {
  volumes: {
    name: string;
    read: OperationLoad;
    write: OperationLoad;
    throttled_percent: number | null;
  }[];
  silent_gateways: string[];
}

interface AttachmentStatus {
  id: string;
  gateway: string;
  client: string;
  is_read_only: boolean;
  uri: string | null;
}

interface SnapshotStatus {
  name: string;
  id: string;
  size_bytes: number;
  used_bytes: number | null;
  group_snapshots: string[];
  created_millis: number;
  creation: "complete" | "pending" | "unconfirmed";
  is_damaged: boolean;
  attachments: AttachmentStatus[];
  lost_ranges: ByteRange[];
}

interface VolumePage {
  volumes: VolumeStatus[];
  totalCount: number;
}

type CountBound = "exact" | "at_least" | "at_most";

type GraphEntry =
  | {
      kind: "generation";
      generation: {
        id: string;
        number: number;
        start_sequence: number;
        members: string[];
        reason: string;
      };
      is_head: boolean;
      is_fork: boolean;
      nodes: string[];
      writes_since_fork: number | null;
      count_bound: CountBound;
    }
  | {
      kind: "unreachable_branch";
      node: string;
      writes_since_fork: number | null;
      count_bound: CountBound;
    }
  | {
      kind: "diverged_writes";
      node: string;
      first_sequence: number;
      last_sequence: number;
      count_bound: CountBound;
    }
  | { kind: "omitted"; first_number: number; last_number: number };

interface GraphRow {
  lane: number;
  is_tip: boolean;
  is_base: boolean;
  entry: GraphEntry;
}

interface LineageGraph {
  rows: GraphRow[];
  replicas: { node: string; verdict: string; reason: string }[];
  warnings: string[];
}

interface VolumeEvent {
  time_millis: number;
  actor: string | null;
  message: string;
}

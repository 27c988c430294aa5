// The fields of the API's responses that the page reads. /openapi.json describes them.

interface ClusterStatus {
  volumes: Record<
    "total" | "healthy" | "degraded" | "read_only" | "unavailable" | "quarantined" | "attached",
    number
  >;
  resync: {
    running_count: number;
    waiting_count: number;
    bytes_per_second: number;
    remaining_seconds: number | null;
  };
  racks: {
    node_count: number;
    up_node_count: number;
    replica_count: number;
    in_sync_replica_count: number;
  }[];
  gateways: { writes_per_second: number }[];
  elected_controller: string | null;
  capacity_bytes: number;
  allocated_bytes: number;
  write_p99_micros: number | null;
  warnings: string[];
}

interface NodeStatus {
  name: string;
  rack: string;
  state: string;
  replica_count: number;
  in_sync_replica_count: number;
  resyncing_replica_count: number;
  is_draining: boolean;
  is_in_maintenance: boolean;
}

interface ReplicaStatus {
  node: string;
  rack: string | null;
  state: string;
  reason: string | null;
  progress: { region_count: number; finished_region_count: number } | null;
}

interface VolumeStatus {
  name: string;
  size_bytes: number;
  state: string;
  owner: string | null;
  generation: number;
  replicas: ReplicaStatus[];
  reason: string | null;
  options: string[];
}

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
    }
  | { kind: "diverged_writes"; node: string; first_sequence: number; last_sequence: number }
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
}

interface VolumeEvent {
  time_millis: number;
  message: string;
}

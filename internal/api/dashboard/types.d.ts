// The parts of the admin API's JSON that the page reads. docs/admin-api.md describes the fields.

export interface DiscoveredNode {
  name: string;
  url: string;
}

export interface Counters {
  reads: number;
  failed_reads: number;
  uploads: number;
  served_bytes: number;
  cross_region_sent_bytes: number;
  rebuilds: number;
  demotions: number;
  promotions: number;
  repaired_records: number;
}

export interface Histogram {
  bounds_seconds: number[];
  counts: number[];
}

export interface Report extends Counters {
  fast_bytes: number;
  fast_limit_bytes: number;
  capacity_bytes: number;
  capacity_limit_bytes: number;
  failed_volumes: number;
  replicas: number;
  fragments: number;
  unready_groups: number;
  repair_queue_records: number;
  demotion_queue_replicas: number;
  read_latency?: Histogram;
  hottest_videos?: { id: string; views_per_second: number }[];
}

export interface NodeStatus extends Report {
  name: string;
  region: string;
  machine: string;
  state: string;
  reachable: boolean;
  safe_to_stop: boolean;
}

export interface RegionStatus extends Report {
  name: string;
  nodes: number;
  reachable_nodes: number;
}

export interface Status {
  collected_at: string;
  reported_by: string;
  epoch: number;
  demotion_paused: boolean;
  moving_slots: number;
  videos: number;
  hot_videos: number;
  committed_videos: number;
  deleted_videos: number;
  degraded_videos: number;
  at_risk_videos: number;
  unassessed_groups: number;
  storage_ratio: number;
  totals: Report;
  regions: RegionStatus[];
  nodes: NodeStatus[];
  control_plane: { controllers: unknown[]; reachable_count: number; has_quorum: boolean };
}

export interface Policy {
  reason: string;
  half_life_seconds: number;
  views_per_half_life: number;
  promotion_threshold: number;
  release_threshold: number;
}

export interface Explanation {
  tier: string;
  size_bytes: number;
  data_fragments: number;
  total_fragments: number;
  replicas: { node: string; region: string }[];
  fragments: { node: string; region: string; index: number }[];
  regions: { region: string; policy: Policy }[];
}

export interface PromotionResponse {
  promoted_count: number;
  failures: Record<string, string>;
}

/** Events per second between two statuses. A latency is NaN without reads. */
export interface Rates extends Counters {
  medianSeconds: number;
  p99Seconds: number;
}

export interface Sample {
  total: Rates;
  regions: Map<string, Rates>;
  nodes: Map<string, Rates>;
}

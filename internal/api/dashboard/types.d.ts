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
  fast_available_bytes: number;
  capacity_available_bytes: number;
  replicas: number;
  fragments: number;
  repair_queue_records: number;
  demotion_queue_replicas: number;
  read_latency?: Histogram;
  hottest_videos?: { id: string; views_per_second: number }[];
}

export interface Disk {
  directory: string;
  class: "fast" | "capacity";
  state: string;
  failure?: string;
  allocated_bytes: number;
  /** 0 if the sizes are unknown. */
  limit_bytes: number;
  available_bytes: number;
}

export interface Cell {
  index: number;
  fast_fill: number;
  capacity_fill: number;
}

export interface NodeStatus extends Report {
  cell: number;
  version?: string;
  disks?: Disk[];
  name: string;
  region: string;
  machine: string;
  admin_url?: string;
  state: string;
  reachable: boolean;
  safe_to_stop: boolean;
  unsafe_to_stop_reason?: string;
}

export interface RegionStatus extends Report {
  name: string;
  nodes: number;
  reachable_nodes: number;
}

export type Verdict = "healthy" | "degraded" | "at_risk" | "unknown" | "unavailable";

export interface Finding {
  kind: string;
  label: string;
  verdict: Verdict;
  summary: string;
  nodes?: string[];
}

export interface Health {
  verdict: Verdict;
  summary: string;
  first_step?: string;
  safe_to_stop: string;
  unsafe_to_stop_reason?: string;
  findings: Finding[];
}

export interface Status {
  health: Health;
  age_seconds: number;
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
  unreadable_videos: number;
  unassessed_groups: number;
  storage_ratio: number;
  days_until_full?: number;
  totals: Report;
  regions: RegionStatus[];
  nodes: NodeStatus[];
  cells?: Cell[];
  control_plane: { controllers: unknown[]; reachable_count: number };
}

/** The latest status. With a staleReason it supports no verdict. */
export interface Snapshot {
  status: Status | undefined;
  ageSeconds: number;
  staleReason: string | undefined;
}

export interface Location {
  node: string;
  region: string;
}

export interface FragmentLocation extends Location {
  index: number;
}

export interface Policy {
  reason: string;
  half_life_seconds: number;
  views_per_half_life: number;
  promotion_threshold: number;
  release_threshold: number;
  decayed_views: number[];
  min_promotion_views: number;
}

export interface Explanation {
  tier: string;
  size_bytes: number;
  data_fragments: number;
  total_fragments: number;
  replicas: Location[];
  fragments: FragmentLocation[];
  unreachable_holders?: Location[];
  unreachable_fragments?: FragmentLocation[];
  missing_fragments?: FragmentLocation[];
  unreadable_reason?: string;
  isolated?: boolean;
  demotion_paused?: boolean;
  regions: { region: string; policy: Policy }[];
}

/** The result of Promote or Demote. */
export interface ActionOutcome {
  text: string;
  /** Whether text holds only while the video has replicas, or only while it has none. Undefined if it always holds. */
  expectsReplicas?: boolean;
}

export interface PromotionResponse {
  promoted_count: number;
  failures: Record<string, string>;
  partly_promoted: Record<string, string[]>;
}

/** Events per second between two statuses. All are NaN if no node answered both, and a latency also without reads. */
export interface Rates extends Counters {
  medianSeconds: number;
  p99Seconds: number;
}

export interface HistoryEntry {
  /** In milliseconds, by the node's clock. */
  time: number;
  total: Rates;
}

export interface Sample {
  total: Rates;
  regions: Map<string, Rates>;
  nodes: Map<string, Rates>;
}

// What the pages are given, as far as they read it. Only the type checker sees this file.

declare const Chart: typeof import("chart.js").Chart;
type ChartOptions = import("chart.js").ChartOptions;
type ChartPlugin = import("chart.js").Plugin;
type TooltipItem = import("chart.js").TooltipItem<"line" | "bar">;

type Figure = number | null;
type Counts = Record<string, number>;
type Format = (value: number) => string;
type Content = Node | string;
type Cell = Content | number;

interface Dataset {
  label: string;
  data: (Figure | { x: number; y: Figure })[];
  borderColor: string;
  backgroundColor: string;
  borderDash?: number[];
  borderWidth?: number;
  fill?: string;
  showLine?: boolean;
  /** For tooltips, if not the chart's own. */
  format?: Format;
}

interface ChartSettings extends Omit<ChartOptions, "plugins" | "scales"> {
  title?: (items: TooltipItem[]) => string;
  plugins?: ChartPlugin[];
  scales: Record<string, object>;
}

// The answer of /v1/live.

interface Ledger {
  accepted: number;
  delivered: Counts;
  dropped: Counts;
}

interface Replica {
  id: number;
  state: string;
  policy: string | null;
  term: Figure;
  epoch: Figure;
  url: string | null;
}

interface Spine {
  spine: number;
  serving: boolean;
  drained: boolean;
  committed_epoch: number;
  applied_epoch: number | null;
  settled_epoch: number;
  moving_ports: number;
  stuck_ports: number;
  failed_ports: { tor: number; side: string; drained: boolean }[];
  lost_devices: number[];
  failed_fibres: { from: number; to: number; count: number; drained: boolean }[];
}

// What a page checks the replicas' answers to its challenges with.
interface Trust {
  nonce: string;
  keys: Record<number, string | undefined>;
}

// The replica that serves the live page writes this into it.
declare const PAGE_DATA: { replica: number; trust: Trust };

interface SentRequest {
  label: string;
  outcome: string;
  text: string;
  listed?: boolean; // The list of drains has had it.
}

interface View {
  at_ms: number;
  tors: number;
  spines: number;
  devices: number;
  hosts: number;
  troubles: string[];
  notes: string[];
  policy: string | null;
  leader: Figure;
  term: Figure;
  epoch: Figure;
  accepting_schedules: boolean;
  planning_paused: boolean | null;
  pins: Figure;
  schedule_steps_left: Figure;
  target_changes_left: Figure;
  dark_link_packets: number;
  unreachable_pairs: number;
  replicas: Replica[];
  switches: Spine[];
  drains: { name: string; spine: Figure; tor: Figure; device: Figure; safe: boolean; waits: string }[];
  missing: string[];
  cut_off: string[];
  faults: string[];
  stale: string[];
  slow: string[];
  bytes: Ledger & { held: number };
  gbps: Ledger | null;
  drops: { gbps: number; racks: Record<"tor" | "gbps" | "incoming_gbps", number>[] };
  retargets: {
    window_ms: number;
    count: number;
    never_met: number;
    p50_ms: Figure;
    p99_ms: Figure;
    dark_ms: number;
    steps_ms: Record<string, Figure>;
  };
}

// The data inside report.html.

interface Fault {
  at_ms: number;
  action: string;
  target: string | null;
}

interface Guesses {
  circuits_lit: number;
  sources: {
    kind: "job" | "learner";
    name: string;
    right: number;
    wrong: number;
    late: number;
    acted_right: number;
    acted_wrong: number;
  }[];
}

interface Summary {
  kind: string;
  jobs?: { longest: { job: string; time_ms: Figure; network_ms: Figure }[] };
  length_ms: number;
  setup: {
    policy: string;
    tors: number;
    hosts: number;
    spines: { static: number; rotor: number; demand_aware: number };
    packet_link_gbps?: number;
    control_only?: boolean;
    dark_ms: number;
    buffer_bytes: number;
    trace_bytes: number;
    trace_ms: number;
  };
  score: {
    needs_timed: Figure;
    never_met: number;
    impossible: number;
    with_start?: { count: number; never_met: number } | null;
  };
  retarget_steps: Record<string, { count: number; p50_ms: Figure; p99_ms: Figure }>;
  bytes: {
    accepted: number;
    queued: number;
    refused: number;
    local: number;
    delivered_by_path: Counts;
    dropped: Counts;
    died_with: { node: string; bytes: number }[];
  };
  control: { fresh_row_share: Figure; needless_elections: number; guesses?: Guesses };
  dark_link_packets: number;
  unreachable_pairs: number;
  reports_per_second: number;
  stages: number;
  faults: Fault[];
  drains?: { name: string; action: string; at_ms: number; done_ms: Figure }[];
}

interface Grid {
  tors: number;
  side: number;
  tors_per_cell: number;
}

type Circuit = Record<"spine" | "src" | "dst", number>;

interface Demand {
  pairs: Record<"src" | "dst" | "gbps" | "circuits", number>[];
  sent_gbps: Figure;
  unheard_tors: number;
  unheard_spines: number[];
  circuits?: Circuit[];
  map?: Grid & { circuits: number[] };
}

interface DryRun {
  would_end: string;
  waits: string | null;
  dark: (Circuit & { gbps: number | null })[];
  blocked: { spine: number; src: number; why: string }[];
  dropped_bytes: number | null;
  dropping_gbps: number | null;
  unheard_hosts: string[];
}

interface Heat extends Grid {
  offered_bytes: number[];
  direct_bytes: number[];
}

interface WaitBin {
  onset_ms: number;
  mean_ms: Figure;
  max_ms: Figure;
  never_met: number;
}

interface Run {
  name: string;
  passes: boolean;
  measures: { label: string; text: string }[];
  summary: Summary;
  charts: {
    percentiles: { share: number[]; ms: Figure[] };
    waits: WaitBin[];
    series: Record<string, number[]>;
    heat: Heat;
    worst_tors: (Record<"tor" | "accepted_bytes" | "dropped_bytes" | "peak_buffer_bytes", number> & {
      dropped_as_receiver_bytes?: number;
    })[];
    pairs?: {
      count: number;
      with_losses: number;
      worst: (Record<"src" | "dst", number | "*"> & Record<"offered_bytes" | "lost_bytes" | "circuit_bytes", number> & {
        mean_queueing_us: Figure;
      })[];
    };
    worst_pairs: (Record<"src" | "dst" | "circuit" | "onset_ms" | "breaks" | "missed_bytes", number> & {
      wait_ms: Figure;
    })[];
  };
}

interface ReportData {
  runs: Run[];
  leaders: number[];
  headline: string;
  lost_traffic: boolean;
  failures: string[];
  warnings: string[];
}

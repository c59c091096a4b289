// The JSON that the console reads. Statements write 64-bit integers as strings.

interface View {
  /** Shows what the URL names, and keeps it current. */
  showRoute(): void;
  stopPolling(): void;
}

interface Overview {
  now_ms: number;
  journal_time_ms: number;
  period_s: number;
  hold_timeout_s: number;
  /** Absent until the first sample. */
  status?: ClusterStatus;
}

interface EventPage {
  outcomes: Outcome[];
  notices: Notice[];
  event_range?: [firstIndex: number, lastIndex: number];
  expired_index?: number;
}

interface ClusterStatus extends EventPage {
  time_ms: number;
  has_quorum: boolean;
  id_conflicts: Outcome[];
  fleet?: { index: number; regions: RegionStatus[] };
  schedule: { booking_count: number; bookings: Booking[] };
  nodes: NodeReport[];
  history: [seconds: number[], instructedWatts: (number | null)[], meteredWatts: (number | null)[]];
  latency: LatencyBucket[];
}

interface RegionStatus {
  region_id: string;
  battery_count: number;
  available_count: number;
  offline_count: number;
  slow_link_count: number;
  not_delivering_count: number;
  clock_skew_count: number;
  identity_conflict_count: number;
  reporting_count: number;
  delivery: Delivery;
  excluded_count: number;
  export_capacity_w: number;
  import_capacity_w: number;
  instruction_index?: number;
  instructed_w: number;
  shortfall_w: number;
  metered_w: number;
  released_w: number;
  unresponsive_w: number;
}

type DeliveryState =
  "applied" | "idle" | "continued" | "superseded" | "undelivered" | "unconfirmed" | "pending";

type Delivery = Record<DeliveryState, number>;

interface InstructionReference {
  instruction_id?: string;
  instruction_index: number;
}

interface Span {
  start_at: string;
  end_at: string;
  regions: string[];
}

type Booking = InstructionReference & Span & { peak_power_w: number; missing_wh: number };
type EnergyDeficit = InstructionReference & { region_id: string; missing_wh: number };

interface Restriction {
  restriction_id: string;
  zone_id: string | null;
  battery_ids: string[];
  start_at: string;
  end_at: string;
  max_export_w: number | null;
  max_import_w: number | null;
  reserve_wh: number | null;
  state: "scheduled" | "starting" | "in_force" | "ended";
}

type Notice = { index: number; time: string } & (
  | ({ event: "displaced"; caused_by: string } & InstructionReference & Span)
  | ({ event: "at_risk"; caused_by?: string } & EnergyDeficit)
  | { event: "unsent" | "unconfirmed" | "partly_unsent"; instructions: InstructionReference[] }
  | { event: "seal_incomplete"; seal: number; missing_shards: number[] }
);

interface Outcome {
  /** Added by the page, to the instruction in force in the selected region. */
  regionDelivery?: Delivery;
  /** Equal for the copies of a request that was refused as an id conflict. */
  conflict_digest?: string;
  index: number;
  time: string;
  instruction_id: string;
  outcome: "accepted" | "refused";
  regions?: string[];
  peak_power_w?: number;
  max_shortfall_w?: number;
  delivery?: Delivery;
  state?: "scheduled" | "active" | "completed" | "superseded" | "cancelled";
  unsent?: boolean;
  spans?: Span[];
  ended_by?: InstructionReference;
  displaced?: InstructionReference[];
  at_risk?: EnergyDeficit[];
  skipped_regions?: string[];
  cancel?: string;
  reason?: string;
  detail?: string;
}

/** A node that did not answer has only its name and host. */
interface NodeReport {
  node: string;
  host: string;
  unreachable_replicas: string[];
  /** 0 unless the node is slow. */
  slow_round_trip_ms?: number;
  ready?: boolean;
  role?: string;
  term?: number;
}

interface LatencyBucket {
  /** Null in the last bucket, which has no upper bound. */
  bound_ms: number | null;
  cumulative_count: number;
}

interface SettlementDay {
  date: string;
  now_ms: number;
  period_s: number;
  first_period: number;
  last_period: number;
  first_settled_period: number;
  current_period: number;
}

interface StatementSummary {
  period: number;
  revision: number;
  seal: number;
  sha256: string;
  period_start: string;
  settlement_date: string;
  settlement_period: number;
  net_pence: string;
  readings_counted: number;
  readings_expected: number;
  signers: string[];
  superseded: boolean;
  /** Whether a seal has made a later revision due. The page adds this member. */
  awaitsCorrection?: boolean;
}

interface Statement {
  period: string;
  revision: number;
  ruleset: { version: string };
  readings: { counted: string; expected: string };
  energy: Energy;
  net_pence: string;
  regions: SettledRegion[];
  system_price?: SystemPrice;
  correction?: Difference & { regions: RegionDifference[] };
}

interface SystemPrice {
  price: string;
  provisional: boolean;
}

type Energy = Record<
  "metered_j" | "attributed_j" | "uninstructed_j" | "invalid_reference_j",
  string
> & { ineligible_j?: string };
type Difference = Record<"readings_counted" | "metered_j" | "net_pence", string>;
type RegionDifference = Difference & { region_id: string };

type SettledRegion = {
  region_id: string;
  readings_counted: string;
  readings_expected: string;
  energy: Energy;
  net_pence: string;
  assessment?: Assessment;
  meter_corrections?: MeterCorrections;
} & ({ pay_as_instructed: PayAsInstructedResult } | { gb_balancing: GbBalancingResult });

interface PayAsInstructedResult {
  lines: Record<
    "instruction_id" | "price" | "instructed_j" | "delivered_j" | "amount_pence",
    string
  >[];
  shortfall_j: string;
  non_delivery_charge_pence: string;
}

type MeterCorrections = Record<"metered_j" | "net_pence", string> & {
  corrections: Record<"correction_id" | "sha256", string>[];
};

type Assessment = Record<"instructed_j" | "delivered_j" | "readings_missing", string> &
  Record<
    "seconds_with_imported_baseline" | "seconds_without_baseline" | "offline_batteries",
    number
  > & {
    measured_baseline?: Record<"power_w" | "start_s", string>;
    baseline_changes?: Record<"power_w" | "from_s", string>[];
  };

type GbVolumes = Record<`${"offer" | "bid"}_${"price" | "j" | "pence"}`, string> & {
  pair_id?: number;
};

type GbBalancingResult = GbVolumes & GbCharges & { pairs?: GbPair[] };
type GbPair = GbVolumes & { non_delivered_j: string };
type GbCharges = Record<
  `non_delivered_${"offer" | "bid"}_j` | "non_delivery_pence" | "imbalance_j" | "imbalance_pence",
  string
>;

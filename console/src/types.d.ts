/** Shapes of the HTTP interface that the console reads. */
export type Cell = string | number | boolean | null;
export type Row = Cell[];

export interface Schema {
  columns: string[];
  types: string[];
}

export interface ScriptResult {
  timestamp: number;
  results: (Schema & { rows: Row[] })[];
  row_counts?: number[];
}

export interface ApiError {
  code: string;
  message: string;
}

export interface FeedEvent {
  timestamp: number;
  snapshot?: boolean;
  schemas?: Record<string, Schema>;
  changes: Record<string, { weight: number | string; row: Row }[]>;
  errors?: Record<string, ApiError>;
}

export interface NodeStatus {
  id: string;
  role: string;
  state: string;
  is_leader?: boolean;
  replica_group?: number;
  lag_ms?: number;
  pool?: string;
  is_slowest?: boolean;
}

export interface ViewStatus {
  name: string;
  pool?: string;
  state?: string;
  reason?: string;
  cpu_ms?: number;
  own_state_bytes?: number;
  state_bytes?: number;
  source_lag_ms?: number;
  is_source_lag_unknown?: boolean;
}

export interface ConnectorStatus {
  name: string;
  state: string;
  lag_ms: number | null;
  last_error?: string | null;
}

export interface PoolStatus {
  name: string;
  is_serving: boolean;
  lag_ms: number | null;
}

export interface ClusterStatus {
  timestamp: number;
  clock_ms: number;
  stall_ms: number;
  publication_p99_ms: number;
  transactions_per_second: number;
  nodes: NodeStatus[];
  pools: PoolStatus[];
  connectors: ConnectorStatus[];
  views: ViewStatus[];
}

export interface SortOrder {
  columnIndex: number;
  isDescending: boolean;
}

/** The first rows of a table that has `rowCount`. */
export interface Page {
  schema: Schema;
  rows: Row[];
  rowCount: number;
}

export interface ViewRequest {
  name: string;
  filter: string;
  order?: SortOrder;
}

/** A message to the feed's worker. */
export interface FeedSettings {
  token: string;
  views: ViewRequest[];
}

/** `page` is absent if the view's rows have not changed. */
export interface ViewUpdate {
  /** The error is temporary, and the card keeps its last rows. */
  isWaiting?: boolean;
  name: string;
  page?: Page;
  error?: string;
}

/** A message from the feed's worker. It has no timestamp if it reports views that the gateway refuses. */
export interface FeedUpdate {
  timestamp?: number;
  views: ViewUpdate[];
}

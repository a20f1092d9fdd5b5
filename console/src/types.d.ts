/** Shapes of the HTTP interface that the console reads. */
export type Cell = string | boolean | null;
export type Row = Cell[];

export interface Schema {
  columns: string[];
  types: string[];
}

export interface StatementResult extends Schema {
  rows: Row[];
}

export interface ApiError {
  code: string;
  message: string;
}

export interface FeedEvent {
  timestamp: string;
  snapshot?: boolean;
  schemas?: Record<string, Schema>;
  changes: Record<string, { weight: string; row: Row }[]>;
  errors?: Record<string, ApiError>;
}

export interface NodeStatus {
  id: string;
  role: string;
  state: string;
  is_leader?: boolean;
  replica_group?: number;
  lag_ms?: number;
}

export interface ViewStatus {
  name: string;
  state_bytes?: number;
}

export interface ClusterStatus {
  stall_ms: number;
  publication_p99_ms: number;
  transactions_per_second: number;
  nodes: NodeStatus[];
  views: ViewStatus[];
}

/** A key or a value. A string stands for its UTF-8 encoding. */
export type Bytes = string | Uint8Array;

/** The keys that start with `prefix`, or those from `start` up to, but excluding, `end`. An empty `end` means no upper bound. */
export type KeyRange = { prefix: Bytes } | { start: Bytes; end: Bytes };

export interface StoredRecord {
  key: Buffer;
  value: Buffer;
  /** It grows with each write, and never repeats for the key. */
  version: bigint;
  /** It is rounded up to a millisecond, and undefined for a record without a TTL. */
  expiresAt: Date | undefined;
  /** The exact expiry, in microseconds since the Unix epoch; 0n for a record without a TTL. */
  expiresAtMicros: bigint;
}

export interface TlsOptions {
  /** The PEM contents of ca.crt. */
  ca: Bytes;
  /** The PEM contents of the client's certificate. */
  cert: Bytes;
  /** The PEM contents of the client's key. */
  key: Bytes;
}

export interface ClientOptions {
  /** The host:port of any nodes. The client learns of others. */
  endpoints: readonly string[];
  /** A function is called for each new connection, and so can supply a renewed certificate. */
  tls?: TlsOptions | (() => TlsOptions) | undefined;
  /** The only cluster to call. The default is the one that the endpoints agree on. */
  clusterId?: string | undefined;
  /** The default timeout of each request, with all its retries: 10,000. */
  timeoutMs?: number | undefined;
}

export interface CallOptions {
  /** At most 100,000. Each page of a scan, and each part of a load or a range delete, has its own. */
  timeoutMs?: number | undefined;
  signal?: AbortSignal | undefined;
}

export interface WriteOptions extends CallOptions {
  /** For 10 minutes, the same write with the same key returns its first result, in any process. */
  idempotencyKey?: Bytes;
}

/** All given conditions must hold. */
export interface Conditions {
  ifAbsent?: boolean;
  ifPresent?: boolean;
  ifVersion?: bigint;
  ifValue?: Bytes;
}

export interface PutOptions extends Conditions {
  /** Without it, the record does not expire. */
  ttlMs?: number;
}

export interface IncrementOptions extends Conditions {
  /** A result below `min` or above `max` is a conflict. */
  min?: bigint | number;
  max?: bigint | number;
  /** Without it, the record keeps its expiry. */
  ttlMs?: number;
}

/** One operation of a transaction. */
export type Operation = { key: Bytes } & (
  | ({ op: "put"; value: Bytes } & PutOptions)
  | ({ op: "delete" | "get" | "check" } & Conditions)
  | ({ op: "increment"; delta: bigint | number } & IncrementOptions)
  | ({ op: "setTtl"; ttlMs: number | null } & Conditions)
);

/** The result of a write that has applied. */
export interface WriteResult {
  outcome: "applied";
  /** The version of the written records. */
  version: bigint;
  /** This is the stored result of an earlier call with the same idempotency key. */
  replayed: boolean;
  /** The new value of each increment, in order. */
  counters: bigint[];
  /** The record of each get, in order; undefined if it is absent. */
  records: (StoredRecord | undefined)[];
}

export interface DeleteRangeOptions extends WriteOptions {
  /** Permits a range without an upper bound, such as that of an empty prefix. */
  allowUnbounded?: boolean;
}

export interface ScanOptions extends CallOptions {
  /** Returns empty values. */
  keysOnly?: boolean;
}

export interface Page {
  records: StoredRecord[];
  /** The start of the next page; undefined after the last. A page may be short or empty before that. */
  nextStart: Buffer | undefined;
  /** `nextStart` is inside a partition, so two pages may each hold part of a transaction. */
  dividesPartition: boolean;
}

export interface LoadRecord {
  key: Bytes;
  value: Bytes;
  expiresAt?: Date | undefined;
  /** The exact expiry, or 0n for none. If the record has `expiresAt` too, they must agree. */
  expiresAtMicros?: bigint;
  /** The record gets a version above this one. */
  version?: bigint;
}

export interface ConditionalLoadRecord extends LoadRecord {
  /** The version that the key must have; 0n means absent. */
  expectedVersion: bigint;
}

export interface WatchOptions {
  /** Begins with the range's current records. */
  includeExisting?: boolean;
  /** Resumes after the changes with this cursor. The range and `includeExisting` must be the same. */
  cursor?: string | undefined;
  /** Ends the iteration, without an error. */
  signal?: AbortSignal | undefined;
}

export type WatchEvent =
  | ({ kind: "existing" | "put" | "expire" } & StoredRecord)
  | { kind: "delete"; key: Buffer }
  /** Every record from `key` up to `end` is gone. An empty `end` means no upper bound. */
  | { kind: "deleteRange"; key: Buffer; end: Buffer };

/** One step of a watch. It may have no events. */
export interface Changes {
  /** In commit order for each partition, with all or none of a transaction's changes to it. */
  events: WatchEvent[];
  cursor: string;
  /** Every existing record has been yielded, and every later change will be. */
  established: boolean;
  /** Every change that committed before this time has been yielded. */
  completeBefore: Date | undefined;
}

import type { StoredRecord } from "./types.js";

export type RejectionReason =
  | "invalid"
  | "overloaded"
  | "unavailable"
  | "diskFull"
  | "deadlinePassed"
  | "permissionDenied"
  | "resultsMissing"
  | "restoring"
  | "snapshotLost"
  | "cursorTooOld";

/** A condition or a bound failed, and nothing was written. */
export class ConflictError extends Error {
  override readonly name = "ConflictError";
  readonly outcome = "conflict";

  constructor(
    /** The key of the first operation that failed. */
    readonly key: Buffer,
    /** Its record; undefined if it is absent. */
    readonly current: StoredRecord | undefined,
    /** This is the stored conflict of an earlier call with the same idempotency key, so `current` may be stale. */
    readonly replayed: boolean,
  ) {
    super(`conflict: key ${quoteKey(key)} ${current ? `has version ${current.version}` : "is absent"}`);
  }
}

/** A write was not applied and never will be, or a read failed. */
export class RejectedError extends Error {
  override readonly name = "RejectedError";
  readonly outcome = "rejected";

  constructor(
    readonly reason: RejectionReason,
    message: string,
    /** The cluster's advice on when to try again; 0 if it gave none. */
    readonly retryDelayMs = 0,
  ) {
    super(`rejected: ${message}`);
  }
}

/** A write may have applied, or may yet. Repeat it with the same idempotency key, or read after `settledAt`. */
export class UnknownOutcomeError extends Error {
  override readonly name = "UnknownOutcomeError";
  readonly outcome = "unknown";

  constructor(
    readonly detail: string,
    /** If the write has not applied before a read that begins after this time, it never will. */
    readonly settledAt: Date,
    /** Set by `deleteRange`, which generates a key if the call has none. */
    readonly idempotencyKey?: Buffer,
  ) {
    super(`outcome unknown: ${detail}`);
  }
}

/** @internal */
export function quoteKey(key: Buffer): string {
  return JSON.stringify(key.toString("utf8", 0, 100));
}

/**
 * For the outcomes of requests, of which an on-sale or an overload has thousands a second. A stack
 * trace would cost as much as the rest of the request, and show only the client's own callbacks.
 * @internal
 */
export function createWithoutStack(create: () => Error): Error {
  const { stackTraceLimit } = Error;
  Reflect.set(Error, "stackTraceLimit", 0);
  const error = create();
  Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
  return error;
}

/** What a write ID needs: a sequence, and a deadline in the cluster's time. */
import { randomBytes } from "node:crypto";

/** A shard recognizes the IDs of one client by this half. */
export function createClientHigh(): bigint {
  return randomBytes(8).readBigUInt64LE() | 1n;
}

/** The sequences of one client ID. */
export class SequenceWindow {
  readonly clientLow = randomBytes(8).readBigUInt64LE();
  #nextSequence = 1;
  #watermark = 1;
  /** The size of each result that has finished above the watermark. */
  readonly #heldResults = new Map<number, number>();
  /** Their sum, which the shard keeps. */
  heldBytes = 0;

  constructor(readonly clientHigh: bigint) {}

  /** The lowest sequence that may still be retried. */
  get watermark(): number {
    return this.#watermark;
  }

  beginWrite(): number {
    return this.#nextSequence++;
  }

  finishWrite(sequence: number, resultBytes: number): void {
    if (sequence !== this.#watermark) {
      this.#heldResults.set(sequence, resultBytes);
      this.heldBytes += resultBytes;
      return;
    }
    do this.heldBytes -= this.#heldResults.get(++this.#watermark) ?? 0;
    while (this.#heldResults.delete(this.#watermark));
  }
}

const MAX_HELD_RESULT_BYTES = 256 << 10;
const MAX_WINDOW_COUNT = 16;

/** The client IDs of one flow. New writes leave an ID once large results have finished behind a write that waits, as for a lock. */
export class WindowPool {
  readonly #windows: SequenceWindow[] = [];

  constructor(readonly clientHigh: bigint) {}

  selectWindow(): SequenceWindow {
    for (const window of this.#windows) if (window.heldBytes < MAX_HELD_RESULT_BYTES) return window;
    if (this.#windows.length === MAX_WINDOW_COUNT) return this.#windows.reduce((a, b) => (b.heldBytes < a.heldBytes ? b : a));
    const added = new SequenceWindow(this.clientHigh);
    this.#windows.push(added);
    return added;
  }
}

/** It has passed in every shard. A write with this deadline cannot apply, and its rejection tells the shard's time. */
export const TIME_QUERY_DEADLINE_MICROS = 1;

/** It extends a write's deadline past the caller's own, so that the nodes' clock differences do not refuse it early. */
const DEADLINE_SLACK_MS = 5000;
/** A read that begins this long after a write's deadline settles the write. */
const SETTLE_DELAY_MS = 3000;
/** It bounds the error of the local monotonic clock's rate. */
const MAX_DRIFT = 0.01;

/** An estimate of the cluster's time, from readings that a majority of some shard's clocks has confirmed. A reading can only be late. */
export class ClusterClock {
  /** The cluster's time when performance.now() was zero. */
  #originMs: number | undefined;

  /** Without `isPrompt`, the reading may have waited for any time, and so does not set the estimate back. */
  recordTime(micros: bigint | undefined, isPrompt: boolean): void {
    if (!micros) return;
    const originMs = Number(micros) / 1000 - performance.now();
    if (isPrompt || this.#originMs === undefined || originMs > this.#originMs) this.#originMs = originMs;
  }

  /** `deadline` is a value of performance.now(). */
  getWriteDeadlineMicros(deadline: number): number {
    if (this.#originMs === undefined) return TIME_QUERY_DEADLINE_MICROS;
    return Math.floor((this.#originMs + deadline + DEADLINE_SLACK_MS) * 1000);
  }

  getSettleTime(writeDeadlineMicros: number): Date {
    const remainingMs = writeDeadlineMicros / 1000 + SETTLE_DELAY_MS - (this.#originMs ?? performance.timeOrigin) - performance.now();
    return new Date(Date.now() + Math.ceil(Math.max(remainingMs, 0) * (1 + MAX_DRIFT)) + 1);
  }
}

import { setTimeout as sleep } from "node:timers/promises";

import { type ClientDuplexStream, type ServiceError, status } from "@grpc/grpc-js";

import { onAbort } from "./abort.js";
import type { Connection } from "./connection.js";
import { RejectedError, type RejectionReason } from "./errors.js";
import type { ConnectionPool } from "./pool.js";
import * as pb from "./protocol.js";
import { convertMicros, convertRecord, copyBytes } from "./records.js";
import type { Changes, WatchEvent } from "./types.js";

/**
 * A node responds about once a second, unless it reaches no replica. The timeout doubles while no
 * node responds, so that one has the time to find that a cursor is too old.
 */
const MIN_SILENCE_MS = 5000;
const MAX_SILENCE_MS = 60_000;
/** A connection that has received this much of an incomplete message is slow, not silent. */
const MIN_TRANSFER_BYTES = 16 << 10;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;

/** A watch resumes after any other status. */
const FINAL_STATUSES = new Map<number | undefined, RejectionReason>([
  [status.INVALID_ARGUMENT, "invalid"],
  [status.OUT_OF_RANGE, "cursorTooOld"],
  [status.PERMISSION_DENIED, "permissionDenied"],
  [status.FAILED_PRECONDITION, "unavailable"],
  [status.UNIMPLEMENTED, "unavailable"],
]);

/** The updates of one watch. The node bounds their number, because it waits for acknowledgements. */
class UpdateQueue {
  readonly #updates: pb.WatchUpdate[] = [];
  #wake: (() => void) | undefined;

  push(update: pb.WatchUpdate): void {
    this.#updates.push(update);
    this.#wake?.();
  }

  /** Returns undefined after `timeoutMs` without an update. */
  async take(timeoutMs: number): Promise<pb.WatchUpdate | undefined> {
    if (this.#updates.length === 0) {
      let timer: NodeJS.Timeout | undefined;
      await new Promise<void>((resolve) => {
        this.#wake = resolve;
        timer = setTimeout(resolve, timeoutMs);
      });
      clearTimeout(timer);
    }
    return this.#updates.shift();
  }
}

/** One WatchMany call, which carries all watches of a connection. */
class WatchStream {
  static readonly #streams = new WeakMap<Connection, WatchStream>();
  readonly #connection: Connection;
  readonly #stream: ClientDuplexStream<Uint8Array, pb.WatchBatch>;
  readonly #queues = new Map<bigint | undefined, UpdateQueue>();
  #lastId = 0n;
  #hasEnded = false;

  static get(connection: Connection): WatchStream {
    let stream = WatchStream.#streams.get(connection);
    if (!stream || stream.#hasEnded) WatchStream.#streams.set(connection, (stream = new WatchStream(connection)));
    return stream;
  }

  private constructor(connection: Connection) {
    this.#connection = connection;
    this.#stream = connection.openStream(pb.WATCH_MANY_METHOD, pb.WatchBatch);
    this.#stream.on("data", ({ updates = [] }: pb.WatchBatch) => {
      let lastResponse: pb.WatchUpdate["response"];
      for (const update of updates) {
        // An update omits a response that equals the last one in its batch.
        if (update.response?.length) lastResponse = update.response;
        this.#queues.get(update.watchId)?.push({ ...update, response: lastResponse });
      }
    });
    this.#stream.on("error", (error: ServiceError) => this.#end(error.code, error.details));
    this.#stream.on("end", () => this.#end(status.UNAVAILABLE, "the node has ended the stream"));
  }

  open(request: pb.WatchRequest, recoveryEpoch: bigint, queue: UpdateQueue): bigint {
    const watchId = ++this.#lastId;
    this.#queues.set(watchId, queue);
    this.#connection.watchCount++;
    this.send({ watchId, open: request, recoveryEpoch });
    return watchId;
  }

  close(watchId: bigint): void {
    this.#queues.delete(watchId);
    this.#connection.watchCount--;
    this.send({ watchId });
  }

  send(command: pb.WatchCommand): void {
    if (!this.#hasEnded) this.#stream.write(pb.WatchCommand.encode(command).finish());
  }

  #end(errorCode: number, errorMessage: string): void {
    this.#hasEnded = true;
    for (const queue of this.#queues.values()) queue.push({ errorCode, errorMessage });
  }
}

function convertEvent({ kind, record = {}, rangeEnd }: pb.WatchEvent): WatchEvent {
  switch (kind) {
    case pb.WatchEvent_Kind.EXISTING:
      return { kind: "existing", ...convertRecord(record) };
    case pb.WatchEvent_Kind.PUT:
      return { kind: "put", ...convertRecord(record) };
    case pb.WatchEvent_Kind.EXPIRE:
      return { kind: "expire", ...convertRecord(record) };
    case pb.WatchEvent_Kind.DELETE:
      return { kind: "delete", key: copyBytes(record.key) };
    case pb.WatchEvent_Kind.DELETE_RANGE:
      return { kind: "deleteRange", key: copyBytes(record.key), end: copyBytes(rangeEnd) };
    default:
      throw new RejectedError("invalid", `the watch has an event of the unknown kind ${kind}; upgrade the client`);
  }
}

/** Returns undefined after `silenceMs` in which neither an update nor part of a large message has arrived. */
async function takeUpdate(queue: UpdateQueue, connection: Connection, silenceMs: number): Promise<pb.WatchUpdate | undefined> {
  for (;;) {
    const { undecodedByteCount } = connection;
    const update = await queue.take(silenceMs);
    if (update || connection.undecodedByteCount - undecodedByteCount < MIN_TRANSFER_BYTES) return update;
  }
}

/** Follows a range through any number of nodes, each time from the last cursor that it has yielded. */
export async function* watchRange(
  pool: ConnectionPool,
  first: pb.WatchRequest,
  signal: AbortSignal | undefined,
): AsyncGenerator<Changes, void, undefined> {
  let { cursor } = first;
  let connection: Connection | undefined;
  let silenceMs = MIN_SILENCE_MS;
  let backoffMs = MIN_BACKOFF_MS;
  const isActive = (): boolean => !pool.isClosed && !signal?.aborted;
  for (; isActive(); backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
    connection = pool.selectConnection(connection);
    if (connection) {
      const stream = WatchStream.get(connection);
      const queue = new UpdateQueue();
      const { recoveryEpoch } = pool;
      const watchId = stream.open({ ...first, cursor }, recoveryEpoch, queue);
      const removeAbortListener = signal && onAbort(signal, () => queue.push({ errorCode: status.CANCELLED }));
      try {
        let update: pb.WatchUpdate | undefined;
        while ((update = await takeUpdate(queue, connection, silenceMs)) && !update.errorCode && isActive()) {
          if (pool.recoveryEpoch !== recoveryEpoch) break; // A recovery may have retired the node.
          const response = pb.WatchResponse.decode(update.response ?? pb.EMPTY_BYTES);
          const nextCursor = copyBytes(response.cursor);
          [cursor, silenceMs, backoffMs] = [nextCursor, MIN_SILENCE_MS, MIN_BACKOFF_MS];
          yield {
            events: (response.events ?? []).map(convertEvent),
            cursor: nextCursor.toString("base64"),
            established: response.established ?? false,
            completeBefore: convertMicros(response.completeBeforeMicros),
          };
          if (update.cost) stream.send({ watchId, acknowledgedCost: update.cost });
        }
        const reason = FINAL_STATUSES.get(update?.errorCode);
        if (reason) throw new RejectedError(reason, update?.errorMessage ?? "");
        if (!update) {
          silenceMs = Math.min(2 * silenceMs, MAX_SILENCE_MS);
          pool.recordUnavailable(connection);
          pool.recordStall();
        }
      } finally {
        removeAbortListener?.();
        stream.close(watchId);
      }
    }
    const refusal = pool.findLastingRefusal();
    if (refusal && isActive()) throw refusal;
    if (isActive()) await sleep(Math.random() * backoffMs);
  }
}

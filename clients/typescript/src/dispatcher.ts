/**
 * Decides when a request is sent again, and what its caller hears.
 *
 * A node's answer describes one attempt. An attempt without a definite answer may still apply, however
 * the later ones end. From then on the write is in doubt: it is applied, a conflict or unknown, never rejected.
 */
import { onAbort } from "./abort.js";
import { checkTimeout, newArgumentError } from "./arguments.js";
import type { Connection, RequestFlow } from "./connection.js";
import { encodeBody, type RequestKind, SCAN } from "./encoding.js";
import { createWithoutStack, RejectedError, type RejectionReason, UnknownOutcomeError } from "./errors.js";
import { ConnectionPool, MAX_UNAVAILABLE_MS, type PoolListener } from "./pool.js";
import * as pb from "./protocol.js";
import { ShardMap, toComparable } from "./shards.js";
import type { CallOptions, ClientOptions } from "./types.js";
import { ClusterClock, createClientHigh, type SequenceWindow, TIME_QUERY_DEADLINE_MICROS, WindowPool } from "./write-ids.js";

const DEFAULT_TIMEOUT_MS = 10_000;
const MAX_PENDING_COUNT = 131_072;
const MAX_PENDING_BYTES = 256 << 20;
/** It extends both limits by more than a connection holds. */
const RESERVE_FACTOR = 1.125;
/** No valid request is larger, and one beyond a node's limit on messages would end the whole stream. */
const MAX_REQUEST_BYTES = 8 << 20;
/** A node queues writes of this size apart from smaller ones. */
const MIN_LARGE_WRITE_BYTES = 16 << 10;
const CLASS_COUNT = 4;
const LARGE_WRITE_CLASS_INDEX = 1;
const MIN_BACKOFF_MS = 10;
/** It is short, because it adds to the pause after a leader fails. */
const MAX_BACKOFF_MS = 200;
const OVERLOAD_BACKOFF_MS = 500;
/** A refused request is not sent again this close to its deadline, where it would end as unknown. */
const LAST_ATTEMPT_MS = 500;
/** The longest round trip whose reading of the cluster's time may set the estimate back. */
const MAX_READING_DELAY_MS = 1000;

const REASONS = new Map<pb.Failure_Reason | undefined, RejectionReason>([
  [pb.Failure_Reason.INVALID, "invalid"],
  [pb.Failure_Reason.OVERLOADED, "overloaded"],
  [pb.Failure_Reason.DISK_FULL, "diskFull"],
  [pb.Failure_Reason.DEADLINE_PASSED, "deadlinePassed"],
  [pb.Failure_Reason.PERMISSION_DENIED, "permissionDenied"],
  [pb.Failure_Reason.RESULTS_MISSING, "resultsMissing"],
  [pb.Failure_Reason.RESTORING, "restoring"],
]);

function newClosedError(): RejectedError {
  return new RejectedError("unavailable", "the client is closed");
}

function getReason(failure: pb.Failure | undefined): RejectionReason {
  return failure?.snapshotLost ? "snapshotLost" : (REASONS.get(failure?.reason) ?? "unavailable");
}

/** Returns the class in which a shard queues the request: small writes, large writes, gets or scans. */
function getClassIndex(kind: RequestKind<never>, byteCount: number): number {
  if (kind.writeIdFieldNumber) return byteCount < MIN_LARGE_WRITE_BYTES ? 0 : LARGE_WRITE_CLASS_INDEX;
  return kind === SCAN ? 3 : 2;
}

/** Resolves with a response that is applied or a conflict. The timeout counts from `start`, a value of performance.now(). */
export type Execute = <Body>(kind: RequestKind<Body>, request: Body, options: CallOptions, start?: number) => Promise<pb.Response>;

/**
 * The requests of one class that wait for the same shards. Each flow has a client ID, because a shard keeps
 * all results from an ID's watermark on, which one write that waits for another shard would hold back.
 */
class Flow implements RequestFlow {
  /** The calls that wait for a connection with room, in order of arrival. */
  readonly queue = new Set<Call>();
  /** The time of the first answer that reached no leader, since the last success. */
  unavailableSince: number | undefined;

  constructor(
    readonly windows: WindowPool,
    readonly hasLargeWrites: boolean,
  ) {}
}

/** One request, until its result. Only an earlier attempt's success counts beside the answer to its current one. */
class Call {
  attemptCount = 0;
  /** It follows the key's route, and is set whenever the call is queued or sent. */
  flow!: Flow;
  /** Set while the current attempt is in flight. */
  connection: Connection | undefined;
  /** The connection on which the last attempt reached no leader. */
  avoided: Connection | undefined;
  lastFailure: pb.Failure | undefined;
  isInDoubt = false;
  isFinished = false;
  /** These are set by the first attempt of a write. */
  window: SequenceWindow | undefined;
  sequence = 0;
  sentMicros = 0;
  deadlineMicros = 0;
  timer: NodeJS.Timeout | undefined;
  removeAbortListener: (() => void) | undefined;

  constructor(
    readonly kind: RequestKind<never>,
    readonly body: Uint8Array,
    readonly firstKey: string,
    readonly flowIndex: number,
    readonly start: number,
    readonly timeoutMs: number,
    readonly resolve: (response: pb.Response) => void,
    readonly reject: (error: Error) => void,
  ) {}

  get deadline(): number {
    return this.start + this.timeoutMs;
  }

  /** `result` is what the shard may keep for the sequence. A further attempt takes a new one. */
  finishSequence(result?: pb.Response): void {
    let resultBytes = result?.current?.value?.length ?? 0;
    for (const record of result?.records ?? []) resultBytes += record.value?.length ?? 0;
    this.window?.finishWrite(this.sequence, resultBytes);
    this.window = undefined;
  }

  /** Whether the last attempt is one that can change records. */
  get mayApply(): boolean {
    return this.deadlineMicros > TIME_QUERY_DEADLINE_MICROS;
  }
}

export class Dispatcher implements PoolListener<Call> {
  readonly pool: ConnectionPool<Call>;
  hybridTimeMicros = 0n;

  readonly #timeoutMs: number;
  readonly #clock = new ClusterClock();
  readonly #clientHigh = createClientHigh();
  readonly #shards = new ShardMap<Flow>();
  /** It includes all flows that have a queue. */
  readonly #waitingFlows = new Set<Flow>();
  /** It counts each request, and each call of executeParts. */
  #pendingCount = 0;
  #pendingBytes = 0;
  #closing: Promise<void> | undefined;
  #onIdle: (() => void) | undefined;

  constructor(options: ClientOptions) {
    this.#timeoutMs = checkTimeout(options.timeoutMs ?? DEFAULT_TIMEOUT_MS);
    this.pool = new ConnectionPool<Call>(options, this);
  }

  connect(): Promise<void> {
    return this.pool.connect(this.#timeoutMs);
  }

  get recoveryEpoch(): bigint {
    return this.#shards.recoveryEpoch;
  }

  readonly execute: Execute = (kind, request, options) =>
    this.#closing ? Promise.reject(newClosedError()) : this.#executePart(kind, request, options);

  /** Runs a call of several requests. A close waits for all of them. */
  async executeParts<Result>(run: (execute: Execute) => Promise<Result>): Promise<Result> {
    if (this.#closing) throw newClosedError();
    this.#pendingCount++;
    try {
      return await run(this.#executePart);
    } finally {
      this.#releasePending();
    }
  }

  /** Refuses new calls, and closes the connections once the pending ones have finished. */
  close(): Promise<void> {
    this.#closing ??= new Promise<void>((resolve) => {
      this.#onIdle = resolve;
      if (this.#pendingCount === 0) resolve();
    }).then(() => this.pool.close());
    return this.#closing;
  }

  onBatch(connection: Connection, batch: pb.ResponseBatch, calls: (Call | undefined)[]): void {
    // Until the connection is ready, its node may be of another cluster.
    if (connection.clusterId !== this.pool.clusterId) return;
    if (!batch.clusterTimeUnconfirmed) {
      this.#clock.recordTime(batch.clusterTimeMicros, performance.now() - (calls.at(-1)?.start ?? -Infinity) < MAX_READING_DELAY_MS);
    }
    if (batch.hybridTimeMicros && batch.hybridTimeMicros > this.hybridTimeMicros) this.hybridTimeMicros = batch.hybridTimeMicros;
    let hasSuccess = false;
    for (const [index, response] of (batch.responses ?? []).entries()) {
      if (response.routes?.length) this.pool.learnRoutes(response.routes);
      const call = calls[index];
      if (!call) continue;
      // The timeouts of all calls may be too short to see an answer, so a late one also counts for the node's health.
      const isCurrent = call.connection === connection && !call.isFinished;
      if (response.outcome === pb.Outcome.APPLIED || response.outcome === pb.Outcome.CONFLICT) {
        hasSuccess = true;
        call.flow.unavailableSince = undefined;
        // An earlier attempt's conflict says nothing about the current one.
        if (isCurrent || (response.outcome === pb.Outcome.APPLIED && !call.isFinished)) {
          this.#finishCall(call, response);
          call.resolve(response);
        }
      } else {
        if (getReason(response.failure) === "unavailable") this.#recordUnavailable(connection, call.flow);
        if (isCurrent) this.#handleFailure(call, response.outcome === pb.Outcome.REJECTED, response.failure ?? {});
      }
    }
    if (hasSuccess) this.pool.recordSuccess(connection);
    this.#sendQueued();
  }

  onClose(connection: Connection, error: Error, unanswered: Call[]): void {
    const failure = { reason: pb.Failure_Reason.UNAVAILABLE, message: `${connection.address}: ${error.message}` };
    for (const call of unanswered) {
      if (call.connection === connection && !call.isFinished) this.#handleFailure(call, false, failure);
    }
    this.#sendQueued();
  }

  onSilence(connection: Connection, calls: Call[]): void {
    this.onClose(connection, new Error("the node does not answer"), calls);
  }

  onRoutes(routes: pb.Route[]): void {
    for (const { shard } of routes) this.#shards.learnShard(shard ?? {});
  }

  onCheck(): void {
    this.#sendQueued();
  }

  readonly #executePart: Execute = (kind, request, { timeoutMs = this.#timeoutMs, signal }, start) => {
    const body = encodeBody(kind, request);
    const firstKey = toComparable(kind.getFirstKey(request));
    const operations = kind.listOperations?.(request);
    const flowIndex = (operations ? this.#shards.getFlowIndex(firstKey, operations) : 0) * CLASS_COUNT + getClassIndex(kind, body.length);
    return new Promise((resolve, reject) => {
      this.#checkAdmission(body.length, firstKey, flowIndex, signal);
      const call = new Call(kind, body, firstKey, flowIndex, start ?? performance.now(), checkTimeout(timeoutMs), resolve, reject);
      const remainingMs = start === undefined ? timeoutMs : Math.ceil(call.deadline - performance.now());
      if (remainingMs < 1) throw new RejectedError("unavailable", `timed out after ${timeoutMs} ms`);
      this.#pendingCount++;
      this.#pendingBytes += body.length;
      call.timer = setTimeout(this.#expireCall, remainingMs, call);
      if (signal) call.removeAbortListener = onAbort(signal, () => this.#abortCall(call, "aborted by the signal"));
      this.#enqueueCall(call);
    });
  };

  #recordUnavailable(connection: Connection, flow: Flow): void {
    const now = performance.now();
    this.pool.recordUnavailable(connection);
    if (now - (flow.unavailableSince ??= now) > MAX_UNAVAILABLE_MS) this.pool.recordStall();
  }

  #checkAdmission(byteCount: number, firstKey: string, flowIndex: number, signal: AbortSignal | undefined): void {
    if (signal !== undefined && !(signal instanceof AbortSignal)) throw newArgumentError("signal", signal, "an AbortSignal");
    if (signal?.aborted) throw new RejectedError("unavailable", "aborted by the signal");
    if (this.pool.isClosed) throw newClosedError();
    if (byteCount > MAX_REQUEST_BYTES)
      throw new RejectedError("invalid", `the request encodes to ${byteCount} bytes; the limit is 4 MiB of keys and values`);
    // The limits have a reserve for flows without a backlog, so that one shard cannot exclude the others.
    const factor = this.#shards.findShard(firstKey).flows[flowIndex]?.queue.size ? 1 : RESERVE_FACTOR;
    if (this.#pendingCount >= factor * MAX_PENDING_COUNT || this.#pendingBytes + byteCount > factor * MAX_PENDING_BYTES) {
      throw new RejectedError("overloaded", `the client has ${this.#pendingCount} pending requests, with ${this.#pendingBytes} bytes`);
    }
  }

  readonly #enqueueCall = (call: Call): void => {
    if (call.isFinished) return;
    const { flows, routing } = this.#shards.findShard(call.firstKey);
    const isLargeWrite = call.flowIndex % CLASS_COUNT === LARGE_WRITE_CLASS_INDEX;
    const flow = (call.flow = flows[call.flowIndex] ??= new Flow(new WindowPool(this.#clientHigh), isLargeWrite));
    const connection = flow.queue.size === 0 ? this.pool.selectConnection(call.avoided) : undefined;
    if (connection?.hasRoom(flow)) {
      this.#sendAttempt(call, connection, routing);
    } else {
      flow.queue.add(call);
      this.#waitingFlows.add(flow);
    }
  };

  /** A flow that has sent goes to the end, so the flows take turns with the room that responses free. */
  #sendQueued(): void {
    for (const flow of this.#waitingFlows) {
      if (this.#sendFlow(flow) || flow.queue.size === 0) this.#waitingFlows.delete(flow);
      if (flow.queue.size > 0) this.#waitingFlows.add(flow);
    }
  }

  /** Returns whether it has sent a call. */
  #sendFlow(flow: Flow): boolean {
    let hasSent = false;
    for (const call of flow.queue) {
      const { flows, routing } = this.#shards.findShard(call.firstKey);
      const connection = this.pool.selectConnection(call.avoided);
      if (flows[call.flowIndex] !== flow) {
        flow.queue.delete(call);
        this.#enqueueCall(call);
      } else if (connection?.hasRoom(flow)) {
        flow.queue.delete(call);
        this.#sendAttempt(call, connection, routing);
        hasSent = true;
      } else if (connection && !call.isInDoubt && performance.now() - call.start > call.timeoutMs / 2) {
        // A backlog is shed here, while its requests can still be reported as rejected.
        this.#failCall(call, {
          reason: pb.Failure_Reason.OVERLOADED,
          message: "the request waited half its timeout behind unanswered ones",
        });
      } else {
        break;
      }
    }
    return hasSent;
  }

  #sendAttempt(call: Call, connection: Connection<Call>, routing: Uint8Array): void {
    call.attemptCount++;
    call.connection = connection;
    const remainingMs = Math.max(1, Math.floor(call.deadline - performance.now()));
    connection.send(call, call.flow, routing, remainingMs, call.kind.writeIdFieldNumber ? this.#createWriteId(call) : undefined);
  }

  /** Once an attempt may have applied, only the watermark and inDoubt change. */
  #createWriteId(call: Call): pb.WriteID {
    if (!call.window) {
      call.window = call.flow.windows.selectWindow();
      call.sequence = call.window.beginWrite();
      call.sentMicros = Date.now() * 1000;
    }
    if (!call.mayApply) call.deadlineMicros = this.#clock.getWriteDeadlineMicros(call.deadline);
    return {
      clientHigh: call.window.clientHigh,
      clientLow: call.window.clientLow,
      sequence: BigInt(call.sequence),
      watermark: BigInt(call.window.watermark),
      deadlineMicros: BigInt(call.deadlineMicros),
      inDoubt: call.isInDoubt,
      sentMicros: BigInt(call.sentMicros),
    };
  }

  #handleFailure(call: Call, isRejected: boolean, failure: pb.Failure): void {
    const { connection } = call;
    const reason = getReason(failure);
    call.connection = undefined;
    call.lastFailure = failure;
    call.isInDoubt ||= !isRejected && call.mayApply;
    if (failure.lockTimeout && !call.isInDoubt) call.finishSequence();
    call.avoided = reason === "unavailable" ? connection : undefined;

    const delayMs = this.#restartWrite(call, failure) ? 0 : getRetryDelay(call, reason, failure);
    if (delayMs === undefined) this.#failCall(call, failure);
    else setTimeout(this.#enqueueCall, Math.round(delayMs), call).unref();
  }

  /** Returns true if no earlier attempt can apply, and one with another write ID may succeed. */
  #restartWrite(call: Call, failure: pb.Failure): boolean {
    if (failure.conflictValueLost) {
      call.finishSequence();
      call.isInDoubt = false;
    } else if (failure.reason === pb.Failure_Reason.DEADLINE_PASSED) {
      // The client's estimate of the cluster's time may have been behind.
      this.#clock.recordTime(failure.shardTimeMicros, false);
      if (call.isInDoubt || this.#clock.getWriteDeadlineMicros(call.deadline) - call.deadlineMicros < MAX_READING_DELAY_MS * 1000)
        return false;
    } else {
      return false;
    }
    call.deadlineMicros = 0;
    return true;
  }

  /** After a blocked turn of the event loop, timers run before the sockets are read, so the response gets one turn to arrive. */
  readonly #expireCall = (call: Call): void => {
    const expire = (): void => this.#abortCall(call, `timed out after ${call.timeoutMs} ms`);
    if (call.connection) setImmediate(expire);
    else expire();
  };

  #abortCall(call: Call, cause: string): void {
    if (call.isFinished) return;
    call.isInDoubt ||= call.connection !== undefined && call.mayApply;
    const lastMessage = this.pool.selectConnection() ? call.lastFailure?.message : this.pool.lastError;
    this.#failCall(call, {
      reason: call.lastFailure?.reason,
      retryDelayMs: call.lastFailure?.retryDelayMs,
      message: lastMessage ? `${cause}; last failure: ${lastMessage}` : cause,
    });
  }

  #failCall(call: Call, failure: pb.Failure): void {
    this.#finishCall(call);
    const message = failure.message ?? "";
    call.reject(
      createWithoutStack(() =>
        call.isInDoubt
          ? new UnknownOutcomeError(message, this.#clock.getSettleTime(call.deadlineMicros))
          : new RejectedError(getReason(failure), message, failure.retryDelayMs),
      ),
    );
  }

  #finishCall(call: Call, result?: pb.Response): void {
    call.isFinished = true;
    clearTimeout(call.timer);
    call.removeAbortListener?.();
    call.finishSequence(result);
    if (!call.connection) call.flow.queue.delete(call);
    this.#pendingBytes -= call.body.length;
    this.#releasePending();
  }

  #releasePending(): void {
    if (--this.#pendingCount === 0) this.#onIdle?.();
  }
}

/** Returns undefined if the failure ends the call. */
function getRetryDelay(call: Call, reason: RejectionReason, failure: pb.Failure): number | undefined {
  const minDelayMs = failure.retryDelayMs ?? 0;
  if (reason === "unavailable") {
    return minDelayMs + Math.random() * Math.min(MIN_BACKOFF_MS * 2 ** (call.attemptCount - 1), MAX_BACKOFF_MS);
  }
  if (reason !== "overloaded" && reason !== "diskFull") return undefined;
  const delayMs = minDelayMs + Math.random() * Math.max(minDelayMs, Math.min(MAX_BACKOFF_MS * call.attemptCount, OVERLOAD_BACKOFF_MS));
  if (call.isInDoubt) return delayMs;
  // A prompt refusal sheds a lasting overload.
  const maxDelayMs = call.deadline - performance.now() - Math.min(LAST_ATTEMPT_MS, call.timeoutMs * 0.75);
  return failure.transient && maxDelayMs > minDelayMs ? Math.min(delayMs, maxDelayMs) : undefined;
}

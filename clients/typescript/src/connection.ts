import { BinaryWriter } from "@bufbuild/protobuf/wire";
import * as grpc from "@grpc/grpc-js";

import { createChannel, SocketObserver } from "./channel.js";
import { appendAttempt, type EncodedRequest } from "./encoding.js";
import * as pb from "./protocol.js";
import type { TlsOptions } from "./types.js";

/** A node reads no further, not even a ping, while 16,384 requests or 32 MiB of one stream are unanswered. */
const MAX_IN_FLIGHT_COUNT = 15_000;
const SLOT_COUNT = MAX_IN_FLIGHT_COUNT;
/** Large writes and other requests each have this limit, which one request can exceed. */
const MAX_IN_FLIGHT_BYTES = 8 << 20;
/** A full batch leaves at once, so that the node works on it while the caller produces the next. */
const MAX_BATCH_COUNT = 512;
const MAX_BATCH_BYTES = 256 << 10;
/** The routes of this many shards name the other nodes that a client may dial. */
const DISCOVERY_ROUTE_COUNT = 32;
const ROUTE_QUERY_ID = 1;
/** An answer may wait behind the updates of watches for this many checks. Later, they only hide a stream that has stopped. */
const MAX_QUEUED_CHECKS = 20;
/** These exceed what HTTP/2 and TLS add to a message. */
const MESSAGE_OVERHEAD_BYTES = 64;
const MESSAGE_OVERHEAD_FACTOR = 1.01;

export interface ConnectionListener<A extends EncodedRequest> {
  /** The highest that any node has reported. */
  readonly hybridTimeMicros: bigint;
  readonly recoveryEpoch: bigint;
  onReady(connection: Connection<A>): void;
  /** `attempts` has the attempt of each of the batch's responses. */
  onBatch(connection: Connection<A>, batch: pb.ResponseBatch, attempts: (A | undefined)[]): void;
  onClose(connection: Connection<A>, error: Error, unanswered: A[]): void;
}

/** The requests that share a queue. */
export interface RequestFlow {
  readonly hasLargeWrites: boolean;
}

/** The unanswered attempts of one flow on one connection. */
interface FlowUsage {
  count: number;
  byteCount: number;
  /** The sum of the flows that share its limit of bytes. */
  readonly total: { byteCount: number };
}

/** One stream of batched requests to one node. After any failure, a new Connection replaces it. */
export class Connection<A extends EncodedRequest = EncodedRequest> {
  /** These are set once the node has answered. */
  isReady = false;
  clusterId = "";
  nodeId = "";
  isClosed = false;
  /** The checks of the pool since the node last sent anything. */
  silentCheckCount = 0;
  /** The checks since a ping after which the node has sent nothing. */
  checksSincePing: number | undefined;
  /** The checks since the last query for routes. */
  checksSinceRouteQuery = 0;
  /** The node's first answer, which counts only once its cluster is known to be the client's. */
  firstRoutes: pb.Route[] = [];
  /** The number of watches that depend on the node's liveness. */
  watchCount = 0;

  readonly #sockets = new SocketObserver();
  #checksSinceBatch = 0;
  #checkedByteCount = 0;
  #checkedUndecodedByteCount = 0;
  #decodedByteCount = 0;
  /** Release v0.4.0 rejects those fields. */
  #acceptsRouting = false;
  readonly #channel: grpc.Client;
  readonly #metadata = new grpc.Metadata();
  readonly #stream: grpc.ClientDuplexStream<Uint8Array, pb.ResponseBatch>;
  readonly #listener: ConnectionListener<A>;
  /**
   * An attempt's slot is its ID modulo SLOT_COUNT, and each use of a slot has a higher ID.
   * The discarded tables of a Map would keep finished calls alive until a full garbage collection.
   */
  #attempts: (A | undefined)[] = [];
  readonly #attemptIds: number[] = [];
  readonly #usages: FlowUsage[] = [];
  readonly #usageByFlow = new WeakMap<RequestFlow, FlowUsage>();
  readonly #freeSlots: number[] = [];
  #inFlightCount = 0;
  readonly #cancelFunctions: (() => void)[] = [];
  readonly #largeWrites = { byteCount: 0 };
  readonly #otherRequests = { byteCount: 0 };
  readonly #batch = new BinaryWriter();
  #batchCount = 0;
  #batchBytes = 0;
  #isFlushScheduled = false;

  constructor(
    readonly address: string,
    tls: TlsOptions | undefined,
    expectedClusterId: string | undefined,
    listener: ConnectionListener<A>,
  ) {
    this.#listener = listener;
    this.#channel = createChannel(address, tls, this.#sockets);
    if (expectedClusterId) this.#metadata.set(pb.CLUSTER_ID_HEADER, expectedClusterId);
    this.#stream = this.openStream(pb.KV_STREAM_METHOD, pb.ResponseBatch);
    this.#stream.on("metadata", (header: grpc.Metadata) => {
      this.clusterId = header.get(pb.CLUSTER_ID_HEADER).join();
      this.nodeId = header.get(pb.NODE_ID_HEADER).join();
      this.#acceptsRouting = header.get(pb.RELEASE_HEADER).length > 0;
      // The channel may reconnect for a later stream, and then must reach the same cluster.
      this.#metadata.set(pb.CLUSTER_ID_HEADER, this.clusterId);
    });
    this.#stream.on("data", (batch: pb.ResponseBatch) => this.#receiveBatch(batch));
    this.#stream.on("error", (error) => this.close(this.#sockets.tlsError ?? error));
    this.#stream.on("end", () => this.close(new Error("the node has ended the stream")));
    this.sendRouteQuery();
  }

  get inFlightCount(): number {
    return this.#inFlightCount;
  }

  get tlsError(): Error | undefined {
    return this.#sockets.tlsError;
  }

  /** It grows only while a large message arrives. */
  get undecodedByteCount(): number {
    return this.#sockets.receivedByteCount - this.#decodedByteCount;
  }

  /** A flow may use only as much as stays free, so those whose shards are down leave room for the others. */
  hasRoom(flow: RequestFlow): boolean {
    const { count, byteCount, total } = this.#getUsage(flow);
    return count < MAX_IN_FLIGHT_COUNT - this.#inFlightCount && byteCount < MAX_IN_FLIGHT_BYTES - total.byteCount;
  }

  /** Ends the silence of a ready node if part of a large message has arrived since the last check, or briefly for any bytes. */
  checkReceivedBytes(): void {
    const { undecodedByteCount } = this;
    const byteCount = this.#sockets.receivedByteCount;
    const mayBeQueued = ++this.#checksSinceBatch <= MAX_QUEUED_CHECKS && byteCount > this.#checkedByteCount;
    if (this.isReady && (mayBeQueued || undecodedByteCount > this.#checkedUndecodedByteCount)) this.#endSilence();
    this.#checkedByteCount = byteCount;
    this.#checkedUndecodedByteCount = undecodedByteCount;
  }

  listUnanswered(): A[] {
    return this.#attempts.filter((attempt) => attempt !== undefined);
  }

  /** The stream takes encoded messages, and is cancelled when the connection closes. */
  openStream<Output>(method: string, output: { decode(bytes: Uint8Array): Output }): grpc.ClientDuplexStream<Uint8Array, Output> {
    const decode = (bytes: Uint8Array): Output => {
      this.#decodedByteCount += bytes.length * MESSAGE_OVERHEAD_FACTOR + MESSAGE_OVERHEAD_BYTES;
      return output.decode(bytes);
    };
    const stream = this.#channel.makeBidiStreamRequest(method, pb.viewBytes, decode, this.#metadata);
    this.#cancelFunctions.push(() => stream.cancel());
    return stream;
  }

  /** Cancels all streams but the first, which carries the requests. */
  cancelWatches(): void {
    for (const cancel of this.#cancelFunctions.splice(1)) cancel();
  }

  /** The requests of one turn of the event loop share a batch. */
  send(attempt: A, flow: RequestFlow, routing: Uint8Array, remainingMs: number, writeId: pb.WriteID | undefined): void {
    const slot = this.#freeSlots.pop() ?? this.#attempts.length;
    const id = (this.#attemptIds[slot] ?? slot) + SLOT_COUNT;
    this.#attemptIds[slot] = id;
    appendAttempt(this.#batch, id, attempt, this.#acceptsRouting ? routing : pb.EMPTY_BYTES, remainingMs, writeId);
    this.#attempts[slot] = attempt;
    this.#addUsage((this.#usages[slot] = this.#getUsage(flow)), 1, attempt.body.length);
    this.#batchBytes += attempt.body.length;
    if (++this.#batchCount >= MAX_BATCH_COUNT || this.#batchBytes >= MAX_BATCH_BYTES) {
      this.#flush();
    } else if (!this.#isFlushScheduled) {
      this.#isFlushScheduled = true;
      setImmediate(() => {
        this.#isFlushScheduled = false;
        if (this.#batchCount > 0) this.#flush();
      });
    }
  }

  /** A node answers an empty batch at once, whatever its shards wait for. */
  sendPing(): void {
    this.checksSincePing = 0;
    this.#stream.write(pb.EMPTY_BYTES);
  }

  sendRouteQuery(): void {
    this.checksSinceRouteQuery = 0;
    const query = { id: BigInt(ROUTE_QUERY_ID), getRoutes: { limit: DISCOVERY_ROUTE_COUNT } };
    this.#stream.write(pb.RequestBatch.encode({ requests: [query] }).finish());
  }

  close(error: Error): void {
    if (this.isClosed) return;
    this.isClosed = true;
    this.#batchCount = 0;
    for (const cancel of this.#cancelFunctions) cancel();
    this.#channel.close();
    const unanswered = this.listUnanswered();
    this.#attempts = [];
    this.#listener.onClose(this, error, unanswered);
  }

  #getUsage(flow: RequestFlow): FlowUsage {
    let usage = this.#usageByFlow.get(flow);
    if (!usage) {
      usage = { count: 0, byteCount: 0, total: flow.hasLargeWrites ? this.#largeWrites : this.#otherRequests };
      this.#usageByFlow.set(flow, usage);
    }
    return usage;
  }

  #addUsage(usage: FlowUsage, count: number, byteCount: number): void {
    usage.count += count;
    usage.byteCount += byteCount;
    this.#inFlightCount += count;
    usage.total.byteCount += byteCount;
  }

  #endSilence(): void {
    this.silentCheckCount = 0;
    this.checksSincePing = undefined;
  }

  #flush(): void {
    const { hybridTimeMicros, recoveryEpoch } = this.#listener;
    this.#stream.write(pb.RequestBatch.encode({ hybridTimeMicros, recoveryEpoch }, this.#batch).finish());
    this.#batchCount = 0;
    this.#batchBytes = 0;
  }

  #receiveBatch(batch: pb.ResponseBatch): void {
    if (this.isClosed) return;
    this.#endSilence();
    this.#checksSinceBatch = 0;
    const responses = batch.responses ?? [];
    const attempts = responses.map((response) => {
      const id = Number(response.id);
      const slot = id % SLOT_COUNT;
      const attempt = this.#attemptIds[slot] === id ? this.#attempts[slot] : undefined;
      const usage = this.#usages[slot];
      if (attempt && usage) {
        this.#attempts[slot] = undefined;
        this.#freeSlots.push(slot);
        this.#addUsage(usage, -1, -attempt.body.length);
      }
      return attempt;
    });
    this.#listener.onBatch(this, batch, attempts);
    if (!this.isReady) {
      this.isReady = true;
      this.firstRoutes = responses[0]?.routes ?? [];
      this.#listener.onReady(this);
    }
  }
}

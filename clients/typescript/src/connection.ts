import { isIP } from "node:net";
import { checkServerIdentity } from "node:tls";

import { BinaryWriter } from "@bufbuild/protobuf/wire";
import * as grpc from "@grpc/grpc-js";

import { toBytes } from "./arguments.js";
import { appendAttempt, type EncodedRequest } from "./encoding.js";
import * as pb from "./protocol.js";
import type { TlsOptions } from "./types.js";

/** A node reads no further, not even a ping, while 16,384 requests or 32 MiB of one stream are unanswered. */
const MAX_IN_FLIGHT_COUNT = 15_000;
const SLOT_COUNT = MAX_IN_FLIGHT_COUNT;
const MAX_IN_FLIGHT_BYTES = 8 << 20;
/** A full batch leaves at once, so that the node works on it while the caller produces the next. */
const MAX_BATCH_COUNT = 512;
const MAX_BATCH_BYTES = 256 << 10;
/** The routes of this many shards name the other nodes that a client may dial. */
const DISCOVERY_ROUTE_COUNT = 32;
const ROUTE_QUERY_ID = 1;

const CHANNEL_OPTIONS: grpc.ChannelOptions = {
  "grpc.max_receive_message_length": pb.MAX_MESSAGE_BYTES,
  "grpc.use_local_subchannel_pool": 1,
  "grpc.enable_retries": 0,
  "grpc.enable_channelz": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.service_config_disable_resolution": 1,
  // A name may list all nodes.
  "grpc.service_config": JSON.stringify({ loadBalancingConfig: [{ pick_first: { shuffleAddressList: true } }] }),
  "grpc-node.flow_control_window": 4 << 20,
};

export interface ConnectionListener<A extends EncodedRequest> {
  /** The highest that any node has reported. */
  readonly hybridTimeMicros: bigint;
  onReady(connection: Connection<A>): void;
  /** `attempts` has the attempt of each of the batch's responses. */
  onBatch(connection: Connection<A>, batch: pb.ResponseBatch, attempts: (A | undefined)[]): void;
  onClose(connection: Connection<A>, error: Error, unanswered: A[]): void;
}

function createChannel(address: string, tls: TlsOptions | undefined): grpc.Client {
  if (!tls) return new grpc.Client(`dns:${address}`, grpc.credentials.createInsecure(), CHANNEL_OPTIONS);
  const host = address.slice(0, address.lastIndexOf(":")).replace(/^\[(.*)\]$/, "$1");
  const credentials = grpc.credentials.createSsl(toBytes("tls.ca", tls.ca), toBytes("tls.key", tls.key), toBytes("tls.cert", tls.cert), {
    checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
  });
  // Node.js deprecates an IP address as the server name of a handshake. A node ignores that name.
  return new grpc.Client(`dns:${address}`, credentials, {
    ...CHANNEL_OPTIONS,
    "grpc.ssl_target_name_override": isIP(host) ? "splitkv" : host,
  });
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
  /** The addresses of other nodes, as this one has named them. */
  memberAddresses: string[] = [];
  /** The number of watches that depend on the node's liveness. */
  watchCount = 0;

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
  readonly #freeSlots: number[] = [];
  #inFlightCount = 0;
  readonly #cancelFunctions: (() => void)[] = [];
  #inFlightBytes = 0;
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
    this.#channel = createChannel(address, tls);
    if (expectedClusterId) this.#metadata.set(pb.CLUSTER_ID_HEADER, expectedClusterId);
    this.#stream = this.openStream(pb.KV_STREAM_METHOD, pb.ResponseBatch);
    this.#stream.on("metadata", (header: grpc.Metadata) => {
      this.clusterId = header.get(pb.CLUSTER_ID_HEADER).join();
      this.nodeId = header.get(pb.NODE_ID_HEADER).join();
      // The channel may reconnect for a later stream, and then must reach the same cluster.
      this.#metadata.set(pb.CLUSTER_ID_HEADER, this.clusterId);
    });
    this.#stream.on("data", (batch: pb.ResponseBatch) => this.#receiveBatch(batch));
    this.#stream.on("error", (error) => this.close(error));
    this.#stream.on("end", () => this.close(new Error("the node has ended the stream")));
    const routeQuery = { id: BigInt(ROUTE_QUERY_ID), getRoutes: { limit: DISCOVERY_ROUTE_COUNT } };
    this.#stream.write(pb.RequestBatch.encode({ requests: [routeQuery] }).finish());
  }

  get inFlightCount(): number {
    return this.#inFlightCount;
  }

  get hasRoom(): boolean {
    return this.#inFlightCount < MAX_IN_FLIGHT_COUNT && this.#inFlightBytes < MAX_IN_FLIGHT_BYTES;
  }

  listUnanswered(): A[] {
    return this.#attempts.filter((attempt) => attempt !== undefined);
  }

  /** The stream takes encoded messages, and is cancelled when the connection closes. */
  openStream<Output>(method: string, output: { decode(bytes: Uint8Array): Output }): grpc.ClientDuplexStream<Uint8Array, Output> {
    const stream = this.#channel.makeBidiStreamRequest(method, pb.viewBytes, (bytes) => output.decode(bytes), this.#metadata);
    this.#cancelFunctions.push(() => stream.cancel());
    return stream;
  }

  /** The requests of one turn of the event loop share a batch. */
  send(attempt: A, remainingMs: number, writeId: pb.WriteID | undefined): void {
    const slot = this.#freeSlots.pop() ?? this.#attempts.length;
    const id = (this.#attemptIds[slot] ?? slot) + SLOT_COUNT;
    this.#attemptIds[slot] = id;
    appendAttempt(this.#batch, id, attempt, remainingMs, writeId);
    this.#attempts[slot] = attempt;
    this.#inFlightCount++;
    this.#inFlightBytes += attempt.body.length;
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

  #flush(): void {
    this.#stream.write(pb.RequestBatch.encode({ hybridTimeMicros: this.#listener.hybridTimeMicros }, this.#batch).finish());
    this.#batchCount = 0;
    this.#batchBytes = 0;
  }

  #receiveBatch(batch: pb.ResponseBatch): void {
    if (this.isClosed) return;
    this.silentCheckCount = 0;
    this.checksSincePing = undefined;
    const responses = batch.responses ?? [];
    const attempts = responses.map((response) => {
      const id = Number(response.id);
      const slot = id % SLOT_COUNT;
      const attempt = this.#attemptIds[slot] === id ? this.#attempts[slot] : undefined;
      if (attempt) {
        this.#attempts[slot] = undefined;
        this.#freeSlots.push(slot);
        this.#inFlightCount--;
        this.#inFlightBytes -= attempt.body.length;
      }
      return attempt;
    });
    this.#listener.onBatch(this, batch, attempts);
    if (!this.isReady) {
      this.isReady = true;
      this.memberAddresses = (responses[0]?.routes ?? []).flatMap((route) => route.addresses ?? []);
      this.#listener.onReady(this);
    }
  }
}

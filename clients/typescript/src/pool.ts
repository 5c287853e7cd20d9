import { setTimeout as sleep } from "node:timers/promises";

import { Connection, type ConnectionListener } from "./connection.js";
import { DialRefusals } from "./dial-refusals.js";
import type { EncodedRequest } from "./encoding.js";
import { RejectedError } from "./errors.js";
import type * as pb from "./protocol.js";
import type { ClientOptions } from "./types.js";

/** One connection carries the requests, and the other is ready to take over. */
const CONNECTION_COUNT = 2;
/** Silence is counted in checks, not in time, so that a blocked event loop is not taken for a frozen node. */
const CHECK_INTERVAL_MS = 100;
const MIN_FAILOVER_CHECKS = 4;
/** This halves a raised limit in 7 s. */
const FAILOVER_DECAY = 0.99;
/** A connection is replaced after this many silent checks, even if no other is ready. */
const MAX_SILENT_CHECKS = 100;
/** A node says nothing while it receives a request, so a large one gets a further check for each of these. */
const UPLOAD_BYTES_PER_CHECK = 32 << 10;
const IDLE_PING_CHECKS = 10;
/** Routes name the nodes that have joined. The client asks sooner once it has lost a connection, or a dial has failed. */
const ROUTE_QUERY_CHECKS = 100;
const MIN_ROUTE_QUERY_CHECKS = 10;
/** A dial that takes longer is joined by another, up to MAX_DIAL_COUNT. */
const DIAL_STAGGER_CHECKS = 3;
const MAX_DIAL_COUNT = 4;
const MAX_REDIAL_DELAY_MS = 1000;
/** The first endpoint's answer waits this long for a second. */
const AGREEMENT_TIMEOUT_MS = 1000;
/** A node that has reached no leader for this long may be cut off. */
export const MAX_UNAVAILABLE_MS = 2000;
/** A shard that is down looks like two nodes that are cut off, so the delay between their replacements doubles up to this. */
const MAX_REPLACEMENT_DELAY_MS = 16_000;
/** The search for a replacement goes on this long after a stall. */
const STALL_LIFETIME_MS = 5000;

export interface PooledRequest extends EncodedRequest {
  readonly isFinished: boolean;
}

export interface PoolListener<A extends PooledRequest> extends Omit<ConnectionListener<A>, "onReady"> {
  onRoutes(routes: pb.Route[]): void;
  /** The requests must be repeated elsewhere, but the node may still answer them. */
  onSilence(connection: Connection<A>, requests: A[]): void;
  onCheck(): void;
}

/** Keeps connections to two nodes of one cluster. Any node forwards any request. */
export class ConnectionPool<A extends PooledRequest = PooledRequest> implements ConnectionListener<A> {
  clusterId: string | undefined;
  /** Why the last connection failed, until another is ready. */
  lastError: string | undefined;

  readonly #options: ClientOptions;
  readonly #listener: PoolListener<A>;
  /** For each address, the value of performance.now() from which it may be dialed, and its consecutive failures. */
  readonly #addresses = new Map<string, { dialTime: number; failureCount: number }>();
  readonly #dialing = new Set<Connection<A>>();
  /** The first carries new requests. */
  #ready: Connection<A>[] = [];
  /** These take no new request, and stay open while a call waits for one of their answers. */
  readonly #draining = new Set<Connection<A>>();
  readonly #refusals = new DialRefusals();
  #lastCloseTime = -Infinity;
  #stallTime = -Infinity;
  #nextReplacementTime = -Infinity;
  #replacementDelayMs = 0;
  readonly #unavailableSince = new WeakMap<Connection, number>();
  /** It doubles when a failover has not helped, and then decays, so that a slow link or a busy cluster causes only a few. */
  #failoverChecks = MIN_FAILOVER_CHECKS;
  /** The requests that have left a silent node. */
  readonly #movedRequests = new WeakSet<A>();
  #timer: NodeJS.Timeout | undefined;

  constructor(options: ClientOptions, listener: PoolListener<A>) {
    this.#options = options;
    this.#listener = listener;
    this.clusterId = options.clusterId;
    this.#addAddresses(options.endpoints);
  }

  get hybridTimeMicros(): bigint {
    return this.#listener.hybridTimeMicros;
  }

  get recoveryEpoch(): bigint {
    return this.#listener.recoveryEpoch;
  }

  get isClosed(): boolean {
    return this.#timer === undefined;
  }

  /** Resolves once a connection is ready, and the cluster is known. */
  async connect(timeoutMs: number): Promise<void> {
    this.#timer = setInterval(() => this.#checkConnections(), CHECK_INTERVAL_MS);
    try {
      for (let count = 0; count < CONNECTION_COUNT; count++) this.#dialNode();
      const deadline = performance.now() + timeoutMs;
      let agreementDeadline = deadline;
      while (!this.#selectCluster(performance.now() >= agreementDeadline)) {
        if (performance.now() >= deadline) {
          throw new RejectedError(
            "unavailable",
            `cannot connect to any of ${this.#options.endpoints.join(", ")}: ${this.lastError ?? "timed out"}`,
          );
        }
        if (this.#ready.length > 0) agreementDeadline = Math.min(agreementDeadline, performance.now() + AGREEMENT_TIMEOUT_MS);
        await sleep(2);
      }
    } catch (error) {
      this.close();
      throw error;
    }
  }

  /** Returns the connection for an attempt, and another than `avoided` if there is one. */
  selectConnection(avoided?: Connection): Connection<A> | undefined {
    const [first, second] = this.#ready;
    return first === avoided ? (second ?? first) : first;
  }

  /** Records that the node has served a request. */
  recordSuccess(connection: Connection): void {
    this.#unavailableSince.delete(connection);
  }

  /** Records that the node has reached no leader, and prefers the other node from now on. */
  recordUnavailable(connection: Connection): void {
    if (!this.#unavailableSince.has(connection)) this.#unavailableSince.set(connection, performance.now());
    if (this.#ready[0] === connection) this.#ready.reverse();
  }

  /** Records that a shard has been out of reach for MAX_UNAVAILABLE_MS. Both nodes may be cut off from it, so the pool tries a third. */
  recordStall(): void {
    const now = performance.now();
    if (now >= this.#nextReplacementTime) this.#stallTime = now;
  }

  learnRoutes(routes: pb.Route[]): void {
    for (const { addresses = [] } of routes) this.#addAddresses(addresses);
    this.#listener.onRoutes(routes);
  }

  /** Returns an error if the nodes have refused the client for long. */
  findLastingRefusal(): RejectedError | undefined {
    return this.#refusals.findLasting(this.#addresses.size);
  }

  close(): void {
    clearInterval(this.#timer);
    this.#timer = undefined;
    for (const connection of this.#listConnections()) connection.close(new Error("the client is closed"));
  }

  onBatch(...batchArguments: Parameters<ConnectionListener<A>["onBatch"]>): void {
    this.#listener.onBatch(...batchArguments);
  }

  onReady(connection: Connection<A>): void {
    this.#dialing.delete(connection);
    this.#addresses.set(connection.address, { dialTime: 0, failureCount: 0 });
    this.#ready.push(connection);
    if (this.clusterId) this.#admitConnection(connection);
  }

  onClose(connection: Connection<A>, error: Error, unanswered: A[]): void {
    this.#dialing.delete(connection);
    this.#draining.delete(connection);
    this.#ready = this.#ready.filter((other) => other !== connection);
    this.#lastCloseTime = performance.now();
    if (this.#ready.length === 0) this.#refusals.recordFailure(connection, error);
    const failureCount = (this.#addresses.get(connection.address)?.failureCount ?? 0) + 1;
    const delayMs = Math.min(CHECK_INTERVAL_MS * 2 ** failureCount, MAX_REDIAL_DELAY_MS) * Math.random();
    this.#addresses.set(connection.address, { dialTime: performance.now() + delayMs, failureCount });
    this.lastError = `${connection.address}: ${error.message}`;
    this.#listener.onClose(connection, error, unanswered);
  }

  get #needsReplacement(): boolean {
    return performance.now() - this.#stallTime < STALL_LIFETIME_MS;
  }

  #listConnections(): Connection<A>[] {
    return [...this.#dialing, ...this.#ready, ...this.#draining];
  }

  /** Pins the cluster that two nodes name, so that one endpoint that has passed to another cluster cannot mislead the client. */
  #selectCluster(isTimedOut: boolean): boolean {
    if (this.clusterId) return this.#ready.length > 0;
    const ready = this.#ready;
    let selected = ready.find((node) => ready.some((other) => other.clusterId === node.clusterId && other.nodeId !== node.nodeId));
    const hasAskedAll = [...this.#addresses].every(
      ([address, { failureCount }]) => failureCount > 0 || ready.some((node) => node.address === address),
    );
    if (!selected && (isTimedOut || hasAskedAll)) {
      if (new Set(ready.map((node) => node.clusterId)).size > 1) {
        const descriptions = ready.map((node) => `${node.address} to ${node.clusterId}`);
        throw new RejectedError("invalid", `the endpoints belong to different clusters (${descriptions.join(", ")}); set clusterId`);
      }
      selected = ready[0];
    }
    if (!selected) return false;
    this.clusterId = selected.clusterId;
    for (const connection of [...ready]) this.#admitConnection(connection);
    return true;
  }

  #admitConnection(connection: Connection<A>): void {
    if (connection.clusterId !== this.clusterId) {
      connection.close(new Error(`expected cluster ${this.clusterId}, but reached cluster ${connection.clusterId}`));
      return;
    }
    this.learnRoutes(connection.firstRoutes);
    const earlier = this.#ready.slice(0, this.#ready.indexOf(connection));
    const isSurplus = earlier.length >= CONNECTION_COUNT;
    if ((isSurplus && !this.#needsReplacement) || earlier.some((other) => other.nodeId === connection.nodeId)) {
      connection.close(new Error("the client has enough connections"));
    } else {
      connection.sendPing(); // Its answer tells the cluster's time.
      if (isSurplus) this.#replaceSpare(connection);
    }
    this.#refusals.clear();
    this.lastError = undefined;
    this.#listener.onCheck();
  }

  /** Makes `added`, which is ready, the first connection. */
  #replaceSpare(added: Connection<A>): void {
    const now = performance.now();
    const isRepeated = now - this.#nextReplacementTime < MAX_REPLACEMENT_DELAY_MS;
    this.#replacementDelayMs = isRepeated ? Math.min(2 * this.#replacementDelayMs, MAX_REPLACEMENT_DELAY_MS) : MAX_UNAVAILABLE_MS;
    this.#nextReplacementTime = now + this.#replacementDelayMs * (0.5 + Math.random());
    this.#stallTime = -Infinity;
    this.#ready = [added, ...this.#ready.filter((other) => other !== added)];
    for (const spare of this.#ready.slice(CONNECTION_COUNT)) this.#drainConnection(spare);
  }

  #drainConnection(connection: Connection<A>): void {
    this.#ready = this.#ready.filter((other) => other !== connection);
    this.#draining.add(connection);
    connection.cancelWatches();
  }

  #addAddresses(addresses: readonly string[]): void {
    for (const address of addresses) {
      if (address && !this.#addresses.has(address)) this.#addresses.set(address, { dialTime: 0, failureCount: 0 });
    }
  }

  #dialNode(): void {
    const used = new Set([...this.#dialing, ...this.#ready].map((connection) => connection.address));
    const now = performance.now();
    const candidates = [...this.#addresses].filter(([address, { dialTime }]) => !used.has(address) && dialTime <= now);
    const [address] = candidates[Math.floor(Math.random() * candidates.length)] ?? [];
    if (address === undefined) return;
    const { tls } = this.#options;
    this.#dialing.add(new Connection(address, typeof tls === "function" ? tls() : tls, this.clusterId, this));
  }

  #checkConnections(): void {
    this.#failoverChecks = Math.max(MIN_FAILOVER_CHECKS, this.#failoverChecks * FAILOVER_DECAY);
    for (const connection of this.#listConnections()) this.#checkConnection(connection);
    const promptDialCount = [...this.#dialing].filter((connection) => connection.silentCheckCount < DIAL_STAGGER_CHECKS).length;
    const readyCount = this.clusterId ? this.#ready.length : Math.min(this.#ready.length, CONNECTION_COUNT - 1);
    if (readyCount + promptDialCount < CONNECTION_COUNT + Number(this.#needsReplacement)) {
      // Silent nodes must not keep the others from being dialed.
      if (this.#dialing.size >= MAX_DIAL_COUNT) this.#closeOldestDial();
      try {
        if (this.#dialing.size < MAX_DIAL_COUNT) this.#dialNode();
      } catch (error) {
        this.lastError = `cannot load the certificates: ${String(error)}`;
      }
    }
    this.#listener.onCheck();
  }

  #closeOldestDial(): void {
    const [oldest] = this.#dialing;
    if (oldest && oldest.silentCheckCount > MAX_DIAL_COUNT * MIN_FAILOVER_CHECKS) oldest.close(new Error("the node does not answer"));
  }

  #checkConnection(connection: Connection<A>): void {
    connection.checkReceivedBytes();
    const silentCount = ++connection.silentCheckCount;
    const isBusy = connection.inFlightCount + connection.watchCount > 0;
    const unavailableMs = performance.now() - (this.#unavailableSince.get(connection) ?? Infinity);
    if (silentCount > MAX_SILENT_CHECKS && !mayBeUploading(connection.listUnanswered(), silentCount - MAX_SILENT_CHECKS)) {
      connection.close(new Error("the node does not answer"));
    } else if (!connection.isReady) {
      // The dial goes on.
    } else if (this.#draining.has(connection) && connection.listUnanswered().every((request) => request.isFinished)) {
      connection.close(new Error("the client has left the node"));
    } else if (connection.checksSincePing !== undefined) {
      const lateCount = ++connection.checksSincePing - this.#failoverChecks;
      if (lateCount >= 0 && this.#ready.some((other) => other !== connection)) this.#leaveSilentNode(connection, lateCount + 1);
    } else if (unavailableMs > MAX_UNAVAILABLE_MS && !isBusy && connection !== this.#ready[0]) {
      connection.close(new Error("the node reaches no leader"));
    } else if (isBusy || silentCount >= IDLE_PING_CHECKS) {
      connection.sendPing();
    }
    const hasRecentClose = performance.now() - this.#lastCloseTime < 2 * MIN_ROUTE_QUERY_CHECKS * CHECK_INTERVAL_MS;
    const routeQueryChecks = hasRecentClose ? MIN_ROUTE_QUERY_CHECKS : ROUTE_QUERY_CHECKS;
    if (this.#ready.includes(connection) && ++connection.checksSinceRouteQuery >= routeQueryChecks) connection.sendRouteQuery();
  }

  /** Both nodes may be behind one slow link, so the connection stays open, and the first answer to a request wins. */
  #leaveSilentNode(connection: Connection<A>, lateCount: number): void {
    const requests = connection.listUnanswered();
    if (!this.#draining.has(connection)) {
      // A watch alone cannot tell whether it has moved before.
      if (requests.some((request) => this.#movedRequests.has(request)) || (connection.watchCount > 0 && requests.length === 0)) {
        this.#failoverChecks = Math.min(2 * this.#failoverChecks, MAX_SILENT_CHECKS);
      }
      this.#drainConnection(connection);
    }
    const moved = requests.filter((request) => !mayBeUploading([request], lateCount));
    for (const request of moved) this.#movedRequests.add(request);
    this.#listener.onSilence(connection, moved);
  }
}

function mayBeUploading(requests: PooledRequest[], lateCount: number): boolean {
  return requests.some((request) => !request.isFinished && request.body.length > lateCount * UPLOAD_BYTES_PER_CHECK);
}

/** What the client knows of the shards, so that one shard's outage delays no other. It dials no leader. */
import { encodeRouting } from "./encoding.js";
import * as pb from "./protocol.js";

/** It matches no shard, so the response carries the route. */
const UNKNOWN_GENERATION = 2n ** 64n - 1n;
const GENERATIONS_PER_RECOVERY = 1_000_000n;
/** It bounds a shard's flows for transactions across shards, because each has a client ID. The first 12 powers of 2 differ modulo it. */
const TRANSACTION_FLOW_COUNT = 13;
const SYSTEM_SHARD_ID = 1n;
const PARTITION_SEPARATOR = "#";

/** The result has a character for each byte, and so compares as the key does. */
export function toComparable(key: Uint8Array | undefined): string {
  return key ? (Buffer.isBuffer(key) ? key : pb.viewBytes(key)).toString("latin1") : "";
}

function getPartition(key: string): string {
  return key.slice(0, key.indexOf(PARTITION_SEPARATOR) + 1 || key.length);
}

export interface Shard<Flow> {
  /** The ID and the generation are zero for keys without a route. */
  readonly id: bigint;
  readonly generation: bigint;
  readonly routing: Uint8Array;
  /** By the result of getFlowIndex and the class. They outlast a change of the generation. */
  readonly flows: (Flow | undefined)[];
}

/** For each key, the route with the highest generation wins, whatever the order of their arrival. */
export class ShardMap<Flow> {
  /** That of the last recovery that a route has shown. */
  recoveryEpoch = 0n;
  readonly #unknown: Shard<Flow> = { id: 0n, generation: 0n, routing: encodeRouting(UNKNOWN_GENERATION), flows: [] };
  /** Each ends at the start of the next. */
  #segments = [{ start: "", shard: this.#unknown }];

  findShard(key: string): Shard<Flow> {
    return this.#segments[this.#findIndex(key)]?.shard ?? this.#unknown;
  }

  /** Returns 0 if the transaction waits only for the shard of `homeKey`, and otherwise a digest of the other shards. */
  getFlowIndex(homeKey: string, operations: readonly { key?: Uint8Array | undefined }[]): number {
    const home = this.findShard(homeKey);
    let mask = 0;
    for (const operation of operations) {
      const key = toComparable(operation.key);
      const { id } = this.findShard(key);
      if (id !== home.id || (id === 0n && getPartition(key) !== getPartition(homeKey))) mask |= 1 << Number(id % 24n);
    }
    return mask && 1 + (mask % TRANSACTION_FLOW_COUNT);
  }

  learnShard({ id = 0n, generation = 0n, ...bounds }: pb.Shard): void {
    const start = toComparable(bounds.start);
    const end = toComparable(bounds.end);
    const known = this.findShard(start);
    if (id === SYSTEM_SHARD_ID || generation <= known.generation) return;
    if (generation / GENERATIONS_PER_RECOVERY > this.recoveryEpoch) this.recoveryEpoch = generation / GENERATIONS_PER_RECOVERY;
    const shard = { id, generation, routing: encodeRouting(generation), flows: known.id === id ? known.flows : [] };
    const startIndex = this.#divideSegment(start);
    for (const segment of this.#segments.slice(startIndex, end ? this.#divideSegment(end) : undefined)) {
      if (segment.shard.generation < generation) segment.shard = shard;
    }
    this.#segments = this.#segments.filter((segment, index, segments) => segment.shard !== segments[index - 1]?.shard);
  }

  #findIndex(key: string): number {
    let low = 0;
    for (let high = this.#segments.length; high - low > 1;) {
      const middle = (low + high) >> 1;
      if (key < (this.#segments[middle]?.start ?? "")) high = middle;
      else low = middle;
    }
    return low;
  }

  /** Returns the index of the segment that then starts at `key`. */
  #divideSegment(key: string): number {
    const index = this.#findIndex(key);
    if (this.#segments[index]?.start === key) return index;
    this.#segments.splice(index + 1, 0, { start: key, shard: this.findShard(key) });
    return index + 1;
  }
}

import {
  CALL_OPTIONS,
  checkArray,
  checkOptionNames,
  newArgumentError,
  toBoolean,
  toBounds,
  toBytes,
  toIdempotencyKey,
  toPositiveInteger,
  WRITE_OPTIONS,
} from "./arguments.js";
import { deleteRange, loadRecords } from "./bulk-writes.js";
import { Dispatcher } from "./dispatcher.js";
import { GET, SCAN, TXN } from "./encoding.js";
import { ConflictError, createWithoutStack, RejectedError, UnknownOutcomeError } from "./errors.js";
import * as pb from "./protocol.js";
import { readKeys, scanRecords } from "./reads.js";
import { convertOptionalRecord, convertRecord, copyBytes } from "./records.js";
import { METHOD_OPTIONS, TransactionBuilder } from "./transaction.js";
import type * as types from "./types.js";
import { watchRange } from "./watch.js";

const MAX_SCAN_LIMIT = 10_000;

/**
 * A client of one cluster. Share one in a process: concurrent calls travel in the same batches.
 *
 * It retries by itself, and a write applies at most once. A write that has not applied throws
 * ConflictError, RejectedError or UnknownOutcomeError, and a failed read RejectedError.
 */
export class Client {
  readonly #dispatcher: Dispatcher;

  private constructor(options: types.ClientOptions) {
    this.#dispatcher = new Dispatcher(options);
  }

  /** Resolves once one of the endpoints has answered. */
  static async connect(options: types.ClientOptions): Promise<Client> {
    checkOptionNames(options, ["endpoints", "tls", "clusterId", "timeoutMs"]);
    checkArray("endpoints", options.endpoints);
    if (options.endpoints.length === 0 || !options.endpoints.every((endpoint) => /^([^\s/:,]+|\[.+\]):\d{1,5}$/.test(endpoint))) {
      throw newArgumentError("endpoints", options.endpoints, "one or more strings of the form host:port");
    }
    const client = new Client(options);
    await client.#dispatcher.connect();
    return client;
  }

  get clusterId(): string {
    return this.#dispatcher.pool.clusterId ?? "";
  }

  /** Waits for the pending calls, ends all watches, and closes the connections, which keep the process running. */
  close(): Promise<void> {
    return this.#dispatcher.close();
  }

  /** Returns the current record, or undefined if the key is absent. It is linearizable. */
  async get(key: types.Bytes, options: types.CallOptions = {}): Promise<types.StoredRecord | undefined> {
    checkOptionNames(options, CALL_OPTIONS);
    const response = await this.#dispatcher.execute(GET, { keys: [toBytes("key", key)] }, options);
    return convertOptionalRecord(response.records?.[0]);
  }

  /** Returns a record or undefined for each of up to 10,000 keys. Each partition is read from one snapshot. */
  async batchGet(keys: readonly types.Bytes[], options: types.CallOptions = {}): Promise<(types.StoredRecord | undefined)[]> {
    checkArray("keys", keys);
    checkOptionNames(options, CALL_OPTIONS);
    return readKeys(
      this.#dispatcher,
      Array.from(keys, (key) => toBytes("key", key)),
      options,
    );
  }

  /** Yields a range's records in key order. Each partition is read from one snapshot, but the whole range is not. */
  async *scan(range: types.KeyRange, options: types.ScanOptions = {}): AsyncGenerator<types.StoredRecord, void, undefined> {
    checkOptionNames(options, [...CALL_OPTIONS, "keysOnly"]);
    yield* scanRecords(this.#dispatcher, { ...toBounds(range), keysOnly: toBoolean("keysOnly", options.keysOnly) }, options);
  }

  /** Is one read of a range's first records, at most `limit` of them. Two pages share no snapshot. */
  async scanPage(range: types.KeyRange, limit: number, options: types.ScanOptions = {}): Promise<types.Page> {
    checkOptionNames(options, [...CALL_OPTIONS, "keysOnly"]);
    const scan = {
      ...toBounds(range),
      limit: toPositiveInteger("limit", limit, MAX_SCAN_LIMIT),
      keysOnly: toBoolean("keysOnly", options.keysOnly),
    };
    const { records = [], nextStart, dividesPartition = false } = await this.#dispatcher.execute(SCAN, scan, options);
    return { records: records.map(convertRecord), nextStart: nextStart?.length ? copyBytes(nextStart) : undefined, dividesPartition };
  }

  /** Yields each committed change of a range once, through splits and failures, until the signal aborts or the client closes. */
  async *watch(range: types.KeyRange, options: types.WatchOptions = {}): AsyncGenerator<types.Changes, void, undefined> {
    checkOptionNames(options, ["includeExisting", "cursor", "signal"]);
    if (this.#dispatcher.pool.isClosed) throw new RejectedError("unavailable", "the client is closed");
    const { cursor: cursorText = "" } = options;
    const cursor = Buffer.from(cursorText, "base64");
    // Decoding skips invalid characters, and an empty cursor would start the watch anew.
    if (cursor.toString("base64") !== cursorText) throw newArgumentError("cursor", cursorText, "the cursor of an earlier watch");
    const request = { ...toBounds(range), includeExisting: toBoolean("includeExisting", options.includeExisting), cursor };
    yield* watchRange(this.#dispatcher.pool, request, options.signal);
  }

  put(key: types.Bytes, value: types.Bytes, options: types.PutOptions & types.WriteOptions = {}): Promise<types.WriteResult> {
    return this.#write(options, METHOD_OPTIONS.put, (builder) => builder.addPut(key, value, options));
  }

  /** An absent key is no error. */
  delete(key: types.Bytes, options: types.Conditions & types.WriteOptions = {}): Promise<types.WriteResult> {
    return this.#write(options, METHOD_OPTIONS.other, (builder) => builder.addDelete(key, options));
  }

  /** Adds `delta` to a decimal 64-bit value, and returns the new one as `value`. An absent key counts as 0. */
  async increment(
    key: types.Bytes,
    delta: bigint | number,
    options: types.IncrementOptions & types.WriteOptions = {},
  ): Promise<types.WriteResult & { value: bigint }> {
    const result = await this.#write(options, METHOD_OPTIONS.increment, (builder) => builder.addIncrement(key, delta, options));
    return { ...result, value: result.counters[0] ?? 0n };
  }

  /** Replaces a record's TTL, or removes it if `ttlMs` is null. An absent key is a conflict. */
  setTtl(key: types.Bytes, ttlMs: number | null, options: types.Conditions & types.WriteOptions = {}): Promise<types.WriteResult> {
    return this.#write(options, METHOD_OPTIONS.other, (builder) => builder.addSetTtl(key, ttlMs, options));
  }

  /** Tests all conditions, and then applies all operations in order, or none. The keys may lie in any shards. */
  txn(operations: readonly types.Operation[], options: types.WriteOptions = {}): Promise<types.WriteResult> {
    return this.#write(options, WRITE_OPTIONS, (builder) => {
      checkArray("operations", operations);
      for (const operation of operations) builder.addOperation(operation);
    });
  }

  /** Each shard deletes its part atomically, in key order. After UnknownOutcomeError, repeat it with that error's idempotency key. */
  async deleteRange(range: types.KeyRange, options: types.DeleteRangeOptions = {}): Promise<{ outcome: "applied"; replayed: boolean }> {
    checkOptionNames(options, [...WRITE_OPTIONS, "allowUnbounded"]);
    const request = {
      ...toBounds(range),
      allowUnbounded: toBoolean("allowUnbounded", options.allowUnbounded),
      idempotencyKey: toIdempotencyKey(options.idempotencyKey),
    };
    return { outcome: "applied", replayed: await this.#dispatcher.executeParts((execute) => deleteRange(execute, request, options)) };
  }

  /** Writes records unconditionally, in bulk and not atomically. The last record of a repeated key wins. */
  async load(records: readonly types.LoadRecord[], options: types.CallOptions = {}): Promise<void> {
    checkOptionNames(options, CALL_OPTIONS);
    await this.#dispatcher.executeParts((execute) => loadRecords(execute, records, false, options));
  }

  /** Is like `load`, but skips each record whose key has another version than the expected one, and returns those keys. */
  async loadIf(records: readonly types.ConditionalLoadRecord[], options: types.CallOptions = {}): Promise<{ conflictingKeys: Buffer[] }> {
    checkOptionNames(options, CALL_OPTIONS);
    return { conflictingKeys: await this.#dispatcher.executeParts((execute) => loadRecords(execute, records, true, options)) };
  }

  /** It is not async, because a suspended function would keep the builder's objects while the write is pending. */
  #write(
    options: types.WriteOptions,
    optionNames: string[],
    addOperations: (builder: TransactionBuilder) => void,
  ): Promise<types.WriteResult> {
    try {
      checkOptionNames(options, optionNames);
      const builder = new TransactionBuilder();
      addOperations(builder);
      const request = {
        conditions: builder.conditions,
        mutations: builder.mutations,
        idempotencyKey: toIdempotencyKey(options.idempotencyKey),
      };
      const isReadOnly = !request.idempotencyKey?.length && request.mutations.every(({ kind }) => kind === pb.Mutation_Kind.GET);
      return this.#dispatcher.execute(TXN, request, options).then(convertWriteResponse, isReadOnly ? throwAsRejected : undefined);
    } catch (error) {
      return Promise.reject(error);
    }
  }
}

/** A transaction that stores nothing cannot apply later. */
function throwAsRejected(error: unknown): never {
  throw error instanceof UnknownOutcomeError ? new RejectedError("unavailable", error.detail) : error;
}

function convertWriteResponse({
  outcome,
  version = 0n,
  replayed = false,
  counters = [],
  records = [],
  current,
}: pb.Response): types.WriteResult {
  if (outcome === pb.Outcome.CONFLICT) {
    throw createWithoutStack(() => new ConflictError(copyBytes(current?.key), convertOptionalRecord(current), replayed));
  }
  return { outcome: "applied", version, replayed, counters, records: records.map(convertOptionalRecord) };
}

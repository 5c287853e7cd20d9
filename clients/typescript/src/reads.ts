/** Reads that may take several responses. A leader keeps a partition's snapshot between them, but can lose it. */
import { newArgumentError } from "./arguments.js";
import type { Dispatcher, Execute } from "./dispatcher.js";
import { GET, SCAN } from "./encoding.js";
import { RejectedError } from "./errors.js";
import type * as pb from "./protocol.js";
import { convertOptionalRecord, convertRecord } from "./records.js";
import type { CallOptions, StoredRecord } from "./types.js";

const MAX_BATCH_KEYS = 10_000;
/** A batch of more keys puts several partitions in one request, which a shard still counts as a cheap read. */
const TARGET_REQUEST_COUNT = 128;
/** How often the read of one partition starts again. */
const MAX_RESTART_COUNT = 8;
/** A scan reads this many pages of a partition, about 64 MiB, before it yields the first record. */
const MAX_JOINED_PAGES = 32;
const PARTITION_SEPARATOR = 0x23;

function getPartition(key: Buffer): string {
  return key.toString("latin1", 0, key.indexOf(PARTITION_SEPARATOR) + 1 || key.length);
}

async function restartIfSnapshotLost<Result>(read: () => Promise<Result>): Promise<Result> {
  for (let restartCount = 0; ; restartCount++) {
    try {
      return await read();
    } catch (error) {
      if (!(error instanceof RejectedError && error.reason === "snapshotLost" && restartCount < MAX_RESTART_COUNT)) throw error;
    }
  }
}

async function readAscendingKeys(execute: Execute, keys: Buffer[], options: CallOptions, start: number): Promise<pb.Record[]> {
  let records: pb.Record[] = [];
  for (let snapshotId: bigint | undefined; records.length < keys.length;) {
    const response = await execute(GET, { keys: keys.slice(records.length), snapshotId }, options, start);
    records = records.concat(response.records ?? []);
    // A snapshot would be stale for the next partition.
    const [lastKey, nextKey] = [keys[records.length - 1], keys[records.length]];
    snapshotId = lastKey && nextKey && getPartition(lastKey) === getPartition(nextKey) ? response.snapshotId : undefined;
  }
  return records;
}

interface IndexedKey {
  key: Buffer;
  index: number;
}

/** Returns ascending runs of whole partitions. A run of several partitions has at most `maxKeyCount` keys. */
function groupPartitions(keys: Buffer[], maxKeyCount: number): IndexedKey[][] {
  const partitions = new Map<string, IndexedKey[]>();
  for (const entry of keys.map((key, index) => ({ key, index })).toSorted((a, b) => Buffer.compare(a.key, b.key))) {
    const partition = getPartition(entry.key);
    const entries = partitions.get(partition) ?? [];
    entries.push(entry);
    partitions.set(partition, entries);
  }
  const groups: IndexedKey[][] = [];
  for (const entries of partitions.values()) {
    const last = groups.at(-1);
    if (last && last.length + entries.length <= maxKeyCount) last.push(...entries);
    else groups.push(entries);
  }
  return groups;
}

/** Sends a request for each group of partitions, which reads all shards at once. */
export async function readKeys(dispatcher: Dispatcher, keys: Buffer[], options: CallOptions): Promise<(StoredRecord | undefined)[]> {
  if (keys.length > MAX_BATCH_KEYS) throw newArgumentError("keys.length", keys.length, `at most ${MAX_BATCH_KEYS}`);
  const groups = groupPartitions(keys, Math.ceil(keys.length / TARGET_REQUEST_COUNT));
  const records = Array.from<StoredRecord | undefined>({ length: keys.length });
  const start = performance.now();
  const readEntries = async (execute: Execute, entries: IndexedKey[]): Promise<void> => {
    const sortedKeys = entries.map(({ key }) => key);
    const found = await restartIfSnapshotLost(() => readAscendingKeys(execute, sortedKeys, options, start));
    for (const [position, { index }] of entries.entries()) records[index] = convertOptionalRecord(found[position]);
  };
  await dispatcher.executeParts((execute) => Promise.all(groups.map((entries) => readEntries(execute, entries))));
  return records;
}

/** Reads a page and, while it ends inside a partition, the next ones, so that the snapshot does not wait for a slow consumer. */
async function readPages(
  execute: Execute,
  first: pb.ScanRequest,
  options: CallOptions,
): Promise<{ pages: pb.Record[][]; next: pb.ScanRequest }> {
  const pages: pb.Record[][] = [];
  let next = first;
  do {
    const response = await execute(SCAN, next, options);
    pages.push(response.records ?? []);
    next = { ...first, start: response.nextStart, cursor: response.cursor };
  } while (next.cursor?.length && pages.length < MAX_JOINED_PAGES);
  return { pages, next };
}

export async function* scanRecords(
  dispatcher: Dispatcher,
  first: pb.ScanRequest,
  options: CallOptions,
): AsyncGenerator<StoredRecord, void, undefined> {
  let request: pb.ScanRequest = { ...first, pinSnapshot: true };
  do {
    const { pages, next } = await dispatcher.executeParts((execute) => {
      const read = readPages.bind(undefined, execute, request, options);
      // With a cursor, the partition's first records have been yielded already.
      return request.cursor?.length ? read() : restartIfSnapshotLost(read);
    });
    for (const page of pages) {
      for (const record of page) yield convertRecord(record);
    }
    request = next;
  } while (request.start?.length);
}

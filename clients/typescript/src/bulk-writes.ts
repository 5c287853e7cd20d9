/** Writes that the shards apply in parts, in key order. */
import { randomUUID } from "node:crypto";

import { checkArray, checkOptionNames, newArgumentError, toBytes, toVersion } from "./arguments.js";
import type { Execute } from "./dispatcher.js";
import { DELETE_RANGE, LOAD } from "./encoding.js";
import { quoteKey, RejectedError, UnknownOutcomeError } from "./errors.js";
import type * as pb from "./protocol.js";
import { copyBytes } from "./records.js";
import type { CallOptions, ConditionalLoadRecord, LoadRecord } from "./types.js";

const MAX_LOAD_BYTES = 1 << 20;
const RECORD_OVERHEAD_BYTES = 32;
const MAX_KEY_BYTES = 4096;
const MAX_VALUE_BYTES = 1 << 20;
const BASE_VERSION_LIMIT = 1n << 62n;
const VERSION_LIMIT_GROWTH_PER_MS = 1_024_000n;
const END_OF_EXPIRIES_MS = Date.UTC(10_000, 0);
/** The records of a scan can be loaded as they are. */
const RECORD_FIELDS = ["key", "value", "expiresAt", "expiresAtMicros", "version"];

/** Once a part has applied, the write as a whole is no longer rejected. */
function convertPartialFailure(error: unknown, progress: string, idempotencyKey?: Buffer): unknown {
  if (error instanceof UnknownOutcomeError) return new UnknownOutcomeError(`${progress}: ${error.detail}`, error.settledAt, idempotencyKey);
  return error instanceof RejectedError ? new UnknownOutcomeError(`${progress}: ${error.message}`, new Date(), idempotencyKey) : error;
}

/** Returns whether earlier calls with the idempotency key had deleted every part. */
export async function deleteRange(execute: Execute, range: pb.DeleteRangeRequest, options: CallOptions): Promise<boolean> {
  const idempotencyKey = range.idempotencyKey ? copyBytes(range.idempotencyKey) : Buffer.from(randomUUID());
  const first = { ...range, idempotencyKey };
  let isNewKey = !range.idempotencyKey;
  let isReplayed = !isNewKey;
  for (let part: pb.DeleteRangeRequest | undefined = first; part;) {
    const request: pb.DeleteRangeRequest = { ...part, isNewKey };
    try {
      const response: pb.Response = await execute(DELETE_RANGE, request, options);
      // A part that is not replayed derives the next key from a new version.
      isNewKey ||= !response.replayed;
      isReplayed &&= !isNewKey && !response.replayedForWriteId;
      part = response.remainder;
    } catch (error) {
      if (part === first && error instanceof RejectedError) throw error;
      throw convertPartialFailure(error, `the range may be deleted only up to key ${quoteKey(copyBytes(request.start))}`, idempotencyKey);
    }
  }
  return isReplayed;
}

interface LoadEntry extends pb.Record {
  key: Buffer;
  value: Buffer;
  expectedVersion: bigint;
}

/** A stored record has both fields, so a program that changes only one must not get the other's expiry. */
function convertExpiry(record: LoadRecord): bigint {
  const { expiresAt, expiresAtMicros } = record;
  if (expiresAt !== undefined && !(expiresAt instanceof Date && expiresAt.getTime() > 0 && expiresAt.getTime() < END_OF_EXPIRIES_MS)) {
    throw newArgumentError("expiresAt", expiresAt, "a Date in the years 1970 to 9999");
  }
  const expiryMs = BigInt(expiresAt?.getTime() ?? 0);
  if (expiresAtMicros === undefined) return expiryMs * 1000n;
  if (typeof expiresAtMicros !== "bigint" || expiresAtMicros < 0n || expiresAtMicros / 1000n >= END_OF_EXPIRIES_MS) {
    throw newArgumentError("expiresAtMicros", expiresAtMicros, "a bigint of microseconds in the years 1970 to 9999, or 0n for no TTL");
  }
  if ("expiresAt" in record && (expiresAtMicros + 999n) / 1000n !== expiryMs) {
    throw newArgumentError("expiresAt", expiresAt, `the time of expiresAtMicros, which is ${expiresAtMicros}; to change it, give only one`);
  }
  return expiresAtMicros;
}

/** The limit is that of the nodes, and grows with time. */
function convertLoadedVersion(record: LoadRecord): bigint {
  const version = toVersion("version", record.version ?? 0n);
  if (version <= BASE_VERSION_LIMIT) return version;
  const limit = BASE_VERSION_LIMIT + VERSION_LIMIT_GROWTH_PER_MS * BigInt(Date.now());
  if (version > limit) throw newArgumentError("version", version, `at most ${limit}`);
  return version;
}

function convertLoadRecord(record: LoadRecord | ConditionalLoadRecord, isConditional: boolean): LoadEntry {
  checkOptionNames(record, isConditional ? [...RECORD_FIELDS, "expectedVersion"] : RECORD_FIELDS);
  const key = toBytes("key", record.key);
  const value = toBytes("value", record.value);
  // The node would find these only after earlier parts have applied.
  if (key.length < 1 || key.length > MAX_KEY_BYTES) throw newArgumentError("key", record.key, `1 to ${MAX_KEY_BYTES} bytes`);
  if (value.length > MAX_VALUE_BYTES)
    throw newArgumentError(`the value of key ${quoteKey(key)}`, record.value, `at most ${MAX_VALUE_BYTES} bytes`);
  if (isConditional && !("expectedVersion" in record))
    throw newArgumentError("expectedVersion", undefined, "a version, or 0n for an absent key");
  return {
    key,
    value,
    version: convertLoadedVersion(record),
    expiresAtMicros: convertExpiry(record),
    expectedVersion: "expectedVersion" in record ? toVersion("expectedVersion", record.expectedVersion) : 0n,
  };
}

/** Returns the keys that had another version than the expected one. */
export async function loadRecords(
  execute: Execute,
  records: readonly LoadRecord[],
  isConditional: boolean,
  options: CallOptions,
): Promise<Buffer[]> {
  checkArray("records", records);
  // The sort is stable, so the last record of a repeated key remains.
  const entries = records
    .map((record) => convertLoadRecord(record, isConditional))
    .toSorted((a, b) => Buffer.compare(a.key, b.key))
    .filter((entry, index, sorted) => !sorted[index + 1]?.key.equals(entry.key));
  const conflictingKeys: Buffer[] = [];
  for (let start = 0; start < entries.length;) {
    const part: LoadEntry[] = [];
    let byteCount = 0;
    for (let entry; byteCount < MAX_LOAD_BYTES && (entry = entries[start + part.length]); part.push(entry)) {
      byteCount += entry.key.length + entry.value.length + RECORD_OVERHEAD_BYTES;
    }
    const load = isConditional
      ? { conditionalRecords: part, expectedVersions: part.map((entry) => entry.expectedVersion) }
      : { records: part };
    try {
      const response = await execute(LOAD, load, options);
      const conflictingIndexes = new Set(response.conflictingIndexes);
      for (const [index, { key }] of part.entries()) {
        if (conflictingIndexes.has(index)) conflictingKeys.push(key);
      }
      start += response.loadedCount ?? 0;
    } catch (error) {
      throw start === 0
        ? error
        : convertPartialFailure(error, `the records may be loaded only up to key ${quoteKey(copyBytes(part[0]?.key))}`);
    }
  }
  return conflictingKeys;
}

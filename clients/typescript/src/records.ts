import type * as pb from "./protocol.js";
import type { StoredRecord } from "./types.js";

/** Returns a copy, because decoded bytes share the memory of a whole batch. */
export function copyBytes(bytes: Uint8Array | undefined): Buffer {
  return Buffer.from(bytes ?? []);
}

/** Returns undefined for zero. */
export function convertMicros(micros: bigint | undefined): Date | undefined {
  return micros ? new Date(Number(micros / 1000n)) : undefined;
}

export function convertRecord(record: pb.Record): StoredRecord {
  const { expiresAtMicros = 0n } = record;
  return {
    key: copyBytes(record.key),
    value: copyBytes(record.value),
    version: record.version ?? 0n,
    expiresAt: convertMicros(expiresAtMicros && expiresAtMicros + 999n),
    expiresAtMicros,
  };
}

export function convertOptionalRecord(record: pb.Record | undefined): StoredRecord | undefined {
  return record?.version ? convertRecord(record) : undefined;
}

/** Checks of the caller's arguments. They run in JavaScript programs too, where a misspelled option would otherwise have no effect. */
import { inspect } from "node:util";

import { RejectedError } from "./errors.js";
import { EMPTY_BYTES } from "./protocol.js";
import type { Bytes, KeyRange } from "./types.js";

export const CALL_OPTIONS = ["timeoutMs", "signal"];
export const WRITE_OPTIONS = [...CALL_OPTIONS, "idempotencyKey"];

/** These may be undefined. For any other option, that would silently weaken a write. */
const OPTIONAL_VALUES = new Set([...CALL_OPTIONS, "tls", "clusterId", "cursor", "expiresAt"]);

/** It keeps the deadline of a write ID within the cluster's limit of 2 minutes. */
const MAX_TIMEOUT_MS = 100_000;

export function newArgumentError(name: string, value: unknown, expected: string): RejectedError {
  return new RejectedError(
    "invalid",
    `${name} is ${inspect(value, { depth: 0, maxArrayLength: 4, maxStringLength: 100 })}; expected ${expected}`,
  );
}

export function checkOptionNames(options: object, knownNames: readonly string[]): void {
  if (typeof options !== "object" || options === null) throw newArgumentError("options", options, "an object");
  for (const name in options) {
    if (!knownNames.includes(name)) {
      throw new RejectedError("invalid", `unknown option ${name}; expected one of ${knownNames.join(", ")}`);
    }
    if (Reflect.get(options, name) === undefined && !OPTIONAL_VALUES.has(name)) {
      throw newArgumentError(name, undefined, "a value, or no such property");
    }
  }
}

export function checkArray(name: string, value: readonly unknown[]): void {
  if (!Array.isArray(value)) throw newArgumentError(name, value, "an array");
}

export function checkTimeout(timeoutMs: number): number {
  if (typeof timeoutMs === "number" && timeoutMs >= 1 && timeoutMs <= MAX_TIMEOUT_MS) return timeoutMs;
  throw newArgumentError("timeoutMs", timeoutMs, `1 to ${MAX_TIMEOUT_MS}`);
}

export function toBoolean(name: string, value: boolean | undefined): boolean {
  if (value === undefined || typeof value === "boolean") return value ?? false;
  throw newArgumentError(name, value, "true or false");
}

/** Returns a copy, because a later part of the call may be encoded after the caller has reused its array. */
export function toBytes(name: string, value: Bytes): Buffer {
  if (value instanceof Uint8Array) return Buffer.from(value);
  if (typeof value !== "string") throw newArgumentError(name, value, "a string or a Uint8Array");
  // UTF-8 would turn each lone surrogate into U+FFFD, and so different keys into one.
  if (!value.isWellFormed()) throw newArgumentError(name, value, "a string without lone surrogates");
  return Buffer.from(value);
}

export function toIdempotencyKey(value: Bytes | undefined): Buffer | undefined {
  if (value?.length === 0) throw newArgumentError("idempotencyKey", value, "1 to 256 bytes");
  return value === undefined ? undefined : toBytes("idempotencyKey", value);
}

export function toInt64(name: string, value: bigint | number): bigint {
  if (Number.isSafeInteger(value) || (typeof value === "bigint" && BigInt.asIntN(64, value) === value)) return BigInt(value);
  throw newArgumentError(name, value, "a safe integer, or a bigint of 64 bits");
}

export function toVersion(name: string, value: bigint): bigint {
  if (typeof value === "bigint" && BigInt.asUintN(64, value) === value) return value;
  throw newArgumentError(name, value, "a record's version, which is a bigint");
}

export function toPositiveInteger(name: string, value: number, max = Number.MAX_SAFE_INTEGER): number {
  if (Number.isInteger(value) && value >= 1 && value <= max) return value;
  throw newArgumentError(name, value, `an integer from 1 to ${max}`);
}

export function toBounds(range: KeyRange): { start: Buffer; end: Buffer } {
  if (typeof range !== "object" || range === null) throw newArgumentError("range", range, "{ prefix } or { start, end }");
  if (!("prefix" in range)) {
    checkOptionNames(range, ["start", "end"]);
    return { start: toBytes("start", range.start), end: toBytes("end", range.end) };
  }
  checkOptionNames(range, ["prefix"]);
  const start = toBytes("prefix", range.prefix);
  const lastIndex = start.findLastIndex((byte) => byte < 0xff);
  if (lastIndex < 0) return { start, end: EMPTY_BYTES };
  const end = Buffer.from(start.subarray(0, lastIndex + 1));
  end.writeUInt8(end.readUInt8(lastIndex) + 1, lastIndex);
  return { start, end };
}

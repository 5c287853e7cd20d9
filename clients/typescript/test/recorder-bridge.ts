/**
 * Lets the Go tests in test/faults record this client's public methods. Each line of standard input
 * is a splitkv.v1.Request in base64, and each line of standard output the Response with its ID.
 */
import { createInterface } from "node:readline";

import {
  Client,
  type Conditions,
  ConflictError,
  type Operation,
  RejectedError,
  type StoredRecord,
  UnknownOutcomeError,
} from "../src/index.js";
import * as pb from "../src/protocol.js";

const store = await Client.connect({ endpoints: process.argv.slice(2), timeoutMs: 100_000 });

function convertCondition({ kind, version = 0n, value = pb.EMPTY_BYTES }: pb.Condition): Conditions {
  if (kind === pb.Condition_Kind.VERSION_EQUALS) return { ifVersion: version };
  if (kind === pb.Condition_Kind.VALUE_EQUALS) return { ifValue: value };
  return kind === pb.Condition_Kind.ABSENT ? { ifAbsent: true } : { ifPresent: true };
}

function convertMutation({ kind, key = pb.EMPTY_BYTES, value = pb.EMPTY_BYTES, ttlMs, delta = 0n, min, max }: pb.Mutation): Operation {
  const ttl = ttlMs ? { ttlMs: Number(ttlMs) } : {};
  switch (kind) {
    case pb.Mutation_Kind.PUT:
      return { op: "put", key, value, ...ttl };
    case pb.Mutation_Kind.INCREMENT:
      return { op: "increment", key, delta, ...ttl, ...(min === undefined ? {} : { min }), ...(max === undefined ? {} : { max }) };
    case pb.Mutation_Kind.SET_TTL:
      return { op: "setTtl", key, ttlMs: null, ...ttl };
    default:
      return { op: kind === pb.Mutation_Kind.DELETE ? "delete" : "get", key };
  }
}

function convertRecord(record: StoredRecord | undefined, key: Uint8Array | undefined): pb.Record {
  return record ?? { key };
}

async function execute({ txn, get, scan, remainingMs: timeoutMs }: pb.Request): Promise<pb.Response> {
  if (get?.keys) {
    const { keys } = get;
    return { records: (await store.batchGet(keys, { timeoutMs })).map((record, index) => convertRecord(record, keys[index])) };
  }
  if (scan) {
    const { records, nextStart } = await store.scanPage({ start: scan.start ?? "", end: scan.end ?? "" }, scan.limit || 1000, {
      timeoutMs,
    });
    return { records: records.map((record) => convertRecord(record, undefined)), nextStart };
  }
  const { conditions = [], mutations = [], idempotencyKey } = txn ?? {};
  const checks = conditions.map((condition): Operation => ({ op: "check", key: condition.key ?? "", ...convertCondition(condition) }));
  const result = await store.txn([...checks, ...mutations.map(convertMutation)], {
    timeoutMs,
    ...(idempotencyKey?.length ? { idempotencyKey } : {}),
  });
  const gets = mutations.filter(({ kind }) => kind === pb.Mutation_Kind.GET);
  return {
    version: result.version,
    counters: result.counters,
    records: result.records.map((record, index) => convertRecord(record, gets[index]?.key)),
  };
}

async function respond(request: pb.Request): Promise<pb.Response> {
  try {
    return { outcome: pb.Outcome.APPLIED, ...(await execute(request)) };
  } catch (error) {
    if (error instanceof ConflictError) return { outcome: pb.Outcome.CONFLICT, current: convertRecord(error.current, error.key) };
    if (error instanceof UnknownOutcomeError) return { outcome: pb.Outcome.UNKNOWN, failure: { message: error.message } };
    if (!(error instanceof RejectedError)) throw error;
    const reason = error.reason === "invalid" ? pb.Failure_Reason.INVALID : pb.Failure_Reason.UNAVAILABLE;
    return { outcome: pb.Outcome.REJECTED, failure: { reason, message: error.message } };
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const request = pb.Request.decode(Buffer.from(line, "base64"));
  void respond(request).then((response) =>
    console.log(pb.viewBytes(pb.Response.encode({ ...response, id: request.id }).finish()).toString("base64")),
  );
}
await store.close();

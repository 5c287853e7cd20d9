/** The rules of retries, against scripted nodes. */
import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test, type TestContext } from "node:test";

import { Client, UnknownOutcomeError } from "../src/index.js";
import * as pb from "../src/protocol.js";
import { collect, connect } from "./cluster.js";
import { WindowPool } from "../src/write-ids.js";
import { APPLIED, getClusterMicros, newRejection, startNode, type Step, UNKNOWN } from "./scripted-node.js";

async function connectToScript(
  context: TestContext,
  steps: Step[],
  isTimeConfirmed = true,
): Promise<{ store: Client; listWriteIds: () => pb.WriteID[] }> {
  const { endpoints, requests } = await startNode(context, steps, { isTimeConfirmed });
  const store = await connect(context, { endpoints, clusterId: "first" });
  return { store, listWriteIds: () => requests.map((request) => request.txn?.writeId ?? {}) };
}

test("attempts share a write ID, which is in doubt after a lost one", async (context) => {
  const transient = newRejection(pb.Failure_Reason.OVERLOADED, { transient: true });
  const { store, listWriteIds } = await connectToScript(context, [
    transient,
    "disconnect",
    newRejection(pb.Failure_Reason.OVERLOADED),
    APPLIED,
    APPLIED,
  ]);
  assert.equal((await store.put("key", "")).version, 7n);
  await store.put("key", "");
  const ids = listWriteIds();
  assert.deepEqual(
    ids.map(({ sequence, watermark, inDoubt }) => [sequence, watermark, inDoubt]),
    [
      [1n, 1n, false],
      [1n, 1n, false],
      [1n, 1n, true],
      [1n, 1n, true],
      [2n, 2n, false],
    ],
  );
  assert.equal(new Set(ids.slice(0, 4).map(({ deadlineMicros }) => deadlineMicros)).size, 1);
  assert.ok((ids[0]?.deadlineMicros ?? 0n) > getClusterMicros());
});

test("a write that a lock has refused takes a new sequence, unless it is in doubt", async (context) => {
  const locked = newRejection(pb.Failure_Reason.OVERLOADED, { transient: true, lockTimeout: true });
  const { store, listWriteIds } = await connectToScript(context, [locked, UNKNOWN, locked, APPLIED]);
  await store.put("key", "");
  assert.deepEqual(
    listWriteIds().map(({ sequence }) => sequence),
    [1n, 2n, 2n, 2n],
  );
});

test("new writes leave a client ID that holds large results, and return once it holds none", () => {
  const pool = new WindowPool(1n);
  const first = pool.selectWindow();
  const waitingSequence = first.beginWrite();
  first.finishWrite(first.beginWrite(), 1 << 20);
  assert.notEqual(pool.selectWindow(), first);
  first.finishWrite(waitingSequence, 0);
  assert.equal(pool.selectWindow(), first);
});

test("a write in doubt is never rejected", async (context) => {
  for (const reason of [pb.Failure_Reason.INVALID, pb.Failure_Reason.DEADLINE_PASSED, pb.Failure_Reason.RESTORING]) {
    const { store } = await connectToScript(context, [
      UNKNOWN,
      newRejection(reason, { shardTimeMicros: getClusterMicros() + 90_000_000n }),
    ]);
    await assert.rejects(store.put("key", ""), UnknownOutcomeError);
  }
});

test("a lasting overload is rejected at once", async (context) => {
  const { store } = await connectToScript(context, [newRejection(pb.Failure_Reason.OVERLOADED, { retryDelayMs: 40 })]);
  await assert.rejects(store.put("key", ""), { name: "RejectedError", reason: "overloaded", retryDelayMs: 40 });
});

test("an unanswered write is unknown until after its deadline, and an unanswered read is rejected", async (context) => {
  const { store, listWriteIds } = await connectToScript(context, [APPLIED, "ignore", APPLIED]);
  await store.get("key");
  const controller = new AbortController();
  const written = store.put("key", "", { signal: controller.signal }).catch((error: unknown) => error);
  await store.get("key");
  controller.abort();
  const error = await written;
  assert.ok(error instanceof UnknownOutcomeError);
  assert.ok(error.settledAt.getTime() + 3_600_000 >= Number((listWriteIds()[1]?.deadlineMicros ?? 0n) / 1000n) + 3000);
  await assert.rejects(store.get("key", { timeoutMs: 20 }), { name: "RejectedError", message: /timed out after 20 ms/ });
});

test("calls that share a signal add one listener, and all end with it", async (context) => {
  const { store } = await connectToScript(context, []);
  const controller = new AbortController();
  const reads = Array.from({ length: 20 }, () => assert.rejects(store.get("key", { signal: controller.signal }), /aborted by the signal/));
  assert.equal(getEventListeners(controller.signal, "abort").length, 1);
  controller.abort();
  await Promise.all(reads);
  assert.equal(getEventListeners(controller.signal, "abort").length, 0);
});

test("without a confirmed time, the first attempt only asks the shard for it", async (context) => {
  const answer = newRejection(pb.Failure_Reason.DEADLINE_PASSED, { shardTimeMicros: getClusterMicros() });
  const { store, listWriteIds } = await connectToScript(context, ["disconnect", answer, APPLIED], false);
  await store.put("key", "");
  assert.deepEqual(
    listWriteIds().map(({ deadlineMicros = 0n, inDoubt }) => [deadlineMicros > 1n, inDoubt]),
    [
      [false, false],
      [false, false],
      [true, false],
    ],
  );
});

test("a conflict whose value is lost is repeated with a new sequence", async (context) => {
  const { store, listWriteIds } = await connectToScript(context, [UNKNOWN, { ...UNKNOWN, failure: { conflictValueLost: true } }, APPLIED]);
  await store.put("key", "");
  assert.deepEqual(
    listWriteIds().map(({ sequence, inDoubt }) => [sequence, inDoubt]),
    [
      [1n, false],
      [1n, true],
      [2n, false],
    ],
  );
});

test("a range delete that stops after a part is unknown", async (context) => {
  const { store } = await connectToScript(context, [
    { ...APPLIED, remainder: { start: Buffer.from("m") } },
    newRejection(pb.Failure_Reason.DISK_FULL),
  ]);
  await assert.rejects(store.deleteRange({ start: "a", end: "z" }, { idempotencyKey: "clear" }), {
    name: "UnknownOutcomeError",
    idempotencyKey: Buffer.from("clear"),
  });
});

test("a range delete that finds its own attempt is not replayed, and its remainder has no new key", async (context) => {
  const replayed = { ...APPLIED, replayed: true };
  const first = { ...replayed, replayedForWriteId: true, remainder: { start: Buffer.from("m") } };
  const { endpoints, requests } = await startNode(context, [first, replayed, replayed]);
  const store = await connect(context, { endpoints, clusterId: "first" });
  assert.equal((await store.deleteRange({ start: "a", end: "z" }, { idempotencyKey: "clear" })).replayed, false);
  assert.ok(!requests[1]?.deleteRange?.isNewKey);
  assert.equal((await store.deleteRange({ start: "a", end: "z" })).replayed, false);
});

test("a scan starts a partition again after a lost snapshot", async (context) => {
  const newPage = (version: bigint, rest: pb.Response): pb.Response => ({
    ...APPLIED,
    records: [{ key: Buffer.from("p#"), version }],
    ...rest,
  });
  const unfinished = { nextStart: Buffer.from("p#2"), cursor: Buffer.from("cursor") };
  const lost = newRejection(pb.Failure_Reason.INVALID, { snapshotLost: true });
  const { store } = await connectToScript(context, [newPage(1n, unfinished), lost, newPage(2n, unfinished), newPage(3n, {})]);
  assert.deepEqual(
    (await collect(store.scan({ prefix: "p#" }))).map(({ version }) => version),
    [2n, 3n],
  );
});

test("two endpoints outvote a node of another cluster", async (context) => {
  const [foreign, first, second] = await Promise.all([
    startNode(context, [], { clusterId: "other" }),
    startNode(context, [APPLIED]),
    startNode(context, [APPLIED]),
  ]);
  const store = await connect(context, { endpoints: [foreign, first, second].flatMap(({ endpoints }) => endpoints) });
  await store.put("key", "");
  assert.deepEqual([store.clusterId, foreign.requests], ["first", []]);
  await assert.rejects(Client.connect({ endpoints: [...foreign.endpoints, ...first.endpoints] }), /different clusters/);
  await assert.rejects(Client.connect({ endpoints: foreign.endpoints, clusterId: "first", timeoutMs: 200 }), { reason: "unavailable" });
});

test("a transaction of only gets is rejected, not unknown, unless it has an idempotency key", async (context) => {
  const { store } = await connectToScript(context, []);
  const operations = [{ op: "get", key: "key" }] as const;
  await assert.rejects(store.txn(operations, { timeoutMs: 50 }), { name: "RejectedError", reason: "unavailable" });
  await assert.rejects(store.txn(operations, { timeoutMs: 50, idempotencyKey: "order" }), UnknownOutcomeError);
});

test("a load with a version beyond the limit sends none of its records", async (context) => {
  const { endpoints, requests } = await startNode(context, () => ({ ...APPLIED, loadedCount: 1 }));
  const store = await connect(context, { endpoints });
  const first = { key: "a", value: "", version: (1n << 62n) + 1n };
  await assert.rejects(store.load([first, { key: "z", value: "", version: 1n << 63n }]), { name: "RejectedError", reason: "invalid" });
  assert.equal(requests.length, 0);
  await store.load([first]);
});

test("a batch of many partitions takes few requests, and divides no partition between them", async (context) => {
  // Like a shard, the node answers only a prefix of the keys, and names its snapshot also at the end of a partition.
  const { endpoints, requests } = await startNode(context, ({ get: { keys = [] } = {} }) => ({
    ...APPLIED,
    records: keys.slice(0, 60).map((key) => ({ key, value: key, version: 1n })),
    snapshotId: 1n,
  }));
  const store = await connect(context, { endpoints });
  const keys = Array.from({ length: 9999 }, (_, index) => `${index % 3333}#${index}`);
  const records = await store.batchGet(keys);
  assert.deepEqual(
    records.map((record) => record?.value.toString()),
    keys,
  );
  assert.ok(requests.length < 300, `${requests.length} requests`);
  assert.ok(requests.every(({ get }) => get?.keys?.length && get.keys.length % 3 === 0 && !get.snapshotId));
});

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { type Changes, Client, ConflictError, type Operation } from "../src/index.js";
import { collect, connect, runCommand, startCluster } from "./cluster.js";

const cluster = await startCluster("--split-keys", "load/5,m,range/5,watch/5");
const store = await Client.connect({ endpoints: cluster.endpoints, timeoutMs: 60_000 });
after(async () => {
  await store.close();
  await cluster.stop();
});

async function getText(key: string): Promise<string | undefined> {
  return (await store.get(key))?.value.toString();
}

test("a string key is stored as its UTF-8 bytes", async () => {
  await store.put("seat/é#🎫", "cart-1");
  assert.equal(await runCommand("--endpoints", cluster.endpoints.join(), "get", "seat/é#🎫"), "cart-1\n");
  assert.equal(store.clusterId, cluster.id);
});

test("byte keys and values are copied when the call is made", async () => {
  const bytes = Uint8Array.of(0xff, 0xff, 0);
  const written = store.put(bytes, bytes);
  bytes.fill(1);
  const { version } = await written;
  const expected = Buffer.of(0xff, 0xff, 0);
  assert.deepEqual(await collect(store.scan({ prefix: Uint8Array.of(0xff, 0xff) })), [
    { key: expected, value: expected, version, expiresAt: undefined, expiresAtMicros: 0n },
  ]);
});

test("a hold is taken once, extended, bought and released", async () => {
  const key = "hold#1";
  const { version } = await store.put(key, "cart-1", { ifAbsent: true, ttlMs: 600_000 });
  const held = await store.get(key);
  assert.ok(Math.abs(Number(held?.expiresAt) - Date.now() - 600_000) < 60_000);
  await assert.rejects(store.put(key, "cart-2", { ifAbsent: true }), {
    name: "ConflictError",
    key: Buffer.from(key),
    current: held,
    replayed: false,
  });
  await store.setTtl(key, 900_000, { ifVersion: version });
  await assert.rejects(store.delete(key, { ifVersion: version }), ConflictError);
  await store.setTtl(key, null, { ifValue: "cart-1" });
  assert.equal((await store.get(key))?.expiresAt, undefined);
  await store.delete(key, { ifPresent: true });
  assert.equal(await store.get(key), undefined);
  await assert.rejects(store.setTtl(key, 1000), { name: "ConflictError", current: undefined });
});

test("a counter keeps its bounds and all 64 bits", async () => {
  assert.equal((await store.increment("counter", 2n ** 62n + 1n)).value, 2n ** 62n + 1n);
  await assert.rejects(store.increment("standing", -1, { min: 0 }), ConflictError);
});

test("a transaction spans shards, and another client replays it", async (context) => {
  const operations: Operation[] = [
    { op: "put", key: "a/order", value: "paid", ifAbsent: true },
    { op: "check", key: "z/closed", ifAbsent: true },
    { op: "increment", key: "z/tickets", delta: 2, max: 3 },
    { op: "get", key: "a/order" },
    { op: "get", key: "z/absent" },
  ];
  const result = await store.txn(operations, { idempotencyKey: "order-1" });
  assert.deepEqual([result.counters, result.records.map((record) => record?.value.toString())], [[2n], ["paid", undefined]]);
  const other = await connect(context, { endpoints: cluster.endpoints.slice(0, 1) });
  assert.deepEqual(await other.txn(operations, { idempotencyKey: "order-1" }), { ...result, replayed: true });
  await assert.rejects(
    store.txn([
      { op: "delete", key: "a/order" },
      { op: "increment", key: "z/tickets", delta: 2, max: 3 },
    ]),
    { key: Buffer.from("z/tickets") },
  );
  assert.equal(await getText("a/order"), "paid");
});

test("an invalid argument is rejected, and writes nothing", async () => {
  // This is how a JavaScript program sees the client.
  const call = (method: string, ...callArguments: unknown[]): Promise<unknown> =>
    Reflect.apply(Reflect.get(store, method), store, callArguments);
  const cases: [RegExp, () => Promise<unknown>][] = [
    [/unknown option ttl_ms; expected one of .*ttlMs/, () => call("put", "bad", "", { ttl_ms: 1000 })],
    [/ttlMs is undefined/, () => call("put", "bad", "", { ttlMs: undefined })],
    [/ttlMs is NaN/, () => store.put("bad", "", { ttlMs: NaN })],
    [/ttlMs is 0/, () => store.put("bad", "", { ttlMs: 0 })],
    [/ttlMs is undefined/, () => call("setTtl", "bad")],
    [/options is 1000/, () => call("put", "bad", "", 1000)],
    [/ifVersion is undefined/, () => call("put", "bad", "", { ifVersion: undefined })],
    [/ifVersion is 7; expected .*bigint/, () => call("put", "bad", "", { ifVersion: 7 })],
    [/value is \{.*expected a string/, () => call("put", "bad", { seats: 2 })],
    [/lone surrogates/, () => store.put("bad\ud800", "")],
    [/idempotencyKey is ''/, () => store.put("bad", "", { idempotencyKey: "" })],
    [/delta is 0.5/, () => store.increment("bad", 0.5)],
    [/op is 'set'/, () => call("txn", [{ op: "set", key: "bad" }])],
    [
      /check is/,
      () =>
        store.txn([
          { op: "put", key: "bad", value: "" },
          { op: "check", key: "other" },
        ]),
    ],
    [/keys is 'bad'; expected an array/, () => call("batchGet", "bad")],
    [/end is undefined/, () => call("deleteRange", { start: "bad" })],
    [/unbounded/i, () => store.deleteRange({ prefix: "" })],
    [/key/, () => store.put("", "")],
    [/value/, () => store.put("bad", Buffer.alloc(2 << 20))],
    [/the limit is 4 MiB/, () => store.put("bad", Buffer.alloc(40 << 20))],
    [
      /key is ''/,
      () =>
        store.load([
          { key: "bad", value: "" },
          { key: "", value: "" },
        ]),
    ],
    [/cursor/, () => store.watch({ prefix: "bad" }, { cursor: "!" }).next()],
    [/cursor/, () => store.watch({ prefix: "bad" }, { cursor: "AAAA" }).next()],
  ];
  for (const [message, run] of cases) await assert.rejects(run, { name: "RejectedError", reason: "invalid", message });
  assert.deepEqual(await collect(store.scan({ prefix: "bad" })), []);
});

test("a load keeps either form of an expiry, and rejects two that differ", async () => {
  await store.put("expiry/source", "", { ttlMs: 600_000 });
  const source = await store.get("expiry/source");
  assert.ok(source);
  const { value, expiresAtMicros } = source;
  await store.load([
    { key: "expiry/exact", value, expiresAtMicros },
    { ...source, key: "expiry/copy" },
  ]);
  const copies = await store.batchGet(["expiry/exact", "expiry/copy"]);
  assert.deepEqual(
    copies.map((copy) => copy?.expiresAtMicros),
    [expiresAtMicros, expiresAtMicros],
  );
  for (const change of [{ expiresAt: new Date() }, { expiresAt: undefined }, { expiresAtMicros: 0n }, { expiresAtMicros: -1n }]) {
    await assert.rejects(store.load([{ ...source, ...change }]), { reason: "invalid", message: /expiresAt/ });
  }
});

test("loads, batches, scans and range deletes cross shards", async () => {
  const keys = Array.from({ length: 3000 }, (_, index) => `load/${index}`);
  await store.load([...keys.map((key) => ({ key, value: key.repeat(100) })), { key: "load/0", value: "last" }]);
  const records = await store.batchGet(["load/9", "absent", "load/0", "load/9"]);
  assert.deepEqual(
    records.map((record) => record?.value.length),
    [600, undefined, 4, 600],
  );
  const scanned = await collect(store.scan({ prefix: "load/" }, { keysOnly: true }));
  assert.deepEqual(
    scanned.map(({ key, value }) => key.toString() + value.toString()),
    keys.toSorted(),
  );
  const page = await store.scanPage({ start: "load/", end: "" }, 2);
  assert.deepEqual([page.records.length, (page.nextStart?.compare(Buffer.from("load/1")) ?? 0) > 0], [2, true]);

  const { conflictingKeys } = await store.loadIf([
    { key: "load/9", value: "new", expectedVersion: records[0]?.version ?? 0n },
    { key: "load/8", value: "new", expectedVersion: 0n },
    { key: "load/1", value: "new", expectedVersion: 0n },
  ]);
  assert.deepEqual([conflictingKeys.map(String), await getText("load/9")], [["load/1", "load/8"], "new"]);

  assert.equal((await store.deleteRange({ prefix: "load/" }, { idempotencyKey: "clear" })).replayed, false);
  await store.put("load/7", "later");
  assert.equal((await store.deleteRange({ prefix: "load/" }, { idempotencyKey: "clear" })).replayed, true);
  assert.deepEqual(
    (await collect(store.scan({ prefix: "load/" }))).map(({ value }) => value.toString()),
    ["later"],
  );
});

test("a partition of several responses is read from one snapshot", async () => {
  const keys = Array.from({ length: 12 }, (_, index) => `large#${index}`);
  const writeAll = (round: number): Promise<unknown> =>
    store.txn(keys.map((key) => ({ op: "put", key, value: Buffer.alloc(300_000, round) })));
  await writeAll(0);
  for (let round = 1; round <= 4; round++) {
    const [scanned, batch] = await Promise.all([collect(store.scan({ prefix: "large#" })), store.batchGet(keys), writeAll(round)]);
    for (const records of [scanned, batch]) {
      assert.equal(records.length, keys.length);
      assert.equal(new Set(records.map((record) => record?.value[0])).size, 1);
    }
  }
});

test("concurrent writes beyond the in-flight limit apply once each", async () => {
  const count = 20_000;
  const results = await Promise.all(Array.from({ length: count }, (_, index) => store.increment(`many#${index % 10}`, 1)));
  assert.equal(new Set(results.map(({ value }, index) => `${index % 10}:${value}`)).size, count);
  assert.equal(await getText("many#3"), String(count / 10));
});

test("a watch yields each kind of event, and resumes from a cursor", async () => {
  const range = { prefix: "watch/" };
  const readUntil = async (
    watch: AsyncGenerator<Changes>,
    isDone: (changes: Changes) => boolean,
  ): Promise<{ events: string[]; cursor: string }> => {
    const events: string[] = [];
    for await (const changes of watch) {
      events.push(
        ...changes.events.map((event) => `${event.kind} ${event.key.toString()} ${"value" in event ? event.value.toString() : ""}`),
      );
      if (isDone(changes)) return { events, cursor: changes.cursor };
    }
    throw new Error("the watch has ended");
  };
  await store.put("watch/7#a", "old");
  const first = await readUntil(store.watch(range, { includeExisting: true }), ({ established }) => established);
  assert.deepEqual(first.events, ["existing watch/7#a old"]);
  await store.delete("watch/7#a");
  await store.deleteRange({ prefix: "watch/7#" });
  await store.put("watch/7#b", "held", { ttlMs: 100 });
  const resumed = store.watch(range, { includeExisting: true, cursor: first.cursor });
  const second = await readUntil(resumed, ({ events }) => events.some(({ kind }) => kind === "expire"));
  assert.deepEqual(second.events, ["delete watch/7#a ", "deleteRange watch/7# ", "put watch/7#b held", "expire watch/7#b held"]);
});

test("watches of one range each get the responses that the node sends once", async () => {
  const watches = Array.from({ length: 5 }, () => store.watch({ prefix: "shared/" }));
  for (const watch of watches) while (!(await watch.next()).value?.established);
  for (let index = 0; index < 5; index++) {
    await store.put(`shared/${index}`, "");
    for (const watch of watches) {
      let changes = (await watch.next()).value;
      while (changes?.established && changes.events.length === 0) changes = (await watch.next()).value;
      assert.equal(changes?.events[0]?.key.toString(), `shared/${index}`);
    }
  }
  for (const watch of watches) await watch.return();
});

test("a signal or close ends a watch, and close waits for pending writes", async (context) => {
  const other = await connect(context, { endpoints: cluster.endpoints });
  const controller = new AbortController();
  const aborted = other.watch({ prefix: "idle/" }, { signal: controller.signal });
  const closed = other.watch({ prefix: "idle/" });
  await Promise.all([aborted.next(), closed.next()]);
  const rest = collect(aborted);
  controller.abort();
  await rest;
  await assert.rejects(other.put("closing", "", { signal: controller.signal }), { name: "RejectedError" });
  await Promise.all([other.put("closing", "saved"), collect(closed), other.close()]);
  assert.equal(await getText("closing"), "saved");
  await assert.rejects(other.get("closing"), /the client is closed/);
});

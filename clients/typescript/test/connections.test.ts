/** The choice of nodes and the isolation of shards, against scripted nodes. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createConnection, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Client } from "../src/index.js";
import * as pb from "../src/protocol.js";
import { ShardMap } from "../src/shards.js";
import { collect, connect } from "./cluster.js";
import { APPLIED, newRejection, type ScriptedNode, startNode } from "./scripted-node.js";

const NO_LEADER = newRejection(pb.Failure_Reason.UNAVAILABLE);

function newRoute(id: bigint, generation: bigint, start: string, end: string): pb.Route {
  return { shard: { id, generation, start: Buffer.from(start), end: Buffer.from(end) } };
}

function connectToNodes(context: TestContext, nodes: ScriptedNode[]): Promise<Client> {
  return connect(context, { endpoints: nodes.flatMap(({ endpoints }) => endpoints) });
}

test("the client learns of a node that has joined after it connected", { timeout: 60_000 }, async (context) => {
  const [first, second, added] = await Promise.all([startNode(context, []), startNode(context, []), startNode(context, () => APPLIED)]);
  const store = await connectToNodes(context, [first, second]);
  second.routes = [{ addresses: added.endpoints }];
  first.stop();
  while (added.streamCount === 0) await sleep(10, undefined, { signal: context.signal });
  second.stop();
  await store.put("key", "");
});

test("the client leaves two nodes that reach no leader, while both are busy", async (context) => {
  const isolated = await Promise.all([1, 2].map(() => startNode(context, () => sleep(100, NO_LEADER))));
  const healthy = await startNode(context, () => APPLIED);
  const store = await connectToNodes(context, isolated);
  for (const node of isolated) node.routes = [{ addresses: healthy.endpoints }];
  await Promise.all(Array.from({ length: 100 }, () => store.put("key", "", { timeoutMs: 30_000 })));
});

test("an answer to an aborted call makes the client leave its node", async (context) => {
  let isolatedIndex: number | undefined;
  const nodes = await Promise.all(
    [0, 1].map((index) => startNode(context, () => ((isolatedIndex ??= index) === index ? sleep(200, NO_LEADER) : APPLIED))),
  );
  const store = await connectToNodes(context, nodes);
  const tryPut = (): Promise<unknown> => store.put("key", "", { signal: AbortSignal.timeout(100) }).catch(() => undefined);
  for (let count = 0; !(await tryPut()); count++) assert.ok(count < 100);
});

test("the answer of a silent node counts after the request has moved", async (context) => {
  const nodes: ScriptedNode[] = [];
  const getStep = (index: number): pb.Response | "ignore" => {
    const [own, other] = [nodes[index], nodes[1 - index]];
    assert.ok(own && other);
    own.isPaused = other.requests.length === 0;
    other.resume();
    return own.isPaused ? APPLIED : "ignore";
  };
  nodes.push(...(await Promise.all([0, 1].map((index) => startNode(context, () => getStep(index))))));
  await (await connectToNodes(context, nodes)).put("key", "", { timeoutMs: 20_000 });
  assert.deepEqual(
    nodes.map(({ requests }) => requests.length),
    [1, 1],
  );
});

test("the updates of a watch do not hide a stream of requests that has stopped", async (context) => {
  const nodes = await Promise.all([0, 1].map(() => startNode(context, () => APPLIED)));
  const store = await connectToNodes(context, nodes);
  await store.put("key", "");
  void collect(store.watch({ prefix: "key" }));
  for (const node of nodes) node.isPaused = node.requests.length > 0;
  await store.put("key", "", { timeoutMs: 20_000 });
});

test("a large response on a slow link is requested once", async (context) => {
  const nodes = await Promise.all(
    [0, 1].map(() => startNode(context, [{ ...APPLIED, records: [{ version: 1n, value: Buffer.alloc(1 << 19) }] }])),
  );
  const startProxy = async ({ endpoints }: ScriptedNode): Promise<string> => {
    const proxy = createServer((socket) => {
      const upstream = createConnection(Number(endpoints[0]?.split(":")[1]), "127.0.0.1");
      socket.on("error", () => {}).pipe(upstream);
      const timer = setInterval(() => socket.write(upstream.read(8192) ?? upstream.read() ?? ""), 25);
      upstream.on("error", () => {});
      socket.on("close", () => clearInterval(timer));
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    context.after(() => proxy.close());
    const address = proxy.address();
    return `127.0.0.1:${typeof address === "object" ? address?.port : address}`;
  };
  const store = await connect(context, { endpoints: await Promise.all(nodes.map(startProxy)) });
  assert.equal((await store.get("key"))?.value.length, 1 << 19);
  assert.equal(nodes.flatMap(({ requests }) => requests).length, 1);
});

test("writes that wait for one shard hold neither the slots nor the watermark of others", async (context) => {
  const node = await startNode(context, ({ txn }) => (txn?.mutations?.at(-1)?.key?.at(0) === "z".charCodeAt(0) ? "ignore" : APPLIED));
  node.routes = [newRoute(2n, 5n, "", "m"), newRoute(3n, 6n, "m", "t"), newRoute(4n, 7n, "t", "")];
  const store = await connectToNodes(context, [node]);
  const controller = new AbortController();
  const value = Buffer.alloc(100_000);
  const checkOut = (key: string, signal?: AbortSignal): Promise<unknown> =>
    store.txn(
      [
        { op: "put", key: "a", value },
        { op: "delete", key },
      ],
      { signal, timeoutMs: 20_000 },
    );
  const waiting = Array.from({ length: 100 }, () => [
    store.put("z", value, { signal: controller.signal }),
    checkOut("z", controller.signal),
  ]);
  const settled = Promise.allSettled(waiting.flat());
  try {
    for (const key of ["b", "n", "b", "n"]) {
      await checkOut(key);
      const { txn, generation, viaGateway } = node.requests.at(-1) ?? {};
      assert.deepEqual([txn?.writeId?.watermark, generation, viaGateway], [txn?.writeId?.sequence, 5n, true]);
    }
  } finally {
    controller.abort();
    await settled;
  }
});

test("a backlog of large writes neither delays nor excludes other requests", async (context) => {
  const node = await startNode(context, ({ txn }) => (txn?.mutations?.[0]?.key?.at(0) === "b".charCodeAt(0) ? "ignore" : APPLIED));
  node.routes = [newRoute(2n, 5n, "", "m"), newRoute(3n, 6n, "m", "")];
  const store = await connectToNodes(context, [node]);
  const controller = new AbortController();
  const value = Buffer.alloc(1_000_000);
  const putLarge = (): Promise<unknown> => store.put("backlog", value, { signal: controller.signal, timeoutMs: 60_000 });
  const settled = Promise.allSettled(Array.from({ length: 268 }, putLarge));
  try {
    await assert.rejects(putLarge(), { reason: "overloaded" });
    await store.put("hold", "");
    await store.put("other shard", value);
  } finally {
    controller.abort();
    await settled;
  }
});

test("large writes to many shards delay no small write, and take turns", async (context) => {
  const prefixes = "abcdefghijkl".split("");
  let isStalled = true;
  const node = await startNode(context, ({ txn }) => (isStalled && txn?.mutations?.[0]?.value?.length ? "ignore" : APPLIED));
  node.routes = prefixes.map((prefix, index) => newRoute(BigInt(index + 2), 5n, index ? prefix : "", prefixes[index + 1] ?? ""));
  const value = Buffer.alloc(1 << 20);
  const stalledStore = await connectToNodes(context, [node]);
  const controller = new AbortController();
  const settled = Promise.allSettled(prefixes.map((prefix) => stalledStore.put(prefix, value, { signal: controller.signal })));
  try {
    await stalledStore.put("hold", "", { timeoutMs: 5000 });
  } finally {
    controller.abort();
    await settled;
  }

  isStalled = false;
  const store = await connectToNodes(context, [node]);
  const finished: string[] = [];
  const putLarge = (prefix: string): Promise<number> => store.put(prefix, value, { timeoutMs: 60_000 }).then(() => finished.push(prefix));
  await Promise.all(Array.from({ length: 8 }, () => prefixes.map(putLarge)).flat());
  assert.equal(new Set(finished.slice(0, finished.length / 2)).size, prefixes.length);
});

test("the highest generation owns each key, in any order of the routes", () => {
  const routes = [
    newRoute(2n, 1n, "", ""),
    newRoute(3n, 2n, "", "m"),
    newRoute(4n, 2n, "m", ""),
    newRoute(5n, 3n, "m", "t"),
    newRoute(6n, 3n, "t", ""),
    newRoute(7n, 4n, "", "t"),
  ];
  for (const offset of routes.keys()) {
    const shards = new ShardMap();
    for (const { shard = {} } of [...routes.slice(offset), ...routes.slice(0, offset)]) shards.learnShard(shard);
    assert.deepEqual(
      ["", "m", "s", "t", "\xff"].map((key) => shards.findShard(key).id),
      [7n, 7n, 7n, 6n, 6n],
    );
  }
});

test("close waits for all parts of pending calls", async (context) => {
  const node = await startNode(context, ({ deleteRange }) => ({
    ...APPLIED,
    loadedCount: 1,
    records: [{ version: 1n }],
    remainder: deleteRange?.isRemainder ? undefined : { start: Buffer.from("m"), isRemainder: true },
  }));
  const store = await connectToNodes(context, [node]);
  const keys = ["p#1", "p#2"];
  const calls = [store.load(keys.map((key) => ({ key, value: "" }))), store.batchGet(keys), store.deleteRange({ start: "a", end: "z" })];
  await Promise.all([...calls, store.close(), assert.rejects(store.batchGet(keys), /the client is closed/)]);
  assert.equal(node.requests.length, 6);
});

test("the responses of a batch share one timeout", async (context) => {
  const store = await connectToNodes(context, [await startNode(context, () => sleep(20, { ...APPLIED, records: [{}] }))]);
  const keys = Array.from({ length: 100 }, (_, index) => `p#${index}`);
  await assert.rejects(store.batchGet(keys, { timeoutMs: 500 }), { name: "RejectedError", message: /timed out after 500 ms/ });
});

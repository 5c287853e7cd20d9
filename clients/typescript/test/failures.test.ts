import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { createConnection, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, type TlsOptions } from "../src/index.js";
import { collect, connect, runCommand, startCluster } from "./cluster.js";

test("writes apply once, and a watch sees each, while nodes freeze and die", async (context) => {
  const cluster = await startCluster();
  context.after(() => cluster.stop());
  // The client must learn the other nodes from its only endpoint.
  const store = await connect(context, { endpoints: cluster.endpoints.slice(0, 1) });
  const watch = store.watch({ prefix: "counter" });
  while (!(await watch.next()).value?.established);

  const values: bigint[] = [];
  const stop = new AbortController();
  let lastAnswerTime = performance.now();
  let longestPauseMs = 0;
  const writers = Array.from({ length: 8 }, async () => {
    while (!stop.signal.aborted) {
      values.push((await store.increment("counter", 1)).value);
      longestPauseMs = Math.max(longestPauseMs, performance.now() - lastAnswerTime);
      lastAnswerTime = performance.now();
      await sleep(5);
    }
  });
  const waitForWrites = async (): Promise<void> => {
    for (const expectedCount = values.length + 200; values.length < expectedCount;) await Promise.race([sleep(10), ...writers]);
  };
  for (const index of cluster.endpoints.keys()) {
    await waitForWrites();
    longestPauseMs = 0;
    cluster.signalNode(index, "SIGSTOP");
    await waitForWrites();
    context.diagnostic(`pause with node ${index} frozen: ${Math.round(longestPauseMs)} ms`);
    cluster.signalNode(index, "SIGCONT");
    await runCommand("--endpoints", cluster.endpoints.join(), "cluster", "status", "--wait");
  }
  cluster.signalNode(0, "SIGKILL");
  await waitForWrites();
  stop.abort();
  await Promise.all(writers);

  const expected = values.map((_, index) => BigInt(index + 1));
  assert.deepEqual(
    values.toSorted((a, b) => Number(a - b)),
    expected,
  );
  const watched: bigint[] = [];
  for await (const { events } of watch) {
    for (const event of events) watched.push(event.kind === "put" ? BigInt(event.value.toString()) : 0n);
    if (watched.length >= expected.length) break;
  }
  assert.deepEqual(watched, expected);
});

test("mutual TLS carries the role, verifies the node's address, and ends a revoked watch", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "splitkv-certs-"));
  context.after(() => rm(directory, { recursive: true }));
  await runCommand("cert", "--certs-dir", directory, "create-ca");
  await runCommand("cert", "--certs-dir", directory, "create-node", "127.0.0.1");
  for (const role of ["read-only", "read-write"]) await runCommand("cert", "--certs-dir", directory, "create-client", role, "--role", role);
  const cluster = await startCluster("--nodes", "1", "--certs-dir", directory);
  context.after(() => cluster.stop());
  const readTls = (name: string): TlsOptions => ({
    ca: readFileSync(join(directory, "ca.crt")),
    cert: readFileSync(join(directory, `client.${name}.crt`), "utf8"),
    key: readFileSync(join(directory, `client.${name}.key`)),
  });
  const { endpoints } = cluster;

  const writer = await connect(context, { endpoints, tls: () => readTls("read-write") });
  await writer.put("key", "value");
  const reader = await connect(context, { endpoints, tls: readTls("read-only") });
  assert.equal((await reader.get("key"))?.value.toString(), "value");
  await assert.rejects(reader.delete("key"), { name: "RejectedError", reason: "permissionDenied" });
  await assert.rejects(Client.connect({ endpoints, timeoutMs: 300 }), { reason: "unavailable", message: /cannot connect to any of 127/ });
  await assert.rejects(Client.connect({ endpoints, tls: () => readTls("absent") }), /client.absent.crt/);

  // The node's certificate does not list the address of this proxy.
  const port = Number(endpoints[0]?.split(":")[1]);
  const proxy = createServer((socket) => pipeline(socket, createConnection(port, "127.0.0.1"), socket, () => {})).listen(port, "127.0.0.2");
  context.after(() => proxy.close());
  await assert.rejects(Client.connect({ endpoints: [`127.0.0.2:${port}`], tls: readTls("read-only"), timeoutMs: 1000 }), /cannot connect/);

  const watch = reader.watch({ prefix: "key" }, { signal: AbortSignal.timeout(60_000) });
  await watch.next();
  await runCommand("cert", "--certs-dir", directory, "revoke", join(directory, "client.read-only.crt"));
  await assert.rejects(collect(watch), { name: "RejectedError", reason: "permissionDenied" });
});

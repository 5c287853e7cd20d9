import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readdir, readFile } from "node:fs/promises";
import type { TestContext } from "node:test";
import { promisify } from "node:util";

import { Client, type ClientOptions } from "../src/index.js";

const BINARY = process.env["SPLITKV"] ?? "splitkv";

export async function runCommand(...commandArguments: string[]): Promise<string> {
  return (await promisify(execFile)(BINARY, commandArguments)).stdout;
}

export interface Cluster {
  id: string;
  endpoints: string[];
  /** Sends a signal to the process of the node at `endpoints[index]`. */
  signalNode(index: number, signal: NodeJS.Signals): void;
  stop(): Promise<void>;
}

async function listChildren(pid: number | undefined): Promise<{ pid: number; commandLine: string[] }[]> {
  const threads = await readdir(`/proc/${pid}/task`);
  const lists = await Promise.all(threads.map((thread) => readFile(`/proc/${pid}/task/${thread}/children`, "utf8")));
  const children = lists.join(" ").split(" ").filter(Boolean);
  return Promise.all(
    children.map(async (child) => ({ pid: Number(child), commandLine: (await readFile(`/proc/${child}/cmdline`, "utf8")).split("\0") })),
  );
}

/** Starts real nodes with `splitkv cluster start`. */
export async function startCluster(...flags: string[]): Promise<Cluster> {
  const launcher = spawn(BINARY, ["cluster", "start", "--base-port", "0", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(launcher, "exit");
  let output = "";
  for await (const chunk of launcher.stdout.iterator({ destroyOnReturn: false })) {
    if (/CLUSTER_ID=\w+\n/.test((output += String(chunk)))) break;
  }
  const endpoints = /ENDPOINTS=(.+)/.exec(output)?.[1]?.split(",");
  if (!endpoints) throw new Error(`splitkv cluster start printed no endpoints: ${output}`);
  const children = await listChildren(launcher.pid);
  const pausedPids = new Set<number>();
  return {
    id: /CLUSTER_ID=(\w+)/.exec(output)?.[1] ?? "",
    endpoints,
    signalNode(index, signal) {
      const node = children.find(({ commandLine }) => commandLine[commandLine.indexOf("--listen") + 1] === endpoints[index]);
      if (!node) throw new Error(`no process listens on ${endpoints[index]}`);
      process.kill(node.pid, signal);
      if (signal === "SIGSTOP") pausedPids.add(node.pid);
      else pausedPids.delete(node.pid);
    },
    async stop() {
      for (const pid of pausedPids) process.kill(pid, "SIGCONT");
      launcher.kill();
      await exit;
    },
  };
}

/** The timeout detects a hang, not a slow machine. */
export async function connect(context: TestContext, options: ClientOptions): Promise<Client> {
  const store = await Client.connect({ timeoutMs: 60_000, ...options });
  context.after(() => store.close());
  return store;
}

export async function collect<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const collected: Item[] = [];
  for await (const item of items) collected.push(item);
  return collected;
}

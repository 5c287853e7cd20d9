// Holds seats for a cart, using nothing but kv.proto. Any node accepts the call.
//
//   npm ci
//   node hold-seats.js 127.0.0.1:7400 cart-9 r7s12 r7s13
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const SECTION = "seat/e42/sec101#";
const HOLD_MS = 10 * 60 * 1000;
const MAX_ATTEMPTS = 5;
const CLUSTER_ID_KEY = "splitkv-cluster-id";

const [address, cart, ...seats] = process.argv.slice(2);
if (seats.length === 0) {
  console.error("usage: node hold-seats.js HOST:PORT CART SEAT...");
  process.exit(2);
}

const protoPath = fileURLToPath(new URL("../../api/splitkv/v1/kv.proto", import.meta.url));
const { KV } = grpc.loadPackageDefinition(protoLoader.loadSync(protoPath, { longs: String, enums: String })).splitkv.v1;
const kv = new KV(address, grpc.credentials.createInsecure());
const callTxn = promisify(kv.txn).bind(kv);

// The channel reconnects unnoticed, and an address can pass to a node of another
// cluster. That node refuses every call that carries this metadata.
async function pinCluster() {
  const metadata = new grpc.Metadata();
  await new Promise((resolve, reject) =>
    kv
      .getRoutes({ limit: 1 }, { deadline: Date.now() + 5000 }, (error) => (error ? reject(error) : resolve()))
      .on("metadata", (header) => header.get(CLUSTER_ID_KEY).forEach((id) => metadata.set(CLUSTER_ID_KEY, id))),
  );
  return metadata;
}

// Every attempt carries the same idempotency key, so the hold applies at most once.
async function holdSeats() {
  const metadata = await pinCluster();
  const keys = seats.map((seat) => Buffer.from(SECTION + seat));
  const request = {
    conditions: keys.map((key) => ({ kind: "KIND_ABSENT", key })),
    mutations: keys.map((key) => ({ kind: "KIND_PUT", key, value: Buffer.from(cart), ttlMs: HOLD_MS })),
    idempotencyKey: Buffer.from(randomUUID()),
  };
  for (let attempt = 1; ; attempt++) {
    const response = await callTxn(request, metadata, { deadline: Date.now() + 5000 }).catch((error) => {
      if (error.code !== grpc.status.UNAVAILABLE && error.code !== grpc.status.DEADLINE_EXCEEDED) throw error;
      return { failure: error };
    });
    if (response.outcome === "OUTCOME_APPLIED" || response.outcome === "OUTCOME_CONFLICT") return response;
    if (attempt === MAX_ATTEMPTS) throw new Error(`the seats may or may not be held: ${response.failure.message}`);
    await sleep((response.failure.retryDelayMs ?? 0) + Math.random() * 100 * 2 ** attempt);
  }
}

try {
  const { outcome, version, current } = await holdSeats();
  if (outcome === "OUTCOME_APPLIED") {
    console.log(`${cart} holds ${seats.join(", ")} at version ${version}`);
  } else {
    console.log(`${current.key} is taken by ${current.value}`);
    process.exitCode = 1;
  }
} finally {
  kv.close();
}

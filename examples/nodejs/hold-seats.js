// Holds seats for a cart, all or none.
//
//   (cd ../../clients/typescript && npm ci && npm run build) && npm install
//   node hold-seats.js 127.0.0.1:7400,127.0.0.1:7401 cart-9 r7s12 r7s13
import { Client, ConflictError, RejectedError, UnknownOutcomeError } from "@finchline/splitkv";

const SECTION = "seat/e42/sec101#";
const HOLD_MS = 10 * 60 * 1000;

const [endpoints, cart, ...seats] = process.argv.slice(2);
if (seats.length === 0) {
  console.error("usage: node hold-seats.js HOST:PORT[,HOST:PORT...] CART SEAT...");
  process.exit(2);
}

let store;
try {
  store = await Client.connect({ endpoints: endpoints.split(",") });
  const { version } = await store.txn(seats.map((seat) => ({ op: "put", key: SECTION + seat, value: cart, ifAbsent: true, ttlMs: HOLD_MS })));
  console.log(`${cart} holds ${seats.join(", ")} at version ${version}`);
} catch (error) {
  if (error instanceof ConflictError) {
    console.log(`${error.key} is taken by ${error.current.value}`);
  } else if (error instanceof RejectedError) {
    console.error(`no seat is held: ${error.message}`);
  } else if (error instanceof UnknownOutcomeError) {
    console.error(`the seats may be held; read them after ${error.settledAt.toISOString()}: ${error.message}`);
  } else {
    throw error;
  }
  process.exitCode = 1;
} finally {
  await store?.close();
}

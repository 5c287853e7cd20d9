/** Measures seat holds from one process, and checks every result. See docs/performance.md. */
import { randomUUID } from "node:crypto";
import { parseArgs } from "node:util";

import { Client, ConflictError } from "../src/index.js";

const { values } = parseArgs({
  options: {
    endpoints: { type: "string", default: "127.0.0.1:7400" },
    seconds: { type: "string", default: "10" },
    concurrency: { type: "string", default: "2000" },
    "conflict-share": { type: "string", default: "0" },
  },
});
const SECTION_COUNT = 1000;
const conflictShare = Number(values["conflict-share"]);
const prefix = `seat/${randomUUID().slice(0, 8)}/`;
const store = await Client.connect({ endpoints: values.endpoints.split(",") });
const latencies: number[] = [];
let seatCount = 0;
let conflictCount = 0;

function formatCart(seat: number): string {
  return `cart-${seat}`.padEnd(64, ".");
}

async function holdSeats(deadline: number): Promise<void> {
  let key: string | undefined;
  let seat = 0;
  for (let start = performance.now(); start < deadline; start = performance.now()) {
    const isTaken = key !== undefined && Math.random() < conflictShare;
    if (key === undefined || !isTaken) {
      // The first sections are far busier than the rest.
      seat = seatCount++;
      key = `${prefix}sec${Math.floor(SECTION_COUNT * Math.random() ** 3)}#${seat}`;
    }
    try {
      await store.put(key, formatCart(seat), { ifAbsent: true, ttlMs: 600_000 });
      if (isTaken) throw new Error(`${key} was held twice`);
    } catch (error) {
      if (!(isTaken && error instanceof ConflictError && error.current?.value.toString() === formatCart(seat))) throw error;
      conflictCount++;
    }
    latencies.push(performance.now() - start);
  }
}

const start = performance.now();
const startUsage = process.cpuUsage();
await Promise.all(Array.from({ length: Number(values.concurrency) }, () => holdSeats(start + Number(values.seconds) * 1000)));
const { user, system } = process.cpuUsage(startUsage);
const holdsEnd = performance.now();

let storedCount = 0;
for await (const { key, value } of store.scan({ prefix })) {
  if (value.toString() !== formatCart(Number(key.toString().split("#")[1]))) throw new Error(`${key.toString()} has another cart`);
  storedCount++;
}
if (storedCount !== seatCount) throw new Error(`${storedCount} seats are stored; expected ${seatCount}`);
await store.close();

const sorted = Float64Array.from(latencies).toSorted();
const formatPercentile = (share: number): string => (sorted[Math.floor((sorted.length - 1) * share)] ?? 0).toFixed(1);
console.log(
  `${Math.round((latencies.length * 1000) / (holdsEnd - start))} holds/s, ${conflictCount} conflicts,`,
  `p50 ${formatPercentile(0.5)} ms, p99 ${formatPercentile(0.99)} ms, max ${formatPercentile(1)} ms,`,
  `${((user + system) / latencies.length).toFixed(1)} us of CPU each; scanned ${Math.round((storedCount * 1000) / (performance.now() - holdsEnd))} records/s`,
);

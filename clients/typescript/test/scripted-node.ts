import type { TestContext } from "node:test";
import { promisify } from "node:util";

import * as grpc from "@grpc/grpc-js";

import * as pb from "../src/protocol.js";

export type Step = pb.Response | "disconnect" | "ignore";
export const APPLIED: pb.Response = { outcome: pb.Outcome.APPLIED, version: 7n };
export const UNKNOWN: pb.Response = { outcome: pb.Outcome.UNKNOWN, failure: { reason: pb.Failure_Reason.UNAVAILABLE } };
/** The nodes' clock is an hour ahead of the client's. */
export const getClusterMicros = (): bigint => BigInt(Date.now() + 3_600_000) * 1000n;
let lastNodeId = 0;

export function newRejection(reason: pb.Failure_Reason, failure: pb.Failure = {}): pb.Response {
  return { outcome: pb.Outcome.REJECTED, failure: { reason, ...failure } };
}

export interface ScriptedNode {
  endpoints: string[];
  requests: pb.Request[];
  /** The answer to queries for routes. */
  routes: pb.Route[];
  /** While it is set, the node sends only the updates of watches. */
  isPaused: boolean;
  streamCount: number;
  resume(): void;
  stop(): void;
}

/** Answers the requests with `steps`, in order, or with the results of that function. */
export async function startNode(
  context: TestContext,
  steps: Step[] | ((request: pb.Request) => Step | Promise<pb.Response>),
  { clusterId = "first", isTimeConfirmed = true } = {},
): Promise<ScriptedNode> {
  const server = new grpc.Server();
  const withheldWrites: (() => void)[] = [];
  const node: ScriptedNode = {
    endpoints: [],
    requests: [],
    routes: [],
    isPaused: false,
    streamCount: 0,
    stop: () => server.forceShutdown(),
    resume() {
      node.isPaused = false;
      for (const write of withheldWrites.splice(0)) write();
    },
  };
  const getStep = (request: pb.Request): Step | Promise<pb.Response> => {
    if (request.getRoutes) return { ...APPLIED, routes: node.routes };
    node.requests.push(request);
    return Array.isArray(steps) ? (steps[node.requests.length - 1] ?? "ignore") : steps(request);
  };
  const header = new grpc.Metadata();
  header.set(pb.CLUSTER_ID_HEADER, clusterId);
  header.set(pb.NODE_ID_HEADER, String(++lastNodeId));
  header.set(pb.RELEASE_HEADER, "1");
  const serveStream = (stream: grpc.ServerDuplexStream<pb.RequestBatch, pb.ResponseBatch>): void => {
    node.streamCount++;
    stream.sendMetadata(header);
    const sendResponses = (responses: pb.Response[]): void => {
      if (node.isPaused) withheldWrites.push(() => sendResponses(responses));
      else if (stream.writable)
        stream.write({ responses, clusterTimeMicros: getClusterMicros(), clusterTimeUnconfirmed: !isTimeConfirmed });
    };
    stream.on("data", (batch: pb.RequestBatch) => {
      const responses: pb.Response[] = [];
      for (const request of batch.requests ?? []) {
        const step = getStep(request);
        if (step === "disconnect") stream.emit("error", { code: grpc.status.UNAVAILABLE });
        else if (step instanceof Promise) void step.then((response) => sendResponses([{ ...response, id: request.id }]));
        else if (step !== "ignore") responses.push({ ...step, id: request.id });
      }
      sendResponses(responses);
    });
  };
  const serialize = (batch: pb.ResponseBatch): Buffer => pb.viewBytes(pb.ResponseBatch.encode(batch).finish());
  server.register(pb.KV_STREAM_METHOD, serveStream, serialize, (bytes) => pb.RequestBatch.decode(bytes), "bidi");
  const serveWatches = (stream: grpc.ServerDuplexStream<Buffer, Buffer>): void => {
    const update = pb.viewBytes(pb.WatchBatch.encode({ updates: [{ watchId: 1n }] }).finish());
    const timer = setInterval(() => stream.write(update), 20);
    stream.on("cancelled", () => clearInterval(timer));
  };
  server.register(pb.WATCH_MANY_METHOD, serveWatches, pb.viewBytes, pb.viewBytes, "bidi");
  const port = await promisify(server.bindAsync.bind(server))("127.0.0.1:0", grpc.ServerCredentials.createInsecure());
  context.after(() => server.forceShutdown());
  node.endpoints.push(`127.0.0.1:${port}`);
  return node;
}

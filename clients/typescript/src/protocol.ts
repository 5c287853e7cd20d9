/** The messages and the methods of the gRPC API. `npm run build` generates the messages. */
export * from "./generated/api/splitkv/v1/kv.js";
export { WatchBatch, WatchCommand, WatchEvent_Kind, WatchResponse } from "./generated/api/splitkv/v1/watch.js";
export type { WatchEvent, WatchRequest, WatchUpdate } from "./generated/api/splitkv/v1/watch.js";

export const KV_STREAM_METHOD = "/splitkv.v1.KV/Stream";
export const WATCH_MANY_METHOD = "/splitkv.v1.Watch/WatchMany";
export const CLUSTER_ID_HEADER = "splitkv-cluster-id";
export const NODE_ID_HEADER = "splitkv-node-id";
export const RELEASE_HEADER = "splitkv-release";
export const MAX_MESSAGE_BYTES = 32 << 20;

export const EMPTY_BYTES = Buffer.alloc(0);

/** Returns a Buffer that shares the memory of `bytes`. */
export function viewBytes(bytes: Uint8Array): Buffer {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}

/**
 * A request is encoded once, when the call is made. That copies the caller's bytes, and leaves one object
 * instead of a dozen while the call is pending, which is what the garbage collector's time depends on.
 */
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";

import * as pb from "./protocol.js";

export interface RequestKind<Body> {
  codec: { encode(body: Body, writer: BinaryWriter): BinaryWriter };
  /** The number of the body's field in splitkv.v1.Request. */
  fieldNumber: number;
  /** For a write, the number of write_id in the body. */
  writeIdFieldNumber?: number;
  /** Returns the key whose shard takes the request. */
  getFirstKey(body: Body): Uint8Array | undefined;
  /** Returns the operations of a request that may wait for other shards too. */
  listOperations?(body: Body): { key?: Uint8Array | undefined }[] | undefined;
}

export const TXN: RequestKind<pb.TxnRequest> = {
  codec: pb.TxnRequest,
  fieldNumber: 2,
  writeIdFieldNumber: 4,
  getFirstKey: ({ mutations }) => mutations?.[0]?.key,
  listOperations: ({ mutations = [], conditions = [] }) =>
    mutations.length > 1 || conditions.some(({ key }) => key !== mutations[0]?.key) ? [...mutations, ...conditions] : undefined,
};
export const GET: RequestKind<pb.BatchGetRequest> = { codec: pb.BatchGetRequest, fieldNumber: 3, getFirstKey: ({ keys }) => keys?.[0] };
export const SCAN: RequestKind<pb.ScanRequest> = { codec: pb.ScanRequest, fieldNumber: 4, getFirstKey: ({ start }) => start };
export const LOAD: RequestKind<pb.LoadRequest> = {
  codec: pb.LoadRequest,
  fieldNumber: 5,
  writeIdFieldNumber: 2,
  getFirstKey: ({ records, conditionalRecords }) => (records ?? conditionalRecords)?.[0]?.key,
};
export const DELETE_RANGE: RequestKind<pb.DeleteRangeRequest> = {
  codec: pb.DeleteRangeRequest,
  fieldNumber: 180,
  writeIdFieldNumber: 5,
  getFirstKey: ({ start }) => start,
};

const BATCH_REQUESTS_FIELD = 1;
const REQUEST_ID_FIELD = 1;
const REQUEST_REMAINING_MS_FIELD = 7;

export interface EncodedRequest {
  readonly kind: RequestKind<never>;
  /** It lacks the write ID, which differs between attempts. */
  readonly body: Uint8Array;
}

/** A writer keeps its largest buffer, so one that has encoded more than this is replaced. */
const MAX_REUSED_BYTES = 1 << 20;
let bodyWriter = new BinaryWriter();

export function encodeBody<Body>(kind: RequestKind<Body>, body: Body): Uint8Array {
  const encoded = kind.codec.encode(body, bodyWriter).finish();
  if (encoded.length > MAX_REUSED_BYTES) bodyWriter = new BinaryWriter();
  return encoded;
}

/** Returns the fields of a splitkv.v1.Request whose sender keeps routes, and has another node to try. */
export function encodeRouting(generation: bigint): Uint8Array {
  return pb.Request.encode({ generation, viaGateway: true }).finish();
}

/** Appends one attempt to the splitkv.v1.RequestBatch in `batch`. */
export function appendAttempt(
  batch: BinaryWriter,
  id: number,
  { kind, body }: EncodedRequest,
  routing: Uint8Array,
  remainingMs: number,
  writeId: pb.WriteID | undefined,
): void {
  batch.tag(BATCH_REQUESTS_FIELD, WireType.LengthDelimited).fork();
  batch.tag(REQUEST_ID_FIELD, WireType.Varint).uint64(id);
  batch.tag(kind.fieldNumber, WireType.LengthDelimited).fork().raw(body);
  if (writeId && kind.writeIdFieldNumber)
    pb.WriteID.encode(writeId, batch.tag(kind.writeIdFieldNumber, WireType.LengthDelimited).fork()).join();
  batch.join().raw(routing).tag(REQUEST_REMAINING_MS_FIELD, WireType.Varint).uint32(remainingMs).join();
}

/** Turns operations into the request of a transaction. */
import {
  checkOptionNames,
  newArgumentError,
  toBoolean,
  toBytes,
  toInt64,
  toPositiveInteger,
  toVersion,
  WRITE_OPTIONS,
} from "./arguments.js";
import * as pb from "./protocol.js";
import type { Bytes, Conditions, IncrementOptions, Operation, PutOptions } from "./types.js";

const CONDITIONS = ["ifAbsent", "ifPresent", "ifVersion", "ifValue"];
const PUT_OPTIONS = [...CONDITIONS, "ttlMs"];
const INCREMENT_OPTIONS = [...PUT_OPTIONS, "min", "max"];

/** The options of the methods that write one key. */
export const METHOD_OPTIONS = {
  put: [...PUT_OPTIONS, ...WRITE_OPTIONS],
  increment: [...INCREMENT_OPTIONS, ...WRITE_OPTIONS],
  other: [...CONDITIONS, ...WRITE_OPTIONS],
};

const KEY_FIELDS = ["op", "key", ...CONDITIONS];
const OPERATION_FIELDS = new Map<string, string[]>([
  ["put", ["op", "key", "value", ...PUT_OPTIONS]],
  ["delete", KEY_FIELDS],
  ["increment", ["op", "key", "delta", ...INCREMENT_OPTIONS]],
  ["setTtl", [...KEY_FIELDS, "ttlMs"]],
  ["get", KEY_FIELDS],
  ["check", KEY_FIELDS],
]);

function toTtl(ttlMs: number | undefined): bigint {
  return ttlMs === undefined ? 0n : BigInt(toPositiveInteger("ttlMs", ttlMs));
}

export class TransactionBuilder {
  readonly conditions: pb.Condition[] = [];
  readonly mutations: pb.Mutation[] = [];

  addOperation(operation: Operation): this {
    const fields = OPERATION_FIELDS.get(operation?.op);
    if (!fields) throw newArgumentError("op", operation?.op, `one of ${[...OPERATION_FIELDS.keys()].join(", ")}`);
    checkOptionNames(operation, fields);
    switch (operation.op) {
      case "put":
        return this.addPut(operation.key, operation.value, operation);
      case "delete":
        return this.addDelete(operation.key, operation);
      case "increment":
        return this.addIncrement(operation.key, operation.delta, operation);
      case "setTtl":
        return this.addSetTtl(operation.key, operation.ttlMs, operation);
      case "get":
        return this.#addMutation({ kind: pb.Mutation_Kind.GET, key: this.#addKey(operation.key, operation) });
      default: {
        const conditionCount = this.conditions.length;
        this.#addKey(operation.key, operation);
        if (this.conditions.length === conditionCount) throw newArgumentError("check", operation, `one of ${CONDITIONS.join(", ")}`);
        return this;
      }
    }
  }

  addPut(key: Bytes, value: Bytes, options: PutOptions): this {
    return this.#addMutation({
      kind: pb.Mutation_Kind.PUT,
      key: this.#addKey(key, options),
      value: toBytes("value", value),
      ttlMs: toTtl(options.ttlMs),
    });
  }

  addDelete(key: Bytes, conditions: Conditions): this {
    return this.#addMutation({ kind: pb.Mutation_Kind.DELETE, key: this.#addKey(key, conditions) });
  }

  addIncrement(key: Bytes, delta: bigint | number, options: IncrementOptions): this {
    return this.#addMutation({
      kind: pb.Mutation_Kind.INCREMENT,
      key: this.#addKey(key, options),
      ttlMs: toTtl(options.ttlMs),
      delta: toInt64("delta", delta),
      min: options.min === undefined ? undefined : toInt64("min", options.min),
      max: options.max === undefined ? undefined : toInt64("max", options.max),
    });
  }

  addSetTtl(key: Bytes, ttlMs: number | null, conditions: Conditions): this {
    const ttl = ttlMs === null ? 0 : toPositiveInteger("ttlMs", ttlMs);
    return this.#addMutation({ kind: pb.Mutation_Kind.SET_TTL, key: this.#addKey(key, conditions), ttlMs: BigInt(ttl) });
  }

  #addMutation(mutation: pb.Mutation): this {
    this.mutations.push(mutation);
    return this;
  }

  #addKey(name: Bytes, { ifAbsent, ifPresent, ifVersion, ifValue }: Conditions): Buffer {
    const key = toBytes("key", name);
    if (toBoolean("ifAbsent", ifAbsent)) this.conditions.push({ kind: pb.Condition_Kind.ABSENT, key });
    if (toBoolean("ifPresent", ifPresent)) this.conditions.push({ kind: pb.Condition_Kind.PRESENT, key });
    if (ifVersion !== undefined)
      this.conditions.push({ kind: pb.Condition_Kind.VERSION_EQUALS, key, version: toVersion("ifVersion", ifVersion) });
    if (ifValue !== undefined) this.conditions.push({ kind: pb.Condition_Kind.VALUE_EQUALS, key, value: toBytes("ifValue", ifValue) });
    return key;
  }
}

export { Client } from "./client.js";
export { ConflictError, RejectedError, type RejectionReason, UnknownOutcomeError } from "./errors.js";
export type * from "./types.js";

import type { Connection } from "./connection.js";
import { RejectedError } from "./errors.js";

/** It outlasts the renewal of a certificate. */
const MIN_REFUSAL_MS = 10_000;
/** One address may have passed to another cluster while the client's own is down. */
const MIN_REFUSING_ADDRESS_COUNT = 2;

/** The dials of a client without a connection that no retry can mend. A watch has no timeout, so these end it. */
export class DialRefusals {
  readonly #byAddress = new Map<string, RejectedError>();
  #firstTime = 0;
  #lastTime = 0;

  recordFailure({ address, tlsError }: Connection, error: Error): void {
    if (!tlsError && !error.message.includes(", but reached cluster ")) {
      this.#byAddress.delete(address);
      return;
    }
    this.#lastTime = performance.now();
    if (this.#byAddress.size === 0) this.#firstTime = this.#lastTime;
    const reason = tlsError?.message.includes("alert") ? "permissionDenied" : "unavailable";
    this.#byAddress.set(address, new RejectedError(reason, `the nodes refuse the client: ${address}: ${error.message}`));
  }

  clear(): void {
    this.#byAddress.clear();
  }

  /** Returns undefined unless the refusals have lasted, for a client that knows `addressCount` addresses. */
  findLasting(addressCount: number): RejectedError | undefined {
    const [first] = this.#byAddress.values();
    const hasLasted = this.#lastTime - this.#firstTime >= MIN_REFUSAL_MS;
    return hasLasted && this.#byAddress.size >= Math.min(MIN_REFUSING_ADDRESS_COUNT, addressCount) ? first : undefined;
  }
}

/** The one listener of a signal. */
class CallbackSet extends Set<() => void> {
  handleEvent(): void {
    for (const callback of this) callback();
  }
}

const callbacksBySignal = new WeakMap<AbortSignal, CallbackSet>();

/**
 * Calls `callback` when `signal` aborts, unless the returned function has been called. Thousands of calls may share a signal,
 * which gets only one listener: an EventTarget warns about more than ten, and searches them all to add or remove one.
 */
export function onAbort(signal: AbortSignal, callback: () => void): () => void {
  const callbacks = callbacksBySignal.get(signal) ?? new CallbackSet();
  if (callbacks.size === 0) {
    callbacksBySignal.set(signal, callbacks);
    signal.addEventListener("abort", callbacks);
  }
  callbacks.add(callback);
  return () => {
    // Node.js keeps a signal of AbortSignal.any alive while it has a listener.
    if (callbacks.delete(callback) && callbacks.size === 0) signal.removeEventListener("abort", callbacks);
  };
}

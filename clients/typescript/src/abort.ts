const callbacksBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * Calls `callback` when `signal` aborts, unless the returned function has been called. Thousands of calls may share a signal,
 * which gets only one listener: an EventTarget warns about more than ten, and searches them all to add or remove one.
 */
export function onAbort(signal: AbortSignal, callback: () => void): () => void {
  const callbacks = callbacksBySignal.get(signal) ?? new Set();
  if (!callbacksBySignal.has(signal)) {
    callbacksBySignal.set(signal, callbacks);
    signal.addEventListener("abort", runCallbacks.bind(undefined, callbacks));
  }
  callbacks.add(callback);
  return () => callbacks.delete(callback);
}

function runCallbacks(callbacks: Set<() => void>): void {
  for (const callback of callbacks) callback();
}

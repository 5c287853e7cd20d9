// A paused or partitioned node keeps the connection open and never answers.
const FETCH_TIMEOUT_MS = 12_000;

/** @type {(path: string) => Promise<any>} */
export async function fetchJSON(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

/**
 * refresh returns the delay before its next call. Animation frames stop in a hidden tab, and so does the polling.
 * @type {(refresh: () => Promise<number>) => Promise<void>}
 */
export async function startPolling(refresh) {
  setTimeout(() => requestAnimationFrame(() => startPolling(refresh)), await refresh());
}

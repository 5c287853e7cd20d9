const COUNT_FORMAT = new Intl.NumberFormat("en-US");

/** @type {(value: number) => string} */
export const formatCount = (value) => COUNT_FORMAT.format(Math.round(value));
/** @type {(fraction: number) => string} */
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
/** @type {(seconds: number) => string} */
export const formatSeconds = (seconds) => (seconds < 120 ? `${seconds.toFixed(1)} s` : `${Math.round(seconds / 60)} min`);
/** @type {(milliseconds: number) => string} */
export const formatTime = (milliseconds) => new Date(milliseconds).toISOString().slice(11, 19);

/** @type {(bytes: number) => string} */
export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

/** @type {(value: number | null | undefined, format: (value: number) => string) => string} */
export const formatIfKnown = (value, format) => (typeof value === "number" ? format(value) : "unknown");

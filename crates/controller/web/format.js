// Quantities as text.

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const NUMBER_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

/** @param {number} value */
export function formatNumber(value) {
  return NUMBER_FORMAT.format(value);
}

/**
 * @param {number} count
 * @param {string} noun in the singular
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), BYTE_UNITS.length - 1);
  return `${formatNumber(bytes / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/** @param {number} seconds */
export function formatSeconds(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${formatNumber(seconds / 3600)} h`;
}

/** @param {number} micros */
export function formatLatency(micros) {
  if (micros >= 1e6) return `${formatNumber(micros / 1e6)} s`;
  return `${(micros / 1000).toFixed(2)} ms`;
}

/** @param {string} state */
export function formatState(state) {
  return state.replaceAll("_", " ");
}

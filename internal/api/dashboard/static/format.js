// Numbers as text. NaN, an unknown value, is a dash.

const UNKNOWN = "–";
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];
const LABEL_LENGTH = 20;
const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const shortFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

/** @param {number} value */
export function formatNumber(value) {
  if (Number.isNaN(value)) return UNKNOWN;
  return value >= 100 ? integerFormat.format(value) : shortFormat.format(Math.round(100 * value) / 100);
}

/** @param {number} count @param {string} noun */
export function formatQuantity(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} sizeBytes */
export function formatBytes(sizeBytes) {
  if (Number.isNaN(sizeBytes)) return UNKNOWN;
  const exponent = Math.min(Math.floor(Math.log10(Math.max(sizeBytes, 1)) / 3), BYTE_UNITS.length - 1);
  return `${formatNumber(sizeBytes / 1000 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/**
 * Marks a sum that lacks unreachable nodes as a lower bound.
 * @param {number} value @param {(value: number) => string} format @param {boolean} isPartial
 */
export function formatSum(value, format, isPartial) {
  return (isPartial && !Number.isNaN(value) ? "≥ " : "") + format(value);
}

/** @param {number} usedBytes @param {number} availableBytes @param {boolean} isPartial */
export function formatUsage(usedBytes, availableBytes, isPartial) {
  return `${formatSum(usedBytes, formatBytes, isPartial)}, ${formatSum(availableBytes, formatBytes, isPartial)} free`;
}

/** @param {number} seconds */
export function formatAge(seconds) {
  return seconds < 120 ? `${Math.floor(seconds)} s` : `${formatNumber(Math.floor(seconds / 60))} min`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (Number.isNaN(seconds)) return UNKNOWN;
  if (seconds < 1) return `${formatNumber(1000 * seconds)} ms`;
  return seconds < 3600 ? `${formatNumber(seconds)} s` : `${formatNumber(seconds / 3600)} h`;
}

/** Returns a prefix that identifies a video but cannot read it. @param {string} id */
export function formatLabel(id) {
  return `${id.slice(0, LABEL_LENGTH)}…`;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

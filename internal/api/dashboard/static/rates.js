// Rates and latency quantiles from the counters of two statuses.

/** @import { Histogram, NodeStatus, Rates, Sample, Status } from "../types.js" */

/** @typedef {[earlier: NodeStatus, later: NodeStatus]} NodePair */

/**
 * Subtracts node by node, and leaves out a node that was unreachable or has restarted. A difference
 * of the totals would show either as a jump in traffic.
 * @param {Status} earlier @param {Status} later @returns {Sample}
 */
export function computeSample(earlier, later) {
  const seconds = (Date.parse(later.collected_at) - Date.parse(earlier.collected_at)) / 1000;
  const earlierNodes = new Map(earlier.nodes.map((node) => [node.name, node]));
  /** @type {NodePair[]} */
  const pairs = [];
  for (const node of later.nodes) {
    const previous = earlierNodes.get(node.name);
    if (
      previous?.reachable &&
      node.reachable &&
      node.cross_region_sent_bytes >= previous.cross_region_sent_bytes &&
      node.reads >= previous.reads
    ) {
      pairs.push([previous, node]);
    }
  }
  const selectRegion = (/** @type {string} */ name) => pairs.filter(([node]) => node.region === name);
  return {
    total: computeRates(pairs, seconds),
    regions: new Map(later.regions.map(({ name }) => [name, computeRates(selectRegion(name), seconds)])),
    nodes: new Map(pairs.map((pair) => [pair[0].name, computeRates([pair], seconds)])),
  };
}

/** @param {NodePair[]} pairs @param {number} seconds @returns {Rates} */
function computeRates(pairs, seconds) {
  /** @param {(node: NodeStatus) => number} getCount */
  const sumIncrease = (getCount) => pairs.reduce((sum, [earlier, later]) => sum + Math.max(0, getCount(later) - getCount(earlier)), 0);
  /** @param {(node: NodeStatus) => number} getCount */
  const computeRate = (getCount) => (pairs.length > 0 ? sumIncrease(getCount) / seconds : Number.NaN);
  const shape = pairs[0]?.[1].read_latency ?? { bounds_seconds: [], counts: [] };
  const latency = { ...shape, counts: shape.counts.map((_, index) => sumIncrease((node) => node.read_latency?.counts[index] ?? 0)) };
  return {
    reads: computeRate((node) => node.reads),
    failed_reads: computeRate((node) => node.failed_reads),
    uploads: computeRate((node) => node.uploads),
    served_bytes: computeRate((node) => node.served_bytes),
    cross_region_sent_bytes: computeRate((node) => node.cross_region_sent_bytes),
    rebuilds: computeRate((node) => node.rebuilds),
    demotions: computeRate((node) => node.demotions),
    promotions: computeRate((node) => node.promotions),
    repaired_records: computeRate((node) => node.repaired_records),
    medianSeconds: computeQuantile(latency, 0.5),
    p99Seconds: computeQuantile(latency, 0.99),
  };
}

/**
 * Interpolates inside a bucket, as Prometheus does. Beyond the last bound it returns that bound.
 * @param {Histogram} histogram @param {number} quantile
 */
function computeQuantile({ bounds_seconds: bounds, counts }, quantile) {
  const rank = quantile * (counts.at(-1) ?? 0);
  if (rank === 0) return Number.NaN;
  const index = counts.findIndex((count) => count >= rank);
  const [lowerBound, lowerCount] = index > 0 ? [bounds[index - 1], counts[index - 1]] : [0, 0];
  if (index === bounds.length) return lowerBound;
  return lowerBound + ((bounds[index] - lowerBound) * (rank - lowerCount)) / (counts[index] - lowerCount);
}

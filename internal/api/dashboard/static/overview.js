// The overview page, except for its health, regions and nodes.

import { createChart, createElement, createFacts, createLink, createMeter, updateContent } from "./dom.js";
import { formatBytes, formatDuration, formatLabel, formatNumber, formatQuantity, formatSum, formatUsage } from "./format.js";

/** @import { HistoryEntry, Rates, Report, Status } from "../types.js" */

const MAX_HOTTEST_VIDEOS = 6;

/**
 * @param {Status} status @param {Rates | undefined} rates
 * @param {HistoryEntry[]} history Oldest first. @param {boolean} isCurrent
 */
export function renderOverview(status, rates, history, isCurrent) {
  /** @param {keyof Rates} name */
  const getRate = (name) => rates?.[name] ?? Number.NaN;
  const reachableCount = status.nodes.filter((node) => node.reachable).length;
  const isPartial = reachableCount < status.nodes.length;
  const coverage = `Traffic, storage and repair figures cover ${formatNumber(reachableCount)} of ${formatQuantity(status.nodes.length, "node")}.`;
  updateContent("coverage", ...(isPartial ? [new Text(`${coverage} Those of the others are unknown.`)] : []));
  renderTraffic(history, getRate, isPartial);
  renderStorage(status, isPartial);
  renderProgress(status, getRate, isCurrent, isPartial);
  renderHottest(status.totals.hottest_videos ?? []);
}

/** @param {HistoryEntry[]} history @param {(name: keyof Rates) => number} getRate @param {boolean} isPartial Sums are lower bounds. */
function renderTraffic(history, getRate, isPartial) {
  const latestTime = history.at(-1)?.time ?? 0;
  /** @param {keyof Rates} name @param {(value: number) => string} format */
  const formatRate = (name, format) => formatSum(getRate(name), format, isPartial && format !== formatDuration);
  /** @param {string} title @param {keyof Rates} name @param {(value: number) => string} format @param {string} unit @param {string} note */
  const createTile = (title, name, format, unit, note) =>
    createElement(
      "div",
      "card cold",
      createElement("h2", "muted", title),
      createElement("div", "figure", formatRate(name, format), createElement("small", "", ` ${unit}`)),
      createElement("div", "muted", note),
      createChart(
        history.map(({ time, total }) => ({ ageSeconds: (latestTime - time) / 1000, value: total[name] })),
        (value) => format(value) + (unit === "/s" ? unit : ""),
      ),
    );
  updateContent(
    "traffic",
    createTile("Reads", "reads", formatNumber, "/s", `${formatRate("failed_reads", formatNumber)}/s failed`),
    createTile(
      "Time to first chunk",
      "p99Seconds",
      formatDuration,
      "p99",
      `${formatDuration(getRate("medianSeconds"))} median, hot and cold reads`,
    ),
    createTile("Served", "served_bytes", formatBytes, "/s", `${formatRate("uploads", formatNumber)} uploads/s`),
    createTile("Cross-region traffic", "cross_region_sent_bytes", formatBytes, "/s", `${formatRate("rebuilds", formatNumber)} rebuilds/s`),
  );
}

/**
 * Leaves out the reserve and other programs' files, so an empty tier has an empty bar until no space is left.
 * @param {number} usedBytes @param {number} availableBytes
 */
function getUsedFraction(usedBytes, availableBytes) {
  return availableBytes > 0 ? usedBytes / (usedBytes + availableBytes) : 1;
}

/** @param {Node | string} label @param {number} usedBytes @param {number} availableBytes @param {"fast" | "capacity"} tier */
export function createSpaceMeter(label, usedBytes, availableBytes, tier, isPartial = false) {
  return createMeter(
    label,
    formatUsage(usedBytes, availableBytes, isPartial),
    getUsedFraction(usedBytes, availableBytes),
    tier === "fast" ? "fast" : "cold",
  );
}

/** @param {Report} report @param {boolean} isPartial */
export function createTierMeters(report, isPartial) {
  return [createTierMeter("Fast tier", report, "fast", isPartial), createTierMeter("Capacity tier", report, "capacity", isPartial)];
}

/** @param {string} label @param {Report} report @param {"fast" | "capacity"} tier @param {boolean} isPartial */
function createTierMeter(label, report, tier, isPartial) {
  return Number.isNaN(getTierFraction(report, tier))
    ? createMeter(label, "no working disk", Number.NaN, "unknown")
    : createSpaceMeter(label, report[`${tier}_bytes`], report[`${tier}_available_bytes`], tier, isPartial);
}

/** Returns NaN for a tier without a working disk. @param {Report} report @param {"fast" | "capacity"} tier */
export function getTierFraction(report, tier) {
  return report[`${tier}_limit_bytes`] > 0 ? getUsedFraction(report[`${tier}_bytes`], report[`${tier}_available_bytes`]) : Number.NaN;
}

/** @param {Status} status @returns {[string, string][]} */
function listCellFacts({ cells }) {
  if (!cells || cells.length < 2) return [];
  const [fullest] = cells.toSorted((left, right) => right.capacity_fill - left.capacity_fill);
  return [[`Fullest of ${cells.length} cells`, `cell ${fullest.index}, ${Math.round(100 * fullest.capacity_fill)}% of its capacity`]];
}

/** @param {Status} status */
function formatVersions(status) {
  const nodesByVersion = Map.groupBy(
    status.nodes.filter((node) => node.version),
    (node) => node.version,
  );
  return [...nodesByVersion]
    .map(([version, nodes]) => (nodesByVersion.size > 1 ? `${version} on ${formatNumber(nodes.length)}` : version))
    .join(", ");
}

/** @param {Status} status @param {boolean} isPartial */
function renderStorage(status, isPartial) {
  const ratio = status.storage_ratio > 0 ? `${status.storage_ratio.toFixed(2)}×` : "–";
  const formatCount = (/** @type {number} */ count) => formatSum(count, formatNumber, status.unassessed_groups > 0);
  updateContent(
    "storage",
    createElement("div", "figure", ratio, createElement("small", "", " stored per byte of video")),
    ...createTierMeters(status.totals, isPartial),
    createFacts([
      ["Videos", formatCount(status.videos)],
      ["Hot", formatCount(status.hot_videos)],
      ["Cold or promoted", formatCount(status.committed_videos)],
      ["Deleted", formatCount(status.deleted_videos)],
      ["Days until full", status.days_until_full === undefined ? "–" : formatNumber(Math.floor(status.days_until_full))],
      ...listCellFacts(status),
    ]),
  );
}

/** @param {Status} status @param {boolean} isCurrent */
function createLayoutMeter(status, isCurrent) {
  const label = "At target layout";
  if (!isCurrent || status.unassessed_groups > 0) return createMeter(label, "unknown", Number.NaN, "unknown");
  if (status.degraded_videos === 0) return createMeter(label, "all videos", 1, "healthy");
  const unreadableText = status.unreadable_videos > 0 ? `, ${formatNumber(status.unreadable_videos)} unreadable` : "";
  return createMeter(
    label,
    `${formatNumber(status.degraded_videos)} degraded${unreadableText}`,
    1 - status.degraded_videos / status.videos,
    "warning",
  );
}

/** @param {Status} status @param {(name: keyof Rates) => number} getRate @param {boolean} isCurrent @param {boolean} isPartial */
function renderProgress(status, getRate, isCurrent, isPartial) {
  const { totals, control_plane: controlPlane } = status;
  /** A counter's total would fall whenever a node restarts. @param {keyof Rates} name @param {string} unit */
  const formatRate = (name, unit) => `${formatSum(getRate(name), formatNumber, isPartial)} ${unit}/s`;
  /** @param {number} count @param {string} noun */
  const formatQueue = (count, noun) => formatSum(count, (value) => formatQuantity(value, noun), isPartial);
  updateContent(
    "progress",
    createLayoutMeter(status, isCurrent),
    createFacts([
      ["Repair queue", formatQueue(totals.repair_queue_records, "record")],
      ["Repair", formatRate("repaired_records", "records")],
      ["Demotion queue", `${formatQueue(totals.demotion_queue_replicas, "replica")}${status.demotion_paused ? " (paused)" : ""}`],
      ["Demotion", formatRate("demotions", "videos")],
      ["Promotion", `${formatRate("promotions", "videos")}, counted per region`],
      ["Slots moving", formatNumber(status.moving_slots)],
      ["Controllers", isCurrent ? `${controlPlane.reachable_count} of ${controlPlane.controllers.length} answer` : "unknown"],
      ["Version", formatVersions(status) || "unknown"],
    ]),
  );
}

/** @param {NonNullable<Report["hottest_videos"]>} videos Hottest first. */
function renderHottest(videos) {
  const meters = videos.slice(0, MAX_HOTTEST_VIDEOS).map(({ id, views_per_second: rate }) => {
    const link = createLink(`#/videos/${encodeURIComponent(id)}`, createElement("code", "", formatLabel(id)));
    return createMeter(link, `${formatNumber(rate)} views/s`, rate / videos[0].views_per_second, "fast");
  });
  updateContent("hottest", ...(meters.length > 0 ? meters : [createElement("p", "muted", "No replicated video is being watched.")]));
}

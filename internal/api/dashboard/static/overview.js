// The overview page, except for its health, regions and nodes.

import { createChart, createElement, createFacts, createLink, createMeter, updateContent } from "./dom.js";
import { formatBytes, formatDuration, formatLabel, formatNumber, formatQuantity, formatUsage } from "./format.js";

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
  renderStorage(status);
  renderProgress(status, getRate, isCurrent);
  renderHottest(status.totals.hottest_videos ?? []);
}

/** @param {HistoryEntry[]} history @param {(name: keyof Rates) => number} getRate @param {boolean} isPartial Sums are lower bounds. */
function renderTraffic(history, getRate, isPartial) {
  const latestTime = history.at(-1)?.time ?? 0;
  /** @param {keyof Rates} name @param {(value: number) => string} format */
  const formatRate = (name, format) => (isPartial && getRate(name) >= 0 && format !== formatDuration ? "≥ " : "") + format(getRate(name));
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

/** Counts whatever else fills the disks as used. NaN if unknown. @param {Report} report @param {"fast" | "capacity"} tier */
export function getUsedFraction(report, tier) {
  return 1 - (report[`${tier}_available_bytes`] ?? Number.NaN) / report[`${tier}_limit_bytes`];
}

/** @param {Report} report */
export function createTierMeters(report) {
  return [
    createMeter("Fast tier", formatUsage(report.fast_bytes, report.fast_available_bytes), getUsedFraction(report, "fast"), "fast"),
    createMeter(
      "Capacity tier",
      formatUsage(report.capacity_bytes, report.capacity_available_bytes),
      getUsedFraction(report, "capacity"),
      "cold",
    ),
  ];
}

/** @param {Status} status */
function renderStorage(status) {
  const ratio = status.storage_ratio > 0 ? `${status.storage_ratio.toFixed(2)}×` : "–";
  const formatCount = (/** @type {number} */ count) => (status.unassessed_groups > 0 ? "≥ " : "") + formatNumber(count);
  updateContent(
    "storage",
    createElement("div", "figure", ratio, createElement("small", "", " stored per byte of video")),
    ...createTierMeters(status.totals),
    createFacts([
      ["Videos", formatCount(status.videos)],
      ["Hot", formatCount(status.hot_videos)],
      ["Cold or promoted", formatCount(status.committed_videos)],
      ["Deleted", formatCount(status.deleted_videos)],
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

/** @param {Status} status @param {(name: keyof Rates) => number} getRate @param {boolean} isCurrent */
function renderProgress(status, getRate, isCurrent) {
  const { totals, control_plane: controlPlane } = status;
  /** @param {"demotions" | "promotions" | "repaired_records"} name */
  const formatCounter = (name) => `${formatNumber(totals[name])} · ${formatNumber(getRate(name))}/s`;
  updateContent(
    "progress",
    createLayoutMeter(status, isCurrent),
    createFacts([
      ["Repair queue", formatQuantity(totals.repair_queue_records, "record")],
      ["Repaired", formatCounter("repaired_records")],
      ["Demotion queue", `${formatQuantity(totals.demotion_queue_replicas, "replica")}${status.demotion_paused ? " (paused)" : ""}`],
      ["Demoted", formatCounter("demotions")],
      ["Promoted", formatCounter("promotions")],
      ["Slots moving", formatNumber(status.moving_slots)],
      ["Controllers", isCurrent ? `${controlPlane.reachable_count} of ${controlPlane.controllers.length} answer` : "unknown"],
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

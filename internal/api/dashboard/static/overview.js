// The overview page, except for its regions and nodes.

import { createElement, createFacts, createLink, createMeter, createSparkline, getElement, updateContent } from "./dom.js";
import { formatBytes, formatDuration, formatLabel, formatNumber, formatQuantity, formatUsage } from "./format.js";

/** @import { Rates, Report, Status } from "../types.js" */

const MAX_HOTTEST_VIDEOS = 6;

/** @param {Status} status @param {Rates[]} history The cluster's rates, oldest first. */
export function renderOverview(status, history) {
  /** @param {keyof Rates} name */
  const getRate = (name) => history.at(-1)?.[name] ?? Number.NaN;
  renderClusterHealth(status);
  renderTraffic(history, getRate);
  renderStorage(status);
  renderProgress(status, getRate);
  renderHottest(status.totals.hottest_videos ?? []);
}

/** @param {Status} status @returns {[colorClass: string, title: string, detail: string]} */
function describeClusterHealth(status) {
  if (status.unassessed_groups > 0) {
    const groups = formatQuantity(status.unassessed_groups, "group");
    return [
      "critical",
      "Unknown",
      `${status.reported_by} reaches too few holders of ${groups}. If it is cut off, open another node's dashboard.`,
    ];
  }
  if (status.at_risk_videos > 0) {
    return [
      "critical",
      "At risk",
      `${formatQuantity(status.at_risk_videos, "video")} would not survive the further loss of a region plus two machines.`,
    ];
  }
  if (status.degraded_videos > 0) {
    return ["warning", "Degraded", `${formatQuantity(status.degraded_videos, "video")} below the target layout. None is at risk.`];
  }
  return ["healthy", "Healthy", "No video is degraded or at risk."];
}

/** @param {Status} status */
function renderClusterHealth(status) {
  const [colorClass, title, detail] = describeClusterHealth(status);
  const unreachableCount = status.nodes.filter((node) => !node.reachable).length;
  const safeCount = status.nodes.filter((node) => node.reachable && node.safe_to_stop).length;
  const sentences = [detail];
  if (unreachableCount > 0) sentences.push(`${formatQuantity(unreachableCount, "node")} unreachable.`);
  if (safeCount === status.nodes.length - unreachableCount) sentences.push("Any one machine is safe to stop.");
  else sentences.push(safeCount === 0 ? "No node is safe to stop." : `Only some nodes (${formatNumber(safeCount)}) are safe to stop.`);
  if (!status.control_plane.has_quorum) sentences.push("The controllers have no quorum, so membership changes wait.");
  getElement("cluster-health").className = `cluster-health ${colorClass}`;
  updateContent("cluster-health", createElement("strong", "", title), new Text(sentences.join(" ")));
}

/** @param {Rates[]} history @param {(name: keyof Rates) => number} getRate */
function renderTraffic(history, getRate) {
  /** @param {string} title @param {keyof Rates} name @param {(value: number) => string} format @param {string} unit @param {string} note */
  const createTile = (title, name, format, unit, note) =>
    createElement(
      "div",
      "card cold",
      createElement("h2", "muted", title),
      createElement("div", "figure", format(getRate(name)), createElement("small", "", ` ${unit}`)),
      createElement("div", "muted", note),
      createSparkline(history.map((rates) => rates[name])),
    );
  updateContent(
    "traffic",
    createTile("Reads", "reads", formatNumber, "/s", `${formatNumber(getRate("failed_reads"))}/s failed`),
    createTile(
      "Time to first chunk",
      "p99Seconds",
      formatDuration,
      "p99",
      `${formatDuration(getRate("medianSeconds"))} median, hot and cold reads`,
    ),
    createTile("Served", "served_bytes", formatBytes, "/s", `${formatNumber(getRate("uploads"))} uploads/s`),
    createTile("Cross-region traffic", "cross_region_sent_bytes", formatBytes, "/s", `${formatNumber(getRate("rebuilds"))} rebuilds/s`),
  );
}

/** @param {Report} report */
export function createTierMeters(report) {
  return [
    createMeter("Fast tier", formatUsage(report.fast_bytes, report.fast_limit_bytes), report.fast_bytes / report.fast_limit_bytes, "fast"),
    createMeter(
      "Capacity tier",
      formatUsage(report.capacity_bytes, report.capacity_limit_bytes),
      report.capacity_bytes / report.capacity_limit_bytes,
      "cold",
    ),
  ];
}

/** @param {Status} status */
function renderStorage(status) {
  const ratio = status.storage_ratio > 0 ? `${status.storage_ratio.toFixed(2)}×` : "–";
  updateContent(
    "storage",
    createElement("div", "figure", ratio, createElement("small", "", " stored per byte of video")),
    ...createTierMeters(status.totals),
    createFacts([
      ["Videos", formatNumber(status.videos)],
      ["Hot", formatNumber(status.hot_videos)],
      ["Cold or promoted", formatNumber(status.committed_videos)],
      ["Deleted", formatNumber(status.deleted_videos)],
    ]),
  );
}

/** @param {Status} status @param {(name: keyof Rates) => number} getRate */
function renderProgress(status, getRate) {
  const { totals, control_plane: controlPlane } = status;
  const completeCount = status.videos - status.degraded_videos;
  const completeFraction = status.videos > 0 ? completeCount / status.videos : 1;
  const completeText = status.degraded_videos > 0 ? `${formatNumber(status.degraded_videos)} degraded` : "all videos";
  /** @param {"demotions" | "promotions" | "repaired_records"} name */
  const formatCounter = (name) => `${formatNumber(totals[name])} · ${formatNumber(getRate(name))}/s`;
  updateContent(
    "progress",
    createMeter("At target layout", completeText, completeFraction, status.degraded_videos > 0 ? "warning" : "healthy"),
    createFacts([
      ["Repair queue", formatQuantity(totals.repair_queue_records, "record")],
      ["Repaired", formatCounter("repaired_records")],
      ["Demotion queue", `${formatQuantity(totals.demotion_queue_replicas, "replica")}${status.demotion_paused ? " (paused)" : ""}`],
      ["Demoted", formatCounter("demotions")],
      ["Promoted", formatCounter("promotions")],
      ["Slots moving", formatNumber(status.moving_slots)],
      [
        "Controllers",
        `${controlPlane.reachable_count} of ${controlPlane.controllers.length}${controlPlane.has_quorum ? "" : ", no quorum"}`,
      ],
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

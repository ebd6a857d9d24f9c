// The regions, with one square per node, and the details of the selected node.

import { createElement, createFacts, getElement, updateContent } from "./dom.js";
import { formatBytes, formatDuration, formatNumber, formatQuantity } from "./format.js";
import { createTierMeters } from "./overview.js";

/** @import { NodeStatus, RegionStatus, Sample, Status } from "../types.js" */

const NEARLY_FULL_FRACTION = 0.9;
const MAX_LISTED_NODES = 4;
/** The squares of one region cover about this area, within these sizes. */
const GRID_AREA_PIXELS = 50_000;
const MIN_SQUARE_PIXELS = 8;
const MAX_SQUARE_PIXELS = 30;
/** The lightest shade of a measure stays visible. */
const MIN_LEVEL_PERCENT = 12;

/** @param {NodeStatus} node @returns {[colorClass: string, condition: string]} */
function describeHealth(node) {
  if (!node.reachable) return ["critical", "unreachable"];
  if (node.failed_volumes > 0) return ["warning", formatQuantity(node.failed_volumes, "failed volume")];
  if (node.fast_bytes > NEARLY_FULL_FRACTION * node.fast_limit_bytes) return ["warning", "fast tier over 90% full"];
  if (node.capacity_bytes > NEARLY_FULL_FRACTION * node.capacity_limit_bytes) return ["warning", "capacity tier over 90% full"];
  if (node.unready_groups > 0) return ["busy", "catching up"];
  if (node.repair_queue_records > 0) return ["busy", "repairing"];
  return node.state === "active" ? ["healthy", "healthy"] : ["busy", node.state];
}

/**
 * @typedef {object} Measure What shades the squares instead of health.
 * @property {string} colorClass
 * @property {string} maxLabel
 * @property {(node: NodeStatus) => number} getFraction
 */

/** @param {Sample | undefined} sample @returns {Measure | undefined} */
function getMeasure(sample) {
  switch (getElement("node-measure", HTMLSelectElement).value) {
    case "reads": {
      const maxRate = Math.max(0, ...[...(sample?.nodes.values() ?? [])].map((rates) => rates.reads));
      return {
        colorClass: "fast",
        maxLabel: `${formatNumber(maxRate)} reads/s`,
        getFraction: (node) => (sample?.nodes.get(node.name)?.reads ?? 0) / maxRate,
      };
    }
    case "fast":
      return { colorClass: "fast", maxLabel: "full", getFraction: (node) => node.fast_bytes / node.fast_limit_bytes };
    case "capacity":
      return { colorClass: "cold", maxLabel: "full", getFraction: (node) => node.capacity_bytes / node.capacity_limit_bytes };
    default:
      return undefined;
  }
}

/** @param {string} colorClass @param {number} [fraction] */
function createSquare(colorClass, fraction) {
  const square = createElement("span", `node ${colorClass}`);
  if (fraction !== undefined) {
    square.style.setProperty("--level", `${Math.round(MIN_LEVEL_PERCENT + (100 - MIN_LEVEL_PERCENT) * Math.min(fraction || 0, 1))}%`);
  }
  return square;
}

/** @param {Status} status @param {Sample | undefined} sample */
export function renderNodes(status, sample) {
  const measure = getMeasure(sample);
  const query = getElement("node-query", HTMLInputElement).value.trim().toLowerCase();
  const selected = query
    ? (status.nodes.find((node) => node.name.toLowerCase() === query) ??
      status.nodes.find((node) => node.name.toLowerCase().includes(query)))
    : undefined;
  const largestCount = Math.max(...status.regions.map((region) => region.nodes));
  const squarePixels = Math.max(MIN_SQUARE_PIXELS, Math.min(MAX_SQUARE_PIXELS, Math.floor(Math.sqrt(GRID_AREA_PIXELS / largestCount))));
  getElement("regions").style.setProperty("--size", `${squarePixels}px`);
  const regions = status.regions.map((region) => {
    const nodes = status.nodes.filter((node) => node.region === region.name);
    return createRegion(region, nodes, createGrid(nodes, measure, selected), sample);
  });
  updateContent("regions", ...regions);
  renderLegend(measure);
  if (selected) updateContent("node-detail", ...createNodeDetail(selected, sample));
  else updateContent("node-detail", ...(query ? [createElement("p", "muted", "No node has that name.")] : []));
}

/** @param {Measure | undefined} measure */
function renderLegend(measure) {
  /** @type {[Node, string][]} */
  const entries = measure
    ? [
        [createSquare(measure.colorClass, 0), "0"],
        [createSquare(measure.colorClass, 1), measure.maxLabel],
      ]
    : [
        [createSquare("healthy"), "healthy"],
        [createSquare("busy"), "repairing or draining"],
        [createSquare("warning"), "disk failed or full"],
      ];
  entries.push([createSquare("critical"), "unreachable"]);
  updateContent("legend", ...entries.flatMap(([square, label]) => [square, new Text(label)]));
}

/** @param {NodeStatus[]} nodes @param {Measure | undefined} measure @param {NodeStatus | undefined} selected */
function createGrid(nodes, measure, selected) {
  const squares = nodes.map((node) => {
    const [colorClass, condition] = describeHealth(node);
    const square = measure && node.reachable ? createSquare(measure.colorClass, measure.getFraction(node)) : createSquare(colorClass);
    square.title = `${node.name}: ${condition}`;
    square.dataset.node = node.name;
    square.classList.toggle("selected", node === selected);
    return square;
  });
  const grid = createElement("div", "nodes", ...squares);
  grid.ariaHidden = "true"; // The list below it and the search field serve a screen reader.
  return grid;
}

/** @param {RegionStatus} region @param {NodeStatus[]} nodes @param {Node} grid @param {Sample | undefined} sample */
function createRegion(region, nodes, grid, sample) {
  const rates = sample?.regions.get(region.name);
  const upText = `${formatNumber(region.reachable_nodes)} of ${formatQuantity(region.nodes, "node")} up`;
  /** @type {[string, string][]} */
  const facts = [
    ["Reads", `${formatNumber(rates?.reads ?? Number.NaN)}/s · p99 ${formatDuration(rates?.p99Seconds ?? Number.NaN)}`],
    ["Sent to other regions", `${formatBytes(rates?.cross_region_sent_bytes ?? Number.NaN)}/s`],
  ];
  for (const [label, colorClass] of [
    ["Unreachable", "critical"],
    ["Disk failed or full", "warning"],
  ]) {
    const names = nodes.filter((node) => describeHealth(node)[0] === colorClass).map((node) => node.name);
    const rest = names.length > MAX_LISTED_NODES ? ` and ${formatNumber(names.length - MAX_LISTED_NODES)} more` : "";
    if (names.length > 0) facts.push([label, names.slice(0, MAX_LISTED_NODES).join(", ") + rest]);
  }
  const upLabel = createElement("span", region.reachable_nodes < region.nodes ? "error" : "muted", upText);
  return createElement(
    "div",
    "",
    createElement("div", "row", createElement("h3", "", region.name), upLabel),
    grid,
    ...createTierMeters(region),
    createFacts(facts),
  );
}

/** @param {NodeStatus} node @param {Sample | undefined} sample */
function createNodeDetail(node, sample) {
  const [colorClass, condition] = describeHealth(node);
  const rates = sample?.nodes.get(node.name);
  const title = createElement("h3", "", `${node.name} `, createElement("span", `badge ${colorClass}`, condition));
  const identity = createFacts([
    ["Machine", `${node.machine} in ${node.region}`],
    ["State in the map", node.state],
    ["Safe to stop", node.safe_to_stop ? "yes" : "no"],
  ]);
  if (!node.reachable) return [title, identity];
  const activity = createFacts([
    ["Reads", `${formatNumber(rates?.reads ?? Number.NaN)}/s · p99 ${formatDuration(rates?.p99Seconds ?? Number.NaN)}`],
    ["Records", `${formatQuantity(node.replicas, "replica")}, ${formatQuantity(node.fragments, "fragment")}`],
    ["Queued", `${formatNumber(node.repair_queue_records)} for repair, ${formatNumber(node.demotion_queue_replicas)} for demotion`],
  ]);
  return [title, createElement("div", "columns three", identity, activity, createElement("div", "", ...createTierMeters(node)))];
}

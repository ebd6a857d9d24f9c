// The regions, with one square per node, and the details of the selected node.

import { createElement, createFacts, getElement, updateContent } from "./dom.js";
import { formatBytes, formatDuration, formatNumber, formatQuantity, formatSum } from "./format.js";
import { createSpaceMeter, createTierMeters, getTierFraction } from "./overview.js";

/** @import { Disk, Finding, NodeStatus, RegionStatus, Sample, Status } from "../types.js" */

const MAX_LISTED_NODES = 4;
/** The squares of one region cover about this area, within these sizes. */
const GRID_AREA_PIXELS = 50_000;
const MIN_SQUARE_PIXELS = 8;
const MAX_SQUARE_PIXELS = 30;
/** The lightest shade of a measure stays visible. */
const MIN_LEVEL_PERCENT = 12;

/** @typedef {(node: NodeStatus) => [colorClass: string, condition: string]} NodeDescriber */

/** A node's condition is the most severe finding that names it. @param {Status} status @param {boolean} isCurrent @returns {NodeDescriber} */
function createDescriber(status, isCurrent) {
  /** @type {Map<string, Finding>} */
  const findings = new Map(status.health.findings.toReversed().flatMap((finding) => (finding.nodes ?? []).map((name) => [name, finding])));
  return (node) => {
    const finding = findings.get(node.name);
    if (!isCurrent) return ["unknown", "Unknown"];
    if (!finding) return ["healthy", "Healthy"];
    if (finding.kind === "unreachable_regions") return ["unknown", finding.label];
    if (!node.reachable) return ["critical", finding.label];
    return [finding.verdict === "healthy" ? "busy" : "warning", finding.label];
  };
}

/**
 * @typedef {object} Measure What shades the squares instead of health.
 * @property {string} colorClass
 * @property {string} maxLabel
 * @property {(node: NodeStatus) => number} getFraction NaN if unknown.
 */

/** @param {Sample | undefined} sample @returns {Measure | undefined} */
function getMeasure(sample) {
  switch (getElement("node-measure", HTMLSelectElement).value) {
    case "reads": {
      const maxRate = Math.max(0, ...[...(sample?.nodes.values() ?? [])].map((rates) => rates.reads));
      return {
        colorClass: "fast",
        maxLabel: `${formatNumber(sample?.nodes.size ? maxRate : Number.NaN)} reads/s`,
        getFraction: (node) => (sample?.nodes.get(node.name)?.reads ?? Number.NaN) / (maxRate || 1),
      };
    }
    case "fast":
      return { colorClass: "fast", maxLabel: "full", getFraction: (node) => getTierFraction(node, "fast") };
    case "capacity":
      return { colorClass: "cold", maxLabel: "full", getFraction: (node) => getTierFraction(node, "capacity") };
    default:
      return undefined;
  }
}

/** @param {string} colorClass @param {number} [fraction] */
function createSquare(colorClass, fraction) {
  if (Number.isNaN(fraction)) return createElement("span", "node unknown");
  const square = createElement("span", `node ${colorClass}`);
  if (fraction !== undefined) {
    square.style.setProperty("--level", `${Math.round(MIN_LEVEL_PERCENT + (100 - MIN_LEVEL_PERCENT) * Math.min(fraction, 1))}%`);
  }
  return square;
}

/** @param {Status} status @param {Sample | undefined} sample @param {boolean} isCurrent */
export function renderNodes(status, sample, isCurrent) {
  const describeNode = createDescriber(status, isCurrent);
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
    const grid = createGrid(nodes, describeNode, measure, selected);
    return createElement(
      "div",
      "",
      createRegionTitle(region, isCurrent),
      grid,
      ...createRegionFigures(region, nodes, describeNode, sample),
    );
  });
  updateContent("regions", ...regions);
  renderLegend(measure);
  if (selected) updateContent("node-detail", ...createNodeDetail(selected, describeNode, status, sample, isCurrent));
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
        [createSquare("busy"), "notice"],
        [createSquare("warning"), "needs attention"],
      ];
  entries.push([createSquare("critical"), "unreachable"], [createSquare("unknown"), "unknown"]);
  updateContent("legend", ...entries.flatMap(([square, label]) => [square, new Text(label)]));
}

/** @param {NodeStatus[]} nodes @param {NodeDescriber} describeNode @param {Measure | undefined} measure @param {NodeStatus | undefined} selected */
function createGrid(nodes, describeNode, measure, selected) {
  const squares = nodes.map((node) => {
    const [colorClass, condition] = describeNode(node);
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

/** @param {RegionStatus} region @param {boolean} isCurrent */
function createRegionTitle(region, isCurrent) {
  const nodeCount = formatQuantity(region.nodes, "node");
  const isKnown = isCurrent && region.reachable_nodes > 0;
  const text = isKnown ? `${formatNumber(region.reachable_nodes)} of ${nodeCount} up` : `${nodeCount}, state unknown`;
  const label = createElement("span", isCurrent && region.reachable_nodes < region.nodes ? "error" : "muted", text);
  return createElement("div", "row", createElement("h3", "", region.name), label);
}

/** @param {RegionStatus} region @param {NodeStatus[]} nodes @param {NodeDescriber} describeNode @param {Sample | undefined} sample */
function createRegionFigures(region, nodes, describeNode, sample) {
  if (region.reachable_nodes === 0) {
    return [createFacts(["Fast tier", "Capacity tier", "Reads", "Sent to other regions"].map((label) => [label, "unknown"]))];
  }
  const rates = sample?.regions.get(region.name);
  const isPartial = region.reachable_nodes < region.nodes;
  const formatRate = (/** @type {number | undefined} */ rate, /** @type {(value: number) => string} */ format) =>
    formatSum(rate ?? Number.NaN, format, isPartial);
  /** @type {[string, string][]} */
  const facts = [
    ["Reads", `${formatRate(rates?.reads, formatNumber)}/s · p99 ${formatDuration(rates?.p99Seconds ?? Number.NaN)}`],
    ["Sent to other regions", `${formatRate(rates?.cross_region_sent_bytes, formatBytes)}/s`],
  ];
  const faultyNodes = nodes.filter((node) => ["critical", "warning"].includes(describeNode(node)[0]));
  for (const [condition, members] of Map.groupBy(faultyNodes, (node) => describeNode(node)[1])) {
    const names = members.slice(0, MAX_LISTED_NODES).map((node) => node.name);
    const rest = members.length > names.length ? ` and ${formatNumber(members.length - names.length)} more` : "";
    facts.push([condition, names.join(", ") + rest]);
  }
  return [...createTierMeters(region, isPartial), createFacts(facts)];
}

/** @param {NodeStatus} node @param {Status} status @param {boolean} isCurrent */
function describeStop(node, status, isCurrent) {
  if (!isCurrent) return "unknown";
  return node.safe_to_stop ? "yes" : `no: ${node.unsafe_to_stop_reason ?? status.health.unsafe_to_stop_reason}`;
}

/**
 * @param {NodeStatus} node @param {NodeDescriber} describeNode @param {Status} status
 * @param {Sample | undefined} sample @param {boolean} isCurrent
 */
function createNodeDetail(node, describeNode, status, sample, isCurrent) {
  const [colorClass, condition] = describeNode(node);
  const rates = sample?.nodes.get(node.name);
  const title = createElement("h3", "", `${node.name} `, createElement("span", `badge ${colorClass}`, condition));
  const identity = createFacts([
    ["Machine", `${node.machine} in ${node.region}, cell ${node.cell}`],
    ["State in the map", node.state],
    ["Safe to stop", describeStop(node, status, isCurrent)],
  ]);
  if (!node.reachable) return [title, identity];
  const activity = createFacts([
    ["Reads", `${formatNumber(rates?.reads ?? Number.NaN)}/s · p99 ${formatDuration(rates?.p99Seconds ?? Number.NaN)}`],
    ["Records", `${formatQuantity(node.replicas, "replica")}, ${formatQuantity(node.fragments, "fragment")}`],
    ["Queued", `${formatNumber(node.repair_queue_records)} for repair, ${formatNumber(node.demotion_queue_replicas)} for demotion`],
    ["Version", node.version ?? "unknown"],
  ]);
  const diskRows = (node.disks ?? []).map((disk) => createDiskRow(disk, isCurrent));
  return [title, createElement("div", "columns three", identity, activity, createElement("div", "disks", ...diskRows))];
}

/** @param {Disk} disk @param {boolean} isCurrent */
function createDiskBadge(disk, isCurrent) {
  if (!isCurrent) return createElement("span", "badge unknown", "unknown");
  const colorClass = disk.state === "healthy" ? "healthy" : disk.state === "failed" ? "critical" : "warning";
  return createElement("span", `badge ${colorClass}`, disk.state.replace("_", " "));
}

/** @param {Disk} disk @param {boolean} isCurrent */
function createDiskRow(disk, isCurrent) {
  const label = createElement("span", "", createDiskBadge(disk, isCurrent), `${disk.class} disk`);
  const figures =
    disk.limit_bytes > 0
      ? createSpaceMeter(label, disk.allocated_bytes, disk.available_bytes, disk.class)
      : createElement("div", "row", label);
  return createElement("div", "", figures, createElement("code", "muted", disk.directory), createElement("p", "error", disk.failure ?? ""));
}

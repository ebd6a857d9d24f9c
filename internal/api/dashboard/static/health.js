// The server's diagnosis, or the notice that replaces it when the status is not current.

import { createElement, createFacts, createLink, getElement, updateContent } from "./dom.js";
import { formatAge } from "./format.js";

/** @import { Health, NodeStatus, Snapshot, Status, Verdict } from "../types.js" */

const LINKS_PER_REGION = 2;

/** @type {Record<Verdict, [colorClass: string, title: string]>} */
const VERDICT_STYLES = {
  healthy: ["healthy", "Healthy"],
  degraded: ["warning", "Degraded"],
  at_risk: ["critical", "At risk"],
  unknown: ["critical", "Unknown"],
  unavailable: ["critical", "Unavailable"],
};

/** @param {Snapshot} snapshot */
export function renderConnection({ status, ageSeconds, staleReason }) {
  document.body.classList.toggle("stale", staleReason !== undefined);
  getElement("connection").textContent = status
    ? `As seen from ${status.reported_by} at map epoch ${status.epoch}, ${formatAge(ageSeconds)} ago`
    : "";
  getElement("stale-notice").hidden = staleReason === undefined;
  if (staleReason === undefined) return;
  updateContent("stale-reason", new Text(staleReason));
  updateContent("stale-age", new Text(status ? `The figures below are ${formatAge(ageSeconds)} old.` : ""));
  updateContent("stale-links", ...(status ? createDashboardLinks(status) : []));
}

/** @param {Status} status @param {boolean} isCurrent */
export function renderHealth(status, isCurrent) {
  if (!isCurrent) return updateContent("cluster-health");
  const { health } = status;
  const [colorClass, title] = VERDICT_STYLES[health.verdict];
  getElement("cluster-health").className = `cluster-health ${colorClass}`;
  updateContent(
    "cluster-health",
    createElement("p", "", createElement("strong", "", title), `${health.summary} Safe to stop: ${health.safe_to_stop}.`),
    ...(health.first_step ? [createElement("p", "", createElement("b", "", "First step: "), health.first_step)] : []),
    ...createFindings(health),
    ...(status.regions.some((region) => region.reachable_nodes === 0)
      ? [createElement("p", "links", ...createDashboardLinks(status))]
      : []),
  );
}

/** Leaves out the finding that is the summary. @param {Health} health */
function createFindings(health) {
  const findings = health.findings.filter((finding) => finding.summary !== health.summary);
  return findings.length > 0 ? [createFacts(findings.map((finding) => [finding.label, finding.summary]))] : [];
}

/** Links to the dashboards of other machines in every region, those that answered first. @param {Status} status */
function createDashboardLinks(status) {
  const ownMachine = status.nodes.find((node) => node.name === status.reported_by)?.machine;
  const links = status.regions.flatMap((region) =>
    status.nodes
      .filter((node) => node.region === region.name && node.machine !== ownMachine && /^https?:\/\//.test(node.admin_url ?? ""))
      .sort((left, right) => Number(right.reachable) - Number(left.reachable))
      .slice(0, LINKS_PER_REGION)
      .map(createDashboardLink),
  );
  return links.length > 0 ? [new Text("Ask another node:"), ...links] : [];
}

/** @param {NodeStatus} node */
function createDashboardLink(node) {
  return createLink(`${node.admin_url?.replace(/\/+$/, "")}/dashboard/${location.hash}`, node.name);
}

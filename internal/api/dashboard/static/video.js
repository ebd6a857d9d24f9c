// The page of one video: its player, its replicas and fragments, and its heat.

import { demoteVideo, fetchExplanation, promoteVideo, StatusError } from "./api.js";
import { createElement, createFacts, createLink, createMeter, getElement, updateContent } from "./dom.js";
import { formatBytes, formatDuration, formatError, formatLabel, formatNumber, formatQuantity } from "./format.js";

/** @import { ActionOutcome, Explanation, Location, Policy } from "../types.js" */

const REFRESH_MILLISECONDS = 2000;
const ID_LENGTH = 104;
const PRIVATE_TOKEN_LENGTH = 144;

/** @type {Record<string, string>} */
const TIER_DESCRIPTIONS = {
  hot: "replicas, and no committed stripe",
  promoted: "a committed stripe, and replicas where it is watched",
  cold: "fragments only",
};

/**
 * Shows a video until signal aborts.
 * @param {string} id @param {string} publicURL @param {string[]} regionNames In map order. @param {AbortSignal} signal
 */
export async function showVideo(id, publicURL, regionNames, signal) {
  const url = `${publicURL}/v1/videos/${encodeURIComponent(id)}`;
  const content = getElement("video-content");
  const errorOutput = getElement("video-error");
  content.hidden = true;
  errorOutput.textContent = "";
  getElement("video-title").textContent = formatLabel(id);
  attachPlayer(url, publicURL, signal);
  /** @type {ActionOutcome} */
  let outcome = { text: "" };
  const showOutcome = (/** @type {ActionOutcome} */ next) => {
    outcome = next;
    getElement("video-action").textContent = next.text;
  };
  showOutcome(outcome);
  attachActions(id, showOutcome, signal);
  while (!signal.aborted) {
    const earlierOutcome = outcome; // Only an explanation that was requested after an action can contradict it.
    const result = document.hidden ? undefined : await fetchExplanation(id).catch((/** @type {Error} */ error) => error);
    if (signal.aborted) return;
    if (result instanceof Error) {
      errorOutput.textContent = describeLookupError(id, result);
      updateContent("video-facts");
      updateContent("video-regions");
      if (result instanceof StatusError && result.status < 500) {
        content.hidden = true;
        getElement("player", HTMLVideoElement).pause();
        return;
      }
    } else if (result) {
      errorOutput.textContent = "";
      if (content.hidden) getElement("video-search", HTMLFormElement).reset();
      content.hidden = false;
      if (outcome === earlierOutcome && outcome.expectsReplicas === (result.replicas.length === 0)) showOutcome({ text: "" });
      renderFacts(result, url);
      updateContent("video-regions", ...regionNames.map((name) => createRegion(result, name)));
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MILLISECONDS));
  }
}

/** @param {string} id @param {Error} error */
function describeLookupError(id, error) {
  const status = error instanceof StatusError ? error.status : undefined;
  if (status === 410) return "This video is deleted.";
  if (status !== 404) return formatError(error);
  if (id.length === ID_LENGTH) return "This cluster has no video with that ID. It is mistyped, or belongs to another cluster.";
  if (id.length === PRIVATE_TOKEN_LENGTH) {
    return "That is the token of a private URL, which hides its video and cannot be looked up. Search for the video's ID.";
  }
  return `That is not a video ID or the URL of a video. An ID has ${ID_LENGTH} characters: check that you copied all of it.`;
}

/**
 * The player loads nothing until it is started, because a read changes the heat that the page shows.
 * @param {string} url @param {string} publicURL @param {AbortSignal} signal
 */
function attachPlayer(url, publicURL, signal) {
  const player = getElement("player", HTMLVideoElement);
  const errorOutput = getElement("player-error");
  errorOutput.textContent = "";
  const showError = () => {
    errorOutput.textContent = `This browser cannot decode the file, or cannot read it from ${publicURL}.`;
  };
  player.addEventListener("error", showError, { signal });
  player.src = url;
  signal.addEventListener("abort", () => {
    player.removeAttribute("src");
    player.load();
  });
}

/** @param {string} id @param {(outcome: ActionOutcome) => void} showOutcome @param {AbortSignal} signal */
function attachActions(id, showOutcome, signal) {
  for (const { name, change, pendingText } of [
    { name: "promote", change: promoteVideo, pendingText: "Promoting…" },
    { name: "demote", change: demoteVideo, pendingText: "Demoting…" },
  ]) {
    const button = getElement(name, HTMLButtonElement);
    const runChange = async () => {
      if (button.ariaDisabled) return;
      button.ariaDisabled = "true"; // The disabled property would remove the keyboard focus.
      showOutcome({ text: pendingText });
      const outcome = await change(id).catch((error) => ({ text: formatError(error) }));
      button.ariaDisabled = null;
      if (!signal.aborted) showOutcome(outcome);
    };
    button.addEventListener("click", runChange, { signal });
  }
}

/** Returns no content for a video that this node can read. @param {Explanation} video */
function createReadabilityNotice(video) {
  if (!video.unreadable_reason) return [];
  if (!video.isolated) return [createElement("strong", "", "Unreadable"), video.unreadable_reason];
  return [
    createElement("strong", "", "Unknown"),
    "This node reaches no other region, so it cannot read the video. The other regions may be serving it: ask a node there.",
  ];
}

/** @param {Explanation} video @returns {[string, string][]} */
function listPauseFacts(video) {
  return video.demotion_paused ? [["Demotion", "paused for the whole cluster"]] : [];
}

/** @param {Explanation} video @param {string} url */
function renderFacts(video, url) {
  const fragmentCount = new Set(video.fragments.map((fragment) => fragment.index)).size;
  const tier =
    video.tier === "hot" && video.replicas.length === 0
      ? createElement("span", "error", "unknown: no reachable node has its replica or commit marker")
      : createElement("span", "", createElement("span", `badge ${video.tier}`, video.tier), TIER_DESCRIPTIONS[video.tier]);
  updateContent(
    "video-facts",
    createElement("p", "cluster-health critical", ...createReadabilityNotice(video)),
    createFacts([
      ["Tier", tier],
      ...listPauseFacts(video),
      ["Size", formatBytes(video.size_bytes)],
      ["Replicas", formatNumber(video.replicas.length)],
      [
        "Fragments",
        fragmentCount > 0 ? `${fragmentCount} of ${video.total_fragments}; any ${video.data_fragments} rebuild the video` : "0",
      ],
      ["URL", createLink(url, createElement("code", "", url))],
    ]),
  );
}

/** @param {Explanation} video @param {string} name */
function createRegion(video, name) {
  /** @param {Location} location */
  const isInRegion = (location) => location.region === name;
  const replicas = video.replicas.filter(isInRegion).map((replica) => createElement("span", "badge fast", replica.node));
  const fragments = [
    ...video.fragments.map((fragment) => ({ ...fragment, colorClass: "cold", suffix: "" })),
    ...(video.unreachable_fragments ?? []).map((fragment) => ({ ...fragment, colorClass: "unknown", suffix: " unreachable" })),
    ...(video.missing_fragments ?? []).map((fragment) => ({ ...fragment, colorClass: "critical", suffix: " missing" })),
  ]
    .filter(isInRegion)
    .sort((left, right) => left.index - right.index)
    .map(({ index, node, colorClass, suffix }) =>
      createElement("span", `badge ${colorClass}`, createElement("b", "", `${index} `), node + suffix),
    );
  const unreachableCount = video.unreachable_holders?.filter(isInRegion).length ?? 0;
  const emptyText = unreachableCount > 0 ? `Unknown: no answer from ${formatQuantity(unreachableCount, "holder")}` : "None";
  const policy = video.regions.find((region) => region.region === name)?.policy;
  return createElement(
    "section",
    "card",
    createElement("h2", "", name),
    ...(policy ? createHeat(policy, replicas.length > 0) : [createElement("p", "error", "The region does not answer.")]),
    createElement("h3", "", "Replicas"),
    replicas.length > 0 ? createElement("div", "", ...replicas) : createElement("p", "muted", emptyText),
    createElement("h3", "", "Fragments"),
    fragments.length > 0 ? createElement("div", "fragments", ...fragments) : createElement("p", "muted", emptyText),
  );
}

/** @param {Policy} policy @param {boolean} hasReplica */
function createHeat(policy, hasReplica) {
  const threshold = hasReplica ? policy.release_threshold : policy.promotion_threshold;
  const heat = `Heat: ${formatNumber(policy.views_per_half_life)} views per ${formatDuration(policy.half_life_seconds)}`;
  const goal = `${hasReplica ? "release below" : "promote at"} ${formatNumber(threshold)}`;
  const reason = createElement("p", "row muted", policy.reason);
  // A promotion needs a count of views before its rate matters.
  const [viewCount, minCount] = [policy.decayed_views.at(-1) ?? 0, policy.min_promotion_views];
  if (!hasReplica && viewCount < minCount) {
    return [createMeter(`Heat: ${formatNumber(viewCount)} recent views`, `promote at ${minCount}`, viewCount / minCount, "fast"), reason];
  }
  return [createMeter(heat, goal, policy.views_per_half_life / threshold, "fast"), reason];
}

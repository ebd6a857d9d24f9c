// The admin API, and the token that it needs.

/** @import { ActionOutcome, DiscoveredNode, Explanation, PromotionResponse, Status } from "../types.js" */

const TOKEN_KEY = "coralreel.token";
const QUERY_TIMEOUT_MILLISECONDS = 30_000;
const CHANGE_TIMEOUT_MILLISECONDS = 120_000;

/** An error response, with the cause that the node named. */
export class StatusError extends Error {
  /** @param {number} status @param {string} body */
  constructor(status, body) {
    super(parseDetail(body) ?? `The node, or a proxy in front of it, answered with status ${status}.`);
    this.status = status;
  }
}

/** @param {string} body @returns {string | undefined} */
function parseDetail(body) {
  try {
    return JSON.parse(body).detail;
  } catch {
    return undefined; // A proxy's error page.
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** @param {string} token An empty one signs out. */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** @param {string} method @param {string} path @param {number} timeoutMilliseconds @param {object} [body] */
async function callAdmin(method, path, timeoutMilliseconds, body) {
  if (/[^ -~]/.test(getToken())) throw new StatusError(401, ""); // fetch refuses it as a header.
  const headers = { Authorization: `Bearer ${getToken()}` };
  const signal = AbortSignal.timeout(timeoutMilliseconds);
  let response;
  let text;
  try {
    // The URL is relative, so the page also works under a proxy's path prefix.
    response = await fetch(`../v1/${path}`, { method, headers, signal, body: body && JSON.stringify(body) });
    text = await response.text();
  } catch (cause) {
    const problem = signal.aborted ? `did not answer within ${timeoutMilliseconds / 1000} s` : "cannot be reached from this browser";
    throw new Error(`The node at ${location.host} ${problem}.`, { cause });
  }
  if (!response.ok) throw new StatusError(response.status, text);
  if (!response.headers.get("Content-Type")?.startsWith("application/json")) {
    throw new Error(`The answer from ${location.host} is not a node's. A proxy may need a new sign-in.`);
  }
  return JSON.parse(text);
}

/** @returns {Promise<DiscoveredNode>} */
export function fetchNode(timeoutMilliseconds = QUERY_TIMEOUT_MILLISECONDS) {
  return callAdmin("GET", "node", timeoutMilliseconds);
}

/** @param {number} maxAgeSeconds @returns {Promise<Status>} */
export function fetchStatus(maxAgeSeconds) {
  return callAdmin("GET", `status?max_age=${maxAgeSeconds}s`, QUERY_TIMEOUT_MILLISECONDS);
}

/** @param {string} id @returns {Promise<Explanation>} */
export function fetchExplanation(id) {
  return callAdmin("GET", `videos/${encodeURIComponent(id)}/explanation`, QUERY_TIMEOUT_MILLISECONDS);
}

/** @param {string} id @returns {Promise<ActionOutcome>} */
export async function demoteVideo(id) {
  await callAdmin("POST", `videos/${encodeURIComponent(id)}/demote`, CHANGE_TIMEOUT_MILLISECONDS);
  return { text: "Demoted. Reads may promote it again.", expectsReplicas: false };
}

/** @param {string} id @returns {Promise<ActionOutcome>} */
export async function promoteVideo(id) {
  /** @type {PromotionResponse} */
  const response = await callAdmin("POST", "promotions", CHANGE_TIMEOUT_MILLISECONDS, { ids: [id] });
  if (response.promoted_count > 0) return { text: "Promoted in every region for one half-life.", expectsReplicas: true };
  if (response.partly_promoted[id]) return { text: `Partly ${response.failures[id]}.`, expectsReplicas: true };
  return { text: `Not promoted: ${response.failures[id]}.` };
}

/**
 * Uploads through the public API. Unlike fetch, XMLHttpRequest reports the progress of a request body.
 * @param {string} publicURL @param {File} file @param {(fraction: number) => void} onProgress
 * @returns {Promise<string>} The ID, once the video is durable.
 */
export async function uploadVideo(publicURL, file, onProgress) {
  const request = new XMLHttpRequest();
  request.open("POST", `${publicURL}/v1/videos`);
  request.setRequestHeader("Authorization", `Bearer ${getToken()}`);
  request.upload.onprogress = (event) => onProgress(event.loaded / Math.max(event.total, 1));
  await new Promise((resolve) => {
    request.onloadend = resolve;
    request.send(file);
  });
  if (request.status === 0) throw new Error(`The upload to ${publicURL} broke off, or this browser cannot reach it.`);
  if (request.status !== 201) throw new StatusError(request.status, request.responseText);
  return JSON.parse(request.responseText).id;
}

// The admin API, and the token that it needs.

/** @import { DiscoveredNode, Explanation, PromotionResponse, Status } from "../types.js" */

const TOKEN_KEY = "coralreel.token";
const REQUEST_TIMEOUT_MILLISECONDS = 120_000;

/** An error response, with the cause that the node named. */
export class StatusError extends Error {
  /** @param {number} status @param {string} body */
  constructor(status, body) {
    super(parseDetail(body) ?? `The node answered with status ${status}.`);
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

/** @param {string} method @param {string} path @param {object} [body] */
async function callAdmin(method, path, body) {
  // The URL is relative, so the page also works under a proxy's path prefix.
  const response = await fetch(`../v1/${path}`, {
    method,
    headers: { Authorization: `Bearer ${getToken()}` },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
  });
  if (!response.ok) throw new StatusError(response.status, await response.text());
  return response.json();
}

/** @returns {Promise<DiscoveredNode>} */
export function fetchNode() {
  return callAdmin("GET", "node");
}

/** @param {number} maxAgeSeconds @returns {Promise<Status>} */
export function fetchStatus(maxAgeSeconds) {
  return callAdmin("GET", `status?max_age=${maxAgeSeconds}s`);
}

/** @param {string} id @returns {Promise<Explanation>} */
export function fetchExplanation(id) {
  return callAdmin("GET", `videos/${encodeURIComponent(id)}/explanation`);
}

/** @param {string} id */
export async function demoteVideo(id) {
  await callAdmin("POST", `videos/${encodeURIComponent(id)}/demote`);
}

/** @param {string} id */
export async function promoteVideo(id) {
  /** @type {PromotionResponse} */
  const response = await callAdmin("POST", "promotions", { ids: [id] });
  if (response.promoted_count === 0) throw new Error(response.failures[id]);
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

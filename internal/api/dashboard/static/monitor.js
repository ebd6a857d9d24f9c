// The latest status, and whether it is still current.

import { fetchNode, fetchStatus, StatusError } from "./api.js";
import { formatError } from "./format.js";

/** @import { Snapshot, Status } from "../types.js" */

/** A status calls every node, so the interval grows with the cluster: 10 s at 2,400 nodes. */
const MIN_POLL_SECONDS = 2;
const NODES_PER_POLL_SECOND = 240;
/** A collection waits for silent nodes, so its duration says nothing about the page's own node. A heartbeat does. */
const HEARTBEAT_MILLISECONDS = 1000;
const HEARTBEAT_TIMEOUT_MILLISECONDS = 2000;
/** Two attempts at silent nodes and their summaries, of 5 s each. */
const MAX_COLLECTION_SECONDS = 15;

/** @param {Status | undefined} status */
function getPollSeconds(status) {
  return Math.max(MIN_POLL_SECONDS, Math.ceil((status?.nodes.length ?? 0) / NODES_PER_POLL_SECOND));
}

/**
 * A status is current if no request has failed since it was requested, and the next one is not overdue.
 * Times are those of Date.now(), which also advances while the machine is suspended.
 * @param {{status: Status, requestedAt: number, receivedAt: number} | undefined} latest
 * @param {{reason: string, failedAt: number} | undefined} failure
 * @param {number} now
 * @returns {Snapshot}
 */
export function createSnapshot(latest, failure, now) {
  if (!latest) return { status: undefined, ageSeconds: Number.NaN, staleReason: failure?.reason };
  const { status } = latest;
  const ageSeconds = status.age_seconds + (now - latest.receivedAt) / 1000;
  if (failure && failure.failedAt >= latest.requestedAt) return { status, ageSeconds, staleReason: failure.reason };
  const isOverdue = ageSeconds > 2 * getPollSeconds(status) + MAX_COLLECTION_SECONDS;
  return { status, ageSeconds, staleReason: isOverdue ? "The next status has not arrived." : undefined };
}

/** @param {number} milliseconds */
function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** Polls while the tab is visible. */
export class StatusMonitor {
  /** @type {Parameters<typeof createSnapshot>[0]} */
  #latest;
  /** @type {Parameters<typeof createSnapshot>[1]} */
  #failure;
  #handleChange;
  #handleRefusal;

  /** @param {() => void} handleChange Called at least once a second. @param {() => void} handleRefusal Called if the token is refused. */
  constructor(handleChange, handleRefusal) {
    this.#handleChange = handleChange;
    this.#handleRefusal = handleRefusal;
  }

  start() {
    document.addEventListener("visibilitychange", this.#handleChange);
    setInterval(this.#handleChange, HEARTBEAT_MILLISECONDS);
    void this.#repeatRequest(() => fetchNode(HEARTBEAT_TIMEOUT_MILLISECONDS));
    void this.#repeatRequest(() => this.#refreshStatusIfDue());
  }

  getSnapshot() {
    return createSnapshot(this.#latest, this.#failure, Date.now());
  }

  async #refreshStatusIfDue() {
    const requestedAt = Date.now();
    const pollSeconds = getPollSeconds(this.#latest?.status);
    if (this.#latest && requestedAt - this.#latest.receivedAt < 1000 * pollSeconds && !this.getSnapshot().staleReason) return;
    const status = await fetchStatus(pollSeconds);
    this.#latest = { status, requestedAt, receivedAt: Date.now() };
    this.#handleChange();
  }

  /** @param {() => Promise<unknown>} sendRequest */
  async #repeatRequest(sendRequest) {
    for (;;) {
      try {
        if (!document.hidden) await sendRequest();
      } catch (error) {
        if (error instanceof StatusError && error.status === 401) return this.#handleRefusal();
        this.#failure = { reason: formatError(error), failedAt: Date.now() };
        this.#handleChange();
      }
      await sleep(HEARTBEAT_MILLISECONDS);
    }
  }
}

// Plays Coralreel videos in media elements, straight from the nodes. docs/player.md describes its use.

import { OriginHealth } from "./origins.js";
import { CLAIM_REQUEST, MEDIA_PATH, MEDIA_REQUEST, PROBE_KEY } from "./protocol.js";
import { raceWithTimeout, VideoSource } from "./source.js";
import { Video } from "./video.js";

export { ReadError } from "./request.js";

/** @import { MediaRequest } from "./protocol.js" */
/** @import { ReadError } from "./request.js" */

/** More prefetches would delay the video that plays, and occupy the browser's six connections to a node. */
const MAX_CONCURRENT_PREFETCHES = 2;
/** A worker whose installation has failed, or that lacks worker.js, never takes control of the page. */
const CONTROL_TIMEOUT_MS = 30_000;

/**
 * @typedef {object} PlayerOptions
 * @property {string | URL} workerURL worker.js, or a module that imports it. Its scope must include the page.
 * @property {string} [workerScope] By default, the directory of workerURL.
 * @property {number} [hedgeDelayMs] The least time without a byte before the next URL is requested too. Default: 250.
 * @property {number} [timeoutMs] The time without a byte after which a read is not retried. Default: 30000.
 */

/**
 * An element of `videos` in the response of POST /v1/play-urls.
 * @typedef {{urls?: string[], prefetch_bytes?: number, error?: string}} PlayURLs
 */

/**
 * @typedef {object} VideoHandle
 * @property {string} src The value for the `src` of a media element of this page.
 * @property {() => Promise<boolean>} prefetch Queues the download of prefetch_bytes, and reports whether they arrived.
 * @property {() => ReadError | undefined} getError The cause of the element's `error` event, if a read has failed.
 * @property {() => void} close Aborts the video's requests, and frees its memory.
 */

/**
 * Registers the service worker, and returns once it relays the requests of the page.
 * @param {PlayerOptions} options
 * @returns {Promise<Player>}
 */
export async function createPlayer({ workerURL, workerScope, hedgeDelayMs = 250, timeoutMs = 30_000 }) {
  const container = navigator.serviceWorker;
  if (container === undefined) {
    throw new Error("service workers are unavailable: serve the page over HTTPS or from localhost");
  }
  const { scope } = await container.register(workerURL, { type: "module", scope: workerScope });
  if (!location.href.startsWith(scope)) {
    throw new Error(`the service worker's scope=${scope} does not include the page: set workerScope`);
  }
  await raceWithTimeout([waitForControl(container)], CONTROL_TIMEOUT_MS, new AbortController().signal);
  if ((await (await fetch(location.origin + MEDIA_PATH + PROBE_KEY)).text()) !== PROBE_KEY) {
    throw new Error("the page's service worker does not import worker.js: a former version stays active until the site's tabs are closed");
  }
  return new Player(new OriginHealth(hedgeDelayMs), timeoutMs);
}

/** @param {ServiceWorkerContainer} container */
async function waitForControl(container) {
  const { active } = await container.ready;
  // A page has no controller at its first visit and after a forced reload.
  if (container.controller !== active) {
    await new Promise((resolve) => {
      container.addEventListener("controllerchange", resolve, { once: true });
      active?.postMessage(CLAIM_REQUEST);
    });
  }
}

/** @type {Map<string, Video>} The open videos of all players of the page, by key. */
const videos = new Map();

/** Player opens the videos of a page. They share what it observes of the nodes, and its queue of prefetches. */
export class Player {
  #health;
  #timeoutMs;
  /** @type {Array<() => Promise<void>>} */
  #queuedPrefetches = [];
  #runningPrefetchCount = 0;

  /**
   * Use createPlayer instead.
   * @param {OriginHealth} health
   * @param {number} timeoutMs
   */
  constructor(health, timeoutMs) {
    this.#health = health;
    this.#timeoutMs = timeoutMs;
    navigator.serviceWorker.addEventListener("message", handleWorkerMessage);
    navigator.serviceWorker.startMessages();
  }

  /**
   * Returns a handle, and sends no request. It throws if playURLs has no URLs.
   * @param {PlayURLs} playURLs
   * @param {{refreshURLs?: () => Promise<string[]>}} [options] refreshURLs is called when all URLs have failed or expired.
   * @returns {VideoHandle}
   */
  openVideo(playURLs, { refreshURLs } = {}) {
    if (playURLs.error !== undefined) {
      throw new Error(`the video has no play URLs: ${playURLs.error}`);
    }
    const source = new VideoSource(playURLs.urls ?? [], { health: this.#health, timeoutMs: this.#timeoutMs, refreshURLs });
    const video = new Video(source, playURLs.prefetch_bytes ?? 0);
    const key = crypto.randomUUID();
    videos.set(key, video);
    return {
      src: location.origin + MEDIA_PATH + key,
      prefetch: () =>
        new Promise((resolve) => {
          this.#queuedPrefetches.push(async () => resolve(await video.prefetch()));
          this.#runPrefetches();
        }),
      getError: () => video.error,
      close: () => {
        videos.delete(key);
        video.close();
      },
    };
  }

  async #runPrefetches() {
    if (this.#runningPrefetchCount < MAX_CONCURRENT_PREFETCHES) {
      this.#runningPrefetchCount++;
      while (this.#queuedPrefetches.length > 0) {
        await this.#queuedPrefetches.shift()?.();
      }
      this.#runningPrefetchCount--;
    }
  }
}

/** @param {MessageEvent<MediaRequest | undefined>} event */
async function handleWorkerMessage({ data: request, ports: [port] }) {
  if (request?.type !== MEDIA_REQUEST) {
    return;
  }
  const abortController = new AbortController();
  port.onmessage = () => abortController.abort();
  const notFoundReplies = [{ type: "header", status: 404, headers: {} }, { type: "end" }];
  for await (const reply of videos.get(request.key)?.serveRequest(request.range, abortController.signal) ?? notFoundReplies) {
    port.postMessage(reply);
  }
  port.close();
}

import { RangeRequest, ReadError } from "./request.js";

/** @import { OriginHealth } from "./origins.js" */
/** @import { VideoMetadata } from "./request.js" */

/** A node answers the start of a view within 5 s. If no URL has answered by then, all are requested again. */
const RESPONSE_TIMEOUT_MS = 6000;
const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 3000;

/**
 * @typedef {object} SourceOptions
 * @property {OriginHealth} health
 * @property {number} timeoutMs No further retry starts after this time without a byte.
 * @property {(() => Promise<string[]>) | undefined} refreshURLs
 */

/** @typedef {{request: RangeRequest, result: Uint8Array | ReadError}} RequestResult */

/** VideoSource reads ranges of one video from whichever of its URLs delivers the next byte first. */
export class VideoSource {
  /** @type {VideoMetadata | undefined} It is set before the first chunk is returned, and never changes. */
  metadata;
  #urls;
  #options;

  /**
   * @param {string[]} urls
   * @param {SourceOptions} options
   */
  constructor(urls, options) {
    this.#urls = validateURLs(urls);
    this.#options = options;
  }

  /**
   * Yields exactly the bytes from startOffset up to endOffset or the end of the video, or throws.
   * @param {number} startOffset
   * @param {number} endOffset
   * @param {AbortSignal} signal
   * @returns {AsyncGenerator<Uint8Array>}
   */
  async *readRange(startOffset, endOffset, signal) {
    /** @type {RangeRequest | undefined} */
    let request;
    try {
      let offset = startOffset;
      do {
        const next = await this.#readChunkWithRetries(request, offset, endOffset, signal);
        request = next.request;
        offset += next.chunk.length;
        yield next.chunk;
      } while (offset < Math.min(endOffset, this.metadata?.sizeBytes ?? Infinity));
      request.finish();
      request = undefined;
    } finally {
      request?.abort();
    }
  }

  /**
   * @param {RangeRequest | undefined} currentRequest
   * @param {number} offset
   * @param {number} endOffset
   * @param {AbortSignal} signal
   */
  async #readChunkWithRetries(currentRequest, offset, endOffset, signal) {
    const { timeoutMs, refreshURLs } = this.#options;
    const deadline = performance.now() + timeoutMs;
    for (let retryCount = 0; ; retryCount++) {
      /** @type {ReadError[]} */
      const errors = [];
      const next = await this.#raceURLs(retryCount === 0 ? currentRequest : undefined, offset, endOffset, errors, signal);
      if (next !== undefined) {
        return next;
      }
      const isExpired = errors.every((error) => error.status === 401);
      if (performance.now() >= deadline || (isExpired && refreshURLs === undefined)) {
        const causes = errors.map((error) => error.message).join("; ");
        throw new ReadError(`no URL delivers offset=${offset}: ${causes}`, { status: errors.at(-1)?.status });
      }
      const backoffMs = Math.max(INITIAL_BACKOFF_MS * 2 ** retryCount, ...errors.map((error) => error.retryAfterMs));
      await raceWithTimeout([], Math.min(backoffMs, MAX_BACKOFF_MS) * (1 + Math.random() / 2), signal);
      if (refreshURLs !== undefined) {
        // If the application's server fails too, the nodes of the previous URLs may still recover.
        const refresh = (async () => validateURLs(await refreshURLs()))().catch(() => undefined);
        this.#urls = (await raceWithTimeout([refresh], RESPONSE_TIMEOUT_MS, signal)) ?? this.#urls;
      }
    }
  }

  /**
   * Returns the first bytes at offset that any URL delivers, or appends the failure of each URL to errors.
   * It requests one more URL after each failure and each hedge delay, and aborts all requests but the one that it returns.
   * @param {RangeRequest | undefined} currentRequest It has delivered the bytes before offset.
   * @param {number} offset
   * @param {number} endOffset
   * @param {ReadError[]} errors
   * @param {AbortSignal} signal
   */
  async #raceURLs(currentRequest, offset, endOffset, errors, signal) {
    const { health } = this.#options;
    const remainingURLs = health.orderURLs(this.#urls).filter((url) => url !== currentRequest?.url);
    /** @type {Map<RangeRequest, Promise<RequestResult>>} */
    const pending = new Map();
    const addRequest = (/** @type {RangeRequest} */ request) =>
      pending.set(
        request,
        request.readChunk().then((result) => ({ request, result })),
      );
    const requestNextURL = () => {
      const url = remainingURLs.shift();
      if (url !== undefined) {
        addRequest(new RangeRequest(url, offset, endOffset, (metadata) => this.#acceptMetadata(metadata)));
      }
    };
    signal.throwIfAborted();
    currentRequest === undefined ? requestNextURL() : addRequest(currentRequest);
    try {
      for (; pending.size > 0; requestNextURL()) {
        const canHedge = remainingURLs.length > 0;
        const next = await raceWithTimeout(pending.values(), canHedge ? health.getHedgeDelayMs() : RESPONSE_TIMEOUT_MS, signal);
        if (next?.result instanceof Uint8Array) {
          this.#recordWinner(next.request, pending.keys());
          pending.delete(next.request);
          return { request: next.request, chunk: next.result };
        }
        if (next?.result.isPermanent) {
          throw next.result;
        }
        if (next !== undefined) {
          next.request.abort();
          pending.delete(next.request);
          errors.push(next.result);
          if (next.result.status !== 401) {
            health.recordFailure(next.request.url);
          }
        } else if (!canHedge) {
          errors.push(new ReadError(`requestCount=${pending.size} had no response within timeoutMs=${RESPONSE_TIMEOUT_MS}`));
          break;
        }
      }
      return undefined;
    } finally {
      for (const request of pending.keys()) {
        request.abort();
      }
    }
  }

  /**
   * @param {RangeRequest} winner
   * @param {Iterable<RangeRequest>} requests In the order of their start.
   */
  #recordWinner(winner, requests) {
    const { health } = this.#options;
    for (const request of requests) {
      if (request === winner) {
        break;
      }
      health.recordFailure(request.url);
    }
    if (!winner.hasDelivered) {
      winner.hasDelivered = true;
      health.recordResponse(winner.url, performance.now() - winner.startTime);
      // The view stays on this node, which has the video in memory now.
      this.#urls = [winner.url, ...this.#urls.filter((url) => url !== winner.url)];
    }
  }

  /** @param {VideoMetadata} metadata */
  #acceptMetadata(metadata) {
    this.metadata ??= metadata;
    const { sizeBytes, entityTag } = this.metadata;
    if (metadata.sizeBytes !== sizeBytes || metadata.entityTag !== entityTag) {
      throw new ReadError(
        `the response is of another video: sizeBytes=${metadata.sizeBytes} ETag=${metadata.entityTag}, expected ${sizeBytes} and ${entityTag}`,
      );
    }
  }
}

/**
 * @param {unknown} urls
 * @returns {string[]}
 */
function validateURLs(urls) {
  if (!Array.isArray(urls) || urls.length === 0 || !urls.every((url) => /^https?:\/\//i.test(url) && URL.canParse(url))) {
    throw new TypeError("urls must be a non-empty array of absolute HTTP URLs, as POST /v1/play-urls returns");
  }
  return [...urls];
}

/**
 * Returns the first result of promises, or undefined after timeoutMs. It rejects once signal is aborted.
 * @template T
 * @param {Iterable<Promise<T>>} promises
 * @param {number} timeoutMs
 * @param {AbortSignal} signal
 * @returns {Promise<T | undefined>}
 */
export async function raceWithTimeout(promises, timeoutMs, signal) {
  signal.throwIfAborted();
  let cleanUp = () => {};
  /** @type {Promise<undefined>} */
  const timeout = new Promise((resolve, reject) => {
    const timer = setTimeout(() => resolve(undefined), timeoutMs);
    const handleAbort = () => reject(signal.reason);
    signal.addEventListener("abort", handleAbort);
    cleanUp = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", handleAbort);
    };
  });
  try {
    return await Promise.race([...promises, timeout]);
  } finally {
    cleanUp();
  }
}

/** An origin that has failed, or lost to a hedge, is tried last for this long. */
const AVOIDANCE_MS = 10_000;
const LATENCY_SMOOTHING_FACTOR = 0.25;
const HEDGE_LATENCY_MULTIPLE = 2;
const MAX_HEDGE_DELAY_MS = 2000;

/** OriginHealth is what the videos of one page have observed of the nodes and of the viewer's link. */
export class OriginHealth {
  #minHedgeDelayMs;
  #smoothedLatencyMs = 0;
  /** @type {Map<string, number>} The time of the last failure, by origin. */
  #failureTimes = new Map();

  /** @param {number} minHedgeDelayMs */
  constructor(minHedgeDelayMs) {
    this.#minHedgeDelayMs = minHedgeDelayMs;
  }

  /** Returns the time without a byte after which the next URL is requested too. It grows on a link with long round trips. */
  getHedgeDelayMs() {
    return Math.max(this.#minHedgeDelayMs, Math.min(HEDGE_LATENCY_MULTIPLE * this.#smoothedLatencyMs, MAX_HEDGE_DELAY_MS));
  }

  /**
   * @param {string} url
   * @param {number} latencyMs The time from the request to its first byte.
   */
  recordResponse(url, latencyMs) {
    this.#failureTimes.delete(new URL(url).origin);
    this.#smoothedLatencyMs += LATENCY_SMOOTHING_FACTOR * (latencyMs - this.#smoothedLatencyMs);
  }

  /** @param {string} url */
  recordFailure(url) {
    this.#failureTimes.set(new URL(url).origin, performance.now());
  }

  /**
   * Returns urls in their order, except that those of recently failed origins come last, the latest failure at the end.
   * @param {readonly string[]} urls
   */
  orderURLs(urls) {
    for (const [origin, failureTime] of this.#failureTimes) {
      if (performance.now() - failureTime > AVOIDANCE_MS) {
        this.#failureTimes.delete(origin);
      }
    }
    const getFailureTime = (/** @type {string} */ url) => this.#failureTimes.get(new URL(url).origin) ?? -1;
    return [...urls].sort((left, right) => getFailureTime(left) - getFailureTime(right));
  }
}

/** @typedef {{sizeBytes: number, contentType: string, entityTag: string | null}} VideoMetadata */

/** ReadError is a failure to read a video. Its message has no URL, because that is the video's credential. */
export class ReadError extends Error {
  /**
   * @param {string} message
   * @param {{status?: number, retryAfterMs?: number, cause?: unknown}} [details]
   */
  constructor(message, { status = 0, retryAfterMs = 0, cause } = {}) {
    super(message, { cause });
    this.name = "ReadError";
    /** The HTTP status, or 0 without one. */
    this.status = status;
    this.retryAfterMs = retryAfterMs;
  }

  /** Whether every node would give the same answer: the video is unknown, deleted or blocked, or ends before the range. */
  get isPermanent() {
    return [404, 410, 416, 451].includes(this.status);
  }
}

/** RangeRequest is one HTTP request for the bytes from startOffset up to, and not including, endOffset. */
export class RangeRequest {
  startTime = performance.now();
  hasDelivered = false;
  #abortController = new AbortController();
  #chunks;

  /**
   * @param {string} url
   * @param {number} startOffset
   * @param {number} endOffset
   * @param {(metadata: VideoMetadata) => void} acceptMetadata Throws if the response is of another video.
   */
  constructor(url, startOffset, endOffset, acceptMetadata) {
    this.url = url;
    this.#chunks = fetchRange(url, startOffset, endOffset, acceptMetadata, this.#abortController.signal);
  }

  /**
   * Returns the next bytes, or the error. It never rejects.
   * @returns {Promise<Uint8Array | ReadError>}
   */
  async readChunk() {
    const prefix = `read origin=${new URL(this.url).origin}`;
    try {
      const { value: chunk } = await this.#chunks.next();
      return chunk ?? new ReadError(`${prefix}: the response ended before its range`);
    } catch (cause) {
      return new ReadError(`${prefix}: ${cause instanceof Error ? cause.message : cause}`, cause instanceof ReadError ? cause : { cause });
    }
  }

  /** Waits for the end of a response whose bytes have all been read, so that the browser keeps its connection. */
  finish() {
    this.readChunk().then(() => this.abort());
  }

  abort() {
    this.#abortController.abort();
  }
}

/**
 * @param {string} url
 * @param {number} startOffset
 * @param {number} endOffset
 * @param {(metadata: VideoMetadata) => void} acceptMetadata
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<Uint8Array, undefined>}
 */
async function* fetchRange(url, startOffset, endOffset, acceptMetadata, signal) {
  // Any other request field would need a CORS preflight for each URL.
  const range = `bytes=${startOffset}-${endOffset - 1}`;
  const { status, headers, body } = await fetch(url, { headers: { Range: range }, credentials: "omit", signal });
  if (status !== 206 || body === null) {
    throw new ReadError(`status=${status}, expected 206`, { status, retryAfterMs: 1000 * Number(headers.get("Retry-After")) || 0 });
  }
  const contentRange = headers.get("Content-Range");
  const sizeBytes = Number(contentRange?.match(/\/(\d+)$/)?.[1]);
  const responseEndOffset = Math.min(endOffset, sizeBytes);
  if (contentRange !== `bytes ${startOffset}-${responseEndOffset - 1}/${sizeBytes}`) {
    throw new ReadError(`contentRange=${contentRange} does not answer range=${range}`);
  }
  acceptMetadata({ sizeBytes, contentType: headers.get("Content-Type") ?? "application/octet-stream", entityTag: headers.get("ETag") });
  const reader = body.getReader();
  for (let result = await reader.read(); !result.done; result = await reader.read()) {
    yield result.value;
  }
}

import { ReadError } from "./request.js";

/** @import { MediaReply } from "./protocol.js" */
/** @import { VideoSource } from "./source.js" */

/**
 * A response ends at a multiple of this, and the media element then requests the rest. So a paused video holds none of
 * the browser's six connections to a node, no connection is closed for a full buffer, and a CDN sees whole slices.
 */
export const RANGE_BYTES = 1 << 20;

/** Prefetch downloads the start of a video into memory. It can be read while it downloads. */
class Prefetch {
  /** @type {Uint8Array[]} */
  #chunks = [];
  #progress = new EventTarget();
  #isRunning = true;
  /** The bytes before this offset have arrived, or are being downloaded. */
  endOffset;

  /**
   * @param {VideoSource} source
   * @param {number} endOffset
   * @param {AbortSignal} signal
   */
  constructor(source, endOffset, signal) {
    this.endOffset = endOffset;
    /** It never rejects. After a failure, playback requests the missing bytes itself. */
    this.completion = this.#download(source, signal);
  }

  /**
   * @param {VideoSource} source
   * @param {AbortSignal} signal
   */
  async #download(source, signal) {
    let receivedBytes = 0;
    try {
      for await (const chunk of source.readRange(0, this.endOffset, signal)) {
        this.#chunks.push(chunk);
        receivedBytes += chunk.length;
        this.#progress.dispatchEvent(new Event("progress"));
      }
      return true;
    } catch {
      return false;
    } finally {
      this.#isRunning = false;
      this.endOffset = receivedBytes;
      this.#progress.dispatchEvent(new Event("progress"));
    }
  }

  /**
   * Yields the bytes from startOffset up to endOffset, or fewer if the download ends before that.
   * @param {number} startOffset
   * @param {number} endOffset
   */
  async *readRange(startOffset, endOffset) {
    for (let index = 0, offset = 0; offset < endOffset; index++) {
      while (index === this.#chunks.length) {
        if (!this.#isRunning) {
          return;
        }
        await new Promise((resolve) => this.#progress.addEventListener("progress", resolve, { once: true }));
      }
      const chunk = this.#chunks[index];
      if (offset + chunk.length > startOffset) {
        yield chunk.subarray(Math.max(0, startOffset - offset), endOffset - offset);
      }
      offset += chunk.length;
    }
  }
}

/** Video answers the requests of a media element from the prefetched bytes and the play URLs of one video. */
export class Video {
  #source;
  #prefetchBytes;
  #abortController = new AbortController();
  /** @type {Prefetch | undefined} */
  #prefetch;
  #isStarted = false;
  /** @type {ReadError | undefined} The cause of the media element's error, if a read has failed. */
  error;

  /**
   * @param {VideoSource} source
   * @param {number} prefetchBytes
   */
  constructor(source, prefetchBytes) {
    this.#source = source;
    this.#prefetchBytes = prefetchBytes;
  }

  /**
   * Downloads the first prefetchBytes once, unless playback has requested them, and returns whether they are in memory.
   * @returns {Promise<boolean>}
   */
  async prefetch() {
    if (!this.#isStarted && this.#prefetchBytes > 0) {
      this.#prefetch ??= new Prefetch(this.#source, this.#prefetchBytes, this.#abortController.signal);
    }
    return this.#prefetch?.completion ?? false;
  }

  /** Aborts all requests, and frees the prefetched bytes. */
  close() {
    this.#abortController.abort();
    this.#prefetch = undefined;
  }

  /**
   * Yields the response to a request with the Range field rangeField, which may cover only the start of that range.
   * @param {string | null} rangeField
   * @param {AbortSignal} requestSignal
   * @returns {AsyncGenerator<MediaReply>}
   */
  async *serveRequest(rangeField, requestSignal) {
    const bounds = /^bytes=(\d+)-(\d*)$/.exec(rangeField ?? "bytes=0-");
    if (bounds === null) {
      yield { type: "error", message: `range=${rangeField} is not of the form bytes=FIRST-[LAST]` };
      return;
    }
    const startOffset = Number(bounds[1]);
    const prefetchEndOffset = this.#prefetch?.endOffset ?? 0;
    const blockEndOffset = startOffset < prefetchEndOffset ? prefetchEndOffset : startOffset - (startOffset % RANGE_BYTES) + RANGE_BYTES;
    const endOffset = Math.min(blockEndOffset, bounds[2] === "" ? Infinity : Number(bounds[2]) + 1);
    let hasHeader = false;
    this.#isStarted = true;
    try {
      for await (const bytes of this.#readRange(startOffset, endOffset, AbortSignal.any([requestSignal, this.#abortController.signal]))) {
        if (!hasHeader) {
          hasHeader = true;
          yield this.#buildHeader(startOffset, endOffset);
        }
        yield { type: "chunk", bytes };
      }
      this.error = undefined;
      yield { type: "end" };
    } catch (error) {
      if (error instanceof ReadError) {
        this.error = error;
      }
      if (error instanceof ReadError && !hasHeader) {
        // A media element repeats a request after a network error, but fails at once after an error status.
        yield { type: "header", status: error.status >= 400 ? error.status : 502, headers: {} };
        yield { type: "end" };
      } else {
        yield { type: "error", message: String(error) };
      }
    }
  }

  /**
   * @param {number} startOffset
   * @param {number} endOffset
   * @param {AbortSignal} signal
   */
  async *#readRange(startOffset, endOffset, signal) {
    let offset = startOffset;
    if (this.#prefetch !== undefined && offset < this.#prefetch.endOffset) {
      for await (const chunk of this.#prefetch.readRange(startOffset, endOffset)) {
        offset += chunk.length;
        yield chunk;
      }
    }
    if (offset === startOffset || offset < Math.min(endOffset, this.#source.metadata?.sizeBytes ?? Infinity)) {
      yield* this.#source.readRange(offset, endOffset, signal);
    }
  }

  /**
   * @param {number} startOffset
   * @param {number} endOffset
   * @returns {MediaReply}
   */
  #buildHeader(startOffset, endOffset) {
    const { sizeBytes, contentType } = /** @type {NonNullable<VideoSource["metadata"]>} */ (this.#source.metadata);
    const responseEndOffset = Math.min(endOffset, sizeBytes);
    const headers = {
      "Accept-Ranges": "bytes",
      "Content-Length": String(responseEndOffset - startOffset),
      "Content-Range": `bytes ${startOffset}-${responseEndOffset - 1}/${sizeBytes}`,
      "Content-Type": contentType,
      "X-Content-Type-Options": "nosniff",
    };
    return { type: "header", status: 206, headers };
  }
}

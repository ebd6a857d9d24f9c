import { Download } from "./download.js";
import { ReadError } from "./request.js";

/** @import { MediaReply } from "./protocol.js" */
/** @import { VideoSource } from "./source.js" */

/**
 * A response ends at a multiple of this, and the media element then requests the rest. So a paused video holds none of
 * the browser's six connections to a node, no connection is closed for a full buffer, and a CDN sees whole slices.
 */
export const RANGE_BYTES = 1 << 20;

/**
 * A slow link would be idle for a round trip between two ranges. So once a range has taken SLOW_RANGE_MS, the next one is
 * requested when OVERLAP_BYTES remain. A faster link needs no second connection, and no bytes that the element may not request.
 */
const SLOW_RANGE_MS = 400;
const OVERLAP_BYTES = 256 << 10;

/** @param {number} offset */
const getRangeEndOffset = (offset) => offset - (offset % RANGE_BYTES) + RANGE_BYTES;

/** Video answers the requests of a media element from the prefetched bytes and the play URLs of one video. */
export class Video {
  #source;
  #prefetchBytes;
  #abortController = new AbortController();
  /** @type {Download | undefined} */
  #prefetch;
  /** @type {Download | undefined} */
  #readAhead;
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
      this.#prefetch ??= new Download(this.#source, 0, this.#prefetchBytes);
    }
    return this.#prefetch?.completion ?? false;
  }

  /** Aborts all requests, and frees the prefetched bytes. */
  close() {
    this.#abortController.abort();
    this.#prefetch?.abort();
    this.#readAhead?.abort();
    this.#prefetch = this.#readAhead = undefined;
    this.#prefetchBytes = 0;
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
    const readAhead = this.#takeReadAhead(startOffset);
    const download = this.#prefetch?.includesOffset(startOffset) ? this.#prefetch : readAhead;
    const endOffset = Math.min(download?.endOffset ?? getRangeEndOffset(startOffset), bounds[2] === "" ? Infinity : Number(bounds[2]) + 1);
    const signal = AbortSignal.any([requestSignal, this.#abortController.signal]);
    const abortReadAhead = () => readAhead?.abort();
    signal.addEventListener("abort", abortReadAhead);
    const startTime = performance.now();
    let offset = startOffset;
    this.#isStarted = true;
    try {
      for await (const bytes of this.#readRange(download, startOffset, endOffset, signal)) {
        if (offset === startOffset) {
          yield this.#buildHeader(startOffset, endOffset);
        }
        offset += bytes.length;
        if (bounds[2] === "" && endOffset - offset <= OVERLAP_BYTES && performance.now() - startTime >= SLOW_RANGE_MS && !signal.aborted) {
          this.#startReadAhead(endOffset);
        }
        yield { type: "chunk", bytes };
      }
      this.error = undefined;
      yield { type: "end" };
    } catch (error) {
      if (error instanceof ReadError) {
        this.error = error;
      }
      if (error instanceof ReadError && offset === startOffset) {
        // A media element repeats a request after a network error, but fails at once after an error status.
        yield { type: "header", status: error.status >= 400 ? error.status : 502, headers: {} };
        yield { type: "end" };
      } else {
        yield { type: "error", message: String(error) };
      }
    } finally {
      // A listener keeps a signal of AbortSignal.any alive until the video is closed, and with it the bytes of readAhead.
      signal.removeEventListener("abort", abortReadAhead);
      abortReadAhead();
    }
  }

  /** @param {number} offset */
  #startReadAhead(offset) {
    if (offset < (this.#source.metadata?.sizeBytes ?? 0)) {
      this.#readAhead ??= new Download(this.#source, offset, getRangeEndOffset(offset));
    }
  }

  /**
   * Returns the download that has read ahead if it includes offset, and otherwise aborts it.
   * @param {number} offset
   */
  #takeReadAhead(offset) {
    const download = this.#readAhead;
    this.#readAhead = undefined;
    if (download?.includesOffset(offset)) {
      return download;
    }
    download?.abort();
    return undefined;
  }

  /**
   * @param {Download | undefined} download It includes startOffset.
   * @param {number} startOffset
   * @param {number} endOffset
   * @param {AbortSignal} signal
   */
  async *#readRange(download, startOffset, endOffset, signal) {
    let offset = startOffset;
    if (download !== undefined) {
      for await (const chunk of download.readRange(startOffset, endOffset)) {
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

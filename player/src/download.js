/** @import { VideoSource } from "./source.js" */

/** Download reads a range of a video into memory, before a media element requests it. It can be read while it runs. */
export class Download {
  /** @type {Uint8Array[]} */
  #chunks = [];
  #progress = new EventTarget();
  #abortController = new AbortController();
  #isRunning = true;

  /**
   * @param {VideoSource} source
   * @param {number} startOffset
   * @param {number} endOffset
   */
  constructor(source, startOffset, endOffset) {
    this.startOffset = startOffset;
    /** The bytes before this offset have arrived, or are being downloaded. */
    this.endOffset = endOffset;
    /** Whether all bytes have arrived. It never rejects: after a failure, playback requests the missing bytes itself. */
    this.completion = this.#receiveChunks(source);
  }

  /** @param {VideoSource} source */
  async #receiveChunks(source) {
    let offset = this.startOffset;
    try {
      for await (const chunk of source.readRange(offset, this.endOffset, this.#abortController.signal)) {
        this.#chunks.push(chunk);
        offset += chunk.length;
        this.#progress.dispatchEvent(new Event("progress"));
      }
      return true;
    } catch {
      return false;
    } finally {
      this.#isRunning = false;
      this.endOffset = offset;
      this.#progress.dispatchEvent(new Event("progress"));
    }
  }

  /** @param {number} offset */
  includesOffset(offset) {
    return this.startOffset <= offset && offset < this.endOffset;
  }

  abort() {
    this.#abortController.abort();
  }

  /**
   * Yields the bytes from startOffset up to endOffset, or fewer if the download ends before that.
   * @param {number} startOffset
   * @param {number} endOffset
   */
  async *readRange(startOffset, endOffset) {
    for (let index = 0, offset = this.startOffset; offset < endOffset; index++) {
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

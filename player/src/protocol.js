// The messages between the service worker and the page. A media element requests MEDIA_PATH + KEY from the page's origin.
// The worker posts a MediaRequest with a MessagePort to that page, which answers on the port with one "header",
// any number of "chunk" messages, and "end" or "error". Any message from the worker on the port cancels the request.

export const MEDIA_PATH = "/.coralreel/media/";
/** The worker itself answers MEDIA_PATH + PROBE_KEY, with that key as the body. */
export const PROBE_KEY = "coralreel-probe";
export const MEDIA_REQUEST = "coralreel-media-request";
/** Asks the worker to control a page that was loaded without it. */
export const CLAIM_REQUEST = "coralreel-claim-request";

/** @typedef {{type: typeof MEDIA_REQUEST, key: string, range: string | null}} MediaRequest */

/**
 * @typedef {{type: "header", status: number, headers: Record<string, string>}
 *   | {type: "chunk", bytes: Uint8Array}
 *   | {type: "end"}
 *   | {type: "error", message: string}} MediaReply
 */

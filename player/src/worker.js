// The service worker relays the requests of media elements to their page, which has the URLs and the prefetched bytes.
// It has no state, so the browser may stop it at any time. It ignores all other requests, so another worker can import it.

import { CLAIM_REQUEST, MEDIA_PATH, MEDIA_REQUEST, PROBE_KEY } from "./protocol.js";

/** @import { MediaReply, MediaRequest } from "./protocol.js" */

const scope = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));

scope.addEventListener("message", (event) => {
  if (event.data === CLAIM_REQUEST) {
    event.waitUntil(scope.clients.claim());
  }
});

scope.addEventListener("fetch", (event) => {
  const prefix = scope.location.origin + MEDIA_PATH;
  if (event.request.url.startsWith(prefix)) {
    const key = event.request.url.slice(prefix.length);
    event.respondWith(key === PROBE_KEY ? new Response(key) : relayRequest(event, key));
  }
});

/**
 * @param {FetchEvent} event
 * @param {string} key
 * @returns {Promise<Response>}
 */
async function relayRequest(event, key) {
  const page = await scope.clients.get(event.clientId);
  if (page === undefined) {
    return new Response(null, { status: 404 });
  }
  const { port1: port, port2: pagePort } = new MessageChannel();
  /** @type {MediaRequest} */
  const request = { type: MEDIA_REQUEST, key, range: event.request.headers.get("Range") };
  page.postMessage(request, [pagePort]);
  return new Promise((resolve) => {
    const body = new ReadableStream({
      start(controller) {
        port.onmessage = (/** @type {MessageEvent<MediaReply>} */ { data: reply }) => {
          if (reply.type === "header") {
            resolve(new Response(body, { status: reply.status, headers: reply.headers }));
          } else if (reply.type === "chunk") {
            controller.enqueue(reply.bytes);
          } else if (reply.type === "end") {
            port.close();
            controller.close();
          } else {
            port.close();
            controller.error(new Error(reply.message));
            resolve(Response.error());
          }
        };
      },
      cancel() {
        port.postMessage(null);
        port.close();
      },
    });
  });
}

// The server of the example feed. It has the token and the video IDs, and gives the page only private URLs that expire.
//
// Usage: CORALREEL_ENDPOINT=URL[,URL...] CORALREEL_TOKEN=TOKEN [PORT=8080] node server.js ID...
// For nodes with certificates of the cluster's CA, also set NODE_EXTRA_CA_CERTS.

import { randomUUID } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { extname } from "node:path";

const PAGE_SIZE = 10;
const EXPIRY_SECONDS = 900;
const NODE_TIMEOUT_MS = 1000;
/** @type {Record<string, string>} */
const CONTENT_TYPES = { ".html": "text/html; charset=utf-8", ".js": "text/javascript", ".css": "text/css" };

const endpoints = (process.env.CORALREEL_ENDPOINT ?? "").split(/[\s,]+/).filter((endpoint) => endpoint !== "");
const token = process.env.CORALREEL_TOKEN?.trim();
const videoIDs = process.argv.slice(2);
if (endpoints.length === 0 || !token || videoIDs.length === 0) {
  console.error("usage: CORALREEL_ENDPOINT=URL[,URL...] CORALREEL_TOKEN=TOKEN [PORT=8080] node server.js ID...");
  process.exit(2);
}

const filePaths = ["index.html", "feed.js", "feed.css"].map((name) => `/example/${name}`);
filePaths.push(...readdirSync(new URL("../src", import.meta.url)).map((name) => `/src/${name}`));

/**
 * Asks the endpoints in turn, beginning with the last one that answered.
 * @param {string[]} ids
 * @param {string} viewer
 */
async function fetchPlayURLs(ids, viewer) {
  const failures = [];
  for (const endpoint of [...endpoints]) {
    try {
      const response = await fetch(new URL("/v1/play-urls", endpoint), {
        method: "POST",
        headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
        body: JSON.stringify({ ids, viewer, expires_in_seconds: EXPIRY_SECONDS }),
        signal: AbortSignal.timeout(NODE_TIMEOUT_MS),
      });
      if (!response.ok) {
        throw new Error(`status=${response.status} body=${await response.text()}`);
      }
      const { videos } = /** @type {{videos: Array<{urls?: string[], prefetch_bytes?: number}>}} */ (await response.json());
      endpoints.unshift(...endpoints.splice(endpoints.indexOf(endpoint), 1));
      // The ID would read the video after the URLs have expired, and the text of an error may quote it.
      return videos.map(({ urls, prefetch_bytes }) => (urls ? { urls, prefetch_bytes } : { error: "the video ID is invalid" }));
    } catch (error) {
      failures.push(`endpoint=${endpoint}: ${error}`);
    }
  }
  throw new Error(`get play URLs: ${failures.join("; ")}`);
}

/**
 * Answers GET /feed?start=INDEX. A real application authenticates the viewer here, and selects that viewer's videos.
 * @param {URL} url
 * @param {import("node:http").IncomingMessage} request
 * @param {import("node:http").ServerResponse} response
 */
async function serveFeed(url, request, response) {
  const startText = url.searchParams.get("start") ?? "0";
  if (!/^\d{1,9}$/.test(startText)) {
    response.writeHead(400).end("start must be a non-negative integer");
    return;
  }
  const viewer = request.headers.cookie?.match(/\bviewer=([\w-]{36})/)?.[1] ?? randomUUID();
  const ids = videoIDs.slice(Number(startText), Number(startText) + PAGE_SIZE);
  const videos = ids.length === 0 ? [] : await fetchPlayURLs(ids, viewer);
  response.writeHead(200, { "Content-Type": "application/json", "Set-Cookie": `viewer=${viewer}; HttpOnly; SameSite=Strict` });
  response.end(JSON.stringify({ videos, video_count: videoIDs.length }));
}

const server = createServer(async (request, response) => {
  response.setHeader("Cache-Control", "no-store");
  try {
    const url = new URL(request.url ?? "/", "http://localhost");
    const path = url.pathname === "/" ? "/example/index.html" : url.pathname;
    if (path === "/feed") {
      await serveFeed(url, request, response);
    } else if (filePaths.includes(path)) {
      const contents = readFileSync(new URL(`..${path}`, import.meta.url));
      // Service-Worker-Allowed lets /src/worker.js control a page outside /src/.
      response.writeHead(200, { "Content-Type": CONTENT_TYPES[extname(path)], "Service-Worker-Allowed": "/" }).end(contents);
    } else {
      response.writeHead(404).end();
    }
  } catch (error) {
    console.error(String(error));
    response.writeHead(502).end("the feed is unavailable");
  }
});

server.listen(Number(process.env.PORT ?? 8080), "127.0.0.1", () => {
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  console.log(`http://127.0.0.1:${port}/`);
});

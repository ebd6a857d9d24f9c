import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { OriginHealth } from "./src/origins.js";
import { VideoSource } from "./src/source.js";
import { RANGE_BYTES, Video } from "./src/video.js";

const PREFETCH_BYTES = 256 << 10;
const NO_HEDGE_MS = 600_000;
const { signal } = new AbortController();

function createRandom(seed) {
  let state = seed;
  return (limit) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return Math.floor((state / 2 ** 32) * limit);
  };
}

const content = Buffer.alloc(2 * RANGE_BYTES + 12_345).map(createRandom(1).bind(null, 256));

// startNode serves content. getFault returns the fault of the next request, if any.
async function startNode(t, getFault = () => ({})) {
  const node = { ranges: [], openResponseCount: 0 };
  const server = createServer((request, response) => {
    node.ranges.push(request.headers.range);
    node.openResponseCount++;
    response.on("close", () => node.openResponseCount--);
    const { status, hangAfterBytes, closeAfterBytes, shiftBytes = 0, entityTag = '"tag"', isSilent } = getFault();
    const [first, requestedLast] = request.headers.range.match(/\d+/g).map((text) => Number(text) + shiftBytes);
    const body = content.subarray(first, requestedLast + 1);
    if (status !== undefined || body.length === 0) {
      response.writeHead(status ?? 416).end();
    } else if (!isSilent) {
      const contentRange = `bytes ${first}-${first + body.length - 1}/${content.length}`;
      response.writeHead(206, {
        "Content-Range": contentRange,
        "Content-Length": body.length,
        "Content-Type": "video/mp4",
        ETag: entityTag,
      });
      if ((hangAfterBytes ?? closeAfterBytes ?? Infinity) >= body.length) {
        response.end(body);
      } else {
        response.write(body.subarray(0, hangAfterBytes ?? closeAfterBytes), () => closeAfterBytes !== undefined && response.socket?.end());
      }
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  node.url = `http://127.0.0.1:${server.address().port}/v1/videos/secret-id`;
  return node;
}

function openVideo(nodes, { hedgeDelayMs = NO_HEDGE_MS, health = new OriginHealth(hedgeDelayMs), timeoutMs = 60_000, refreshURLs } = {}) {
  const urls = nodes.map((node) => node.url);
  return new Video(new VideoSource(urls, { health, timeoutMs, refreshURLs }), PREFETCH_BYTES);
}

async function requestRange(video, range) {
  const replies = [];
  for await (const reply of video.serveRequest(range, signal)) {
    replies.push(reply);
  }
  const body = Buffer.concat(replies.filter((reply) => reply.type === "chunk").map((reply) => reply.bytes));
  return { ...replies[0], body, lastType: replies.at(-1).type };
}

// checkPlayback requests the rest of the video after each response, as a media element does.
async function checkPlayback(video, startOffset = 0) {
  for (let offset = startOffset; offset < content.length; ) {
    const { status, headers, body, lastType } = await requestRange(video, `bytes=${offset}-`);
    assert.deepEqual([status, lastType], [206, "end"], video.error?.message);
    assert.equal(headers["Content-Range"], `bytes ${offset}-${offset + body.length - 1}/${content.length}`);
    assert.ok(body.equals(content.subarray(offset, offset + body.length)), `wrong bytes at offset=${offset}`);
    offset += body.length;
  }
}

async function waitUntil(isSatisfied) {
  for (const deadline = Date.now() + 60_000; !isSatisfied(); await new Promise((resolve) => setTimeout(resolve, 5))) {
    assert.ok(Date.now() < deadline, `timeout: ${isSatisfied}`);
  }
}

for (const isComplete of [true, false]) {
  test(`playback uses the prefetched bytes, isComplete=${isComplete}`, async (t) => {
    const nodes = [await startNode(t), await startNode(t)];
    const video = openVideo(nodes);
    const completion = video.prefetch();
    if (isComplete) {
      assert.equal(await completion, true);
    }
    await checkPlayback(video);
    assert.deepEqual((await requestRange(video, "bytes=1000-99999")).body, content.subarray(1000, 100_000));
    assert.deepEqual(nodes[0].ranges, ["bytes=0-262143", "bytes=262144-1048575", "bytes=1048576-2097151", "bytes=2097152-3145727"]);
    assert.deepEqual(nodes[1].ranges, []);
  });
}

test("a slow range overlaps with the next one, which a seek aborts", async (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const node = await startNode(t, () => {
    nowMs += 1000;
    return { isSilent: node.ranges.length === 2 };
  });
  const video = openVideo([node]);
  await requestRange(video, "bytes=0-");
  await waitUntil(() => node.ranges.length === 2);
  await checkPlayback(video, 5);
  assert.deepEqual(node.ranges, [
    "bytes=0-1048575",
    "bytes=1048576-2097151",
    "bytes=5-1048575",
    "bytes=1048576-2097151",
    "bytes=2097152-3145727",
  ]);
  await waitUntil(() => node.openResponseCount === 0);
});

test("an open video keeps no range that it has read ahead and served", async (t) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc");
  let nowMs = 0;
  t.mock.method(performance, "now", () => (nowMs += 1000)); // Every range is slow enough to read ahead.
  const video = openVideo([await startNode(t)]);
  const servedChunks = [];
  for (let count = 0; count < 4; count++) {
    await requestRange(video, "bytes=0-");
    for await (const { bytes } of video.serveRequest(`bytes=${RANGE_BYTES}-`, signal)) {
      servedChunks.push({ sizeBytes: bytes?.length ?? 0, buffer: bytes && new WeakRef(bytes.buffer) });
    }
  }
  await waitUntil(() => {
    performance.now.mock.resetCalls(); // Their stack traces refer to the downloads.
    collectGarbage();
    return servedChunks.reduce((sum, { sizeBytes, buffer }) => sum + (buffer?.deref() ? sizeBytes : 0), 0) < RANGE_BYTES;
  });
  video.close();
});

test("a closed video prefetches nothing", async (t) => {
  const video = openVideo([await startNode(t)]);
  video.close();
  assert.equal(await video.prefetch(), false);
});

test("playback requests the bytes that a failed prefetch lacks", async (t) => {
  const faults = [{ closeAfterBytes: 1000 }];
  const video = openVideo([await startNode(t, () => faults.shift() ?? {})], { timeoutMs: 0 });
  const completion = video.prefetch();
  await checkPlayback(video);
  assert.equal(await completion, false);
});

test("a hung response continues on the next URL at the same offset, and is aborted", async (t) => {
  const first = await startNode(t, () => ({ hangAfterBytes: 1000 }));
  const second = await startNode(t, () => ({ isSilent: second.ranges.at(-1).startsWith("bytes=0-") }));
  await checkPlayback(openVideo([first, second], { hedgeDelayMs: 20 }));
  assert.ok(second.ranges.includes("bytes=1000-1048575"), `ranges=${second.ranges}`);
  await waitUntil(() => first.openResponseCount === 0);
});

test("a start is hedged past two silent nodes", async (t) => {
  const startSilentNode = () => startNode(t, () => ({ isSilent: true }));
  await checkPlayback(openVideo([await startSilentNode(), await startSilentNode(), await startNode(t)], { hedgeDelayMs: 20 }));
});

test("other videos avoid a node that has failed", async (t) => {
  const nodes = [await startNode(t, () => ({ status: 503 })), await startNode(t)];
  const health = new OriginHealth(NO_HEDGE_MS);
  t.mock.method(performance, "now", () => 1);
  await checkPlayback(openVideo(nodes, { health }));
  await checkPlayback(openVideo(nodes, { health }));
  assert.equal(nodes[0].ranges.length, 1);
  performance.now.mock.mockImplementation(() => 20_000);
  await checkPlayback(openVideo(nodes, { health }));
  assert.equal(nodes[0].ranges.length, 2);
});

test("the hedge delay follows the latency of the link", () => {
  const health = new OriginHealth(250);
  for (const [latencyMs, expectedDelayMs] of [
    [400, 800],
    [5000, 2000],
    [10, 250],
  ]) {
    for (let count = 0; count < 100; count++) {
      health.recordResponse("https://node.example/", latencyMs);
    }
    assert.equal(Math.round(health.getHedgeDelayMs()), expectedDelayMs);
  }
});

for (const status of [404, 410, 451]) {
  test(`status=${status} ends the read without a retry`, async (t) => {
    const nodes = [await startNode(t, () => ({ status })), await startNode(t)];
    const video = openVideo(nodes);
    assert.equal((await requestRange(video, "bytes=0-")).status, status);
    assert.deepEqual([video.error.isPermanent, nodes[1].ranges], [true, []]);
  });
}

test("expired URLs are refreshed, also after a failed refresh", async (t) => {
  const [expired, current] = [await startNode(t, () => ({ status: 401 })), await startNode(t)];
  assert.equal((await requestRange(openVideo([expired]), "bytes=0-")).status, 401);
  const results = [() => Promise.reject(new Error("status=502")), () => [], () => [current.url]];
  await checkPlayback(openVideo([expired], { refreshURLs: () => results.shift()() }));
});

test("the error after timeoutMs names each cause, and no URL", async (t) => {
  const video = openVideo([await startNode(t, () => ({ status: 503 })), await startNode(t, () => ({ status: 200 }))], { timeoutMs: 0 });
  assert.equal((await requestRange(video, "bytes=0-")).status, 502);
  assert.match(video.error.message, /offset=0.*status=503.*status=200/);
  assert.doesNotMatch(video.error.message, /secret-id/);
});

test("the bytes of another video are refused", async (t) => {
  const faults = [{}, { status: 503 }];
  const video = openVideo([await startNode(t, () => faults.shift()), await startNode(t, () => ({ entityTag: '"other"' }))], {
    timeoutMs: 0,
  });
  assert.equal((await requestRange(video, "bytes=0-9")).body.length, 10);
  assert.equal((await requestRange(video, "bytes=10-")).body.length, 0);
  assert.match(video.error.message, /another video/);
});

test("close aborts the requests in progress", async (t) => {
  const node = await startNode(t, () => ({ isSilent: true }));
  const video = openVideo([node]);
  const results = Promise.all([video.prefetch(), requestRange(video, `bytes=${RANGE_BYTES}-`)]);
  await waitUntil(() => node.openResponseCount >= 2);
  video.close();
  const [isPrefetched, { lastType }] = await results;
  assert.deepEqual([isPrefetched, lastType, video.error], [false, "error", undefined]);
  await waitUntil(() => node.openResponseCount === 0);
});

test("invalid URLs are refused", () => {
  for (const urls of [undefined, [], ["/v1/private/relative"], "https://node.example/", ["javascript:0"], ["https://"]]) {
    assert.throws(() => new VideoSource(urls, {}), /absolute HTTP URLs/);
  }
});

test("every byte is right under random faults", async (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => (nowMs += 100)); // Some ranges are slow enough to read ahead.
  for (let seed = 1; seed <= 20; seed++) {
    const drawInteger = createRandom(seed);
    const drawFault = () =>
      [{}, { status: 503 }, { shiftBytes: 1 }, { closeAfterBytes: drawInteger(RANGE_BYTES) }, { hangAfterBytes: drawInteger(RANGE_BYTES) }][
        drawInteger(5)
      ];
    const nodes = [await startNode(t, drawFault), await startNode(t, drawFault), await startNode(t)];
    const video = openVideo(nodes, {
      health: Object.assign(new OriginHealth(0), { getHedgeDelayMs: () => 1 + drawInteger(20) }),
      timeoutMs: Infinity,
    });
    video.prefetch();
    await checkPlayback(video, drawInteger(2) * drawInteger(content.length));
  }
});

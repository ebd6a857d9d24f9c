// Runs in a page of the example's origin, for player_test.go. It observes the module only through fetch and the video elements.
(async () => {
  const { createPlayer } = await import("/src/player.js");
  const player = await createPlayer({ workerURL: "/src/worker.js", workerScope: "/", timeoutMs: 600_000 });
  const playURLs = [];
  for (let page; playURLs.length < (page?.video_count ?? 1); playURLs.push(...page.videos)) {
    page = await (await fetch(`/feed?start=${playURLs.length}`)).json();
  }

  const requests = [];
  let gate = Promise.withResolvers();
  gate.resolve();
  const sendRequest = window.fetch;
  window.fetch = async (url, options) => {
    if (!url.startsWith(location.origin)) {
      await gate.promise;
      requests.push({ url, range: options.headers.Range });
    }
    return sendRequest(url, options);
  };

  const views = playURLs.map((entry) => {
    const element = Object.assign(document.createElement("video"), { muted: true, width: 120 });
    const view = { entry, element, handle: player.openVideo(entry), lastFrameTime: 0, maxFrameGapMs: 0, mediaTime: -1 };
    const recordFrame = (time, frame) => {
      view.maxFrameGapMs = Math.max(view.maxFrameGapMs, time - view.lastFrameTime);
      Object.assign(view, { lastFrameTime: time, mediaTime: frame.mediaTime });
      element.requestVideoFrameCallback(recordFrame);
    };
    element.requestVideoFrameCallback(recordFrame);
    return view;
  });
  document.body.replaceChildren(...views.map((view) => view.element));

  // waitForViews returns the time in milliseconds until isReady held for every view.
  async function waitForViews(isReady) {
    const startTime = performance.now();
    while (!views.every(isReady)) {
      const failed = views.find((view) => view.element.error !== null);
      if (failed !== undefined || performance.now() - startTime > 120_000) {
        const { element, handle } = failed ?? views.find((view) => !isReady(view));
        throw new Error(`${isReady}: currentTime=${element.currentTime} error=${element.error?.message} cause=${handle.getError()}`);
      }
      await new Promise((resolve) => setTimeout(resolve, 5));
    }
    return performance.now() - startTime;
  }

  window.players = {
    holdRequests: () => (gate = Promise.withResolvers()),
    releaseRequests: () => gate.resolve(),
    takeRequests: () => JSON.stringify(requests.splice(0)),
    prefetch: async () => (await Promise.all(views.map((view) => view.handle.prefetch()))).every(Boolean),
    // findBusiestOrigin returns the origin that leads the most lists of URLs.
    findBusiestOrigin() {
      const groups = Object.groupBy(playURLs, (entry) => new URL(entry.urls[0]).origin);
      return Object.keys(groups).sort((left, right) => groups[right].length - groups[left].length)[0];
    },
    // playFrom returns the time until every view has shown a frame after seconds.
    playFrom(seconds) {
      for (const { element, handle } of views) {
        element.src ||= handle.src;
        element.currentTime = seconds;
        element.play().catch(() => {});
      }
      return waitForViews((view) => view.mediaTime > seconds);
    },
    // playUntil returns the longest time between two frames of a view.
    async playUntil(seconds) {
      for (const view of views) {
        view.maxFrameGapMs = 0;
      }
      await waitForViews((view) => view.element.currentTime >= seconds);
      return Math.max(...views.map((view) => view.maxFrameGapMs));
    },
    waitForEnd: () => waitForViews((view) => view.element.ended),
    // hashVideos requests each video through the service worker, as a media element does.
    hashVideos: () =>
      Promise.all(
        views.map(async ({ handle }) => {
          const parts = [];
          for (let offset = 0, sizeBytes = 1; offset < sizeBytes; offset += parts.at(-1).size) {
            const response = await fetch(handle.src, { headers: { Range: `bytes=${offset}-` } });
            sizeBytes = Number(response.headers.get("Content-Range").split("/")[1]);
            parts.push(new Blob([await response.arrayBuffer()]));
          }
          const digest = await crypto.subtle.digest("SHA-256", await new Blob(parts).arrayBuffer());
          return Array.from(new Uint8Array(digest), (byte) => byte.toString(16).padStart(2, "0")).join("");
        }),
      ),
  };
})()

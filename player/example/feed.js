// A vertical feed: the visible video plays, the next ones are prefetched, and distant ones are closed.

import { createPlayer } from "../src/player.js";

/** @import { PlayURLs, VideoHandle } from "../src/player.js" */
/** @typedef {{playURLs: PlayURLs, element: HTMLVideoElement, caption: Element, handle?: VideoHandle}} FeedItem */

const PREFETCHED_VIDEO_COUNT = 5;
const FEED_RETRY_MS = 2000;

const feed = /** @type {HTMLElement} */ (document.getElementById("feed"));
const message = /** @type {HTMLElement} */ (document.getElementById("message"));
const template = /** @type {HTMLTemplateElement} */ (document.getElementById("item"));
/** @type {FeedItem[]} */
const items = [];
let videoCount = Infinity;
let currentIndex = 0;
let isLoading = false;

const player = await createPlayer({ workerURL: "/src/worker.js", workerScope: "/" }).catch((error) => {
  message.textContent = String(error);
  throw error;
});

/**
 * @param {number} startIndex
 * @returns {Promise<{videos: PlayURLs[], video_count: number}>}
 */
async function fetchFeed(startIndex) {
  const response = await fetch(`/feed?start=${startIndex}`);
  if (!response.ok) {
    throw new Error(`GET /feed: status=${response.status}`);
  }
  return response.json();
}

async function loadNextPage() {
  isLoading = true;
  try {
    const page = await fetchFeed(items.length);
    videoCount = page.video_count;
    page.videos.forEach(appendItem);
    message.textContent = "";
  } catch (error) {
    message.textContent = `The feed is unavailable, and is being requested again. ${error}`;
    await new Promise((resolve) => setTimeout(resolve, FEED_RETRY_MS));
  }
  isLoading = false;
  updateItems();
}

/** @param {PlayURLs} playURLs */
function appendItem(playURLs) {
  const article = /** @type {Element} */ (document.importNode(template.content, true).firstElementChild);
  /** @type {FeedItem} */
  const item = { playURLs, element: /** @type {HTMLVideoElement} */ (article.children[0]), caption: article.children[1] };
  const title = `Video ${items.push(item)} of ${videoCount}`;
  item.caption.textContent = playURLs.error === undefined ? title : `${title} is unavailable: ${playURLs.error}`;
  item.element.addEventListener("playing", () => {
    item.caption.textContent = title;
  });
  item.element.addEventListener("error", () => {
    const cause = item.handle?.getError()?.isPermanent ? "was removed" : "could not be played";
    item.caption.textContent = `${title} ${cause}`;
  });
  feed.append(article);
}

/**
 * @param {FeedItem} item
 * @param {number} index
 */
function updateItem(item, index) {
  const { element } = item;
  if (index < currentIndex - 1 || index > currentIndex + PREFETCHED_VIDEO_COUNT || item.playURLs.error !== undefined) {
    if (item.handle !== undefined) {
      element.removeAttribute("src");
      element.load(); // It frees the decoder and the buffered bytes.
      item.handle.close();
      item.handle = undefined;
    }
    return;
  }
  item.handle ??= player.openVideo(item.playURLs, { refreshURLs: async () => (await fetchFeed(index)).videos[0].urls ?? [] });
  if (index !== currentIndex) {
    element.pause();
    item.handle.prefetch();
    return;
  }
  if (element.src === "" || element.error !== null) {
    element.src = item.handle.src;
  }
  // A rejection means that the viewer has scrolled on, or that the element reports an error.
  element.play().catch(() => {});
}

function updateItems() {
  items.forEach(updateItem);
  if (!isLoading && items.length < videoCount && currentIndex + PREFETCHED_VIDEO_COUNT >= items.length) {
    loadNextPage();
  }
}

feed.addEventListener("scroll", () => {
  const visibleIndex = Math.round(feed.scrollTop / feed.clientHeight);
  if (visibleIndex !== currentIndex) {
    currentIndex = visibleIndex;
    updateItems();
  }
});
feed.focus();
updateItems();

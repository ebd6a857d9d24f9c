// The session: sign-in, navigation and the forms.

import { fetchNode, getToken, StatusError, setToken, uploadVideo } from "./api.js";
import { getElement } from "./dom.js";
import { formatError } from "./format.js";
import { renderConnection, renderHealth } from "./health.js";
import { StatusMonitor } from "./monitor.js";
import { renderNodes } from "./nodes.js";
import { renderOverview } from "./overview.js";
import { computeSample } from "./rates.js";
import { showVideo } from "./video.js";

/** @import { HistoryEntry, Sample, Status } from "../types.js" */

const MAX_HISTORY_SAMPLES = 90;
const VIDEO_HASH_PATTERN = /#\/videos\/(.+)$/;

class Session {
  /** @type {Status | undefined} */
  #status;
  /** @type {Sample | undefined} */
  #sample;
  /** @type {HistoryEntry[]} */
  #history = [];
  #navigation = new AbortController();
  #isCurrent = false;
  #monitor = new StatusMonitor(() => this.#renderSnapshot(), signOut);
  #publicURL;

  /** @param {string} publicURL */
  constructor(publicURL) {
    this.#publicURL = publicURL.replace(/\/+$/, "");
    addEventListener("hashchange", () => this.#navigate());
    addSubmitHandler("video-search", openSearchedVideo);
    getElement("node-query").addEventListener("keydown", ({ key }) => key === "Enter" && revealNodeDetail());
    addSubmitHandler("upload", () => this.#uploadFile());
    getElement("sign-out").addEventListener("click", signOut);
    getElement("node-measure").addEventListener("input", () => this.#changeSelection());
    getElement("node-query").addEventListener("input", () => this.#changeSelection());
    getElement("regions").addEventListener("click", (event) => this.#selectNode(event));
    restoreSelection();
    getElement("video-search").hidden = false;
    this.#navigate();
  }

  start() {
    this.#monitor.start();
  }

  #renderSnapshot() {
    const snapshot = this.#monitor.getSnapshot();
    renderConnection(snapshot);
    const { status } = snapshot;
    const previous = this.#status;
    const isCurrent = snapshot.staleReason === undefined;
    if (!status || (status === previous && isCurrent === this.#isCurrent)) return;
    this.#status = status;
    this.#isCurrent = isCurrent;
    if (!isCurrent) {
      this.#sample = undefined;
    } else if (previous && Date.parse(status.collected_at) > Date.parse(previous.collected_at)) {
      this.#sample = computeSample(previous, status);
      this.#history = [...this.#history, { time: Date.parse(status.collected_at), total: this.#sample.total }].slice(-MAX_HISTORY_SAMPLES);
    }
    renderHealth(status, isCurrent);
    renderOverview(status, this.#sample?.total, this.#history, isCurrent);
    this.#renderNodes();
    if (!previous) this.#navigate(); // A video's page needs the names of the regions.
  }

  #renderNodes() {
    if (this.#status) renderNodes(this.#status, this.#sample, this.#isCurrent);
  }

  /** @param {Event} event */
  #selectNode({ target }) {
    const name = target instanceof HTMLElement ? target.dataset.node : undefined;
    if (!name) return;
    const query = getElement("node-query", HTMLInputElement);
    query.value = query.value === name ? "" : name;
    this.#changeSelection();
    if (query.value) revealNodeDetail();
  }

  #changeSelection() {
    saveSelection();
    this.#renderNodes();
  }

  #navigate() {
    this.#navigation.abort();
    this.#navigation = new AbortController();
    const id = VIDEO_HASH_PATTERN.exec(location.hash)?.[1];
    if (id === undefined || !this.#status) return showPage("overview-page");
    showPage("video-page");
    const regionNames = this.#status.regions.map((region) => region.name);
    void showVideo(id, this.#publicURL, regionNames, this.#navigation.signal);
  }

  async #uploadFile() {
    const file = getElement("upload-file", HTMLInputElement).files?.[0];
    if (!file) return;
    const button = getElement("upload-submit", HTMLButtonElement);
    const progress = getElement("upload-progress", HTMLProgressElement);
    const message = getElement("upload-message");
    if (button.ariaDisabled) return;
    button.ariaDisabled = "true";
    progress.value = 0;
    progress.hidden = false;
    message.textContent = "";
    try {
      const id = await uploadVideo(this.#publicURL, file, (fraction) => {
        progress.value = fraction;
      });
      getElement("upload", HTMLFormElement).reset();
      location.hash = `#/videos/${id}`;
    } catch (error) {
      message.textContent = formatError(error);
    } finally {
      button.ariaDisabled = null;
      progress.hidden = true;
    }
  }
}

function revealNodeDetail() {
  getElement("node-detail").scrollIntoView({ block: "nearest" });
}

/** The selection is in the URL's query, so it survives a reload and a visit to a video, and can be shared. */
function saveSelection() {
  const url = new URL(location.href);
  url.searchParams.set("node", getElement("node-query", HTMLInputElement).value);
  url.searchParams.set("measure", getElement("node-measure", HTMLSelectElement).value);
  history.replaceState(null, "", url);
}

function restoreSelection() {
  const parameters = new URLSearchParams(location.search);
  const measure = getElement("node-measure", HTMLSelectElement);
  getElement("node-query", HTMLInputElement).value = parameters.get("node") ?? "";
  measure.value = parameters.get("measure") ?? "";
  measure.selectedIndex = Math.max(measure.selectedIndex, 0);
}

/** @param {string} id */
function showPage(id) {
  for (const page of document.querySelectorAll("main")) page.hidden = page.id !== id;
}

/** @param {string} id @param {() => unknown} handleSubmit */
function addSubmitHandler(id, handleSubmit) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handleSubmit();
  });
}

function openSearchedVideo() {
  const query = getElement("video-query", HTMLInputElement);
  const text = query.value.trim();
  const id = VIDEO_HASH_PATTERN.exec(text)?.[1] ?? text.split(/[?#]/)[0].split("/").findLast(Boolean)?.split(".")[0];
  if (id) location.hash = `#/videos/${id}`;
  query.select(); // The text stays until the video is found, so that a mistake can be corrected.
}

function signOut() {
  setToken("");
  location.reload();
}

async function signIn() {
  const errorOutput = getElement("sign-in-error");
  const form = getElement("sign-in");
  errorOutput.textContent = "";
  form.inert = true;
  try {
    new Session((await fetchNode()).url).start();
  } catch (error) {
    const isRefused = error instanceof StatusError && error.status === 401;
    if (isRefused) setToken("");
    errorOutput.textContent = isRefused ? "That is not an admin token of this cluster." : formatError(error);
    form.inert = false;
    showSignIn();
  }
}

function showSignIn() {
  showPage("sign-in-page");
  getElement("token").focus();
}

addSubmitHandler("sign-in", () => {
  const input = getElement("token", HTMLInputElement);
  setToken(input.value.trim());
  input.value = "";
  return signIn();
});
if (getToken()) void signIn();
else showSignIn();

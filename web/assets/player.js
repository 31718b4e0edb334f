// The entry point of the player page: navigation between titles and directories.
/** @import {Timeline, Title} from "./types.js" */
import { buildBookmarkUrl, getPageTitleId, loadBookmark, saveBookmark } from "./bookmark.js";
import { video } from "./controls.js";
import { getElement, setTexts } from "./dom.js";
import { splitPath } from "./format.js";
import { showLibrary } from "./library.js";
import { describeError, fetchDocument, pollDocument } from "./page.js";
import { Playback } from "./playback.js";
import { createStatisticsCallbacks } from "./statistics.js";
import { readStoredValue, storeValue } from "./storage.js";
import { drawTimeline } from "./timeline.js";
import { getToken } from "./tokens.js";

const CONFIRMATION_MS = 1500;
const TIMELINE_INTERVAL_MS = 400;
// Browsers limit the rate of history updates, which repeated skips would exceed.
const SAVE_INTERVAL_MS = 350;
const SCHEDULER_KEY = "playhead-shows-scheduler";

const schedulerSwitch = /** @type {HTMLInputElement} */ (getElement("show-scheduler"));
let lifetime = new AbortController();
/** @type {string | null} */
let currentTitleId = null;

/** @param {number} startTimeMs When the viewer asked for the URL. */
function openCurrentUrl(startTimeMs = performance.now()) {
  const titleId = getPageTitleId();
  if (titleId !== currentTitleId || location.hash) {
    lifetime.abort();
    lifetime = new AbortController();
    currentTitleId = titleId;
    document.title = "playhead";
    document.body.classList.toggle("has-title", Boolean(titleId));
    for (const element of document.querySelectorAll("[data-per-title]")) element.replaceChildren();
    if (titleId) playTitle(titleId, lifetime.signal, startTimeMs);
  }
  showLibrary();
}

/**
 * @param {string} titleId
 * @param {AbortSignal} signal
 * @param {number} startTimeMs
 */
function playTitle(titleId, signal, startTimeMs) {
  const [token, bookmark] = [getToken(titleId), loadBookmark(titleId)];
  /** @type {Title | undefined} */
  let title;
  const saveProgress = () => title && saveBookmark(titleId, bookmark);
  const playback = new Playback(titleId, {
    ...createStatisticsCallbacks(), signal, token, bookmark, startTimeMs, fetchDocument, describeError,
    onTrackChange: saveProgress,
    onTitle(newTitle) {
      title = newTitle;
      const [directory, baseName] = splitPath(title.name);
      setTexts({ "title-name": baseName, "title-directory": directory });
    },
  });
  playback.loadTitle();
  const saveTimer = setInterval(saveProgress, SAVE_INTERVAL_MS);
  signal.addEventListener("abort", () => clearInterval(saveTimer));
  getElement("copy-link").onclick = () => {
    copyLink(buildBookmarkUrl(titleId, bookmark).href);
    if (token) setTexts({ "link-note": "The link holds no token. Whoever opens it needs their own." });
  };
  const { classList } = getElement("segments");
  pollDocument(`/v1/titles/${titleId}/timeline`, {
    token, signal, intervalMs: TIMELINE_INTERVAL_MS, isPaused: () => !title || !schedulerSwitch.checked || playback.isQueued(),
    onResult(/** @type {Timeline} */ timeline) {
      classList.remove("stale");
      if (title && schedulerSwitch.checked) drawTimeline(video, timeline, Object.values(playback.getTracks() ?? {}), title);
    },
    onError: () => classList.add("stale"),
  });
}

/** @param {string} url */
async function copyLink(url) {
  const button = getElement("copy-link");
  try {
    await navigator.clipboard.writeText(url);
    button.textContent = "Copied";
    setTimeout(() => (button.textContent = "Copy link"), CONFIRMATION_MS);
  } catch {
    // A page that is served without TLS has no clipboard.
    prompt("Link to this moment", url);
  }
}

getElement("library").onclick = (event) => {
  const link = /** @type {Element} */ (event.target).closest("a");
  if (!link || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  const directory = new URLSearchParams(link.search).get("directory");
  if (directory === null) history.pushState(history.state, "", link.href);
  else history.pushState({ directory }, "", currentTitleId ? location.href : link.href);
  openCurrentUrl();
  if (directory !== null) return;
  scrollTo(0, 0);
  video.focus();
};
schedulerSwitch.checked = readStoredValue("localStorage", SCHEDULER_KEY) === "true";
schedulerSwitch.onchange = () => storeValue("localStorage", SCHEDULER_KEY, String(schedulerSwitch.checked));
addEventListener("popstate", () => openCurrentUrl());
openCurrentUrl(0);

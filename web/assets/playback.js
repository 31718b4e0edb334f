/** @import {DemandResult, PlaybackEngine, Timeline, Title, Track, TrackSelection} from "./types.js" */
import { DemandReporter } from "./demand-reporter.js";
import { createElement, getElement, setTexts } from "./dom.js";
import { createEngine } from "./engines.js";
import { formatClock, formatSeconds } from "./format.js";
import { fetchDocument, pollDocument, showError, token } from "./page.js";
import { drawTimeline } from "./timeline.js";

const TIMELINE_INTERVAL_MS = 400;
// hls.js seeks by less than this to end a stall.
const MAX_NUDGE_SECONDS = 0.5;

const video = /** @type {HTMLVideoElement} */ (getElement("video"));
const errorOverlay = getElement("playback-error");

/**
 * Plays a title until signal aborts.
 * @param {string} titleId
 * @param {AbortSignal} signal
 */
export async function playTitle(titleId, signal) {
  for (const element of document.querySelectorAll("[data-per-title]")) element.replaceChildren();
  const path = `/v1/titles/${encodeURIComponent(titleId)}`;
  measureWaits(signal);
  try {
    /** @type {Title} */
    const title = await fetchDocument(path, signal);
    document.title = `${title.name} · playhead`;
    setTexts({ "title-name": title.name });
    const engine = startEngine(title, signal);
    showTrackMenus(title, engine);
    await pollDocument(`${path}/timeline`, {
      intervalMs: TIMELINE_INTERVAL_MS,
      signal,
      onResult(/** @type {Timeline} */ timeline) {
        getElement("timeline-error").replaceChildren();
        drawTimeline(video, timeline, Object.values(engine.getTracks() ?? {}));
      },
      onError: (error) => showError(getElement("timeline-error"), error),
    });
  } catch (error) {
    if (!signal.aborted) showError(errorOverlay, error);
  }
}

/**
 * @param {Title} title
 * @param {AbortSignal} signal
 */
function startEngine(title, signal) {
  /** @type {PlaybackEngine | undefined} */
  let engine = undefined;
  const reporter = new DemandReporter(video, {
    titleId: title.id, token, getTracks: () => engine?.getTracks(),
    onResult(result) {
      showDemandResult(result);
      engine?.reportReadiness?.(result.ready_until_s);
    },
  });
  signal.addEventListener("abort", () => {
    reporter.close();
    engine?.close();
  });
  engine = createEngine(video, {
    title,
    playlistUrl: reporter.buildPlaylistUrl(title.playlist_url),
    onTrackChange: () => reporter.reportDemand(),
    onError: createLoadErrorHandler(signal),
  });
  // If the browser refuses autoplay, the viewer starts playback with the controls.
  video.play().catch(() => {});
  return engine;
}

/**
 * Calls listener for each seek, except those that hls.js makes to end a stall.
 * @param {() => void} listener
 * @param {AbortSignal} signal
 */
function addSeekListener(listener, signal) {
  let lastPosition = 0;
  video.addEventListener("timeupdate", () => {
    if (!video.seeking) lastPosition = video.currentTime;
  }, { signal });
  video.addEventListener("seeking", () => {
    if (Math.abs(video.currentTime - lastPosition) > MAX_NUDGE_SECONDS) listener();
    lastPosition = video.currentTime;
  }, { signal });
}

/**
 * Returns a function that shows an error from the end of the buffered media until the next seek.
 * @param {AbortSignal} signal
 */
function createLoadErrorHandler(signal) {
  /** @type {Error | undefined} */
  let pendingError;
  const updateOverlay = () => {
    const canPlay = video.readyState >= video.HAVE_FUTURE_DATA && !video.error;
    if (pendingError && !canPlay && !signal.aborted) showError(errorOverlay, pendingError);
  };
  video.addEventListener("waiting", updateOverlay, { signal });
  addSeekListener(() => {
    pendingError = undefined;
    errorOverlay.replaceChildren();
  }, signal);
  return (/** @type {Error} */ error) => {
    pendingError = error;
    updateOverlay();
  };
}

/** @param {DemandResult} result */
function showDemandResult({ ready_until_s: readyUntil, windows }) {
  const busyTiers = windows.filter(({ status }) => status === "busy").map(({ tier }) => tier);
  setTexts({
    "ready-ahead": formatClock(Math.max(readyUntil - video.currentTime, 0)),
    "busy-tiers": busyTiers.length > 0 ? `Busy: ${busyTiers.join(" and ")} deferred` : "",
  });
}

/**
 * Shows the time from a play or seek to its first frame, and counts the stalls between seeks.
 * @param {AbortSignal} signal
 */
function measureWaits(signal) {
  /** @type {number | undefined} */
  let waitStartMs = performance.now();
  let stallCount = 0;
  setTexts({ "stall-count": "0" });
  addSeekListener(() => {
    waitStartMs = performance.now();
  }, signal);
  video.addEventListener("canplay", () => {
    if (waitStartMs !== undefined) setTexts({ "seek-wait": formatSeconds((performance.now() - waitStartMs) / 1000) });
    waitStartMs = undefined;
  }, { signal });
  video.addEventListener("waiting", () => {
    if (waitStartMs === undefined && !video.seeking) setTexts({ "stall-count": String(++stallCount) });
  }, { signal });
}

/**
 * @param {Title} title
 * @param {PlaybackEngine} engine
 */
function showTrackMenus(title, { selectTrack }) {
  if (!selectTrack) return;
  /** @type {[keyof TrackSelection, string, Track[]][]} */
  const menus = [
    ["rendition", "Quality", [{ name: "", label: "Auto" }, ...title.renditions, ...(title.original ? [title.original] : [])]],
    ["audio", "Audio", title.audio_tracks],
    ["subtitles", "Subtitles", [{ name: "", label: "Off" }, ...title.subtitle_tracks]],
  ];
  for (const [kind, label, tracks] of menus) {
    if (tracks.length < 2) continue;
    const options = tracks.map((track) => new Option(track.label || track.language || track.name, track.name));
    const select = Object.assign(createElement("select", "", ...options), { name: kind });
    if (kind === "audio") select.selectedIndex = Math.max(tracks.findIndex((track) => track.default), 0);
    select.onchange = () => selectTrack(kind, select.value);
    getElement("track-menus").append(createElement("label", "", label, select));
  }
}

// The figures beside the video.
/** @import {DemandResult} from "./types.js" */
import { getElement, setTexts } from "./dom.js";
import { formatClock, formatSeconds } from "./format.js";

// hls.js seeks by less than this to end a stall.
const MAX_NUDGE_SECONDS = 0.5;

const video = /** @type {HTMLVideoElement} */ (getElement("video"));

/**
 * Calls listener for each seek, except those that hls.js makes to end a stall.
 * @param {() => void} listener
 * @param {AbortSignal} signal
 */
export function addSeekListener(listener, signal) {
  let lastPosition = 0;
  video.addEventListener("timeupdate", () => {
    if (!video.seeking) lastPosition = video.currentTime;
  }, { signal });
  video.addEventListener("seeking", () => {
    if (Math.abs(video.currentTime - lastPosition) > MAX_NUDGE_SECONDS) listener();
    lastPosition = video.currentTime;
  }, { signal });
}

/** @param {DemandResult} result */
export function showDemandResult({ ready_until_s: readyUntil, windows }) {
  const busyTiers = windows.filter(({ status }) => status === "busy").map(({ tier }) => tier);
  setTexts({
    "ready-ahead": formatClock(Math.max(readyUntil - video.currentTime, 0)),
    "busy-tiers": busyTiers.length > 0 ? `Busy: ${busyTiers.join(" and ")} deferred` : "",
  });
}

/**
 * Shows the time from a play or seek until playback can start, and counts the stalls between seeks.
 * @param {AbortSignal} signal
 */
export function measureWaits(signal) {
  /** @type {number | undefined} */
  let waitStartMs = performance.now();
  let stallCount = 0;
  setTexts({ "stall-count": "0" });
  addSeekListener(() => {
    // The seek to the start position is part of the play.
    if (video.played.length > 0 || waitStartMs === undefined) waitStartMs = performance.now();
  }, signal);
  for (const type of ["canplay", "ratechange"]) {
    video.addEventListener(type, () => {
      if (waitStartMs === undefined || video.playbackRate === 0 || video.readyState < video.HAVE_FUTURE_DATA) return;
      setTexts({ "seek-wait": formatSeconds((performance.now() - waitStartMs) / 1000) });
      waitStartMs = undefined;
    }, { signal });
  }
  video.addEventListener("waiting", () => {
    if (waitStartMs === undefined && !video.seeking) setTexts({ "stall-count": String(++stallCount) });
  }, { signal });
}

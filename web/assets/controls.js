// The controls that outlast a title: media-chrome, the speed menu, the spinner and the position of cues.
import { getElement } from "./dom.js";
import { createMenu } from "./menus.js";
import { readStoredValue, storeValue } from "./storage.js";

const RATES = [0.5, 0.75, 1, 1.25, 1.5, 1.75, 2];
const MAX_CONTROLS_DELAY_MS = 1000;
const CUE_LINE_HEIGHT_RATIO = 0.05;
const MIN_PIP_HEIGHT = 300;
const RATE_KEY = "playhead-rate";

export const video = /** @type {HTMLVideoElement} */ (getElement("video"));

/** Loads media-chrome, or shows the browser's controls if the binary was built without npm. */
function loadControls() {
  import(/** @type {string} */ ("./vendor/media-chrome.js")).catch(() => (video.controls = true));
}

/** Loads the controls after the first frame, which their 0.1 s of CPU time would delay, unless that frame is late. */
export function scheduleControls() {
  video.addEventListener("loadeddata", loadControls, { once: true });
  setTimeout(loadControls, MAX_CONTROLS_DELAY_MS);
}

const rateMenu = createMenu("rate", RATES.map((rate) => new Option(`${rate}×`, String(rate))),
  (rate) => (video.playbackRate = Number(rate)));
getElement("menus").append(rateMenu);
video.defaultPlaybackRate = video.playbackRate = Number(readStoredValue("sessionStorage", RATE_KEY) ?? 1);
rateMenu.value = String(video.playbackRate);

// playbackRate is 0 during the hold after a seek, and a new source resets it to defaultPlaybackRate.
video.addEventListener("ratechange", () => {
  const rate = video.playbackRate;
  if (!rate || rate === video.defaultPlaybackRate) return;
  video.defaultPlaybackRate = rate;
  if (![...rateMenu.options].some(({ value }) => value === String(rate))) rateMenu.add(new Option(`${rate}×`, String(rate)));
  rateMenu.value = String(rate);
  storeValue("sessionStorage", RATE_KEY, String(rate));
});

for (const type of ["play", "pause", "waiting", "seeking", "seeked", "canplay", "playing", "ratechange", "emptied"]) {
  video.addEventListener(type, () => {
    const isStarved = !video.paused && (video.readyState < video.HAVE_FUTURE_DATA || video.playbackRate === 0);
    getElement("spinner").classList.toggle("active", video.seeking || isStarved);
  });
}

// In a small player, Firefox's own picture-in-picture button lies over the seek bar, and takes its clicks.
new ResizeObserver(([{ contentRect }]) => (video.disablePictureInPicture = contentRect.height < MIN_PIP_HEIGHT)).observe(video);

/** @type {WeakSet<VTTCue>} */
const raisedCues = new WeakSet();

/** Moves the cues that have no line of their own above the controls, while those are visible. */
function placeCues() {
  const controlsHeight = video.paused || !getElement("screen").hasAttribute("userinactive") ?
    getElement("controls").offsetHeight : 0;
  const lineCount = Math.ceil(controlsHeight / (CUE_LINE_HEIGHT_RATIO * video.clientHeight));
  const cues = [...video.textTracks].flatMap(({ mode, activeCues }) => (mode === "showing" ? [...(activeCues ?? [])] : []));
  for (const cue of /** @type {VTTCue[]} */ (cues)) {
    if (cue.line === "auto" && cue.snapToLines) raisedCues.add(cue);
    const [track, line] = [cue.track, lineCount > 0 ? -lineCount - cue.text.split("\n").length : /** @type {const} */ ("auto")];
    if (!raisedCues.has(cue) || cue.line === line) continue;
    // Chromium does not move a cue that it shows.
    track?.removeCue(cue);
    cue.line = line;
    track?.addCue(cue);
  }
}

video.textTracks.addEventListener("addtrack", ({ track }) => track?.addEventListener("cuechange", placeCues));
for (const type of ["play", "pause", "userinactivechange"]) {
  getElement("screen").addEventListener(type, placeCues, { capture: true });
}

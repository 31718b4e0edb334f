// The chapters of a title: a menu that names the current one, and a text track from which media-chrome divides the bar.
import { resolveApiUrl } from "./api.js";
import { video } from "./controls.js";
import { fetchCues, findCueIndex } from "./cues.js";
import { getElement } from "./dom.js";
import { formatClock } from "./format.js";
import { createMenu } from "./menus.js";

// A browser can round a position down after a seek.
const POSITION_TOLERANCE_SECONDS = 0.01;

/** @type {TextTrack | undefined} A media element cannot remove such a track, so all titles share one. */
let track;

/** @param {VTTCue} cue */
const getCueText = (cue) => cue.getCueAsHTML().textContent ?? "";

const listChapters = () => /** @type {VTTCue[]} */ ([...(track?.cues ?? [])]);

/** @param {number} position */
export function findChapterName(position) {
  const cue = listChapters().find(({ startTime, endTime }) => startTime <= position && position < endTime);
  return cue ? getCueText(cue) : "";
}

/** @param {VTTCue[]} cues */
function replaceCues(cues) {
  track ??= video.addTextTrack("chapters");
  for (const cue of listChapters()) track.removeCue(cue);
  for (const cue of cues) track.addCue(cue);
  video.textTracks.dispatchEvent(new Event("change"));
}

/**
 * Shows the chapters at path until the signal aborts.
 * @param {string} path The `chapters_url` of the title.
 * @param {{signal: AbortSignal, token?: string}} requestOptions
 */
export async function showChapters(path, requestOptions) {
  const { signal } = requestOptions;
  const cues = await fetchCues(resolveApiUrl(path), requestOptions);
  const options = cues.map((cue) => new Option(getCueText(cue) || formatClock(cue.startTime), String(cue.startTime)));
  const menu = createMenu("chapter", options, (start) => (video.currentTime = Number(start)));
  const markCurrentChapter = () => {
    const index = findCueIndex(cues, video.currentTime + POSITION_TOLERANCE_SECONDS);
    if (menu.selectedIndex !== index) menu.selectedIndex = index;
  };
  for (const type of ["timeupdate", "seeking"]) video.addEventListener(type, markCurrentChapter, { signal });
  markCurrentChapter();
  replaceCues(cues);
  getElement("chapter-menu").replaceChildren(menu);
  signal.addEventListener("abort", () => {
    replaceCues([]);
    menu.remove();
  });
}

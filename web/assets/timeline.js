/** @import {IndexRange, Timeline, Title, TrackTimeline} from "./types.js" */
import { createElement, getElement, setTexts } from "./dom.js";
import { formatClock, formatPercent } from "./format.js";

const SEGMENT_SECONDS = 2;
// At an exact segment boundary, a player can load the preceding segment too.
const SEEK_OFFSET_SECONDS = 0.25;
const DETAIL_SEGMENT_PIXELS = 18;
const TICK_PIXELS = 130;

// Each update replaces the lanes, so a press and its release can have different targets, and then cause no click event.
let isLanePressed = false;
addEventListener("pointerdown", ({ button, target }) => (isLanePressed = button === 0 && target instanceof Element && Boolean(target.closest(".lane"))));

/**
 * Draws the whole title for the first of activeNames, and the video tracks and other tracks in use around the playhead.
 * @param {HTMLVideoElement} video
 * @param {Timeline} timeline
 * @param {(string | undefined)[]} activeNames The tracks that the player loads.
 * @param {Title} title
 */
export function drawTimeline(video, { tracks: encodedTracks, original = [], segment_count: segmentCount }, activeNames, title) {
  const copiedTracks = original.map(({ name, ready }) => ({
    name, encoding: [], demanded: { must: [], soon: [], background: [] },
    ready: ready.map((range) => ({ start: range.start_s / SEGMENT_SECONDS, end: range.end_s / SEGMENT_SECONDS })),
  }));
  const labelByName = new Map([...title.audio_tracks, ...(title.original?.audio_tracks ?? []), ...title.subtitle_tracks]
    .map((track) => [track.name, track.display_name]));
  const tracks = [...copiedTracks.slice(0, 1), ...encodedTracks, ...copiedTracks.slice(1)]
    .filter(({ name, ready }) => !labelByName.has(name) || activeNames.includes(name) || ready.length > 0);
  const mainTrack = tracks.find(({ name }) => activeNames.includes(name)) ?? tracks[0];
  const readyCount = mainTrack.ready.reduce((sum, { start, end }) => sum + end - start, 0);
  setTexts({ "encoded-share": formatPercent(readyCount / segmentCount) });

  const visibleCount = Math.min(Math.floor(getElement("detail").clientWidth / DETAIL_SEGMENT_PIXELS), segmentCount);
  // The view advances in steps, so that the segments do not move under the pointer at every update.
  const step = Math.ceil(visibleCount / 8);
  const steppedIndex = (Math.floor(video.currentTime / SEGMENT_SECONDS / step) - 1) * step;
  const firstIndex = Math.max(Math.min(steppedIndex, segmentCount - visibleCount), 0);

  /** @type {[string, TrackTimeline[], IndexRange][]} */
  const views = [
    ["overview", [mainTrack], { start: 0, end: segmentCount }],
    ["detail", tracks, { start: firstIndex, end: firstIndex + visibleCount }],
  ];
  for (const [id, viewTracks, view] of views) {
    const container = getElement(id);
    container.style.setProperty("--segment-count", String(view.end - view.start));
    container.style.setProperty("--playhead", formatOffset(video.currentTime / SEGMENT_SECONDS, view));
    const rows = viewTracks.flatMap((track) => [
      createElement("span", `track-name ${activeNames.includes(track.name) ? "active" : ""}`, labelByName.get(track.name) ?? track.name),
      createLane(video, track, view),
    ]);
    container.replaceChildren(...rows, createAxis(view, Math.ceil(container.clientWidth / TICK_PIXELS)));
  }
}

/**
 * @param {HTMLVideoElement} video
 * @param {TrackTimeline} track
 * @param {IndexRange} view
 */
function createLane(video, { name, ready, encoding, demanded: { background, soon, must } }, view) {
  const lane = createElement("div", "lane");
  lane.dataset.track = name;
  // Later states are painted over earlier ones.
  for (const [state, ranges] of Object.entries({ background, soon, must, encoding, ready })) {
    for (const { start, end } of ranges.filter((range) => range.end > view.start && range.start < view.end)) {
      const bar = lane.appendChild(createElement("i", state));
      bar.style.left = formatOffset(start, view);
      bar.style.right = `calc(100% - ${formatOffset(end, view)})`;
    }
  }
  lane.onpointerup = ({ clientX }) => {
    if (!isLanePressed) return;
    const { left, width } = lane.getBoundingClientRect();
    const index = Math.floor(view.start + ((clientX - left) / width) * (view.end - view.start));
    video.currentTime = index * SEGMENT_SECONDS + SEEK_OFFSET_SECONDS;
    video.focus({ preventScroll: true });
  };
  return lane;
}

/**
 * @param {IndexRange} view
 * @param {number} tickCount
 */
function createAxis({ start, end }, tickCount) {
  const indexes = Array.from({ length: tickCount }, (_, tick) => start + ((end - start) * tick) / (tickCount - 1));
  return createElement("div", "axis", ...indexes.map((index) => createElement("span", "", formatClock(index * SEGMENT_SECONDS))));
}

/**
 * Returns the offset of index within view as a CSS percentage from 0 to 100.
 * @param {number} index
 * @param {IndexRange} view
 */
function formatOffset(index, { start, end }) {
  return `${100 * Math.min(Math.max((index - start) / (end - start), 0), 1)}%`;
}

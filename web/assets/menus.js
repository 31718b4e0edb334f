/** @import {Bookmark, PlaybackEngine, Title, Track, TrackSelection} from "./types.js" */
import { createElement, getElement } from "./dom.js";

export const NO_SUBTITLES = "off";

const LABEL_BY_NAME = { rendition: "Quality", audio: "Audio", subtitles: "Subtitles", rate: "Speed", chapter: "Chapter" };

const container = getElement("track-menus");

const BITMAP_NAME = /bitmap-\d+$/;
// A slightly cropped picture keeps the height in its name.
const SIZE_TOLERANCE = 1.02;

/** @type {Track[]} Those of the menus' title. */
let renditions = [];

/** A rendition between two steps of the ladder is shown with its own height. @param {string} name */
export function formatRendition(name) {
  const { width = 0, height = 0 } = renditions.slice(1).find((track) => track.name === name) ?? {};
  const [boxHeight, namedHeight] = [Math.max(Math.min(width, height), Math.max(width, height) * 9 / 16), parseInt(name)];
  if (height && boxHeight * SIZE_TOLERANCE < namedHeight) return `${Math.round(boxHeight)}p`;
  return name === "original" ? "Original" : name.split("-")[0];
}

/** Returns the name of the bitmap subtitles in a rendition or in a menu value, if any. @param {string | undefined} name */
export const findBitmapName = (name) => name?.match(BITMAP_NAME)?.[0];

/**
 * Returns title with only the video that shows the bitmap subtitles of bookmark, or none, and gives bookmark such a rendition.
 * @param {Title} title
 * @param {Bookmark} bookmark
 * @returns {Title}
 */
export function selectBitmap(title, bookmark) {
  if (!title.bitmap_subtitle_tracks) return title;
  bookmark.subtitles ||= title.bitmap_subtitle_tracks.find((track) => track.default)?.name;
  const bitmap = title.bitmap_subtitle_tracks.find(({ name }) => name === bookmark.subtitles);
  bookmark.rendition &&= bookmark.rendition.split("-")[0] + (bitmap ? `-${bitmap.name}` : "");
  const playlist_url = `${title.playlist_url}?burn=${bitmap?.name ?? NO_SUBTITLES}`;
  return { ...title, playlist_url, ...(bitmap && { renditions: bitmap.renditions, original: undefined }) };
}

/**
 * Returns the menu values of the audio and subtitles that engine loads. Copied audio has the value of its encoded form.
 * @param {PlaybackEngine} engine
 */
export function getLoadedChoices(engine) {
  const tracks = engine.getTracks();
  const subtitles = tracks?.subtitles ?? findBitmapName(tracks?.rendition) ?? NO_SUBTITLES;
  return tracks && { audio: tracks.audio?.replace(/^original-/, ""), subtitles };
}

/**
 * Returns a native menu, which controls.css shows as an icon or as its value.
 * @param {keyof typeof LABEL_BY_NAME} name
 * @param {HTMLOptionElement[]} options
 * @param {(value: string) => void} onSelect
 */
export function createMenu(name, options, onSelect) {
  const label = LABEL_BY_NAME[name];
  const select = Object.assign(createElement("select", "", ...options), { name, ariaLabel: label, title: label });
  select.onchange = () => onSelect(select.value);
  return select;
}

/**
 * @param {Title} title
 * @param {(kind: keyof TrackSelection, name: string) => void} onSelect
 */
export function createTrackMenus(title, onSelect) {
  renditions = title.renditions;
  /** @type {[keyof TrackSelection, Track[]][]} */
  const menus = [
    ["rendition", [{ name: "", display_name: "Auto" }, ...title.renditions, ...(title.original ? [title.original] : [])]],
    ["audio", title.audio_tracks],
    ["subtitles", [{ name: NO_SUBTITLES, display_name: "Off" }, ...title.subtitle_tracks, ...(title.bitmap_subtitle_tracks ?? [])]],
  ];
  container.replaceChildren(...menus.filter(([, tracks]) => tracks.length > 1).map(([kind, tracks]) => {
    const options = tracks.map((track) => new Option(track.display_name || formatRendition(track.name), track.name));
    return createMenu(kind, options, (name) => onSelect(kind, name));
  }));
}

/** Makes the menus show what engine plays. @param {PlaybackEngine} engine */
export function updateTrackMenus(engine) {
  const choices = getLoadedChoices(engine);
  if (!choices || !engine.getRenditions) return;
  const { selected, playing, available } = engine.getRenditions();
  for (const [kind, name] of Object.entries({ ...choices, rendition: selected })) {
    const select = /** @type {HTMLSelectElement | null} */ (container.querySelector(`[name=${kind}]`));
    if (select && name !== undefined && select.value !== name) select.value = name;
  }
  for (const option of /** @type {NodeListOf<HTMLOptionElement>} */ (container.querySelectorAll("[name=rendition] option"))) {
    const label = formatRendition(option.value) || "Auto";
    const isOtherPlaying = option.selected && playing && playing !== option.value;
    option.text = isOtherPlaying ? `${label} (${selected ? "now " : ""}${formatRendition(playing)})` : label;
    option.disabled = option.value !== "" && !available.includes(option.value);
  }
}

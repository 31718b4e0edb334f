/** @import {PlaybackEngine, Title, Track, TrackSelection} from "./types.js" */
import { createElement, getElement } from "./dom.js";

export const NO_SUBTITLES = "off";

const container = getElement("track-menus");

/** @param {string} name */
export const formatRendition = (name) => (name === "original" ? "Original" : name);

/**
 * Returns the menu values of the audio and subtitles that engine loads. Copied audio has the value of its encoded form.
 * @param {PlaybackEngine} engine
 */
export function getLoadedChoices(engine) {
  const tracks = engine.getTracks();
  return tracks && { audio: tracks.audio?.replace(/^original-/, ""), subtitles: tracks.subtitles ?? NO_SUBTITLES };
}

/**
 * @param {Title} title
 * @param {(kind: keyof TrackSelection, name: string) => void} onSelect
 */
export function createTrackMenus(title, onSelect) {
  /** @type {[keyof TrackSelection, string, Track[]][]} */
  const menus = [
    ["rendition", "Quality", [{ name: "", display_name: "Auto" }, ...title.renditions, ...(title.original ? [title.original] : [])]],
    ["audio", "Audio", title.audio_tracks],
    ["subtitles", "Subtitles", [{ name: NO_SUBTITLES, display_name: "Off" }, ...title.subtitle_tracks]],
  ];
  container.replaceChildren(...menus.filter(([, , tracks]) => tracks.length > 1).map(([kind, label, tracks]) => {
    const options = tracks.map((track) => new Option(track.display_name || formatRendition(track.name), track.name));
    const select = Object.assign(createElement("select", "", ...options), { name: kind });
    let isPointerInput = false;
    select.onpointerdown = select.onkeydown = (/** @type {Event} */ event) => {
      isPointerInput = event instanceof PointerEvent;
    };
    select.onchange = () => {
      onSelect(kind, select.value);
      if (isPointerInput) getElement("video").focus({ preventScroll: true });
    };
    return createElement("label", "", label, select);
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

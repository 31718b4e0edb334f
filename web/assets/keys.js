import { getElement } from "./dom.js";

/** @type {Record<string, (video: HTMLVideoElement) => unknown>} */
const ACTION_BY_KEY = {
  " ": togglePlayback,
  k: togglePlayback,
  arrowleft: (video) => (video.currentTime -= 5),
  arrowright: (video) => (video.currentTime += 5),
  j: (video) => (video.currentTime -= 10),
  l: (video) => (video.currentTime += 10),
  m: (video) => (video.muted = !video.muted),
  f: () => (document.fullscreenElement ? document.exitFullscreen() : getElement("screen").requestFullscreen()).catch(() => {}),
};

const TEXT_INPUTS = "input:not([type=checkbox])";
const BUTTONS = "button, summary, input, [role=button]";
const RANGES = "media-time-range, media-volume-range";

/** @param {HTMLVideoElement} video */
function togglePlayback(video) {
  // The promise rejects if a pause or a reload comes before the first frame.
  return video.paused ? video.play().catch(() => {}) : video.pause();
}

/**
 * Sends the playback keys to video wherever the focus is, unless the viewer has moved it by keyboard to a control that uses them.
 * @param {HTMLVideoElement} video
 * @param {AbortSignal} signal
 */
export function bindPlaybackKeys(video, signal) {
  /** @type {EventTarget | null} A menu must keep the focus while it is open. */
  let clickedElement = null;
  const releaseFocus = () => {
    const element = /** @type {HTMLElement | null} */ (document.activeElement);
    if (element?.matches(`:is(${BUTTONS}, ${RANGES}):not(${TEXT_INPUTS})`)) element.blur();
  };
  addEventListener("pointerdown", ({ target }) => (clickedElement = target), { signal });
  addEventListener("focusout", ({ target }) => target === clickedElement && (clickedElement = null), { signal });
  addEventListener("pointerup", releaseFocus, { signal });
  // A tap or a label moves the focus after pointerup. A press by keyboard has detail 0.
  addEventListener("click", ({ detail }) => detail > 0 && releaseFocus(), { signal });
  addEventListener("change", ({ target }) => target === clickedElement && /** @type {HTMLElement} */ (target).blur(), { signal });
  addEventListener("keydown", (event) => {
    const action = ACTION_BY_KEY[event.key?.toLowerCase()];
    const element = document.activeElement;
    const selector = event.key === " " ? `${BUTTONS}, select` : event.key?.startsWith("Arrow") ? RANGES : TEXT_INPUTS;
    const isUsedByControl = element?.matches(TEXT_INPUTS) || (element !== clickedElement && element?.matches(selector));
    if (!action || isUsedByControl || event.ctrlKey || event.metaKey || event.altKey) return;
    // A menu or the browser's controls would act on the key too.
    event.preventDefault();
    event.stopPropagation();
    action(video);
  }, { capture: true, signal });
}

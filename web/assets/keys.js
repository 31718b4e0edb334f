/** @type {Record<string, (video: HTMLVideoElement) => unknown>} */
const ACTION_BY_KEY = {
  " ": togglePlayback,
  k: togglePlayback,
  arrowleft: (video) => (video.currentTime -= 5),
  arrowright: (video) => (video.currentTime += 5),
  j: (video) => (video.currentTime -= 10),
  l: (video) => (video.currentTime += 10),
  m: (video) => (video.muted = !video.muted),
  f: (video) => (document.fullscreenElement ? document.exitFullscreen() : video.requestFullscreen()),
};

/** @param {HTMLVideoElement} video */
function togglePlayback(video) {
  // The promise rejects if a pause or a reload comes before the first frame.
  return video.paused ? video.play().catch(() => {}) : video.pause();
}

/**
 * Sends the playback keys to video wherever the focus is, unless the focused control uses them.
 * @param {HTMLVideoElement} video
 * @param {AbortSignal} signal
 */
export function bindPlaybackKeys(video, signal) {
  // A button that kept the focus after a click would take Space. A press by keyboard has detail 0.
  addEventListener("click", ({ detail, target }) => detail > 0 && target instanceof HTMLButtonElement && target.blur(), { signal });
  // The browser's controls keep the events of a focused one to themselves, and a click on one shows only in its effect.
  for (const type of ["play", "pause", "seeked", "volumechange", "ratechange", "fullscreenchange"]) {
    video.addEventListener(type, () => {
      if (document.activeElement !== video || !video.matches(":hover")) return;
      video.blur();
      video.focus({ preventScroll: true });
    }, { signal });
  }
  addEventListener("keydown", (event) => {
    const action = ACTION_BY_KEY[event.key?.toLowerCase()];
    const isUsedByControl = document.activeElement?.matches(event.key === " " ? "input, select, button" : "input, select");
    if (!action || isUsedByControl || event.ctrlKey || event.metaKey || event.altKey) return;
    // The browser's controls would act on the key again.
    event.preventDefault();
    event.stopPropagation();
    action(video);
  }, { capture: true, signal });
}

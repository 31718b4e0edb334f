/** @import {PlaybackHost} from "./types.js" */

const END_TOLERANCE_SECONDS = 0.02;

/**
 * Calls onEnd at the end of the title, and pauses video at the bookmark's endPosition. Playing from there repeats the clip.
 * @param {HTMLVideoElement} video
 * @param {PlaybackHost} host
 */
export function watchEnd(video, { bookmark: { position, endPosition }, onEnd, signal }) {
  video.addEventListener("ended", () => onEnd?.(), { signal });
  if (endPosition <= position) return;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let timer;
  let [isBeforeEnd, hasEnded] = [true, false];
  // timeupdate comes only four times a second.
  const checkEnd = () => {
    clearTimeout(timer);
    const remainingSeconds = endPosition - video.currentTime;
    if (signal.aborted || video.paused || video.seeking || !video.playbackRate || !isBeforeEnd) return;
    if (remainingSeconds > END_TOLERANCE_SECONDS) {
      timer = setTimeout(checkEnd, (1000 * Math.min(remainingSeconds, 1)) / video.playbackRate);
      return;
    }
    hasEnded = true;
    video.pause();
    onEnd?.();
  };
  video.addEventListener("timeupdate", checkEnd, { signal });
  video.addEventListener("seeking", () => ([isBeforeEnd, hasEnded] = [video.currentTime < endPosition, false]), { signal });
  video.addEventListener("play", () => hasEnded && (video.currentTime = position), { signal });
}

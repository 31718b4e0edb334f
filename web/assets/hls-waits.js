// Removes the waits that hls.js adds to a start or a seek. Segments are located by playlistOffset, because it shifts
// their `start` by the timestamps that it has parsed. journal/player-start.md has the measurements.
/** @import Hls from "hls.js" */
import { addSeekListener } from "./demand-reporter.js";

/** @typedef {{audioStreamController: {tick(): void}, bufferController: {unblockAudio(): void}}} PrivateControllers */

const SEGMENT_SECONDS = 2;
// The times of cues are rounded up to milliseconds, and Chromium truncates a position to microseconds.
const ROUNDING_SECONDS = 0.001;

/**
 * Returns the position for a seek to keyframeTime. An encoded segment that starts before the keyframe needs the whole
 * previous GOP decoded, so the seek goes to the next one.
 * @param {Hls} hls
 * @param {number} keyframeTime
 */
export function findSeekTarget(hls, keyframeTime) {
  const fragment = hls.latestLevelDetails?.fragments.find((next) => next.playlistOffset >= keyframeTime - 2 * ROUNDING_SECONDS);
  const startsAtKeyframes = /(original|-aligned)\/[^/]*$/.test(fragment?.url.split("?")[0] ?? "");
  return fragment && !startsAtKeyframes && fragment.playlistOffset < keyframeTime + SEGMENT_SECONDS ?
    fragment.playlistOffset + ROUNDING_SECONDS : keyframeTime;
}

/**
 * Ends two waits of the audio that delay a frame.
 * @param {Hls} hls
 * @param {HTMLVideoElement} video
 */
export function shortenAudioWaits(hls, video) {
  const { Events } = /** @type {typeof Hls} */ (hls.constructor);
  const { audioStreamController, bufferController } = /** @type {PrivateControllers} */ (/** @type {unknown} */ (hls));
  const lifetime = new AbortController();
  hls.once(Events.DESTROYING, () => lifetime.abort());
  // Audio that precedes the first video needs its timestamp, for which hls.js polls every 100 ms. It appends nothing meanwhile.
  hls.on(Events.INIT_PTS_FOUND, () => queueMicrotask(() => lifetime.signal.aborted || audioStreamController.tick()));
  // An append of audio waits for the video of its time, which never arrives after a seek. No other audio is requested meanwhile.
  addSeekListener(video, () => bufferController.unblockAudio(), lifetime.signal);
}

// Control of the embedded player by its parent, through postMessage. docs/player.md has the protocol.
/** @import {Playback} from "./playback.js" */
import { ProblemError } from "./api.js";
import { video } from "./controls.js";

const EVENT_TYPES = ["play", "playing", "pause", "waiting", "seeked", "timeupdate", "volumechange", "ratechange"];

/**
 * @param {string} origin
 * @param {string} pattern "*", an origin, or one whose host starts with "*.".
 */
function matchesOrigin(origin, pattern) {
  const [prefix, suffix] = pattern.toLowerCase().replace(/^(https:.*):443$|^(http:.*):80$/, "$1$2").split("*");
  return suffix === undefined ? origin === prefix : origin.startsWith(prefix) && origin.endsWith(suffix);
}

/**
 * @param {unknown} value
 * @param {number} min
 * @param {number} max
 */
function requireNumber(value, min, max) {
  if (typeof value === "number" && value >= min && value <= max) return value;
  throw new RangeError(`value is ${JSON.stringify(value)}, expected a number from ${min} to ${max}`);
}

/** @type {Record<string, (playback: Playback, value: unknown) => unknown>} */
const COMMAND_BY_NAME = {
  getState() {},
  // The start of loading aborts the first request to play, and repeats it.
  play: () => video.play().catch((error) => error.name === "AbortError" || Promise.reject(error)),
  pause: () => video.pause(),
  seek: (playback, value) => playback.seekTo(requireNumber(value, 0, Number.MAX_SAFE_INTEGER)),
  setMuted(_, value) {
    if (typeof value !== "boolean") throw new RangeError(`value is ${JSON.stringify(value)}, expected true or false`);
    video.muted = value;
  },
  setVolume: (_, value) => (video.volume = requireNumber(value, 0, 1)),
  setRate: (_, value) => (video.playbackRate = requireNumber(value, 0.25, 4)),
};

/**
 * Obeys the parent if its origin matches originPatterns. Events go only to an origin that has sent a command.
 * @param {string[]} originPatterns
 * @param {() => Playback} getPlayback
 * @returns {(type: string, error?: unknown) => void} Sends an event to the parent.
 */
export function connectParent(originPatterns, getPlayback) {
  let parentOrigin = "";
  /** @type {Map<string, unknown>} The events that a parent must get even if its first command follows them. */
  const earlyEvents = new Map();
  const sendEvent = (/** @type {string} */ type, /** @type {unknown} */ error = undefined) => {
    if (!parentOrigin) return void (["ready", "error"].includes(type) && earlyEvents.set(type, error));
    const { paused, muted, volume, defaultPlaybackRate: rate } = video;
    const cause = error instanceof Error && { code: error instanceof ProblemError ? error.code : error.name, detail: error.message };
    parent.postMessage({ playhead: type, ...getPlayback().getProgress(), paused, muted, volume, rate, ...cause }, parentOrigin);
  };
  for (const type of EVENT_TYPES) video.addEventListener(type, () => sendEvent(type));
  addEventListener("message", async ({ source, origin, data }) => {
    const isListed = origin !== "null" && [location.origin, ...originPatterns].some((pattern) => matchesOrigin(origin, pattern));
    // A page that is not in a frame is its own parent.
    if (source !== parent || parent === window || !isListed || typeof data?.playhead !== "string") return;
    parentOrigin = origin;
    earlyEvents.forEach((error, type) => sendEvent(type, error));
    earlyEvents.clear();
    try {
      const names = Object.keys(COMMAND_BY_NAME);
      if (!names.includes(data.playhead)) throw new RangeError(`playhead is "${data.playhead}", expected one of ${names.join(", ")}`);
      await COMMAND_BY_NAME[data.playhead](getPlayback(), data.value);
      sendEvent("state");
    } catch (error) {
      sendEvent("error", error);
    }
  });
  return sendEvent;
}

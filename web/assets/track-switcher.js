/** @import Hls from "hls.js" */
/** @import {TrackSelection} from "./types.js" */
import { findLevel, getHlsTracks, parseTrackName } from "./hls-tracks.js";

const SWITCH_LEAD_SECONDS = 4;
const BOUNDARY_TOLERANCE_SECONDS = 0.1;

/** Applies a viewer's choices to hls.js. An encoded track is demanded first, and the current one plays on until it is ready. */
export class TrackSwitcher {
  /** @type {string | undefined} */
  pendingRendition;
  /** @type {string | undefined} */
  #pendingAudio;
  /** Whether the buffer can hold video from before the last choice of a rendition. */
  #hasOutdatedBuffer = false;
  /** The position from which the chosen rendition has played. */
  #switchPosition = Infinity;
  /** The position before a seek. */
  #playedPosition = 0;
  #lifetime = new AbortController();
  #hls;
  #video;
  #durationSeconds;

  /**
   * @param {Hls} hls
   * @param {HTMLVideoElement} video
   * @param {number} durationSeconds
   */
  constructor(hls, video, durationSeconds) {
    this.#hls = hls;
    this.#video = video;
    this.#durationSeconds = durationSeconds;
    const { signal } = this.#lifetime;
    video.addEventListener("seeking", () => this.#discardOutdatedBuffer(), { signal });
    video.addEventListener("timeupdate", () => video.seeking || this.#recordPosition(), { signal });
  }

  getDemandedTracks() {
    const tracks = getHlsTracks(this.#hls);
    return tracks && { ...tracks, rendition: this.pendingRendition ?? tracks.rendition, audio: this.#pendingAudio ?? tracks.audio };
  }

  /**
   * @param {keyof TrackSelection} kind
   * @param {string} name
   */
  selectTrack(kind, name) {
    const [hls, { paused }] = [this.#hls, this.#video];
    if (kind === "rendition") {
      this.#hasOutdatedBuffer = name !== "";
      this.#switchPosition = Infinity;
      this.pendingRendition = paused || name === "" || name === "original" ? undefined : name;
      if (!this.pendingRendition) hls.nextLevel = findLevel(hls, name);
      // Only the original can go on loading meanwhile without a second encode.
      else if (getHlsTracks(hls)?.rendition !== "original") hls.loadLevel = findLevel(hls, name);
    } else if (kind === "audio") {
      const index = this.#findAudioTrack(name);
      const isEncoded = parseTrackName(hls.audioTracks[index]?.url) === name;
      this.#pendingAudio = isEncoded && !paused ? name : undefined;
      if (!this.#pendingAudio) hls.audioTrack = index;
    } else {
      hls.subtitleTrack = hls.subtitleTracks.findIndex(({ url }) => parseTrackName(url) === name);
    }
  }

  /** @param {number} readyUntil `ready_until_s` of the demanded tracks. */
  reportReadiness(readyUntil) {
    const [hls, { currentTime, paused, seeking }] = [this.#hls, this.#video];
    const [audio, rendition] = [this.#pendingAudio, this.pendingRendition];
    const isReadyAfter = (/** @type {number} */ position) =>
      paused || seeking || readyUntil >= Math.min(position + SWITCH_LEAD_SECONDS, this.#durationSeconds) - BOUNDARY_TOLERANCE_SECONDS;
    if (audio && isReadyAfter(currentTime)) {
      this.#pendingAudio = undefined;
      hls.nextAudioTrack = this.#findAudioTrack(audio);
    }
    // nextLevel discards the buffer from about this fragment on, which would stall playback while that is being encoded.
    const fragment = hls.latestLevelDetails?.fragments.find((next) => next.start > currentTime + SWITCH_LEAD_SECONDS);
    if (rendition && isReadyAfter(fragment?.end ?? Infinity)) {
      this.pendingRendition = undefined;
      hls.nextLevel = findLevel(hls, rendition);
    }
  }

  close() {
    this.#lifetime.abort();
  }

  /** @param {string} name */
  #findAudioTrack(name) {
    return this.#hls.audioTracks.findIndex(({ url }) => parseTrackName(url)?.endsWith(name));
  }

  #recordPosition() {
    this.#playedPosition = this.#video.currentTime;
    const hasSwitched = !this.pendingRendition && this.#hls.currentLevel === this.#hls.manualLevel;
    if (hasSwitched && this.#switchPosition === Infinity) this.#switchPosition = this.#playedPosition;
  }

  /** nextLevel keeps the segments around the playhead and other buffered ranges, so playback would run into them after a seek. */
  #discardOutdatedBuffer() {
    const { buffered, currentTime } = this.#video;
    const holdsPlayhead = (/** @type {number} */ index) => buffered.start(index) <= currentTime && currentTime < buffered.end(index);
    const precedesSwitch = currentTime < Math.min(this.#playedPosition, this.#switchPosition);
    const isBuffered = [...Array(buffered.length).keys()].some(holdsPlayhead);
    if (!this.#hasOutdatedBuffer || (isBuffered && !precedesSwitch)) return;
    // Only another seek discards the frames that this one has given to the decoder.
    const { Events } = /** @type {typeof Hls} */ (this.#hls.constructor);
    if (isBuffered) this.#hls.once(Events.BUFFER_FLUSHED, () => (this.#video.currentTime += 0));
    const level = this.pendingRendition ? findLevel(this.#hls, this.pendingRendition) : this.#hls.manualLevel;
    this.pendingRendition = undefined;
    this.#hasOutdatedBuffer = false;
    this.#hls.currentLevel = level;
  }
}

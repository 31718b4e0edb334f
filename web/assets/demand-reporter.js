/** @import {DemandResult, TrackSelection} from "./types.js" */
import { resolveApiUrl, sendRequest } from "./api.js";

const RESTATE_INTERVAL_MS = 2000;
const MIN_RATE = 0.25;
const MAX_RATE = 4;
const DEFAULT_START_BUFFER_SECONDS = 1.5;
// A must segment is ready within this time. One that is not may have failed, and must not block the media before it.
const MAX_HOLD_MS = 3000;
const BUFFER_POLL_INTERVAL_MS = 10;
// Players skip a gap of this length before the first frame of a segment.
const MAX_GAP_SECONDS = 0.25;

/**
 * @typedef {object} DemandReporterOptions
 * @property {string} titleId
 * @property {() => TrackSelection | undefined} getTracks Returns the tracks that the player loads, or undefined until it has chosen.
 * @property {string} [gatewayUrl] The gateway's root, with a proxy's path prefix. Defaults to the origin of the page.
 * @property {string} [token] A playback token for the title.
 * @property {number} [startBufferSeconds] The playback time to buffer after a seek before playback continues. 0 disables the hold.
 * @property {(isHeld: boolean) => void} [onHoldChange]
 * @property {(result: DemandResult) => void} [onResult]
 * @property {(error: Error) => void} [onError] Reporting continues after an error.
 */

/**
 * Keeps playbackRate at 0 after a seek until enough is buffered. A browser would play the rest of the first
 * segment, however short, and then freeze until the second is encoded. See journal/web-player.md.
 */
class SeekHold {
  #video;
  #options;
  /** The rate to restore, or 0 while playback is not held. */
  #heldRate = 0;
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #timer;

  /**
   * @param {HTMLMediaElement} video
   * @param {DemandReporterOptions} options
   * @param {AbortSignal} signal
   */
  constructor(video, options, signal) {
    this.#video = video;
    this.#options = options;
    video.addEventListener("seeking", () => this.#startHold(), { signal });
    video.addEventListener("ratechange", () => this.#heldRate && this.#suspendRate(), { signal });
    signal.addEventListener("abort", () => this.#endHold());
  }

  getSelectedRate() {
    return this.#video.playbackRate || this.#heldRate;
  }

  #startHold() {
    if (!this.getSelectedRate() || this.#hasStartBuffer()) return;
    this.#suspendRate();
    this.#options.onHoldChange?.(true);
    let seekEndMs = performance.now();
    clearInterval(this.#timer);
    // A media element has no event for an append to its buffer.
    this.#timer = setInterval(() => {
      if (this.#video.seeking) seekEndMs = performance.now();
      if (this.#hasStartBuffer() || performance.now() - seekEndMs > MAX_HOLD_MS) this.#endHold();
    }, BUFFER_POLL_INTERVAL_MS);
  }

  #suspendRate() {
    this.#heldRate = this.getSelectedRate();
    if (this.#video.playbackRate) this.#video.playbackRate = 0;
  }

  #endHold() {
    if (!this.#heldRate) return;
    clearInterval(this.#timer);
    this.#video.playbackRate = this.getSelectedRate();
    this.#heldRate = 0;
    this.#options.onHoldChange?.(false);
  }

  #hasStartBuffer() {
    const { buffered, currentTime, duration } = this.#video;
    const requiredSeconds = (this.#options.startBufferSeconds ?? DEFAULT_START_BUFFER_SECONDS) * this.getSelectedRate();
    let bufferEnd = currentTime;
    for (let index = 0; index < buffered.length && buffered.start(index) <= bufferEnd + MAX_GAP_SECONDS; index++) {
      bufferEnd = Math.max(bufferEnd, buffered.end(index));
    }
    return bufferEnd >= Math.min(currentTime + requiredSeconds, duration - MAX_GAP_SECONDS);
  }
}

/** States the playhead of a media element to a gateway: on every seek, pause and rate change, and every 2 s. */
export class DemandReporter {
  // crypto.randomUUID is missing on pages that are served without TLS.
  sessionId = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  /** Whether the latest statement awaits its response. */
  hasPendingReport = false;
  #video;
  #options;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #seekHold;
  #sequence = 0;
  #lifetime = new AbortController();
  #pendingRequest = new AbortController();

  /**
   * @param {HTMLMediaElement} video
   * @param {DemandReporterOptions} options
   */
  constructor(video, options) {
    this.#video = video;
    this.#options = options;
    const { signal } = this.#lifetime;
    this.#seekHold = new SeekHold(video, options, signal);
    for (const type of ["seeking", "play", "pause", "resize"]) {
      video.addEventListener(type, () => this.reportDemand(), { signal });
    }
    video.addEventListener("ratechange", () => video.playbackRate && this.reportDemand(), { signal });
    addEventListener("pagehide", () => this.#withdrawDemand(), { signal });
    this.#scheduleReport(RESTATE_INTERVAL_MS);
  }

  /** @param {number} delayMs */
  #scheduleReport(delayMs) {
    clearTimeout(this.#timer);
    if (!this.#lifetime.signal.aborted) this.#timer = setTimeout(() => this.reportDemand(), delayMs);
  }

  /**
   * Returns the URL for the player to load. It ties the player's segment requests to this session.
   * @param {string} path The `playlist_url` of the title.
   */
  buildPlaylistUrl(path) {
    const url = this.#resolveUrl(path);
    url.searchParams.set("session", this.sessionId);
    if (this.#options.token) url.searchParams.set("token", this.#options.token);
    return url.href;
  }

  /** States the demand now. Call it when the result of `getTracks` changes. */
  async reportDemand() {
    const { titleId, token, getTracks, onResult, onError } = this.#options;
    const { currentTime, paused, ended } = this.#video;
    this.#scheduleReport(RESTATE_INTERVAL_MS);
    const tracks = !this.#lifetime.signal.aborted && !ended && getTracks();
    if (!tracks) return;
    // Superseded statements would occupy the few connections that the browser opens to one host.
    this.#pendingRequest.abort();
    const { signal } = (this.#pendingRequest = new AbortController());
    const rate = paused ? 0 : Math.min(Math.max(this.#seekHold.getSelectedRate(), MIN_RATE), MAX_RATE);
    const body = JSON.stringify({ title: titleId, ...tracks, position_s: currentTime, rate, sequence: ++this.#sequence });
    this.hasPendingReport = true;
    try {
      const url = this.#resolveUrl(`/v1/sessions/${this.sessionId}/demand`);
      const result = await (await sendRequest(url, { method: "PUT", body, token, signal })).json();
      if (result.waiting?.retry_after_s) this.#scheduleReport(1000 * result.waiting.retry_after_s);
      onResult?.(result);
    } catch (error) {
      if (!signal.aborted) onError?.(/** @type {Error} */ (error));
    }
    if (signal === this.#pendingRequest.signal) this.hasPendingReport = false;
  }

  /** Stops reporting and withdraws the demand. */
  close() {
    clearTimeout(this.#timer);
    this.#lifetime.abort();
    this.#withdrawDemand();
  }

  #withdrawDemand() {
    this.#pendingRequest.abort();
    const url = this.#resolveUrl(`/v1/sessions/${this.sessionId}`);
    // If the request fails, the demand expires after its TTL.
    sendRequest(url, { method: "DELETE", token: this.#options.token, keepalive: true }).catch(() => {});
  }

  /** @param {string} path */
  #resolveUrl(path) {
    return resolveApiUrl(path, this.#options.gatewayUrl ?? location.origin);
  }
}

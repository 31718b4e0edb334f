/** @import {DemandResult, TrackSelection} from "./types.js" */
import { sendRequest } from "./api.js";

const RESTATE_INTERVAL_MS = 2000;
const MIN_RATE = 0.25;
const MAX_RATE = 4;

/**
 * @typedef {object} DemandReporterOptions
 * @property {string} titleId
 * @property {() => TrackSelection | undefined} getTracks Returns the tracks that the player loads, or undefined until it has chosen.
 * @property {string} [gatewayUrl] Defaults to the origin of the page.
 * @property {string} [token] A playback token for the title.
 * @property {(result: DemandResult) => void} [onResult]
 * @property {(error: Error) => void} [onError] Reporting continues after an error.
 */

/** States the playhead of a media element to a gateway: on every seek, pause and rate change, and every 2 s. */
export class DemandReporter {
  // crypto.randomUUID is missing on pages that are served without TLS.
  sessionId = crypto.getRandomValues(new BigUint64Array(2)).join("-");
  #video;
  #options;
  #timer;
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
    for (const type of ["seeking", "play", "pause", "ratechange", "resize"]) {
      video.addEventListener(type, () => this.reportDemand(), { signal });
    }
    addEventListener("pagehide", () => this.#withdrawDemand(), { signal });
    this.#timer = setInterval(() => this.reportDemand(), RESTATE_INTERVAL_MS);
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
    const { currentTime, paused, playbackRate, ended } = this.#video;
    const tracks = !this.#lifetime.signal.aborted && !ended && getTracks();
    if (!tracks) return;
    // Superseded statements would occupy the few connections that the browser opens to one host.
    this.#pendingRequest.abort();
    const { signal } = (this.#pendingRequest = new AbortController());
    const rate = paused ? 0 : Math.min(Math.max(playbackRate, MIN_RATE), MAX_RATE);
    const body = JSON.stringify({ title: titleId, ...tracks, position_s: currentTime, rate, sequence: ++this.#sequence });
    try {
      const url = this.#resolveUrl(`/v1/sessions/${this.sessionId}/demand`);
      const result = await (await sendRequest(url, { method: "PUT", body, token, signal })).json();
      onResult?.(result);
    } catch (error) {
      if (!signal.aborted) onError?.(/** @type {Error} */ (error));
    }
  }

  /** Stops reporting and withdraws the demand. */
  close() {
    clearInterval(this.#timer);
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
    return new URL(path, this.#options.gatewayUrl ?? location.href);
  }
}

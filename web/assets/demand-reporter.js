/** @import {DemandResult, Experience, TrackSelection} from "./types.js" */
import { resolveApiUrl, sendRequest } from "./api.js";

const RESTATE_INTERVAL_MS = 2000;
const MIN_REPEAT_INTERVAL_MS = 400;
const MIN_RATE = 0.25;
const MAX_RATE = 4;
const DEFAULT_START_BUFFER_SECONDS = 1.5;
// A must segment is ready within this time. One that is not may have failed, and must not block the media before it.
const MAX_HOLD_MS = 3000;
const BUFFER_POLL_INTERVAL_MS = 10;
// Players skip a gap of this length before the first frame of a segment.
const MAX_GAP_SECONDS = 0.25;
// hls.js seeks by less than this to end a stall.
const MAX_NUDGE_SECONDS = 0.5;
const MAX_REPORTED_SEEK_COUNT = 16;

/**
 * @typedef {object} DemandReporterOptions
 * @property {string} titleId
 * @property {() => TrackSelection | undefined} getTracks Returns the tracks that the player loads, or undefined until it has chosen.
 * @property {string} [gatewayUrl] The gateway's root, with a proxy's path prefix. Defaults to the origin of the page.
 * @property {string} [token] A playback token for the title.
 * @property {number} [startBufferSeconds] The playback time to buffer after a seek before playback continues. 0 disables the hold.
 * @property {number} [startTimeMs] The `performance.now()` of the viewer's request to play, if it precedes the play event.
 * @property {(isHeld: boolean) => void} [onHoldChange]
 * @property {(seconds: number) => void} [onWaitEnd] Gets the time from the start or a seek until playback can continue.
 * @property {() => void} [onStall]
 * @property {(result: DemandResult) => void} [onResult]
 * @property {(error: Error) => void} [onError] Reporting continues after an error.
 */

/**
 * Calls listener for each seek, except those that hls.js makes to end a stall.
 * @param {HTMLMediaElement} video
 * @param {() => void} listener
 * @param {AbortSignal} signal
 */
export function addSeekListener(video, listener, signal) {
  let lastPosition = 0;
  video.addEventListener("timeupdate", () => {
    if (!video.seeking) lastPosition = video.currentTime;
  }, { signal });
  video.addEventListener("seeking", () => {
    if (Math.abs(video.currentTime - lastPosition) > MAX_NUDGE_SECONDS) listener();
    lastPosition = video.currentTime;
  }, { signal });
}

/** Measures the viewer's waits and stalls, for the `experience` of a demand statement. */
class ExperienceMeter {
  /** @type {"idle" | "startup" | "seek" | "stall" | "ready"} */
  #state = "idle";
  #stateStartMs = 0;
  #countedUntilMs = 0;
  #isPlaying = false;
  /** @type {Experience} The figures since #report. */
  #figures = { number: 1, seeks_s: [], stall_count: 0, stall_s: 0, play_s: 0 };
  /** @type {Experience | undefined} It is repeated until a gateway has counted it. */
  #report;
  #video;
  #options;

  /**
   * @param {HTMLMediaElement} video
   * @param {DemandReporterOptions} options
   * @param {AbortSignal} signal
   */
  constructor(video, options, signal) {
    this.#video = video;
    this.#options = options;
    if (video.played.length > 0) this.#setState("ready");
    else if (video.autoplay || !video.paused) this.beginStartup(performance.now());
    video.addEventListener("play", () => this.beginStartup(performance.now()), { signal });
    addSeekListener(video, () => ["idle", "startup"].includes(this.#state) || this.#setState("seek"), signal);
    video.addEventListener("waiting", () => this.#beginStall(), { signal });
    for (const type of ["canplay", "playing", "seeked", "ratechange", "pause"]) {
      video.addEventListener(type, () => this.#endWait(), { signal });
    }
  }

  /** @param {number} startMs */
  beginStartup(startMs) {
    if (this.#state === "idle") this.#setState("startup", startMs);
  }

  takeReport() {
    this.#countTime();
    if (this.#report) return this.#report;
    this.#report = this.#figures;
    this.#figures = { number: this.#report.number + 1, seeks_s: [], stall_count: 0, stall_s: 0, play_s: 0 };
    return this.#report;
  }

  /** @param {Experience} report */
  confirmReport(report) {
    if (report === this.#report) this.#report = undefined;
  }

  #beginStall() {
    if (this.#state !== "ready" || this.#video.seeking) return;
    this.#setState("stall");
    this.#figures.stall_count++;
    this.#options.onStall?.();
  }

  #endWait() {
    this.#countTime();
    const { playbackRate, readyState, seeking, HAVE_FUTURE_DATA } = this.#video;
    if (this.#state === "idle" || playbackRate === 0 || seeking || readyState < HAVE_FUTURE_DATA) return;
    const seconds = (performance.now() - this.#stateStartMs) / 1000;
    if (this.#state === "startup") this.#figures.startup_s = seconds;
    if (this.#state === "seek" && this.#figures.seeks_s.length < MAX_REPORTED_SEEK_COUNT) this.#figures.seeks_s.push(seconds);
    if (this.#state === "startup" || this.#state === "seek") this.#options.onWaitEnd?.(seconds);
    this.#setState("ready");
  }

  /** @param {"startup" | "seek" | "stall" | "ready"} state */
  #setState(state, startMs = performance.now()) {
    this.#countTime();
    this.#state = state;
    this.#stateStartMs = startMs;
  }

  #countTime() {
    const seconds = this.#isPlaying ? (performance.now() - this.#countedUntilMs) / 1000 : 0;
    if (this.#state === "ready") this.#figures.play_s += seconds;
    if (this.#state === "stall") this.#figures.stall_s += seconds;
    this.#countedUntilMs = performance.now();
    this.#isPlaying = !this.#video.paused;
  }
}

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
  #meter;
  #sequence = 0;
  #latest = { key: "", sentAtMs: 0 };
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
    this.#meter = new ExperienceMeter(video, options, signal);
    if (options.startTimeMs !== undefined) this.#meter.beginStartup(options.startTimeMs);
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
    const rate = paused ? 0 : Math.min(Math.max(this.#seekHold.getSelectedRate(), MIN_RATE), MAX_RATE);
    // A start causes several events, and each abort would close a connection.
    const key = JSON.stringify([tracks, currentTime, rate]);
    if (this.hasPendingReport && key === this.#latest.key &&
      performance.now() - this.#latest.sentAtMs < MIN_REPEAT_INTERVAL_MS) return;
    this.#latest = { key, sentAtMs: performance.now() };
    // Superseded statements would occupy the few connections that the browser opens to one host.
    this.#pendingRequest.abort();
    const { signal } = (this.#pendingRequest = new AbortController());
    const experience = this.#meter.takeReport();
    const body = JSON.stringify({ title: titleId, ...tracks, position_s: currentTime, rate, sequence: ++this.#sequence,
      experience });
    this.hasPendingReport = true;
    try {
      const url = this.#resolveUrl(`/v1/sessions/${this.sessionId}/demand`);
      const result = await (await sendRequest(url, { method: "PUT", body, token, signal })).json();
      if (result.waiting?.retry_after_s) this.#scheduleReport(1000 * result.waiting.retry_after_s);
      else this.#meter.confirmReport(experience);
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

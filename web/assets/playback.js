/** @import {DemandResult, PlaybackEngine, PlaybackHost, Title, TrackSelection} from "./types.js" */
import { GATEWAY_URL, ProblemError, resolveApiUrl } from "./api.js";
import { scheduleControls, video } from "./controls.js";
import { addSeekListener, DemandReporter } from "./demand-reporter.js";
import { createButton, createElement, getElement, setTexts } from "./dom.js";
import { watchEnd } from "./end.js";
import { createEngine, hlsLoading, prepareStart } from "./engines.js";
import { isTransientError } from "./errors.js";
import { splitPath } from "./format.js";
import { bindPlaybackKeys } from "./keys.js";
import { createTrackMenus, findBitmapName, formatRendition, getLoadedChoices, selectBitmap, updateTrackMenus } from "./menus.js";
import { showNotice } from "./notice.js";
import { SeekBar } from "./seek-bar.js";

// The delay is up to twice this, so that the viewers of a restarted gateway do not return at once.
const MIN_RETRY_DELAY_MS = 1000;
const MIN_OFFER_DURATION_MS = 60_000;
const END_MARGIN_SECONDS = 1;
// In the first 3 s of a stall, frequent statements find a silent gateway in time for a must segment.
const STALL_REPORT_INTERVAL_MS = 500;
const MAX_STALL_REPORT_COUNT = 6;
// A restarted gateway omits the original until it reaches a worker. Playback that was on it waits for so many retries.
const MAX_ORIGINAL_RETRY_COUNT = 5;

const canPlay = () => video.readyState >= video.HAVE_FUTURE_DATA && !video.error;

/** A replaced title plays on in its new version. @param {unknown} error */
const canRecover = (error) => isTransientError(error) || (error instanceof ProblemError && error.code === "version_gone");

/** The response to a demand statement, not a retry, ends such an error. @param {unknown} error */
const isWaitingError = (error) => error instanceof ProblemError && error.isWaiting;

/** Plays one title until signal aborts, and recovers from failures at the same position. */
export class Playback {
  #host;
  #path;
  #requestOptions;
  #bookmark;
  #reporter;
  /** @type {Title | undefined} */
  #title;
  /** Ends with the version of #title. */
  #versionLifetime = new AbortController();
  /** @type {PlaybackEngine | undefined} */
  #engine;
  /** @type {TrackSelection | undefined} They are demanded until the first engine has chosen. */
  #firstTracks;
  #originalRetryCount = 0;
  #isDeferred;
  /** @type {{error: unknown, isLoading?: boolean} | undefined} It is shown while the video cannot play. */
  #failure;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #retryTimer;
  /** @type {DemandResult["waiting"]} */
  #waiting;
  /** @type {{rendition: string, takenAtMs: number} | undefined} It overrides automatic quality. */
  #offer;
  #stallReportCount = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #stallTimer;

  /**
   * @param {string} titleId
   * @param {PlaybackHost} host
   */
  constructor(titleId, host) {
    const { token, signal, startTimeMs, onWaitEnd, onStall } = host;
    this.#host = host;
    this.#path = `/v1/titles/${encodeURIComponent(titleId)}`;
    this.#requestOptions = { token, signal };
    this.#bookmark = host.bookmark;
    this.#isDeferred = startTimeMs === undefined;
    this.#reporter = new DemandReporter(video, {
      titleId, token, startTimeMs, onWaitEnd, onStall, gatewayUrl: GATEWAY_URL,
      getTracks: () => (this.#engine?.hidesTracks ? undefined : (this.getTracks() ?? this.#firstTracks)),
      onResult: (result) => this.#applyDemandResult(result),
      onError: () => this.#resumeAfterWait(),
    });
    signal.addEventListener("abort", () => {
      clearTimeout(this.#retryTimer);
      this.#versionLifetime.abort();
      this.#reporter.close();
      this.#engine?.close();
      showNotice([]);
    });
    for (const type of ["waiting", "canplay", "seeking"]) video.addEventListener(type, () => this.#updateNotice(), { signal });
    for (const type of ["timeupdate", "seeking"]) video.addEventListener(type, () => this.#recordPosition(), { signal });
    for (const type of ["waiting", "seeking"]) video.addEventListener(type, () => this.#watchStall(0), { signal });
    video.addEventListener("play", () => this.#endDeferral(), { signal });
    addSeekListener(video, () => this.#resumeAfterSeek(), signal);
    bindPlaybackKeys(video, signal);
    watchEnd(video, host);
    scheduleControls();
  }

  getTracks() {
    return this.#engine?.getTracks();
  }

  getProgress() {
    return { position_s: this.#engine ? video.currentTime : this.#bookmark.position, duration_s: this.#title?.duration_s };
  }

  /** Reports whether the session must send nothing but its demand. */
  isQueued() {
    return Boolean(this.#waiting?.retry_after_s);
  }

  /** @param {number} position */
  seekTo(position) {
    video.currentTime = this.#bookmark.position = position;
  }

  /** Starts or resumes loading. Buffered media of the same version is kept. */
  async loadTitle() {
    clearTimeout(this.#retryTimer);
    try {
      const title = selectBitmap(await this.#host.fetchDocument(this.#path, this.#requestOptions), this.#bookmark);
      const isNewVersion = title.version !== this.#title?.version || title.playlist_url !== this.#title?.playlist_url;
      this.#title = title;
      if (!this.#isDeferred) await this.#startLoading(title, isNewVersion);
      else this.#showPoster(title);
      if (isNewVersion) this.#showTitle(title);
      this.#updateNotice();
    } catch (error) {
      this.#handleFailure(error);
    }
  }

  /** @param {Title} title */
  #showTitle(title) {
    document.title = `${splitPath(title.name)[1]} · playhead`;
    this.#versionLifetime.abort();
    const { signal } = (this.#versionLifetime = new AbortController());
    new SeekBar(title, { ...this.#requestOptions, signal }, (time) => this.#seekToKeyframe(time));
    this.#host.onTitle(title);
  }

  /** @param {Title} title */
  #showPoster({ poster_url: path }) {
    const { token } = this.#requestOptions;
    if (path) video.poster = resolveApiUrl(token ? `${path}?token=${token}` : path).href;
    // A pause or a new source rejects the promise.
    Object.assign(getElement("start"), { hidden: false, onclick: () => video.play().catch(() => {}) });
  }

  #endDeferral() {
    if (!this.#isDeferred) return;
    this.#isDeferred = false;
    getElement("start").hidden = true;
    if (this.#title) this.#startLoading(this.#title, true).catch((error) => this.#handleFailure(error));
  }

  /**
   * @param {Title} title
   * @param {boolean} isNewVersion
   */
  async #startLoading(title, isNewVersion) {
    const position = Math.max(Math.min(this.#bookmark.position, title.duration_s - END_MARGIN_SECONDS), 0);
    const isFirstEngine = !this.#engine;
    if (isFirstEngine) {
      video.currentTime = position;
      this.#firstTracks = prepareStart(video, title, this.#bookmark, this.#reporter.buildPlaylistUrl(title.playlist_url));
      // The first statement then has the rate of playback.
      video.play().catch(() => {});
      this.#reporter.reportDemand();
      await hlsLoading;
      this.#requestOptions.signal.throwIfAborted();
    }
    if (this.#failure) this.#failure.isLoading = true;
    if (!isNewVersion && canPlay() && this.#engine?.resumeLoading) this.#engine.resumeLoading();
    else this.#startEngine(title, position);
    if ((isNewVersion || isFirstEngine) && this.#engine?.selectTrack) {
      createTrackMenus(title, (kind, name) => this.#selectTrack(kind, name));
    }
  }

  /**
   * @param {Title} title
   * @param {number} position
   */
  #startEngine(title, position) {
    const shouldPlay = !this.#engine || !video.paused || video.error;
    const wasOnOriginal = this.#engine?.getRenditions?.().playing === "original";
    this.#originalRetryCount = wasOnOriginal ? MAX_ORIGINAL_RETRY_COUNT : Math.max(this.#originalRetryCount - 1, 0);
    const firstRendition = this.#engine ? undefined : this.#firstTracks?.rendition;
    if (this.#engine) this.#firstTracks = undefined;
    this.#engine?.close();
    this.#engine = createEngine(video, {
      title, start: { ...this.#bookmark, position }, offeredRendition: this.#offer?.rendition, firstRendition,
      requiresOriginal: this.#originalRetryCount > 0 && Boolean(title.original),
      playlistUrl: this.#reporter.buildPlaylistUrl(title.playlist_url),
      onTrackChange: (kind) => this.#followTrackChange(kind),
      onError: (error) => this.#handleFailure(error),
      onSubtitleError: (error) => setTexts({ "subtitle-error": `The subtitles were turned off: ${error.message}` }),
    });
    video.currentTime = position;
    // If the browser refuses autoplay, the viewer starts playback with the controls.
    if (shouldPlay) video.play().catch(() => {});
  }

  /** @param {number} time */
  #seekToKeyframe(time) {
    const { buffered } = video;
    const isBuffered = [...Array(buffered.length).keys()].some((index) =>
      buffered.start(index) <= time && time < buffered.end(index));
    video.currentTime = (!isBuffered && this.#engine?.findSeekTarget?.(time)) || time;
  }

  /**
   * @param {keyof TrackSelection} kind
   * @param {string} name
   */
  #selectTrack(kind, name) {
    this.#bookmark[kind] = name;
    setTexts({ "subtitle-error": "" });
    if (kind === "rendition") this.#offer = undefined;
    const needsOtherVideo = kind === "subtitles" && findBitmapName(name) !== findBitmapName(this.#title?.renditions[0]?.name);
    // An engine that has stopped, or whose request is held, would not load the track.
    if (needsOtherVideo || (this.#title && !canPlay() && (this.#failure || this.#waiting))) this.loadTitle();
    else this.#engine?.selectTrack?.(kind, name);
  }

  /** The browser's own menu and the playlist's defaults change tracks too. @param {keyof TrackSelection} kind */
  #followTrackChange(kind) {
    if (!this.#engine || !this.#title) return;
    const hasMenu = kind === "audio" ? this.#title.audio_tracks.length > 1 : this.#title.subtitle_tracks.length > 0;
    const name = kind !== "rendition" && hasMenu && getLoadedChoices(this.#engine)?.[kind];
    if (name) this.#bookmark[kind] = name;
    this.#host.onTrackChange?.();
    updateTrackMenus(this.#engine);
    this.#reporter.reportDemand();
  }

  #recordPosition() {
    if (this.#engine) this.#bookmark.position = video.ended ? 0 : video.currentTime;
  }

  /** @param {DemandResult} result */
  #applyDemandResult(result) {
    this.#host.onDemandResult?.(result);
    this.#engine?.reportReadiness?.(result.ready_until_s);
    // The requests that were refused during a wait are no failure once it has ended.
    if (this.#waiting && this.#failure?.isLoading) this.#failure = undefined;
    this.#waiting = result.waiting;
    this.#watchStall(this.#stallReportCount);
    const rendition = result.waiting?.offer?.rendition;
    const renditions = this.#engine?.getRenditions?.();
    const isOverloaded = result.waiting || result.windows.some(({ tier, status }) => tier === "soon" && status === "busy");
    if (this.#title && rendition && renditions?.selected === "" && renditions.available.includes(rendition) && !canPlay()) {
      this.#offer = { rendition, takenAtMs: performance.now() };
      this.loadTitle();
    } else if (this.#offer && !isOverloaded && performance.now() - this.#offer.takenAtMs > MIN_OFFER_DURATION_MS) {
      this.#offer = undefined;
      this.#engine?.endOffer?.();
    } else if (!result.waiting?.retry_after_s) {
      this.#resumeAfterWait();
    }
    this.#updateNotice();
  }

  /** Restates the demand soon if the video stalls. @param {number} reportCount The statements that the stall has caused. */
  #watchStall(reportCount) {
    clearTimeout(this.#stallTimer);
    this.#stallReportCount = reportCount;
    this.#stallTimer = setTimeout(() => {
      // A new statement would abort the pending one, before a proxy has moved it to another gateway.
      const isStalled = !canPlay() && !this.#waiting && !this.#failure && !this.#reporter.hasPendingReport;
      if (isStalled && this.#stallReportCount++ < MAX_STALL_REPORT_COUNT) this.#reporter.reportDemand();
    }, STALL_REPORT_INTERVAL_MS);
  }

  #resumeAfterWait() {
    if (this.#failure && !this.#failure.isLoading && isWaitingError(this.#failure.error)) this.loadTitle();
  }

  /** @param {unknown} error */
  #handleFailure(error) {
    if (this.#requestOptions.signal.aborted) return;
    this.#failure = { error };
    if (!canRecover(error)) this.#host.onFailure?.(error);
    if (!(error instanceof ProblemError && error.code === "busy")) this.#waiting = undefined;
    clearTimeout(this.#retryTimer);
    if (isWaitingError(error)) this.#waiting ??= {};
    else if (canRecover(error)) this.#retryTimer = setTimeout(() => this.loadTitle(), MIN_RETRY_DELAY_MS * (1 + Math.random()));
    this.#updateNotice();
  }

  /** A seek can pass the damaged part of a title. */
  #resumeAfterSeek() {
    if (!this.#failure || this.#failure.isLoading || canRecover(this.#failure.error) || !this.#engine?.resumeLoading) return;
    this.#failure = undefined;
    this.#engine.resumeLoading();
    this.#updateNotice();
  }

  #updateNotice() {
    if (canPlay()) {
      if (this.#failure?.isLoading) this.#failure = undefined;
      showNotice([]);
    } else if (this.#waiting && !this.#engine?.hidesTracks) {
      const rendition = this.#engine?.selectTrack && this.#waiting.offer?.rendition;
      showNotice(
        [createElement("strong", "", "Waiting for an encoder"),
          createElement("p", "", "You are in the queue. Playback starts by itself.")],
        rendition ? [createButton(`Switch to ${formatRendition(rendition)}`,
          () => this.#selectTrack("rendition", rendition))] : [],
      );
    } else if (this.#failure && !isWaitingError(this.#failure.error)) {
      const { error } = this.#failure;
      const note = canRecover(error) ? [createElement("p", "", "Playback resumes by itself.")] : [];
      showNotice([...this.#host.describeError(error), ...note], [], () => this.loadTitle());
    } else {
      showNotice([]);
    }
  }
}

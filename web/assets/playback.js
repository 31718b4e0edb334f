/** @import {DemandResult, PlaybackEngine, Timeline, Title, TrackSelection} from "./types.js" */
import { GATEWAY_URL, ProblemError } from "./api.js";
import { buildBookmarkUrl, loadBookmark, saveBookmark } from "./bookmark.js";
import { DemandReporter } from "./demand-reporter.js";
import { createButton, createElement, getElement, setTexts } from "./dom.js";
import { createEngine } from "./engines.js";
import { decodeTitleId, splitPath } from "./format.js";
import { bindPlaybackKeys } from "./keys.js";
import { createTrackMenus, formatRendition, getLoadedChoices, updateTrackMenus } from "./menus.js";
import { showNotice } from "./notice.js";
import { describeError, fetchDocument, isTransientError, pollDocument } from "./page.js";
import { addSeekListener, measureWaits, showDemandResult } from "./statistics.js";
import { drawTimeline } from "./timeline.js";
import { getToken } from "./tokens.js";

const TIMELINE_INTERVAL_MS = 400;
// Browsers limit the rate of history updates, which scrubbing would exceed.
const SAVE_INTERVAL_MS = 350;
// The delay is up to twice this, so that the viewers of a restarted gateway do not return at once.
const MIN_RETRY_DELAY_MS = 1000;
const MIN_OFFER_DURATION_MS = 60_000;
// A gateway omits the original while it reaches no worker. A player that had it refuses this many such playlists.
const MAX_ORIGINAL_RETRY_COUNT = 10;
const END_MARGIN_SECONDS = 1;
// In the first 3 s of a stall, frequent statements find a silent gateway in time for a must segment.
const STALL_REPORT_INTERVAL_MS = 500;
const MAX_STALL_REPORT_COUNT = 6;

const video = /** @type {HTMLVideoElement} */ (getElement("video"));
// A new source resets playbackRate to defaultPlaybackRate.
video.onratechange = () => {
  if (video.playbackRate && video.playbackRate !== video.defaultPlaybackRate) video.defaultPlaybackRate = video.playbackRate;
};

const canPlay = () => video.readyState >= video.HAVE_FUTURE_DATA && !video.error;

/** A replaced title plays on in its new version. @param {unknown} error */
const canRecover = (error) => isTransientError(error) || (error instanceof ProblemError && error.code === "version_gone");

/** The file of a title can return, as when it is removed and then copied again. @param {unknown} error */
const isMissingTitleError = (error) => error instanceof ProblemError && error.code === "title_not_found";

/** The response to a demand statement, not a retry, ends such an error. @param {unknown} error */
const isWaitingError = (error) => error instanceof ProblemError && error.isWaiting;

/** @param {string} path */
function showTitleName(path) {
  const [directory, baseName] = splitPath(path);
  document.title = `${baseName} · playhead`;
  setTexts({ "title-name": baseName, "title-directory": directory });
}

/** Plays one title until signal aborts, and recovers from failures at the same position. */
export class Playback {
  #titleId;
  #path;
  #requestOptions;
  #bookmark;
  #reporter;
  /** @type {Title | undefined} */
  #title;
  /** @type {PlaybackEngine | undefined} */
  #engine;
  /** @type {{error: unknown, isOpening: boolean, isLoading?: boolean} | undefined} It is shown while the video cannot play. */
  #failure;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #retryTimer;
  /** @type {DemandResult["waiting"]} */
  #waiting;
  /** @type {{rendition: string, takenAtMs: number} | undefined} It overrides automatic quality. */
  #offer;
  #remainingOriginalRetryCount = 0;
  #stallReportCount = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #stallTimer;

  /**
   * @param {string} titleId
   * @param {AbortSignal} signal
   */
  constructor(titleId, signal) {
    const token = getToken(titleId);
    this.#titleId = titleId;
    this.#path = `/v1/titles/${encodeURIComponent(titleId)}`;
    this.#requestOptions = { token, signal };
    this.#bookmark = loadBookmark(titleId);
    this.#reporter = new DemandReporter(video, {
      titleId, token, gatewayUrl: GATEWAY_URL, getTracks: () => this.#engine?.getTracks(),
      onResult: (result) => this.#applyDemandResult(result),
      onError: () => this.#resumeAfterWait(),
      onHoldChange: (isHeld) => video.classList.toggle("held", isHeld),
    });
    const saveTimer = setInterval(() => this.#engine && saveBookmark(titleId, this.#bookmark), SAVE_INTERVAL_MS);
    signal.addEventListener("abort", () => {
      clearInterval(saveTimer);
      clearTimeout(this.#retryTimer);
      this.#reporter.close();
      this.#engine?.close();
      video.classList.remove("opening");
      showNotice([]);
    });
    for (const type of ["waiting", "canplay", "seeking"]) video.addEventListener(type, () => this.#updateNotice(), { signal });
    for (const type of ["timeupdate", "seeking"]) video.addEventListener(type, () => this.#recordPosition(), { signal });
    for (const type of ["waiting", "seeking"]) video.addEventListener(type, () => this.#watchStall(0), { signal });
    addSeekListener(() => this.#resumeAfterSeek(), signal);
    measureWaits(signal);
    bindPlaybackKeys(video, signal);
    showTitleName(decodeTitleId(titleId));
    this.#updateNotice();
  }

  /** Returns a link to the current position and tracks. */
  buildLink() {
    return buildBookmarkUrl(this.#titleId, this.#bookmark).href;
  }

  /** Starts or resumes loading. Buffered media of the same version is kept. */
  async loadTitle() {
    clearTimeout(this.#retryTimer);
    try {
      /** @type {Title} */
      const title = await fetchDocument(this.#path, this.#requestOptions);
      const previous = this.#title;
      this.#title = title;
      if (this.#failure) this.#failure.isLoading = true;
      if (title.version === previous?.version && canPlay() && this.#engine?.resumeLoading) this.#engine.resumeLoading();
      else this.#startEngine(title);
      if (title.version !== previous?.version) this.#showTitle(title);
      if (!previous) this.#pollTimeline();
      this.#updateNotice();
    } catch (error) {
      this.#handleFailure(error);
    }
  }

  /** @param {Title} title */
  #showTitle(title) {
    showTitleName(title.name);
    if (this.#engine?.selectTrack) createTrackMenus(title, (kind, name) => this.#selectTrack(kind, name));
  }

  #pollTimeline() {
    const { classList } = getElement("segments");
    let wasMissing = false;
    pollDocument(`${this.#path}/timeline`, {
      ...this.#requestOptions, intervalMs: TIMELINE_INTERVAL_MS, isPaused: () => Boolean(this.#waiting?.retry_after_s),
      onResult: (/** @type {Timeline} */ timeline) => {
        if (wasMissing && isMissingTitleError(this.#failure?.error) && !this.#failure?.isLoading) this.loadTitle();
        wasMissing = false;
        classList.remove("stale");
        drawTimeline(video, timeline, Object.values(this.#engine?.getTracks() ?? {}), /** @type {Title} */ (this.#title));
      },
      onError: (error) => {
        wasMissing ||= isMissingTitleError(error);
        classList.add("stale");
      },
    });
  }

  /** @param {Title} title */
  #startEngine(title) {
    const shouldPlay = !this.#engine || !video.paused || video.error;
    const position = Math.max(Math.min(this.#bookmark.position, title.duration_s - END_MARGIN_SECONDS), 0);
    const available = this.#engine?.getRenditions?.().available ?? [];
    if (available.includes("original")) this.#remainingOriginalRetryCount = MAX_ORIGINAL_RETRY_COUNT;
    else if (available.length > 0) this.#remainingOriginalRetryCount--;
    const prefersOriginal = Boolean(title.original) && (this.#offer?.rendition || this.#bookmark.rendition || "original") === "original";
    this.#engine?.close();
    this.#engine = createEngine(video, {
      requiresOriginal: prefersOriginal && this.#remainingOriginalRetryCount > 0,
      title, start: { ...this.#bookmark, position }, offeredRendition: this.#offer?.rendition,
      playlistUrl: this.#reporter.buildPlaylistUrl(title.playlist_url),
      onTrackChange: (kind) => this.#followTrackChange(kind),
      onError: (error) => this.#handleFailure(error),
      onSubtitleError: (error) => setTexts({ "subtitle-error": `The subtitles were turned off: ${error.message}` }),
    });
    video.currentTime = position;
    // If the browser refuses autoplay, the viewer starts playback with the controls.
    if (shouldPlay) video.play().catch(() => {});
  }

  /**
   * @param {keyof TrackSelection} kind
   * @param {string} name
   */
  #selectTrack(kind, name) {
    this.#bookmark[kind] = name;
    setTexts({ "subtitle-error": "" });
    if (kind === "rendition") this.#offer = undefined;
    // An engine that has stopped, or whose request is held, would not load the track.
    if (this.#title && !canPlay() && (this.#failure || this.#waiting)) this.loadTitle();
    else this.#engine?.selectTrack?.(kind, name);
  }

  /** The browser's own menu and the playlist's defaults change tracks too. @param {keyof TrackSelection} kind */
  #followTrackChange(kind) {
    if (!this.#engine || !this.#title) return;
    const hasMenu = kind === "audio" ? this.#title.audio_tracks.length > 1 : this.#title.subtitle_tracks.length > 0;
    const name = kind !== "rendition" && hasMenu && getLoadedChoices(this.#engine)?.[kind];
    if (name) this.#bookmark[kind] = name;
    saveBookmark(this.#titleId, this.#bookmark);
    updateTrackMenus(this.#engine);
    this.#reporter.reportDemand();
  }

  #recordPosition() {
    if (this.#engine) this.#bookmark.position = video.ended ? 0 : video.currentTime;
  }

  /** @param {DemandResult} result */
  #applyDemandResult(result) {
    showDemandResult(result);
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
    const isBusy = error instanceof ProblemError && error.code === "busy";
    // The gateway also answers "busy" while it probes or indexes the title.
    this.#failure = { error, isOpening: isBusy && !this.#title };
    if (!isBusy) this.#waiting = undefined;
    clearTimeout(this.#retryTimer);
    if (isWaitingError(error)) this.#waiting ??= {};
    // A missing title is requested again while the buffer lasts, because a hidden page does not poll the timeline.
    else if (canRecover(error) || (isMissingTitleError(error) && canPlay())) {
      this.#retryTimer = setTimeout(() => this.loadTitle(), MIN_RETRY_DELAY_MS * (1 + Math.random()));
    }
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
    video.classList.toggle("opening", !this.#title && !this.#failure);
    if (canPlay()) {
      if (this.#failure?.isLoading) this.#failure = undefined;
      showNotice([]);
    } else if (this.#waiting) {
      const rendition = this.#engine?.selectTrack && this.#waiting.offer?.rendition;
      showNotice(
        [createElement("strong", "", "Waiting for an encoder"), createElement("p", "", "You are in the queue. Playback starts by itself.")],
        rendition ? [createButton(`Switch to ${formatRendition(rendition)}`, () => this.#selectTrack("rendition", rendition))] : [],
      );
    } else if (this.#failure && !isWaitingError(this.#failure.error)) {
      const { error, isOpening } = this.#failure;
      const note = canRecover(error) ? [createElement("p", "", "Playback resumes by itself.")] : [];
      showNotice([...describeError(error, isOpening ? "The title is not ready yet" : undefined), ...note], [], () => this.loadTitle());
    } else {
      showNotice([]);
    }
  }
}

/** @import {default as Hls, ErrorData} from "hls.js" */
/** @import {PlaybackEngine, PlaybackOptions, Track} from "./types.js" */
import { ProblemError } from "./api.js";
import { createHlsConfig } from "./hls-config.js";
import { findLevel, parseTrackName } from "./hls-tracks.js";
import { NO_SUBTITLES } from "./menus.js";
import { TrackSwitcher } from "./track-switcher.js";

const HLS_MODULE_URL = "./vendor/hls.js";
const STATUS_UNPROCESSABLE = 422;
const STATUS_UNAVAILABLE = 503;
const READY_RESPONSE_TIMEOUT_MS = 400;

/** @type {typeof Hls | undefined} Undefined if the binary was built without npm. */
const hlsClass = await import(HLS_MODULE_URL).then((module) => module.default, () => undefined);

/**
 * Attaches hls.js to video, or the browser's native HLS if hls.js is absent or unsupported.
 * @param {HTMLVideoElement} video
 * @param {PlaybackOptions} options
 */
export function createEngine(video, options) {
  if (hlsClass?.isSupported()) return createHlsEngine(hlsClass, video, options);
  if (video.canPlayType("application/vnd.apple.mpegurl")) return createNativeEngine(video, options);
  throw new Error('this browser has no native HLS, and hls.js is unavailable: "make build" embeds it');
}

/**
 * @param {HTMLVideoElement} video
 * @param {PlaybackOptions} options
 * @returns {PlaybackEngine}
 */
function createNativeEngine(video, { title, playlistUrl, onError }) {
  video.onerror = () => {
    // The browser reports no HTTP status, so every error but a decoding error counts as a network failure.
    const ErrorClass = video.error?.code === MediaError.MEDIA_ERR_DECODE ? Error : TypeError;
    onError(new ErrorClass(video.error?.message || "the browser could not play the stream"));
  };
  video.src = playlistUrl;
  return {
    getTracks() {
      const rendition = [title.original, ...title.renditions].find((track) => track?.height === video.videoHeight);
      return rendition && { rendition: rendition.name, audio: title.original?.audio_tracks.find((track) => track.default)?.name };
    },
    close() {
      video.onerror = null;
      video.removeAttribute("src");
      video.load();
    },
  };
}

/**
 * @param {typeof Hls} HlsPlayer
 * @param {HTMLVideoElement} video
 * @param {PlaybackOptions} options
 * @returns {PlaybackEngine}
 */
function createHlsEngine(HlsPlayer, video, options) {
  const { title, start, playlistUrl, onTrackChange } = options;
  const { Events } = HlsPlayer;
  /** @type {Hls} */
  const hls = new HlsPlayer({
    ...createHlsConfig(HlsPlayer, (request) => dropDamagedTrack(hls, request, options)),
    startPosition: start.position, preserveManualLevelOnError: true,
    audioPreference: findPreference(title.audio_tracks, start.audio),
    subtitlePreference: findPreference(title.subtitle_tracks, start.subtitles),
  });
  const switcher = new TrackSwitcher(hls, video, title.duration_s);
  /** @type {WeakSet<object>} */
  const repeatedFragments = new WeakSet();
  let hasOffer = Boolean(options.offeredRendition);
  hls.on(Events.MANIFEST_PARSED, () => {
    // hls.js adapts only within a codec set, so it would never return to an original that is not H.264.
    for (const level of hls.levels) Object.assign(level, { codecSet: level.codecSet.replace(/^(hvc1|vp09|av01)/, "avc1") });
    const index = findLevel(hls, options.offeredRendition ?? start.rendition ?? "");
    if (start.subtitles === NO_SUBTITLES) hls.subtitleTrack = -1;
    if (index >= 0) hls.loadLevel = hls.startLevel = index;
    if (options.requiresOriginal && findLevel(hls, "original") < 0) {
      hls.config.autoStartLoad = false;
      options.onError(new ProblemError(STATUS_UNAVAILABLE, { detail: "the gateway reaches no worker yet" }));
    }
  });
  for (const event of [Events.LEVEL_SWITCHING, Events.LEVEL_SWITCHED]) hls.on(event, () => onTrackChange("rendition"));
  hls.on(Events.AUDIO_TRACK_SWITCHING, () => onTrackChange("audio"));
  hls.on(Events.SUBTITLE_TRACK_SWITCH, () => onTrackChange("subtitles"));
  hls.on(Events.ERROR, (_, data) => handleHlsError(hls, data, options));
  hls.loadSource(title.original ? playlistUrl.replace("/playlist.m3u8?", selectPlaylist(HlsPlayer, title.original)) : playlistUrl);
  hls.attachMedia(video);
  return {
    getTracks: () => switcher.getDemandedTracks(),
    getRenditions() {
      const available = hls.levels.map(({ uri }) => parseTrackName(uri));
      const selected = switcher.pendingRendition ?? (hasOffer ? "" : (available[hls.manualLevel] ?? ""));
      return { available, selected, playing: available[hls.currentLevel] };
    },
    reportReadiness(readyUntil) {
      switcher.reportReadiness(readyUntil);
      repeatUnansweredRequests(hls, readyUntil, repeatedFragments);
    },
    selectTrack(kind, name) {
      if (kind === "rendition") hasOffer = false;
      switcher.selectTrack(kind, name);
      onTrackChange(kind);
    },
    endOffer() {
      hasOffer = false;
      hls.loadLevel = -1;
    },
    resumeLoading() {
      // hls.js has answered the error with another rendition, which would be a cold encode.
      if (hls.autoLevelEnabled && hls.currentLevel >= 0) hls.nextLoadLevel = hls.currentLevel;
      hls.startLoad(video.currentTime, true);
    },
    close() {
      // Detaching turns the subtitles off, which is not the viewer's choice.
      hls.removeAllListeners(Events.SUBTITLE_TRACK_SWITCH);
      switcher.close();
      hls.destroy();
    },
  };
}

/**
 * Returns the file name of the playlist with all that the menu can offer, and the start of its query.
 * @param {typeof Hls} HlsPlayer
 * @param {Track & {audio_tracks: Track[]}} original
 */
function selectPlaylist(HlsPlayer, original) {
  const canDecode = (/** @type {string} */ kind, /** @type {Track} */ { codec }) =>
    !codec || HlsPlayer.getMediaSource()?.isTypeSupported(`${kind}/mp4;codecs=${codec}`);
  // A cold seek in the aligned renditions of all.m3u8 would wait for more encodes.
  if (!canDecode("video", original)) return "/encoded.m3u8?";
  // hls.js would prefer encoded stereo to copied surround.
  return original.audio_tracks.every((track) => canDecode("audio", track)) ? "/all.m3u8?audio=original&" : "/all.m3u8?";
}

/**
 * Repeats a request for a ready segment if it gets no response, as when a proxy has passed it to a gateway that
 * is now silent. It does so once for each segment, because a slow read must be able to end.
 * @param {Hls} hls
 * @param {number} readyUntil
 * @param {WeakSet<object>} repeatedFragments
 */
function repeatUnansweredRequests(hls, readyUntil, repeatedFragments) {
  const listUnanswered = () => Object.values(hls.inFlightFragments).flatMap(({ frag, state }) =>
    state === "FRAG_LOADING" && frag && !frag.stats.loading.first && !repeatedFragments.has(frag) ? [frag] : []);
  const fragments = listUnanswered().filter(({ start, duration }) => start + duration / 2 < readyUntil);
  if (fragments.length === 0) return;
  setTimeout(() => {
    const unanswered = hls.media && hls.loadingEnabled ? listUnanswered().filter((fragment) => fragments.includes(fragment)) : [];
    for (const fragment of unanswered) {
      repeatedFragments.add(fragment);
      /** @type {{repeatRequest?(): void} | null} */ (fragment.loader)?.repeatRequest?.();
    }
  }, READY_RESPONSE_TIMEOUT_MS);
}

/**
 * Returns the selector of a track in the playlist, or undefined if tracks lacks it.
 * @param {Track[]} tracks
 * @param {string | undefined} name
 */
function findPreference(tracks, name) {
  const track = tracks.find((candidate) => candidate.name === name);
  return track && { name: track.display_name };
}

/**
 * Makes hls leave the track of request if that is damaged and the title plays without it, and reports whether it did.
 * @param {Hls} hls
 * @param {XMLHttpRequest} request
 * @param {PlaybackOptions} options
 */
function dropDamagedTrack(hls, request, { onSubtitleError }) {
  const track = request.status === STATUS_UNPROCESSABLE ? parseTrackName(request.responseURL) : undefined;
  if (track === "original" && hls.levels.length > 1) {
    // Packets that cannot be copied can still be encoded.
    hls.loadLevel = -1;
    hls.removeLevel(findLevel(hls, "original"));
    return true;
  }
  if (!track?.startsWith("subtitles-")) return false;
  hls.subtitleTrack = -1;
  onSubtitleError(readProblem(request));
  return true;
}

/**
 * Stops at the first failed request. hls.js would try every other rendition, and then give up for good.
 * @param {Hls} hls
 * @param {ErrorData} data
 * @param {PlaybackOptions} options
 */
function handleHlsError(hls, data, { onError }) {
  if (!data.fatal && !isFailedRequest(data)) return;
  hls.stopLoad();
  onError(findCause(data));
}

/** @param {ErrorData} data */
const isFailedRequest = ({ details }) => /Load(Error|TimeOut)$/.test(details);

/**
 * Returns the error that sendRequest would have thrown for a failed request.
 * @param {ErrorData} data
 * @returns {Error}
 */
function findCause(data) {
  const { response, networkDetails, error } = data;
  if (!isFailedRequest(data)) return new Error(error.message);
  if (!response?.code) return new TypeError("the connection failed or timed out");
  return readProblem(/** @type {XMLHttpRequest} */ (networkDetails));
}

/** @param {XMLHttpRequest} request */
function readProblem({ status, response }) {
  try {
    return new ProblemError(status, JSON.parse(typeof response === "string" ? response : new TextDecoder().decode(response)));
  } catch {
    return new ProblemError(status, {});
  }
}

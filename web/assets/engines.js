/** @import {default as Hls, ErrorData} from "hls.js" */
/** @import {PlaybackEngine, PlaybackOptions, Track, Title, Bookmark, TrackSelection} from "./types.js" */
import { buildMediaPlaylistUrl, ProblemError } from "./api.js";
import { createBasicEngine } from "./basic-engine.js";
import { createHlsConfig } from "./hls-config.js";
import { findSeekTarget, shortenAudioWaits } from "./hls-waits.js";
import { findLevel, parseTrackName } from "./hls-tracks.js";
import { findBitmapName, NO_SUBTITLES } from "./menus.js";
import { createPlaylistLoader, prefetchPlaylists } from "./prefetch.js";
import { TrackSwitcher } from "./track-switcher.js";

const STATUS_UNPROCESSABLE = 422;
const READY_RESPONSE_TIMEOUT_MS = 400;

/** @type {typeof Hls | undefined} Undefined if the binary was built without npm. */
let hlsClass;

/** createEngine must wait for it. The cast keeps tsc from checking the library. */
export const hlsLoading = import(/** @type {string} */ ("./vendor/hls.js"))
  .then((module) => void (hlsClass = module.default), () => {});

/**
 * Attaches hls.js to video. If that is absent or unsupported, it uses the browser's native HLS, or else the basic engine.
 * @param {HTMLVideoElement} video
 * @param {PlaybackOptions} options
 */
export function createEngine(video, options) {
  if (hlsClass?.isSupported()) return createHlsEngine(hlsClass, video, options);
  if (video.canPlayType("application/vnd.apple.mpegurl")) return createNativeEngine(video, options);
  if (globalThis.MediaSource) return createBasicEngine(video, options);
  throw new Error("this browser has neither native HLS nor Media Source Extensions");
}

/**
 * @param {"video" | "audio"} kind
 * @param {Track} track
 */
function canDecode(kind, { codec }) {
  return !codec || (hlsClass?.getMediaSource() ?? globalThis.MediaSource)?.isTypeSupported(`${kind}/mp4;codecs=${codec}`);
}

/**
 * Requests the playlists of the tracks that hls.js will start on, and returns those tracks, so that they can be demanded meanwhile.
 * @param {HTMLVideoElement} video
 * @param {Title} title
 * @param {Bookmark} start
 * @param {string} playlistUrl
 * @returns {TrackSelection}
 */
export function prepareStart(video, title, start, playlistUrl) {
  const original = title.original && canDecode("video", title.original) ? title.original : undefined;
  const fillsElement = (/** @type {Track} */ { width = 0, height = 0 }) =>
    Math.max(width, height) >= Math.max(video.clientWidth, video.clientHeight) * devicePixelRatio;
  const rendition = title.renditions.find(({ name }) => name === start.rendition) ?? original ??
    title.renditions.find(fillsElement) ?? title.renditions.at(-1);
  const audioTracks = [...(original?.audio_tracks.filter((track) => canDecode("audio", track)) ?? []), ...title.audio_tracks];
  const audio = audioTracks.find(({ name }) => start.audio && name.endsWith(start.audio)) ??
    audioTracks.find((track) => track.default);
  const mediaUrls = [rendition, audio].flatMap((track) => (track ? [buildMediaPlaylistUrl(track, playlistUrl)] : []));
  prefetchPlaylists([new URL(selectPlaylist(title, playlistUrl)), ...mediaUrls]);
  return { rendition: rendition?.name, audio: audio?.name };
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
  // The browser reports only the size of the variant that it plays.
  const hidesTracks = title.renditions.some(({ height }) => height === title.original?.height);
  return {
    hidesTracks,
    getTracks() {
      if (hidesTracks) return undefined;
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
  const { title, start, playlistUrl, firstRendition, onTrackChange } = options;
  const { Events } = HlsPlayer;
  /** @type {Hls} */
  const hls = new HlsPlayer({
    ...createHlsConfig(HlsPlayer, (request) => dropDamagedTrack(hls, request, options)),
    pLoader: createPlaylistLoader(HlsPlayer), startPosition: start.position, preserveManualLevelOnError: true,
    startFragPrefetch: true,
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
    if (start.subtitles === NO_SUBTITLES || findBitmapName(start.subtitles)) hls.subtitleTrack = -1;
    if (index >= 0) hls.loadLevel = hls.startLevel = index;
    // hls.js decides whether the link can carry an original.
    else if (firstRendition && firstRendition !== "original") hls.startLevel = findLevel(hls, firstRendition);
    if (options.requiresOriginal && findLevel(hls, "original") < 0) {
      hls.config.autoStartLoad = false;
      options.onError(new ProblemError(503, { code: "busy", detail: "the gateway reaches no worker yet" }));
    }
  });
  for (const event of [Events.LEVEL_SWITCHING, Events.LEVEL_SWITCHED]) hls.on(event, () => onTrackChange("rendition"));
  hls.on(Events.AUDIO_TRACK_SWITCHING, () => onTrackChange("audio"));
  hls.on(Events.SUBTITLE_TRACK_SWITCH, () => onTrackChange("subtitles"));
  hls.on(Events.ERROR, (_, data) => handleHlsError(hls, data, options));
  shortenAudioWaits(hls, video);
  hls.loadSource(selectPlaylist(title, playlistUrl));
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
      // If nothing is ready, readyUntil is the stated position, which can lie at the very end of a segment.
      if (readyUntil > video.currentTime) repeatUnansweredRequests(hls, readyUntil, repeatedFragments);
    },
    selectTrack(kind, name) {
      if (kind === "rendition") hasOffer = false;
      switcher.selectTrack(kind, name);
      onTrackChange(kind);
    },
    findSeekTarget: (keyframeTime) => findSeekTarget(hls, keyframeTime),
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
 * Returns the URL of the playlist with all that the menu can offer.
 * @param {Title} title
 * @param {string} playlistUrl
 */
function selectPlaylist({ original }, playlistUrl) {
  if (!original) return playlistUrl;
  // hls.js would prefer encoded stereo to copied surround.
  const fullName = original.audio_tracks.every((track) => canDecode("audio", track)) ? "/all.m3u8?audio=original&" : "/all.m3u8?";
  // A cold seek in the aligned renditions of all.m3u8 would wait for more encodes.
  return playlistUrl.replace("/playlist.m3u8?", canDecode("video", original) ? fullName : "/encoded.m3u8?");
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

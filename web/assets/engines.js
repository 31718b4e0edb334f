/** @import {default as Hls, ErrorData} from "hls.js" */
/** @import {PlaybackEngine, PlaybackOptions} from "./types.js" */
import { sendRequest } from "./api.js";
import { createHlsConfig } from "./hls-config.js";
import { findLevel, getHlsTracks, parseTrackName } from "./hls-tracks.js";

const HLS_MODULE_URL = "./vendor/hls.js";
const SWITCH_LEAD_SECONDS = 4;
const BOUNDARY_TOLERANCE_SECONDS = 0.1;
const STATUS_UNPROCESSABLE = 422;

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
  video.onerror = () => onError(new Error(video.error?.message || "the browser could not play the stream"));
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
function createHlsEngine(HlsPlayer, video, { title, playlistUrl, onTrackChange, onError }) {
  const { Events } = HlsPlayer;
  const hls = new HlsPlayer(createHlsConfig(HlsPlayer));
  let isSwitchPending = false;
  for (const event of [Events.LEVEL_SWITCHING, Events.AUDIO_TRACK_SWITCHING, Events.SUBTITLE_TRACK_SWITCH]) {
    hls.on(event, onTrackChange);
  }
  hls.on(Events.ERROR, async (_, data) => {
    // Packets that cannot be copied can still be encoded.
    if (data.response?.code === STATUS_UNPROCESSABLE && parseTrackName(data.response.url) === "original" && hls.levels.length > 1) {
      hls.loadLevel = -1;
      hls.removeLevel(findLevel(hls, "original"));
      hls.startLoad(video.currentTime, true);
      return;
    }
    // Any other 4xx status is permanent for all renditions, so trying the others only delays the message.
    if (!data.fatal && Math.floor((data.response?.code ?? 0) / 100) !== 4) return;
    hls.stopLoad();
    onError(await findCause(data));
  });
  // A seek can pass the damaged part of a title.
  video.onseeking = () => hls.loadingEnabled || hls.startLoad(video.currentTime);
  // The menu also offers the renditions that the default playlist leaves out.
  hls.loadSource(title.original ? playlistUrl.replace("/playlist.m3u8?", "/all.m3u8?") : playlistUrl);
  hls.attachMedia(video);
  return {
    getTracks: () => getHlsTracks(hls),
    reportReadiness(readyUntil) {
      // nextLevel discards the buffer from about this fragment on, which would stall playback while that is being encoded.
      const fragment = hls.latestLevelDetails?.fragments.find(({ start }) => start > video.currentTime + SWITCH_LEAD_SECONDS);
      if (!isSwitchPending || !fragment || readyUntil < fragment.end - BOUNDARY_TOLERANCE_SECONDS) return;
      isSwitchPending = false;
      hls.nextLevel = hls.manualLevel;
    },
    selectTrack(kind, name) {
      if (kind === "rendition") {
        isSwitchPending = !video.paused && name !== "" && name !== "original";
        hls[isSwitchPending ? "loadLevel" : "nextLevel"] = findLevel(hls, name);
      }
      if (kind === "audio") hls.audioTrack = hls.audioTracks.findIndex(({ url }) => parseTrackName(url) === name);
      if (kind === "subtitles") hls.subtitleTrack = hls.subtitleTracks.findIndex(({ url }) => parseTrackName(url) === name);
    },
    close() {
      video.onseeking = null;
      hls.destroy();
    },
  };
}

/**
 * Returns the cause of an error. hls.js discards problem documents, so a failed request is repeated.
 * @param {ErrorData} data
 * @returns {Promise<Error>}
 */
async function findCause({ response, error }) {
  return response?.url ? sendRequest(response.url).then(() => error, (problem) => problem) : error;
}

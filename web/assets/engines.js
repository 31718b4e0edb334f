/** @import {default as Hls, ErrorData} from "hls.js" */
/** @import {PlaybackEngine, PlaybackOptions} from "./types.js" */
import { sendRequest } from "./api.js";
import { createHlsConfig } from "./hls-config.js";

const HLS_MODULE_URL = "./vendor/hls.js";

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
      const rendition = title.renditions.find(({ height }) => height === video.videoHeight);
      return rendition && { rendition: rendition.name };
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
  for (const event of [Events.LEVEL_SWITCHING, Events.AUDIO_TRACK_SWITCHING, Events.SUBTITLE_TRACK_SWITCH]) {
    hls.on(event, onTrackChange);
  }
  hls.on(Events.ERROR, async (_, data) => {
    // A gateway's 4xx status is permanent for all renditions, so trying the others only delays the message.
    if (!data.fatal && Math.floor((data.response?.code ?? 0) / 100) !== 4) return;
    hls.stopLoad();
    onError(await findCause(data));
  });
  // A seek can pass the damaged part of a title.
  video.onseeking = () => hls.loadingEnabled || hls.startLoad(video.currentTime);
  hls.loadSource(playlistUrl);
  hls.attachMedia(video);
  return {
    getTracks() {
      const level = parseTrackName(hls.levels[hls.loadLevel]?.uri);
      if (!level) return undefined;
      return {
        rendition: title.renditions.length > 0 ? level : undefined,
        audio: parseTrackName(hls.audioTracks[hls.audioTrack]?.url),
        subtitles: parseTrackName(hls.subtitleTracks[hls.subtitleTrack]?.url),
      };
    },
    selectTrack(kind, name) {
      if (kind === "rendition") hls.nextLevel = hls.levels.findIndex(({ uri }) => parseTrackName(uri) === name);
      if (kind === "audio") hls.audioTrack = hls.audioTracks.findIndex(({ url }) => parseTrackName(url) === name);
      if (kind === "subtitles") hls.subtitleTrack = hls.subtitleTracks.findIndex(({ url }) => parseTrackName(url) === name);
    },
    close() {
      video.onseeking = null;
      hls.destroy();
    },
  };
}

/** @param {string | undefined} playlistUrl A URL whose path ends in TRACK/playlist.m3u8. */
function parseTrackName(playlistUrl) {
  return playlistUrl && new URL(playlistUrl).pathname.split("/").at(-2);
}

/**
 * Returns the cause of an error. hls.js discards problem documents, so a failed request is repeated.
 * @param {ErrorData} data
 * @returns {Promise<Error>}
 */
async function findCause({ response, error }) {
  return response?.url ? sendRequest(response.url).then(() => error, (problem) => problem) : error;
}

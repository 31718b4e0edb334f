// Plays one rendition and the default audio with Media Source Extensions, where neither hls.js nor native HLS exists:
// in Firefox, after a build without npm. It reads only the playlists of a gateway.
/** @import {PlaybackEngine, PlaybackOptions, Track} from "./types.js" */
import { buildMediaPlaylistUrl, sendRequest } from "./api.js";

const BUFFER_AHEAD_SECONDS = 20;
const BUFFER_BEHIND_SECONDS = 20;
const POLL_INTERVAL_MS = 50;
const MAX_HEIGHT = 720;

/** @param {Track} track */
const formatMimeType = ({ height, codec }) => `${height ? "video" : "audio"}/mp4;codecs="${codec}"`;

/** @param {Track | undefined} track */
const canDecode = (track) => track && MediaSource.isTypeSupported(formatMimeType(track));

/**
 * @param {EventTarget} target
 * @param {string} type
 */
const waitForEvent = (target, type) => new Promise((resolve) => target.addEventListener(type, resolve, { once: true }));

/**
 * @param {HTMLVideoElement} video
 * @param {PlaybackOptions} options
 * @returns {PlaybackEngine}
 */
export function createBasicEngine(video, { title, start, playlistUrl, onError }) {
  const renditions = [title.original, ...title.renditions.filter(({ height = 0 }) => height <= MAX_HEIGHT).reverse()];
  const rendition = [title.renditions.find(({ name }) => name === start.rendition), ...renditions].find(canDecode);
  const audio = title.audio_tracks.find(({ name }) => name === start.audio) ?? title.audio_tracks.find((track) => track.default);
  const tracks = [rendition, audio ?? title.audio_tracks[0]].filter((track) => track !== undefined);
  const [source, lifetime] = [new MediaSource(), new AbortController()];
  const failPlayback = (/** @type {Error} */ error) => {
    if (!lifetime.signal.aborted) onError(error);
    lifetime.abort();
  };
  video.onerror = () => failPlayback(new Error(video.error?.message));
  video.src = URL.createObjectURL(source);
  waitForEvent(source, "sourceopen").then(() => {
    URL.revokeObjectURL(video.src);
    source.duration = title.duration_s;
    /** @type {Set<Track>} */
    const endedTracks = new Set();
    return Promise.all(tracks.map((track) => {
      const url = buildMediaPlaylistUrl(track, playlistUrl);
      return loadTrack(video, source.addSourceBuffer(formatMimeType(track)), url, lifetime.signal, (hasEnded) => {
        endedTracks[hasEnded ? "add" : "delete"](track);
        if (endedTracks.size === tracks.length && source.readyState === "open") source.endOfStream();
      });
    }));
  }).catch(failPlayback);
  return {
    getTracks: () => ({ rendition: rendition?.name, audio: tracks.find((track) => track !== rendition)?.name }),
    close() {
      lifetime.abort();
      video.onerror = null;
      video.removeAttribute("src");
      video.load();
    },
  };
}

/**
 * Keeps buffer filled from the playhead on, until signal aborts.
 * @param {HTMLVideoElement} video
 * @param {SourceBuffer} buffer
 * @param {URL} playlistUrl
 * @param {AbortSignal} signal
 * @param {(hasEnded: boolean) => void} reportEnd Gets whether buffer is idle and has the rest of the track.
 */
async function loadTrack(video, buffer, playlistUrl, signal, reportEnd) {
  const fetchBytes = async (uri = "", requestSignal = signal) =>
    (await sendRequest(new URL(uri, playlistUrl), { signal: requestSignal })).arrayBuffer();
  const playlist = new TextDecoder().decode(await fetchBytes());
  let end = 0;
  const segments = Array.from(playlist.matchAll(/^#EXTINF:([\d.]+),\n(.+)/gm), ([, seconds, uri], index) =>
    ({ index, uri, start: end, end: (end += Number(seconds)), isBuffered: false }));
  const keyUri = playlist.match(/^#EXT-X-KEY:.*URI="(.+?)"/m)?.[1];
  if (keyUri && !crypto.subtle) throw new Error('encrypted delivery needs HTTPS, or hls.js, which "make build" embeds');
  const key = keyUri && (await crypto.subtle.importKey("raw", await fetchBytes(keyUri), "AES-CBC", false, ["decrypt"]));
  buffer.appendBuffer(await fetchBytes(playlist.match(/^#EXT-X-MAP:URI="(.+?)"/m)?.[1]));
  await waitForEvent(buffer, "updateend");
  let request = new AbortController();
  /** @type {number | undefined} */
  let unbufferedTarget;
  video.addEventListener("seeking", () => {
    request.abort();
    unbufferedTarget = segments.find((segment) => segment.end > video.currentTime)?.isBuffered === false ?
      video.currentTime : undefined;
  }, { signal });
  while (!signal.aborted) {
    const position = video.currentTime;
    const next = segments.find((segment) => segment.end > position && !segment.isBuffered);
    reportEnd(!next);
    if (!next || next.start > position + BUFFER_AHEAD_SECONDS) {
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
      continue;
    }
    for (const segment of segments.filter(({ isBuffered }) => isBuffered)) {
      if (segment.end > position - BUFFER_BEHIND_SECONDS && segment.start < position + 2 * BUFFER_AHEAD_SECONDS) continue;
      segment.isBuffered = false;
      buffer.remove(segment.start, segment.end);
      await waitForEvent(buffer, "updateend");
    }
    request = new AbortController();
    const bytes = await fetchBytes(next.uri, AbortSignal.any([signal, request.signal]))
      .catch((error) => (request.signal.aborted ? undefined : Promise.reject(error)));
    if (!bytes) continue;
    const iv = new DataView(new ArrayBuffer(16));
    iv.setUint32(12, next.index);
    buffer.appendBuffer(key ? await crypto.subtle.decrypt({ name: "AES-CBC", iv }, key, bytes) : bytes);
    await waitForEvent(buffer, "updateend");
    next.isBuffered = true;
    if (unbufferedTarget === undefined || request.signal.aborted) continue;
    // Firefox ends a seek to just before a buffered segment at that segment.
    if (!video.seeking) video.currentTime = unbufferedTarget;
    unbufferedTarget = undefined;
  }
}

/** @import Hls from "hls.js" */
/** @import {TrackSelection} from "./types.js" */

/**
 * Returns the name of a track as a title lists it. An aligned rendition is joined from the listed one.
 * @param {string | undefined} url A URL whose path ends in TRACK/FILE.
 */
export function parseTrackName(url) {
  return url && new URL(url).pathname.split("/").at(-2)?.replace(/-aligned$/, "");
}

/**
 * Returns the index of a rendition in hls.levels, or -1.
 * @param {Hls} hls
 * @param {string} name
 */
export function findLevel(hls, name) {
  return hls.levels.findIndex(({ uri }) => parseTrackName(uri) === name);
}

/**
 * Returns the tracks that hls loads, or undefined until it has chosen.
 * @param {Hls} hls
 * @returns {TrackSelection | undefined}
 */
export function getHlsTracks(hls) {
  const level = parseTrackName(hls.levels[hls.loadLevel]?.uri);
  if (!level) return undefined;
  return {
    rendition: level.startsWith("audio-") ? undefined : level,
    audio: parseTrackName(hls.audioTracks[hls.audioTrack]?.url),
    subtitles: parseTrackName(hls.subtitleTracks[hls.subtitleTrack]?.url),
  };
}

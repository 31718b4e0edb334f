// The WebVTT files in which a gateway lists previews and chapters.
import { sendRequest } from "./api.js";
import { parseTime } from "./bookmark.js";

/**
 * Returns the cues at url. Each has one line of text, and they are in order.
 * @param {URL} url
 * @param {{signal: AbortSignal, token?: string}} requestOptions
 */
export async function fetchCues(url, requestOptions) {
  const text = await (await sendRequest(url, requestOptions)).text();
  return Array.from(text.matchAll(/^([\d:.]+) --> ([\d:.]+)\n([^\n]*)/gm), ([, start, end, line]) =>
    new VTTCue(parseTime(start), parseTime(end), line));
}

/**
 * Returns the index of the last cue that starts at or before position, or -1.
 * @param {VTTCue[]} cues
 * @param {number} position
 */
export const findCueIndex = (cues, position) => cues.findLastIndex(({ startTime }) => startTime <= position);

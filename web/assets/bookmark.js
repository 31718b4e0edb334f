// The position and track choices of a title, kept in the URL and in localStorage.
/** @import {Bookmark} from "./types.js" */
import { readStoredValue, storeValue } from "./storage.js";

const STORAGE_KEY = "playhead-bookmarks";
const MAX_STORED_COUNT = 200;
const PARAMETER_BY_KIND = /** @type {const} */ ([["rendition", "quality"], ["audio", "audio"], ["subtitles", "subtitles"]]);

/** Returns the seconds of "754", "12:34" or "12m34s", or 0 for other text. @param {string} text */
export function parseTime(text) {
  const fields = text.includes(":") ? text.split(":") : text.trim().match(/^(?:(\d+)h)?(?:(\d+)m)?(?:([\d.]+)s?)?$/i)?.slice(1);
  const seconds = (fields ?? []).reduce((sum, field) => 60 * sum + Number(field ?? 0), 0);
  return seconds > 0 ? seconds : 0;
}

/** Returns pairs of a title ID and a URL query, latest first. @returns {[string, string][]} */
function readStoredQueries() {
  return JSON.parse(readStoredValue("localStorage", STORAGE_KEY) ?? "[]");
}

/**
 * Returns what the URL states, completed from the last playback of the title in this browser.
 * @param {string} titleId
 */
export function loadBookmark(titleId) {
  const queries = [new Map(readStoredQueries()).get(titleId), location.search, location.hash.slice(1)];
  const parameters = new Map(queries.flatMap((query) => [...new URLSearchParams(query)]));
  /** @type {Bookmark} */
  const bookmark = { position: parseTime(parameters.get("t") ?? "") };
  for (const [kind, name] of PARAMETER_BY_KIND) bookmark[kind] = parameters.get(name);
  return bookmark;
}

/**
 * Returns a link without a token.
 * @param {string} titleId
 * @param {Bookmark} bookmark
 */
export function buildBookmarkUrl(titleId, bookmark) {
  const query = new URLSearchParams({ title: titleId, t: String(Math.floor(bookmark.position)) });
  for (const [kind, name] of PARAMETER_BY_KIND) if (bookmark[kind]) query.set(name, bookmark[kind]);
  return new URL(`?${query}`, location.href);
}

/**
 * @param {string} titleId
 * @param {Bookmark} bookmark
 */
export function saveBookmark(titleId, bookmark) {
  const url = buildBookmarkUrl(titleId, bookmark);
  if (url.href === location.href) return;
  history.replaceState(history.state, "", url);
  const others = readStoredQueries().filter(([id]) => id !== titleId);
  storeValue("localStorage", STORAGE_KEY, JSON.stringify([[titleId, url.search], ...others].slice(0, MAX_STORED_COUNT)));
}

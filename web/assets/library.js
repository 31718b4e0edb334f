// The list of titles: directory browsing and search. history.state holds its view, so that Back and a reload keep it.
/** @import {TitleList, TitleSummary} from "./types.js" */
import { createElement, createTitleLink, getElement } from "./dom.js";
import { decodeTitleId, splitPath } from "./format.js";
import { fetchDocument, isAuthorizationError, isTransientError, showError } from "./page.js";
import { getToken, listTokenDirectories } from "./tokens.js";

const PAGE_SIZE = 100;
const TYPING_DELAY_MS = 150;
const RETRY_DELAY_MS = 2000;

const library = getElement("library");
const entryList = getElement("titles");
const moreButton = getElement("more-titles");
const searchInput = /** @type {HTMLInputElement} */ (getElement("title-search"));
let listing = new AbortController();
let shownQuery = "";
const tokenDirectories = listTokenDirectories(getToken(null));
// Only an operator may search the whole source. Others search below the current directory.
let searchesDirectory = tokenDirectories.length > 0;

const getCurrentTitleId = () => new URLSearchParams(location.search).get("title");

/** Returns the directory of the current history entry, which defaults to that of its title. @returns {string} */
function getCurrentDirectory() {
  const titleDirectory = splitPath(decodeTitleId(getCurrentTitleId() ?? ""))[0];
  return history.state?.directory ?? new URLSearchParams(location.search).get("directory") ?? titleDirectory;
}

/** Returns the token's directories below directory, or none if the token covers directory itself. @param {string} directory */
function listTokenDirectoriesBelow(directory) {
  const contains = (/** @type {string} */ parent, /** @type {string} */ path) => !parent || `${path}/`.startsWith(`${parent}/`);
  const path = directory.replace(/^\/+|\/+$/g, "");
  return tokenDirectories.some((root) => contains(root, path)) ? [] : tokenDirectories.filter((root) => contains(path, root));
}

/** Shows the view of the current history entry. Above the token's directories, that is the only one, or a list of them. */
export function showLibrary() {
  const { q = "", searchDirectory } = history.state ?? {};
  const isSearch = Boolean(q.trim());
  const requestedDirectory = (isSearch ? searchDirectory : undefined) ?? getCurrentDirectory();
  const roots = listTokenDirectoriesBelow(requestedDirectory);
  if (searchInput.value !== q) searchInput.value = q;
  if (roots.length > 1 && !isSearch) {
    listing.abort();
    return showPage(String(new URLSearchParams({ directory: requestedDirectory })), "", { directories: roots, titles: [], next_cursor: "" });
  }
  const directory = roots[0] ?? requestedDirectory;
  const query = String(new URLSearchParams(isSearch ? { q, ...(searchesDirectory && { directory }) } : { directory }));
  if (query !== shownQuery) loadEntries(query, "");
  markCurrentTitle();
}

function markCurrentTitle() {
  for (const link of /** @type {NodeListOf<HTMLAnchorElement>} */ (entryList.querySelectorAll("a.title"))) {
    link.ariaCurrent = new URLSearchParams(link.search).get("title") === getCurrentTitleId() ? "page" : null;
  }
}

/**
 * Shows one page. A page with a cursor is appended to the list.
 * @param {string} query
 * @param {string} cursor
 */
async function loadEntries(query, cursor) {
  listing.abort();
  const { signal } = (listing = new AbortController());
  shownQuery = "";
  entryList.ariaBusy = "true";
  try {
    showPage(query, cursor, await fetchDocument(`/v1/titles?limit=${PAGE_SIZE}&${query}&cursor=${cursor}`, { signal }));
  } catch (error) {
    if (signal.aborted) return;
    if (isAuthorizationError(error) && !new URLSearchParams(query).has("directory")) {
      searchesDirectory = true;
      return showLibrary();
    }
    // The holder of a playback link has no use for the list.
    library.hidden = isAuthorizationError(error) && Boolean(getCurrentTitleId());
    showError(getElement("titles-error"), error);
    if (isTransientError(error)) setTimeout(() => signal.aborted || loadEntries(query, cursor), RETRY_DELAY_MS);
  }
}

/**
 * @param {string} query
 * @param {string} cursor
 * @param {TitleList} page
 */
function showPage(query, cursor, { directories, titles, next_cursor: nextCursor, is_incomplete: isIncomplete }) {
  const parameters = new URLSearchParams(query);
  const directory = parameters.get("directory");
  const elements = directory?.split("/").filter(Boolean) ?? [];
  const ancestors = elements.length > 0 ? ["", ...elements.map((_, index) => elements.slice(0, index + 1).join("/"))] : [];
  getElement("breadcrumbs").replaceChildren(...ancestors.map(createDirectoryLink));
  getElement("titles-error").replaceChildren(...(isIncomplete ? ["A directory is unavailable, so titles can be missing."] : []));
  if (!cursor) entryList.replaceChildren();
  entryList.append(...directories.map(createDirectoryLink), ...titles.map((title) => createEntryLink(title, parameters.has("q"))));
  shownQuery = query;
  entryList.ariaBusy = null;
  library.hidden = false;
  getElement("no-titles").hidden = entryList.hasChildNodes() || nextCursor !== "";
  moreButton.hidden = !nextCursor;
  moreButton.onclick = () => loadEntries(query, nextCursor);
  markCurrentTitle();
  const current = /** @type {HTMLElement | null} */ (entryList.querySelector("[aria-current]"));
  if (!cursor) entryList.scrollTop = current ? current.offsetTop - entryList.clientHeight / 2 : 0;
}

/** @param {string} directory */
function createDirectoryLink(directory) {
  const link = createElement("a", "directory", splitPath(directory)[1] || "All titles");
  return Object.assign(link, { href: `./?${new URLSearchParams({ directory })}` });
}

/**
 * @param {TitleSummary} title
 * @param {boolean} showsDirectory
 */
function createEntryLink(title, showsDirectory) {
  const [directory, baseName] = splitPath(title.name);
  const link = Object.assign(createTitleLink(title), { className: "title", textContent: baseName });
  if (showsDirectory) link.append(createElement("div", "note", directory));
  return link;
}

/** @type {ReturnType<typeof setTimeout> | undefined} */
let typingTimer;
searchInput.oninput = () => {
  clearTimeout(typingTimer);
  typingTimer = setTimeout(() => {
    // Opening a result changes the current directory, but not the scope of the search.
    history.replaceState({ searchDirectory: getCurrentDirectory(), ...history.state, q: searchInput.value }, "");
    showLibrary();
  }, TYPING_DELAY_MS);
};

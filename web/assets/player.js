// The entry point of the player page: the title list and navigation.
/** @import {TitleList} from "./types.js" */
import { createTitleLink, getElement } from "./dom.js";
import { fetchDocument, showError } from "./page.js";
import { playTitle } from "./playback.js";

const PAGE_SIZE = 50;

const titleList = getElement("titles");
const moreButton = getElement("more-titles");
let playback = new AbortController();
let listing = new AbortController();

function openCurrentUrl() {
  playback.abort();
  playback = new AbortController();
  const titleId = new URLSearchParams(location.search).get("title");
  document.body.classList.toggle("has-title", Boolean(titleId));
  markCurrentTitle();
  if (titleId) playTitle(titleId, playback.signal);
}

function markCurrentTitle() {
  for (const link of titleList.querySelectorAll("a")) link.ariaCurrent = link.search === location.search ? "page" : null;
}

/**
 * Shows one page of titles. A page with a cursor is appended to the list.
 * @param {{name?: string, cursor?: string}} query
 */
async function loadTitles(query) {
  listing.abort();
  const { signal } = (listing = new AbortController());
  try {
    /** @type {TitleList} */
    const page = await fetchDocument(`/v1/titles?${new URLSearchParams({ limit: String(PAGE_SIZE), ...query })}`, signal);
    getElement("titles-error").replaceChildren();
    if (!query.cursor) titleList.replaceChildren();
    titleList.append(...page.titles.map(createTitleLink));
    getElement("no-titles").hidden = titleList.hasChildNodes();
    moreButton.hidden = !page.next_cursor;
    moreButton.onclick = () => loadTitles({ cursor: page.next_cursor });
    markCurrentTitle();
  } catch (error) {
    if (!signal.aborted) showError(getElement("titles-error"), error);
  }
}

titleList.onclick = (event) => {
  if (!(event.target instanceof HTMLAnchorElement) || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  history.pushState(null, "", event.target.href);
  scrollTo(0, 0);
  openCurrentUrl();
};
const searchInput = /** @type {HTMLInputElement} */ (getElement("title-search"));
searchInput.onchange = () => loadTitles({ name: searchInput.value });
addEventListener("popstate", openCurrentUrl);
openCurrentUrl();
loadTitles({});

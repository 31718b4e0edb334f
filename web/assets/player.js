// The entry point of the player page: navigation between titles and directories.
import { getElement } from "./dom.js";
import { showLibrary } from "./library.js";
import { Playback } from "./playback.js";

const CONFIRMATION_MS = 1500;

let lifetime = new AbortController();
/** @type {string | null} */
let currentTitleId = null;

function openCurrentUrl() {
  showLibrary();
  const titleId = new URLSearchParams(location.search).get("title");
  if (titleId === currentTitleId && !location.hash) return;
  lifetime.abort();
  lifetime = new AbortController();
  currentTitleId = titleId;
  document.title = "playhead";
  document.body.classList.toggle("has-title", Boolean(titleId));
  for (const element of document.querySelectorAll("[data-per-title]")) element.replaceChildren();
  if (!titleId) return;
  const playback = new Playback(titleId, lifetime.signal);
  getElement("copy-link").onclick = () => copyLink(playback.buildLink());
  playback.loadTitle();
}

/** @param {string} url */
async function copyLink(url) {
  const button = getElement("copy-link");
  try {
    await navigator.clipboard.writeText(url);
    button.textContent = "Copied";
    setTimeout(() => (button.textContent = "Copy link"), CONFIRMATION_MS);
  } catch {
    // A page that is served without TLS has no clipboard.
    prompt("Link to this moment", url);
  }
}

getElement("library").onclick = (event) => {
  const link = /** @type {Element} */ (event.target).closest("a");
  if (!link || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  const directory = new URLSearchParams(link.search).get("directory");
  if (directory === null) history.pushState(history.state, "", link.href);
  else history.pushState({ directory }, "", currentTitleId ? location.href : link.href);
  openCurrentUrl();
  if (directory !== null) return;
  scrollTo(0, 0);
  getElement("video").focus();
};
addEventListener("popstate", openCurrentUrl);
openCurrentUrl();

// What both pages share: the token, requests that carry it, and the display of errors.
import { ProblemError, sendRequest } from "./api.js";
import { createElement } from "./dom.js";

const TOKEN_STORAGE_KEY = "playhead-token";
// A gateway answers or refuses within 8 s.
const REQUEST_TIMEOUT_MS = 10_000;

/** @type {Record<string, string>} */
const HEADING_BY_CODE = {
  busy: "The cluster is busy",
  source_archived: "This title is archived, and must be restored first",
  source_damaged: "The source is damaged",
  source_unavailable: "The source is unavailable",
  store_full: "The store is full",
  title_not_found: "No such title",
  unsupported_media: "This file is not playable",
  version_gone: "The title was replaced: reload the page",
  wrong_key: "No key decrypts this title",
};

// A token arrives in the URL fragment, which browsers do not send to servers, and is removed from the history.
const fragmentToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (fragmentToken) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, fragmentToken);
  history.replaceState(null, "", location.pathname + location.search);
}

export const token = sessionStorage.getItem(TOKEN_STORAGE_KEY) ?? undefined;

/**
 * @param {string} path
 * @param {AbortSignal[]} signals
 */
export async function fetchDocument(path, ...signals) {
  const signal = AbortSignal.any([...signals, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]);
  return (await sendRequest(path, { token, signal })).json();
}

/** @param {unknown} error */
function isAuthorizationError(error) {
  return error instanceof ProblemError && (error.status === 401 || error.status === 403);
}

/**
 * Fetches path repeatedly while the page is visible, until signal aborts or the token is refused.
 * @template Result
 * @param {string} path
 * @param {{intervalMs: number, signal?: AbortSignal, onResult(result: Result): void, onError(error: unknown): void}} options
 */
export async function pollDocument(path, { intervalMs, signal = new AbortController().signal, onResult, onError }) {
  while (!signal.aborted) {
    try {
      if (!document.hidden) onResult(await fetchDocument(path, signal));
    } catch (error) {
      if (!signal.aborted) onError(error);
      if (isAuthorizationError(error)) return;
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

/**
 * Replaces the content of container with error, and with a token form if a token would resolve it.
 * @param {HTMLElement} container
 * @param {unknown} error
 */
export function showError(container, error) {
  const { message } = /** @type {Error} */ (error);
  container.replaceChildren(createElement("strong", "", getHeading(error)), createElement("p", "", message));
  if (isAuthorizationError(error)) container.append(createTokenForm());
}

/** @param {unknown} error */
function getHeading(error) {
  if (isAuthorizationError(error)) return "A valid token is required";
  if (error instanceof ProblemError) return HEADING_BY_CODE[error.code] ?? "The request failed";
  // fetch rejects with a TypeError on a network failure, and with a DOMException on a timeout.
  return error instanceof TypeError || error instanceof DOMException ? "The gateway is unreachable" : "Playback failed";
}

function createTokenForm() {
  const input = Object.assign(createElement("input", ""), { type: "password", ariaLabel: "Token", required: true });
  const form = createElement("form", "", input, createElement("button", "", "Use token"));
  form.onsubmit = (event) => {
    event.preventDefault();
    // A JWT is unchanged by the encoding. Other text becomes a valid header value, which the gateway refuses.
    sessionStorage.setItem(TOKEN_STORAGE_KEY, encodeURIComponent(input.value.trim()));
    location.reload();
  };
  return form;
}

// What both pages share: requests that carry a token, and the display of errors.
import { isTransientStatus, ProblemError, resolveApiUrl, sendRequest } from "./api.js";
import { createElement } from "./dom.js";
import { getToken, reloadWithToken, replaceRefusedToken } from "./tokens.js";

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
  token_expired: "The link or token has expired",
  unsupported_media: "This file is not playable",
  version_gone: "This version of the title was replaced or purged",
  wrong_key: "No key decrypts this title",
};

/**
 * @param {string} path
 * @param {{signal: AbortSignal, token?: string}} options The token defaults to the operator's.
 */
export async function fetchDocument(path, { signal, token = getToken(null) }) {
  try {
    const timeoutSignal = AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]);
    return (await sendRequest(resolveApiUrl(path), { token, signal: timeoutSignal })).json();
  } catch (error) {
    if (token && isAuthorizationError(error)) replaceRefusedToken(token, /** @type {ProblemError} */ (error).status === 401);
    throw error;
  }
}

/** fetch rejects with a TypeError on a network failure, and with a DOMException on a timeout. @param {unknown} error */
const isNetworkError = (error) => error instanceof TypeError || error instanceof DOMException;

/** @param {unknown} error */
export function isTransientError(error) {
  return error instanceof ProblemError ? isTransientStatus(error.status) : isNetworkError(error);
}

/** @param {unknown} error */
export function isAuthorizationError(error) {
  return error instanceof ProblemError && (error.status === 401 || error.status === 403);
}

/**
 * Fetches path repeatedly while the page is visible, until signal aborts or the token is refused.
 * @template Result
 * @param {string} path
 * @param {{intervalMs: number, signal?: AbortSignal, token?: string, isPaused?(): boolean,
 *   onResult(result: Result): void, onError(error: unknown): void}} options
 */
export async function pollDocument(path, { intervalMs, signal = new AbortController().signal, token, isPaused, onResult, onError }) {
  while (!signal.aborted) {
    try {
      if (!document.hidden && !isPaused?.()) onResult(await fetchDocument(path, { signal, token }));
    } catch (error) {
      if (!signal.aborted) onError(error);
      if (isAuthorizationError(error)) return;
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

/**
 * @param {HTMLElement} container
 * @param {unknown} error
 */
export function showError(container, error) {
  container.replaceChildren(...describeError(error));
}

/** Returns heading, the cause, and a token form if a token would resolve error. @param {unknown} error */
export function describeError(error, heading = getHeading(error)) {
  const elements = [createElement("strong", "", heading), createElement("p", "", /** @type {Error} */ (error).message)];
  return isAuthorizationError(error) ? [...elements, createTokenForm()] : elements;
}

/** @param {unknown} error */
function getHeading(error) {
  if (!(error instanceof ProblemError)) return isNetworkError(error) ? "The gateway is unreachable" : "Playback failed";
  return HEADING_BY_CODE[error.code] ?? (isAuthorizationError(error) ? "A valid token is required" : "The request failed");
}

function createTokenForm() {
  const input = Object.assign(createElement("input", ""), { type: "password", ariaLabel: "Token", required: true });
  const form = createElement("form", "", input, createElement("button", "", "Use token"));
  form.onsubmit = (event) => {
    event.preventDefault();
    reloadWithToken(input.value);
  };
  return form;
}

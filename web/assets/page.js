// What the player page and the cluster page share: requests with the tab's tokens, and errors that ask for one.
/** @import {ProblemError} from "./api.js" */
import { fetchJson } from "./api.js";
import { createElement } from "./dom.js";
import { explainError, isAuthorizationError } from "./errors.js";
import { getToken, reloadWithToken, replaceRefusedToken } from "./tokens.js";

/**
 * @param {string} path
 * @param {{signal: AbortSignal, token?: string}} options The token defaults to the operator's.
 */
export async function fetchDocument(path, { signal, token = getToken(null) }) {
  try {
    return await fetchJson(path, { token, signal });
  } catch (error) {
    if (token && isAuthorizationError(error)) replaceRefusedToken(token, /** @type {ProblemError} */ (error).status === 401);
    throw error;
  }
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

/** Returns the explanation of error, and a token form if a token would resolve it. @param {unknown} error */
export function describeError(error) {
  return isAuthorizationError(error) ? [...explainError(error), createTokenForm()] : explainError(error);
}

function createTokenForm() {
  const input = Object.assign(createElement("input", ""), { type: "password", required: true });
  const form = createElement("form", "", createElement("label", "", "Token ", input), createElement("button", "", "Use token"));
  form.onsubmit = (event) => {
    event.preventDefault();
    reloadWithToken(input.value);
  };
  return form;
}

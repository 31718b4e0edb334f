// The classes of errors, and their explanations for a viewer.
import { isTransientStatus, ProblemError } from "./api.js";
import { createElement } from "./dom.js";

const REPORT_ADVICE = "Tell whoever runs this site.";

/** @type {Record<string, [heading: string, advice?: string]>} */
const EXPLANATION_BY_CODE = {
  busy: ["The cluster is busy"],
  forbidden: ["A valid token is required", "Your link or token does not cover this. Ask for another."],
  source_archived: ["This title is archived, and must be restored first", REPORT_ADVICE],
  source_damaged: ["The source is damaged", "Other parts may play: seek past this one."],
  source_unavailable: ["The source is unavailable"],
  store_full: ["The store is full", REPORT_ADVICE],
  title_not_found: ["No such title", "Check the link. The title may have been moved or deleted."],
  token_expired: ["The link or token has expired", "Ask for a new link."],
  unauthorized: ["A valid token is required", "Open the whole link that you were sent, or ask for a new one."],
  unsupported_media: ["This file is not playable", "It is incomplete, or neither video nor audio."],
  version_gone: ["This version of the title was replaced or purged"],
  wrong_key: ["No key decrypts this title", REPORT_ADVICE],
};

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

/** @param {unknown} error */
function findExplanation(error) {
  if (isNetworkError(error)) return ["The gateway is unreachable", "Check your connection."];
  if (!(error instanceof ProblemError)) return ["Playback failed", "Retry, or use another browser."];
  return EXPLANATION_BY_CODE[error.code] ??
    (isAuthorizationError(error) ? EXPLANATION_BY_CODE.unauthorized : ["The request failed"]);
}

/** Returns a heading, what the viewer can do, and the collapsed technical cause. @param {unknown} error */
export function explainError(error) {
  const [heading, advice = ""] = findExplanation(error);
  const cause = createElement("details", "note", createElement("summary", "", "Details"), /** @type {Error} */ (error).message);
  return [createElement("strong", "", heading), createElement("p", "", advice), cause];
}

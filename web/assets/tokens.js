// A tab keeps its latest operator or directory tokens, and the latest playback tokens of each title.
import { readStoredValue, storeValue } from "./storage.js";

const MAX_TOKEN_COUNT = 2;
const OPERATOR_KEY = "playhead-token";
const INVALID_KEY = "playhead-invalid-token";

/** @param {string | null} titleId */
const formatStorageKey = (titleId) => (titleId ? `${OPERATOR_KEY}:${titleId}` : OPERATOR_KEY);

/** Returns the stored tokens, latest first. @param {string} key */
const listTokens = (key) => readStoredValue("sessionStorage", key)?.match(/\S+/g) ?? [];

/** @param {string | null} titleId */
const listCandidates = (titleId) => [formatStorageKey(titleId), OPERATOR_KEY].flatMap(listTokens);

/** @param {unknown} scope */
const hasOperatorScope = (scope) => String(scope).split(/[ ,]/).includes("operator");

const getPageTitleId = () => new URLSearchParams(location.search).get("title");

/** Returns the token for a title, or for the operator's requests if titleId is null. @param {string | null} titleId */
export function getToken(titleId) {
  return listCandidates(titleId).at(0);
}

/**
 * Reloads the page with an earlier token, if the tab has one that may be valid.
 * @param {string} refusedToken
 * @param {boolean} isInvalid The token is not merely for another title.
 */
export function replaceRefusedToken(refusedToken, isInvalid) {
  const [current, ...earlier] = listCandidates(getPageTitleId());
  const invalidTokens = listTokens(INVALID_KEY).filter((token) => token !== refusedToken);
  if (isInvalid) storeValue("sessionStorage", INVALID_KEY, [refusedToken, ...invalidTokens].slice(0, 2 * MAX_TOKEN_COUNT).join(" "));
  if (current !== refusedToken || earlier.every((token) => token === refusedToken || invalidTokens.includes(token))) return;
  for (const key of [formatStorageKey(getPageTitleId()), OPERATOR_KEY]) {
    storeValue("sessionStorage", key, listTokens(key).filter((token) => token !== refusedToken).join(" "));
  }
  location.reload();
}

/** Reloads the page with token. The fragment carries it, because storage can be blocked. @param {string} token */
export function reloadWithToken(token) {
  history.replaceState(history.state, "", `#${new URLSearchParams({ token })}`);
  location.reload();
}

/** Makes token that of the current page. @param {string} token */
function saveToken(token) {
  const { scope, directory } = parseClaims(token);
  const key = directory || hasOperatorScope(scope) ? OPERATOR_KEY : formatStorageKey(getPageTitleId());
  // A JWT is unchanged by the encoding. Other text becomes a valid header value, which the gateway refuses.
  const tokens = new Set([encodeURIComponent(token.trim()), ...listTokens(key)]);
  storeValue("sessionStorage", key, [...tokens].slice(0, MAX_TOKEN_COUNT).join(" "));
}

/** Returns the unverified claims of token. @returns {Record<string, unknown>} */
function parseClaims(token = "") {
  try {
    return JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))) ?? {};
  } catch {
    return {};
  }
}

/** Returns the paths in the `directory` claim of token, with "" for the whole source. @param {string | undefined} token */
export function listTokenDirectories(token) {
  const { directory, scope } = parseClaims(token);
  if (hasOperatorScope(scope)) return [];
  return [directory ?? []].flat().map((name) => (name === "*" ? "" : String(name).replace(/^\.?\/+|\/+$/g, "")));
}

const parseFragment = () => new URLSearchParams(location.hash.slice(1));

/** Moves a token out of the URL fragment, which browsers do not send to servers. */
function takeFragmentToken() {
  const fragment = parseFragment();
  const token = fragment.get("token");
  if (!token) return;
  saveToken(token);
  fragment.delete("token");
  history.replaceState(null, "", Object.assign(new URL(location.href), { hash: String(fragment) }));
}

takeFragmentToken();
// A link that differs from the current URL only in its fragment loads no page.
addEventListener("popstate", () => parseFragment().get("token") && location.reload());

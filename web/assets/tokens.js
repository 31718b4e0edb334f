// A tab keeps one operator token, and one playback token for each title.
const OPERATOR_KEY = "playhead-token";

/** @param {string | null} titleId */
const formatStorageKey = (titleId) => (titleId ? `${OPERATOR_KEY}:${titleId}` : OPERATOR_KEY);

/** Returns the token for a title, or for the operator's requests if titleId is null. @param {string | null} titleId */
export function getToken(titleId) {
  return sessionStorage.getItem(formatStorageKey(titleId)) ?? sessionStorage.getItem(OPERATOR_KEY) ?? undefined;
}

/** Makes token that of the current page. @param {string} token */
export function saveToken(token) {
  const pageKey = formatStorageKey(new URLSearchParams(location.search).get("title"));
  sessionStorage.removeItem(pageKey);
  // A JWT is unchanged by the encoding. Other text becomes a valid header value, which the gateway refuses.
  sessionStorage.setItem(hasOperatorScope(token) ? OPERATOR_KEY : pageKey, encodeURIComponent(token.trim()));
}

/** @param {string} token */
function hasOperatorScope(token) {
  try {
    return JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))).scope === "operator";
  } catch {
    return false;
  }
}

/** Moves a token out of the URL fragment, which browsers do not send to servers. Returns whether there was one. */
function takeFragmentToken() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const token = fragment.get("token");
  if (!token) return false;
  saveToken(token);
  fragment.delete("token");
  history.replaceState(null, "", Object.assign(new URL(location.href), { hash: String(fragment) }));
  return true;
}

takeFragmentToken();
// A link that differs from the current URL only in its fragment loads no page.
addEventListener("popstate", () => takeFragmentToken() && location.reload());

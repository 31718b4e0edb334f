// The entry point of /embed/{id}. It uses only the token in its own URL, and stores none.
import { fetchJson } from "./api.js";
import { parseBookmark, parseTitleId } from "./bookmark.js";
import { video } from "./controls.js";
import { explainError } from "./errors.js";
import { connectParent } from "./messages.js";
import { Playback } from "./playback.js";

const parameters = new URLSearchParams(`${location.search}&${location.hash.slice(1)}`);
const isEnabled = (/** @type {string} */ name) => ["", "1", "true"].includes(parameters.get(name) ?? "false");

video.muted = isEnabled("muted");
const notifyParent = connectParent(document.body.dataset.origins?.split(" ") ?? [], () => playback);
const playback = new Playback(parseTitleId(decodeURIComponent(location.pathname.split("/").at(-1) ?? "")), {
  signal: new AbortController().signal, fetchDocument: fetchJson, describeError: explainError,
  token: encodeURIComponent(parameters.get("token")?.trim() ?? "") || undefined,
  bookmark: parseBookmark(), startTimeMs: isEnabled("autoplay") ? 0 : undefined,
  onTitle: () => notifyParent("ready"),
  onEnd: () => notifyParent("ended"),
  onFailure: (error) => notifyParent("error", error),
});
playback.loadTitle();
// A URL that differs only in its fragment, as with a new token, loads no page.
addEventListener("hashchange", () => location.reload());

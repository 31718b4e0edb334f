// Runs against film.mkv, whose main English audio and subtitles follow a commentary, a description and forced subtitles.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createPage, waitForPosition } from "./browser.js";

const ENGLISH_PAGE = `<video autoplay></video><script type="module">
  import Hls from "/assets/vendor/hls.js";
  const hls = new Hls({ audioPreference: { lang: "en" }, subtitlePreference: { lang: "en" } });
  hls.loadSource("/v1/titles/film.mkv/playlist.m3u8");
  hls.attachMedia(document.querySelector("video"));
</script>`;

test("hls.js selects the main tracks for a language", async (testContext) => {
  const page = await createPage(testContext);
  const tracks = new Set();
  page.on("request", (request) => request.url().match(/(audio|subtitles)-\d/g)?.forEach((track) => tracks.add(track)));
  await page.route("/english", (route) => route.fulfill({ contentType: "text/html", body: ENGLISH_PAGE }));
  await page.goto("/english");
  await waitForPosition(page, 1);
  assert.deepEqual([...tracks].sort(), ["audio-2", "subtitles-1"]);
});

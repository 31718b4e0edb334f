// Runs against a cluster whose only worker is paused until a request is refused as busy, and is then shared with other viewers.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { createPage, seekVideo, waitForPosition } from "./browser.js";

const STOCK_PAGE = `<video autoplay></video><script src="/hls.js"></script><script>
  const hls = new Hls();
  hls.on(Hls.Events.ERROR, (_, data) => data.fatal && reportError(data.error));
  hls.loadSource("/v1/titles/film.mp4/playlist.m3u8");
  hls.attachMedia(document.querySelector("video"));
</script>`;

test("hls.js at its defaults plays through busy responses with no fatal error", async (testContext) => {
  const page = await createPage(testContext);
  let busyCount = 0;
  page.on("response", (response) => (busyCount += Number(response.status() === 503)));
  await page.route("/stock", (route) => route.fulfill({ contentType: "text/html", body: STOCK_PAGE }));
  await page.route("/hls.js", (route) => route.fulfill({ path: fileURLToPath(import.meta.resolve("hls.js/dist/hls.min.js")) }));
  await page.goto("/stock");
  await waitForPosition(page, 10);
  await seekVideo(page, 112);
  await page.waitForFunction(() => document.querySelector("video")?.ended);
  assert.ok(busyCount > 0, "the player received no busy response");
  testContext.diagnostic(`${busyCount} busy responses`);
});

// Runs against film.mp4, which lasts 2 minutes and has no original.
/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createPage, seekVideo, waitForPosition } from "./browser.js";

const SEEK_SECONDS = 101.4;
const NEXT_SEGMENT = /\/51\.m4s/;
const ENCODE_DELAY_MS = 1200;
const FRAME_TOLERANCE_SECONDS = 0.1;

/** Returns a page that uses the browser module as docs/player.md does. @param {object} options */
const createModulePage = (options) => `<video autoplay></video><script type="module">
  import Hls from "/assets/vendor/hls.js";
  import { DemandReporter } from "/assets/demand-reporter.js";
  import { createHlsConfig } from "/assets/hls-config.js";
  import { getHlsTracks } from "/assets/hls-tracks.js";
  const video = document.querySelector("video"), hls = new Hls(createHlsConfig(Hls));
  const reporter = new DemandReporter(video, { titleId: "film.mp4", getTracks: () => getHlsTracks(hls), ...${JSON.stringify(options)} });
  hls.loadSource(reporter.buildPlaylistUrl("/v1/titles/film.mp4/playlist.m3u8"));
  hls.attachMedia(video);
</script>`;

/**
 * Seeks to the end of a segment, delays the next one, and returns the media time that was presented during the delay.
 * @param {Page} page
 */
async function measureEarlyPlayback(page) {
  let releaseSegment = () => {};
  const released = new Promise((resolve) => (releaseSegment = () => resolve(undefined)));
  await page.route(NEXT_SEGMENT, (route) => released.then(() => route.continue()));
  await waitForPosition(page, 0);
  const frameTimes = await page.evaluateHandle(() => {
    // A stopped clock keeps the timeout of the hold from expiring on a loaded machine.
    const nowMs = performance.now();
    performance.now = () => nowMs;
    const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
    const times = /** @type {number[]} */ ([]);
    video.requestVideoFrameCallback(function recordFrame(_, { mediaTime }) {
      times.push(mediaTime);
      video.requestVideoFrameCallback(recordFrame);
    });
    return times;
  });
  const waitForFrame = (/** @type {number} */ seconds) =>
    page.waitForFunction(({ times, expected }) => Math.max(...times) > expected, { times: frameTimes, expected: seconds });
  await seekVideo(page, SEEK_SECONDS);
  await waitForFrame(SEEK_SECONDS - FRAME_TOLERANCE_SECONDS);
  await setTimeout(ENCODE_DELAY_MS);
  await page.waitForFunction(() => {
    const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
    return !video.seeking && (video.playbackRate === 0 || video.readyState < video.HAVE_FUTURE_DATA);
  });
  const lastFrameSeconds = Math.max(...(await frameTimes.jsonValue()));
  releaseSegment();
  await waitForFrame(SEEK_SECONDS + 1);
  return lastFrameSeconds - SEEK_SECONDS;
}

describe("a seek to the end of a cold segment", { concurrency: true }, () => {
  test("the built-in player presents one frame until the next segment arrives, and keeps its rate", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/?title=film.mp4");
    await waitForPosition(page, 0);
    await page.$eval("video", (video) => (video.playbackRate = 1.25));
    const statedRates = new Set();
    page.on("request", (request) => {
      if (request.method() === "PUT" && request.postDataJSON().position_s > 100) statedRates.add(request.postDataJSON().rate);
    });
    assert.ok((await measureEarlyPlayback(page)) < FRAME_TOLERANCE_SECONDS);
    assert.deepEqual([await page.$eval("video", (video) => video.playbackRate), ...statedRates], [1.25, 1.25]);
  });

  for (const [options, expectsFreeze] of /** @type {const} */ ([[{}, false], [{ startBufferSeconds: 0 }, true]])) {
    test(`the browser module with ${JSON.stringify(options)} ${expectsFreeze ? "freezes" : "does not freeze"}`, async (testContext) => {
      const page = await createPage(testContext);
      await page.route("/module", (route) => route.fulfill({ contentType: "text/html", body: createModulePage(options) }));
      await page.goto("/module");
      assert.equal((await measureEarlyPlayback(page)) > FRAME_TOLERANCE_SECONDS, expectsFreeze);
    });
  }
});

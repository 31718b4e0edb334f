// The originals of both titles have 432 lines. This browser decodes VP9 and Opus, but not HEVC.
/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { REAL_TIME_PAGE_COUNT, createPage, waitForPosition, waitForVideo } from "./browser.js";
import { openStockPlayer } from "./stock-players.js";

const PLAYER_NAMES = /** @type {const} */ (["built-in", "hls.js", "Shaka", "video.js", "native HLS"]);
// The original needs 3 Mbit/s, and 360p 0.8.
const SLOW_BYTES_PER_SECOND = 1_500_000 / 8;

/**
 * Opens the default playlist of title, and returns the live list of the tracks of the requested segments.
 * @param {Page} page
 * @param {(typeof PLAYER_NAMES)[number]} player
 * @param {string} title
 */
async function openTitle(page, player, title) {
  const tracks = /** @type {string[]} */ ([]);
  page.on("request", (request) => request.url().includes(".m4s") && tracks.push(request.url().split("/").at(-2) ?? ""));
  if (player === "built-in") await page.goto(`/?title=${title}`);
  else await openStockPlayer(page, player, `/v1/titles/${title}/playlist.m3u8`);
  return tracks;
}

/**
 * @param {Page} page
 * @returns {Promise<(bytesPerSecond: number) => Promise<unknown>>} Limits the downloads of page. -1 is no limit.
 */
async function createThrottle(page) {
  const session = await page.context().newCDPSession(page);
  await session.send("Network.enable");
  return (downloadThroughput) =>
    session.send("Network.emulateNetworkConditions", { offline: false, latency: 0, downloadThroughput, uploadThroughput: -1 });
}

describe("originals of other codecs", { concurrency: REAL_TIME_PAGE_COUNT }, () => {
  for (const player of PLAYER_NAMES) {
    test(`${player} plays a rendition of an original that it cannot decode`, async (testContext) => {
      const page = await createPage(testContext);
      const tracks = await openTitle(page, player, "hevc.mp4");
      await waitForPosition(page, 3);
      assert.ok(!tracks.includes("original"), `it has requested ${tracks}`);
    });

    test(`${player} steps down from VP9 on a slow link`, async (testContext) => {
      const page = await createPage(testContext);
      const throttle = await createThrottle(page);
      await throttle(4 * SLOW_BYTES_PER_SECOND * 2);
      const tracks = await openTitle(page, player, "vp9.webm");
      await waitForPosition(page, 0.5);
      if (player === "built-in" || player === "hls.js") assert.deepEqual(new Set(tracks), new Set(["original", "original-audio-0"]));
      await throttle(SLOW_BYTES_PER_SECOND);
      await page.$eval("video", (video) => (video.currentTime = 50));
      await waitForVideo(page, "video.currentTime > 56 && video.videoHeight === 360");
      if (player !== "built-in") return;
      await throttle(-1);
      await page.$eval("video", (video) => (video.currentTime = 25));
      await waitForVideo(page, "video.videoHeight === 432");
    });
  }
});

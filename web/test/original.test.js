// Checks the frames that players present. Each title shows its frame number as bars, least significant bit on the left.
/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { REAL_TIME_PAGE_COUNT, createPage, seekVideo, waitForPosition } from "./browser.js";
import { createFirefoxPage } from "./firefox.js";
import { openStockPlayer } from "./stock-players.js";

const TIMEOUT_MS = 90_000;
const POLL_INTERVAL_MS = 50;
const FRAME_SECONDS = 1001 / 30000;
const ORIGINAL_HEIGHT = 432;
// The first, second and last frames of segments, and frames within long GOPs.
const SEEK_FRAMES = [1500, 240, 239, 1081, 73, 720, 1333, 1];
// This frame of short-gop.mkv follows the start of the second segment by less than the reorder delay.
const SECOND_SEGMENT_FRAME = 73;
const STUCK_SEEK_TIMEOUT_MS = 5000;
// A mixed segment boundary freezes the picture for seconds. The default leaves room for a loaded machine.
const MAX_FREEZE_SECONDS = Number(process.env.MAX_FREEZE_SECONDS ?? 1.5);
const SWITCH_COUNT = Number(process.env.SWITCH_COUNT ?? 2);

// Each script switches to the variant with the given height, without a pause.
/** @type {Record<string, (height: number) => string>} */
const SWITCH_SCRIPTS = {
  "hls.js": (height) => `player.nextLevel = player.levels.findIndex((level) => level.height === ${height})`,
  Shaka: (height) => `player.selectVariantTrack(player.getVariantTracks().find((track) => track.height === ${height}))`,
};
// Shaka selects its first variant and keeps it. On a loaded machine, its bandwidth estimate can fall below the original.
const PLAYER_SETTINGS = {
  "hls.js": {}, Shaka: { abr: { enabled: false, useNetworkInformation: false, defaultBandwidthEstimate: 1e7 } },
};

/** Returns the duration of the first segment of the original, in seconds. @param {string} title */
async function fetchFirstSegmentDuration(title) {
  const fetchText = async (/** @type {URL} */ url) => (await fetch(url)).text();
  const url = new URL(`/v1/titles/${title}/original.m3u8`, process.env.GATEWAY_URL);
  const playlist = await fetchText(new URL(String((await fetchText(url)).match(/^\S+\/original\/playlist\S+/m)), url));
  return Number(playlist.match(/#EXTINF:([\d.]+)/)?.[1]);
}

/**
 * Opens a title, and records each presented frame in window.presented.
 * @param {Page} page
 * @param {keyof typeof PLAYER_SETTINGS | "built-in"} player
 * @param {string} title
 */
async function recordTitle(page, player, title) {
  if (player === "built-in") {
    await page.goto(`/?title=${title}`);
  } else {
    await openStockPlayer(page, player, `/v1/titles/${title}/playlist.m3u8`, PLAYER_SETTINGS[player]);
  }
  // Firefox drops the frame callbacks of an element that gets a source.
  await page.waitForFunction(() => document.querySelector("video")?.readyState);
  await page.$eval("video", (video) => {
    const bitCount = 12;
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(bitCount, 1).getContext("2d"));
    context.imageSmoothingEnabled = false;
    const presented = (/** @type {any} */ (window).presented = /** @type {object[]} */ ([]));
    video.requestVideoFrameCallback(function recordFrame(timeMs, { height }) {
      context.drawImage(video, 0, 0, bitCount, 1);
      const pixels = new Uint32Array(context.getImageData(0, 0, bitCount, 1).data.buffer);
      presented.push({ timeMs, height, number: pixels.reduce((sum, pixel, bit) => sum + (((pixel >> 7) & 1) << bit), 0) });
      video.requestVideoFrameCallback(recordFrame);
    });
  });
}

/** Is recordTitle, and waits until the original plays. @param {Parameters<typeof recordTitle>} parameters */
async function openTitle(...parameters) {
  const [page, player, title] = parameters;
  await recordTitle(...parameters);
  await waitForHeight(page, ORIGINAL_HEIGHT);
  // A stock hls.js needs the second segment before it seeks: see seekToUnbufferedSecondSegment.
  if (player === "hls.js") await waitForBufferEnd(page, await fetchFirstSegmentDuration(title) + 1);
}

/**
 * Seeks to a late frame while the second segment is withheld, and then to SECOND_SEGMENT_FRAME.
 * @param {Page} page
 * @param {"hls.js" | "built-in"} player
 */
async function seekToUnbufferedSecondSegment(page, player) {
  let isWithheld = true;
  await page.route(/(original|aligned)\/1\.m4s/, (route) => isWithheld || route.continue());
  await recordTitle(page, player, "short-gop.mkv");
  await waitForPosition(page, 0);
  await page.$eval("video", (video) => video.pause());
  await seekVideo(page, (SEEK_FRAMES[0] + 0.5) * FRAME_SECONDS);
  await waitForFrame(page, -1, "number", SEEK_FRAMES[0]);
  isWithheld = false;
  await seekVideo(page, (SECOND_SEGMENT_FRAME + 0.5) * FRAME_SECONDS);
}

/** @param {Page} page @param {number} seconds */
async function waitForBufferEnd(page, seconds) {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await setTimeout(POLL_INTERVAL_MS)) {
    if (await page.$eval("video", (video) => video.buffered.end(0)) > seconds) return;
    assert.ok(Date.now() < deadline, `the buffer ends before ${seconds} s`);
  }
}

/**
 * Returns the longest time for which the picture stood still, or the longest part of the video that was left out.
 * @param {{timeMs: number, number: number}[]} frames
 */
function measureFreeze(frames) {
  const changes = frames.filter((frame, index) => frame.number !== frames[index - 1]?.number);
  return Math.max(...changes.slice(1).flatMap(({ timeMs, number }, index) => [
    (timeMs - changes[index].timeMs) / 1000, Math.abs(number - changes[index].number) * FRAME_SECONDS,
  ]));
}

/**
 * @param {Page} page
 * @returns {Promise<{timeMs: number, number: number, height: number}[]>}
 */
function takeFrames(page) {
  return page.evaluate(() => /** @type {any} */ (window).presented.splice(0));
}

/**
 * Waits until a property of the presented frame at index has the expected value.
 * @param {Page} page
 * @param {number} index
 * @param {string} property
 * @param {number} expected
 */
async function waitForFrame(page, index, property, expected) {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await setTimeout(POLL_INTERVAL_MS)) {
    const frame = await page.evaluate((offset) => /** @type {any} */ (window).presented.at(offset), index);
    if (frame?.[property] === expected) return;
    assert.ok(Date.now() < deadline, `the presented frame is ${JSON.stringify(frame)}, expected ${property} ${expected}`);
  }
}

/**
 * @param {Page} page
 * @param {number} height
 */
async function waitForHeight(page, height) {
  await waitForFrame(page, -15, "height", height);
}

/** @param {Page} page */
async function checkSeeks(page) {
  await page.$eval("video", (video) => video.pause());
  for (const number of SEEK_FRAMES) {
    await seekVideo(page, (number + 0.5) * FRAME_SECONDS);
    await waitForFrame(page, -1, "number", number);
    const frame = (await takeFrames(page)).at(-1);
    assert.deepEqual([frame?.number, frame?.height], [number, ORIGINAL_HEIGHT]);
  }
}

test("measureFreeze detects a stall, a repeated picture and a skip", () => {
  const measure = (/** @type {number[][]} */ ...frames) => measureFreeze(frames.map(([timeMs, number]) => ({ timeMs, number })));
  assert.equal(measure([0, 1], [40, 2], [2040, 3]), 2);
  assert.equal(measure([0, 1], [1000, 1], [2000, 2]), 2);
  assert.equal(measure([0, 1], [40, 61]), 60 * FRAME_SECONDS);
});

describe("originals", { concurrency: REAL_TIME_PAGE_COUNT }, () => {
  test("the built-in player leaves an original whose packets cannot be copied", async (testContext) => {
    const page = await createPage(testContext);
    await page.route(/original\/6\.m4s/, (route) => route.fulfill({ status: 422, json: { code: "unsupported_media" } }));
    await openTitle(page, "built-in", "short-gop.mkv");
    await waitForHeight(page, 360);
    assert.equal(await page.textContent("#notice"), "");
  });

  for (const title of ["long-gop.mp4", "short-gop.mkv"]) {
    for (const player of /** @type {const} */ (["built-in", "hls.js", "Shaka"])) {
      test(`${player} switches from and to the original of ${title} without a freeze`, async (testContext) => {
        const page = await createPage(testContext);
        await openTitle(page, player, title);
        await takeFrames(page);
        for (let count = 0; count < SWITCH_COUNT; count++) {
          const [name, height] = count % 2 === 0 ? ["360p", 360] : ["original", ORIGINAL_HEIGHT];
          if (player === "built-in") await page.getByLabel("Quality").selectOption(name);
          else await page.evaluate(SWITCH_SCRIPTS[player](height));
          await waitForHeight(page, height);
        }
        const seconds = measureFreeze(await takeFrames(page));
        testContext.diagnostic(`longest freeze: ${seconds.toFixed(2)} s`);
        assert.ok(seconds <= MAX_FREEZE_SECONDS, `the picture froze for ${seconds} s`);
      });

      test(`${player} starts on the original of ${title} and seeks exactly`, async (testContext) => {
        const page = await createPage(testContext);
        await openTitle(page, player, title);
        await checkSeeks(page);
      });
    }

    test(`hls.js in Firefox starts on the original of ${title} and seeks exactly`, async (testContext) => {
      const page = await createFirefoxPage(testContext);
      await openTitle(page, "hls.js", title);
      await checkSeeks(page);
    });
  }
});

describe("the built-in player", { concurrency: true }, () => {
  test("seeks back to the start of an unbuffered second segment", async (testContext) => {
    const page = await createPage(testContext);
    await seekToUnbufferedSecondSegment(page, "built-in");
    await waitForFrame(page, -1, "number", SECOND_SEGMENT_FRAME);
  });

  test("differs in that from a stock hls.js, whose known bug goes to KNOWN_BUG_FILE", async (testContext) => {
    const page = await createPage(testContext);
    await seekToUnbufferedSecondSegment(page, "hls.js");
    await setTimeout(STUCK_SEEK_TIMEOUT_MS);
    if (process.env.KNOWN_BUG_FILE && await page.$eval("video", (video) => video.seeking)) {
      writeFileSync(process.env.KNOWN_BUG_FILE, `the seek has not ended after ${STUCK_SEEK_TIMEOUT_MS} ms`);
    }
  });
});

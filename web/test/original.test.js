// Checks the frames that players present. Each title shows its frame number as bars, least significant bit on the left.
/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { formatClock } from "../assets/format.js";
import { createPage, seekVideo, waitForPosition } from "./browser.js";
import { createFirefoxPage } from "./firefox.js";
import { openStockPlayer } from "./stock-players.js";

const TIMEOUT_MS = Number(process.env.BROWSER_TIMEOUT_MS ?? 90_000);
const POLL_INTERVAL_MS = 50;
const FRAME_SECONDS = 1001 / 30000;
// The first, second and last frames of segments, and frames within long GOPs.
const SEEK_FRAMES = [1500, 240, 239, 1081, 73, 720, 1333, 1];
// This frame of short-gop.mkv follows the start of the second segment by less than the reorder delay.
const SECOND_SEGMENT_FRAME = 73;
const STUCK_SEEK_TIMEOUT_MS = 5000;
// A mixed segment boundary freezes the picture for seconds. The default leaves room for a loaded machine.
const MAX_FREEZE_SECONDS = Number(process.env.MAX_FREEZE_SECONDS ?? 1.5);
const SWITCH_COUNT = Number(process.env.SWITCH_COUNT ?? 2);

// Each script switches to the variant of the given track, without a pause. Shaka lists no URLs, and the original has the
// highest bandwidth.
/** @type {Record<string, (track: string) => string>} */
const SWITCH_SCRIPTS = {
  "hls.js": (track) => `player.nextLevel = player.levels.findIndex((level) => level.uri.includes("/${track}"))`,
  Shaka: (track) => `
    player.selectVariantTrack(player.getVariantTracks().sort((left, right) => left.bandwidth - right.bandwidth)
      .at(${track === "original" ? -1 : 0}));`,
};
// Shaka selects its first variant and keeps it. On a loaded machine, its bandwidth estimate can fall below the original.
const PLAYER_SETTINGS = {
  "hls.js": {}, Shaka: { abr: { enabled: false, useNetworkInformation: false, defaultBandwidthEstimate: 1e7 } },
};

/** Returns the end times of the segments of the original, which its aligned renditions share. @param {string} title */
async function fetchSegmentEnds(title) {
  const fetchText = async (/** @type {URL} */ url) => (await fetch(url)).text();
  const url = new URL(`/v1/titles/${title}/original.m3u8`, process.env.GATEWAY_URL);
  const playlist = await fetchText(new URL(String((await fetchText(url)).match(/^\S+\/original\/playlist\S+/m)), url));
  let endSeconds = 0;
  return [...playlist.matchAll(/#EXTINF:([\d.]+)/g)].map(([, duration]) => (endSeconds += Number(duration)));
}

/**
 * Opens a title, and records each presented frame in window.presented. The 720p rendition has the size of the original,
 * so a frame of that size counts as original only if the page has not loaded its segment in 720p.
 * @param {Page} page
 * @param {keyof typeof PLAYER_SETTINGS | "built-in"} player
 * @param {string} title
 */
async function recordTitle(page, player, title) {
  const endFrames = (await fetchSegmentEnds(title)).map((seconds) => Math.round(seconds / FRAME_SECONDS));
  if (player === "built-in") {
    await page.goto(`${process.env.GATEWAY_URL}/?title=${title}`);
  } else {
    await openStockPlayer(page, player, `/v1/titles/${title}/playlist.m3u8`, PLAYER_SETTINGS[player]);
  }
  // Firefox drops the frame callbacks of an element that gets a source.
  await page.waitForFunction(() => document.querySelector("video")?.readyState);
  await page.$eval("video", (video, segmentEndFrames) => {
    const bitCount = 12;
    performance.setResourceTimingBufferSize(100_000);
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(bitCount, 1).getContext("2d"));
    context.imageSmoothingEnabled = false;
    const presented = (/** @type {any} */ (window).presented = /** @type {object[]} */ ([]));
    video.requestVideoFrameCallback(function recordFrame(timeMs, { height }) {
      context.drawImage(video, 0, 0, bitCount, 1);
      const pixels = new Uint32Array(context.getImageData(0, 0, bitCount, 1).data.buffer);
      const number = pixels.reduce((sum, pixel, bit) => sum + (((pixel >> 7) & 1) << bit), 0);
      const encodedPath = `/720p-aligned/${segmentEndFrames.findIndex((endFrame) => number < endFrame)}.m4s`;
      const isEncoded = performance.getEntriesByType("resource").some(({ name }) => name.includes(encodedPath));
      presented.push({ timeMs, number, track: height !== 432 ? `${height}p` : isEncoded ? "720p" : "original" });
      video.requestVideoFrameCallback(recordFrame);
    });
  }, endFrames);
  return endFrames;
}

/** Is recordTitle, and waits until the original plays. @param {Parameters<typeof recordTitle>} parameters */
async function openTitle(...parameters) {
  const [page, player] = parameters;
  const [firstEndFrame] = await recordTitle(...parameters);
  await waitForTrack(page, "original");
  // A stock hls.js needs the second segment before it seeks: see seekToUnbufferedSecondSegment.
  if (player === "hls.js") await waitForBufferEnd(page, firstEndFrame * FRAME_SECONDS + 1);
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
 * @returns {Promise<{timeMs: number, number: number, track: string}[]>}
 */
function takeFrames(page) {
  return page.evaluate(() => /** @type {any} */ (window).presented.splice(0));
}

/**
 * Waits until a property of the presented frame at index has the expected value.
 * @param {Page} page
 * @param {number} index
 * @param {string} property
 * @param {number | string} expected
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
 * @param {string} track
 */
async function waitForTrack(page, track) {
  await waitForFrame(page, -15, "track", track);
}

/** @param {Page} page */
async function checkSeeks(page) {
  await page.$eval("video", (video) => video.pause());
  for (const number of SEEK_FRAMES) {
    await seekVideo(page, (number + 0.5) * FRAME_SECONDS);
    await waitForFrame(page, -1, "number", number);
    const frame = (await takeFrames(page)).at(-1);
    assert.deepEqual([frame?.number, frame?.track], [number, "original"]);
  }
}

test("measureFreeze detects a stall, a repeated picture and a skip", () => {
  const measure = (/** @type {number[][]} */ ...frames) => measureFreeze(frames.map(([timeMs, number]) => ({ timeMs, number })));
  assert.equal(measure([0, 1], [40, 2], [2040, 3]), 2);
  assert.equal(measure([0, 1], [1000, 1], [2000, 2]), 2);
  assert.equal(measure([0, 1], [40, 61]), 60 * FRAME_SECONDS);
});

describe("originals", { concurrency: true }, () => {
  test("the built-in player leaves an original whose packets cannot be copied", async (testContext) => {
    const page = await createPage(testContext);
    await page.route(/original\/6\.m4s/, (route) => route.fulfill({ status: 422, json: { code: "unsupported_media" } }));
    await openTitle(page, "built-in", "short-gop.mkv");
    await waitForTrack(page, "720p");
    assert.equal(await page.textContent("#notice"), "");
  });

  for (const title of ["long-gop.mp4", "short-gop.mkv"]) {
    for (const player of /** @type {const} */ (["built-in", "hls.js", "Shaka"])) {
      test(`${player} switches from and to the original of ${title} without a freeze`, async (testContext) => {
        const page = await createPage(testContext);
        await openTitle(page, player, title);
        await takeFrames(page);
        for (let count = 0; count < SWITCH_COUNT; count++) {
          const track = count % 2 === 0 ? "360p" : "original";
          if (player === "built-in") await page.getByLabel("Quality").selectOption(track);
          else await page.evaluate(SWITCH_SCRIPTS[player](track));
          await waitForTrack(page, track);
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

/**
 * Returns the frame number and the time that the preview shows, once it is at ratio and has its own image.
 * Chromium delivers a touch move after the command has returned, so the check and the read are one task of the page.
 * @param {Page} page
 * @param {number | undefined} ratio The position of the pointer on the bar, or undefined for the keyboard.
 */
async function readPreview(page, ratio) {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await setTimeout(POLL_INTERVAL_MS)) {
    const shown = await page.$eval("#preview", (preview, expectedRatio) => {
      const image = /** @type {HTMLImageElement | null} */ (preview.querySelector("img:not(.approximate):not([hidden])"));
      const shownRatio = Number(preview.style.getPropertyValue("--ratio"));
      if (preview.matches("[hidden]") || !image?.complete || Math.abs(shownRatio - (expectedRatio ?? shownRatio)) > 0.03) return;
      const context = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(12, 1).getContext("2d"));
      context.imageSmoothingEnabled = false;
      context.drawImage(image, 0, 0, 12, 1);
      const number = new Uint32Array(context.getImageData(0, 0, 12, 1).data.buffer).reduce((sum, pixel, bit) =>
        sum + (((pixel >> 7) & 1) << bit), 0);
      return { number, clock: document.getElementById("preview-time")?.textContent };
    }, ratio);
    if (shown) return shown;
    assert.ok(Date.now() < deadline, `the preview has no exact image at ratio ${ratio}`);
  }
}

/**
 * Returns functions that move an input along the bar, by a ratio of its width, and release it.
 * @param {Page} page
 * @param {"mouse" | "finger" | "keyboard"} input
 */
async function pressBar(page, input) {
  const { x, y, width } = await page.$eval("#seek-bar", (bar) => bar.getBoundingClientRect().toJSON());
  const locate = (/** @type {number} */ ratio) => ({ x: x + ratio * width, y: y + 13 });
  if (input === "keyboard") {
    await page.locator("#seek-bar input").focus();
    return { move: () => page.keyboard.down("ArrowRight"), release: () => page.keyboard.up("ArrowRight") };
  }
  if (input === "mouse") {
    const move = (/** @type {number} */ ratio) => page.mouse.move(locate(ratio).x, locate(ratio).y, { steps: 5 });
    await move(0.1);
    await page.mouse.down();
    return { move, release: () => page.mouse.up() };
  }
  const session = await page.context().newCDPSession(page);
  await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [locate(0.1)] });
  return {
    move: (/** @type {number} */ ratio) =>
      session.send("Input.dispatchTouchEvent", { type: "touchMove", touchPoints: [locate(ratio)] }),
    release: () => session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] }),
  };
}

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

  for (const [browser, input] of /** @type {const} */ ([
    ["Chromium", "mouse"], ["Chromium", "finger"], ["Chromium", "keyboard"], ["Firefox", "mouse"],
  ])) {
    test(`in ${browser} previews keyframes under the ${input}, and seeks to the last on release`, async (testContext) => {
      const page = await (browser === "Firefox" ? createFirefoxPage : createPage)(testContext);
      if (input === "finger") await page.setViewportSize({ width: 375, height: 812 });
      await openTitle(page, "built-in", "long-gop.mp4");
      await page.waitForSelector("#seek-bar:defined");
      await page.$eval("video", (video) => {
        video.pause();
        video.onseeking = () => (video.dataset.seekCount = String(Number(video.dataset.seekCount ?? 0) + 1));
      });
      const { move, release } = await pressBar(page, input);
      let previousNumber = 0;
      for (const ratio of [0.3, 0.6, 0.9]) {
        await move(ratio);
        const { number, clock } = await readPreview(page, input === "keyboard" ? undefined : ratio);
        assert.ok(number > previousNumber && [0, 240, 275].includes(number % 360), `frame ${number} follows ${previousNumber}`);
        assert.equal(clock, formatClock(number * FRAME_SECONDS));
        previousNumber = number;
      }
      assert.equal(await page.$eval("video", (video) => video.dataset.seekCount ?? "0"), "0");
      await release();
      await waitForFrame(page, -1, "number", previousNumber);
      assert.equal(await page.$eval("video", (video) => video.dataset.seekCount), "1");
    });
  }

  test("in Firefox seeks exactly without the libraries, as after a plain go install", async (testContext) => {
    const page = await createFirefoxPage(testContext);
    const puppeteerPage = /** @type {import("puppeteer-core").Page} */ (/** @type {unknown} */ (page));
    await puppeteerPage.setRequestInterception(true);
    puppeteerPage.on("request", (request) =>
      (request.url().includes("/vendor/") ? request.respond({ status: 404 }) : request.continue()));
    await openTitle(page, "built-in", "long-gop.mp4");
    await checkSeeks(page);
    assert.ok(await page.$eval("video", (video) => video.controls));
  });
});

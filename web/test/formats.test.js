// Checks the frames of the originals in TITLES, which package mediatest has generated.
/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createPage, seekVideo } from "./browser.js";
import { createFirefoxPage } from "./firefox.js";
import { openStockPlayer } from "./stock-players.js";

const TIMEOUT_MS = Number(process.env.BROWSER_TIMEOUT_MS ?? 90_000);
const POLL_INTERVAL_MS = 50;
const MAX_PLAYED_SECONDS = 25;
const EXPECTED_COLOR = [0, 160, 0];
const MAX_COLOR_ERROR = 6;

/** @type {{Name: string, FrameRate: number, SeekFrames: number[], AspectRatio: number}[]} */
const titles = JSON.parse(process.env.TITLES ?? "");

/**
 * Waits until the state of the video satisfies isExpected, and returns it.
 * @param {Page} page
 * @param {string} expectation
 * @param {(state: ReturnType<typeof describeVideo>) => boolean} isExpected
 */
async function waitForState(page, expectation, isExpected) {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await setTimeout(POLL_INTERVAL_MS)) {
    const state = await page.$eval("video", describeVideo);
    assert.ok(!state.error && Date.now() < deadline, `the video is ${JSON.stringify(state)}, expected ${expectation}`);
    if (isExpected(state)) return state;
  }
}

/** @param {HTMLVideoElement} video */
function describeVideo(video) {
  const bitCount = 10;
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(bitCount, 2).getContext("2d"));
  context.imageSmoothingEnabled = false;
  context.drawImage(video, 0, 0, bitCount, 2);
  const { data } = context.getImageData(0, 0, bitCount, 2);
  const columns = [...Array(bitCount).keys()];
  // Shaka resets the rate after each wait.
  if (video.playbackRate === 1) video.playbackRate = 12;
  // hls.js recovers from a decoding error by reloading the element.
  video.onerror ??= () => (video.dataset.error = video.error?.message);
  return {
    number: columns.reduce((sum, bit) => sum + ((data[4 * bit] >> 7) << bit), 0),
    color: [0, 1, 2].map((channel) => columns.reduce((sum, column) => sum + data[4 * (bitCount + column) + channel], 0) / bitCount),
    isReady: video.readyState >= video.HAVE_CURRENT_DATA && !video.seeking,
    aspectRatio: video.videoWidth / video.videoHeight,
    position: video.currentTime,
    hasEnded: video.ended,
    lastRangeSeconds: video.buffered.length && video.duration - video.buffered.start(video.buffered.length - 1),
    error: video.dataset.error,
  };
}

/**
 * Seeks to a frame, and checks its picture. It prints the symptoms of known bugs for the Go test.
 * @param {Page} page
 * @param {(typeof titles)[number]} title
 * @param {number} number
 * @param {boolean} checksColor
 */
async function checkFrame(page, title, number, checksColor) {
  await seekVideo(page, (number + 0.5) / title.FrameRate);
  await waitForState(page, `frame ${number} with the aspect ratio ${title.AspectRatio} and the colour ${EXPECTED_COLOR}`, (state) =>
    state.isReady && state.number === number && Math.abs(state.aspectRatio / title.AspectRatio - 1) < 0.01 &&
    (!checksColor || isExpectedColor(state.color)));
}

/** @param {number[]} color */
function isExpectedColor(color) {
  return color.every((value, channel) => Math.abs(value - EXPECTED_COLOR[channel]) <= MAX_COLOR_ERROR);
}

describe("formats of originals", { concurrency: 4 }, () => {
  for (const title of titles) {
    for (const [player, browser] of /** @type {const} */ ([["hls.js", "Chromium"], ["Shaka", "Chromium"], ["hls.js", "Firefox"]])) {
      if (title.Name.startsWith("hevc") && browser === "Chromium") continue; // It decodes HEVC only with a GPU.
      test(`${player} in ${browser} plays ${title.Name}`, async (testContext) => {
        const page = await (browser === "Firefox" ? createFirefoxPage : createPage)(testContext);
        // Firefox draws all video to a canvas as if it had limited range, a plain file too. Its screen is right.
        const checksColor = browser !== "Firefox" || !title.Name.startsWith("full-range");
        await openStockPlayer(page, player, `/v1/titles/${title.Name}/original.m3u8`);
        await waitForState(page, "a frame", (state) => state.isReady);
        await page.$eval("video", (video, seconds) => (video.currentTime = Math.max(video.duration - seconds, 0)), MAX_PLAYED_SECONDS);
        await waitForState(page, "the end", (state) => state.hasEnded && state.lastRangeSeconds > Math.min(state.position, MAX_PLAYED_SECONDS) - 1);
        for (const number of title.SeekFrames) await checkFrame(page, title, number, checksColor);
      });
    }
  }
});

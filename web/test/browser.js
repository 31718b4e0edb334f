// e2e/browser_test.go starts a cluster for each test file, and passes its URL in GATEWAY_URL.
/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { availableParallelism } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { chromium } from "playwright-core";

const TIMEOUT_MS = Number(process.env.BROWSER_TIMEOUT_MS ?? 90_000);
const POLL_INTERVAL_MS = 50;
const DESKTOP_VIEWPORT = { width: 1280, height: 900 };
const PHONE_VIEWPORT = { width: 375, height: 812 };

/** The number of pages that can play in real time at once: one for every two cores. */
export const REAL_TIME_PAGE_COUNT = Math.ceil(availableParallelism() / 2);

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-sync", "--autoplay-policy=no-user-gesture-required"],
});
after(() => browser.close());

/**
 * Returns a page in a new profile. An uncaught exception in the page fails the test.
 * @param {import("node:test").TestContext} testContext
 */
export async function createPage(testContext) {
  const page = await browser.newPage({ baseURL: process.env.GATEWAY_URL, viewport: DESKTOP_VIEWPORT });
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.addInitScript(recordFirstFrames);
  testContext.after(async () => {
    const errors = await page.pageErrors();
    await page.close();
    assert.deepEqual(errors, []);
  });
  return page;
}

/**
 * Waits until the video has played past positionSeconds.
 * @param {Page} page
 * @param {number} positionSeconds
 */
export async function waitForPosition(page, positionSeconds) {
  await page.waitForFunction((position) => {
    const video = document.querySelector("video");
    return video && !video.seeking && video.currentTime > position && video.getVideoPlaybackQuality().totalVideoFrames > 0;
  }, positionSeconds);
}

/**
 * @param {Page} page
 * @param {string} condition An expression in which `video` is the page's video element.
 */
export async function waitForVideo(page, condition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await page.evaluate(`((video) => ${condition})(document.querySelector("video"))`))) {
    assert.ok(Date.now() < deadline, `timed out waiting for ${condition}`);
    await page.waitForTimeout(POLL_INTERVAL_MS);
  }
}

/** Returns the media time of the first frame that the current source presents. @param {Page} page */
export async function getStartPosition(page) {
  await waitForVideo(page, "video.readyState > 0 && video.dataset.firstFrameTime");
  return page.$eval("video", (video) => Number(video.dataset.firstFrameTime));
}

function recordFirstFrames() {
  document.addEventListener("loadstart", ({ target: video }) => {
    if (!(video instanceof HTMLVideoElement)) return;
    delete video.dataset.firstFrameTime;
    video.requestVideoFrameCallback((_, { mediaTime }) => (video.dataset.firstFrameTime = String(mediaTime)));
  }, { capture: true });
}

/**
 * @param {Page} page
 * @param {number} positionSeconds
 */
export async function seekVideo(page, positionSeconds) {
  await page.$eval("video", (video, position) => (video.currentTime = position), positionSeconds);
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
export async function waitForText(page, selector, hasText) {
  await page.locator(selector, { hasText }).first().waitFor();
}

/**
 * Checks that the page fits desktop and phone widths. Saves screenshots if SCREENSHOT_DIRECTORY is set.
 * @param {Page} page
 * @param {string} name
 */
export async function checkLayout(page, name) {
  for (const viewport of [DESKTOP_VIEWPORT, PHONE_VIEWPORT]) {
    await page.setViewportSize(viewport);
    // The pages redraw on each poll.
    await page.waitForResponse(/timeline|status/);
    await page.waitForRequest(/timeline|status/);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), viewport.width);
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: join(directory, `${name}-${viewport.width}.png`), fullPage: true });
  }
}

// e2e/browser_test.go starts a cluster for each test file, and passes its URL in GATEWAY_URL.
/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after } from "node:test";
import { chromium } from "playwright-core";

const TIMEOUT_MS = 90_000;
const DESKTOP_VIEWPORT = { width: 1280, height: 900 };
const PHONE_VIEWPORT = { width: 375, height: 812 };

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

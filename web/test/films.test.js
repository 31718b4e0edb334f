// Runs against pal.mkv, a grey film whose forced PGS track shows a red bar from 1 to 7 s.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createPage, waitForPosition } from "./browser.js";

/** @param {import("playwright-core").Page} page @param {boolean} isExpected */
const waitForBar = (page, isExpected) => page.waitForFunction((expected) => {
  const [video, context] = [document.querySelector("video"), new OffscreenCanvas(16, 16).getContext("2d")];
  if (!video || !context || video.readyState < video.HAVE_CURRENT_DATA || Math.abs(video.currentTime - 4) > 2) return false;
  context.drawImage(video, 0, 0, 16, 16);
  const [red, green] = context.getImageData(8, 13, 1, 1).data;
  return red > 100 && red - green > 100 === expected;
}, isExpected);

test("a forced bitmap track is shown until the viewer turns it off", async (testContext) => {
  const page = await createPage(testContext);
  await page.goto("/?title=pal.mkv&t=2&quality=720p");
  await waitForPosition(page, 2.1);
  await page.locator("video").evaluate((/** @type {HTMLVideoElement} */ video) => video.pause());
  await waitForBar(page, true);
  const [subtitles, quality] = [page.locator("select[name=subtitles]"), page.locator("select[name=rendition]")];
  assert.equal(await subtitles.locator(":checked").textContent(), "English (Forced)");
  assert.equal(await quality.locator(":checked").textContent(), "576p");
  await subtitles.selectOption("off", { force: true });
  await waitForBar(page, false);
  assert.equal(await quality.inputValue(), "720p");
  await subtitles.selectOption("bitmap-0", { force: true });
  await waitForBar(page, true);
});

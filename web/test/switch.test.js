// Runs against the source of viewer.test.js, without originals.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createPage, seekVideo, waitForPosition, waitForVideo } from "./browser.js";

const WORKER_PID = Number(process.env.WORKER_PID);
const ENCODE_DELAY_MS = 3000;

describe("in an encoded title", { concurrency: 2 }, () => {
  test("the previous rendition does not return after a choice and a rewind out of the buffer", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/?title=film.mkv&t=60&quality=360p");
    await waitForVideo(page, "video.buffered.length && video.buffered.end(0) > 85");
    await page.getByLabel("Quality").selectOption("720p");
    await seekVideo(page, 50);
    await waitForPosition(page, 50.5);
    await page.$eval("video", (video) => {
      video.playbackRate = 4;
      video.addEventListener("timeupdate", () => video.videoHeight === 720 || (video.dataset.lowPosition ??= String(video.currentTime)));
    });
    await waitForPosition(page, 76);
    assert.equal(await page.getAttribute("video", "data-low-position"), null);
  });

  test("the previous rendition does not return after a choice and a rewind within the buffer", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/?title=film.mkv&t=20&quality=360p");
    await waitForPosition(page, 27);
    await page.$eval("[name=rendition]", (/** @type {HTMLSelectElement} */ select) => {
      const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
      select.value = "720p";
      select.dispatchEvent(new Event("change"));
      video.currentTime = 21;
      video.addEventListener("timeupdate", () => video.currentTime > 22 && video.videoHeight < 720 && (video.dataset.lowPosition ??= String(video.currentTime)));
    });
    await waitForPosition(page, 32);
    assert.equal(await page.getAttribute("video", "data-low-position"), null);
  });

  test("a change of audio language does not interrupt playback", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/?title=film.mkv&quality=360p");
    await waitForVideo(page, "video.buffered.length && video.buffered.end(0) > video.currentTime + 25 && video.currentTime > 2");
    const position = await page.$eval("video", (video) => {
      video.addEventListener("waiting", () => (video.dataset.stallPosition ??= String(video.currentTime)));
      return video.currentTime;
    });
    process.kill(WORKER_PID, "SIGSTOP");
    const [request] = await Promise.all([
      page.waitForRequest(/audio-1\/\d+\.m4s/), page.getByLabel("Audio").selectOption({ label: "German (Stereo)" }),
      setTimeout(ENCODE_DELAY_MS).then(() => process.kill(WORKER_PID, "SIGCONT")),
    ]);
    const switchPosition = 2 * Number(request.url().match(/(\d+)\.m4s/)?.[1]);
    assert.ok(switchPosition < position + 20, `a choice at ${position} s takes effect at ${switchPosition} s`);
    await waitForPosition(page, switchPosition + 6);
    assert.equal(await page.getAttribute("video", "data-stall-position"), null);
    assert.equal(await page.getByLabel("Audio").inputValue(), "audio-1");
    // The previous language must not remain in the buffer.
    await Promise.all([page.waitForRequest(/audio-1\/0\.m4s/), seekVideo(page, 0)]);
  });
});

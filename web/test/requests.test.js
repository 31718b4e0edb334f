// Runs against original.mp4, which has B-frames, and encoded.mp4, which has no original.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { createPage, seekVideo, waitForPosition, waitForVideo } from "./browser.js";

const DURATION_SECONDS = 200;
const GOP_SECONDS = (250 * 1001) / 30000;
// In descending order, so that no earlier seek has buffered them.
const KEYFRAME_INDEXES = [22, 19, 16];
const VIDEO_SEGMENT = /\/(?:original|\d+p)\/(\d+)\.m4s/;

/**
 * Opens encoded.mp4, and waits until its audio segment index has arrived. Setting window.stopsIntervals stops all polls.
 * @param {import("playwright-core").Page} page
 * @param {number} index
 */
async function openUntilAudio(page, index) {
  await page.addInitScript((path) => {
    const [startTimer, startInterval] = [setTimeout, setInterval];
    Object.assign(window, {
      // The timeout of a held request would restart the player.
      setTimeout: (/** @type {() => void} */ run, delayMs = 0) => (delayMs < 8000 ? startTimer(run, delayMs) : 0),
      setInterval: (/** @type {() => void} */ run, delayMs = 0) =>
        startInterval(() => "stopsIntervals" in window || run(), delayMs),
      XMLHttpRequest: class extends XMLHttpRequest {
        constructor() {
          super();
          this.addEventListener("load", () => this.responseURL.includes(path) && (window.name = "loaded"));
        }
      },
    });
  }, `audio-0/${index}.m4s`);
  await page.goto("/?title=encoded.mp4");
  await page.waitForFunction(() => window.name === "loaded");
}

describe("a seek", { concurrency: true }, () => {
  for (const title of ["original.mp4", "encoded.mp4"]) {
    test(`by the bar in ${title} first requests the segment that it shows`, async (testContext) => {
      const page = await createPage(testContext);
      await page.goto(`/?title=${title}`);
      await waitForPosition(page, 0);
      await page.$eval("video", (video) => video.pause());
      const bar = page.locator("#seek-bar:defined");
      const { width, height } = await bar.evaluate((element) => element.getBoundingClientRect().toJSON());
      for (const keyframeIndex of KEYFRAME_INDEXES) {
        const expectedIndex = title === "original.mp4" ? keyframeIndex : Math.ceil((keyframeIndex * GOP_SECONDS) / 2);
        const position = { x: (width * (keyframeIndex + 0.5) * GOP_SECONDS) / DURATION_SECONDS, y: height / 2 };
        await bar.hover({ position });
        // An image shows that the times of the keyframes have arrived.
        await page.waitForSelector("#preview img:not([hidden])");
        const parseIndex = (/** @type {{url(): string}} */ request) => Number(request.url().match(VIDEO_SEGMENT)?.[1]);
        const [first] = await Promise.all([
          page.waitForRequest((request) => [expectedIndex - 1, expectedIndex].includes(parseIndex(request))),
          bar.click({ position }),
        ]);
        assert.equal(parseIndex(first), expectedIndex);
        await waitForVideo(page, "!video.seeking && video.readyState >= video.HAVE_FUTURE_DATA");
      }
    });
  }
});

describe("audio that has arrived before its video", { concurrency: true }, () => {
  test("does not delay the start until the next poll of hls.js", async (testContext) => {
    const page = await createPage(testContext);
    /** @type {import("playwright-core").Route[]} */
    const heldRoutes = [];
    let isHeld = true;
    await page.route(/\/\d+p\/0\.m4s/, (route) => (isHeld ? heldRoutes.push(route) : route.continue()));
    await Promise.all([page.waitForRequest(VIDEO_SEGMENT), openUntilAudio(page, 0)]);
    await page.evaluate(() => Object.assign(window, { stopsIntervals: true }));
    isHeld = false;
    for (const route of heldRoutes) await route.continue();
    await waitForVideo(page, "video.readyState >= video.HAVE_METADATA");
  });

  test("does not delay the request for the audio of a seek", async (testContext) => {
    const page = await createPage(testContext);
    await page.route(/\/\d+p\/[1-9]\d*\.m4s/, () => {});
    await openUntilAudio(page, 1);
    await Promise.all([page.waitForRequest(/audio-0\/50\.m4s/), seekVideo(page, 101)]);
  });
});

// The browser reports only a size, which the original shares with its rendition.
for (const [title, expectedRendition] of [["encoded.mp4", "360p"], ["original.mp4", undefined]]) {
  test(`with native HLS, the player states ${expectedRendition ?? "no demand"} for ${title}`, async (testContext) => {
    const page = await createPage(testContext);
    await page.route(/vendor\//, (route) => route.fulfill({ status: 404 }));
    await page.goto(`/?title=${title}`);
    await waitForPosition(page, 0);
    const statement = await page.$eval("video", (video) => {
      const sendRequest = fetch;
      let body = "{}";
      window.fetch = (url, options) => {
        body = String(options?.body);
        return sendRequest(url, options);
      };
      // The listener sends the statement of a pause at once.
      video.pause();
      video.dispatchEvent(new Event("pause"));
      window.fetch = sendRequest;
      return JSON.parse(body);
    });
    assert.equal(statement.rendition, expectedRendition);
  });
}

// Runs against the cluster of `make demo`.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { checkLayout, createPage, seekVideo, waitForPosition } from "./browser.js";

/**
 * @param {import("playwright-core").Page} page
 * @param {string} name
 */
async function playTitle(page, name) {
  await page.goto("/");
  await page.getByRole("link", { name }).click();
  await waitForPosition(page, 0);
}

/** Returns the number of distinct colors in the current frame. @param {import("playwright-core").Page} page */
function countColors(page) {
  return page.$eval("video", (video) => {
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(64, 36).getContext("2d"));
    context.drawImage(video, 0, 0, 64, 36);
    return new Set(new Uint32Array(context.getImageData(0, 0, 64, 36).data.buffer)).size;
  });
}

test("plays a cold encrypted title, seeks to a cold position and plays on without a stall", async (testContext) => {
  const page = await createPage(testContext);
  await playTitle(page, "Seahorse Valley");
  assert.ok((await countColors(page)) > 500, "the first frame is blank");
  testContext.diagnostic(`first frame after ${await page.textContent("#seek-wait")}`);

  const [response] = await Promise.all([page.waitForResponse(/p\/400\.m4s/), seekVideo(page, 800.25)]);
  assert.match(response.headers()["server-timing"] ?? "", /encode-wait/, "the seek target was not cold");
  await page.locator("#overview .background").first().waitFor();
  await waitForPosition(page, 812);
  testContext.diagnostic(`cold seek took ${await page.textContent("#seek-wait")}`);
  assert.equal(await page.textContent("#stall-count"), "0");
  await page.locator('#detail [data-track="720p"] .ready').first().waitFor();
  await checkLayout(page, "player");
});

test("counts a stall, and keeps the rendition while responses wait for encodes", async (testContext) => {
  const page = await createPage(testContext);
  await playTitle(page, "Seahorse Valley");
  const renditions = new Set();
  await page.route(/p\/\d+\.m4s/, async (route) => {
    renditions.add(new URL(route.request().url()).pathname.split("/").at(-2));
    await setTimeout(2800);
    await route.continue();
  });
  await seekVideo(page, 200);
  await waitForPosition(page, 209);
  assert.deepEqual([...renditions], ["720p"]);
  assert.notEqual(await page.textContent("#stall-count"), "0");
});

test("lowers the rendition on a slow network", async (testContext) => {
  const page = await createPage(testContext);
  await page.goto("/", { waitUntil: "networkidle" });
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Network.emulateNetworkConditions", {
    offline: false, latency: 50, downloadThroughput: 1_500_000 / 8, uploadThroughput: -1,
  });
  await Promise.all([page.waitForRequest(/360p\/\d+\.m4s/), page.getByRole("link", { name: "Seahorse Valley" }).click()]);
});

test("states the selected tracks and a pause, and withdraws the demand", async (testContext) => {
  const page = await createPage(testContext);
  await playTitle(page, "Elephant Valley");
  await page.getByLabel("Quality").selectOption("360p");
  await page.getByLabel("Subtitles").selectOption({ label: "English" });
  await Promise.all([page.waitForResponse(/audio-1\/\d+\.m4s/), page.getByLabel("Audio").selectOption({ label: "Bass" })]);
  await page.$eval("video", (video) => video.pause());
  await seekVideo(page, 101);
  await page.waitForFunction(() => {
    const video = document.querySelector("video");
    const cue = /** @type {VTTCue | undefined} */ (video?.textTracks[0].activeCues?.[0]);
    return video?.videoHeight === 360 && cue?.text === "01:40, segment 50";
  });

  const response = await page.waitForResponse(/\/demand$/);
  const { rendition, audio, subtitles, rate, position_s: position } = response.request().postDataJSON();
  assert.deepEqual([response.status(), rendition, audio, subtitles, rate, position], [200, "360p", "audio-1", "subtitles-0", 0, 101]);
  await Promise.all([page.waitForRequest((request) => request.method() === "DELETE"), page.goBack()]);
});

test("plays with native HLS when hls.js is absent", async (testContext) => {
  const page = await createPage(testContext);
  await page.route("/assets/vendor/hls.js", (route) => route.fulfill({ status: 404 }));
  await Promise.all([page.waitForResponse(/\/demand$/), playTitle(page, "Elephant Valley")]);
  assert.match(await page.$eval("video", (video) => video.src), /playlist\.m3u8/);
});

// Each player has its own cold title: lecture-N.mp4, with three renditions.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createPage } from "./browser.js";
import { openStockPlayer } from "./stock-players.js";

const PLAYER_NAMES = /** @type {const} */ (["hls.js", "Shaka"]);

test("hls.js and Shaka reach the top rendition within the first 20 s of a cold title", async (testContext) => {
  await Promise.all(PLAYER_NAMES.map(async (name, index) => {
    const page = await createPage(testContext);
    await openStockPlayer(page, name, `/v1/titles/lecture-${index}.mp4/playlist.m3u8`);
    await page.waitForFunction(() => document.querySelector("video")?.videoHeight === 1080);
    const position = await page.$eval("video", (video) => video.currentTime);
    testContext.diagnostic(`${name}: 1080p at ${position.toFixed(1)} s`);
    assert.ok(position < 20, `${name} reached 1080p at ${position} s`);
    await page.goto("about:blank");
  }));
});

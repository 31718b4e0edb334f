// GATEWAY_URL is an ordinary cache in front of a gateway with --encrypt-delivery.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createPage, seekVideo, waitForPosition } from "./browser.js";
import { openStockPlayer } from "./stock-players.js";

const { GATEWAY_URL, TOKEN } = process.env;

for (const name of /** @type {const} */ (["hls.js", "Shaka", "video.js", undefined])) {
  test(`${name ?? "the built-in player"} decrypts the segments of a shared cache`, async (testContext) => {
    const page = await createPage(testContext);
    /** @type {string[]} */
    const segmentUrls = [];
    page.on("request", (request) => request.url().includes(".m4s") && segmentUrls.push(request.url()));
    if (name) await openStockPlayer(page, name, `/v1/titles/film.mp4/playlist.m3u8?token=${TOKEN}`);
    else await page.goto(`${GATEWAY_URL}/?title=film.mp4#token=${TOKEN}`);
    await waitForPosition(page, 0.5);
    await seekVideo(page, 21);
    await waitForPosition(page, 22.5);
    assert.ok(segmentUrls.length > 0 && segmentUrls.every((url) => /\/\d+\.[0-9a-f]{16}\.m4s/.test(url)), `${name}: ${segmentUrls}`);
  });
}

// Each player has its own cold title: film-N.mp4, with one rendition.
/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createPage, seekVideo, waitForPosition } from "./browser.js";
import { openStockPlayer } from "./stock-players.js";

const PLAYER_NAMES = /** @type {const} */ (["hls.js", "Shaka", "video.js", "native HLS"]);
const WORKER_PID = Number(process.env.WORKER_PID);
const OVERLOAD_MS = 40_000;
// A pause outlasts both the gateway's usual 8 s and the 10 s timeouts of hls.js and Shaka.
const PAUSE_MS = 10_500;
const NEWCOMER_COUNT = 40;
const POLL_INTERVAL_MS = 50;
const SERVICE_TIMEOUT_MS = 60_000;

/** @param {Page} page */
function getPosition(page) {
  return page.$eval("video", (video) => video.currentTime);
}

/**
 * Returns the live set of the segments that the page has requested and not received.
 * @param {Page} page
 */
function trackPendingSegments(page) {
  const urls = new Set();
  page.on("request", (request) => request.url().includes(".m4s") && urls.add(request.url()));
  page.on("response", (response) => response.ok() && urls.delete(response.url()));
  return urls;
}

/** @param {number} round */
async function stateNewcomerDemand(round) {
  await Promise.all(Array.from({ length: NEWCOMER_COUNT }, async (_, index) => {
    const body = JSON.stringify({ title: "other.mp4", rendition: "360p", position_s: 60 * index + 8 * round });
    const response = await fetch(`${process.env.GATEWAY_URL}/v1/sessions/newcomer-${index}/demand`, { method: "PUT", body });
    assert.equal(response.status, 200, await response.text());
  }));
}

/**
 * Overloads the cluster on a machine of any speed: newcomers arrive, and the worker
 * is paused, except for as long as the scheduler takes to serve the waiting players.
 * @param {Set<string>[]} pendingByPlayer
 */
async function overloadCluster(pendingByPlayer) {
  const blockedPlayers = new Set();
  assert.ok((await fetch(`${process.env.GATEWAY_URL}/v1/titles/other.mp4`)).ok, "demand needs a probed title");
  for (let round = 0; round * PAUSE_MS < OVERLOAD_MS; round++) {
    process.kill(WORKER_PID, "SIGSTOP");
    await setTimeout(PAUSE_MS);
    await stateNewcomerDemand(round).finally(() => process.kill(WORKER_PID, "SIGCONT"));
    await Promise.all(pendingByPlayer.map(async (pending, index) => {
      const blocked = [...pending];
      for (const deadline = Date.now() + SERVICE_TIMEOUT_MS; blocked.some((url) => pending.has(url)); ) {
        blockedPlayers.add(index);
        assert.ok(Date.now() < deadline, `${PLAYER_NAMES[index]} never received ${[...pending]}`);
        await setTimeout(POLL_INTERVAL_MS);
      }
    }));
  }
  assert.equal(blockedPlayers.size, pendingByPlayer.length, "the overload must delay every player");
}

test("stock players start, seek, play at rate 2 and survive an overload", async (testContext) => {
  const pages = await Promise.all(PLAYER_NAMES.map(async (name, index) => {
    const page = await createPage(testContext);
    await openStockPlayer(page, name, `/v1/titles/film-${index}.mp4/playlist.m3u8`);
    await waitForPosition(page, 1);
    await seekVideo(page, 1001);
    await waitForPosition(page, 1001.2);
    await page.$eval("video", (video) => (video.playbackRate = 2));
    const pending = trackPendingSegments(page);
    await waitForPosition(page, 1006);
    return { page, pending };
  }));
  await overloadCluster(pages.map(({ pending }) => pending));
  await Promise.all(pages.map(async ({ page }) => {
    // A player that has stopped loading would still play its buffer. video.js clears its buffer after a stall.
    const bufferEnd = await page.$eval("video", ({ buffered, currentTime }) =>
      buffered.length > 0 ? buffered.end(buffered.length - 1) : currentTime);
    if (bufferEnd > await getPosition(page) + 4) await seekVideo(page, bufferEnd - 2);
    await waitForPosition(page, bufferEnd + 3);
    assert.equal(await page.$eval("video", (video) => video.error), null);
  }));
});

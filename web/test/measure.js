// Usage: node measure.js GATEWAY_URL chromium|firefox WIDTH TITLE_ID...
// Times a link, the first preview, the coarse storyboard and a seek by the bar, behind a proxy with a 50 ms round trip.
// Each title gets a new browser profile. It should be cold, and last some minutes.
// VERBOSE=1 lists the requests, and LINK_ONLY=1 times only the link.
/** @import {Page} from "puppeteer-core" */
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import puppeteer from "puppeteer-core";

const ONE_WAY_DELAY_MS = 25;
const IDLE_DELAY_MS = 1000;
const PHONE_MAX_WIDTH = 500;

const [gatewayUrl, browserName, width, ...titleIds] = process.argv.slice(2);
const gateway = new URL(gatewayUrl);

const proxy = createServer({ noDelay: true }, (client) => {
  const server = connect({ host: gateway.hostname, port: Number(gateway.port), noDelay: true });
  for (const [source, target] of [[client, server], [server, client]]) {
    source.on("data", (data) => setTimeout(() => target.write(data), ONE_WAY_DELAY_MS));
    source.on("close", () => setTimeout(() => target.end(), ONE_WAY_DELAY_MS)).on("error", () => {});
  }
}).listen(0, "127.0.0.1").unref();
await once(proxy, "listening");
const origin = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (proxy.address()).port}`;

/** Records in window.marks when each pointer event last occurred, and the first frame and exact preview after it. */
function recordMarks() {
  const marks = (/** @type {any} */ (window).marks = /** @type {Record<string, number>} */ ({}));
  for (const type of ["pointermove", "pointerup"]) addEventListener(type, ({ timeStamp }) => (marks[type] = timeStamp), true);
  addEventListener("seeking", () => delete marks.frame, true);
  addEventListener("loadstart", ({ target }) => {
    const video = /** @type {HTMLVideoElement} */ (target);
    video.requestVideoFrameCallback(function recordFrame(_, { mediaTime }) {
      if (!marks.frame && Math.abs(mediaTime - video.currentTime) < 0.5) {
        Object.assign(marks, { frame: performance.now(), mediaTime });
      }
      video.requestVideoFrameCallback(recordFrame);
    });
  }, true);
  document.addEventListener("load", ({ target }) => {
    if (target instanceof Element && target.matches("#preview-image:not(.approximate)")) marks.preview ??= performance.now();
  }, true);
}

/**
 * @param {Page} page
 * @param {string} condition An expression of `marks`.
 * @returns {Promise<Record<string, number>>}
 */
async function waitForMarks(page, condition) {
  await page.waitForFunction(condition, { polling: 100 });
  return /** @type {Promise<Record<string, number>>} */ (page.evaluate("marks"));
}

/**
 * Returns the waits in milliseconds. The video is paused in between, and the cluster gets time to become idle.
 * @param {Page} page
 * @param {string} titleId
 */
async function measureTitle(page, titleId) {
  await page.setViewport({ width: Number(width), height: 800, deviceScaleFactor: Number(width) < PHONE_MAX_WIDTH ? 3 : 1 });
  await page.evaluateOnNewDocument(recordMarks);
  // The first navigation starts a renderer process.
  await page.goto(`${gatewayUrl}/healthz`);
  await sleep(IDLE_DELAY_MS);
  await page.goto(`${origin}/?title=${titleId}`);
  const link = (await waitForMarks(page, "marks.frame")).frame;
  await page.keyboard.press("k");
  await sleep(IDLE_DELAY_MS);
  const box = await (await page.$("#seek-bar"))?.boundingBox();
  if (!box || process.env.LINK_ONLY) return { link };
  await page.mouse.move(box.x + box.width * (0.2 + 0.7 * Math.random()), box.y + box.height / 2);
  const hover = await waitForMarks(page, "marks.preview");
  const countImages = () => page.evaluate(() =>
    performance.getEntriesByType("resource").filter(({ name }) => name.includes(".jpg")).length);
  for (let count = 0; count !== (count = await countImages());) await sleep(IDLE_DELAY_MS);
  const lastImageMs = await page.evaluate(() => Math.max(...performance.getEntriesByType("resource")
    .filter(({ name }) => name.includes(".jpg")).map(({ startTime, duration }) => startTime + duration)));
  await page.keyboard.press("k");
  await page.mouse.down();
  await page.mouse.up();
  const seek = await waitForMarks(page, "marks.frame > marks.pointerup");
  return { link, preview: hover.preview - hover.pointermove, storyboard: lastImageMs - hover.pointermove,
    seek: seek.frame - seek.pointerup };
}

const isFirefox = browserName === "firefox";
const browser = await puppeteer.launch({
  browser: isFirefox ? "firefox" : "chrome", extraPrefsFirefox: { "media.autoplay.default": 0 },
  executablePath: execFileSync("which", [isFirefox ? "firefox-esr" : "chromium"], { encoding: "utf8" }).trim(),
  args: isFirefox ? [] : ["--no-sandbox", "--disable-gpu", "--autoplay-policy=no-user-gesture-required"],
});
/** @type {Record<string, number[]>} */
const samplesByName = {};
try {
  for (const titleId of titleIds) {
    const context = await browser.createBrowserContext();
    const page = await context.newPage();
    for (const [name, waitMs] of Object.entries(await measureTitle(page, titleId))) {
      (samplesByName[name] ??= []).push(Math.round(waitMs));
    }
    if (process.env.VERBOSE) {
      console.log(await page.evaluate("marks"),
        await page.evaluate(() => performance.getEntries().filter(({ name }) => name.includes("/"))
        .map(({ name, startTime, duration }) =>
          `${startTime.toFixed()} ${(startTime + duration).toFixed()} ${name.split("?")[0].slice(-40)}`).join("\n")));
    }
    await page.goto("about:blank");
    await context.close();
  }
} finally {
  await browser.close();
}
for (const [name, samples] of Object.entries(samplesByName)) {
  console.log(name, "ms:", samples.sort((left, right) => left - right).join(" "));
}

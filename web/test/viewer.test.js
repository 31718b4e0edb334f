// Runs against nested lectures and film.mkv, which has 2 minutes, two audio tracks labelled "Stereo", and subtitles.
/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { describe, test } from "node:test";
import { parseTime } from "../assets/bookmark.js";
import { checkLayout, createPage, getStartPosition, seekVideo, waitForPosition, waitForText, waitForVideo } from "./browser.js";

const COURSE = "Physics 201 - Classical Mechanics";

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string[]} expected
 */
async function waitForTexts(page, selector, expected) {
  await page.waitForFunction(([query, text]) =>
    [...document.querySelectorAll(query)].map((element) => element.firstChild?.textContent).join("|") === text, [selector, expected.join("|")]);
}

/**
 * Serves the gateway below /video, and lists the requests for other paths.
 * @param {import("node:test").TestContext} testContext
 * @param {boolean} isStated Whether the gateway gets X-Forwarded-Prefix.
 */
async function startPrefixProxy(testContext, isStated) {
  /** @type {string[]} */
  const strayPaths = [];
  const server = createServer((incoming, outgoing) => {
    const { method, url = "" } = incoming;
    if (!url.startsWith("/video/")) return strayPaths.push(url) && outgoing.writeHead(404).end();
    const headers = { ...incoming.headers, ...(isStated && { "x-forwarded-prefix": "/video" }) };
    const forwarded = request(process.env.GATEWAY_URL + url.slice("/video".length), { method, headers }, (response) =>
      response.pipe(outgoing.writeHead(response.statusCode ?? 502, response.headers)));
    return incoming.pipe(forwarded.on("error", () => outgoing.destroy()));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  testContext.after(() => server.close().closeAllConnections());
  return { origin: `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`, strayPaths };
}

describe("a viewer", { concurrency: 2 }, () => {
  test("browses directories in natural order, and searches words", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/");
    await waitForTexts(page, "#titles a", ["Lectures", "film.mkv"]);
    for (const name of ["Lectures", "2024 Autumn", COURSE]) await page.getByRole("link", { name }).click();
    const lectures = Array.from({ length: 32 }, (_, index) => `${COURSE} - Lecture ${index + 1}.mkv`);
    await waitForTexts(page, "#titles a", lectures);
    await page.goBack();
    await waitForTexts(page, "#titles a", ["Économie", COURSE]);

    await page.getByRole("searchbox").fill("CAFE economie");
    await waitForTexts(page, "#titles a", ["Café talk.mkv"]);
    await page.getByRole("searchbox").fill("2.mkv physics");
    await waitForTexts(page, "#titles a", [1, 11, 21, 31].map((index) => lectures[index]));
    await page.getByRole("link", { name: "Lecture 12" }).click();
    await waitForPosition(page, 0);
    await checkLayout(page, "library");
    assert.ok(await page.$$eval("#titles a", (links) => links.every((link) => link.scrollWidth <= link.clientWidth)));
  });

  test("keeps the position and tracks in a copied link, a reload and Back", async (testContext) => {
    const page = await createPage(testContext);
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await page.goto("/?title=film.mkv");
    await waitForPosition(page, 0);
    await page.getByLabel("Quality").selectOption("360p");
    await page.getByLabel("Audio").selectOption({ label: "German (Stereo)" });
    await page.getByLabel("Subtitles").selectOption({ label: "English" });
    await page.$eval("video", (video) => video.pause());
    await seekVideo(page, 31);
    await page.waitForURL(/t=31/);
    await page.getByRole("button", { name: "Copy link" }).click();
    const link = await page.evaluate(() => navigator.clipboard.readText());

    const checkRestored = async (/** @type {Page} */ target, /** @type {() => Promise<unknown>} */ navigate) => {
      await Promise.all([target.waitForResponse(/audio-1\/\d+\.m4s/), navigate()]);
      assert.ok(Math.round(await getStartPosition(target)) >= 31);
      await waitForVideo(target, "video.videoHeight === 360 && video.textTracks[0].activeCues?.length");
      await waitForTexts(target, "option:checked", ["360p", "German (Stereo)", "English"]);
    };
    const recipient = await createPage(testContext);
    await checkRestored(recipient, () => recipient.goto(link));
    assert.equal(Math.round(await getStartPosition(recipient)), 31);
    await checkRestored(page, () => page.reload());
    await page.getByRole("searchbox").fill("cafe");
    await page.getByRole("link", { name: "Café" }).click();
    assert.ok((await getStartPosition(page)) < 1);
    await checkRestored(page, () => page.goBack());
    await checkRestored(page, () => page.goto("/?title=film.mkv"));
  });
});

describe("a viewer at the controls", { concurrency: 2 }, () => {
  test("sees in the menus what plays", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/?title=film.mkv&t=x&quality=4k&audio=audio-9&subtitles=none");
    await waitForTexts(page, "option:checked", ["Auto (Original)", "English (Stereo)", "Off"]);
    await page.$eval("video", (video) => (video.textTracks[0].mode = "showing"));
    await waitForTexts(page, "option:checked", ["Auto (Original)", "English (Stereo)", "English"]);

    await page.getByLabel("Quality").selectOption("original");
    await page.route(/\/(original|subtitles-0)\/\d+\./, (route) => route.fulfill({ status: 422, json: { detail: "damaged" } }));
    await page.reload();
    await waitForText(page, "#subtitle-error", "damaged");
    await waitForVideo(page, `video.currentTime > 1 && [...document.querySelectorAll("option:checked")].map(({ text }) => text).join() ===
      "Auto (" + video.videoHeight + "p),English (Stereo),Off"`);
  });

  test("leaves a damaged original whose init segment is still loading", async (testContext) => {
    const page = await createPage(testContext);
    await page.route(/original\/init\.mp4/, () => {});
    await page.route(/original\/\d+\./, (route) => route.fulfill({ status: 422, json: { detail: "damaged" } }));
    await page.goto("/?title=film.mkv");
    await waitForPosition(page, 0);
  });

  test("requests no video again when the subtitles are damaged", async (testContext) => {
    const page = await createPage(testContext);
    await page.route(/subtitles-0\/\d+\./, (route) => route.fulfill({ status: 422, json: { detail: "damaged" } }));
    let requestCount = 0;
    await page.route(/original\/init\.mp4/, async (route) => {
      requestCount++;
      await waitForText(page, "#subtitle-error", "damaged");
      await route.continue();
    });
    await page.goto("/?title=film.mkv&subtitles=subtitles-0");
    await waitForPosition(page, 2.5);
    assert.equal(requestCount, 1);
  });

  for (const isStated of [true, false]) {
    test(`plays behind a proxy's path prefix, which is ${isStated ? "" : "not "}stated`, async (testContext) => {
      const page = await createPage(testContext);
      const { origin, strayPaths } = await startPrefixProxy(testContext, isStated);
      await page.goto(`${origin}/video/`);
      await Promise.all([
        page.waitForResponse((response) => response.url().endsWith("/demand") && response.ok()),
        page.getByRole("link", { name: "film.mkv" }).click(),
      ]);
      await waitForPosition(page, 0);
      assert.equal(new URL(page.url()).pathname, "/video/");
      await Promise.all([page.waitForResponse(`${origin}/video/v1/status`), page.getByRole("link", { name: "Cluster" }).click()]);
      assert.deepEqual(strayPaths, []);
    });
  }
});

describe("a viewer who opens a title", { concurrency: 2 }, () => {
  test("sees the name, a spinner and then the cause while a title is indexed", async (testContext) => {
    const page = await createPage(testContext);
    await page.route("/v1/titles/film.mkv", () => {});
    await page.goto("/?title=film.mkv");
    await waitForText(page, "#title-name", "film.mkv");
    await page.locator(".spinner").waitFor();
    await page.route("/v1/titles/film.mkv", (route) => route.fulfill({ status: 503, json: { code: "busy", detail: "being indexed" } }));
    await page.reload();
    await waitForText(page, "#notice", /not ready yet.*being indexed/);
    await page.unrouteAll();
    await waitForPosition(page, 0);
    await page.locator(".spinner").waitFor({ state: "hidden" });
  });

  test("does not seek with the secondary button, or with a drag that ends on the timeline", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/?title=film.mkv");
    await waitForPosition(page, 0);
    await page.$eval("video", (video) => video.pause());
    const position = await page.$eval("video", (video) => video.currentTime);
    await page.locator("#overview .lane").waitFor();
    await page.hover("#title-name");
    await page.mouse.down();
    await page.locator("#overview").hover({ position: { x: 300, y: 10 } });
    await page.mouse.up();
    await page.locator("#overview").click({ position: { x: 300, y: 10 }, button: "right" });
    assert.equal(await page.$eval("video", (video) => video.currentTime), position);
  });
});

describe("a viewer at the keyboard", { concurrency: 2 }, () => {
  test("controls the video with keys after choosing a title and clicking the timeline", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/");
    await page.getByRole("link", { name: "film.mkv" }).click();
    await waitForPosition(page, 0);
    await page.keyboard.press("Space");
    await waitForVideo(page, "video.paused");
    await page.locator("#overview .lane").waitFor();
    await page.locator("#overview").click({ position: { x: 300, y: 10 } });
    const position = await page.$eval("video", (video) => video.currentTime);
    await page.keyboard.press("ArrowRight");
    await page.getByRole("searchbox").pressSequentially("k l");
    assert.deepEqual(await page.$eval("video", (video) => [video.currentTime, video.paused]), [position + 5, true]);
  });

  test("pauses with Space after a click on Copy link, and can still press the button by keyboard", async (testContext) => {
    const page = await createPage(testContext);
    await page.context().grantPermissions(["clipboard-write"]);
    await page.goto("/?title=film.mkv");
    await waitForPosition(page, 0);
    await page.getByRole("button", { name: "Copy link" }).click();
    await page.keyboard.press("Space");
    assert.ok(await page.$eval("video", (video) => video.paused));
    await page.getByRole("button", { name: "Copy link" }).press("Space");
    await waitForText(page, "#copy-link", "Copied");
    assert.ok(await page.$eval("video", (video) => video.paused));
  });

  test("sees the controls in a short viewport without scrolling", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/?title=film.mkv");
    for (const [width, height] of [[844, 390], [932, 430], [568, 260], [1280, 500]]) {
      await page.setViewportSize({ width, height });
      const { top, bottom } = await page.$eval("video", (video) => video.getBoundingClientRect());
      assert.ok(bottom <= height && bottom - top > 0.6 * height, `the video spans ${top} to ${bottom} at ${width}x${height}`);
    }
  });
});

test("parseTime reads the usual forms of a time", () => {
  assert.deepEqual(["754", "754s", "12:34", "12m34s", "1h", "1:00:05", "7.5", "-3", "x", ""].map(parseTime),
    [754, 754, 754, 754, 3600, 3605, 7.5, 0, 0, 0]);
});

// Runs against the source of viewer.test.js.
/** @import {Page, Route} from "playwright-core" */
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { createPage, getStartPosition, seekVideo, waitForPosition, waitForText, waitForVideo } from "./browser.js";

const MISSING_TITLE_RESPONSE = { status: 404, json: { code: "title_not_found" } };

/**
 * Makes the session wait, with an offer of 360p, while it demands another rendition.
 * @param {Page} page
 * @param {() => boolean} hasOffer
 */
async function simulateAdmissionQueue(page, hasOffer) {
  await page.route(/\/(original|720p[-a-z]*)\/\d+\.m4s/, () => {});
  await page.route(/\/demand$/, (route) => {
    const offer = hasOffer() ? { rendition: "360p", reason: "cheaper" } : undefined;
    const waiting = route.request().postDataJSON().rendition === "360p" ? undefined : { offer };
    return route.fulfill({ json: { ready_until_s: 0, windows: [], waiting } });
  });
}

describe("playback", { concurrency: 2 }, () => {
  /** @type {Record<string, (route: Route) => Promise<void>>} */
  const outages = {
    "refused connections": (route) => route.abort("connectionrefused"),
    "a proxy's 502": (route) => route.fulfill({ status: 502, body: "<html>" }),
  };
  for (const [name, failRequest] of Object.entries(outages)) {
    test(`resumes by itself, with its subtitles and rate, after ${name}`, async (testContext) => {
      const page = await createPage(testContext);
      await page.setViewportSize({ width: 375, height: 812 });
      await page.goto("/?title=film.mkv&subtitles=subtitles-0");
      await waitForPosition(page, 0);
      await page.$eval("video", (video) => (video.playbackRate = 1.5));
      await page.route("/v1/**", failRequest);
      await seekVideo(page, 90);
      await waitForText(page, "#notice", /resumes by itself.*Retry/);
      const [notice, screen] = await page.$$eval("#notice, video", (all) => all.reverse().map((one) => one.getBoundingClientRect().bottom));
      assert.ok(notice <= screen - 50, "the notice covers the controls");
      await page.waitForRequest("/v1/titles/film.mkv");

      await page.unroute("/v1/**");
      await waitForPosition(page, 90.5);
      assert.equal(Math.round(await getStartPosition(page)), 90);
      await waitForVideo(page, "video.playbackRate === 1.5 && video.textTracks[0].activeCues?.length");
      assert.ok(await page.locator("#notice").isHidden());
    });

    test(`keeps loading video while only subtitle segments fail with ${name}`, async (testContext) => {
      const page = await createPage(testContext);
      let titleRequestCount = 0;
      page.on("request", (request) => (titleRequestCount += Number(request.url().endsWith("/v1/titles/film.mkv"))));
      await page.route(/\.vtt/, failRequest);
      await Promise.all([page.waitForRequest(/\.vtt/), page.goto("/?title=film.mkv&subtitles=subtitles-0")]);
      // A player that has stopped loading requests the title before it resumes. A late video segment can cause that too.
      for (let retryCount = 0; titleRequestCount > 0; retryCount++) {
        assert.ok(retryCount < 10, "every failed subtitle request stops the loading of all tracks");
        titleRequestCount = 0;
        await page.waitForRequest(/\.vtt/);
      }
      await waitForPosition(page, 0);

      await page.unroute(/\.vtt/);
      await waitForVideo(page, "video.textTracks[0].activeCues?.length");
    });
  }

  test("keeps its buffer through an outage, and shows no error", async (testContext) => {
    const page = await createPage(testContext);
    await page.route(/\/8\.(m4s|vtt)/, outages["refused connections"]);
    await Promise.all([page.waitForEvent("requestfailed", (request) => request.url().includes("/8.")),
      page.goto("/?title=film.mkv&subtitles=subtitles-0").then(() => waitForPosition(page, 0)).then(() => page.keyboard.press("k"))]);
    await waitForVideo(page, "!document.querySelector('#notice').open");
    await page.unrouteAll();
    await waitForVideo(page, "video.paused && video.buffered.length && video.buffered.end(0) - video.buffered.start(0) > 24");
    await seekVideo(page, 100);
    await waitForVideo(page, "!video.seeking && video.textTracks[0].activeCues?.length");
  });
});

describe("playback after an outage or a missing title", { concurrency: 2 }, () => {
  for (const [omissionCount, expected] of /** @type {const} */ ([[3, "Auto (Original)"], [Infinity, /Auto \(\d+p\)/]])) {
    test(`resumes after an outage if ${omissionCount} playlists lack the original`, async (testContext) => {
      const page = await createPage(testContext);
      await page.goto("/?title=film.mkv");
      await waitForText(page, "select", "Auto (Original)");
      let playlistCount = 0;
      await page.route(/all\.m3u8/, (route) =>
        route.continue(playlistCount++ < omissionCount ? { url: route.request().url().replace("all.m3u8", "encoded.m3u8") } : {}));
      await page.route(/original\/45\.m4s/, (route) => route.fulfill({ status: 502 }), { times: 1 });
      await seekVideo(page, 90.5);
      await waitForPosition(page, 91);
      await waitForText(page, "select", expected);
    });
  }

  test("continues if a missing title returns before the buffer ends", async (testContext) => {
    const page = await createPage(testContext);
    // The segment is refused after the preceding ones have arrived.
    await page.route(/(original|p|aligned)\/10\.m4s/, async (route) => {
      await waitForPosition(page, 0);
      await page.$eval("video", (video) => video.pause());
      await waitForVideo(page, "video.readyState >= video.HAVE_FUTURE_DATA && video.buffered.end(0) > 12");
      await route.fulfill(MISSING_TITLE_RESPONSE);
    });
    await Promise.all([page.waitForResponse((response) => /\/10\.m4s/.test(response.url()) && !response.ok()), page.goto("/?title=film.mkv")]);
    await page.unrouteAll({ behavior: "wait" });
    await page.$eval("video", (video) => Object.assign(video, { playbackRate: 4 }).play());
    await waitForPosition(page, 23);
  });

  test("resumes if a missing title returns after its error is shown", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/?title=film.mkv");
    await waitForPosition(page, 0);
    await page.route("/v1/**", (route) => route.fulfill(MISSING_TITLE_RESPONSE));
    await seekVideo(page, 90.5);
    await waitForText(page, "#notice", "No such title");
    await page.waitForResponse((response) => response.url().includes("/timeline") && !response.ok());
    await page.unrouteAll();
    await waitForPosition(page, 91);
    assert.ok(await page.locator("#notice").isHidden());
  });
});

describe("a request without a response", { concurrency: 2 }, () => {
  test("repeats a request that a silent gateway holds", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/?title=film.mkv&quality=360p");
    await waitForPosition(page, 0);
    // Only the player's own check can end the wait: hls.js never times out.
    await page.evaluate(() => {
      const { setTimeout } = window;
      Object.assign(window, { setTimeout: (/** @type {() => void} */ handler, delayMs = 0) => (delayMs < 5000 ? setTimeout(handler, delayMs) : 0) });
    });
    await page.route(/360p[-a-z]*\/\d+\.m4s/, () => {}, { times: 1 });
    await page.route(/audio-0\/\d+\.m4s/, () => {}, { times: 1 });
    await seekVideo(page, 100);
    await waitForPosition(page, 100.5);
  });

  test("keeps the rendition of a request that it repeats", async (testContext) => {
    const page = await createPage(testContext);
    const videoSegment = /(original|p|aligned)\/\d+\.m4s/;
    let readyUntil = 0;
    await page.route(videoSegment, () => {});
    await page.route(/\/demand$/, (route) => route.fulfill({ json: { ready_until_s: readyUntil, windows: [] } }));
    const [first] = await Promise.all([page.waitForRequest(videoSegment), page.goto("/?title=film.mkv")]);
    // From now on hls.js would choose the lowest rendition, as it can when its buffer is almost empty.
    await page.evaluate(async (moduleUrl) => {
      Object.defineProperty((await import(moduleUrl)).default.prototype, "nextLoadLevel", { get: () => 0 });
    }, "/assets/vendor/hls.js");
    const repeated = page.waitForRequest(videoSegment);
    readyUntil = 60;
    assert.equal((await repeated).url(), first.url());
  });
});

describe("the player", { concurrency: 2 }, () => {
  test("takes the playback keys after a click on the video's controls", async (testContext) => {
    const page = await createPage(testContext);
    await page.goto("/?title=film.mkv");
    await waitForPosition(page, 0);
    const { x, y, width, height } = (await page.locator("video").boundingBox()) ?? assert.fail("the video is hidden");
    await page.mouse.move(x + width / 2, y + height / 2);
    // The player takes the focus at these events, which follow the change of the element's state.
    await page.$eval("video", (video) => {
      for (const type of ["pause", "seeked"]) video.addEventListener(type, () => (video.dataset[type] = String(video.currentTime)));
    });
    for (const [left, bottom, condition] of /** @type {const} */ ([[24, 48, "pause"], [width / 2, 22, "seeked > 50"]])) {
      await page.mouse.click(x + left, y + height - bottom, { delay: 50 });
      await waitForVideo(page, `video.dataset.${condition} && video.paused && !video.seeking`);
      const wasMuted = await page.$eval("video", (video) => video.muted);
      await page.keyboard.press("m");
      assert.equal(await page.$eval("video", (video) => video.muted), !wasMuted);
    }
  });

  test("starts on the original in automatic quality before the element has been measured", async (testContext) => {
    const page = await createPage(testContext);
    await page.addInitScript(() => (ResizeObserver.prototype.observe = () => {}));
    await page.route(/all\.m3u8/, async (route) => {
      // The original of a static picture has a lower bitrate than its renditions.
      const text = await (await route.fetch()).text();
      return route.fulfill({ body: text.replace(/^#EXT-X-STREAM-INF.*(?=\n.*original\/)/m, (line) => line.replace(/BANDWIDTH=\d+/g, "BANDWIDTH=1000")) });
    });
    const [request] = await Promise.all([page.waitForRequest(/(original|p|aligned)\/\d+\.m4s/), page.goto("/?title=film.mkv")]);
    assert.match(request.url(), /original\//);
  });

  test("shows an error and a working Retry button in fullscreen", async (testContext) => {
    const page = await createPage(testContext);
    await page.route(/\/45\.m4s/, (route) => route.fulfill({ status: 404, json: { code: "title_not_found" } }));
    await page.goto("/?title=film.mkv");
    await waitForPosition(page, 0);
    await page.keyboard.press("f");
    await waitForVideo(page, "document.fullscreenElement === video");
    await seekVideo(page, 91);
    await waitForText(page, "#notice", "No such title");
    await page.unrouteAll();
    await page.getByRole("button", { name: "Retry" }).click();
    await waitForPosition(page, 91.5);
    await waitForVideo(page, "document.fullscreenElement === video && !document.querySelector('#notice').open");
  });
});

describe("the player of a full cluster", { concurrency: 2 }, () => {
  test("shows a wait for admission, and takes an offer in automatic quality in the same session", async (testContext) => {
    const page = await createPage(testContext);
    let hasOffer = false;
    const sessionRequests = new Set();
    page.on("request", (request) => request.url().includes("/v1/sessions/") && sessionRequests.add(request.url()));
    await simulateAdmissionQueue(page, () => hasOffer);
    await page.goto("/?title=film.mkv&t=60");
    await waitForText(page, "#notice", "Waiting for an encoder");
    hasOffer = true;
    assert.equal(Math.round(await getStartPosition(page)), 60);
    await waitForText(page, "select", "Auto (360p)");
    assert.deepEqual([sessionRequests.size, await page.locator("#notice").isHidden()], [1, true]);
  });

  test("sends nothing but its demand, at the named interval, until the wait ends", async (testContext) => {
    const page = await createPage(testContext);
    await page.route(/\.m4s/, (route) => route.fulfill({ status: 503, json: { code: "busy", waiting: true } }));
    await page.route(/\/demand$/, (route) => route.fulfill({ json: { ready_until_s: 0, windows: [], waiting: { retry_after_s: 3 } } }));
    await Promise.all([page.waitForResponse(/\.m4s/), page.goto("/?title=film.mkv&t=60")]);
    await waitForText(page, "#notice", "Waiting for an encoder");
    await page.waitForTimeout(1000);
    await page.waitForResponse(/\/demand$/);
    /** @type {string[]} */
    const methods = [];
    page.on("request", (request) => methods.push(request.method()));
    await page.waitForTimeout(4500);
    assert.deepEqual(methods, ["PUT"]);
    await page.$eval("#notice", (notice) => {
      new MutationObserver(() => (document.body.dataset.notices += notice.textContent)).observe(notice, { childList: true });
    });
    await page.unrouteAll();
    assert.equal(Math.round(await getStartPosition(page)), 60);
    await page.locator("#notice").waitFor({ state: "hidden" });
    assert.doesNotMatch((await page.getAttribute("body", "data-notices")) ?? "", /busy/);
  });

  test("leaves an offer to a viewer who chose the quality", async (testContext) => {
    const page = await createPage(testContext);
    await simulateAdmissionQueue(page, () => true);
    await page.goto("/?title=film.mkv&quality=720p");
    await page.getByRole("button", { name: "Switch to 360p" }).click();
    await waitForVideo(page, "video.currentTime > 0 && video.videoHeight === 360");
  });
});

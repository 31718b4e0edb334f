// Runs against a cluster that requires tokens, with the titles film.mp4 and "<b>notes.mp4", which is not video.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createPage, getStartPosition, seekVideo, waitForPosition, waitForText } from "./browser.js";

const { PLAYBACK_TOKEN: playbackToken, OPERATOR_TOKEN: operatorToken = "" } = process.env;

test("a playback token plays its title and leaves the address bar", async (testContext) => {
  const page = await createPage(testContext);
  await page.goto(`/?title=film.mp4#token=${playbackToken}`);
  await waitForPosition(page, 1);
  assert.doesNotMatch(page.url(), /token/);
  await waitForText(page, "#ready-ahead", /\d/);
  await waitForText(page, "#encoded-share", "%");
  await page.locator("#library").waitFor({ state: "hidden" });
  assert.equal(await page.getByRole("alert").count(), 0);
});

test("a fresh link replaces a refused token and keeps the position, and Back uses the title's own token", async (testContext) => {
  const page = await createPage(testContext);
  await page.goto("/?title=film.mp4&t=4#token=expired");
  await waitForText(page, "#notice", "A valid token is required");
  await Promise.all([page.waitForEvent("load"), page.evaluate((token) => (location.hash = `token=${token}`), playbackToken)]);
  assert.equal(Math.round(await getStartPosition(page)), 4);

  await page.goto("/?title=other.mp4#token=other");
  await waitForText(page, "#notice", "A valid token is required");
  await page.goBack();
  await waitForPosition(page, 0);
});

for (const query of ["directory=course", "title=course~2Ffilm.mp4"]) {
  test(`a directory token in a link with ${query} browses, searches and plays its directory`, async (testContext) => {
    const page = await createPage(testContext);
    await page.goto(`/?${query}#token=${process.env.DIRECTORY_TOKEN}`);
    await page.locator("#titles").getByRole("link", { name: "film.mp4" }).waitFor();
    await page.fill("#title-search", "other");
    await page.locator("#titles").getByRole("link", { name: "film.mp4" }).waitFor({ state: "detached" });
    await page.locator("#titles").getByRole("link", { name: "other.mp4" }).click();
    await page.waitForResponse((response) => response.ok() && /other\.mp4.*\.m4s/.test(response.url()));
    await waitForPosition(page, 1);
  });
}

test("a directory token keeps the scope of a search after a result in a subdirectory is opened", async (testContext) => {
  const page = await createPage(testContext);
  await page.goto(`/?directory=course#token=${process.env.DIRECTORY_TOKEN}`);
  await page.fill("#title-search", "nested");
  await page.locator("#titles").getByRole("link", { name: "nested.mp4" }).click();
  await waitForPosition(page, 0);
  await page.fill("#title-search", "other");
  await waitForText(page, "#titles", "other.mp4");
});

test("a directory token shows its directory at the root, for All titles and for the logo", async (testContext) => {
  const page = await createPage(testContext);
  await page.goto(`/#token=${process.env.DIRECTORY_TOKEN}`);
  for (const name of ["All titles", "playhead"]) {
    await page.locator("#titles").getByRole("link", { name: "week" }).click();
    await page.locator("#titles").getByRole("link", { name: "nested.mp4" }).click();
    await page.getByRole("link", { name }).click();
    await waitForText(page, "#titles", "other.mp4");
  }
});

test("a token for several directories lists them at the root", async (testContext) => {
  const page = await createPage(testContext);
  await page.goto(`/#token=${process.env.TWO_DIRECTORIES_TOKEN}`);
  await waitForText(page, "#titles", "seminar");
  await page.locator("#titles").getByRole("link", { name: "week" }).click();
  await waitForText(page, "#titles", "nested.mp4");
});

test("a wrong token is not reported as the expired one before it", async (testContext) => {
  const page = await createPage(testContext);
  await page.route("/v1/titles/film.mp4", (route) => route.request().headers().authorization === "Bearer old"
    ? route.fulfill({ status: 401, json: { code: "token_expired" } }) : route.continue());
  await page.goto("/?title=film.mp4#token=old");
  await waitForText(page, "#notice", "has expired");
  await page.locator("#notice").getByLabel("Token").fill("wrong");
  await Promise.all([page.waitForEvent("load"), page.keyboard.press("Enter")]);
  await page.waitForLoadState("networkidle");
  assert.match((await page.textContent("#notice")) ?? "", /A valid token is required/);
});

test("the cluster page asks for a token", async (testContext) => {
  const page = await createPage(testContext);
  await page.goto("/cluster");
  await page.getByLabel("Token").fill(operatorToken);
  await page.getByRole("button", { name: "Use token" }).click();
  await waitForText(page, "#store-members", "healthy");
});

test("errors name their cause, and title names stay text", async (testContext) => {
  const page = await createPage(testContext);
  await page.goto(`/?title=missing.mp4#token=${operatorToken}`);
  await waitForText(page, "#notice", "No such title");
  await page.getByRole("link", { name: "<b>notes.mp4" }).click();
  await waitForText(page, "#notice", "This file is not playable");
  assert.equal(await page.locator("b").count(), 0);
});

test("playback runs up to a damaged segment, shows its problem document, and resumes after a seek", async (testContext) => {
  const page = await createPage(testContext);
  await page.route(/(p|original)\/2\.m4s/, (route) => route.fulfill({ status: 422, json: { code: "source_damaged", detail: "chunk 7" } }));
  await page.goto(`/?title=film.mp4#token=${playbackToken}`);
  await waitForText(page, "#notice", /The source is damaged.*chunk 7/);
  await waitForPosition(page, 3.5);
  await seekVideo(page, 8);
  await waitForPosition(page, 9);
  assert.equal(await page.textContent("#notice"), "");
});

for (const [scope, validToken] of Object.entries({ playback: playbackToken, operator: operatorToken })) {
  test(`a refused link does not override a valid ${scope} token`, async (testContext) => {
    const page = await createPage(testContext);
    await page.goto(`/?title=film.mp4#token=${validToken}`);
    await waitForPosition(page, 0);
    await page.goto("/healthz");
    await page.goto(`/?title=film.mp4&t=4#token=${playbackToken?.slice(0, -4)}`, { waitUntil: "commit" });
    await waitForPosition(page, 4);
    assert.doesNotMatch(page.url(), /token/);
  });
}

test("links and the token form work while site storage is blocked", async (testContext) => {
  const page = await createPage(testContext);
  await page.addInitScript(() => {
    for (const name of ["localStorage", "sessionStorage"]) {
      Object.defineProperty(window, name, { get() { throw new DOMException("Access is denied", "SecurityError"); } });
    }
  });
  await page.goto(`/?title=film.mp4#token=${playbackToken}`);
  await waitForPosition(page, 1);
  await page.reload();
  await page.locator("#notice").getByLabel("Token").fill(operatorToken);
  await page.keyboard.press("Enter");
  await waitForPosition(page, 1);
  assert.doesNotMatch(page.url(), /token/);
});

test("Retry remains after an error is dismissed", async (testContext) => {
  const page = await createPage(testContext);
  await page.route("/v1/titles/film.mp4", (route) => route.fulfill({ status: 422, json: { code: "source_archived" } }));
  await page.goto(`/?title=film.mp4#token=${playbackToken}`);
  await page.getByRole("button", { name: "Dismiss" }).click();
  await page.getByRole("button", { name: "Retry" }).click();
  await page.getByRole("button", { name: "Dismiss" }).click();
  await page.unrouteAll();
  await page.getByRole("button", { name: "Retry" }).click();
  await waitForPosition(page, 0);
  await page.getByRole("button", { name: "Retry" }).waitFor({ state: "hidden" });
});

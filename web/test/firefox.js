/** @import {Page} from "playwright-core" */
import { execFileSync } from "node:child_process";
import { after } from "node:test";
import puppeteer from "puppeteer-core";

// Playwright drives only its own build of Firefox. The methods of a page that the tests call are the same.
const browser = await puppeteer.launch({
  browser: "firefox", executablePath: execFileSync("which", ["firefox-esr"], { encoding: "utf8" }).trim(),
});
after(() => browser.close());

/** @param {import("node:test").TestContext} testContext */
export async function createFirefoxPage(testContext) {
  const page = /** @type {Page} */ (/** @type {unknown} */ (await (await browser.createBrowserContext()).newPage()));
  testContext.after(() => page.close());
  return page;
}

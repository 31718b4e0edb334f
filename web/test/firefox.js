/** @import {Page} from "playwright-core" */
import { execFileSync } from "node:child_process";
import { after } from "node:test";
import puppeteer from "puppeteer-core";

// Playwright drives only its own build of Firefox. The methods of a page that the tests call are the same.
const browser = await puppeteer.launch({
  browser: "firefox", executablePath: execFileSync("which", ["firefox-esr"], { encoding: "utf8" }).trim(),
});
after(() => browser.close());

/**
 * Returns a page in its own window. A tab that another one hides before it has loaded never starts to play.
 * @param {import("node:test").TestContext} testContext
 */
export async function createFirefoxPage(testContext) {
  const context = await browser.createBrowserContext();
  const page = /** @type {Page} */ (/** @type {unknown} */ (await context.newPage({ type: "window" })));
  testContext.after(() => page.close());
  return page;
}

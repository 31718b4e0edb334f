// Runs against a cluster with the fake encoder and two worker slots. STORE_PID is a store node that is not restarted.
import assert from "node:assert/strict";
import { test } from "node:test";
import { checkLayout, createPage, waitForText } from "./browser.js";

test("the cluster page follows demand, the loss of a store node and the loss of the gateway", async (testContext) => {
  const page = await createPage(testContext);
  await page.goto("/cluster");
  await waitForText(page, "#health", "Healthy");
  await waitForText(page, "#worker-use", "0 / 2");

  for (const [index, title] of ["synthetic-7", "synthetic-7", "synthetic-8"].entries()) {
    const data = { title, rendition: "720p", position_s: 100 * index, rate: 1 };
    await page.request.put(`/v1/sessions/viewer-${index}/demand`, { data, failOnStatusCode: true });
  }
  await Promise.all([
    waitForText(page, "#session-count", "3"),
    waitForText(page, "#worker-use", /[12] \/ 2/),
    waitForText(page, "#must-wait", /\d s/),
    waitForText(page, "#hot-titles tr:first-child", /^synthetic-72$/),
    waitForText(page, "#tiers tr:last-child td:nth-child(3)", /^[1-9]/),
    waitForText(page, "#wait-chart text", "3 s limit"),
  ]);
  assert.equal(await page.locator("#wait-chart polyline").count(), 3);

  process.kill(Number(process.env.STORE_PID), "SIGKILL");
  await waitForText(page, "#store-members", "unreachable");
  await waitForText(page, "#health", "Degraded");
  await waitForText(page, "#status-error", /store node 3 \([\d.:]+\) is unreachable/);
  await waitForText(page, "#store-members tr", /^store node 3 \([\d.:]+\) unknownunreachable$/);
  await page.locator("#store-members tr:last-child td:first-child").selectText();
  await checkLayout(page, "cluster");
  assert.match(await page.evaluate(() => String(getSelection())), /^store node 3/, "an update cleared the selection");

  await page.context().setOffline(true);
  await waitForText(page, "#status-error", "The gateway is unreachable");
  await waitForText(page, "body.stale #health", "No data since");
});

test("the cluster page shows every kind of fault, and no zero for an unknown value", async (testContext) => {
  const page = await createPage(testContext);
  const faults = [{ health: "degraded", detail: "first" }, { health: "overloaded", detail: "second" }];
  const status = await (await page.request.get("/v1/status")).json();
  await page.route("/v1/status", (route) => route.fulfill({ json: { ...status, health: "degraded", faults, has_scheduler_data: false } }));
  await page.goto("/cluster");
  await waitForText(page, "#health", "DegradedOverloaded");
  await waitForText(page, "#must-load", "unknown");
  await waitForText(page, "#nodes tr", /^workerunknown$/);
  assert.equal(await page.locator(".chart polyline").count(), 0);
});

test("the cluster page shows the whole name of a hot title", async (testContext) => {
  const page = await createPage(testContext);
  const title = { id: "long", name: `${"Lectures_in_Physics/".repeat(10)}week-1.mp4`, viewer_count: 1 };
  const status = await (await page.request.get("/v1/status")).json();
  await page.route("/v1/status", (route) => route.fulfill({ json: { ...status, hot_titles: [title] } }));
  await page.goto("/cluster");
  await waitForText(page, "#hot-titles", "week-1.mp4");
  assert.equal(await page.locator("#hot-titles td:first-child").evaluate((cell) => cell.scrollWidth - cell.clientWidth), 0);
});

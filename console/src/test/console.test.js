/**
 * Drives the console in headless Chromium against a real local cluster. CHROMIUM names the browser if it is not on
 * PATH as `chromium`; SCREENSHOT_DIRECTORY receives screenshots.
 */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";

const LAUNCHER = join(import.meta.dirname, "../../../bin/lockstep");
const dataDirectory = mkdtempSync(join(tmpdir(), "lockstep-console-"));

/** @type {{ id: string, pid: number, http_url?: string }[]} */
let nodes;
/** @type {URL} */
let gatewayUrl;
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** @type {Error[]} */
const pageErrors = [];

/** @param {...string} parameters */
function runClusterCommand(...parameters) {
  return execFileSync(LAUNCHER, ["cluster", ...parameters, "--data-directory", dataDirectory], { encoding: "utf8" });
}

/** @param {string} sql */
async function runSql(sql) {
  await page.getByLabel("SQL").fill(sql);
  await page.getByLabel("SQL").press("Control+Enter");
  await page.locator("#sql-summary", { hasText: /\d+ ms/ }).waitFor();
}

/**
 * @param {string} name
 * @param {string} filter
 */
async function watchView(name, filter = "") {
  await page.getByLabel("View", { exact: true }).fill(name);
  await page.getByLabel("Filter").fill(filter);
  await page.getByRole("button", { name: "Watch" }).click();
}

/** @param {string} text */
async function waitForLiveCell(text) {
  await page.locator("#live-views").getByRole("cell", { name: text, exact: true }).first().waitFor();
}

/** @param {string} name */
async function saveScreenshot(name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

before(async () => {
  runClusterCommand("start");
  ({ nodes } = JSON.parse(runClusterCommand("status", "--json")));
  gatewayUrl = new URL(nodes.find((node) => node.http_url)?.http_url ?? "");
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath });
  page = await browser.newPage({ viewport: { width: 1360, height: 900 } });
  page.on("pageerror", (error) => pageErrors.push(error));
});

after(async () => {
  runClusterCommand("stop");
  rmSync(dataDirectory, { recursive: true });
  await browser.close();
  assert.deepEqual(pageErrors, []);
});

await test("the console", async (context) => {
  await context.test("refuses a wrong password and accepts the right one", async () => {
    await page.goto(gatewayUrl.origin);
    await page.getByLabel("User").fill(gatewayUrl.username);
    await page.getByLabel("Password").fill("wrong");
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.getByText("password authentication failed").waitFor();
    await saveScreenshot("sign-in");
    await page.getByLabel("Password").fill(gatewayUrl.password);
    await page.getByRole("button", { name: "Sign in" }).click();
    await page
      .locator("#nodes .node")
      .nth(nodes.length - 1)
      .waitFor();
  });

  await context.test("shows results as exact text, and errors", async () => {
    await runSql("SELECT 9007199254740993 AS large, '<img src=x onerror=alert(1)>' AS markup, NULL AS nothing");
    assert.deepEqual(await page.locator("#sql-results td").allTextContents(), [
      "9007199254740993",
      "<img src=x onerror=alert(1)>",
      "NULL",
    ]);
    await runSql("SELECT * FROM missing");
    assert.match(await page.locator("#sql-error").innerText(), /"missing" does not exist/);
  });

  await context.test("keeps filtered views live and shows their errors", async () => {
    await runSql(`CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(18,2) NOT NULL);
      CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS total FROM accounts;
      CREATE MATERIALIZED VIEW shares AS SELECT id, round(100 / balance, 1) AS share FROM accounts`);
    await runSql("INSERT INTO accounts VALUES (1, 10), (2, 20)");
    await watchView("total");
    await watchView("shares", "id = 1");
    await waitForLiveCell("30.00");
    await runSql("UPDATE accounts SET balance = 0 WHERE id = 1");
    await page.locator("#live-views").getByText("division by zero").waitFor();
    await runSql("UPDATE accounts SET balance = 50 WHERE id = 1");
    await waitForLiveCell("70.00");
    assert.deepEqual(await page.locator("#live-views td").allTextContents(), ["70.00", "1", "2.0"]);
    await page.locator("#view-sizes").getByRole("cell", { name: "shares" }).waitFor();
  });

  await context.test("marks a killed worker as down while the views stay live", async () => {
    process.kill(nodes.find((node) => node.id === "worker-0")?.pid ?? assert.fail("no worker-0"), "SIGKILL");
    await page.locator(".node.failed", { hasText: "worker-0" }).waitFor();
    await runSql("INSERT INTO accounts VALUES (3, 5)");
    await waitForLiveCell("75.00");
    await saveScreenshot("worker-down");
  });

  await context.test("relies on a gateway that also serves the metrics of other nodes", async () => {
    const authorization = `Basic ${btoa(`${gatewayUrl.username}:${gatewayUrl.password}`)}`;
    const response = await fetch(`${gatewayUrl.origin}/metrics?node=worker-1`, { headers: { authorization } });
    const metrics = await response.text();
    assert.match(metrics, /^lockstep_worker_/m);
    assert.doesNotMatch(metrics, /^lockstep_gateway_/m);
  });

  await context.test("explains a refused subscription", async () => {
    await watchView("missing");
    await page.locator("#feed-error", { hasText: "does not exist" }).waitFor();
  });

  await context.test("signs in from the URL fragment and then removes the password from it", async () => {
    await page.getByRole("button", { name: "Sign out" }).click();
    await page.getByLabel("Password").waitFor();
    await page.goto("about:blank");
    await page.goto(`${gatewayUrl.origin}/#user=${gatewayUrl.username}&password=${gatewayUrl.password}&views=total`);
    await waitForLiveCell("75.00");
    assert.ok(!page.url().includes(gatewayUrl.password));
  });
});

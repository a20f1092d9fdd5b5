/** Drives the console in a browser against a real local cluster. SCREENSHOT_DIRECTORY receives screenshots. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { launchBrowser, LocalCluster } from "./cluster-fixture.js";

const cluster = new LocalCluster();
let startOutput = "";
/** @type {URL} */
let gatewayUrl;
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** @type {Error[]} */
const pageErrors = [];

/**
 * @param {string} path
 * @param {object} [body]
 */
function callGateway(path, body, authorization = `Basic ${btoa(`${gatewayUrl.username}:${gatewayUrl.password}`)}`) {
  return fetch(gatewayUrl.origin + path, {
    method: body ? "POST" : "GET",
    body: JSON.stringify(body),
    headers: { authorization, connection: "close" },
  });
}

/** @param {string} name */
function getCard(name) {
  return page.locator(".live-view", { has: page.locator("h3", { hasText: new RegExp(`^${name}`) }) });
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
  startOutput = cluster.runCommand("start");
  gatewayUrl = cluster.getGatewayUrl();
  browser = await launchBrowser();
  page = await browser.newPage({ viewport: { width: 1360, height: 900 } });
  page.on("pageerror", (error) => pageErrors.push(error));
});

after(async () => {
  cluster.destroyCluster();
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
      .nth(cluster.listNodes().length - 1)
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

  await context.test("resolves names as SQL does, and adds a second filter to the first", async () => {
    await runSql("CREATE MATERIALIZED VIEW balances AS SELECT id, balance FROM accounts");
    await watchView("Public.Balances", "id = 1");
    await watchView('"balances"', "id = 2");
    await getCard("balances").getByRole("cell", { name: "20.00" }).waitFor();
    assert.deepEqual(await getCard("balances").locator("td").allTextContents(), ["1", "50.00", "2", "20.00"]);
  });

  await context.test("keeps a selection while other cells change, and reports a drop", async () => {
    await getCard("balances").getByRole("cell", { name: "50.00" }).selectText();
    await callGateway("/v1/sql", { sql: "UPDATE accounts SET balance = 21 WHERE id = 2" });
    await waitForLiveCell("21.00");
    assert.equal(await page.evaluate(() => getSelection()?.toString()), "50.00");
    await runSql("UPDATE accounts SET balance = 20 WHERE id = 2");
    await runSql("DROP MATERIALIZED VIEW balances");
    await getCard("balances").getByText("Dropped").waitFor();
    await getCard("balances").getByRole("button", { name: "Remove" }).click();
  });

  await context.test("watches a view whose name has a comma", async () => {
    await runSql(
      `CREATE MATERIALIZED VIEW "net, ""eur""" AS SELECT count(*) + 4700 AS figure FROM accounts WHERE id = 1`,
    );
    await watchView('"net, ""eur"""');
    await waitForLiveCell("4701");
    await getCard("net, ").getByRole("button", { name: "Remove" }).click();
    await runSql(`DROP MATERIALIZED VIEW "net, ""eur"""`);
  });

  await context.test("shows the new headers after columns swap names", async () => {
    await runSql(`CREATE TABLE positions (id int PRIMARY KEY, amount int); INSERT INTO positions VALUES (1, 121);
      CREATE MATERIALIZED VIEW position AS SELECT sum(amount) AS gross, sum(amount) - 1 AS net FROM positions`);
    await watchView("position");
    await waitForLiveCell("121");
    await runSql(`ALTER MATERIALIZED VIEW position RENAME gross TO swapped;
      ALTER MATERIALIZED VIEW position RENAME net TO gross; ALTER MATERIALIZED VIEW position RENAME swapped TO net;
      UPDATE positions SET amount = 131`);
    await waitForLiveCell("131");
    assert.match(await getCard("position").locator("thead").innerText(), /net.*gross/s);
    await getCard("position").getByRole("button", { name: "Remove" }).click();
  });

  await context.test("names the view that takes the most CPU time, and fits its name on a phone", async () => {
    const name = "n".repeat(62);
    await runSql(`CREATE TABLE documents (id int);
      CREATE MATERIALIZED VIEW ${name} AS SELECT sum(length(upper(repeat(id::text, 1000)))) FROM documents`);
    const notice = page.locator("#latency-causes", { hasText: `Busiest view: ${name}` });
    for (let attempt = 0; attempt < 600 && (await notice.count()) === 0; attempt++) {
      await callGateway("/v1/sql", { sql: "INSERT INTO documents SELECT generate_series(1, 500)" });
    }
    assert.match(await notice.innerText(), /Steps wait for worker-/);
    await watchView(name);
    await page.setViewportSize({ width: 380, height: 800 });
    await saveScreenshot("phone");
    for (const selector of ["html", "#view-sizes .table-container", ".live-view:last-child h3"]) {
      assert.ok(
        await page.locator(selector).evaluate((element) => element.scrollWidth <= element.clientWidth),
        selector,
      );
    }
    await page.setViewportSize({ width: 1360, height: 900 });
    await getCard(name).getByRole("button", { name: "Remove" }).click();
  });

  await context.test("marks a killed worker as down while the views stay live", async () => {
    process.kill(cluster.findNode((node) => node.id === "worker-0").pid, "SIGKILL");
    await page.locator(".node.failed", { hasText: "worker-0" }).waitFor();
    await runSql("INSERT INTO accounts VALUES (3, 5)");
    await waitForLiveCell("75.00");
    await saveScreenshot("worker-down");
  });

  await context.test("relies on a gateway that also serves the metrics of other nodes", async () => {
    const response = await callGateway("/metrics?node=worker-1");
    const metrics = await response.text();
    assert.match(metrics, /^lockstep_worker_/m);
    assert.doesNotMatch(metrics, /^lockstep_gateway_/m);
    assert.equal((await callGateway("/metrics?node=worker-0")).status, 503);
  });

  await context.test("keeps dead nodes listed after the leader dies, until they are drained", async () => {
    const leader = cluster.findNode((node) => node.is_leader);
    process.kill(leader.pid, "SIGKILL");
    await page.locator(".node.failed", { hasText: leader.id }).waitFor();
    await page.locator(".node.failed", { hasText: "worker-0" }).waitFor();
    await page.locator("#cluster-state", { hasText: "2 of 10 nodes not up" }).waitFor();
    process.kill(cluster.findNode((node) => node.id === "gateway-1").pid, "SIGKILL");
    await page.locator(".node.failed", { hasText: "gateway-1" }).waitFor();
    cluster.runCommand("drain", "gateway-1");
    await page.locator("#cluster-state", { hasText: "2 of 9 nodes not up" }).waitFor();
  });

  await context.test("marks each figure as stale while its gateway is dead", async () => {
    process.kill(cluster.findNode((node) => node.id === "gateway-0").pid, "SIGKILL");
    await getCard("total").getByText("Stale").waitFor();
    for (const id of ["#nodes", "#throughput-value"]) await page.locator(`.stale ${id}`).waitFor();
    await saveScreenshot("stale");
    cluster.runCommand("start");
    await page.locator(".stale").first().waitFor({ state: "detached" });
    await waitForLiveCell("75.00");
  });

  await context.test("confines a mistyped or dropped view to its card", async () => {
    await watchView("missing");
    await getCard("missing").getByText("does not exist").waitFor();
    await runSql("DROP MATERIALIZED VIEW shares");
    await getCard("shares").getByText("does not exist").waitFor();
    assert.equal(await getCard("shares").getByRole("cell").count(), 0);
    await runSql("UPDATE accounts SET balance = 6 WHERE id = 3");
    await waitForLiveCell("76.00");
    await runSql("CREATE MATERIALIZED VIEW shares AS SELECT id, 'share ' || id AS share FROM accounts");
    await waitForLiveCell("share 1");
  });

  await context.test("keeps views and filters across a reload", async () => {
    await page.reload();
    await waitForLiveCell("76.00");
    assert.deepEqual(await getCard("shares").locator("td").allTextContents(), ["1", "share 1"]);
  });

  await context.test("runs a double click once, and nothing beside a running statement", async () => {
    await page.getByLabel("SQL").fill("UPDATE accounts SET balance = balance + 1 WHERE id = 3");
    await page.getByRole("button", { name: "Run" }).dblclick({ delay: 300 });
    await page.locator("#sql-results", { hasText: "Completed" }).waitFor();
    /** @type {Promise<import("playwright-core").Route>} */
    const heldRequest = new Promise((resolve) => void page.route("**/v1/sql?*", resolve, { times: 1 }));
    await page.getByLabel("SQL").fill("TABLE total");
    await page.getByLabel("SQL").press("Control+Enter");
    const route = await heldRequest;
    await page.getByLabel("SQL").fill("DELETE FROM accounts");
    await page.getByLabel("SQL").press("Control+Enter");
    await route.continue();
    await page.locator("#sql-results", { hasText: "77.00" }).waitFor();
  });

  await context.test("reports a lost reply as an unknown outcome, and a lone ROLLBACK as no change", async () => {
    await page.route("**/v1/sql?*", (route) => route.fetch().then(() => route.abort()), { times: 1 });
    await runSql("UPDATE accounts SET balance = balance + 1 WHERE id = 3");
    assert.match(await page.locator("#sql-error").innerText(), /outcome is unknown/);
    await runSql("ROLLBACK");
    assert.match(await page.locator("#sql-results").innerText(), /no earlier run was undone/);
    await waitForLiveCell("78.00");
  });

  await context.test("sorts a changing view of 40,000 rows by value", async () => {
    await runSql(`CREATE TABLE numbers (id int PRIMARY KEY, amount numeric(12,2));
      CREATE MATERIALIZED VIEW large AS SELECT * FROM numbers`);
    await runSql("INSERT INTO numbers SELECT n, (n - 3) * 0.25 FROM generate_series(1, 40000) AS n");
    await page.goto(`${gatewayUrl.origin}/#views=total, large`);
    await getCard("large").getByText("First 200 of 40000 rows").waitFor();
    await getCard("large").getByRole("button", { name: "amount" }).click();
    await runSql("UPDATE numbers SET amount = -amount");
    await waitForLiveCell("-9999.25");
    assert.deepEqual((await getCard("large").locator("td").allTextContents()).slice(0, 4), [
      "40000",
      "-9999.25",
      "39999",
      "-9999.00",
    ]);
    await getCard("large").getByRole("button", { name: "amount" }).click();
    await waitForLiveCell("0.50");
    assert.deepEqual((await getCard("large").locator("td").allTextContents()).slice(0, 4), ["1", "0.50", "2", "0.25"]);
  });

  await context.test("shows a pool's lag and its failure", async () => {
    cluster.runCommand("start", "--pool", "risk=1");
    await runSql("CREATE MATERIALIZED VIEW pooled WITH (pool = 'risk') AS SELECT count(*) FROM accounts");
    await page.locator("#pools .node.healthy", { hasText: /risk.*lag/ }).waitFor();
    const workerId = await page.locator("#nodes > div", { hasText: "Pool risk" }).locator("strong").innerText();
    await saveScreenshot("pools");
    await watchView("pooled");
    await getCard("pooled").getByRole("cell", { name: "3", exact: true }).waitFor();
    process.kill(cluster.findNode((node) => node.id === workerId).pid, "SIGKILL");
    await page.locator("#pools .node.failed", { hasText: "not serving" }).waitFor();
    await page.locator("#cluster-state", { hasText: "pool risk not serving" }).waitFor();
  });

  await context.test("keeps the other cards live while a pool is down", async () => {
    await getCard("pooled").getByText("its pool is not publishing").waitFor({ timeout: 120_000 });
    await runSql("UPDATE accounts SET balance = balance + 1 WHERE id = 3");
    await waitForLiveCell("79.00");
    await runSql("UPDATE accounts SET balance = balance - 1 WHERE id = 3");
    await getCard("pooled").getByRole("button", { name: "Remove" }).click();
  });

  await context.test("replaces a mistyped filter, and shows a negative zero", async () => {
    await runSql("CREATE MATERIALIZED VIEW signs AS SELECT id, -(balance * 0)::float8 AS zero FROM accounts");
    await watchView("signs", "idd = 1");
    await getCard("signs").getByText("does not exist").waitFor();
    await watchView("signs", "id = 1");
    await waitForLiveCell("-0");
    await getCard("signs").getByRole("button", { name: "Remove" }).click();
  });

  await context.test("shows a source that does not run", async () => {
    await runSql(`CREATE TABLE mirrored (id int PRIMARY KEY);
      CREATE SOURCE upstream FROM postgres INTO mirrored WITH (host = '127.0.0.1', port = ${gatewayUrl.port},
        database = bank, user = reader, password_file = '${join(cluster.directory, "absent")}', publication = changes)`);
    await page.locator("#connectors .node.failed", { hasText: "cannot read password_file" }).waitFor();
    await page.locator("#cluster-state", { hasText: "1 of 1 connectors not current" }).waitFor();
  });

  await context.test("asks for the password when the token expires, and then shows the same views", async () => {
    const response = await callGateway("/v1/tokens", { scope: "all", ttl_seconds: 2 });
    const { token } = /** @type {{ token: string }} */ (await response.json());
    await page.evaluate((value) => sessionStorage.setItem("lockstep.token", value), token);
    await page.reload();
    await page.locator("#sign-in-error", { hasText: "expired" }).waitFor();
    await page.getByLabel("User").fill(gatewayUrl.username);
    await page.getByLabel("Password").fill(gatewayUrl.password);
    await page.getByRole("button", { name: "Sign in" }).click();
    await waitForLiveCell("78.00");
  });

  await context.test("revokes its token when it signs out", async () => {
    const authorization = `Bearer ${await page.evaluate(() => sessionStorage.getItem("lockstep.token"))}`;
    assert.equal((await callGateway("/v1/status", undefined, authorization)).status, 200);
    const revocation = page.waitForResponse("**/v1/tokens/revoke");
    await page.getByRole("button", { name: "Sign out" }).click();
    await page.getByLabel("Password").waitFor();
    await revocation;
    assert.equal((await callGateway("/v1/status", undefined, authorization)).status, 401);
  });

  await context.test("signs in from the printed URL and then removes the password from it", async () => {
    const printedUrl = new URL(/Web console: +(\S+)/.exec(startOutput)?.[1] ?? "");
    await page.goto(`${printedUrl.href}&views=total`);
    await waitForLiveCell("78.00");
    assert.ok(!page.url().includes(gatewayUrl.password));
    await page.goto("about:blank");
    await page.goto(`${gatewayUrl.href}${printedUrl.hash}&views=total`);
    await waitForLiveCell("78.00");
  });
});

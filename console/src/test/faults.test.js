/** The console behind a TCP relay that balances over two gateways, loses replies and goes down. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { after, before, test } from "node:test";
import { launchBrowser, LocalCluster } from "./cluster-fixture.js";

const cluster = new LocalCluster();
/** @type {URL[]} */
let gatewayUrls = [];
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** @type {Error[]} */
const pageErrors = [];
let origin = "";
let connectionCount = 0;
let losesNextSqlReply = false;
let isRelayDown = false;
/** @type {Set<import("node:net").Socket>} */
const sockets = new Set();

const relay = createServer((client) => {
  const gateway = connect(Number(gatewayUrls[connectionCount++ % gatewayUrls.length]?.port), "127.0.0.1");
  let losesReply = false;
  for (const socket of [client, gateway]) {
    sockets.add(socket);
    socket.on("error", () => socket.destroy());
    socket.on("close", () => [client, gateway].forEach((end) => end.destroy()));
  }
  client.on("data", (bytes) => {
    if (losesNextSqlReply && bytes.includes("POST /v1/sql")) [losesReply, losesNextSqlReply] = [true, false];
    if (isRelayDown) client.destroy();
    else gateway.write(bytes);
  });
  gateway.on("data", (bytes) => (losesReply ? client.end() : client.write(bytes)));
});

/** @param {string} sql */
async function runSql(sql) {
  await page.getByLabel("SQL").fill(sql);
  await page.getByLabel("SQL").press("Control+Enter");
  await page.locator("#sql-summary", { hasText: /\d+ ms/ }).waitFor();
  return (await page.locator("#sql-error, #sql-results").allInnerTexts()).join("");
}

/**
 * @param {import("playwright-core").Page} target
 * @param {string} views
 */
async function openConsole(target, views) {
  await target.goto("about:blank");
  await target.goto(`${origin}/#user=${gatewayUrls[0]?.username}&password=${gatewayUrls[0]?.password}&views=${views}`);
  await target.getByLabel("SQL").waitFor();
}

before(async () => {
  cluster.runCommand("start", "--sequencers", "1", "--log-nodes", "1");
  gatewayUrls = cluster.listNodes().flatMap((node) => (node.http_url ? [new URL(node.http_url)] : []));
  await once(relay.listen(0, "127.0.0.1"), "listening");
  origin = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (relay.address()).port}`;
  browser = await launchBrowser();
  page = await (await browser.newContext()).newPage();
  page.on("pageerror", (error) => pageErrors.push(error));
  await openConsole(page, "");
  await runSql(`CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts VALUES (1, 1000), (2, 1000);
    CREATE MATERIALIZED VIEW one AS SELECT 'first' AS name, count(*) FROM accounts;
    CREATE MATERIALIZED VIEW two AS SELECT 'second' AS name, count(*) FROM accounts`);
});

after(async () => {
  cluster.destroyCluster();
  await browser.close();
  relay.close();
  assert.deepEqual(pageErrors, []);
});

await test("the console behind a relay", async (context) => {
  context.beforeEach(async () => {
    isRelayDown = false;
    await page.unrouteAll();
    await openConsole(page, "one,two");
  });

  await context.test("applies a write once if the browser sends it again", async () => {
    for (let attempt = 1; attempt <= 4; attempt++) {
      losesNextSqlReply = true;
      assert.match(await runSql("UPDATE accounts SET balance = balance - 100 WHERE id = 1"), /outcome is unknown/);
      await runSql("SELECT balance FROM accounts WHERE id = 1");
      assert.equal(await page.locator("#sql-results td").innerText(), String(1000 - 100 * attempt));
    }
  });

  await context.test("runs a double press of Ctrl+Enter once", async () => {
    await page.getByLabel("SQL").fill("UPDATE accounts SET balance = balance + 1 WHERE id = 2");
    await page.getByLabel("SQL").evaluate(async (editor) => {
      // Both presses have one time, however long the first run takes.
      const presses = [0, 1].map(() => new KeyboardEvent("keydown", { key: "Enter", ctrlKey: true }));
      for (const press of presses) {
        editor.dispatchEvent(press);
        while (!document.querySelector("#sql-summary")?.textContent.endsWith("ms")) {
          await new Promise((resolve) => setTimeout(resolve, 10));
        }
      }
    });
    assert.match(await runSql("SELECT balance FROM accounts WHERE id = 2"), /1001/);
  });

  await context.test("confirms DDL, and reports row counts and a script's commit", async () => {
    assert.match(await runSql("CREATE TABLE notes (id int)"), /^Completed/);
    assert.match(await runSql("DELETE FROM notes"), /Rows changed: 0/);
    assert.match(await runSql("BEGIN; INSERT INTO notes VALUES (1); COMMIT; SELECT nope FROM notes"), /committed/);
  });

  await context.test(
    "claims no timestamp for rows that a later statement changes, and no rolled-back change",
    async () => {
      assert.match(await runSql("SELECT * FROM notes;"), /As of/);
      assert.doesNotMatch(await runSql("SELECT * FROM notes; UPDATE notes SET id = 2"), /As of/);
      assert.doesNotMatch(await runSql("BEGIN; UPDATE notes SET id = 3; ROLLBACK"), /Rows changed/);
    },
  );

  await context.test("marks a view as stale whose source has never caught up", async () => {
    await runSql(`CREATE MATERIALIZED VIEW note_count AS SELECT count(*) FROM notes;
      CREATE SOURCE absent FROM kafka INTO notes
        WITH (bootstrap_servers = '127.0.0.1:1', topic = notes, security_protocol = ssl, sslrootcert = '/absent.pem')`);
    const tab = await browser.newPage();
    await openConsole(tab, "note_count");
    await tab.locator(".live-view.stale").getByText("has not caught up").waitFor();
    await tab.close();
    await runSql("DROP SOURCE absent; DROP MATERIALIZED VIEW note_count");
  });

  await context.test("shows no SQL of an earlier sign-in after Back", async () => {
    const tab = await browser.newPage();
    await openConsole(tab, "");
    await tab.getByLabel("SQL").fill("SELECT 'a secret'");
    await openConsole(tab, "");
    await tab.goBack();
    await tab.goBack();
    await tab.getByLabel("SQL").waitFor();
    await tab.locator("#view-sizes").getByText("two").waitFor();
    assert.equal(await tab.getByLabel("SQL").inputValue(), "");
    await tab.close();
  });

  await context.test("sorts as SQL does, and keeps spaces", async () => {
    const valuesByType = {
      interval: ["-1 day", "-0.5 s", "0.25 s", "9 s", "10 min", "2 days", "29 days", "1 mon -1 s", "1 year"],
      timestamptz: [
        "-infinity",
        "0044-03-15 BC",
        "0001-01-01 BC",
        "2026-01-01 00:00:01",
        "2026-01-01 00:00:01.5",
        "10000-01-01",
        "infinity",
      ],
      text: ["a  b", "a b", "\uffe0", "\u{1f600}"],
    };
    for (const [type, values] of Object.entries(valuesByType)) {
      const rows = values.map((value, index) => `('${value}'::${type}, ${index})`).reverse();
      await runSql(`SELECT * FROM (VALUES ${rows.join()}) AS t (value, position)`);
      await page.locator("#sql-results").getByRole("button", { name: "value" }).click();
      const positions = await page.locator("#sql-results td:last-child").allTextContents();
      assert.deepEqual(positions, [...values.keys()].map(String), type);
    }
    assert.equal(await page.locator("#sql-results td").first().innerText(), "a  b");
  });

  await context.test("lists and sorts the state of all views", async () => {
    const views = Array.from({ length: 250 }, (_, index) => ({ name: `view_${index}`, state_bytes: 1000 * index }));
    await page.route("**/v1/status", async (route) => {
      await route.fulfill({ json: { .../** @type {object} */ (await (await route.fetch()).json()), views } });
    });
    await page.locator("#view-sizes").getByText("view_249").waitFor();
    await page.getByRole("button", { name: "State, including" }).click();
    const names = await page.locator("#view-sizes td:first-child").allTextContents();
    await page.unrouteAll({ behavior: "wait" });
    assert.deepEqual(
      names,
      views.map((view) => view.name),
    );
  });

  await context.test("warns of a suspended view, with its reason", async () => {
    const views = [{ name: "one", state: "suspended", reason: "its operators took too long" }];
    await page.route("**/v1/status", async (route) => {
      await route.fulfill({ json: { .../** @type {object} */ (await (await route.fetch()).json()), views } });
    });
    await page.locator("#cluster-state.warning", { hasText: "1 of 1 views suspended" }).waitFor();
    assert.match(await page.locator("#suspended-views").innerText(), /one\s+its operators took too long/);
    await page.unrouteAll({ behavior: "wait" });
  });

  await context.test("reports no unknown outcome for a query, or for a write that it has not sent", async () => {
    await page.route("**/v1/sql?*", (route) => route.abort(), { times: 1 });
    assert.equal(await runSql("SELECT 1"), "Failed to fetch");
    await page.route("**/v1/tickets", (route) => route.abort(), { times: 1 });
    assert.equal(await runSql("DELETE FROM accounts"), "Failed to fetch");
  });

  await context.test("leaves nothing of a user on the page while its token is being revoked", async () => {
    await runSql("SELECT 'a secret'");
    await page.locator("#view-sizes").getByText("two").waitFor();
    await page.route("**/v1/tokens/revoke", () => undefined);
    await page.getByRole("button", { name: "Sign out" }).click();
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
    assert.equal(await page.locator("#sql").inputValue(), "");
    assert.doesNotMatch((await page.content()) + page.url(), /secret|\btwo\b/);
  });

  await context.test(
    "removes one card on a double click, and recovers from a change while the gateway is down",
    async () => {
      await page.getByRole("cell", { name: "second" }).waitFor();
      isRelayDown = true;
      for (const socket of sockets) socket.destroy();
      await page.getByRole("button", { name: "Remove" }).first().dblclick();
      await page.locator(".live-view.stale").waitFor();
      isRelayDown = false;
      await page.locator(".live-view:not(.stale)").getByRole("cell", { name: "second" }).waitFor();
    },
  );

  await context.test("names the limit on tabs with live views, and keeps SQL working", async () => {
    await page.getByRole("cell", { name: "first" }).waitFor();
    const tabs = [];
    for (let count = 2; count <= 6; count++) {
      const tab = await page.context().newPage();
      tabs.push(tab);
      await openConsole(tab, "one");
      await tab
        .locator("#live-views")
        .getByText(count <= 4 ? "first" : "4 other tabs")
        .waitFor();
    }
    assert.match(await runSql("SELECT 'answered'"), /answered/);
    const lastTab = tabs.pop();
    for (const tab of tabs) await tab.close();
    await lastTab?.getByRole("cell", { name: "first" }).waitFor();
    await lastTab?.close();
  });

  await context.test("renders a backlog of updates once, with its row count in view", async () => {
    await page.route("**/feed-worker.js", (route) =>
      route.fulfill({
        contentType: "text/javascript",
        body: `for (let count = 1; count <= 300; count++) postMessage({ timestamp: Date.now(), views: [{ name: "one", page: {
        schema: { columns: ["n"], types: ["bigint"] }, rows: Array(200).fill([count]), rowCount: 1000 + count } }] })`,
      }),
    );
    await page.addInitScript(() => {
      new MutationObserver((records) => {
        const count = records.filter((record) => record.target.nodeName === "TBODY").length;
        window.name = String(Number(window.name) + count);
      }).observe(document, { childList: true, subtree: true });
    });
    await openConsole(page, "one");
    await page.getByText("First 200 of 1300 rows").waitFor();
    assert.equal(await page.locator(".table-container .note").count(), 0);
    assert.ok((await page.evaluate(() => Number(window.name))) < 150);
  });
});

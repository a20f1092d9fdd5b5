/** Drives the console over HTTPS, against one node of each role. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { LAUNCHER, launchBrowser, runLockstep } from "./cluster-fixture.js";

/** @param {number} count */
async function findFreePorts(count) {
  const servers = Array.from({ length: count }, () => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const ports = servers.map((server) => /** @type {import("node:net").AddressInfo} */ (server.address()).port);
  for (const server of servers) server.close();
  return ports;
}

await test("the console shows a live view over TLS", { timeout: 180_000 }, async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "lockstep-console-"));
  const certificates = join(directory, "certificates");
  runLockstep("certificates", "--output-directory", certificates, "--hosts", "127.0.0.1");
  const [httpPort, sqlPort, clientPort, ...nodePorts] = await findFreePorts(7);
  const nodes = ["sequencer", "log", "worker", "gateway"].map((role, index) => {
    const options = `node --role ${role} --join 127.0.0.1:${nodePorts[0]} --address 127.0.0.1:${nodePorts[index]}
      --certificates ${certificates} --data-directory ${join(directory, role)} --threads 1 --replicas 1 --log-copies 1
      --http-port ${httpPort} --sql-port ${sqlPort} --client-port ${clientPort}`;
    return spawn(LAUNCHER, options.split(/\s+/), { stdio: "ignore" });
  });
  const exits = nodes.map((node) => once(node, "exit"));
  const browser = await launchBrowser();
  context.after(async () => {
    for (const node of nodes) node.kill("SIGKILL");
    await Promise.all([...exits, browser.close()]);
    rmSync(directory, { recursive: true });
  });

  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  const origin = `https://127.0.0.1:${httpPort}`;
  while (!(await page.request.get(`${origin}/health`).catch(() => undefined))?.ok()) {
    await setTimeout(200, undefined, { signal: context.signal });
  }
  const password = readFileSync(join(certificates, "password"), "utf8").trim();
  await page.goto(`${origin}/#user=lockstep&password=${password}&views=answer`);
  await page.getByLabel("SQL").fill("CREATE MATERIALIZED VIEW answer AS SELECT 42 AS value");
  await page.getByLabel("SQL").press("Control+Enter");
  await page.locator("#live-views").getByRole("cell", { name: "42" }).waitFor();
});

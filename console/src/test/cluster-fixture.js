/** Real clusters and a headless Chromium. CHROMIUM names the browser if it is not on PATH as `chromium`. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { chromium } from "playwright-core";

export const LAUNCHER = join(import.meta.dirname, "../../../bin/lockstep");

/** @typedef {{ id: string, pid: number, is_leader?: boolean, http_url?: string }} NodeStatus */

/** @param {...string} parameters */
export function runLockstep(...parameters) {
  return execFileSync(LAUNCHER, parameters, { encoding: "utf8" });
}

export function launchBrowser() {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath });
}

export class LocalCluster {
  directory = mkdtempSync(join(tmpdir(), "lockstep-console-"));

  /** @param {...string} parameters */
  runCommand(...parameters) {
    return runLockstep("cluster", ...parameters, "--data-directory", this.directory);
  }

  listNodes() {
    const status = /** @type {{ nodes: NodeStatus[] }} */ (JSON.parse(this.runCommand("status", "--json")));
    return status.nodes;
  }

  /** @param {(node: NodeStatus) => unknown} predicate */
  findNode(predicate) {
    return this.listNodes().find(predicate) ?? assert.fail("no node matches");
  }

  getGatewayUrl() {
    return new URL(this.findNode((node) => node.id === "gateway-0").http_url ?? "");
  }

  destroyCluster() {
    this.runCommand("stop");
    rmSync(this.directory, { recursive: true });
  }
}

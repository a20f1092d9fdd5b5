/** Renders the cluster's status: health, charts, the node map and the state size of each view. */

/** @import { ClusterStatus, NodeStatus, ViewStatus } from "../types.js" */
import { TimeSeriesChart } from "./chart.js";
import { createElement, createTable, getElement, replaceTable, setText } from "./dom.js";

const LAG_WARNING_MILLIS = 1000;
const ROLE_TITLES = { gateway: "Gateways", sequencer: "Sequencers", log: "Log nodes", worker: "Spare workers" };

const throughputChart = new TimeSeriesChart(getElement("throughput-chart", SVGSVGElement));
const latencyChart = new TimeSeriesChart(getElement("latency-chart", SVGSVGElement));

/**
 * @param {"healthy" | "warning" | "failed"} level
 * @param {string} text
 */
export function renderHealth(level, text) {
  const badge = getElement("cluster-state", HTMLElement);
  badge.className = `badge ${level}`;
  badge.textContent = text;
}

/** @param {ClusterStatus} status */
export function renderStatus(status) {
  const downCount = status.nodes.filter((node) => node.state !== "up").length;
  if (status.stall_ms > LAG_WARNING_MILLIS) {
    renderHealth("failed", `Stalled for ${(status.stall_ms / 1000).toFixed(1)} s`);
  } else if (downCount > 0) {
    renderHealth("warning", `Publishing, ${downCount} of ${status.nodes.length} nodes not up`);
  } else {
    renderHealth("healthy", "Publishing");
  }
  renderCharts(status);
  renderNodes(status.nodes);
  renderViewSizes(status.views);
}

/** @param {ClusterStatus} status */
function renderCharts(status) {
  throughputChart.addSample(status.transactions_per_second);
  setText("throughput-value", `${status.transactions_per_second.toLocaleString("en")} tx/s`);
  latencyChart.addSample(status.publication_p99_ms);
  setText("latency-value", `${status.publication_p99_ms} ms`);
}

/** @param {NodeStatus[]} nodes */
function renderNodes(nodes) {
  const titles = new Map(Object.entries(ROLE_TITLES));
  const groups = Map.groupBy(nodes, (node) =>
    node.replica_group === undefined ? (titles.get(node.role) ?? node.role) : `Replica group ${node.replica_group}`,
  );
  const sections = [...groups]
    .sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }))
    .map(([title, members]) =>
      createElement(
        "div",
        "",
        createElement("h3", "", title),
        createElement("div", "node-list", ...members.map(createNodeTile)),
      ),
    );
  getElement("nodes", HTMLElement).replaceChildren(...sections);
}

/** @param {NodeStatus} node */
function createNodeTile(node) {
  const isHealthy = node.state === "up" && (node.lag_ms ?? 0) <= LAG_WARNING_MILLIS;
  const level = node.state === "down" ? "failed" : isHealthy ? "healthy" : "warning";
  const details = [node.is_leader ? "leader" : node.state];
  if (node.lag_ms !== undefined && node.state !== "down") details.push(`lag ${node.lag_ms} ms`);
  return createElement("div", `node ${level}`, createElement("strong", "", node.id), details.join(", "));
}

/** @param {number} sizeBytes */
function formatBytes(sizeBytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, sizeBytes)) / 10));
  return `${(sizeBytes / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent] ?? ""}`;
}

/** @param {ViewStatus[]} views */
function renderViewSizes(views) {
  const rows = views
    .toSorted((left, right) => (right.state_bytes ?? 0) - (left.state_bytes ?? 0))
    .map((view) => [view.name, view.state_bytes === undefined ? "" : formatBytes(view.state_bytes)]);
  const schema = { columns: ["View", "State, including shared operators"], types: ["text", "bigint"] };
  replaceTable(getElement("view-sizes", HTMLElement), createTable(schema, rows));
  const names = getElement("view-names", HTMLDataListElement);
  if (names.options.length !== views.length) names.replaceChildren(...views.map((view) => new Option(view.name)));
}

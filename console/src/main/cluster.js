/** Renders the cluster's status: health, charts, nodes, connectors and views. */

/** @import { ClusterStatus, ConnectorStatus, NodeStatus, ViewStatus } from "../types.js" */
import { TimeSeriesChart } from "./chart.js";
import { createElement, getElement, setText } from "./dom.js";
import { MAX_AGE_MILLIS, renderFreshness, trackFreshness } from "./freshness.js";
import { ResultTable } from "./table.js";

const LAG_WARNING_MILLIS = 1000;
const ROLE_TITLES = { gateway: "Gateways", sequencer: "Sequencers", log: "Log nodes", worker: "Spare workers" };

const throughputChart = new TimeSeriesChart(getElement("throughput-chart", SVGSVGElement));
const latencyChart = new TimeSeriesChart(getElement("latency-chart", SVGSVGElement));
const viewTable = new ResultTable({
  pageRowCount: Infinity,
  formatCell: (cell) => (typeof cell === "number" ? formatBytes(cell) : String(cell ?? "")),
});
let renderedMillis = Date.now();

getElement("view-sizes", HTMLElement).append(viewTable.element);
for (const panel of document.querySelectorAll(".status-panel"))
  trackFreshness(panel, () => Date.now() - renderedMillis);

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
  const warnings = listWarnings(status);
  const lagMillis = status.clock_ms - status.timestamp;
  if (status.stall_ms > LAG_WARNING_MILLIS) {
    renderHealth("failed", `Stalled for ${(status.stall_ms / 1000).toFixed(1)} s`);
  } else if (lagMillis > MAX_AGE_MILLIS) {
    renderHealth("failed", `Catching up, ${Math.round(lagMillis / 1000)} s behind`);
  } else {
    renderHealth(warnings.length > 0 ? "warning" : "healthy", ["Publishing", ...warnings].join(", "));
  }
  renderCharts(status);
  renderNodes(status.nodes);
  renderConnectors(status.connectors);
  renderViewSizes(status.views);
  renderedMillis = Date.now();
  renderFreshness();
}

/** Removes the names that only the last user may see. */
export function clearStatus() {
  renderNodes([]);
  renderConnectors([]);
  renderViewSizes([]);
}

/** @param {ClusterStatus} status */
function listWarnings({ nodes, connectors }) {
  const downCount = nodes.filter((node) => node.state !== "up").length;
  const laggingCount = connectors.filter((connector) => getConnectorLevel(connector) !== "healthy").length;
  return [
    ...(downCount > 0 ? [`${downCount} of ${nodes.length} nodes not up`] : []),
    ...(laggingCount > 0 ? [`${laggingCount} of ${connectors.length} connectors not current`] : []),
  ];
}

/** @param {ConnectorStatus} connector */
function getConnectorLevel({ state, lag_ms: lagMillis }) {
  if (state === "failed") return "failed";
  return state === "running" && (lagMillis ?? Infinity) <= MAX_AGE_MILLIS ? "healthy" : "warning";
}

/** @param {ConnectorStatus[]} connectors */
function renderConnectors(connectors) {
  const tiles = connectors.map((connector) => {
    const level = getConnectorLevel(connector);
    const details = [connector.state];
    if (connector.lag_ms !== null) details.push(`lag ${(connector.lag_ms / 1000).toFixed(1)} s`);
    if (level !== "healthy" && connector.last_error) details.push(connector.last_error);
    return createElement("div", `node ${level}`, createElement("strong", "", connector.name), details.join(", "));
  });
  getElement("connectors", HTMLElement).replaceChildren(...tiles);
  getElement("connector-panel", HTMLElement).hidden = tiles.length === 0;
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
    .map((view) => [view.name, view.state_bytes ?? null]);
  const schema = { columns: ["View", "State, including shared operators"], types: ["text", "bigint"] };
  viewTable.renderRows(schema, rows);
  const names = getElement("view-names", HTMLDataListElement);
  if ([...names.options].map((option) => option.value).join() !== views.map((view) => view.name).join())
    names.replaceChildren(...views.map((view) => new Option(view.name)));
}

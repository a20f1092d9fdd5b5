/** Renders the cluster's status: health, charts, nodes, connectors and views. */

/** @import { ClusterStatus, ConnectorStatus, NodeStatus, PoolStatus } from "../types.js" */
import { TimeSeriesChart } from "./chart.js";
import { createElement, getElement, setText } from "./dom.js";
import { MAX_AGE_MILLIS, renderFreshness, trackFreshness } from "./freshness.js";
import { measureCpuRates, renderViews } from "./view-status.js";

const LAG_WARNING_MILLIS = 1000;
const LATENCY_WARNING_MILLIS = 250;
const DEFAULT_POOL = "default";
const ROLE_TITLES = { gateway: "Gateways", sequencer: "Sequencers", log: "Log nodes", worker: "Spare workers" };

const throughputChart = new TimeSeriesChart(getElement("throughput-chart", SVGSVGElement));
const latencyChart = new TimeSeriesChart(getElement("latency-chart", SVGSVGElement));
let renderedMillis = Date.now();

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
  renderPools(status.pools);
  renderConnectors(status.connectors);
  const cpuRatesByName = measureCpuRates(status);
  renderViews(status.views, cpuRatesByName);
  renderLatencyCauses(status, cpuRatesByName);
  renderedMillis = Date.now();
  renderFreshness();
}

/** Removes the names that only the last user may see. */
export function clearStatus() {
  renderNodes([]);
  renderPools([]);
  renderConnectors([]);
  renderViews([], new Map());
  setText("latency-causes", "");
}

/** @param {ClusterStatus} status */
function listWarnings({ nodes, pools, connectors, views, publication_p99_ms: latencyMillis }) {
  const suspendedCount = views.filter((view) => view.state === "suspended").length;
  const downCount = nodes.filter((node) => node.state !== "up" && node.state !== "unknown").length;
  const laggingCount = connectors.filter((connector) => getConnectorLevel(connector) !== "healthy").length;
  return [
    ...(downCount > 0 ? [`${downCount} of ${nodes.length} nodes not up`] : []),
    ...listOtherPools(pools)
      .filter((pool) => getPoolLevel(pool) !== "healthy")
      .map((pool) => `pool ${pool.name} ${pool.is_serving ? "behind" : "not serving"}`),
    ...(laggingCount > 0 ? [`${laggingCount} of ${connectors.length} connectors not current`] : []),
    ...(suspendedCount > 0 ? [`${suspendedCount} of ${views.length} views suspended`] : []),
    ...(latencyMillis > LATENCY_WARNING_MILLIS ? [`p99 ${latencyMillis} ms`] : []),
  ];
}

/** @param {PoolStatus[]} pools */
function listOtherPools(pools) {
  return pools.filter((pool) => pool.name !== DEFAULT_POOL);
}

/** @param {PoolStatus} pool */
function getPoolLevel({ is_serving: isServing, lag_ms: lagMillis }) {
  return !isServing ? "failed" : (lagMillis ?? Infinity) > MAX_AGE_MILLIS ? "warning" : "healthy";
}

/**
 * Only the default pool decides the publication latency.
 * @param {ClusterStatus} status
 * @param {Map<string, number>} cpuRatesByName
 */
function renderLatencyCauses({ nodes, views, publication_p99_ms: latencyMillis }, cpuRatesByName) {
  const rates = views
    .filter((view) => (view.pool ?? DEFAULT_POOL) === DEFAULT_POOL)
    .map((view) => ({ name: view.name, rate: cpuRatesByName.get(view.name) ?? 0 }));
  const totalRate = rates.reduce((sum, { rate }) => sum + rate, 0);
  const busiestView = rates.toSorted((left, right) => right.rate - left.rate)[0];
  const slowestWorker = nodes.find((node) => node.is_slowest && node.pool === DEFAULT_POOL);
  const causes = [];
  if (busiestView && totalRate > 0)
    causes.push(
      `Busiest view: ${busiestView.name}, ${busiestView.rate} of the default pool's ${totalRate} ms/s of CPU time.`,
    );
  if (slowestWorker && (totalRate > 0 || latencyMillis > LATENCY_WARNING_MILLIS))
    causes.push(`Steps wait for ${slowestWorker.id}.`);
  setText("latency-causes", causes.join(" "));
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

/** @param {PoolStatus[]} pools */
function renderPools(pools) {
  const tiles = listOtherPools(pools).map((pool) => {
    const { name, is_serving: isServing, lag_ms: lagMillis } = pool;
    const level = getPoolLevel(pool);
    const details = [isServing ? "serving" : "not serving"];
    if (lagMillis !== null) details.push(`lag ${(lagMillis / 1000).toFixed(1)} s`);
    return createElement("div", `node ${level}`, createElement("strong", "", name), details.join(", "));
  });
  getElement("pools", HTMLElement).replaceChildren(...tiles);
  getElement("pool-panel", HTMLElement).hidden = tiles.length === 0;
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
    node.replica_group === undefined
      ? (titles.get(node.role) ?? node.role)
      : `${node.pool === DEFAULT_POOL ? "Replica" : `Pool ${node.pool ?? ""}, replica`} group ${node.replica_group}`,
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

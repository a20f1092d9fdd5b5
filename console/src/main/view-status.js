/** Renders what each view costs, and finds the view that takes the most CPU time. */

/** @import { ClusterStatus, ViewStatus } from "../types.js" */
import { createElement, getElement } from "./dom.js";
import { ResultTable } from "./table.js";

const SAMPLE_COUNT = 6;
/** Another pool reports once for each step, which can take many seconds. */
const POOL_SAMPLE_COUNT = 31;
const CPU_COLUMN_INDEX = 1;
const SCHEMA = {
  columns: ["View", "CPU, ms/s", "Freed by a drop", "State, including shared"],
  types: ["text", "bigint", "bigint", "bigint"],
};

const viewTable = new ResultTable({
  pageRowCount: Infinity,
  formatCell: (cell, columnIndex) =>
    typeof cell === "number" && columnIndex !== CPU_COLUMN_INDEX ? formatBytes(cell) : String(cell ?? ""),
});
/** @type {{ clockMillis: number, cpuMillisByName: Map<string, number | undefined> }[]} */
let samples = [];

getElement("view-sizes", HTMLElement).append(viewTable.element);

/**
 * Returns each view's CPU milliseconds per second over the last samples. A restore resets the counters, and so has none.
 * @param {ClusterStatus} status
 */
export function measureCpuRates({ views, clock_ms: clockMillis }) {
  const sample = { clockMillis, cpuMillisByName: new Map(views.map((view) => [view.name, view.cpu_ms])) };
  samples = [...samples, sample].slice(-POOL_SAMPLE_COUNT);
  /** @type {Map<string, number>} */
  const ratesByName = new Map();
  for (const view of views) {
    const recent = (view.pool ?? "default") === "default" ? samples.slice(-SAMPLE_COUNT) : samples;
    const oldest = recent.find(({ cpuMillisByName }) => cpuMillisByName.get(view.name) !== undefined) ?? sample;
    const increaseMillis = (view.cpu_ms ?? NaN) - (oldest.cpuMillisByName.get(view.name) ?? NaN);
    const rate = (1000 * increaseMillis) / (clockMillis - oldest.clockMillis);
    if (rate >= 0 && rate < Infinity) ratesByName.set(view.name, Math.round(rate));
  }
  return ratesByName;
}

/**
 * @param {ViewStatus[]} views
 * @param {Map<string, number>} cpuRatesByName
 */
export function renderViews(views, cpuRatesByName) {
  const rows = views
    .toSorted((left, right) => (right.own_state_bytes ?? 0) - (left.own_state_bytes ?? 0))
    .map((view) => [
      view.name,
      cpuRatesByName.get(view.name) ?? null,
      view.own_state_bytes ?? null,
      view.state_bytes ?? null,
    ]);
  viewTable.renderRows(SCHEMA, rows);
  const tiles = views
    .filter((view) => view.state === "suspended")
    .map((view) => createElement("div", "node failed", createElement("strong", "", view.name), view.reason ?? ""));
  getElement("suspended-views", HTMLElement).replaceChildren(...tiles);
  getElement("suspension-panel", HTMLElement).hidden = tiles.length === 0;
  const names = getElement("view-names", HTMLDataListElement);
  if ([...names.options].map((option) => option.value).join() !== views.map((view) => view.name).join())
    names.replaceChildren(...views.map((view) => new Option(view.name)));
}

/**
 * Resolves a typed name as SQL does, unless it is exactly the name of a listed view.
 * @param {string} text
 */
export function resolveViewName(text) {
  if (isListedView(text)) return text;
  return text
    .replace(/"(?:[^"]|"")*"|[A-Z]/g, (part) =>
      part.startsWith('"') ? part.slice(1, -1).replaceAll('""', '"') : part.toLowerCase(),
    )
    .replace(/^public\./, "");
}

/** @param {string} name */
export function isListedView(name) {
  return [...getElement("view-names", HTMLDataListElement).options].some((option) => option.value === name);
}

/** @param {number} sizeBytes */
function formatBytes(sizeBytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, sizeBytes)) / 10));
  return `${(sizeBytes / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent] ?? ""}`;
}

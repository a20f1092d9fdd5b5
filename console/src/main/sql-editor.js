/** Runs the statements in the editor, one request at a time, and shows their outcome. */

/** @import { ScriptResult } from "../types.js" */
import { executeSql, GatewayError } from "./api.js";
import { createElement, getElement, getErrorMessage, setText } from "./dom.js";
import { ResultTable } from "./table.js";

/** @type {AbortController | undefined} */
let runningRequest;

/** @param {() => string} getToken */
export function initializeSqlEditor(getToken) {
  const form = getElement("sql-form", HTMLFormElement);
  const editor = getElement("sql", HTMLTextAreaElement);
  editor.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) form.requestSubmit();
  });
  // The second click of a double click can follow the first one's reply.
  getElement("sql-run", HTMLElement).addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
  getElement("sql-cancel", HTMLElement).addEventListener("click", () => runningRequest?.abort());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    if (!runningRequest) void runStatements(getToken(), editor.value);
  });
}

export function resetSqlEditor() {
  runningRequest?.abort();
  clearOutcome();
}

function clearOutcome() {
  for (const id of ["sql-results", "sql-error", "sql-summary"]) setText(id, "");
}

/** @param {AbortController | undefined} request */
function setRunningRequest(request) {
  runningRequest = request;
  getElement("sql-run", HTMLButtonElement).disabled = request !== undefined;
  getElement("sql-cancel", HTMLElement).hidden = request === undefined;
}

/**
 * @param {string} token
 * @param {string} sql
 */
async function runStatements(token, sql) {
  const startMillis = performance.now();
  const request = new AbortController();
  setRunningRequest(request);
  clearOutcome();
  setText("sql-summary", "Running");
  try {
    renderResults(await executeSql(token, sql, request.signal));
  } catch (error) {
    const isRefusal = error instanceof GatewayError && error.code !== "outcome_unknown";
    const warning = "The outcome is unknown: a write may have been applied, so check before you run it again.";
    setText("sql-error", isRefusal ? error.message : `${warning}\n${getErrorMessage(error)}`);
  }
  setRunningRequest(undefined);
  setText("sql-summary", `${Math.round(performance.now() - startMillis)} ms`);
}

/** @param {ScriptResult} script */
function renderResults({ results, timestamp }) {
  const tables = results.map((result) => {
    const table = new ResultTable();
    table.renderRows(result, result.rows);
    return table.element;
  });
  const time = new Date(timestamp).toISOString();
  const note =
    tables.length > 0
      ? timestamp === 0
        ? ""
        : `As of ${time}`
      : timestamp === 0
        ? "Nothing changed. Each run is its own transaction, so no earlier run was undone."
        : `Completed at ${time}`;
  getElement("sql-results", HTMLElement).replaceChildren(...tables, createElement("p", "note", note));
}

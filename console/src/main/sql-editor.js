/** Runs the statements in the editor, one request at a time, and shows their outcome. */

/** @import { ScriptResult } from "../types.js" */
import { createTicket, executeSql, GatewayError } from "./api.js";
import { createElement, getElement, getErrorMessage, setText } from "./dom.js";
import { ResultTable } from "./table.js";

/** The interval of a double click. */
const DOUBLE_PRESS_MILLIS = 500;

/** @type {AbortController | undefined} */
let runningRequest;

/** @param {() => string} getToken */
export function initializeSqlEditor(getToken) {
  const form = getElement("sql-form", HTMLFormElement);
  const editor = getElement("sql", HTMLTextAreaElement);
  let pressMillis = -Infinity;
  editor.addEventListener("input", () => (pressMillis = -Infinity));
  editor.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
    if (!event.repeat && event.timeStamp - pressMillis > DOUBLE_PRESS_MILLIS) form.requestSubmit();
    pressMillis = event.timeStamp;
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
  setRunningRequest(undefined);
  clearOutcome();
  // Unlike a new value, a reset leaves no text in the undo history.
  getElement("sql-form", HTMLFormElement).reset();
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
  let ticket;
  try {
    ticket = await createTicket(token, request.signal);
    renderResults(await executeSql(token, ticket, sql, request.signal), sql);
  } catch (error) {
    // The editor has been reset, and may be another user's.
    if (runningRequest !== request) return;
    const isRefusal = error instanceof GatewayError && error.code !== "outcome_unknown";
    const isInDoubt = ticket !== undefined && !isRefusal && !isSingleSelect(sql);
    const warning = "The outcome is unknown: a write may have been applied, so check before you run it again.\n";
    setText("sql-error", (isInDoubt ? warning : "") + (request.signal.aborted ? "Canceled." : getErrorMessage(error)));
  }
  setRunningRequest(undefined);
  setText("sql-summary", `${Math.round(performance.now() - startMillis)} ms`);
}

/** @param {string} sql */
function isSingleStatement(sql) {
  return !/;\s*[^\s;]/.test(sql);
}

/** @param {string} sql */
function isSingleSelect(sql) {
  return isSingleStatement(sql) && /^\s*(select|table|values|show)\b/i.test(sql) && !/\binto\b/i.test(sql);
}

/**
 * @param {ScriptResult} script
 * @param {string} sql
 */
function renderResults({ results, timestamp, row_counts: rowCounts }, sql) {
  const tables = results.map((result) => {
    const table = new ResultTable();
    table.renderRows(result, result.rows);
    return table.element;
  });
  const time = new Date(timestamp).toISOString();
  const notes = [];
  // The timestamp is that of the script's last read or commit, so earlier rows may not hold at it.
  const isSingleQuery = tables.length === 1 && isSingleStatement(sql);
  if (timestamp !== 0) notes.push(`${isSingleQuery ? "As of" : "Completed at"} ${time}.`);
  else if (tables.length === 0) notes.push("Completed.");
  const mayRollBack = /\b(rollback|abort)\b/i.test(sql);
  const label = mayRollBack ? "Row counts, including those of any rolled-back statements" : "Rows changed";
  if (rowCounts) notes.push(`${label}: ${rowCounts.join(", ")}.`);
  if (mayRollBack) notes.push("Each run is its own transaction, so no earlier run was undone.");
  getElement("sql-results", HTMLElement).replaceChildren(...tables, createElement("p", "note", notes.join(" ")));
}

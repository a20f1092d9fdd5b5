/** Runs the statements in the editor and shows their results. */

import { executeSql } from "./api.js";
import { createElement, createTable, getElement, getErrorMessage, setText } from "./dom.js";

export function initializeSqlEditor() {
  const form = getElement("sql-form", HTMLFormElement);
  const editor = getElement("sql", HTMLTextAreaElement);
  editor.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void runStatements(editor.value);
  });
}

/** @param {string} sql */
async function runStatements(sql) {
  const container = getElement("sql-results", HTMLElement);
  const startMillis = performance.now();
  container.replaceChildren();
  setText("sql-error", "");
  setText("sql-summary", "Running");
  try {
    const results = await executeSql(sql);
    container.replaceChildren(...results.map((result) => createTable(result, result.rows)));
    if (results.length === 0) container.append(createElement("p", "note", "Done"));
  } catch (error) {
    setText("sql-error", getErrorMessage(error));
  }
  setText("sql-summary", `${Math.round(performance.now() - startMillis)} ms`);
}

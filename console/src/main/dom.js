/** DOM helpers. Data is only ever assigned as text, never as markup. */

/** @import { Row, Schema } from "../types.js" */

const MAX_RENDERED_ROWS = 200;
const NUMBER_TYPE = /^(smallint|integer|bigint|numeric|double)/;

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`element id=${id} is not a ${type.name}`);
  return element;
}

/**
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  getElement(id, HTMLElement).textContent = text;
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * @param {Schema} schema
 * @param {Row[]} rows
 */
export function createTable(schema, rows) {
  const classNames = schema.types.map((type) => (NUMBER_TYPE.test(type) ? "number" : ""));
  const header = schema.columns.map((name, index) => createElement("th", classNames[index] ?? "", name));
  const body = rows.slice(0, MAX_RENDERED_ROWS).map((row) => {
    const cells = row.map((cell, index) =>
      createElement("td", `${classNames[index] ?? ""} ${cell === null ? "null" : ""}`, String(cell ?? "NULL")),
    );
    return createElement("tr", "", ...cells);
  });
  const table = createElement(
    "table",
    "",
    createElement("thead", "", createElement("tr", "", ...header)),
    createElement("tbody", "", ...body),
  );
  const container = createElement("div", "table-container", table);
  if (rows.length === 0) container.append(createElement("p", "note", "No rows"));
  if (rows.length > MAX_RENDERED_ROWS) {
    container.append(createElement("p", "note", `First ${MAX_RENDERED_ROWS} of ${rows.length} rows`));
  }
  return container;
}

/**
 * Replaces the content of `parent` and keeps the scroll position of its table.
 * @param {HTMLElement} parent
 * @param {HTMLElement} table
 */
export function replaceTable(parent, table) {
  const { scrollTop = 0, scrollLeft = 0 } = parent.firstElementChild ?? {};
  parent.replaceChildren(table);
  table.scrollTo(scrollLeft, scrollTop);
}

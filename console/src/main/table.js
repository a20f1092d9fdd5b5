/** A table whose headers choose the sort order. It keeps its header and scroll position while its rows change. */

/** @import { Cell, Page, Row, Schema, SortOrder } from "../types.js" */
import { isNumberType } from "./cell-order.js";
import { createElement } from "./dom.js";
import { selectPage } from "./rows.js";

export class PageTable {
  /** @type {SortOrder | undefined} */
  order;
  #header = createElement("tr", "");
  #body = createElement("tbody", "");
  #note = createElement("p", "note");
  #schemaKey = "";
  #onOrderChange;
  #formatCell;
  element = createElement(
    "div",
    "",
    createElement(
      "div",
      "table-container",
      createElement("table", "", createElement("thead", "", this.#header), this.#body),
    ),
    this.#note,
  );

  /**
   * @param {() => void} onOrderChange
   * @param {(cell: Cell, columnIndex: number) => string} formatCell
   */
  constructor(onOrderChange, formatCell = (cell) => (Object.is(cell, -0) ? "-0" : String(cell ?? "NULL"))) {
    this.#onOrderChange = onOrderChange;
    this.#formatCell = formatCell;
  }

  /** @param {Page} page */
  renderPage({ schema, rows, rowCount }) {
    const classNames = schema.types.map((type) => (isNumberType(type) ? "number" : ""));
    const schemaKey = JSON.stringify([schema.columns, schema.types]);
    if (schemaKey !== this.#schemaKey) {
      this.#schemaKey = schemaKey;
      this.#body.replaceChildren();
      this.#header.replaceChildren(
        ...schema.columns.map((name, index) => this.#createHeader(name, index, classNames[index] ?? "")),
      );
    }
    while (this.#body.children.length > rows.length) this.#body.lastElementChild?.remove();
    const newRows = rows
      .slice(this.#body.children.length)
      .map((row) => createElement("tr", "", ...row.map(() => createElement("td", ""))));
    if (newRows.length > 0) this.#body.append(...newRows);
    // A cell whose text is unchanged keeps its text node, and with it the user's selection.
    rows.forEach((row, rowIndex) => {
      [...(this.#body.children[rowIndex]?.children ?? [])].forEach((element, columnIndex) => {
        const cell = row[columnIndex] ?? null;
        const text = this.#formatCell(cell, columnIndex);
        element.className = `${classNames[columnIndex] ?? ""} ${cell === null ? "null" : ""}`;
        if (element.textContent !== text) element.textContent = text;
      });
    });
    this.#note.textContent =
      rowCount === 0 ? "No rows" : rowCount > rows.length ? `First ${rows.length} of ${rowCount} rows` : "";
  }

  /**
   * @param {string} name
   * @param {number} columnIndex
   * @param {string} className
   */
  #createHeader(name, columnIndex, className) {
    const cell = createElement("th", className, createElement("button", "", name));
    cell.addEventListener("click", () => {
      this.order = { columnIndex, isDescending: this.order?.columnIndex === columnIndex && !this.order.isDescending };
      for (const other of this.#header.children) other.ariaSort = null;
      cell.ariaSort = this.order.isDescending ? "descending" : "ascending";
      this.#onOrderChange();
    });
    return cell;
  }
}

/** A table that holds all its rows. */
export class ResultTable {
  /** @type {Schema} */
  #schema = { columns: [], types: [] };
  /** @type {Row[]} */
  #rows = [];
  #table;
  #pageRowCount;

  /** @param {{ pageRowCount?: number, formatCell?: (cell: Cell, columnIndex: number) => string }} options */
  constructor({ pageRowCount, formatCell } = {}) {
    this.#table = new PageTable(() => this.renderRows(this.#schema, this.#rows), formatCell);
    this.#pageRowCount = pageRowCount;
    this.element = this.#table.element;
  }

  /**
   * @param {Schema} schema
   * @param {Row[]} rows
   * @returns {void}
   */
  renderRows(schema, rows) {
    this.#schema = schema;
    this.#rows = rows;
    this.#table.renderPage(
      selectPage(
        schema,
        rows.map((row) => ({ row, weight: 1 })),
        this.#table.order,
        this.#pageRowCount,
      ),
    );
  }
}

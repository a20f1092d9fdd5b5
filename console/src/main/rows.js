/** The contents of a view or result, and the first page of its rows in a sort order. */

/** @import { Page, Row, Schema, SortOrder } from "../types.js" */
import { getCellComparator } from "./cell-order.js";

const PAGE_ROW_COUNT = 200;

/**
 * Orders by the sort column and then by all columns. NULL is the largest value.
 * @param {Schema} schema
 * @param {SortOrder} order
 * @returns {(left: Row, right: Row) => number}
 */
function createComparator(schema, order) {
  const keys = [order.columnIndex, ...schema.columns.keys()].map((index) => ({
    index,
    compareCells: getCellComparator(schema.types[index]),
  }));
  return (leftRow, rightRow) => {
    for (const { index, compareCells } of keys) {
      const left = leftRow[index] ?? null;
      const right = rightRow[index] ?? null;
      const result = left === right ? 0 : left === null ? 1 : right === null ? -1 : compareCells(left, right);
      if (result !== 0) return order.isDescending ? -result : result;
    }
    return 0;
  };
}

/**
 * Selects the first rows in linear time.
 * @param {Schema} schema
 * @param {Iterable<{ row: Row, weight: number }>} entries
 * @param {SortOrder | undefined} order keeps the order of `entries` if undefined
 * @returns {Page}
 */
export function selectPage(schema, entries, order, pageRowCount = PAGE_ROW_COUNT) {
  const compareRows = order ? createComparator(schema, order) : () => 0;
  /** @type {Row[]} */
  let rows = [];
  /** @type {Row | undefined} */
  let boundary;
  let rowCount = 0;
  for (const { row, weight } of entries) {
    rowCount += weight;
    if (boundary && compareRows(row, boundary) >= 0) continue;
    rows.push(...Array.from({ length: Math.min(weight, pageRowCount) }, () => row));
    if (rows.length >= 2 * pageRowCount) {
      rows = rows.sort(compareRows).slice(0, pageRowCount);
      boundary = rows.at(-1);
    }
  }
  return { schema, rows: rows.sort(compareRows).slice(0, pageRowCount), rowCount };
}

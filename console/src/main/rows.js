/** The contents of a view or result, and the first page of its rows in a sort order. */

/** @import { Cell, Page, Row, Schema, SortOrder } from "../types.js" */

const PAGE_ROW_COUNT = 200;

/** @param {string | undefined} type */
export function isNumberType(type) {
  return /^(smallint|integer|bigint|numeric|real|double)/.test(type ?? "");
}

/**
 * @template {Cell | bigint} T
 * @param {NonNullable<T>} left
 * @param {NonNullable<T>} right
 */
function compareValues(left, right) {
  return left < right ? -1 : left > right ? 1 : 0;
}

/**
 * Compares numbers exactly, also beyond the precision of a double. NaN is the largest, as in SQL.
 * @param {Cell} left
 * @param {Cell} right
 */
function compareNumbers(left, right) {
  if (left === "NaN" || right === "NaN") return left === "NaN" ? 1 : -1;
  const order = compareValues(Number(left), Number(right));
  if (order !== 0 || typeof left !== "string" || typeof right !== "string") return order;
  const scale = Math.max(left.length, right.length);
  const toScaledInteger = (/** @type {string} */ text) => {
    const [whole = "", fraction = ""] = text.split(".");
    return BigInt(whole + fraction.padEnd(scale, "0"));
  };
  return compareValues(toScaledInteger(left), toScaledInteger(right));
}

/**
 * Orders by the sort column and then by all columns. NULL is the largest value.
 * @param {Schema} schema
 * @param {SortOrder} order
 * @returns {(left: Row, right: Row) => number}
 */
function createComparator(schema, order) {
  const keys = [order.columnIndex, ...schema.columns.keys()].map((index) => ({
    index,
    compareCells: isNumberType(schema.types[index]) ? compareNumbers : compareValues,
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
export function selectPage(schema, entries, order) {
  const compareRows = order ? createComparator(schema, order) : () => 0;
  /** @type {Row[]} */
  let rows = [];
  /** @type {Row | undefined} */
  let boundary;
  let rowCount = 0;
  for (const { row, weight } of entries) {
    rowCount += weight;
    if (boundary && compareRows(row, boundary) >= 0) continue;
    rows.push(...Array.from({ length: Math.min(weight, PAGE_ROW_COUNT) }, () => row));
    if (rows.length >= 2 * PAGE_ROW_COUNT) {
      rows = rows.sort(compareRows).slice(0, PAGE_ROW_COUNT);
      boundary = rows.at(-1);
    }
  }
  return { schema, rows: rows.sort(compareRows).slice(0, PAGE_ROW_COUNT), rowCount };
}

/** Compares the values of one column as SQL does. */

/** @import { Cell } from "../types.js" */

const SECONDS_PER_DAY = 86_400;

/** The length of an interval's years, months, days, hours and minutes, as SQL compares them. */
const INTERVAL_UNIT_SECONDS = [360 * SECONDS_PER_DAY, 30 * SECONDS_PER_DAY, SECONDS_PER_DAY, 3600, 60];
const INTERVAL_PATTERN =
  /^P(?:(-?\d+)Y)?(?:(-?\d+)M)?(?:(-?\d+)D)?(?:T(?:(-?\d+)H)?(?:(-?\d+)M)?(?:(-?\d+)(?:\.(\d+))?S)?)?$/;
const DATE_TIME_PATTERN = /^(\d+)-(\d\d)-(\d\d)(?:T(\d\d):(\d\d):(\d\d)(?:\.(\d+))?)?.*?( BC)?$/;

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
 * Compares by code point, as the C collation does. JavaScript compares UTF-16 code units.
 * @param {Cell} left
 * @param {Cell} right
 */
function compareTexts(left, right) {
  const [leftText, rightText] = [String(left), String(right)];
  let index = 0;
  while (index < leftText.length && leftText[index] === rightText[index]) index++;
  return compareValues(leftText.codePointAt(index) ?? -1, rightText.codePointAt(index) ?? -1);
}

/**
 * Returns the microseconds of an ISO 8601 interval.
 * @param {string} text
 */
function getIntervalKey(text) {
  const fields = INTERVAL_PATTERN.exec(text) ?? [];
  const seconds = INTERVAL_UNIT_SECONDS.reduce(
    (sum, unitSeconds, index) => sum + BigInt(fields[index + 1] ?? 0) * BigInt(unitSeconds),
    0n,
  );
  return seconds * 1_000_000n + BigInt((fields[6] ?? "0") + (fields[7] ?? "").padEnd(6, "0"));
}

/**
 * Returns a number that grows with a date or a timestamp in UTC.
 * @param {string} text
 */
function getDateTimeKey(text) {
  const fields = DATE_TIME_PATTERN.exec(text) ?? [];
  const withinYear = [2, 3, 4, 5, 6].map((index) => fields[index] ?? "00").join("") + (fields[7] ?? "").padEnd(6, "0");
  return BigInt(fields[1] ?? 0) * (fields[8] ? -1n : 1n) * 10n ** BigInt(withinYear.length) + BigInt(withinYear);
}

/**
 * @param {(text: string) => bigint} getFiniteKey
 * @returns {(left: Cell, right: Cell) => number}
 */
function createTimeComparator(getFiniteKey) {
  const getKey = (/** @type {Cell} */ cell) =>
    cell === "infinity" ? Infinity : cell === "-infinity" ? -Infinity : getFiniteKey(String(cell));
  return (left, right) => compareValues(getKey(left), getKey(right));
}

/**
 * Returns the comparator of a type's values, which are different and not NULL.
 * @param {string | undefined} type
 */
export function getCellComparator(type = "") {
  if (isNumberType(type)) return compareNumbers;
  if (type.startsWith("interval")) return createTimeComparator(getIntervalKey);
  return /^(date|timestamp)/.test(type) ? createTimeComparator(getDateTimeKey) : compareTexts;
}

/** A line chart of the most recent samples, with a y axis that starts at zero. */

import { MAX_AGE_MILLIS } from "./freshness.js";

const WINDOW_MILLIS = 120_000;
const MARGIN = { left: 44, top: 8, bottom: 18 };
const AXIS_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/** @param {number} maximum */
function getAxisLimit(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(maximum, 10)));
  return magnitude * ([1, 2, 4, 6].find((factor) => factor * magnitude >= maximum) ?? 10);
}

export class TimeSeriesChart {
  /** @type {{ timeMillis: number, value: number }[]} */
  #samples = [];
  #svg;

  /** @param {SVGSVGElement} svg */
  constructor(svg) {
    this.#svg = svg;
  }

  /** @param {number} value */
  addSample(value) {
    const nowMillis = performance.now();
    this.#samples = this.#samples.filter((sample) => sample.timeMillis > nowMillis - WINDOW_MILLIS);
    this.#samples.push({ timeMillis: nowMillis, value });
    this.#renderChart(nowMillis);
  }

  /** @param {number} nowMillis */
  #renderChart(nowMillis) {
    const { width, height } = this.#svg.getBoundingClientRect();
    const limit = getAxisLimit(Math.max(...this.#samples.map((sample) => sample.value)));
    const getY = (/** @type {number} */ value) =>
      MARGIN.top + (1 - value / limit) * (height - MARGIN.top - MARGIN.bottom);
    const getX = (/** @type {number} */ timeMillis) =>
      width - ((nowMillis - timeMillis) / WINDOW_MILLIS) * (width - MARGIN.left);
    const gridLines = [0, limit / 2, limit].flatMap((value) => [
      createShape("line", { class: "grid", x1: MARGIN.left, x2: width, y1: getY(value), y2: getY(value) }),
      createShape("text", { x: MARGIN.left - 6, y: getY(value) + 4, "text-anchor": "end" }, AXIS_FORMAT.format(value)),
    ]);
    const segments = this.#samples.map(({ timeMillis, value }, index) => {
      const followsGap = timeMillis - (this.#samples[index - 1]?.timeMillis ?? -Infinity) > MAX_AGE_MILLIS;
      return `${followsGap ? "M" : "L"}${getX(timeMillis)},${getY(value)}`;
    });
    this.#svg.replaceChildren(
      ...gridLines,
      createShape("text", { x: MARGIN.left, y: height - 3 }, "2 min ago"),
      createShape("text", { x: width, y: height - 3, "text-anchor": "end" }, "now"),
      createShape("path", { class: "series", d: segments.join(" ") }),
    );
  }
}

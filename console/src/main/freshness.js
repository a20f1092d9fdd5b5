/** Marks every figure that is out of date, in its own panel or card, whatever the cause. */

import { createElement } from "./dom.js";

export const MAX_AGE_MILLIS = 4000;
const CHECK_INTERVAL_MILLIS = 500;

/** @type {WeakMap<Element, { notice: HTMLElement, getAgeMillis: () => number }>} */
const sources = new WeakMap();

/**
 * @param {Element} element holds a title and then the figures
 * @param {() => number} getAgeMillis the age of those figures, or Infinity if a source has never caught up
 */
export function trackFreshness(element, getAgeMillis) {
  const notice = createElement("p", "stale-notice");
  element.firstElementChild?.after(notice);
  element.classList.add("tracked");
  sources.set(element, { notice, getAgeMillis });
}

export function renderFreshness() {
  for (const element of document.querySelectorAll(".tracked")) {
    const source = sources.get(element);
    if (!source) continue;
    const ageMillis = source.getAgeMillis();
    const isStale = element.classList.toggle("stale", ageMillis > MAX_AGE_MILLIS);
    const age = ageMillis === Infinity ? "a source has not caught up yet" : `${Math.round(ageMillis / 1000)} s old`;
    source.notice.textContent = isStale ? `Stale: ${age}` : "";
  }
}

setInterval(renderFreshness, CHECK_INTERVAL_MILLIS);
// A browser throttles the timers of a hidden tab.
document.addEventListener("visibilitychange", renderFreshness);

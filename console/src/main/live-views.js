/** Shows a card for each view that the URL fragment names. A web worker supplies their rows. */

/** @import { ClusterStatus, FeedSettings, FeedUpdate, ViewUpdate } from "../types.js" */
import { createElement, getElement, setText } from "./dom.js";
import { readViews, writeViews } from "./fragment.js";
import { renderFreshness, trackFreshness } from "./freshness.js";
import { PageTable } from "./table.js";

const WORKER_RETRY_DELAY_MILLIS = 1000;

/** @type {Map<string, ViewCard>} */
let cardsByName = new Map();
/** @type {Worker | undefined} */
let feedWorker;
/** @type {string | undefined} */
let feedToken;
/** The gateway's clock minus the browser's. */
let clockOffsetMillis = 0;
/** @type {Map<string, number>} */
let sourceLagsByName = new Map();
/** The updates that have not been rendered, merged by view. @type {Map<string, ViewUpdate & { timestamp?: number }>} */
const pendingUpdates = new Map();
let isRenderScheduled = false;
let nextRenderMillis = 0;

class ViewCard {
  table = new PageTable(postSettings);
  #error = createElement("p", "error");
  /** Until its first update, a card ages from its creation. @type {number | undefined} */
  #timestamp = Date.now() + clockOffsetMillis;

  /**
   * @param {string} name
   * @param {string} filter
   */
  constructor(name, filter) {
    this.name = name;
    this.filter = filter;
    const removeButton = createElement("button", "secondary", "Remove");
    // The second click of a double click would hit the card that has moved here.
    removeButton.addEventListener("click", (event) => event.detail <= 1 && changeViews((views) => views.delete(name)));
    const title = createElement("h3", "", filter ? `${name} WHERE ${filter}` : name, removeButton);
    this.element = createElement("div", "live-view", title, this.#error, this.table.element);
    trackFreshness(this.element, () =>
      this.#timestamp === undefined
        ? 0
        : Date.now() + clockOffsetMillis - this.#timestamp + (sourceLagsByName.get(name) ?? 0),
    );
  }

  /**
   * @param {ViewUpdate} update
   * @param {number | undefined} timestamp
   */
  renderUpdate({ page, error, isWaiting }, timestamp) {
    this.#error.textContent = error ?? "";
    if (isWaiting) return;
    this.#timestamp = timestamp;
    this.table.element.hidden = error !== undefined;
    if (page) this.table.renderPage(page);
  }
}

function postSettings() {
  const views = [...cardsByName.values()].map(({ name, filter, table }) => ({ name, filter, order: table.order }));
  feedWorker?.postMessage(/** @satisfies {FeedSettings} */ ({ token: feedToken ?? "", views }));
}

/** @param {FeedUpdate} update */
function addUpdate({ timestamp, views }) {
  for (const view of views) {
    pendingUpdates.set(view.name, { ...view, page: view.page ?? pendingUpdates.get(view.name)?.page, timestamp });
  }
  if (!isRenderScheduled) setTimeout(renderUpdates, nextRenderMillis - performance.now());
  isRenderScheduled = true;
}

/** Takes at most a quarter of the page's time, however many views change. */
function renderUpdates() {
  const startMillis = performance.now();
  for (const [name, { timestamp, ...update }] of pendingUpdates) {
    cardsByName.get(name)?.renderUpdate(update, timestamp);
    if (timestamp !== undefined) setText("feed-timestamp", `all at ${new Date(timestamp).toISOString()}`);
  }
  pendingUpdates.clear();
  isRenderScheduled = false;
  renderFreshness();
  // Forces the layout, which takes most of the time.
  document.body.getBoundingClientRect();
  nextRenderMillis = startMillis + 4 * (performance.now() - startMillis);
}

/** @param {string} name */
export function isCardInError(name) {
  return cardsByName.get(name)?.table.element.hidden === true;
}

/** @param {(filtersByName: Map<string, string>) => unknown} change */
export function changeViews(change) {
  const views = readViews();
  change(views);
  writeViews(views);
  showViews(feedToken);
}

/**
 * Restarts the feed for the views in the URL fragment.
 * @param {string | undefined} token removes all cards if undefined
 */
export function showViews(token) {
  feedWorker?.terminate();
  feedWorker = undefined;
  pendingUpdates.clear();
  feedToken = token;
  const views = token === undefined ? [] : [...readViews()];
  cardsByName = new Map(
    views.map(([name, filter]) => {
      const card = cardsByName.get(name);
      return [name, card?.filter === filter ? card : new ViewCard(name, filter)];
    }),
  );
  getElement("live-views", HTMLElement).replaceChildren(...[...cardsByName.values()].map((card) => card.element));
  setText("feed-timestamp", "");
  if (views.length === 0) return;
  const worker = new Worker(new URL("/console/feed-worker.js", location.origin), { type: "module" });
  feedWorker = worker;
  worker.addEventListener("message", (/** @type {MessageEvent<FeedUpdate>} */ message) => addUpdate(message.data));
  // The worker's script cannot load while the gateway is down.
  worker.addEventListener("error", () =>
    setTimeout(() => feedWorker === worker && showViews(token), WORKER_RETRY_DELAY_MILLIS),
  );
  postSettings();
}

/**
 * Updates what the age of a card is measured against.
 * @param {ClusterStatus} status
 */
export function updateViewAges(status) {
  clockOffsetMillis = status.clock_ms - Date.now();
  sourceLagsByName = new Map(
    status.views.map((view) => [view.name, view.is_source_lag_unknown ? Infinity : (view.source_lag_ms ?? 0)]),
  );
}

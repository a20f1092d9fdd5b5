/** Shows a card for each view that the URL fragment names. A web worker supplies their rows. */

/** @import { ClusterStatus, FeedSettings, FeedUpdate, ViewUpdate } from "../types.js" */
import { createElement, getElement, setText } from "./dom.js";
import { readViews, writeViews } from "./fragment.js";
import { renderFreshness, trackFreshness } from "./freshness.js";
import { PageTable } from "./table.js";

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

class ViewCard {
  table = new PageTable(postSettings);
  #error = createElement("p", "error");
  /** @type {number | undefined} */
  #timestamp;

  /**
   * @param {string} name
   * @param {string} filter
   */
  constructor(name, filter) {
    this.name = name;
    this.filter = filter;
    const removeButton = createElement("button", "secondary", "Remove");
    removeButton.addEventListener("click", () => changeViews((views) => views.delete(name)));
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
  renderUpdate({ page, error }, timestamp) {
    this.#timestamp = timestamp;
    this.#error.textContent = error ?? "";
    this.table.element.hidden = error !== undefined;
    if (page) this.table.renderPage(page);
  }
}

function postSettings() {
  const views = [...cardsByName.values()].map(({ name, filter, table }) => ({ name, filter, order: table.order }));
  feedWorker?.postMessage(/** @satisfies {FeedSettings} */ ({ token: feedToken ?? "", views }));
}

/** @param {FeedUpdate} update */
function renderUpdate({ timestamp, views }) {
  for (const view of views) cardsByName.get(view.name)?.renderUpdate(view, timestamp);
  if (timestamp !== undefined) setText("feed-timestamp", `all at ${new Date(timestamp).toISOString()}`);
  renderFreshness();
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
  feedWorker = new Worker(new URL("/console/feed-worker.js", location.origin), { type: "module" });
  feedWorker.addEventListener("message", (/** @type {MessageEvent<FeedUpdate>} */ message) =>
    renderUpdate(message.data),
  );
  postSettings();
}

/**
 * Updates what the age of a card is measured against.
 * @param {ClusterStatus} status
 */
export function updateViewAges(status) {
  clockOffsetMillis = status.clock_ms - Date.now();
  sourceLagsByName = new Map(status.views.map((view) => [view.name, view.source_lag_ms ?? 0]));
}

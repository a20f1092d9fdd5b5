/** Shows several views from one feed, so that all of them are always rendered at the same timestamp. */

/** @import { ApiError, FeedEvent, Row, Schema } from "../types.js" */
import { getToken, parseExactJson, sendRequest } from "./api.js";
import { createElement, createTable, getElement, getErrorMessage, replaceTable, setText } from "./dom.js";

const MIN_INTERVAL_MILLIS = 250;
/** A snapshot above this size would exhaust the tab's memory, so the gateway is asked to refuse it. */
const MAX_SNAPSHOT_ROWS = 50_000;
const COLLATOR = new Intl.Collator("en", { numeric: true });

class LiveView {
  /** @type {Map<string, { row: Row, weight: number }>} */
  #contents = new Map();
  /** @type {Schema} */
  #schema = { columns: [], types: [] };
  #body = createElement("div", "");
  #error = createElement("p", "error");

  /**
   * @param {string} name
   * @param {string} filter
   */
  constructor(name, filter) {
    this.name = name;
    this.filter = filter;
    const removeButton = createElement("button", "secondary", "Remove");
    removeButton.addEventListener("click", () => unwatchView(name));
    const title = createElement("h3", "", filter ? `${name} WHERE ${filter}` : name, removeButton);
    this.element = createElement("div", "live-view", title, this.#error, this.#body);
  }

  /** @param {FeedEvent} event */
  applyEvent(event) {
    if (event.snapshot) this.#contents.clear();
    this.#schema = event.schemas?.[this.name] ?? this.#schema;
    const changes = event.changes[this.name] ?? [];
    for (const { row, weight } of changes) {
      const key = JSON.stringify(row);
      const totalWeight = (this.#contents.get(key)?.weight ?? 0) + Number(weight);
      if (totalWeight === 0) this.#contents.delete(key);
      else this.#contents.set(key, { row, weight: totalWeight });
    }
    const error = event.errors?.[this.name];
    this.#error.textContent = error?.message ?? "";
    this.#body.hidden = error !== undefined;
    if (event.snapshot || changes.length > 0) this.#renderRows();
  }

  #renderRows() {
    const rows = [...this.#contents]
      .sort(([left], [right]) => COLLATOR.compare(left, right))
      .flatMap(([, { row, weight }]) => Array.from({ length: weight }, () => row));
    replaceTable(this.#body, createTable(this.#schema, rows));
  }
}

/** @type {Map<string, LiveView>} */
const watchedViews = new Map();
/** @type {EventSource | undefined} */
let eventSource;

/**
 * @param {string} name
 * @param {string} filter
 */
export function watchView(name, filter) {
  watchedViews.set(name, new LiveView(name, filter));
  reopenFeed();
}

/** @param {string} name */
function unwatchView(name) {
  watchedViews.delete(name);
  reopenFeed();
}

function reopenFeed() {
  eventSource?.close();
  setText("feed-error", "");
  setText("feed-timestamp", "");
  const views = [...watchedViews.values()];
  getElement("live-views", HTMLElement).replaceChildren(...views.map((view) => view.element));
  if (views.length === 0) return;
  const parameters = new URLSearchParams([
    ["views", views.map((view) => view.name).join(",")],
    ["min_interval_ms", String(MIN_INTERVAL_MILLIS)],
    ["resumable", "true"],
    ["max_snapshot_rows", String(MAX_SNAPSHOT_ROWS)],
    ["access_token", getToken() ?? ""],
    ...views.filter((view) => view.filter).map((view) => [`filter.${view.name}`, view.filter]),
  ]);
  const source = new EventSource(new URL(`/v1/subscribe?${parameters.toString()}`, location.origin));
  source.addEventListener("message", (message) => {
    const event = /** @type {FeedEvent} */ (parseExactJson(String(message.data)));
    for (const view of views) view.applyEvent(event);
    setText("feed-timestamp", `all at ${new Date(Number(event.timestamp)).toISOString()}`);
  });
  source.addEventListener("error", (event) => void handleFeedError(source, event));
  eventSource = source;
}

/**
 * The gateway's own error event carries the cause. A refused request does not expose its body to
 * EventSource, so it is repeated with fetch. After a connection failure EventSource resumes by itself.
 * @param {EventSource} source
 * @param {Event} event
 */
async function handleFeedError(source, event) {
  if (event instanceof MessageEvent) {
    source.close();
    const { error } = /** @type {{ error: ApiError }} */ (parseExactJson(String(event.data)));
    if (error.code === "cursor_expired") reopenFeed();
    else setText("feed-error", error.message);
  } else if (source.readyState === EventSource.CLOSED) {
    try {
      const response = await sendRequest(source.url, {});
      await response.body?.cancel();
      reopenFeed();
    } catch (error) {
      setText("feed-error", getErrorMessage(error));
    }
  }
}

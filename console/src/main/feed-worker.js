/**
 * A web worker that holds the watched views and posts a page of each, all at one timestamp. They share one feed. When
 * the gateway refuses or ends it, each view is probed alone, and the feed continues without those that fail.
 */

/** @import { FeedEvent, FeedSettings, FeedUpdate, Row, Schema, ViewRequest } from "../types.js" */
import { GatewayError } from "./api.js";
import { MAX_ROW_COUNT, readEvents, UNAVAILABLE } from "./feed.js";
import { selectPage } from "./rows.js";

const MIN_INTERVAL_MILLIS = 250;
const MAX_INTERVAL_MILLIS = 2000;
const RECONNECT_DELAY_MILLIS = 500;
const PROBE_INTERVAL_MILLIS = 3000;

/** A browser opens six connections to a gateway for all its tabs. A feed holds one, and other requests need the rest. */
const MAX_FEED_COUNT = 4;

class ViewContents {
  /** @type {Map<string, { row: Row, weight: number }>} */
  entries = new Map();
  hasChanged = true;

  /**
   * @param {string} relationName
   * @param {Schema} schema
   */
  constructor(relationName, schema) {
    this.relationName = relationName;
    this.schema = schema;
  }

  /** @param {FeedEvent} event */
  applyEvent(event) {
    for (const change of event.changes[this.relationName] ?? []) {
      const key = JSON.stringify(change.row);
      const weight = (this.entries.get(key)?.weight ?? 0) + Number(change.weight);
      if (weight === 0) this.entries.delete(key);
      else this.entries.set(key, { row: change.row, weight });
      this.hasChanged = true;
    }
    if (this.entries.size > MAX_ROW_COUNT) {
      throw new GatewayError({ code: "limit_exceeded", message: `the view has over ${MAX_ROW_COUNT} rows` });
    }
  }
}

/** @type {FeedSettings} */
let settings = { token: "", views: [] };
/** @type {Map<string, ViewContents>} */
const contentsByName = new Map();
/** @type {Set<string>} */
const failedNames = new Set();
/** The views that have had a snapshot. @type {Set<string>} */
const shownNames = new Set();
let connection = new AbortController();
let intervalMillis = MIN_INTERVAL_MILLIS;

/** @param {number} delayMillis */
function sleepFor(delayMillis) {
  return new Promise((resolve) => setTimeout(resolve, delayMillis));
}

/** @param {FeedUpdate} update */
function postUpdate(update) {
  postMessage(update);
}

/**
 * @param {FeedEvent} snapshot
 * @param {ViewRequest[]} views
 */
function resetContents(snapshot, views) {
  const schemas = new Map(Object.entries(snapshot.schemas ?? {}));
  contentsByName.clear();
  for (const { name } of views) {
    const relationName = schemas.has(name) ? name : name.toLowerCase();
    const schema = schemas.get(relationName);
    if (schema) contentsByName.set(name, new ViewContents(relationName, schema));
    else postUpdate({ views: [{ name, error: `the feed has no view named "${name}"` }] });
  }
}

/** @param {FeedEvent} event */
function applyEvent(event) {
  const views = [...contentsByName].map(([name, contents]) => {
    shownNames.add(name);
    contents.applyEvent(event);
    const order = settings.views.find((view) => view.name === name)?.order ?? { columnIndex: 0, isDescending: false };
    const page = contents.hasChanged ? selectPage(contents.schema, contents.entries.values(), order) : undefined;
    contents.hasChanged = false;
    return { name, page, error: event.errors?.[contents.relationName]?.message };
  });
  postUpdate({ timestamp: event.timestamp, views });
}

/**
 * Returns when events come faster than it can apply them, after it has doubled their interval.
 * @param {ViewRequest[]} views
 */
async function followFeed(views) {
  connection = new AbortController();
  for await (const event of readEvents(settings.token, views, intervalMillis, connection.signal)) {
    const startMillis = performance.now();
    if (event.snapshot) resetContents(event, views);
    applyEvent(event);
    if (
      !event.snapshot &&
      performance.now() - startMillis > intervalMillis / 2 &&
      intervalMillis < MAX_INTERVAL_MILLIS
    ) {
      intervalMillis *= 2;
      return;
    }
  }
}

/** @param {ViewRequest} view */
async function probeView(view) {
  const events = readEvents(settings.token, [view], intervalMillis, new AbortController().signal);
  try {
    await events.next();
    if (failedNames.delete(view.name)) connection.abort();
  } catch (error) {
    if (!(error instanceof GatewayError)) return;
    failedNames.add(view.name);
    const isDropped = error.code === "undefined_table" && shownNames.has(view.name);
    const message = (isDropped ? "Dropped or renamed: " : "") + error.message;
    postUpdate({ views: [{ name: view.name, error: message, isWaiting: error.code === UNAVAILABLE }] });
  } finally {
    await events.return();
  }
}

async function runFeed() {
  for (;;) {
    const views = settings.views.filter((view) => !failedNames.has(view.name));
    try {
      if (views.length > 0) await followFeed(views);
    } catch (error) {
      if (error instanceof GatewayError) for (const view of views) await probeView(view);
    }
    await sleepFor(RECONNECT_DELAY_MILLIS);
  }
}

async function retryFailedViews() {
  for (;;) {
    await sleepFor(PROBE_INTERVAL_MILLIS);
    for (const view of settings.views) if (failedNames.has(view.name)) await probeView(view);
  }
}

/** Runs the feed once this tab holds one of the browser's feed locks, which exist only in a secure context. */
async function runWithFeedLock() {
  const runLoops = () => Promise.all([runFeed(), retryFailedViews()]);
  if (!isSecureContext) await runLoops();
  const error = `${MAX_FEED_COUNT} other tabs show live views, which is this browser's limit; close one of them`;
  for (;;) {
    for (let index = 0; index < MAX_FEED_COUNT; index++) {
      await navigator.locks.request(`lockstep.feed.${index}`, { ifAvailable: true }, (lock) => lock && runLoops());
    }
    postUpdate({ views: settings.views.map(({ name }) => ({ name, error })) });
    await sleepFor(RECONNECT_DELAY_MILLIS);
  }
}

// The first message starts the feed, and later ones change only the sort orders.
addEventListener("message", (/** @type {MessageEvent<FeedSettings>} */ message) => {
  const isFirst = settings.token === "";
  settings = message.data;
  for (const contents of contentsByName.values()) contents.hasChanged = true;
  if (isFirst) void runWithFeedLock();
});

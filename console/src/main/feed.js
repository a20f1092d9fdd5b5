/** Reads a change feed. Unlike EventSource, fetch exposes a refusal's cause and applies backpressure. */

/** @import { ApiError, FeedEvent, ViewRequest } from "../types.js" */
import { GatewayError, parseExactJson, sendRequest } from "./api.js";
import { joinNames } from "./fragment.js";

/** More rows in one view would exhaust the tab's memory. */
export const MAX_ROW_COUNT = 50_000;
const SILENCE_TIMEOUT_MILLIS = 15_000;
/** The gateway reports this retryable refusal in a comment, because an error status would end an EventSource. */
export const UNAVAILABLE = "unavailable";
const UNAVAILABLE_MESSAGE = "Waiting: the view is being built, or its pool is not publishing";

/**
 * Yields a snapshot and then the deltas. It throws a GatewayError if the gateway refuses or ends the feed.
 * @param {string} token
 * @param {ViewRequest[]} views
 * @param {number} intervalMillis
 * @param {AbortSignal} signal
 */
export async function* readEvents(token, views, intervalMillis, signal) {
  const parameters = new URLSearchParams([
    ["views", joinNames(views.map((view) => view.name))],
    ["min_interval_ms", String(intervalMillis)],
    ["max_snapshot_rows", String(MAX_ROW_COUNT * views.length)],
    ...views.filter((view) => view.filter).map((view) => [`filter.${view.name}`, view.filter]),
  ]);
  const connection = new AbortController();
  const startTimer = () => setTimeout(() => connection.abort(), SILENCE_TIMEOUT_MILLIS);
  let silenceTimer = startTimer();
  try {
    const response = await sendRequest(`/v1/subscribe?${parameters.toString()}`, `Bearer ${token}`, {
      signal: AbortSignal.any([signal, connection.signal]),
    });
    let partialLine = "";
    let data = "";
    for await (const text of response.body?.pipeThrough(new TextDecoderStream()) ?? []) {
      clearTimeout(silenceTimer);
      silenceTimer = startTimer();
      const lines = (partialLine + text).split("\n");
      partialLine = lines.pop() ?? "";
      for (const line of lines) {
        if (line === `: ${UNAVAILABLE}`) throw new GatewayError({ code: UNAVAILABLE, message: UNAVAILABLE_MESSAGE });
        if (line.startsWith("data:")) data += line.slice("data:".length);
        if (line !== "" || data === "") continue;
        const event = /** @type {FeedEvent | { error: ApiError }} */ (parseExactJson(data));
        if ("error" in event) throw new GatewayError(event.error);
        data = "";
        yield event;
      }
    }
    throw new Error("the gateway closed the feed");
  } finally {
    clearTimeout(silenceTimer);
    connection.abort();
  }
}

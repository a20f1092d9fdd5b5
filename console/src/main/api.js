/** Calls to the gateway's HTTP interface. */

/** @import { ApiError, ClusterStatus, ScriptResult } from "../types.js" */

const REQUEST_TIMEOUT_MILLIS = 3000;
const TOKEN_TIMEOUT_MILLIS = 15_000;

/** An error that the gateway reported, as opposed to a failure of the connection. */
export class GatewayError extends Error {
  /** @param {ApiError} error */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** @param {unknown} error */
export function isAuthenticationError(error) {
  return error instanceof GatewayError && error.code === "authentication_failed";
}

/**
 * Parses JSON, and keeps an integer that does not fit a JavaScript number as its source text.
 * @param {string} text
 * @returns {unknown}
 */
export function parseExactJson(text) {
  /** @type {(key: string, value: unknown, context?: { source?: string }) => unknown} */
  const keepLargeInteger = (_key, value, context) =>
    /^-?\d{16,}$/.test(context?.source ?? "") ? context?.source : value;
  // A reviver makes parsing several times slower.
  return JSON.parse(text, /\d{16}/.test(text) ? keepLargeInteger : undefined);
}

/**
 * @param {string} path
 * @param {string} authorization
 * @param {RequestInit} options
 */
export async function sendRequest(path, authorization, options) {
  // Omitting ambient credentials also suppresses the browser's own password dialog on status 401.
  const response = await fetch(new URL(path, location.origin), {
    ...options,
    credentials: "omit",
    headers: { authorization },
  });
  if (response.ok) return response;
  const { error } = /** @type {{ error: ApiError }} */ (await response.json());
  throw new GatewayError(error);
}

/**
 * @param {string} user
 * @param {string} password
 */
export async function createToken(user, password) {
  const credentials = btoa(String.fromCodePoint(...new TextEncoder().encode(`${user}:${password}`)));
  const body = JSON.stringify({ scope: "all", ttl_seconds: 12 * 3600 });
  const signal = AbortSignal.timeout(TOKEN_TIMEOUT_MILLIS);
  const response = await sendRequest("/v1/tokens", `Basic ${credentials}`, { method: "POST", body, signal });
  const { token } = /** @type {{ token: string }} */ (await response.json());
  return token;
}

/** @param {string} token */
export async function revokeToken(token) {
  const signal = AbortSignal.timeout(TOKEN_TIMEOUT_MILLIS);
  await sendRequest("/v1/tokens/revoke", `Bearer ${token}`, { method: "POST", signal });
}

/** @param {string} token */
export async function fetchStatus(token) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS);
  const response = await sendRequest("/v1/status", `Bearer ${token}`, { signal });
  const status = /** @type {ClusterStatus} */ (await response.json());
  return status;
}

/**
 * A browser sends a request again by itself if a reused connection closes without a reply. A ticket runs it at most once.
 * @param {string} token
 * @param {AbortSignal} signal
 */
export async function createTicket(token, signal) {
  const ticketResponse = await sendRequest("/v1/tickets", `Bearer ${token}`, { method: "POST", signal });
  const { ticket } = /** @type {{ ticket: string }} */ (await ticketResponse.json());
  return ticket;
}

/**
 * @param {string} token
 * @param {string} ticket
 * @param {string} sql
 * @param {AbortSignal} signal
 */
export async function executeSql(token, ticket, sql, signal) {
  const path = `/v1/sql?${new URLSearchParams({ ticket }).toString()}`;
  const body = JSON.stringify({ sql });
  const response = await sendRequest(path, `Bearer ${token}`, { method: "POST", body, signal });
  return /** @type {ScriptResult} */ (parseExactJson(await response.text()));
}

/** Calls to the gateway's HTTP interface, authenticated by a token that lasts for the browser tab. */

/** @import { ApiError, ClusterStatus, StatementResult } from "../types.js" */

const TOKEN_KEY = "lockstep.token";
const STATUS_TIMEOUT_MILLIS = 3000;

export class AuthenticationError extends Error {}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function clearToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * Parses JSON and keeps each number as its source text, because a bigint does not fit a JavaScript number.
 * @param {string} text
 * @returns {unknown}
 */
export function parseExactJson(text) {
  /** @type {(key: string, value: unknown, context?: { source?: string }) => unknown} */
  const keepNumberSource = (_key, value, context) =>
    typeof value === "number" ? (context?.source ?? String(value)) : value;
  return JSON.parse(text, keepNumberSource);
}

/**
 * @param {string} path
 * @param {RequestInit} options
 * @param {string} authorization
 */
export async function sendRequest(path, options, authorization = `Bearer ${getToken() ?? ""}`) {
  // Omitting ambient credentials also suppresses the browser's own password dialog on status 401.
  const response = await fetch(new URL(path, location.origin), {
    ...options,
    credentials: "omit",
    headers: { authorization },
  });
  if (response.ok) return response;
  const { error } = /** @type {{ error: ApiError }} */ (await response.json());
  throw response.status === 401 ? new AuthenticationError(error.message) : new Error(error.message);
}

/**
 * @param {string} user
 * @param {string} password
 */
export async function signIn(user, password) {
  const credentials = btoa(String.fromCodePoint(...new TextEncoder().encode(`${user}:${password}`)));
  const body = JSON.stringify({ scope: "all", ttl_seconds: 12 * 3600 });
  const response = await sendRequest("/v1/tokens", { method: "POST", body }, `Basic ${credentials}`);
  const { token } = /** @type {{ token: string }} */ (await response.json());
  sessionStorage.setItem(TOKEN_KEY, token);
}

export async function fetchStatus() {
  const response = await sendRequest("/v1/status", { signal: AbortSignal.timeout(STATUS_TIMEOUT_MILLIS) });
  const status = /** @type {ClusterStatus} */ (await response.json());
  return status;
}

/** @param {string} sql */
export async function executeSql(sql) {
  const response = await sendRequest("/v1/sql", { method: "POST", body: JSON.stringify({ sql }) });
  return /** @type {{ results: StatementResult[] }} */ (parseExactJson(await response.text())).results;
}

/** Entry point: signs in, and then polls the status. The token lasts for the browser tab. */

import { createToken, fetchStatus, isAuthenticationError, revokeToken } from "./api.js";
import { clearStatus, renderHealth, renderStatus } from "./cluster.js";
import { getElement, getErrorMessage, setText } from "./dom.js";
import { addView, splitNames, takeCredentials } from "./fragment.js";
import { changeViews, isCardInError, showViews, updateViewAges } from "./live-views.js";
import { initializeSqlEditor, resetSqlEditor } from "./sql-editor.js";
import { isListedView, resolveViewName } from "./view-status.js";

const POLL_INTERVAL_MILLIS = 1000;
const TOKEN_KEY = "lockstep.token";

/** The token whose data the page shows. Another page of the tab can replace the stored one while this one is cached. */
let shownToken = getToken();

function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? undefined;
}

/** @param {string} id */
function getInputValue(id) {
  return getElement(id, HTMLInputElement).value;
}

/**
 * Shows the dashboard, or without a token the sign-in form with `message`.
 * @param {string | undefined} token
 */
function setToken(token, message = "") {
  if (token !== shownToken) {
    shownToken = token;
    resetSqlEditor();
    getElement("add-view", HTMLFormElement).reset();
    clearStatus();
    showViews(undefined);
  }
  if (token === undefined) {
    sessionStorage.removeItem(TOKEN_KEY);
  } else {
    sessionStorage.setItem(TOKEN_KEY, token);
    getElement("password", HTMLInputElement).value = "";
  }
  getElement("sign-in", HTMLElement).hidden = token !== undefined;
  for (const id of ["dashboard", "cluster-state", "sign-out"]) getElement(id, HTMLElement).hidden = token === undefined;
  setText("sign-in-error", message);
  showViews(token);
}

/**
 * @param {string} user
 * @param {string} password
 */
async function signIn(user, password) {
  try {
    setToken(await createToken(user, password));
  } catch (error) {
    setToken(undefined, getErrorMessage(error));
  }
}

async function signOut() {
  const token = getToken() ?? "";
  setToken(undefined);
  changeViews((views) => views.clear());
  try {
    await revokeToken(token);
  } catch (error) {
    const warning = `The token could not be revoked (${getErrorMessage(error)}); changing your password revokes it.`;
    if (!isAuthenticationError(error)) setText("sign-in-error", warning);
  }
}

async function pollStatus() {
  const token = getToken();
  try {
    const status = token === undefined ? undefined : await fetchStatus(token);
    if (status && token === getToken()) {
      updateViewAges(status);
      renderStatus(status);
    }
  } catch (error) {
    if (!isAuthenticationError(error)) renderHealth("failed", `No status: ${getErrorMessage(error)}`);
    else if (token === getToken()) setToken(undefined, getErrorMessage(error));
  }
  setTimeout(() => void pollStatus(), POLL_INTERVAL_MILLIS);
}

async function applyFragment() {
  const credentials = takeCredentials();
  if (credentials) await signIn(credentials.user, credentials.password);
  else setToken(getToken());
}

getElement("sign-in", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  void signIn(getInputValue("user"), getInputValue("password"));
});
getElement("add-view", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  changeViews((views) => {
    const text = getInputValue("view-name");
    for (const name of (isListedView(text) ? [text] : splitNames(text)).map(resolveViewName)) {
      // The card's filter may be the cause of its error, so the new one replaces it.
      if (isCardInError(name)) views.set(name, "");
      addView(views, name, getInputValue("view-filter").trim());
    }
  });
  getElement("add-view", HTMLFormElement).reset();
});
getElement("sign-out", HTMLElement).addEventListener("click", () => void signOut());
addEventListener("hashchange", () => void applyFragment());
addEventListener("pageshow", (event) => event.persisted && setToken(getToken()));
initializeSqlEditor(() => getToken() ?? "");
await applyFragment();
void pollStatus();

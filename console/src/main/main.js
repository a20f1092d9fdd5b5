/** Entry point: signs in, then polls the status. The URL fragment may hold `user`, `password` and `views`. */

import { AuthenticationError, clearToken, fetchStatus, getToken, signIn } from "./api.js";
import { renderHealth, renderStatus } from "./cluster.js";
import { getElement, getErrorMessage, setText } from "./dom.js";
import { watchView } from "./live-views.js";
import { initializeSqlEditor } from "./sql-editor.js";

const POLL_INTERVAL_MILLIS = 1000;
const fragment = new URLSearchParams(location.hash.slice(1));

/** @param {string} id */
function getInputValue(id) {
  return getElement(id, HTMLInputElement).value;
}

function signOut() {
  clearToken();
  location.reload();
}

async function pollStatus() {
  try {
    renderStatus(await fetchStatus());
  } catch (error) {
    if (error instanceof AuthenticationError) signOut();
    else renderHealth("failed", `No status: ${getErrorMessage(error)}`);
  }
  setTimeout(() => void pollStatus(), POLL_INTERVAL_MILLIS);
}

function showDashboard() {
  getElement("sign-in", HTMLElement).hidden = true;
  for (const id of ["dashboard", "cluster-state", "sign-out"]) getElement(id, HTMLElement).hidden = false;
  for (const name of fragment.get("views")?.split(",") ?? []) watchView(name, "");
  void pollStatus();
}

/**
 * @param {string} user
 * @param {string} password
 */
async function submitCredentials(user, password) {
  try {
    await signIn(user, password);
    showDashboard();
  } catch (error) {
    getElement("sign-in", HTMLElement).hidden = false;
    setText("sign-in-error", getErrorMessage(error));
  }
}

getElement("sign-in", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  void submitCredentials(getInputValue("user"), getInputValue("password"));
});
getElement("add-view", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  watchView(getInputValue("view-name").trim(), getInputValue("view-filter").trim());
  getElement("add-view", HTMLFormElement).reset();
});
getElement("sign-out", HTMLElement).addEventListener("click", signOut);
initializeSqlEditor();

const password = fragment.get("password");
if (password !== null) {
  fragment.delete("password");
  history.replaceState(null, "", `${location.origin}/#${fragment.toString()}`);
  await submitCredentials(fragment.get("user") ?? "", password);
} else if (getToken() === null) {
  getElement("sign-in", HTMLElement).hidden = false;
} else {
  showDashboard();
}

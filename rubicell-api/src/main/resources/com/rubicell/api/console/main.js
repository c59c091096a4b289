/** Logs in, and shows the view that the URL fragment names. */

import { describeError, fetchJson, sendRequest } from "./api.js";
import { controlRoomPoller } from "./control-room.js";
import { getElement } from "./dom.js";
import { settlementPoller } from "./settlement.js";

const LOGIN_PREFIX = "#login=";
const POLLERS_BY_VIEW = new Map([
  ["control-room", controlRoomPoller],
  ["settlement", settlementPoller],
]);

/** @param {string} viewId */
function showView(viewId) {
  for (const view of document.querySelectorAll("main")) {
    view.hidden = view.id !== viewId;
  }
  const navigation = getElement("navigation");
  navigation.hidden = viewId === "login";
  for (const link of navigation.querySelectorAll("a")) {
    link.ariaCurrent = link.hash === `#${viewId}` ? "page" : null;
  }
  POLLERS_BY_VIEW.forEach((poller) => poller.stopPolling());
  POLLERS_BY_VIEW.get(viewId)?.restartPolling();
}

/** @param {string} reason */
function showLogin(reason) {
  getElement("login-reason").textContent = `Not logged in: ${reason}.`;
  showView("login");
}

async function loadSession() {
  if (location.hash.startsWith(LOGIN_PREFIX)) {
    const token = location.hash.slice(LOGIN_PREFIX.length);
    history.replaceState(null, "", "/");
    await sendRequest("/login", { method: "POST", headers: { "x-rubicell-login": token } });
  }
  /** @type {{role: string, name: string, cluster_id: string}} */
  const session = await fetchJson("/session");
  getElement("identity").textContent = `${session.cluster_id} · ${session.role}:${session.name}`;
  getElement("cease").hidden = session.role !== "operator";
}

async function handleNavigation() {
  try {
    if (getElement("navigation").hidden || location.hash.startsWith(LOGIN_PREFIX)) {
      POLLERS_BY_VIEW.forEach((poller) => poller.stopPolling());
      await loadSession();
    }
    showView(location.hash === "#settlement" ? "settlement" : "control-room");
  } catch (error) {
    showLogin(describeError(error));
  }
}

getElement("logout").onclick = () =>
  sendRequest("/logout", { method: "POST" }).then(
    () => location.reload(),
    (error) => alert(`The logout failed: ${describeError(error)}`),
  );
addEventListener("loginrequired", (event) => showLogin(/** @type {ErrorEvent} */ (event).message));
addEventListener("hashchange", handleNavigation);
handleNavigation();

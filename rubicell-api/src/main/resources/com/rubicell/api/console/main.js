/** Logs in, and shows the view that the URL fragment names. */

import { describeError, fetchJson, logIn, sendRequest, setShownIdentity } from "./api.js";
import { controlRoomView } from "./control-room.js";
import { getElement, showAlarms } from "./dom.js";
import { getRoute } from "./route.js";
import { settlementView } from "./settlement.js";

const LOGIN_PREFIX = "#login=";
const LOGOUT_TIMEOUT_MILLIS = 5000;

/** Holds the fragment that needed a login, because a login link replaces it or opens a new tab. */
const RETURN_ROUTE_KEY = "return-route";

const VIEWS_BY_ID = new Map([
  ["control-room", controlRoomView],
  ["settlement", settlementView],
]);

/** @param {string} viewId */
function showView(viewId) {
  // A dialog belongs to the route in which it was opened.
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
  if (getElement(viewId).hidden) {
    VIEWS_BY_ID.forEach((view) => view.stopPolling());
    showAlarms([]);
  }
  for (const element of document.querySelectorAll("main")) {
    element.hidden = element.id !== viewId;
  }
  const navigation = getElement("navigation");
  navigation.hidden = viewId === "login";
  for (const link of navigation.querySelectorAll("a")) {
    link.ariaCurrent = link.hash.startsWith(`#${viewId}`) ? "page" : null;
    if (link.ariaCurrent) {
      link.hash = location.hash;
    }
  }
  VIEWS_BY_ID.get(viewId)?.showRoute();
}

/** @param {string} reason */
function showLogin(reason) {
  if (VIEWS_BY_ID.has(getRoute().view)) {
    localStorage.setItem(RETURN_ROUTE_KEY, location.hash);
  }
  getElement("login-reason").textContent = `Not logged in: ${reason}.`;
  showView("login");
}

async function loadSession() {
  setShownIdentity("");
  if (location.hash.startsWith(LOGIN_PREFIX)) {
    const token = location.hash.slice(LOGIN_PREFIX.length);
    history.replaceState(null, "", "/");
    await logIn(token).catch(
      // A used link leaves a live session as it is.
      (error) => fetchJson("/session").catch(() => Promise.reject(error)),
    );
    history.replaceState(null, "", `/${localStorage.getItem(RETURN_ROUTE_KEY) ?? ""}`);
    localStorage.removeItem(RETURN_ROUTE_KEY);
  }
  /** @type {{role: string, name: string, cluster_id: string}} */
  const session = await fetchJson("/session");
  getElement("identity").textContent = `${session.cluster_id} · ${session.role}:${session.name}`;
  setShownIdentity(`${session.role}:${session.name}`);
  getElement("cease").hidden = session.role !== "operator";
}

async function handleNavigation() {
  try {
    if (getElement("navigation").hidden || location.hash.startsWith(LOGIN_PREFIX)) {
      VIEWS_BY_ID.forEach((view) => view.stopPolling());
      await loadSession();
    }
    if (!VIEWS_BY_ID.has(getRoute().view)) {
      history.replaceState(null, "", "#control-room");
    }
    showView(getRoute().view);
  } catch (error) {
    showLogin(describeError(error));
  }
}

getElement("logout").onclick = () =>
  sendRequest("/logout", {
    method: "POST",
    signal: AbortSignal.timeout(LOGOUT_TIMEOUT_MILLIS),
  }).then(
    () => location.replace("/"),
    (error) => alert(`The logout failed: ${describeError(error)}`),
  );
new ResizeObserver(([{ contentRect }]) =>
  document.documentElement.style.setProperty("--banners-height", `${contentRect.height}px`),
).observe(getElement("banners"));
addEventListener("loginrequired", (event) => showLogin(/** @type {ErrorEvent} */ (event).message));
addEventListener("identitychanged", () => {
  getElement("navigation").hidden = true;
  handleNavigation();
});
addEventListener("hashchange", handleNavigation);
handleNavigation();

/** The URL fragment, such as `#control-room?region=north`, is the only store of what is shown. */

/** Returns the name of the view, which may be empty, and its parameters. */
export function getRoute() {
  const [view, query] = location.hash.slice(1).split("?", 2);
  return { view, parameters: new URLSearchParams(query) };
}

/** @param {string} name @returns {string} empty if the parameter is absent */
export function getParameter(name) {
  return getRoute().parameters.get(name) ?? "";
}

/** @param {string} name */
export function getIntegerParameter(name) {
  return /^\d{1,15}$/.test(getParameter(name)) ? Number(getParameter(name)) : undefined;
}

/**
 * Adds a history entry for the current view with `changes` applied. An empty value removes one.
 * @param {Record<string, string | number>} changes
 */
export function setParameters(changes) {
  location.hash = formatRoute(changes);
}

/**
 * As `setParameters`, for what the page already shows: it adds no history entry and raises no event.
 * @param {Record<string, string | number>} changes
 */
export function replaceParameters(changes) {
  history.replaceState(null, "", `#${formatRoute(changes)}`);
}

/** @param {Record<string, string | number>} changes */
function formatRoute(changes) {
  const { view, parameters } = getRoute();
  for (const [name, value] of Object.entries(changes)) {
    if (value === "") {
      parameters.delete(name);
    } else {
      parameters.set(name, String(value));
    }
  }
  return parameters.size > 0 ? `${view}?${parameters}` : view;
}

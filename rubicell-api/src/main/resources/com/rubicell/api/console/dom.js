/** Element constructors. Strings become text nodes, so no data is ever parsed as HTML. */

import { createDownloadUrl } from "./api.js";

/** @typedef {Node | string} Content */

const FOCUSABLE_SELECTOR = "a, button, input, select";

/** Long enough to aim at an element and click it. */
const INTERACTION_TIMEOUT_MILLIS = 5000;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Content[]} children
 */
export function createElement(tag, properties, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties).append(...children);
  return element;
}

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new TypeError(`#${id} is not an ${type.name}`);
  }
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/** @param {string} className @param {Content[]} children */
export function createSpan(className, ...children) {
  return createElement("span", { className }, ...children);
}

/** @param {string} text @param {() => void} onclick */
export function createLinkButton(text, onclick) {
  return createElement("button", { className: "link", onclick }, text);
}

/** @param {string} text @param {string} path @param {string} fileName */
export function createDownloadLink(text, path, fileName) {
  const href = createDownloadUrl(path);
  return createElement("a", { className: "button", href, download: fileName }, text);
}

/** @param {string} text @param {boolean} isWarning */
export function createWarningBadge(text, isWarning) {
  return createSpan(isWarning ? "badge warning" : "muted", text);
}

/** @param {string} label @param {string} value @param {string} note */
export function createMetric(label, value, note, className = "") {
  return createElement(
    "div",
    { className: "metric" },
    createSpan("muted", label),
    createElement("strong", { className }, value),
    createSpan("muted", note),
  );
}

/** @param {[className: string, count: number][]} segments @param {number} totalCount */
export function createBar(segments, totalCount) {
  const parts = segments.map(([className, count]) => {
    const part = createSpan(className);
    part.style.width = `${(100 * count) / Math.max(1, totalCount)}%`;
    return part;
  });
  return createSpan("bar", ...parts);
}

/**
 * Replaces only the children that differ, so that a refresh interrupts no click, focus or
 * selection. Equal nodes must have equivalent event handlers.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  const previousChildren = [...parent.children];
  previousChildren.slice(children.length).forEach((child) => child.remove());
  children.forEach((child, index) => {
    const previous = previousChildren.at(index);
    if (previous === undefined) {
      parent.append(child);
    } else if (child instanceof HTMLTableRowElement) {
      updateChildren(previous, [...child.children]);
    } else if (!previous.isEqualNode(child)) {
      replaceElement(previous, child);
    }
  });
}

/** Moves the focus to the corresponding control. @param {Element} previous @param {Element} next */
function replaceElement(previous, next) {
  /** @param {Element} root */
  const listControls = (root) => [root, ...root.querySelectorAll(FOCUSABLE_SELECTOR)];
  const focusIndex = listControls(previous).findIndex(
    (control) => control === document.activeElement,
  );
  previous.replaceWith(next);
  const control = listControls(next)[focusIndex];
  if (control instanceof HTMLElement) {
    control.focus({ preventScroll: true });
  }
}

/**
 * Returns a test of whether the user is aiming within `element`, so that its content must not move.
 * @param {HTMLElement} element
 */
export function trackInteraction(element) {
  let lastEventMillis = -Infinity;
  element.onpointermove = element.onkeyup = () => (lastEventMillis = performance.now());
  element.onpointerleave = () => (lastEventMillis = -Infinity);
  return () => performance.now() - lastEventMillis < INTERACTION_TIMEOUT_MILLIS;
}

/**
 * Replaces the banners that stay at the top of the window.
 * @param {string[]} errors
 * @param {string[]} warnings
 */
export function showAlarms(errors, warnings = []) {
  updateChildren(
    getElement("alarms"),
    [...errors, ...warnings].map((text, index) => {
      const banner = createElement("p", { className: "alert" }, text);
      banner.dataset.severity = index < errors.length ? "error" : "warning";
      return banner;
    }),
  );
}

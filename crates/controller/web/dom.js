// Builds and updates elements. Strings only ever become text nodes or attribute values.

import { formatState } from "./format.js";

/** @typedef {Node | string | false | null} Child */
/** @typedef {Record<string, string | number | null>} Attributes */

const SVG_TAGS = new Set(["svg", "path", "circle", "polyline", "polygon"]);

/**
 * Leaves out null attributes, and children that are false or null.
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== null) element.setAttribute(name, String(value));
  }
  element.append(...children.filter((child) => child !== false && child !== null));
  return element;
}

/**
 * Makes the content of the element `id` equal to `children`.
 * @param {string} id
 * @param {Child[]} children
 */
export function updateContent(id, children) {
  const target = getElement(id, HTMLElement);
  const focusedUrl = target.querySelector("a:focus")?.getAttribute("href");
  patchChildren(target, createElement("div", {}, ...children));
  // Rows are reused by index, so after a reordering the focused link can lead to another volume.
  const focusedLink = target.querySelector("a:focus");
  if (focusedUrl && focusedLink?.getAttribute("href") !== focusedUrl) {
    if (focusedLink instanceof HTMLElement) focusedLink.blur();
    const links = [...target.querySelectorAll("a")];
    links.find((link) => link.getAttribute("href") === focusedUrl)?.focus({ preventScroll: true });
  }
}

/**
 * Reuses existing nodes, so that a refresh keeps the focus, the selection and a click in progress.
 * @param {Element} target
 * @param {Element} source
 */
function patchChildren(target, source) {
  const [existing, expected] = [[...target.childNodes], [...source.childNodes]];
  existing.slice(expected.length).forEach((node) => node.remove());
  expected.forEach((node, index) => {
    const old = existing[index];
    if (!old) {
      target.append(node);
    } else if (old instanceof Element && node instanceof Element && old.tagName === node.tagName) {
      for (const name of old.getAttributeNames()) {
        if (!node.hasAttribute(name)) old.removeAttribute(name);
      }
      for (const { name, value } of node.attributes) {
        if (old.getAttribute(name) !== value) old.setAttribute(name, value);
      }
      // After a click, the attribute no longer determines the state.
      if (old instanceof HTMLInputElement) old.checked = node.hasAttribute("checked");
      patchChildren(old, node);
    } else if (!old.isEqualNode(node)) {
      old.replaceWith(node);
    }
  });
}

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`#${id} is not an ${type.name}`);
  return element;
}

/**
 * @param {string} state selects the color
 * @param {string} [text]
 */
export function createBadge(state, text = formatState(state)) {
  return createElement("span", { class: "badge", "data-state": state }, text);
}

/**
 * Shows the parts of `message` that are between backticks as code.
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {string} message
 */
export function createMessage(tag, attributes, message) {
  const parts = message.split(/`([^`]+)`/);
  const children = parts.map((part, index) => (index % 2 ? createElement("code", {}, part) : part));
  return createElement(tag, attributes, ...children);
}

/** @param {string} message */
export function createNotice(message) {
  return createMessage("p", { class: "notice" }, message);
}

/**
 * Returns a notice that reports no fault.
 * @param {string} message
 */
export function createAdvisory(message) {
  return createMessage("p", { class: "notice advisory" }, message);
}

/** @param {string} text */
export function createMutedText(text) {
  return createElement("span", { class: "muted" }, text);
}

/**
 * @param {string[]} header
 * @param {Child[][]} rows
 */
export function createTable(header, rows) {
  /** @type {(tag: string, cells: Child[]) => Element} */
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", header)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}

/**
 * @param {string} state selects the color
 * @param {number} value
 * @param {number} max
 */
export function createProgressBar(state, value, max) {
  return createElement("progress", { "data-state": state, value, max: Math.max(max, 1) });
}

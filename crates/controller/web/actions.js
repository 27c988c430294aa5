// The progress and the results of changes that the page has requested.

import { createElement, createMessage, getElement } from "./dom.js";
import { getSelected } from "./selection.js";

/**
 * Shows `progress` until `action` has ended, and then its result or error.
 * @param {string} progress
 * @param {() => Promise<string>} action
 */
export async function runAction(progress, action) {
  const list = getElement(getSelected("volume") ? "volume-actions" : "actions", HTMLElement);
  const message = createElement("p", { class: "muted" }, progress);
  /** @param {Event} event */
  const confirmUnload = (event) => event.preventDefault();
  list.replaceChildren(...list.querySelectorAll(".muted"), message);
  window.addEventListener("beforeunload", confirmUnload);
  message.replaceWith(
    await action().then(
      (result) => createElement("p", {}, result),
      (error) => createMessage("p", { class: "notice" }, error.message),
    ),
  );
  window.removeEventListener("beforeunload", confirmUnload);
}

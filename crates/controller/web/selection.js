// The filters and the open volume. They are in the URL's fragment, so that a view can be linked to.

/** @typedef {"node" | "gateway" | "label" | "volume" | "limit" | "search" | "needs_attention"} SelectionKey */

/** @param {SelectionKey} key */
export function getSelected(key) {
  return new URLSearchParams(location.hash.slice(1)).get(key) ?? "";
}

/**
 * Returns the present fragment with `key` changed. An empty `value` clears it.
 * @param {SelectionKey} key
 * @param {string} value
 */
export function buildFragment(key, value) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (value) parameters.set(key, value);
  else parameters.delete(key);
  return `#${parameters}`;
}

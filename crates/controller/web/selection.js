// The filters and the open volume. They are in the URL's fragment, so that a view can be linked to.

import { VolumeClient } from "./api.js";

/** @typedef {"node" | "gateway" | "label" | "volume" | "limit" | "search" | "needs_attention"} SelectionKey */

/** @param {SelectionKey} key */
export function getSelected(key) {
  return new URLSearchParams(location.hash.slice(1)).get(key) ?? "";
}

let openVolume = new VolumeClient("");

/** Returns the same client for as long as the fragment has one volume's name. */
export function getOpenVolume() {
  const name = getSelected("volume");
  if (openVolume.name !== name) openVolume = new VolumeClient(name);
  return openVolume;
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

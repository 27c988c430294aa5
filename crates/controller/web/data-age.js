// The age of the data on display. Old data must never pass for the cluster's present state.

import { getElement } from "./dom.js";
import { formatSeconds } from "./format.js";

const STALE_AGE_MILLIS = 3000;
const UPDATE_INTERVAL_MILLIS = 250;

/**
 * Shows the age of the element `contentId` in `labelId`, and marks both once it is stale.
 * Returns a function that sets the data's `performance.now()` time, or null if there is no data.
 * @param {string} labelId
 * @param {string} contentId
 */
export function trackDataAge(labelId, contentId) {
  const [label, content] = [getElement(labelId, HTMLElement), getElement(contentId, HTMLElement)];
  /** @type {number | null} */
  let dataTimeMillis = null;
  const updateLabel = () => {
    const ageMillis = dataTimeMillis === null ? 0 : performance.now() - dataTimeMillis;
    const isStale = ageMillis > STALE_AGE_MILLIS;
    label.hidden = dataTimeMillis === null;
    label.dataset.state = isStale ? "stale" : "";
    label.textContent = `${isStale ? "stale: " : ""}updated ${formatSeconds(ageMillis / 1000)} ago`;
    content.classList.toggle("stale", isStale);
  };
  setInterval(updateLabel, UPDATE_INTERVAL_MILLIS);
  return (/** @type {number | null} */ timeMillis) => {
    dataTimeMillis = timeMillis;
    updateLabel();
  };
}

// The page's entry point: sign-in, and the loops that refresh each part of the page.

import { UnauthorizedError, fetchJson, hasToken, setToken } from "./api.js";
import { createElement, createNotice, getElement, updateContent } from "./dom.js";
import { renderOverview } from "./overview.js";
import { renderRackMap } from "./rack-map.js";
import { buildFragment, getSelected } from "./selection.js";
import { loadVolumeDetail } from "./volume-detail.js";
import { fetchVolumes, renderVolumeTable } from "./volume-table.js";

const DASHBOARD_INTERVAL_MILLIS = 1000;
/** Longer, because the controller asks the volume's nodes for their lineages. */
const DETAIL_INTERVAL_MILLIS = 3000;

const dashboard = getElement("dashboard", HTMLElement);
const dialog = getElement("volume-dialog", HTMLDialogElement);
const errorNotice = getElement("error", HTMLElement);
const searchInput = getElement("search", HTMLInputElement);
const signInForm = getElement("sign-in", HTMLFormElement);
const signOutButton = getElement("sign-out", HTMLButtonElement);
const tokenInput = getElement("token", HTMLInputElement);

/**
 * Returns a function that runs `load` now, and again `intervalMillis` after each completion while
 * the page is visible and signed in. Calling it again discards the outcome of a `load` in progress.
 * @template T
 * @param {number} intervalMillis
 * @param {() => Promise<T>} load
 * @param {(value: T) => void} showValue
 * @param {(error: Error) => void} showError
 */
function createRefreshLoop(intervalMillis, load, showValue, showError) {
  let latestRunIndex = 0;
  return async () => {
    const runIndex = ++latestRunIndex;
    const isCurrent = () => runIndex === latestRunIndex && hasToken();
    while (isCurrent() && !document.hidden) {
      try {
        const value = await load();
        if (isCurrent()) showValue(value);
      } catch (error) {
        if (isCurrent()) showError(/** @type {Error} */ (error));
      }
      await new Promise((resolve) => setTimeout(resolve, intervalMillis));
    }
  };
}

/** @param {string} message An empty message hides the notice. */
function setErrorMessage(message) {
  errorNotice.textContent = message;
  errorNotice.hidden = !message;
  dashboard.classList.toggle("stale", Boolean(message));
}

/** @param {[ClusterStatus, NodeStatus[], VolumeStatus[]]} responses */
function showDashboard([cluster, nodes, volumes]) {
  const node = getSelected("node");
  const clearLink = createElement("a", { href: buildFragment("node", "") }, "show all");
  updateContent("controller", [`elected controller: ${cluster.elected_controller ?? "none"}`]);
  updateContent("warnings", cluster.warnings.map(createNotice));
  updateContent("overview", renderOverview(cluster));
  updateContent("rack-map", renderRackMap(nodes));
  updateContent("node-filter", node ? [`on ${node}: `, clearLink] : []);
  updateContent("volume-table", renderVolumeTable(volumes));
  setErrorMessage("");
  dashboard.hidden = false;
}

const refreshDashboard = createRefreshLoop(
  DASHBOARD_INTERVAL_MILLIS,
  () =>
    Promise.all([fetchJson("cluster"), fetchJson("nodes"), fetchVolumes(searchInput.value.trim())]),
  showDashboard,
  (error) => {
    if (error instanceof UnauthorizedError) changeToken(null);
    setErrorMessage(error.message);
  },
);

const refreshDetail = createRefreshLoop(
  DETAIL_INTERVAL_MILLIS,
  async () => (dialog.open ? loadVolumeDetail(getSelected("volume")) : []),
  (children) => updateContent("volume-detail", children),
  (error) => updateContent("volume-detail", [createNotice(error.message)]),
);

/** Brings the page in line with the token and the URL's fragment. */
function refreshPage() {
  const volume = getSelected("volume");
  signInForm.hidden = hasToken();
  signOutButton.hidden = !hasToken();
  if (!hasToken()) {
    dashboard.hidden = true;
    updateContent("controller", []);
    tokenInput.focus();
  }
  updateContent("volume-name", [volume]);
  updateContent("volume-detail", ["Loading…"]);
  if (volume && hasToken()) dialog.showModal();
  else dialog.close();
  void refreshDashboard();
  void refreshDetail();
}

/** @param {string | null} token */
function changeToken(token) {
  setToken(token);
  tokenInput.value = "";
  setErrorMessage("");
  refreshPage();
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  changeToken(tokenInput.value.trim());
});
signOutButton.addEventListener("click", () => changeToken(null));
searchInput.addEventListener("input", refreshDashboard);
dialog.addEventListener("close", () => {
  if (hasToken() && getSelected("volume") && !dialog.open)
    location.hash = buildFragment("volume", "");
});
window.addEventListener("hashchange", refreshPage);
document.addEventListener("visibilitychange", refreshPage);
refreshPage();

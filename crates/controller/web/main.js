// The page's entry point: sign-in, and the loops that refresh each part of the page.

import { UnauthorizedError, fetchJson, hasToken, setToken } from "./api.js";
import { installBackupActions } from "./backups.js";
import { trackDataAge } from "./data-age.js";
import { createAdvisory, createElement, createNotice, getElement, updateContent } from "./dom.js";
import {
  installNodeActions,
  renderDaemonTable,
  renderSelectedNodes,
  setDaemons,
} from "./machines.js";
import { describeFormat, renderAwaitedMachines, renderOverview } from "./overview.js";
import { renderRackMap } from "./rack-map.js";
import { buildFragment, getOpenVolume, getSelected } from "./selection.js";
import { clearCheckedVolumes, installSnapshotActions } from "./snapshots.js";
import {
  loadVolumeEvents,
  loadVolumeLineage,
  loadVolumeStatus,
  loadVolumeTraffic,
} from "./volume-detail.js";
import { describeTotal, fetchVolumes, renderVolumeTable } from "./volume-table.js";

const STATUS_INTERVAL_MILLIS = 1000;
/** Longer, because the controller asks the volume's nodes for their lineages. */
const HISTORY_INTERVAL_MILLIS = 2000;
/** Longer still, because each gateway then writes a report to etcd. */
const LOAD_INTERVAL_MILLIS = 4000;

const attentionInput = getElement("needs-attention", HTMLInputElement);
const dashboard = getElement("dashboard", HTMLElement);
const dialog = getElement("volume-dialog", HTMLDialogElement);
const errorNotice = getElement("error", HTMLElement);
/** Each has the id of its key in the fragment. */
const filterInputs = /** @type {const} */ (["search", "label"]).map((key) => ({
  key,
  input: getElement(key, HTMLInputElement),
}));
const signInForm = getElement("sign-in", HTMLFormElement);
const signOutButton = getElement("sign-out", HTMLButtonElement);
const tokenInput = getElement("token", HTMLInputElement);
const setDashboardTime = trackDataAge("data-age", "dashboard");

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
}

/**
 * @param {"node" | "gateway"} key
 * @param {string} relation
 */
function showFilter(key, relation) {
  const name = getSelected(key);
  const clearLink = createElement("a", { href: buildFragment(key, "") }, "show all");
  updateContent(`${key}-filter`, name ? [`${relation} ${name}: `, clearLink] : []);
}

/** @param {[ClusterStatus, NodeStatus[], VolumePage | Error]} responses */
function showDashboard([cluster, nodes, volumes]) {
  updateContent("controller", [
    `elected controller: ${cluster.elected_controller ?? "none"}, ${describeFormat(cluster.upgrade)}`,
  ]);
  const faults = cluster.warnings.filter((warning) => !cluster.advisories.includes(warning));
  updateContent("warnings", [
    ...faults.map(createNotice),
    ...cluster.advisories.map(createAdvisory),
  ]);
  setDaemons(cluster.daemons);
  updateContent("awaited", renderAwaitedMachines(cluster.awaited));
  updateContent("overview", renderOverview(cluster));
  updateContent("rack-map", renderRackMap(nodes));
  updateContent("daemon-table", renderDaemonTable(cluster));
  updateContent("selected-nodes", renderSelectedNodes(nodes));
  showFilter("node", "on");
  showFilter("gateway", "attached to");
  const hasFailed = volumes instanceof Error;
  updateContent(
    "volume-table",
    hasFailed ? [createNotice(volumes.message)] : renderVolumeTable(volumes),
  );
  updateContent("volume-total", hasFailed ? [] : [describeTotal(volumes)]);
  setDashboardTime(performance.now());
  setErrorMessage("");
  dashboard.hidden = false;
}

const refreshDashboard = createRefreshLoop(
  STATUS_INTERVAL_MILLIS,
  // A refused filter must not hide the controls that clear it.
  () =>
    Promise.all([fetchJson("cluster"), fetchJson("nodes"), fetchVolumes().catch((error) => error)]),
  showDashboard,
  (error) => {
    if (error instanceof UnauthorizedError) changeToken(null);
    setErrorMessage(error.message);
  },
);

/**
 * Returns a function that reloads the element `id` of the volume's dialog. Each has its own loop,
 * so that a silent node delays only the lineage.
 * @param {string} id
 * @param {number} intervalMillis
 * @param {(volume: import("./api.js").VolumeClient) => Promise<import("./dom.js").Child[]>} load
 * @param {string} [ageLabelId]
 */
function createVolumeSection(id, intervalMillis, load, ageLabelId) {
  const setDataTime = ageLabelId ? trackDataAge(ageLabelId, id) : null;
  /** @type {(children: import("./dom.js").Child[], timeMillis: number | null) => void} */
  const showContent = (children, timeMillis) => {
    updateContent(id, children);
    setDataTime?.(timeMillis);
  };
  const refreshSection = createRefreshLoop(
    intervalMillis,
    async () => (dialog.open ? load(getOpenVolume()) : []),
    (children) => showContent(children, performance.now()),
    (error) => showContent([createNotice(error.message)], null),
  );
  return () => {
    showContent(["Loading…"], null);
    void refreshSection();
  };
}

const volumeSections = [
  createVolumeSection("volume-status", STATUS_INTERVAL_MILLIS, loadVolumeStatus, "volume-age"),
  createVolumeSection("volume-load", LOAD_INTERVAL_MILLIS, loadVolumeTraffic),
  createVolumeSection("volume-lineage", HISTORY_INTERVAL_MILLIS, loadVolumeLineage, "lineage-age"),
  createVolumeSection("volume-events", HISTORY_INTERVAL_MILLIS, loadVolumeEvents),
];

/** Brings the page in line with the token and the URL's fragment. */
function refreshPage() {
  const volume = getOpenVolume().name;
  signInForm.hidden = hasToken();
  signOutButton.hidden = !hasToken();
  if (!hasToken()) {
    dashboard.hidden = true;
    updateContent("controller", []);
    setDashboardTime(null);
    tokenInput.focus();
  }
  updateContent("volume-name", [volume]);
  for (const { key, input } of filterInputs) input.value = getSelected(key);
  attentionInput.checked = Boolean(getSelected("needs_attention"));
  if (volume && hasToken()) dialog.showModal();
  else dialog.close();
  void refreshDashboard();
  volumeSections.forEach((reloadSection) => reloadSection());
}

/** @param {string | null} token */
function changeToken(token) {
  setToken(token);
  tokenInput.value = "";
  clearCheckedVolumes();
  setErrorMessage("");
  refreshPage();
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  changeToken(tokenInput.value.trim());
});
signOutButton.addEventListener("click", () => changeToken(null));
for (const { key, input } of filterInputs) {
  input.addEventListener("input", () => {
    // A history entry for each keystroke would make the Back button useless.
    history.replaceState(null, "", buildFragment(key, input.value.trim()));
    void refreshDashboard();
  });
}
attentionInput.addEventListener("change", () => {
  location.hash = buildFragment("needs_attention", attentionInput.checked ? "true" : "");
});
dialog.addEventListener("close", () => {
  if (hasToken() && getSelected("volume") && !dialog.open)
    location.hash = buildFragment("volume", "");
});
window.addEventListener("hashchange", refreshPage);
document.addEventListener("visibilitychange", refreshPage);
installBackupActions();
installNodeActions();
installSnapshotActions();
refreshPage();

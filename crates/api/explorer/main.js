// Renders the view that the URL fragment names, at each navigation and each second.

/** @import { Genesis, Page_Handover, StatusDocument, PeerStatus } from "openapi-schema" */
/** @import { Content } from "./components.js" */
/** @typedef {Pick<import("openapi-schema").EpochDescriptor, "first_checkpoint" | "parameters" | "validators">} Epoch */
/**
 * `epoch` is the last of `epochs`.
 * @typedef {{ genesis: Genesis, epochs: Epoch[], epoch: Epoch, status: StatusDocument, peers: PeerStatus[] }} Network
 */

import { ApiError, fetchJson } from "./api.js";
import { createBadge, createBlock, createElement, createErrorMessage } from "./components.js";
import * as details from "./details.js";
import { formatTime } from "./format.js";
import { renderAlerts, renderIdentity, resetAlerts } from "./health.js";
import { renderMarket } from "./lifecycle.js";
import { renderOverview } from "./overview.js";
import { handleListForms } from "./paging.js";
import { renderRecords } from "./records.js";
import { buildSearchFragment, isIdentifier, parseRoute } from "./route.js";
import { isRefreshPaused, trackPointer, updateChildren } from "./update.js";

const POLL_INTERVAL_MS = 1000;
const SITE_TITLE = document.title;

/** @type {Record<string, (network: Network, ...identifiers: number[]) => Promise<Content[]>>} */
const VIEWS = {
  provider: details.renderProvider,
  customer: details.renderCustomer,
  slot: details.renderSlot,
  challenge: details.renderChallenge,
  period: details.renderPeriod,
  checkpoint: details.renderCheckpoint,
};

const [main, identityArea, alertArea] = ["main", "#identity", "#alert"].map(
  (selector) => /** @type {Element} */ (document.querySelector(selector)),
);
/** @type {Network | undefined} */
let lastNetwork;
/** @type {string | undefined} the route's path at the last navigation */
let currentPath;
/** Only the latest refresh may update the page, so a late response cannot replace a newer view. */
let refreshCount = 0;
/** Whether the last navigation has yet to be rendered. */
let isNavigating = false;
/** When the figures on the page were fetched, or 0 while it has none. */
let lastUpdateTimeMs = 0;
let pollTimer = 0;

/**
 * @param {Genesis} genesis
 * @param {StatusDocument} status
 * @returns {Promise<Epoch[]>} those up to the one of `status`
 */
async function fetchEpochs(genesis, status) {
  const handoverCount = status.protocol?.epoch ?? 0;
  if (lastNetwork?.epochs.length === handoverCount + 1) return lastNetwork.epochs;
  const validators = genesis.validators.map((entry, id) => ({ id, entry }));
  const epochs = [{ first_checkpoint: 0, parameters: genesis.parameters, validators }];
  while (epochs.length <= handoverCount) {
    /** @type {Page_Handover} */
    const { items } = await fetchJson(`handovers?cursor=${epochs.length - 1}`);
    if (items.length === 0) break;
    epochs.push(...items.map((handover) => handover.next_epoch));
  }
  return epochs.slice(0, handoverCount + 1);
}

async function fetchNetwork() {
  /** @type {[StatusDocument, PeerStatus[]]} */
  const [status, peers] = await Promise.all([fetchJson("status"), fetchJson("validators")]);
  if (lastNetwork && lastNetwork.status.chain_id !== status.chain_id) location.reload();
  const genesis = lastNetwork?.genesis ?? (await fetchJson("genesis"));
  const epochs = await fetchEpochs(genesis, status);
  lastNetwork = { genesis, epochs, epoch: epochs[epochs.length - 1], status, peers };
  return lastNetwork;
}

/** @param {Network} network */
async function renderRoute(network) {
  const { view, identifiers } = parseRoute();
  if (view === "") return renderOverview(network);
  if (view === "market" && identifiers.length === 0) {
    const content = await renderMarket().catch((error) => [createErrorMessage(error)]);
    return [createElement("h1", {}, "market keys"), ...content];
  }
  if (view === "records" && identifiers.length === 0) {
    return [createElement("h1", {}, "market records"), ...(await renderRecords())];
  }
  if (!Object.hasOwn(VIEWS, view) || identifiers.length > (view === "slot" ? 2 : 1)) {
    return [createBlock("message bad", "the explorer has no page at this URL")];
  }
  if (identifiers.length === 0 || !identifiers.every(isIdentifier)) {
    const text = "an identifier is a whole number of at most 15 digits, such as 42 or 1,500";
    return [createBlock("message bad", text)];
  }
  const subject = `${view} ${Number(identifiers[0])}`;
  const content = await VIEWS[view](network, ...identifiers.map(Number)).catch((error) => [
    error instanceof ApiError && error.code === "invalid_parameter"
      ? createBlock("message bad", `${subject} does not exist: the identifier is out of range`)
      : createErrorMessage(error),
  ]);
  return [createElement("h1", {}, subject), ...content];
}

/**
 * @param {Network} network
 * @param {Content[]} content
 */
function showView(network, content) {
  if (isRefreshPaused() && !isNavigating) return;
  updateChildren(identityArea, [renderIdentity(network)]);
  updateChildren(alertArea, renderAlerts(network));
  updateChildren(main, [createBlock("view", ...content)]);
  main.removeAttribute("data-outdated");
  if (isNavigating && history.state) scrollTo(0, history.state.scrollY);
  [isNavigating, lastUpdateTimeMs] = [false, Date.now()];
}

/** @param {unknown} error */
function showFailure(error) {
  resetAlerts();
  const message = createErrorMessage(error);
  if (lastUpdateTimeMs)
    message.append(`. The figures below are from ${formatTime(lastUpdateTimeMs)}`);
  message.append(". Retrying each second.");
  updateChildren(identityArea, [createBadge("bad", "unreachable")]);
  updateChildren(alertArea, [message]);
  main.setAttribute("data-outdated", "");
}

async function refreshPage() {
  const refreshIndex = ++refreshCount;
  clearTimeout(pollTimer);
  try {
    const network = await fetchNetwork();
    const content = await renderRoute(network);
    if (refreshIndex === refreshCount) showView(network, content);
  } catch (error) {
    if (refreshIndex === refreshCount) showFailure(error);
  }
  if (refreshIndex === refreshCount && !document.hidden) {
    pollTimer = window.setTimeout(refreshPage, POLL_INTERVAL_MS);
  }
}

function handleNavigation() {
  const { path, view, identifiers } = parseRoute();
  if (path !== currentPath) {
    main.replaceChildren(createBlock("empty", "Loading"));
    lastUpdateTimeMs = 0;
  }
  currentPath = path;
  // A focused row would otherwise stay in the table of another page.
  /** @type {HTMLElement | null} */ (main.querySelector("td :focus"))?.blur();
  document.title = view === "" ? SITE_TITLE : `${view} ${identifiers[0] ?? ""} · ${SITE_TITLE}`;
  isNavigating = true;
  refreshPage();
}

/** The browser would restore the position before the view has its content. */
function saveScrollPosition() {
  if (!isNavigating) history.replaceState({ scrollY }, "");
}

document.forms[0].addEventListener("submit", (event) => {
  event.preventDefault();
  const fields = new FormData(document.forms[0]);
  location.hash = buildSearchFragment(String(fields.get("kind")), String(fields.get("identifier")));
});
addEventListener("click", ({ target }) => {
  saveScrollPosition();
  if (target instanceof HTMLButtonElement && target.value) location.hash = target.value;
});
addEventListener("scrollend", saveScrollPosition);
addEventListener("hashchange", handleNavigation);
document.addEventListener("visibilitychange", () => document.hidden || refreshPage());
history.scrollRestoration = "manual";
trackPointer();
handleListForms(main);
handleNavigation();

// Routes the URL fragment to a view, and polls the validator's status.

/** @import { Genesis, NodeStatus } from "openapi-schema" */
/** @import { Content } from "./components.js" */
/** @typedef {{ genesis: Genesis, status: NodeStatus }} Network */

import { fetchJson } from "./api.js";
import {
  createBadge,
  createBlock,
  createElement,
  createErrorMessage,
  updateContent,
} from "./components.js";
import * as details from "./details.js";
import { formatName, formatNumber } from "./format.js";
import { createOverview } from "./overview.js";

const POLL_INTERVAL_MS = 1000;

/** @type {Record<string, (network: Network, ...identifiers: number[]) => Promise<Content[]>>} */
const VIEWS = {
  provider: details.renderProvider,
  slot: details.renderSlot,
  challenge: details.renderChallenge,
  period: details.renderPeriod,
  checkpoint: details.renderCheckpoint,
};

const [main, identityArea, alertArea] = ["main", "#identity", "#alert"].map(
  (selector) => /** @type {Element} */ (document.querySelector(selector)),
);
const overview = createOverview();
/** @type {Network | undefined} */
let lastNetwork;

async function fetchNetwork() {
  /** @type {NodeStatus} */
  const status = await fetchJson("status");
  if (lastNetwork && lastNetwork.status.chain_id !== status.chain_id) location.reload();
  lastNetwork = { genesis: lastNetwork?.genesis ?? (await fetchJson("genesis")), status };
  return lastNetwork;
}

function parseRoute() {
  const [view = "", ...identifiers] = location.hash.slice("#/".length).split("/");
  return { view, identifiers };
}

async function showRoute() {
  const { view, identifiers } = parseRoute();
  // Each navigation has its own container, so a late response cannot replace a newer view.
  const container = createBlock("view");
  main.replaceChildren(container);
  if (view === "") {
    container.append(...overview.elements);
  } else if (Object.hasOwn(VIEWS, view) && /^\d{1,15}(\/\d{1,15})?$/.test(identifiers.join("/"))) {
    container.append(createElement("h1", {}, `${view} ${identifiers[0]}`));
    const content = fetchNetwork().then((network) =>
      VIEWS[view](network, ...identifiers.map(Number)),
    );
    container.append(...(await content.catch((error) => [createErrorMessage(error)])));
  } else {
    container.append(
      createBlock(
        "message bad",
        "an identifier is a whole number of at most 15 digits, such as 42",
      ),
    );
  }
}

/** @param {Network} network */
function renderIdentity({ genesis, status: { validator, consensus } }) {
  const backfillCount = consensus.backfill_checkpoint_count;
  return createBlock(
    "identity",
    `${genesis.name} · ${genesis.validators[validator].name}`,
    createBadge(consensus.phase === "ready" ? "good" : "warning", formatName(consensus.phase)),
    backfillCount > 0
      ? createBadge("warning", `backfilling ${formatNumber(backfillCount)} checkpoints`)
      : "",
    genesis.parameters.signatures === "simulated"
      ? createBadge("warning", "simulated signatures")
      : "",
  );
}

async function refreshPage() {
  try {
    const network = await fetchNetwork();
    alertArea.replaceChildren();
    updateContent(identityArea, renderIdentity(network));
    if (parseRoute().view === "") await overview.refreshPanels(network);
  } catch (error) {
    updateContent(identityArea, createBadge("bad", "unreachable"));
    updateContent(alertArea, createErrorMessage(error));
  }
}

document.forms[0].addEventListener("submit", (event) => {
  event.preventDefault();
  const fields = new FormData(document.forms[0]);
  const identifier = String(fields.get("identifier")).replace(/[\s,]/g, "");
  history.pushState(null, "", `#/${fields.get("kind")}/${encodeURIComponent(identifier)}`);
  showRoute();
});
addEventListener("hashchange", () => Promise.all([showRoute(), refreshPage()]));

showRoute();
for (;;) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}

// The live overview of the network.

/** @import { CertifiedCheckpoint, NodeStatus, Page_CheckpointInfo, Page_ProgressSample, Page_Slash, PeerStatus } from "openapi-schema" */
/** @import { ProgressSample } from "./chart.js" */
/** @import { Tone } from "./components.js" */
/** @import { Network } from "./main.js" */

import { fetchJson, fetchOptionalJson } from "./api.js";
import { drawProofChart } from "./chart.js";
import {
  SLASH_COLUMNS,
  createBadge,
  createBlock,
  createErrorMessage,
  createLink,
  createPanel,
  createProgressBar,
  createStatistic,
  createTable,
  updateContent,
} from "./components.js";
import {
  formatDuration,
  formatNumber,
  formatPercentage,
  formatSignedStake,
  formatTime,
  sumStake,
} from "./format.js";

const RECENT_ROW_COUNT = 8;
const RECENT_PERIOD_COUNT = 5;
/** A connected validator whose latest block is more than this many rounds old is lagging. */
const MAX_LAG_ROUNDS = 10;

/** @type {ProgressSample[]} the open period and the one before it */
let samples = [];

/** Returns the elements of the overview and the function that refreshes them. */
export function createOverview() {
  const panels = [
    renderStatistics,
    renderChart,
    renderValidators,
    renderPeriods,
    renderCertificates,
    renderSlashes,
  ].map((render) => ({ render, container: createBlock("scroll") }));
  const [statistics, chart, validators, periods, certificates, slashes] = panels.map(
    (panel) => panel.container,
  );
  validators.classList.add("limited");
  const legend = createBlock(
    "legend",
    createBlock("counted", "counted"),
    createBlock("owed", "owed"),
  );
  const elements = [
    statistics,
    createPanel("Proofs received", legend, chart),
    createBlock(
      "columns",
      createPanel("Validators", validators),
      createPanel("Certified periods", periods),
      createPanel("Latest certificates", certificates),
      createPanel("Latest slashes", slashes),
    ),
  ];

  /** @param {Network} network */
  async function refreshPanels(network) {
    const refreshes = panels.map(async ({ render, container }) =>
      updateContent(container, await render(network, container).catch(createErrorMessage)),
    );
    await Promise.all(refreshes);
  }
  return { elements, refreshPanels };
}

/** @param {Network} network */
async function renderStatistics({ genesis, status }) {
  const { consensus, ledger } = status;
  const periodRounds = genesis.parameters.period_rounds;
  return createBlock(
    "statistics",
    createStatistic(
      "Round",
      formatNumber(consensus.round),
      `commit ${formatNumber(consensus.commit_index)}`,
      `certified checkpoint ${formatNumber(status.certified_checkpoint_index)}`,
    ),
    createStatistic(
      `Period ${ledger.period} closes in about`,
      formatDuration(status.deadline_estimated_in_ms),
      createProgressBar(consensus.round + periodRounds - ledger.deadline_round, periodRounds),
      `at round ${formatNumber(ledger.deadline_round)}`,
    ),
    createStatistic(
      "Proofs counted",
      formatNumber(ledger.proved_count),
      createProgressBar(ledger.proved_count, ledger.owed_count),
      `${formatPercentage(ledger.proved_count, ledger.owed_count)} of ${formatNumber(ledger.owed_count)} owed`,
    ),
    createStatistic(
      "Challenges",
      formatNumber(ledger.challenge_count),
      "since genesis",
      `${formatNumber(ledger.challenge_count - ledger.closed_challenge_count)} before their deadline`,
    ),
    createStatistic(
      "Slashes",
      formatNumber(ledger.slash_count),
      "since genesis",
      `${formatNumber(ledger.provider_count)} providers registered`,
    ),
  );
}

/**
 * @param {Network} network
 * @param {Element} container
 */
async function renderChart({ status }, container) {
  const knownSamples = samples;
  const cursor = (knownSamples.at(-1)?.commit_time_ms ?? 0) + 1;
  /** @type {Page_ProgressSample} */
  const page = await fetchJson(`progress?cursor=${cursor}&limit=10000`);
  samples = knownSamples
    .concat(page.items)
    .filter((sample) => sample.period + 1 >= status.ledger.period);
  return drawProofChart(samples, Math.max(container.clientWidth, 280));
}

/** @param {Network} network */
async function renderValidators({ genesis, status }) {
  /** @type {PeerStatus[]} */
  const peers = await fetchJson("validators");
  const totalStake = sumStake(genesis);
  const healthyStake = sumStake(
    genesis,
    (index) => judgeHealth(peers[index], status)[0] === "good",
  );
  const summary = createBlock(
    "summary",
    createProgressBar(healthyStake, totalStake),
    `${formatPercentage(healthyStake, totalStake)} of stake is healthy; a quorum is more than 2/3`,
  );
  const table = createTable(
    peers.map((peer) => ({ ...peer, ...genesis.validators[peer.validator] })),
    {
      Index: (peer) => String(peer.validator),
      Name: (peer) => peer.name,
      Stake: (peer) => `${formatNumber(peer.stake)} (${formatPercentage(peer.stake, totalStake)})`,
      Round: (peer) => formatNumber(peer.round),
      Health: (peer) => createBadge(...judgeHealth(peer, status)),
    },
  );
  return createBlock("validators", summary, table);
}

/**
 * @param {PeerStatus} peer
 * @param {NodeStatus} status
 * @returns {[Tone, string]}
 */
function judgeHealth(peer, status) {
  if (peer.has_equivocated) return ["bad", "equivocated"];
  if (!peer.is_connected && peer.validator !== status.validator) return ["bad", "disconnected"];
  return peer.round + MAX_LAG_ROUNDS < status.consensus.round
    ? ["warning", "lagging"]
    : ["good", "healthy"];
}

/** @param {Network} network */
async function renderPeriods({ genesis, status: { ledger } }) {
  const requests = Array.from({ length: Math.min(ledger.period, RECENT_PERIOD_COUNT) }, (_, age) =>
    fetchOptionalJson(`periods/${ledger.period - 1 - age}/certificate`, "not_certified"),
  );
  /** @type {(CertifiedCheckpoint | null)[]} */
  const closings = await Promise.all(requests);
  return createTable(
    closings.filter((closing) => closing !== null),
    {
      Period: ({ checkpoint }) => createLink("period", checkpoint.closed_period?.period),
      Closed: ({ checkpoint }) => formatTime(checkpoint.commit_time_ms),
      Slots: ({ checkpoint }) => formatNumber(checkpoint.closed_period?.slot_count ?? 0),
      "Signed stake": ({ certificate }) => formatSignedStake(genesis, certificate),
      "Missing proofs": ({ checkpoint }) =>
        checkpoint.closed_period?.is_void
          ? createBadge("neutral", "void")
          : renderMissCount(checkpoint.missing_proof_count),
    },
  );
}

/** @param {Network} network */
async function renderCertificates({ genesis, status }) {
  /** @type {Page_CheckpointInfo} */
  const page = await fetchLastPage("checkpoints", status.certified_checkpoint_index + 1);
  return createTable(page.items.reverse(), {
    Checkpoint: ({ checkpoint }) => createLink("checkpoint", checkpoint.index),
    Time: ({ checkpoint }) => formatTime(checkpoint.commit_time_ms),
    Round: ({ checkpoint }) => formatNumber(checkpoint.round),
    Lag: ({ checkpoint, timing }) =>
      timing ? `${timing.certified_round - checkpoint.round} rounds` : "–",
    "Signed stake": ({ certificate }) =>
      certificate ? formatSignedStake(genesis, certificate) : "via successor",
    Misses: ({ checkpoint }) =>
      renderMissCount(checkpoint.missing_proof_count + checkpoint.missed_challenge_count),
  });
}

async function renderSlashes() {
  /** @type {CertifiedCheckpoint | null} */
  const latest = await fetchOptionalJson("certificates/latest", "not_certified");
  /** @type {Page_Slash} */
  const page = await fetchLastPage("slashes", latest?.checkpoint.slash_count ?? 0);
  return createTable(page.items.reverse(), SLASH_COLUMNS);
}

/**
 * @param {string} path
 * @param {number} endCursor one past the last identifier
 */
function fetchLastPage(path, endCursor) {
  return fetchJson(
    `${path}?cursor=${Math.max(0, endCursor - RECENT_ROW_COUNT)}&limit=${RECENT_ROW_COUNT}`,
  );
}

/** @param {number} count */
function renderMissCount(count) {
  return count === 0 ? "0" : createBadge("bad", formatNumber(count));
}

// The live overview of the network.

/** @import { CertifiedCheckpoint, Page_CheckpointInfo, Page_ProgressSample, Page_Slash, PeriodSummary } from "openapi-schema" */
/** @import { ProgressSample } from "./chart.js" */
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
} from "./components.js";
import {
  formatDuration,
  formatNumber,
  formatPercentage,
  formatSignedStake,
  formatTime,
  sumStake,
} from "./format.js";
import { rankValidators, renderQueueDelay, renderUnknownDeadline } from "./health.js";
import { renderUpgrade } from "./upgrade.js";

const RECENT_ROW_COUNT = 8;
const RECENT_PERIOD_COUNT = 5;
/** The page's gutters and the panel's padding, in pixels. */
const CHART_INSET = 74;
const [MIN_CHART_WIDTH, MAX_CHART_WIDTH] = [240, 1198];

/** @type {ProgressSample[]} the open period and the one before it */
let samples = [];

/** @param {Network} network */
export async function renderOverview(network) {
  const [chart, periods, certificates, slashes] = await Promise.all(
    [renderChart, renderPeriods, renderCertificates, renderSlashes].map((render) =>
      render(network).catch(createErrorMessage),
    ),
  );
  const legend = createBlock(
    "legend",
    createBlock("counted", "counted"),
    createBlock("owed", "owed"),
  );
  return [
    renderStatistics(network),
    ...renderUpgrade(network),
    createPanel("Proofs received", legend, chart),
    createBlock(
      "columns",
      createPanel("Validators", renderValidators(network)),
      createPanel("Certified periods", periods),
      createPanel("Latest certificates", certificates),
      createPanel("Latest slashes", slashes),
    ),
  ];
}

const UNLIMITED_GRACE_ROUNDS = 2 ** 48;

/** @param {Network} network */
function renderCountdown({ genesis, status }) {
  const { consensus, ledger } = status;
  if (ledger.grace_end_round) {
    return createStatistic(
      `Period ${ledger.period} closes`,
      "after the grace",
      ledger.grace_end_round >= UNLIMITED_GRACE_ROUNDS
        ? "that follows a restart, until the market ends it"
        : `that follows a restart, until round ${formatNumber(ledger.grace_end_round)} at most`,
    );
  }
  const periodRounds = genesis.parameters.period_rounds;
  const postponement = ledger.postponed_rounds
    ? `, postponed by ${formatNumber(ledger.postponed_rounds)}`
    : "";
  return createStatistic(
    `Period ${ledger.period} closes in about`,
    formatDuration(status.deadline_estimated_in_ms),
    createProgressBar(consensus.round + periodRounds - ledger.deadline_round, periodRounds),
    `at round ${formatNumber(ledger.deadline_round)}${postponement}`,
  );
}

/** @param {Network} network */
function renderStatistics(network) {
  const { status } = network;
  const { consensus, ledger } = status;
  return createBlock(
    "statistics",
    createStatistic(
      "Round",
      formatNumber(consensus.round),
      `commit ${formatNumber(consensus.commit_index)}`,
      `certified checkpoint ${formatNumber(status.certified_checkpoint_index)}`,
    ),
    consensus.phase === "ready" ? renderCountdown(network) : renderUnknownDeadline(network),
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
      ...(status.overloaded_item_count
        ? [`${formatNumber(status.overloaded_item_count)} items refused here as overloaded`]
        : []),
    ),
    createStatistic(
      "Slashes",
      formatNumber(ledger.slash_count),
      "since genesis",
      `${formatNumber(ledger.provider_count)} providers registered`,
    ),
  );
}

/** @param {Network} network */
async function renderChart({ status }) {
  const knownSamples = samples;
  const cursor = (knownSamples.at(-1)?.commit_time_ms ?? 0) + 1;
  /** @type {Page_ProgressSample} */
  const page = await fetchJson(`progress?cursor=${cursor}&limit=10000`);
  samples = knownSamples
    .concat(page.items)
    .filter((sample) => sample.period + 1 >= status.ledger.period);
  const width = Math.min(document.body.clientWidth - CHART_INSET, MAX_CHART_WIDTH);
  return drawProofChart(samples, Math.max(width, MIN_CHART_WIDTH));
}

/** @param {Network} network */
function renderValidators(network) {
  const validators = rankValidators(network);
  const totalStake = sumStake(network.epoch);
  const expectedHealth = network.status.consensus.phase === "isolated" ? "waiting" : "healthy";
  const availableStake = validators.reduce(
    (sum, { health, stake }) => sum + (health === expectedHealth ? stake : 0),
    0,
  );
  const summary = createBlock(
    "summary",
    createProgressBar(availableStake, totalStake),
    `${formatPercentage(availableStake, totalStake)} of stake is ${expectedHealth}; a quorum is more than 2/3`,
  );
  const table = createTable(validators, {
    ID: (peer) => String(peer.validator),
    Name: (peer) => peer.name,
    Stake: (peer) => `${formatNumber(peer.stake)} (${formatPercentage(peer.stake, totalStake)})`,
    Round: (peer) => formatNumber(peer.round),
    Queue: ({ validator, queue_delay }) =>
      renderQueueDelay(
        validator === network.status.validator ? network.status.consensus.queue_delay : queue_delay,
      ),
    Health: (peer) => createBadge(peer.tone, peer.health),
  });
  table.classList.add("limited");
  return createBlock("validators", summary, table);
}

/**
 * @param {number} period
 * @returns {Promise<(CertifiedCheckpoint & { summary: PeriodSummary }) | null>}
 */
async function fetchClosing(period) {
  const certified = await fetchOptionalJson(`periods/${period}/certificate`, "not_certified");
  return certified && { ...certified, summary: await fetchJson(`periods/${period}`) };
}

/** @param {Network} network */
async function renderPeriods({ epochs, status: { ledger } }) {
  const requests = Array.from({ length: Math.min(ledger.period, RECENT_PERIOD_COUNT) }, (_, age) =>
    fetchClosing(ledger.period - 1 - age),
  );
  const closings = await Promise.all(requests);
  return createTable(
    closings.filter((closing) => closing !== null),
    {
      Period: ({ checkpoint }) => createLink("period", checkpoint.closed_period?.period),
      Closed: ({ checkpoint }) => formatTime(checkpoint.commit_time_ms),
      "Owed proofs": ({ summary: { owed_count } }) =>
        owed_count == null ? "–" : formatNumber(owed_count),
      "Signed stake": ({ certificate }) => formatSignedStake(epochs, certificate),
      "Missing proofs": ({ checkpoint }) =>
        checkpoint.closed_period?.is_void
          ? createBadge("neutral", "void")
          : renderMissCount(checkpoint.missing_proof_count),
    },
  );
}

/** @param {Network} network */
async function renderCertificates({ epochs, status }) {
  const cursor = Math.max(0, status.certified_checkpoint_index + 1 - RECENT_ROW_COUNT);
  /** @type {Page_CheckpointInfo} */
  const page = await fetchJson(`checkpoints?cursor=${cursor}&limit=${RECENT_ROW_COUNT}`);
  return createTable(page.items.reverse(), {
    Checkpoint: ({ checkpoint }) => createLink("checkpoint", checkpoint.index),
    Time: ({ checkpoint }) => formatTime(checkpoint.commit_time_ms),
    Round: ({ checkpoint }) => formatNumber(checkpoint.round),
    Lag: ({ checkpoint, timing }) =>
      timing ? `${timing.certified_round - checkpoint.round} rounds` : "–",
    "Signed stake": ({ certificate }) =>
      certificate ? formatSignedStake(epochs, certificate) : "via successor",
    Misses: ({ checkpoint }) =>
      renderMissCount(checkpoint.missing_proof_count + checkpoint.missed_challenge_count),
  });
}

async function renderSlashes() {
  /** @type {Page_Slash} */
  const page = await fetchJson(`slashes?order=descending&limit=${RECENT_ROW_COUNT}`);
  return createTable(page.items, SLASH_COLUMNS);
}

/** @param {number} count */
function renderMissCount(count) {
  return count === 0 ? "0" : createBadge("bad", formatNumber(count));
}

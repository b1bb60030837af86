// The views that a search leads to.

/** @import { CertifiedCheckpoint, ChallengeInfo, Explanation, ProviderAccount, SlotInfo } from "openapi-schema" */
/** @import { Columns } from "./components.js" */
/** @import { Network } from "./main.js" */

import { fetchJson, fetchOptionalJson } from "./api.js";
import {
  SLASH_COLUMNS,
  createBadge,
  createBlock,
  createCode,
  createDownloadLink,
  createElement,
  createErrorMessage,
  createFieldList,
  createLink,
  createPagedPanel,
  createPanel,
  createProgressBar,
  createStatistic,
  createVerdictLink,
} from "./components.js";
import {
  formatDateTime,
  formatDuration,
  formatNumber,
  formatSignedStake,
  hasSigned,
} from "./format.js";

const VERDICTS_PER_PAGE = 3;

/** @type {Columns<SlotInfo>} */
const SLOT_COLUMNS = {
  Slot: (info) => createLink("slot", info.slot),
  Bytes: (info) => formatNumber(info.content.size_bytes),
  Proof: renderProofState,
};

/** @type {Columns<ChallengeInfo>} */
const CHALLENGE_COLUMNS = {
  Challenge: (info) => createLink("challenge", info.challenge),
  Slot: (info) => createLink("slot", info.slot),
  Deadline: formatChallengeDeadline,
};

/**
 * @param {Network} network
 * @param {number} provider
 */
export async function renderProvider({ status }, provider) {
  /** @type {ProviderAccount} */
  const account = await fetchJson(`providers/${provider}`);
  const [slashes, slots, challenges] = await Promise.all([
    createPagedPanel("Slashes", `slashes?provider=${provider}&`, SLASH_COLUMNS),
    createPagedPanel(
      `Slots owed in period ${account.period}`,
      `providers/${provider}/slots?`,
      SLOT_COLUMNS,
    ),
    createPagedPanel("Open challenges", `providers/${provider}/challenges?`, CHALLENGE_COLUMNS),
  ]);
  const statistics = createBlock(
    "statistics",
    createStatistic("Collateral", formatNumber(account.collateral)),
    createStatistic(
      "Proofs counted",
      `${formatNumber(account.proved_count)} of ${formatNumber(account.owed_count)}`,
      createProgressBar(account.proved_count, account.owed_count),
    ),
    createStatistic(
      "Earliest deadline",
      `in ${formatDuration(status.deadline_earliest_in_ms)}`,
      `as of round ${formatNumber(status.consensus.round)}`,
    ),
    createStatistic("Responses due", formatNumber(account.open_challenge_count)),
  );
  return [
    createBlock("note", "Public key ", createCode(account.public_key)),
    statistics,
    slashes,
    createBlock("columns", slots, challenges),
  ];
}

/**
 * @param {Network} _network
 * @param {number} slot
 * @param {number} lastPeriod the newest period whose verdict is shown
 */
export async function renderSlot(_network, slot, lastPeriod = Infinity) {
  /** @type {SlotInfo} */
  const info = await fetchJson(`slots/${slot}`);
  const newestPeriod = Math.min(lastPeriod, info.period - 1);
  const verdicts = Array.from(
    { length: Math.min(newestPeriod + 1, VERDICTS_PER_PAGE) },
    async (_, age) => {
      const period = newestPeriod - age;
      const path = `periods/${period}/slots/${slot}`;
      const content = fetchExplanation(path).then((explanation) =>
        renderVerdict(path, explanation),
      );
      return createPanel(`Verdict for period ${period}`, await content.catch(createErrorMessage));
    },
  );
  const fields = createFieldList({
    [`Proof in period ${info.period}`]: renderProofState(info),
    Provider: createLink("provider", info.provider),
    "Provider in the next period": createLink("provider", info.next_provider),
    Bytes: formatNumber(info.content.size_bytes),
    Commitment: createCode(info.content.commitment),
  });
  const olderPeriod = newestPeriod - VERDICTS_PER_PAGE;
  return [
    createPanel("State", fields),
    ...(await Promise.all(verdicts)),
    olderPeriod < 0 ? "" : createVerdictLink(slot, olderPeriod, "Earlier periods"),
  ];
}

/**
 * @param {Network} network
 * @param {number} challenge
 */
export async function renderChallenge({ status }, challenge) {
  const path = `challenges/${challenge}`;
  const isCommitted = challenge < status.ledger.challenge_count;
  /** @type {ChallengeInfo | null} the ledger drops a challenge soon after its deadline */
  const info = await (isCommitted ? fetchOptionalJson(path, "not_found") : fetchJson(path));
  const verdict = createPanel("Verdict", renderVerdict(path, await fetchExplanation(path)));
  if (!info) return [verdict];
  const fields = createFieldList({
    Response: info.is_answered
      ? createBadge("good", "counted")
      : createBadge("warning", "not counted"),
    Slot: createLink("slot", info.slot),
    Provider: createLink("provider", info.provider),
    Period: String(info.period),
    Deadline: formatChallengeDeadline(info),
    Seed: createCode(info.seed),
  });
  return [verdict, createPanel("State", fields)];
}

/**
 * @param {Network} network
 * @param {number} period
 */
export async function renderPeriod(network, period) {
  const certificate = await renderCertificate(network, `periods/${period}/certificate`);
  /** @type {Columns<number>} */
  const columns = {
    Slot: (slot) => createLink("slot", slot),
    Verdict: (slot) => createVerdictLink(slot, period, "explanation"),
  };
  return [
    certificate,
    await createPagedPanel("Missing proofs", `periods/${period}/missing?`, columns),
  ];
}

/**
 * @param {Network} network
 * @param {number} index
 */
export async function renderCheckpoint(network, index) {
  return [await renderCertificate(network, `certificates/${index}`)];
}

/**
 * @param {Network} network
 * @param {string} path
 */
async function renderCertificate({ genesis }, path) {
  /** @type {CertifiedCheckpoint} */
  const { checkpoint, certificate } = await fetchJson(path);
  const signers = genesis.validators.filter((_, index) => hasSigned(certificate, index));
  const closed = checkpoint.closed_period;
  const closedChallengeCount = checkpoint.closed_challenge_end - checkpoint.closed_challenge_start;
  const fields = createFieldList({
    Checkpoint: `${checkpoint.index}, at round ${formatNumber(checkpoint.round)}`,
    "Commit time": formatDateTime(checkpoint.commit_time_ms),
    "Closed period": createLink(
      "period",
      closed?.period,
      `${closed?.period}${closed?.is_void ? " (void)" : ""}`,
    ),
    "Missing proofs": closed
      ? `${formatNumber(checkpoint.missing_proof_count)} of ${formatNumber(closed.slot_count)} slots`
      : "–",
    "Missed challenges": `${formatNumber(checkpoint.missed_challenge_count)} of ${formatNumber(closedChallengeCount)}`,
    "Missing root": createCode(checkpoint.missing_root),
    "Signed checkpoint": createLink("checkpoint", certificate.index),
    "Signed digest": createCode(certificate.digest),
    "Signed stake": formatSignedStake(genesis, certificate),
    Signers: signers.map((signer) => signer.name).join(", "),
    "Aggregate signature": createCode(certificate.signature),
  });
  return createPanel(
    "Certificate",
    fields,
    createBlock("actions", createDownloadLink(path, "Download certificate")),
  );
}

/**
 * @param {string} path of an obligation
 * @returns {Promise<Explanation | null>}
 */
function fetchExplanation(path) {
  return fetchOptionalJson(`${path}/explanation`, "not_certified");
}

/**
 * @param {string} path of an obligation
 * @param {Explanation | null} explanation
 */
function renderVerdict(path, explanation) {
  if (!explanation) {
    return createBlock(
      "verdict",
      createBadge("neutral", "not certified yet"),
      createElement("p", {}, "The verdict is certified a few rounds after the deadline."),
    );
  }
  const { index } = explanation.proof.certified.checkpoint;
  return createBlock(
    "verdict",
    explanation.verdict === "missing"
      ? createBadge("bad", "missing")
      : createBadge("good", "not missing"),
    ...explanation.sentences.map((sentence) => createElement("p", {}, sentence)),
    createBlock(
      "actions",
      createDownloadLink(`${path}/verdict`, "Download evidence"),
      createLink("checkpoint", index, `Checkpoint ${index}`),
    ),
  );
}

/** @param {SlotInfo} info */
function renderProofState(info) {
  if (info.provider == null) return createBadge("neutral", "not owed");
  return info.is_proved ? createBadge("good", "counted") : createBadge("warning", "due");
}

/** @param {ChallengeInfo} info */
function formatChallengeDeadline({ deadline_round, earliest_deadline_round }) {
  return deadline_round == null
    ? `round ${formatNumber(earliest_deadline_round)} or later`
    : `round ${formatNumber(deadline_round)}`;
}

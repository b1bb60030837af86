// The views that a search leads to.

/** @import { CertifiedCheckpoint, ChallengeInfo, ClosedChallenge, CustomerAccount, Explanation, Offer, PeriodSummary, ProviderAccount, Refund, Slash, SlotHistoryEntry, SlotInfo } from "openapi-schema" */
/** @import { Columns } from "./components.js" */
/** @import { Network } from "./main.js" */
/** @typedef {SlotInfo & { slash: Slash | null }} SlotState a slot with its slash in the open period */
/** @typedef {Explanation & { refund?: Refund }} RefundedExplanation */

import { ApiError, fetchJson, fetchOptionalJson } from "./api.js";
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
  createPanel,
  createProgressBar,
  createStatistic,
  createVerdictLink,
} from "./components.js";
import {
  findSigningEpoch,
  formatDateTime,
  formatDuration,
  formatNumber,
  formatSignedStake,
  hasSigned,
} from "./format.js";
import { renderUnknownDeadline } from "./health.js";
import {
  renderMaintenance,
  renderNotice,
  renderPublicKey,
  renderReleases,
  renderWithdrawals,
} from "./lifecycle.js";
import { renderPagedPanel } from "./paging.js";
import { fetchRefund, fetchSlotChanges, renderEvents } from "./records.js";
import { renderSlashTotal } from "./slash-total.js";

const VERDICTS_PER_PAGE = 3;

/** @type {Columns<SlotState>} */
const SLOT_COLUMNS = {
  Slot: (info) => createLink("slot", info.slot),
  Bytes: (info) => formatNumber(info.content.size_bytes),
  Proof: renderProofState,
};

/** @type {Columns<SlotHistoryEntry & { slot: number }>} */
const HISTORY_COLUMNS = {
  Period: ({ slot, period }) => createVerdictLink(slot, period, String(period)),
  Verdict: (entry) => renderVerdictBadge(entry),
  Closed: (entry) => formatDateTime(entry.time_ms),
  Slashed: ({ slash }) => (slash ? formatNumber(slash.amount) : "–"),
  Provider: ({ provider }) => (provider == null ? "–" : createLink("provider", provider)),
  Customer: ({ customer }) => (customer == null ? "–" : createLink("customer", customer)),
};

/** @type {Columns<Slash & { is_eviction: boolean, is_refunded: boolean }>} */
const PROVIDER_SLASH_COLUMNS = {
  ...SLASH_COLUMNS,
  Slot: ({ slot, is_eviction }) =>
    is_eviction
      ? createElement("span", {}, createLink("slot", slot), " ", createBadge("bad", "evicted"))
      : createLink("slot", slot),
  Amount: ({ amount, is_refunded }) =>
    is_refunded
      ? createElement("span", {}, formatNumber(amount), " ", createBadge("good", "refunded"))
      : formatNumber(amount),
};

/** @type {Columns<ClosedChallenge>} */
const CLOSED_CHALLENGE_COLUMNS = {
  Challenge: (entry) => createLink("challenge", entry.challenge),
  Slot: (entry) => createLink("slot", entry.slot),
  Customer: ({ customer }) => (customer == null ? "–" : createLink("customer", customer)),
  Verdict: (entry) => renderVerdictBadge(entry),
  Closed: (entry) => formatDateTime(entry.time_ms),
};

/** @type {Columns<ChallengeInfo>} */
const CHALLENGE_COLUMNS = {
  Challenge: (info) => createLink("challenge", info.challenge),
  Slot: (info) => createLink("slot", info.slot),
  Answers: (info) => formatNumber(info.opening?.challenge_count ?? 1),
  Deadline: formatChallengeDeadline,
};

/** @type {Columns<Offer>} */
const OFFER_COLUMNS = {
  Slot: (offer) => createLink("slot", offer.slot),
  Bytes: (offer) => formatNumber(offer.content.size_bytes),
  Acceptance: renderOfferState,
};

/**
 * @param {Network} network
 * @param {number} provider
 */
export async function renderProvider(network, provider) {
  const { status } = network;
  /** @type {ProviderAccount} */
  const account = await fetchJson(`providers/${provider}`);
  const [total, releases, offers, slashes, slots, challenges, events] = await Promise.all([
    renderSlashTotal(network, provider),
    renderReleases(account),
    account.offer_count
      ? renderPagedPanel({
          name: "offers",
          title: "Offers",
          path: `offers?provider=${provider}&`,
          columns: OFFER_COLUMNS,
          rowCount: account.offer_count,
        })
      : "",
    renderPagedPanel({
      name: "slashes",
      title: "Slashes",
      path: `slashes?provider=${provider}&order=descending&`,
      columns: PROVIDER_SLASH_COLUMNS,
      fetchRow: async (/** @type {Slash} */ slash) => ({
        ...slash,
        is_eviction: await hasCausedEviction(slash),
        is_refunded: (await fetchRefund(slash)) !== undefined,
      }),
    }),
    renderPagedPanel({
      name: "slots",
      title: `Slots owed in period ${account.period}`,
      path: `providers/${provider}/slots?`,
      columns: SLOT_COLUMNS,
      fetchRow: fetchSlotState,
      rowCount: account.owed_count,
    }),
    renderPagedPanel({
      name: "challenges",
      title: "Open challenges",
      path: `providers/${provider}/challenges?`,
      columns: CHALLENGE_COLUMNS,
      rowCount: account.open_challenge_count,
    }),
    renderEvents(`provider=${provider}&`),
  ]);
  const countdown = createStatistic(
    "Earliest proof deadline",
    `in ${formatDuration(status.deadline_earliest_in_ms)}`,
    `as of round ${formatNumber(status.consensus.round)}`,
  );
  const statistics = createBlock(
    "statistics",
    createStatistic(
      "Collateral",
      formatNumber(account.collateral),
      renderCollateralWarning(network, account),
      account.pending_deposit
        ? `${formatNumber(account.pending_deposit)} deposited, and added when period ${account.period + 1} opens`
        : "",
      account.debt
        ? createBadge("bad", `debt of ${formatNumber(account.debt)}, which covers no slot`)
        : "",
    ),
    total,
    renderWithdrawals(account),
    createStatistic(
      "Proofs counted",
      `${formatNumber(account.proved_count)} of ${formatNumber(account.owed_count)}`,
      createProgressBar(account.proved_count, account.owed_count),
    ),
    status.consensus.phase === "ready" ? countdown : renderUnknownDeadline(network),
    createStatistic("Responses due", formatNumber(account.open_challenge_count)),
  );
  return [
    renderPublicKey(account.public_key, account.lifecycle?.rotated_key?.key_index),
    renderMaintenance(network, account),
    account.owed_count === 0
      ? createBlock("message neutral", `This provider holds no slot in period ${account.period}.`)
      : "",
    statistics,
    releases,
    offers,
    slashes,
    createBlock("columns", slots, challenges),
    events,
  ];
}

/**
 * Returns whether the slot of `slash` was evicted at the end of its period.
 * @param {Slash} slash
 */
async function hasCausedEviction({ slot, period }) {
  const changes = await fetchSlotChanges(
    slot,
    `first_period=${period + 1}&last_period=${period + 1}&`,
  );
  return changes.some(({ reason }) => reason === "evicted");
}

/**
 * @param {Network} network
 * @param {string} filter a query parameter
 */
function renderOpenChallenges(network, filter) {
  /** @type {Columns<ChallengeInfo>} */
  const columns = {
    Challenge: CHALLENGE_COLUMNS.Challenge,
    Slot: CHALLENGE_COLUMNS.Slot,
    Provider: (info) => createLink("provider", info.provider),
    Response: (info) => renderResponseState(network, info),
    Deadline: formatChallengeDeadline,
  };
  const path = `open-challenges?${filter}&`;
  return renderPagedPanel({ name: "open", title: "Open challenges", path, columns });
}

/** @param {string} filter a query parameter */
function renderClosedChallenges(filter) {
  return renderPagedPanel({
    name: "challenges",
    title: "Closed challenges",
    path: `challenges?${filter}&order=descending&`,
    columns: CLOSED_CHALLENGE_COLUMNS,
  });
}

/**
 * @param {Network} network
 * @param {number} customer
 */
export async function renderCustomer(network, customer) {
  /** @type {CustomerAccount} */
  const account = await fetchJson(`customers/${customer}`);
  const nextQuota = account.next_quota?.challenge_quota ?? account.challenge_quota;
  const quota = createStatistic(
    `Challenges left in period ${account.period}`,
    `${formatNumber(account.remaining_count)} of ${formatNumber(account.challenge_quota)}`,
    createProgressBar(account.remaining_count, account.challenge_quota),
    nextQuota === account.challenge_quota ? "" : `${formatNumber(nextQuota)} from the next period`,
  );
  // In the period of its registration, a customer has nothing left although it has filed nothing.
  const isNew = account.remaining_count === 0 && account.filed_count < account.challenge_quota;
  const extentCount = isNew
    ? 0
    : (account.extent_quota ?? 0) - (account.remaining_extent_count ?? 0);
  const filed = createStatistic(
    `Challenges filed in period ${account.period}`,
    formatNumber(account.filed_count + extentCount),
    extentCount > 0 ? `${formatNumber(extentCount)} for extents` : "",
  );
  return [
    renderPublicKey(account.public_key, account.key_index),
    createBlock("statistics", quota, filed),
    await renderOpenChallenges(network, `customer=${customer}`),
    await renderClosedChallenges(`customer=${customer}`),
    await renderEvents(`customer=${customer}&`),
  ];
}

/**
 * @param {Network} network
 * @param {number} slot
 * @param {number} [lastPeriod] the newest period whose verdict is shown
 */
export async function renderSlot(network, slot, lastPeriod) {
  const info = await fetchSlotState(await fetchJson(`slots/${slot}`));
  const newestPeriod =
    lastPeriod === undefined ? info.period - 1 : Math.min(lastPeriod, info.period);
  const verdicts = Array.from({ length: Math.min(newestPeriod + 1, VERDICTS_PER_PAGE) }, (_, age) =>
    renderProofVerdict(slot, newestPeriod - age),
  );
  const fields = createFieldList({
    [`Proof in period ${info.period}`]: renderProofState(info),
    Provider: createLink("provider", info.provider),
    "Provider in the next period": createLink("provider", info.next_provider),
    Customer: createLink("customer", info.customer),
    "Customer in the next period": createLink("customer", info.next_customer),
    Bytes: formatNumber(info.content.size_bytes),
    "Proof scheme": info.proof_scheme ?? "–",
    Commitment: createCode(info.content.commitment),
  });
  const history = renderPagedPanel({
    name: "history",
    title: "History",
    path: `slots/${slot}/history?order=descending&`,
    columns: HISTORY_COLUMNS,
    fetchRow: async (/** @type {SlotHistoryEntry} */ entry) => ({ ...entry, slot }),
  });
  const olderPeriod = newestPeriod - VERDICTS_PER_PAGE;
  return [
    await renderSlashMessage(info),
    await renderOwnershipMessage(info),
    renderNotice(info),
    createPanel("State", fields),
    ...(await Promise.all(verdicts)),
    olderPeriod < 0 ? "" : createVerdictLink(slot, olderPeriod, "Earlier periods"),
    await history,
    await renderOpenChallenges(network, `slot=${slot}`),
    await renderClosedChallenges(`slot=${slot}`),
    await renderEvents(`slot=${slot}&`),
  ];
}

/**
 * @param {number} slot
 * @param {number} period
 */
async function renderProofVerdict(slot, period) {
  const path = `periods/${period}/slots/${slot}`;
  const content = await fetchExplanation(path).then(
    (explanation) => renderVerdict(path, explanation),
    (error) =>
      error instanceof ApiError && error.code === "not_found"
        ? createBlock("message neutral", error.message)
        : createErrorMessage(error),
  );
  return createPanel(`Verdict for period ${period}`, content);
}

/**
 * @param {Network} network
 * @param {number} challenge
 */
export async function renderChallenge(network, challenge) {
  const path = `challenges/${challenge}`;
  const isCommitted = challenge < network.status.ledger.challenge_count;
  /** @type {ChallengeInfo | null} the ledger drops a challenge soon after its deadline */
  const info = await (isCommitted ? fetchOptionalJson(path, "not_found") : fetchJson(path));
  const verdict = createPanel("Verdict", renderVerdict(path, await fetchExplanation(path)));
  if (!info) return [verdict];
  const fields = createFieldList({
    Response: renderResponseState(network, info),
    Slot: createLink("slot", info.slot),
    Provider: createLink("provider", info.provider),
    Period: String(info.period),
    Deadline: formatChallengeDeadline(info),
    "Current round": formatNumber(network.status.consensus.round),
    Seed: info.opening && info.opening.sequence == null ? "not drawn yet" : createCode(info.seed),
    Opening: renderOpening(info),
  });
  return [verdict, createPanel("State", fields)];
}

/**
 * @param {Network} network
 * @param {number} period
 */
export async function renderPeriod(network, period) {
  const certificate = await renderCertificate(network, `periods/${period}/certificate`);
  /** @type {PeriodSummary} */
  const summary = await fetchJson(`periods/${period}`);
  /** @type {Columns<number>} */
  const columns = {
    Slot: (slot) => createLink("slot", slot),
    Verdict: (slot) => createVerdictLink(slot, period, "explanation"),
  };
  return [
    certificate,
    await renderPagedPanel({
      name: "missing",
      title: "Missing proofs",
      path: `periods/${period}/missing?`,
      columns,
      rowCount: summary.missing_count,
    }),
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
async function renderCertificate({ epochs }, path) {
  /** @type {CertifiedCheckpoint} */
  const { checkpoint, certificate } = await fetchJson(path);
  const signers = findSigningEpoch(epochs, certificate).validators.filter((_, index) =>
    hasSigned(certificate, index),
  );
  const closed = checkpoint.closed_period;
  const closedChallengeCount = checkpoint.closed_challenge_end - checkpoint.closed_challenge_start;
  const { identity, restart } = checkpoint.extension ?? {};
  const fields = createFieldList({
    Checkpoint: `${checkpoint.index}, at round ${formatNumber(checkpoint.round)}`,
    Generation: restart
      ? `${restart.incarnation.generation}, which a ${restart.kind} starts here`
      : `${identity?.generation ?? 0}`,
    "Commit time": formatDateTime(checkpoint.commit_time_ms),
    "Closed period": createLink(
      "period",
      closed?.period,
      `${closed?.period}${closed?.is_void ? " (void)" : ""}`,
    ),
    "Missing proofs": closed
      ? formatMissingProofs(await fetchJson(`periods/${closed.period}`))
      : "–",
    "Missed challenges": `${formatNumber(checkpoint.missed_challenge_count)} of the ${formatNumber(closedChallengeCount)} due at this checkpoint`,
    "Missing root": createCode(checkpoint.missing_root),
    "Signed checkpoint": createLink("checkpoint", certificate.index),
    "Signed digest": createCode(certificate.digest),
    "Signed stake": formatSignedStake(epochs, certificate),
    "Signers (first quorum)": signers.map((signer) => signer.entry.name).join(", "),
    "Aggregate signature": createCode(certificate.signature),
  });
  return createPanel(
    "Certificate",
    fields,
    createBlock("actions", createDownloadLink(path, "Download certificate")),
  );
}

/** @param {PeriodSummary} summary */
function formatMissingProofs({ missing_count, owed_count, slot_count }) {
  if (owed_count == null) {
    return `${formatNumber(missing_count)} of ${formatNumber(slot_count)} slots, with or without a provider`;
  }
  const text = `${formatNumber(missing_count)} of ${formatNumber(owed_count)} slots`;
  if (owed_count === slot_count) return text;
  const unowed = createBadge(
    "warning",
    `${formatNumber(slot_count - owed_count)} slots had no provider`,
  );
  return owed_count === 0 ? unowed : createElement("span", {}, text, " ", unowed);
}

/**
 * @param {string} path of an obligation
 * @returns {Promise<RefundedExplanation | null>}
 */
async function fetchExplanation(path) {
  const explanation = await fetchOptionalJson(`${path}/explanation`, "not_certified");
  if (!explanation?.slash) return explanation;
  return { ...explanation, refund: await fetchRefund(explanation.slash) };
}

/** @param {Refund} refund */
function describeRefund({ slash_sequence, period }) {
  return `The market refunded slash ${slash_sequence} in period ${period}.`;
}

/**
 * @param {string} path of an obligation
 * @param {RefundedExplanation | null} explanation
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
    renderVerdictBadge(explanation),
    ...explanation.sentences.map((sentence) => createElement("p", {}, sentence)),
    explanation.refund ? createElement("p", {}, describeRefund(explanation.refund)) : "",
    createBlock(
      "actions",
      createDownloadLink(`${path}/verdict`, "Download evidence"),
      createLink("checkpoint", index, `Checkpoint ${index}`),
      ...createSlashLinks(explanation),
    ),
  );
}

/** @param {Explanation} explanation */
function createSlashLinks({ slash, proof }) {
  if (!slash) return [];
  const { slot, period, provider } = slash;
  const providerLink = createLink("provider", provider, `Provider ${provider}`);
  return "response" in proof.obligation
    ? [providerLink, createVerdictLink(slot, period, `Slot ${slot}`)]
    : [providerLink];
}

/** @param {Pick<Explanation, "verdict"> & Partial<Explanation>} explanation */
function renderVerdictBadge({ verdict, slash, proof }) {
  if (verdict === "missing") return createBadge("bad", "missing");
  if (slash) return createBadge("bad", "slashed for a missed challenge");
  if (verdict === "not_owed") return createBadge("warning", "not owed, not proved");
  if (verdict !== "not_missing") return createBadge("good", verdict);
  if (proof && "response" in proof.obligation) return createBadge("good", "not missing");
  // Protocol version 1 does not distinguish a proved slot from one without a provider.
  const isVoid = proof?.certified.checkpoint.closed_period?.is_void;
  return createBadge("neutral", isVoid ? "void" : "not missing");
}

/**
 * @param {SlotInfo} info
 * @returns {Promise<SlotState>}
 */
async function fetchSlotState(info) {
  const path = `periods/${info.period}/slots/${info.slot}/slash`;
  return { ...info, slash: await fetchOptionalJson(path, "not_certified") };
}

/** @param {SlotState} state */
function renderProofState({ provider, is_proved, slash }) {
  if (provider == null) return createBadge("neutral", "not owed");
  const text = is_proved ? "counted" : "due";
  if (slash) return createBadge("bad", `${text}, slashed`);
  return createBadge(is_proved ? "good" : "warning", text);
}

/**
 * @param {Network} network
 * @param {ProviderAccount} account
 */
function renderCollateralWarning({ epoch }, { collateral, debt, owed_count }) {
  const coveredCount =
    (BigInt(collateral) - BigInt(debt ?? 0)) / BigInt(epoch.parameters.slash_amount);
  if (coveredCount <= 0n) return createBadge("bad", "less than one slash");
  const text = `covers ${formatNumber(Number(coveredCount))} of ${formatNumber(owed_count)} slots`;
  return coveredCount < owed_count ? createBadge("bad", text) : "";
}

/** @param {Offer} offer */
function renderOfferState({ origin, is_accepted }) {
  if (is_accepted) return createBadge("good", "accepted");
  return origin === "market"
    ? createBadge("warning", "pending")
    : createBadge("bad", "released for lack of collateral");
}

/**
 * @param {SlotInfo} info
 * @param {Offer} offer
 */
function renderOfferMessage({ period, next_provider }, { provider, origin, is_accepted }) {
  if (is_accepted) {
    const text = `Provider ${provider} has accepted this slot, and owes it from period ${period + 1}.`;
    return createBlock("message neutral", text);
  }
  const cause =
    origin === "market"
      ? `This slot is offered to provider ${provider}, which has not accepted it.`
      : `This slot was released because provider ${provider} lacks collateral, and is offered to it again.`;
  return next_provider == null
    ? createBlock(
        "message bad",
        `${cause} Without an acceptance, nobody proves its data in period ${period + 1}.`,
      )
    : createBlock("message warning", `${cause} Until then, provider ${next_provider} owes it.`);
}

/** @param {SlotState} state */
async function renderSlashMessage({ slash }) {
  if (!slash) return "";
  const refund = await fetchRefund(slash);
  return createBlock(
    "message bad",
    `Slashed in period ${slash.period}: provider ${slash.provider} lost ${formatNumber(slash.amount)} of its collateral for missing `,
    slash.challenge == null
      ? "the proof"
      : createLink("challenge", slash.challenge, `challenge ${slash.challenge}`),
    refund ? `. ${describeRefund(refund)}` : ".",
  );
}

/** @param {SlotInfo} info */
async function renderOwnershipMessage(info) {
  const { provider, next_provider, period, offer } = info;
  if (offer) return renderOfferMessage(info, offer);
  if (next_provider != null) return "";
  if (provider != null) {
    return createBlock("message warning", `This slot is released when period ${period} closes.`);
  }
  const changes = await fetchSlotChanges(info.slot, "");
  const reason = changes.find((change) => change.previous_provider != null)?.reason;
  const cause = reason === "evicted" ? "evicted for missing proofs" : "released";
  return createBlock(
    "message bad",
    "No provider holds this slot, so nobody proves its data.",
    reason && reason !== "migrated" ? ` It was ${cause}.` : "",
  );
}

/**
 * @param {Network} network
 * @param {ChallengeInfo} info
 */
function renderResponseState({ status }, { challenge, is_answered }) {
  if (is_answered) return createBadge("good", "counted");
  return challenge < status.ledger.closed_challenge_count
    ? createBadge("bad", "missed")
    : createBadge("warning", "due");
}

/** @param {ChallengeInfo} info */
function renderOpening({ opening }) {
  if (!opening || opening.challenge_count === 1) return "only this challenge";
  const label = `${formatNumber(opening.challenge_count)} challenges, from ${opening.first_challenge}`;
  return createLink("challenge", opening.first_challenge, label);
}

/** @param {ChallengeInfo} info */
function formatChallengeDeadline({ deadline_round, earliest_deadline_round }) {
  return deadline_round == null
    ? `round ${formatNumber(earliest_deadline_round)} or later`
    : `round ${formatNumber(deadline_round)}`;
}

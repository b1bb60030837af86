// The health of the committee and of this validator, which every view shows.

/** @import { NodePhase, PeerStatus } from "openapi-schema" */
/** @import { Tone } from "./components.js" */
/** @import { Network } from "./main.js" */

import { createBadge, createBlock, createStatistic } from "./components.js";
import { formatName, formatNumber, formatPercentage, sumStake } from "./format.js";

/** A connected validator whose latest block is more than this many rounds old is lagging. */
const MAX_LAG_ROUNDS = 10;
/** A `queue_delay` counts in this unit. From `SATURATED_QUEUE_DELAY`, a validator is saturated. */
const QUEUE_DELAY_UNIT_MS = 10;
const SATURATED_QUEUE_DELAY = 30;
const MAX_NAMED_VALIDATORS = 8;
/** A validator that has just restarted lacks its peers for about a second, which says nothing about them. */
const QUORUM_ALERT_DELAY_MS = 3000;

/** @type {Map<string, number>} the time since which each condition has held at every refresh */
const conditionStartTimesMs = new Map();

/** @satisfies {Record<string, Tone>} in descending order of severity */
const HEALTH_TONES = /** @type {const} */ ({
  disconnected: "bad",
  unresponsive: "bad",
  equivocated: "bad",
  lagging: "warning",
  "not ready": "warning",
  unconfirmed: "neutral",
  waiting: "neutral",
  healthy: "good",
});

/**
 * Returns the validators with their health: the worst first, then the largest stake.
 * @param {Network} network
 */
export function rankValidators(network) {
  const severities = Object.keys(HEALTH_TONES);
  // Peers that have just returned, or that a restarted validator has yet to hear from, are not at fault.
  const isStalled = confirmCondition(
    "stalled",
    network.status.consensus.phase === "isolated" && isQuorumConnected(network),
  );
  const validators = network.epoch.validators.flatMap(({ id, entry }) => {
    // At a handover, `peers` can be those of the other committee.
    const peer = findPeer(network.peers, id);
    if (!peer) return [];
    const observedHealth = classifyPeer(peer, network, isStalled);
    const isAbsent = observedHealth === "disconnected" || observedHealth === "lagging";
    const isConfirmed = confirmCondition(`absent ${id}`, isAbsent);
    const health = isAbsent && !isConfirmed ? "unconfirmed" : observedHealth;
    return {
      ...peer,
      ...entry,
      observedHealth,
      health,
      tone: HEALTH_TONES[health],
    };
  });
  return validators.sort(
    (left, right) =>
      severities.indexOf(left.health) - severities.indexOf(right.health) ||
      right.stake - left.stake,
  );
}

/**
 * @param {PeerStatus[]} peers
 * @param {number} id
 */
function findPeer(peers, id) {
  return peers.find((peer) => peer.validator === id);
}

/** @param {Network} network */
function isQuorumConnected({ epoch, status, peers }) {
  const connectedStake = sumStake(
    epoch,
    (id) => id === status.validator || findPeer(peers, id)?.is_connected === true,
  );
  return 3 * connectedStake > 2 * sumStake(epoch);
}

/**
 * @param {PeerStatus} peer
 * @param {Network} network
 * @param {boolean} isStalled whether rounds have stopped although a quorum is connected
 * @returns {keyof typeof HEALTH_TONES}
 */
function classifyPeer(peer, { status: { validator, consensus } }, isStalled) {
  const isSelf = peer.validator === validator;
  if (!isSelf && !peer.is_connected) return "disconnected";
  if (isStalled && peer.round < consensus.round) return "unresponsive";
  if (peer.has_equivocated) return "equivocated";
  if (peer.round + MAX_LAG_ROUNDS < consensus.round) return "lagging";
  if (consensus.phase === "isolated") return "waiting";
  return isSelf && consensus.phase !== "ready" ? "not ready" : "healthy";
}

/** @param {Network} network */
export function renderIdentity({ genesis, epoch, status: { validator, consensus, protocol } }) {
  const name = epoch.validators.find(({ id }) => id === validator)?.entry.name ?? "not a member";
  const backfillCount = consensus.backfill_checkpoint_count;
  /** @type {Partial<Record<NodePhase, Tone>>} */
  const phaseTones = { ready: "good", isolated: "bad" };
  return createBlock(
    "identity",
    `${genesis.name} · ${name} · protocol ${protocol?.version}`,
    createBadge(phaseTones[consensus.phase] ?? "warning", formatName(consensus.phase)),
    backfillCount > 0
      ? createBadge("warning", `backfilling ${formatNumber(backfillCount)} checkpoints`)
      : "",
    genesis.parameters.signatures === "simulated"
      ? createBadge("warning", "simulated signatures")
      : "",
  );
}

/** Forgets how long each condition has held, because the validator may be restarting. */
export function resetAlerts() {
  conditionStartTimesMs.clear();
}

/**
 * Records whether the condition `name` holds, and returns whether it has for `QUORUM_ALERT_DELAY_MS`.
 * @param {string} name
 * @param {boolean} isTrue
 */
function confirmCondition(name, isTrue) {
  const startTimeMs = conditionStartTimesMs.get(name) ?? performance.now();
  if (isTrue) conditionStartTimesMs.set(name, startTimeMs);
  else conditionStartTimesMs.delete(name);
  return isTrue && performance.now() - startTimeMs >= QUORUM_ALERT_DELAY_MS;
}

/**
 * Returns the messages that stay at the top of every view.
 * @param {Network} network
 */
export function renderAlerts(network) {
  const { phase } = network.status.consensus;
  const isReady = phase === "ready";
  const lacksQuorum = phase === "isolated" || (!isReady && !isQuorumConnected(network));
  const isQuorumLost = confirmCondition("lost", lacksQuorum);
  const validators = rankValidators(network);
  const risk = isReady ? describeQuorumRisk(network, validators) : "";
  const state = phase === "isolated" ? "waiting for a quorum" : formatName(phase);
  const cause = network.status.stale_reason ?? `this validator is ${state}`;
  const alerts = [
    isQuorumLost && createBlock("message bad", describeLostQuorum(network, validators)),
    !isReady &&
      !(isQuorumLost && phase === "isolated") &&
      createBlock(
        "message warning",
        `${cause}, so its figures may be out of date. Ask another validator.`,
      ),
    confirmCondition("risk", risk !== "") && createBlock("message warning", risk),
    renderSaturation(network),
  ];
  return alerts.filter((alert) => alert instanceof Element);
}

/** @param {{ name: string }[]} validators */
function formatNames(validators) {
  const names = validators.slice(0, MAX_NAMED_VALIDATORS).map(({ name }) => name);
  if (validators.length > names.length) names.push(`${validators.length - names.length} more`);
  return new Intl.ListFormat("en-GB").format(names);
}

/**
 * Returns a text if some validators are absent, and the others are no quorum without their largest.
 * @param {Network} network
 * @param {ReturnType<typeof rankValidators>} validators
 */
function describeQuorumRisk(network, validators) {
  const { absent = [], present = [] } = Object.groupBy(validators, ({ observedHealth }) =>
    observedHealth === "disconnected" || observedHealth === "lagging" ? "absent" : "present",
  );
  const stakes = present.map(({ stake }) => stake);
  const presentStake = stakes.reduce((sum, stake) => sum + stake, 0);
  const totalStake = sumStake(network.epoch);
  if (absent.length === 0 || 3 * (presentStake - Math.max(...stakes)) > 2 * totalStake) return "";
  return (
    `One more failure can halt the chain. Without ${formatNames(absent)}, ` +
    `${formatPercentage(presentStake, totalStake)} of stake is left, and a quorum is more than 2/3.`
  );
}

/**
 * @param {Network} network
 * @param {ReturnType<typeof rankValidators>} validators
 */
function describeLostQuorum(network, validators) {
  const absent = validators.filter(
    ({ health }) => health === "disconnected" || health === "unresponsive",
  );
  const absentStake = formatPercentage(
    absent.reduce((sum, { stake }) => sum + stake, 0),
    sumStake(network.epoch),
  );
  const cause =
    absent.length === 0
      ? "this validator sees no new round"
      : `this validator receives no blocks from ${formatNames(absent)} (${absentStake} of stake)`;
  return (
    `The quorum is lost: ${cause}. No deadline passes and nobody is slashed until more than 2/3 of ` +
    "stake is connected. If only this validator is cut off, the others continue and this page is out of date."
  );
}

/**
 * Replaces a countdown, because a validator that is not ready cannot estimate it.
 * @param {Network} network
 */
export function renderUnknownDeadline({ status: { consensus, ledger } }) {
  return createStatistic(
    `Deadline of period ${ledger.period}`,
    "Unknown",
    consensus.phase === "isolated"
      ? "waiting for a quorum"
      : `this validator is ${formatName(consensus.phase)}`,
    `closes at round ${formatNumber(ledger.deadline_round)}`,
  );
}

/** @param {number | null | undefined} queueDelay */
export function renderQueueDelay(queueDelay) {
  if (queueDelay == null) return "–";
  const text = `${formatNumber(queueDelay * QUEUE_DELAY_UNIT_MS)} ms`;
  return queueDelay < SATURATED_QUEUE_DELAY ? text : createBadge("warning", text);
}

/**
 * Explains why deadlines move, while they are paused or more than 1/3 of stake is saturated.
 * @param {Network} network
 */
function renderSaturation({ epoch, peers, status }) {
  const totalStake = sumStake(epoch);
  const stake = sumStake(
    epoch,
    (id) => (findPeer(peers, id)?.queue_delay ?? 0) >= SATURATED_QUEUE_DELAY,
  );
  if (3 * stake <= totalStake) {
    if (!status.ledger.is_paused) return "";
    const cause = status.consensus.heartbeats?.is_outage
      ? "providers cannot reach this validator"
      : "validators have recently reported an overload or an outage";
    return createBlock(
      "message warning",
      `Deadlines are paused, because ${cause}. New challenges may be refused.`,
    );
  }
  return createBlock(
    "message warning",
    `The network is saturated: evidence waits at validators with ${formatPercentage(stake, totalStake)} ` +
      "of stake. Deadlines are postponed, and new challenges may be refused.",
  );
}

// Turns values into text.

/** @import { Certificate } from "openapi-schema" */
/** @import { Epoch } from "./main.js" */

export const formatNumber = new Intl.NumberFormat("en").format;
export const formatCompactNumber = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
}).format;
export const formatTime = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" }).format;
export const formatDateTime = new Intl.DateTimeFormat("en-GB", {
  dateStyle: "medium",
  timeStyle: "long",
}).format;

/**
 * Rounds down, so that 100% means all.
 * @param {number} part
 * @param {number} total
 */
export function formatPercentage(part, total) {
  return total === 0 ? "–" : `${Math.floor((part * 1000) / total) / 10}%`;
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const seconds = Math.floor(milliseconds / 1000);
  return seconds < 60 ? `${seconds} s` : `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
}

/** @param {string} name in snake case */
export function formatName(name) {
  return name.replaceAll("_", " ");
}

/**
 * @param {Epoch} epoch
 * @param {(id: number, index: number) => boolean} isIncluded
 */
export function sumStake(epoch, isIncluded = () => true) {
  return epoch.validators.reduce(
    (sum, { id, entry }, index) => sum + (isIncluded(id, index) ? entry.stake : 0),
    0,
  );
}

/**
 * Returns the epoch whose committee has signed `certificate`.
 * @param {Epoch[]} epochs
 * @param {Certificate} certificate
 */
export function findSigningEpoch(epochs, { index }) {
  return epochs.findLast((epoch) => epoch.first_checkpoint <= index) ?? epochs[0];
}

/**
 * @param {Certificate} certificate
 * @param {number} validator
 */
export function hasSigned({ signers }, validator) {
  const offset = 2 * Math.floor(validator / 8);
  return ((parseInt(signers.slice(offset, offset + 2), 16) >> (validator % 8)) & 1) === 1;
}

/**
 * @param {Epoch[]} epochs
 * @param {Certificate} certificate
 */
export function formatSignedStake(epochs, certificate) {
  const epoch = findSigningEpoch(epochs, certificate);
  return formatPercentage(
    sumStake(epoch, (_, index) => hasSigned(certificate, index)),
    sumStake(epoch),
  );
}

/**
 * Returns the one of `refunds` that gives the amount of a slash back to its provider.
 * @param {import("openapi-schema").Refund[]} refunds
 * @param {import("openapi-schema").Slash} slash
 */
export function findRefund(refunds, { sequence, provider, amount }) {
  return refunds.find(
    (refund) =>
      refund.slash_sequence === sequence &&
      refund.provider === provider &&
      refund.amount === amount,
  );
}

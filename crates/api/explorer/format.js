// Turns values into text.

/** @import { Certificate, Genesis } from "openapi-schema" */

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
 * @param {Genesis} genesis
 * @param {(validator: number) => boolean} isIncluded
 */
export function sumStake(genesis, isIncluded = () => true) {
  return genesis.validators.reduce(
    (sum, { stake }, index) => sum + (isIncluded(index) ? stake : 0),
    0,
  );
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
 * @param {Genesis} genesis
 * @param {Certificate} certificate
 */
export function formatSignedStake(genesis, certificate) {
  return formatPercentage(
    sumStake(genesis, (validator) => hasSigned(certificate, validator)),
    sumStake(genesis),
  );
}

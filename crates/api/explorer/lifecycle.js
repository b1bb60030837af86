// Keys, the market's authority, and the releases, withdrawals and maintenance of providers.

/** @import { AuthorityStatus, ListedKey, ProviderAccount, SlotInfo } from "openapi-schema" */
/** @import { Columns } from "./components.js" */
/** @import { Network } from "./main.js" */

import { fetchJson } from "./api.js";
import {
  createBadge,
  createBlock,
  createCode,
  createElement,
  createLink,
  createPanel,
  createStatistic,
  createTable,
} from "./components.js";
import { formatNumber } from "./format.js";
import { renderPagedPanel } from "./paging.js";

/** The amount that requests all collateral. */
const MAX_AMOUNT = 2n ** 64n - 1n;

/** @type {Columns<SlotInfo>} */
const RELEASE_COLUMNS = {
  Slot: (info) => createLink("slot", info.slot),
  Bytes: (info) => formatNumber(info.content.size_bytes),
  "Not owed from period": (info) => String(info.release_period),
};

/**
 * @param {string} publicKey the current key of a provider or customer
 * @param {number} [keyIndex]
 */
export function renderPublicKey(publicKey, keyIndex = 0) {
  const rotations = keyIndex === 1 ? "1 rotation" : `${keyIndex} rotations`;
  const history = keyIndex === 0 ? "" : `, after ${rotations}`;
  return createBlock("note", "Public key ", createCode(publicKey), history);
}

/** @param {ProviderAccount} account */
export function renderWithdrawals({ lifecycle }) {
  const { withdrawal, withdrawn_total = 0 } = lifecycle ?? {};
  const total = formatNumber(withdrawn_total);
  if (!withdrawal) return withdrawn_total ? createStatistic("Withdrawn", total) : "";
  const { amount, period } = withdrawal;
  const request =
    BigInt(amount) === MAX_AMOUNT ? "all free collateral" : `up to ${formatNumber(amount)}`;
  return createStatistic("Withdrawn", total, `${request} is added when period ${period} opens`);
}

/**
 * @param {Network} network
 * @param {ProviderAccount} account
 */
export function renderMaintenance({ status }, { lifecycle }) {
  const [interval, round] = [lifecycle?.maintenance, status.ledger.commit_round];
  if (!interval || interval.end_round <= round) return "";
  const state = interval.start_round <= round ? "is in maintenance" : "has announced maintenance";
  const rounds = `from round ${formatNumber(interval.start_round)} until round ${formatNumber(interval.end_round)}`;
  return createBlock(
    "message warning",
    `This provider ${state}: ${rounds}, no challenge of its slots is filed. It still owes every proof.`,
  );
}

/** @param {ProviderAccount} account */
export async function renderReleases({ provider, lifecycle }) {
  if (!lifecycle?.releases) return "";
  const slotCount = lifecycle.releases.slot_count;
  return renderPagedPanel({
    name: "releases",
    title: `Notice for ${slotCount === 1 ? "1 slot" : `${formatNumber(slotCount)} slots`}`,
    path: `releases?provider=${provider}&`,
    columns: RELEASE_COLUMNS,
  });
}

/** @param {SlotInfo} info */
export function renderNotice({ provider, release_period }) {
  if (release_period == null) return "";
  return createBlock(
    "message warning",
    `Provider ${provider} has given notice, and no longer owes this slot when period ${release_period} opens.`,
  );
}

export async function renderMarket() {
  /** @type {AuthorityStatus} */
  const { authority, market_keys } = await fetchJson("authority");
  const { threshold, public_keys } = authority;
  /** @type {Columns<ListedKey>} */
  const columns = {
    Index: (key) => String(key.key_index),
    "Public key": (key) => createCode(key.public_key),
    "Since round": (key) => formatNumber(key.activated_round),
    State: (key) =>
      key === market_keys.at(-1)
        ? createBadge("good", "current")
        : createBadge("neutral", "replaced"),
  };
  return [
    createPanel(
      "Authority",
      createElement(
        "p",
        {},
        `${threshold} of ${public_keys.length} keys must sign to replace the signing key or the authority.`,
      ),
      createTable(public_keys, { "Public key": createCode }),
    ),
    createPanel("Signing keys", createTable(market_keys.toReversed(), columns)),
  ];
}

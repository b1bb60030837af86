// The total of a provider's slashes, which the page adds up because the API only lists them.

/** @import { Page_Slash } from "openapi-schema" */
/** @import { Network } from "./main.js" */

import { fetchJson } from "./api.js";
import { createErrorMessage, createStatistic } from "./components.js";
import { formatNumber } from "./format.js";

const TITLE = "Slashed since genesis";
/** Each refresh reads this many further slashes. */
const REQUEST_ROW_COUNT = 10_000;

/** The sum of the slashes before `cursor`, for the last provider that was shown. */
let lastTotal = { key: "", cursor: 0, slashCount: 0, amount: 0n };

/**
 * @param {Network} network
 * @param {number} provider
 */
export async function renderSlashTotal({ epochs }, provider) {
  // A recovery starts an epoch, and can void slashes.
  const key = `${epochs.length} ${provider}`;
  const known = lastTotal.key === key ? lastTotal : { key, cursor: 0, slashCount: 0, amount: 0n };
  /** @type {Page_Slash} */
  let page;
  try {
    const query = `provider=${provider}&cursor=${known.cursor}&limit=${REQUEST_ROW_COUNT}`;
    page = await fetchJson(`slashes?${query}`);
  } catch (error) {
    return createStatistic(TITLE, "Unknown", createErrorMessage(error));
  }
  const { items, next_cursor } = page;
  const slashCount = known.slashCount + items.length;
  const amount = items.reduce((sum, slash) => sum + BigInt(slash.amount), known.amount);
  const cursor = next_cursor ?? (items.at(-1)?.sequence ?? known.cursor - 1) + 1;
  lastTotal = { key, cursor, slashCount, amount };
  const count = `${formatNumber(slashCount)} ${slashCount === 1 ? "slash" : "slashes"}`;
  return next_cursor === null
    ? createStatistic(TITLE, formatNumber(amount), `in ${count}, before refunds`)
    : createStatistic(TITLE, "Counting…", `${count} so far`);
}

// The progress toward the next protocol version.

/** @import { Network } from "./main.js" */

import { createBlock, createPanel, createProgressBar, createTable } from "./components.js";
import { formatPercentage } from "./format.js";

/**
 * Returns a panel if the next version is scheduled or has any support.
 * @param {Network} network
 */
export function renderUpgrade({ epoch, status: { protocol } }) {
  if (!protocol || !(protocol.scheduled_upgrade || protocol.supporting_stake > 0)) return [];
  const { scheduled_upgrade, supporting_validators, supporting_stake, total_stake } = protocol;
  const schedule = scheduled_upgrade
    ? `Scheduled for period ${scheduled_upgrade.first_period}`
    : "Not scheduled";
  const summary = createBlock(
    "summary",
    createProgressBar(supporting_stake, total_stake),
    `${schedule}. ${formatPercentage(supporting_stake, total_stake)} of stake supports it; it needs more than 2/3`,
  );
  const others = epoch.validators.filter(({ id }) => !supporting_validators.includes(id));
  const table = createTable(others, {
    "Validator without support": ({ entry }) => entry.name,
    Stake: ({ entry }) => formatPercentage(entry.stake, total_stake),
  });
  table.classList.add("limited");
  const title = `Upgrade to protocol version ${protocol.version + 1}`;
  return [createPanel(title, createBlock("upgrade", summary, others.length > 0 ? table : ""))];
}

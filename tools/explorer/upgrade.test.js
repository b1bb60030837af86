// What the explorer shows before a new protocol version, and after a restart.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Devnet } from "./devnet.js";
import { getPanel, openView, page } from "./harness.js";

describe("upgrades and restarts", () => {
  const devnet = new Devnet("--providers 1");

  test("a panel has the schedule and the validators without support", async () => {
    await devnet.runCommand(
      "market schedule-upgrade --protocol-version 7 --first-period 90 --allow-bare-quorum",
    );
    const panel = getPanel("Upgrade to protocol version 7");
    await panel.getByText("Scheduled for period 90").waitFor();
    await panel.getByText("validator-3").waitFor();
    await devnet.runCommand("market cancel-upgrade");
    await panel.waitFor({ state: "detached" });
  });

  test("the grace after a restart replaces the countdown", async () => {
    const json = await (await devnet.waitForResponse("v1/status")).json();
    Object.assign(json.ledger, { grace_end_round: 864_000 });
    json.consensus.phase = "ready";
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await page.getByText("until round 864,000 at most").waitFor();
    assert.equal(await page.getByText("closes in about").count(), 0);
  });

  test("a manifest's checkpoint names its restart", async () => {
    const path = "v1/certificates/1";
    const json = await (await devnet.waitForResponse(path)).json();
    json.checkpoint.extension.restart = { kind: "recovery", incarnation: { generation: 2 } };
    await page.route(`**/${path}`, (route) => route.fulfill({ json }));
    await openView("checkpoint/1");
    await getPanel("Certificate").getByText("2, which a recovery starts here").waitFor();
  });
});

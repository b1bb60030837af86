// What the explorer shows before a new protocol version.

import { describe, test } from "node:test";
import { Devnet } from "./devnet.js";
import { getPanel } from "./harness.js";

describe("before an upgrade", () => {
  const devnet = new Devnet("--providers 1");

  test("a panel has the schedule and the validators without support", async () => {
    await devnet.runCommand("market schedule-upgrade --protocol-version 5 --first-period 90");
    const panel = getPanel("Upgrade to protocol version 5");
    await panel.getByText("Scheduled for period 90").waitFor();
    await panel.getByText("validator-3").waitFor();
    await devnet.runCommand("market cancel-upgrade");
    await panel.waitFor({ state: "detached" });
  });
});

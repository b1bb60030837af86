// What the explorer shows after a committee change.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Devnet } from "./devnet.js";
import { getPanel, openView, page } from "./harness.js";

describe("committee changes", () => {
  const devnet = new Devnet("--providers 1");

  test("validators and signers are those of the epoch", async () => {
    /** @param {string} path */
    const fetchJson = async (path) => (await devnet.waitForResponse(`v1/${path}`)).json();
    await fetchJson("certificates/2");
    const [genesis, status, peers] = await Promise.all(
      ["genesis", "status", "validators"].map(fetchJson),
    );
    const ids = [7, 6, 5, 4];
    const validators = ids.map((id) => ({
      id,
      entry: { ...genesis.validators[0], name: `successor-${id}` },
    }));
    const next_epoch = { first_checkpoint: 2, parameters: genesis.parameters, validators };
    status.protocol.epoch = 1;
    ids.forEach((id, index) => (peers[index].validator = id));
    const bodies = { status, validators: peers, "handovers?*": { items: [{ next_epoch }] } };
    for (const [path, json] of Object.entries(bodies)) {
      await page.route(`**/v1/${path}`, (route) => route.fulfill({ json }));
    }

    await getPanel("Validators").getByRole("cell", { name: "successor-7" }).waitFor();
    assert.equal(await getPanel("Validators").getByText("validator-1").count(), 0);
    await page.getByText("not a member").waitFor();
    await openView("checkpoint/2");
    await getPanel("Certificate").getByText("successor-").waitFor();
    await openView("checkpoint/1");
    await getPanel("Certificate").getByText("validator-").waitFor();
  });
});

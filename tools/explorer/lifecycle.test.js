// What the explorer shows of rotations, exits and maintenance.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Devnet } from "./devnet.js";
import { assertCellsOnScreen, getPanel, openView, page } from "./harness.js";

describe("keys and exits", () => {
  const devnet = new Devnet("--providers 2");

  test("a provider that leaves shows its notice and its request", async () => {
    await devnet.runCommand("provider exit --provider 0 --key provider-0.key");
    await openView("provider/0");
    await getPanel("Withdrawn").getByText("all free collateral is added when period").waitFor();
    await page.getByRole("region", { name: "Notice for" }).getByRole("link").first().click();
    await page.getByText("Provider 0 has given notice").waitFor();
  });

  test("maintenance is shown until it ends, and a total is exact", async () => {
    const path = "v1/providers/1";
    const account = await (await devnet.waitForResponse(path)).json();
    const maintenance = { start_round: 1_000_000, end_round: 2_000_000 };
    await page.route(`**/${path}`, (route) => {
      const json = JSON.stringify({
        ...account,
        lifecycle: { maintenance, withdrawn_total: "TOTAL" },
      });
      return route.fulfill({ body: json.replace('"TOTAL"', "9007199254740993") });
    });
    await openView("provider/1");
    await getPanel("Withdrawn").getByText("9,007,199,254,740,993").waitFor();
    await page.getByText("has announced maintenance: from round 1,000,000").waitFor();
    maintenance.start_round = 0;
    await page.getByText("is in maintenance").waitFor();
    maintenance.end_round = 1;
    await page.getByText("is in maintenance").waitFor({ state: "detached" });
  });

  test("a rotated key replaces the registered one", async () => {
    const publicKey = (await devnet.runCommand("keygen next.key")).trim();
    await devnet.runCommand(
      "key-rotation --customer 0 --key customer-0.key --new-key next.key --output rotation.json",
    );
    await devnet.runCommand("market rotate-key rotation.json");
    await openView("customer/0");
    await page.getByText(`${publicKey}, after 1 rotation`).waitFor();
  });

  test("the market's page has its authority and its keys", async () => {
    await page.setViewportSize({ width: 375, height: 700 });
    await page.getByRole("link", { name: "Market keys" }).click();
    await getPanel("Authority").getByText("1 of 1 keys must sign").waitFor();
    assert.equal(await getPanel("Signing keys").getByText("current").count(), 1);
    await assertCellsOnScreen();
  });
});

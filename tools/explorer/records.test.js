// What the explorer shows of events, customers and refunds.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Devnet } from "./devnet.js";
import { assertCellsOnScreen, getPanel, openView, page } from "./harness.js";

describe("records", () => {
  const devnet = new Devnet("--providers 2 --set period_rounds=60");

  test("a released slot shows its customer, its events and its last provider", async () => {
    await devnet.runCommand("market set-customer --slot 1 --customer 0");
    await devnet.runCommand("market release --slot 1");
    await openView("slot/1");
    await getPanel("Events").getByText("reason released").waitFor();
    await getPanel("Events").getByText("customer 0, slots 1").waitFor();
    await page.setViewportSize({ width: 375, height: 700 });
    await page.getByRole("link", { name: "Market records" }).click();
    await getPanel("Slots without a provider").getByText("released").waitFor();
    await getPanel("Events").getByText("release slot").waitFor();
    await assertCellsOnScreen();
  });

  test("a refund is shown only beside the slash that it matches, and its reason is text", async () => {
    const slash = { slot: 0, period: 0, provider: 0, amount: 100, checkpoint: 1, challenge: null };
    const items = [0, 1, 2].map((sequence) => ({ ...slash, sequence }));
    await page.route("**/v1/slashes?*", (route) =>
      route.fulfill({ json: { items, next_cursor: null } }),
    );
    const refund = { slash_sequence: 1, provider: 0, amount: 100, reason: "<b>appeal</b>" };
    await page.route("**/v1/refunds?*", (route) => {
      const isLast = route.request().url().includes("cursor=2");
      const served = isLast ? { ...refund, slash_sequence: 2, amount: 99 } : refund;
      return route.fulfill({ json: { items: [served], next_cursor: null } });
    });
    const signed = { market: { key_index: 0, operation: { refund_slash: refund } } };
    const body = { operation: { sequence: 0, signed, rejection: "duplicate_refund" } };
    const event = { sequence: 0, period: 0, time_ms: null, body };
    await page.route("**/v1/events?*", (route) =>
      route.fulfill({ json: { items: [event], next_cursor: null } }),
    );
    await openView("provider/0");
    await getPanel("Events").getByText("reason <b>appeal</b>").waitFor();
    await getPanel("Events").getByText("rejected: duplicate refund").waitFor();
    const rows = await getPanel("Slashes").locator("tbody tr").allTextContents();
    assert.deepEqual(
      rows.map((text) => text.includes("refunded")),
      [false, true, false],
    );
  });
});

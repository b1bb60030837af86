// Open challenges, totals, and the position, jump and export of a list.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, test } from "node:test";
import { Devnet } from "./devnet.js";
import { assertCellsOnScreen, getPanel, openView, page } from "./harness.js";

/** @param {string} title */
async function exportPanel(title) {
  const started = page.waitForEvent("download");
  await getPanel(title).getByRole("button", { name: "Export CSV" }).click();
  const download = await started;
  const text = readFileSync(await download.path(), "utf8");
  return { fileName: download.suggestedFilename(), lines: text.trim().split("\r\n") };
}

describe("lists, while no deadline passes", () => {
  const devnet = new Devnet(
    "--slots-per-provider 1100 --set period_rounds=100000 --set response_window_rounds=20000",
  );

  test("customer and slot views list open challenges", async () => {
    const [first, second] = [await devnet.fileChallenge(3), await devnet.fileChallenge(4)];
    const rows = getPanel("Open challenges").getByRole("row", { name: /due/ });
    await openView("slot/4");
    await rows.getByRole("link", { name: String(second), exact: true }).waitFor();
    assert.equal(await rows.count(), 1);
    await openView("customer/0");
    await getPanel("Challenges filed in period 0").getByText("2", { exact: true }).waitFor();
    const identifiers = await rows.locator("td:first-child").allTextContents();
    assert.deepEqual(identifiers, [String(first), String(second)]);
  });

  test("a list shows its position, and jumps to a slot", async () => {
    const panel = getPanel("Slots owed in period 0");
    await openView("provider/0");
    await panel.getByText("Page 1 of 74").waitFor();
    await panel.getByRole("button", { name: "Next" }).click();
    await panel.getByText("Page 2 of 74").waitFor();
    const input = panel.getByLabel("Go to slot");
    await input.fill("1,5");
    await input.press("Enter");
    await panel.locator("input:invalid").waitFor();
    await input.fill("1,050");
    await page.waitForRequest("**/v1/status");
    await page.waitForRequest("**/v1/status");
    await input.press("Enter");
    await panel.getByText("Page 1 from slot 1050").waitFor();
    assert.equal(await panel.locator("td").first().textContent(), "1050");
    await page.setViewportSize({ width: 320, height: 700 });
    await assertCellsOnScreen();
  });

  test("an export has every row of a list of several requests", async () => {
    await openView("provider/1?slots=1500");
    const { fileName, lines } = await exportPanel("Slots owed in period 0");
    assert.equal(fileName, "provider-1-slots.csv");
    const slotIndex = lines[0].split(",").indexOf("slot");
    assert.deepEqual(
      lines.slice(1).map((line) => Number(line.split(",")[slotIndex])),
      Array.from({ length: 1100 }, (_, index) => 1100 + index),
    );
    await page.getByText("Exported 1,100 rows").waitFor();
  });

  test("an export keeps foreign text inert, and saves nothing after an error", async () => {
    const refund_slash = { slash_sequence: 1, reason: '=SUM(A1),"x"' };
    const body = { operation: { signed: { market: { operation: { refund_slash } } } } };
    const json = { items: [{ sequence: 0, period: 0, body }], next_cursor: null };
    await page.route("**/v1/events?*", (route) => route.fulfill({ json }));
    await openView("records");
    assert.equal((await exportPanel("Events")).lines[1], `0,0,1,"'=SUM(A1),""x"""`);

    page.on("download", () => assert.fail("a partial list was saved"));
    await page.route("**/v1/events?*limit=1000*", (route) =>
      route.request().url().includes("cursor")
        ? route.fulfill({ status: 502, body: "" })
        : route.fulfill({ json: { ...json, next_cursor: 1 } }),
    );
    await getPanel("Events").getByRole("button", { name: "Export CSV" }).click();
    await page.getByText("The export failed: HTTP status 502").waitFor();
  });

  test("a provider's total counts each slash once, over several pages", async () => {
    const slash = { slot: 0, period: 0, provider: 0, checkpoint: 1, challenge: null };
    const slashes = [3, 5, 9].map((sequence) => ({ ...slash, sequence, amount: 2 ** 52 + 1 }));
    await page.route("**/v1/slashes?provider=0&cursor=*", (route) => {
      const cursor = Number(new URL(route.request().url()).searchParams.get("cursor"));
      const items = slashes.filter(({ sequence }) => sequence >= cursor);
      const next_cursor = items[2]?.sequence ?? null;
      return route.fulfill({ json: { items: items.slice(0, 2), next_cursor } });
    });
    await openView("provider/0");
    const panel = getPanel("Slashed since genesis");
    await panel.getByText("13,510,798,882,111,491").waitFor();
    slashes.push({ ...slash, sequence: 10, amount: 9 });
    await panel.getByText("in 4 slashes").waitFor();
    await panel.getByText("13,510,798,882,111,500").waitFor();
    await openView("provider/1");
    await panel.getByText("in 0 slashes").waitFor();
  });
});

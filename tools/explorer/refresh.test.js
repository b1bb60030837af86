// Views follow the ledger, and a refresh disturbs neither navigation nor input.

import assert from "node:assert/strict";
import { before, describe, test } from "node:test";
import { Devnet, stopProcess } from "./devnet.js";
import { getPanel, openView, page, submitSearch } from "./harness.js";

/** The second status request starts only after the first refresh has ended. */
async function waitForRefresh() {
  await page.waitForRequest("**/v1/status");
  await page.waitForRequest("**/v1/status");
}

describe("in a period that stays open", () => {
  const devnet = new Devnet("--slots-per-provider 40 --set period_rounds=100000");
  const slashedSlots = Array.from({ length: 17 }, (_, index) => 40 + index);

  before(async () => {
    await Promise.all(slashedSlots.map((slot) => devnet.fileChallenge(slot)));
    for (const slot of slashedSlots)
      await devnet.waitForResponse(`v1/periods/0/slots/${slot}/slash`);
  });

  test("provider and slot views follow proofs and a slash for a challenge", async () => {
    await openView("provider/0");
    await page.getByText("0 of 40", { exact: true }).waitFor();
    const provider = devnet.spawnCommand(
      "provider run --provider 0 --key provider-0.key " +
        "--slot-directory provider-0/slots --state-directory provider-0/state",
    );
    await page.getByText("40 of 40").waitFor();
    await stopProcess(provider);

    await openView("slot/3");
    await getPanel("State").locator(".good").waitFor();
    const challenge = await devnet.fileChallenge(3);
    await page
      .getByText(`provider 0 lost 100 of its collateral for missing challenge ${challenge}`)
      .waitFor();
    assert.equal(await page.locator("main .good").count(), 0);
    await openView("provider/0");
    await page.getByRole("row", { name: "3 16,384 counted, slashed", exact: true }).waitFor();
  });

  test("a challenge view follows the challenge from before its commit to its slash", async () => {
    const { ledger } = await (await devnet.waitForResponse("v1/status")).json();
    await openView(`challenge/${ledger.challenge_count}`);
    await page.getByText("has not been committed").waitFor();
    await devnet.fileChallenge(4);
    await getPanel("State").getByText("only this challenge").waitFor();
    await getPanel("Verdict").getByText("burned 100 of the collateral of provider 0").waitFor();
    await getPanel("Verdict").getByRole("link", { name: "Slot 4" }).waitFor();
    for (const path of ["slot/4", "customer/0"]) {
      await openView(path);
      const name = new RegExp(`^${ledger.challenge_count} 4 0 missing `);
      await getPanel("Closed challenges").getByRole("row", { name }).waitFor();
    }
  });

  test("a slot view announces a release", async () => {
    await openView("slot/5");
    await devnet.runCommand("market release --slot 5");
    await page.getByText("This slot is released when period 0 closes").waitFor();
  });

  test("an offer appears on the views of its slot and its provider", async () => {
    await openView("slot/6");
    await devnet.runCommand("market move --slot 6 --provider 1");
    await page.getByText("offered to provider 1, which has not accepted it").waitFor();
    await openView("provider/1");
    await getPanel("Offers")
      .getByRole("row", { name: /^6 .* pending$/ })
      .waitFor();
    await devnet.runCommand("market move --slot 6 --provider 0");
    await getPanel("Offers").waitFor({ state: "detached" });
  });

  test("slashes are listed newest first", async () => {
    await openView("provider/1");
    const sequences = getPanel("Slashes").locator("td:first-child");
    await sequences.nth(14).waitFor();
    const firstPage = await sequences.allTextContents();
    await getPanel("Slashes").getByRole("button", { name: "Next" }).click();
    await sequences.nth(14).waitFor({ state: "detached" });
    const expected = [...slashedSlots.keys()].reverse().map(String);
    assert.deepEqual([...firstPage, ...(await sequences.allTextContents())], expected);
  });

  test("list positions survive Back, a reload and sharing", async () => {
    const slots = getPanel("Slots owed in period 0");
    /** @param {number} slot */
    const getSlotLink = (slot) => slots.getByRole("link", { name: String(slot), exact: true });
    await openView("provider/1");
    for (const firstSlot of [55, 70]) {
      await slots.getByRole("button", { name: "Next" }).click();
      await getSlotLink(firstSlot).waitFor();
    }
    await getSlotLink(79).scrollIntoViewIfNeeded();
    const scrollPosition = await page.evaluate(() => scrollY);
    assert.ok(scrollPosition > 0);
    await getSlotLink(79).click();
    await getPanel("State").waitFor();
    await page.goBack();
    await getSlotLink(79).waitFor();
    assert.equal(await page.evaluate(() => scrollY), scrollPosition);

    await getPanel("Slashes").getByRole("button", { name: "Next" }).click();
    await page.reload();
    await getSlotLink(79).waitFor();
    const sharedUrl = page.url();
    await page.goto("about:blank");
    await page.goto(sharedUrl);
    await getPanel("Slashes").getByRole("row", { name: /^0 1 / }).waitFor();
    await slots.getByRole("button", { name: "Previous" }).click();
    await getSlotLink(55).waitFor();
    await slots.getByRole("button", { name: "First" }).click();
    await getSlotLink(40).waitFor();
  });

  test("paging by keyboard keeps the focus on the button", async () => {
    await openView("provider/1?slots=invalid");
    const slots = getPanel("Slots owed in period 0");
    await slots.getByRole("button", { name: "Next" }).focus();
    for (const name of ["55", "70"]) {
      await page.keyboard.press("Enter");
      await slots.getByRole("link", { name }).waitFor();
    }
    await waitForRefresh();
    assert.deepEqual(await slots.locator(":focus").allTextContents(), ["Next"]);
  });

  test("a link keeps the focus while its row moves and leaves the list", async () => {
    const panel = getPanel("Latest certificates");
    await panel.getByRole("link").nth(4).focus();
    const checkpoint = Number(await panel.locator(":focus").textContent());
    await devnet.waitForResponse(`v1/certificates/${checkpoint + 9}`);
    await waitForRefresh();
    assert.deepEqual(await panel.locator("[data-outdated] :focus").allTextContents(), [
      `${checkpoint}`,
    ]);
    await page.keyboard.press("Enter");
    await page.getByRole("heading", { name: `checkpoint ${checkpoint}`, exact: true }).waitFor();
  });

  test("a click that spans a refresh opens the pressed link", async () => {
    const link = getPanel("Latest certificates").getByRole("link").first();
    // A stopped clock makes the press count as short, however slow the machine is.
    await page.evaluate(() => void (performance.now = () => 0));
    await link.hover();
    await page.mouse.down();
    const checkpoint = Number(await link.textContent());
    await devnet.waitForResponse(`v1/certificates/${checkpoint + 1}`);
    await waitForRefresh();
    await page.mouse.up();
    await page.getByRole("heading", { name: `checkpoint ${checkpoint}`, exact: true }).waitFor();
  });

  test("a pointer that rests on a link does not stop refreshes", async () => {
    const link = getPanel("Latest certificates").getByRole("link").first();
    await link.hover();
    await link.filter({ hasNotText: await link.innerText() }).waitFor();
  });

  test("a refresh keeps selected text", async () => {
    await getPanel("Round").getByRole("heading").selectText();
    await waitForRefresh();
    assert.equal(await page.evaluate(() => String(getSelection())), "Round");
  });

  test("a search removes only thousands separators", async () => {
    for (const text of [
      "1,5",
      "1 5",
      "1.5",
      "0,015",
      "1,50",
      "15,",
      "1,000 000",
      "1/0",
      "1?5",
      "-1",
      "1e1",
      " ",
    ]) {
      await submitSearch("Slot", " 015 ");
      await page.getByRole("heading", { name: "slot 15", exact: true }).waitFor();
      await submitSearch("Slot", text);
      await page.getByText("an identifier is a whole number").waitFor();
    }
    for (const [text, slot] of [
      ["1,500", 1500],
      ["2\u202f000\u202f000", 2_000_000],
    ]) {
      await submitSearch("Slot", text);
      await page.getByText(`slot ${slot} does not exist`).waitFor();
    }
  });
});

// What the explorer shows when providers and validators fail.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { before, describe, test } from "node:test";
import { Devnet } from "./devnet.js";
import { assertCellsOnScreen, getPanel, openView, page } from "./harness.js";

async function waitForRecovery() {
  await page.locator("header").getByText("ready", { exact: true }).waitFor();
  await page.locator("#alert:empty + main:not([data-outdated])").waitFor();
}

describe("after every slot is evicted", () => {
  const devnet = new Devnet(
    "--set period_rounds=60 --set response_window_rounds=20 --set eviction_miss_count=1",
  );
  before(() => devnet.waitForResponse("v1/periods/1/certificate"));

  test("an evicted slot shows nothing in green", async () => {
    await openView("slot/0/1");
    await page.getByText("It was evicted for missing proofs").waitFor();
    await getPanel("Verdict for period 1").getByText("not owed, not proved").waitFor();
    await getPanel("History")
      .getByRole("row", { name: /^0 missing / })
      .waitFor();
    assert.equal(await page.locator("main .good").count(), 0);
  });

  test("a customer sees its quota", async () => {
    await openView("customer/0");
    await page
      .getByRole("region", { name: /^Challenges filed in period [1-9]/ })
      .getByText("0", { exact: true })
      .waitFor();
  });

  test("a provider's page marks its evictions, debt and pending deposit", async () => {
    const path = "v1/providers/0";
    const json = await (await devnet.waitForResponse(path)).json();
    await page.route(`**/${path}`, (route) =>
      route.fulfill({ json: { ...json, debt: 700, pending_deposit: 1200 } }),
    );
    await openView("provider/0");
    await getPanel("Slashes").getByText("evicted").first().waitFor();
    await getPanel("Collateral").getByText("debt of 700").waitFor();
    await getPanel("Collateral").getByText("1,200 deposited").waitFor();
  });

  test("an eviction is shown whatever eviction_miss_count is now", async () => {
    const json = await (await devnet.waitForResponse("v1/genesis")).json();
    json.parameters.eviction_miss_count = 100;
    await page.route("**/v1/genesis", (route) => route.fulfill({ json }));
    await openView("provider/0");
    await page.reload();
    await getPanel("Slashes").getByText("evicted").first().waitFor();
  });

  test("filed challenges include those for extents", async () => {
    const json = await (await devnet.waitForResponse("v1/customers/0")).json();
    [json.extent_quota, json.remaining_extent_count] = [10, 6];
    await page.route("**/v1/customers/0", (route) => route.fulfill({ json }));
    await openView("customer/0");
    const panel = page.getByRole("region", { name: /^Challenges filed/ });
    await panel.getByText("4", { exact: true }).waitFor();
  });

  test("a refunded slash shows its refund on its page and in the export", async () => {
    const path = "v1/periods/0/slots/0/explanation";
    const { sequence, provider, amount } = (await (await devnet.waitForResponse(path)).json())
      .slash;
    const items = [{ slash_sequence: sequence, provider, amount, period: 77, reason: "appeal" }];
    await page.route("**/v1/refunds?*", (route) =>
      route.fulfill({ json: { items, next_cursor: null } }),
    );
    await openView("slot/0/0");
    await page.getByText(`The market refunded slash ${sequence} in period 77.`).waitFor();
    await openView(`provider/${provider}`);
    const started = page.waitForEvent("download");
    await getPanel("Slashes").getByRole("button", { name: "Export CSV" }).click();
    const lines = readFileSync(await (await started).path(), "utf8")
      .trim()
      .split("\r\n");
    assert.match(lines[0], /,refund_period$/);
    assert.equal(lines.filter((line) => line.endsWith(",77")).length, 1);
  });

  test("an outage reports a failed export at once, and dates the figures after paging", async () => {
    await openView("provider/0");
    const button = getPanel("Slashes").getByRole("button", { name: "Export CSV" });
    await button.waitFor();
    await page.route("**/v1/**", (route) => route.abort());
    const alert = page.getByRole("alert");
    await alert.getByText("no connection. The figures below are from").waitFor();
    await button.click();
    await page.getByText("The export failed: no connection").waitFor();
    await openView("provider/0?slashes=1-first");
    await page.route("**/v1/**", (route) => route.fulfill({ status: 502, body: "" }));
    await alert.getByText(/status 502.*The figures below are from/).waitFor();
  });

  test("a quorum that has just returned is not shown as absent", async () => {
    const json = await (await devnet.waitForResponse("v1/status")).json();
    const peers = await (await devnet.waitForResponse("v1/validators")).json();
    json.consensus.phase = "isolated";
    for (const index of [1, 2, 3]) peers[index].round = json.consensus.round - 1;
    await page.clock.install();
    await page.clock.pauseAt(Date.now() + 60_000);
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await page.route("**/v1/validators", (route) => route.fulfill({ json: peers }));
    await page.reload();
    assert.doesNotMatch(await getPanel("Validators").innerText(), /unresponsive/);
  });

  test("a period without providers does not read as fully proved", async () => {
    await openView("period/1");
    await getPanel("Certificate")
      .getByText(/^\d+ slots had no provider$/)
      .waitFor();
    assert.doesNotMatch(await getPanel("Certificate").innerText(), /0 of \d+ slots/);
  });

  test("the overview shows saturation", async () => {
    const peers = await (await devnet.waitForResponse("v1/validators")).json();
    for (const index of [2, 3]) peers[index].queue_delay = 45;
    await page.route("**/v1/validators", (route) => route.fulfill({ json: peers }));
    await page.getByText("evidence waits at validators with 50% of stake").waitFor();
    await getPanel("Validators").getByText("450 ms").first().waitFor();
  });

  test("the overview shows a pause for missing heartbeats", async () => {
    const json = await (await devnet.waitForResponse("v1/status")).json();
    json.ledger.is_paused = json.consensus.heartbeats.is_outage = true;
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await page.getByText("Deadlines are paused, because providers cannot").waitFor();
  });

  test("the overview shows refusals", async () => {
    const json = await (await devnet.waitForResponse("v1/status")).json();
    json.overloaded_item_count = 1200;
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await page.getByText("1,200 items refused here as overloaded").waitFor();
  });

  test("the verdict of a closed period shows a slash for a challenge", async () => {
    const path = "v1/periods/0/slots/0/explanation";
    const json = await (await devnet.waitForResponse(path)).json();
    [json.verdict, json.slash.challenge] = ["proved", 0];
    await page.route(`**/${path}`, (route) => route.fulfill({ json }));
    await openView("slot/0/0");
    await page.locator(".bad").getByText("slashed for a missed challenge").waitFor();
  });

  test("every column is on screen at each width", async () => {
    await getPanel("Certified periods").getByRole("link").first().waitFor();
    for (const width of [1320, 1210, 1100, 768, 610, 320, 390]) {
      await page.setViewportSize({ width, height: 800 });
      await assertCellsOnScreen();
    }
    for (const path of ["provider/0", "slot/0/0", "period/0", "checkpoint/1"]) {
      await openView(path);
      await page.getByRole("heading", { level: 1, name: path.split("/")[0] }).waitFor();
      await assertCellsOnScreen();
    }
  });

  for (const [signal, health] of /** @type {const} */ ([
    ["SIGSTOP", /unresponsive|disconnected/],
    ["SIGKILL", /disconnected/],
  ])) {
    test(`${signal} of 2 of 4 validators replaces each countdown with an alert`, async () => {
      await page.getByText("closes in about").waitFor();
      const rows = getPanel("Validators").locator("tbody tr");
      devnet.signalValidator(3, signal);
      await rows.first().getByText("validator-3").waitFor();
      await page
        .getByRole("alert")
        .getByText("One more failure can halt the chain. Without validator-3, 75% of stake")
        .waitFor();
      assert.doesNotMatch(await page.locator("#alert").innerText(), /quorum is lost/);

      devnet.signalValidator(2, signal);
      const alert = page
        .getByRole("alert")
        .getByText(/quorum is lost.* validator-[23] and validator-[23] \(50% of stake\)/);
      await alert.waitFor();
      for (const index of [0, 1]) assert.match(await rows.nth(index).innerText(), health);
      for (const path of ["", "provider/0"]) {
        await openView(path);
        await getPanel(path === "" ? "Round" : "Collateral").waitFor();
        await alert.waitFor();
        assert.doesNotMatch(await page.locator("main").innerText(), /\d s\b|healthy/);
      }

      for (const index of [2, 3]) {
        if (signal === "SIGKILL") devnet.restartValidator(index);
        else devnet.signalValidator(index, "SIGCONT");
      }
      await waitForRecovery();
      await openView("");
      await page.getByText("100% of stake is healthy").waitFor();
    });
  }

  test("a validator that is catching up shows no countdown", async () => {
    const json = await (await devnet.waitForResponse("v1/status")).json();
    json.consensus.phase = "catching_up";
    json.stale_reason = "validator 0 is stalled";
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await page.getByRole("alert").getByText("is stalled, so its figures may be out").waitFor();
    assert.equal(await page.getByText("closes in about").count(), 0);

    const peers = await (await devnet.waitForResponse("v1/validators")).json();
    for (const index of [2, 3]) peers[index].is_connected = false;
    await page.route("**/v1/validators", (route) => route.fulfill({ json: peers }));
    await page.getByRole("alert").getByText("The quorum is lost").waitFor();
  });

  test("an alert stays on screen at the end of a long view", async () => {
    const json = await (await devnet.waitForResponse("v1/status")).json();
    json.consensus.phase = "catching_up";
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await page.setViewportSize({ width: 390, height: 600 });
    const alert = page.getByRole("alert").getByText("may be out of date");
    await alert.waitFor();
    await page.locator("footer").scrollIntoViewIfNeeded();
    assert.ok((await page.evaluate(() => scrollY)) > 600);
    assert.ok(((await alert.boundingBox())?.y ?? -1) >= 0);
  });

  test("the first answers of a restarted validator claim no lost quorum", async () => {
    const json = await (await devnet.waitForResponse("v1/status")).json();
    const peers = await (await devnet.waitForResponse("v1/validators")).json();
    for (const index of [1, 2, 3]) peers[index].is_connected = false;
    await page.clock.install();
    await page.clock.pauseAt(Date.now() + 60_000);
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await page.route("**/v1/validators", (route) => route.fulfill({ json: peers }));
    for (const phase of ["starting", "catching_up", "isolated", "ready"]) {
      json.consensus.phase = phase;
      await page.reload();
      await page.locator("header").getByText(phase.replace("_", " "), { exact: true }).waitFor();
      assert.doesNotMatch(await page.locator("#alert").innerText(), /quorum is lost|can halt/);
      assert.doesNotMatch(await getPanel("Validators").innerText(), /disconnected/);
    }
  });

  test("each view recovers from an error page of a proxy", async () => {
    for (const [path, panel] of [
      ["provider/0", "Collateral"],
      ["slot/0", "State"],
      ["period/0", "Missing proofs"],
      ["checkpoint/1", "Certificate"],
    ]) {
      await page.route(/v1\/.*\d/, (route) => route.fulfill({ status: 502, body: "<html>" }));
      await openView(path);
      await page.getByRole("heading", { level: 1, name: path.replace("/", " ") }).waitFor();
      await page.getByText("HTTP status 502").waitFor();
      await page.unrouteAll({ behavior: "wait" });
      await getPanel(panel).waitFor();
    }
  });

  test("a view opened during an outage appears when the validator returns", async () => {
    await getPanel("Round").waitFor();
    devnet.signalValidator(0, "SIGKILL");
    await page.getByRole("alert").getByText("no connection. The figures below are from").waitFor();
    await openView("provider/0");
    await page.getByRole("alert").getByText("no connection. Retrying").waitFor();
    devnet.restartValidator(0);
    await getPanel("Collateral").waitFor();
    await waitForRecovery();
  });
});

// Drives the explorer in headless Chromium, on a network that `proofledger bench` runs.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import {
  PROOFLEDGER,
  assertCellsOnScreen,
  getPanel,
  page,
  registerPageHooks,
  retryUntilSuccess,
  submitSearch,
} from "./harness.js";

const dataDirectory = mkdtempSync(join(tmpdir(), "proofledger-explorer-"));
const workloadFile = join(import.meta.dirname, "outage.toml");
const bench = spawn(PROOFLEDGER, ["bench", workloadFile, "--data-dir", dataDirectory], {
  stdio: ["ignore", "ignore", "inherit"],
});
const benchExit = once(bench, "exit");

let genesisFile = "";
let baseUrl = "";

/** @param {string} path */
function waitForJson(path) {
  return retryUntilSuccess(bench, async () => {
    const response = await fetch(`${baseUrl}/v1/${path}`);
    const body = await response.json();
    assert.ok(response.ok, body.message);
    return body;
  });
}

/** Returns the slash of the first slot whose proof is missing in period 0. */
function waitForOutageSlash() {
  return retryUntilSuccess(bench, async () => {
    const [slot] = (await waitForJson("periods/0/missing?limit=1")).items;
    return (await waitForJson(`periods/0/slots/${slot}/verdict`)).slash ?? assert.fail("no slash");
  });
}

/** Returns the provider with the most missed challenges. An offline provider misses all of them. */
async function findOfflineProvider() {
  /** @type {Map<number, number>} */
  const missCounts = new Map();
  for (const { provider } of (await waitForJson("missed-challenges?limit=10000")).items) {
    missCounts.set(provider, (missCounts.get(provider) ?? 0) + 1);
  }
  return [...missCounts].sort((left, right) => right[1] - left[1])[0][0];
}

describe("the explorer", () => {
  before(async () => {
    await retryUntilSuccess(bench, async () => {
      genesisFile = join(dataDirectory, readdirSync(dataDirectory)[0], "genesis.json");
      baseUrl = JSON.parse(readFileSync(genesisFile, "utf8")).validators[0].api_url;
    });
    await waitForOutageSlash();
    const { checkpoint } = await waitForJson("periods/0/certificate");
    assert.equal(checkpoint.missing_proof_count, 60_000);
  });

  after(async () => {
    bench.kill("SIGINT");
    await benchExit;
    rmSync(dataDirectory, { recursive: true });
  });

  registerPageHooks(() => baseUrl);

  test("shows progress, health and the outage", async () => {
    await getPanel("Proofs counted").getByText("of 2,000,000 owed").waitFor();
    await getPanel("Proofs received").getByRole("img").getByText("2M").waitFor();
    await getPanel("Validators")
      .getByRole("row", { name: /validator-3 10 \(10%\).* disconnected/ })
      .waitFor();
    await getPanel("Validators").getByText("90% of stake is healthy").waitFor();
    await getPanel("Certified periods")
      .getByRole("row", { name: /^0 .* [79]0% 60,000$/ })
      .waitFor();
    await getPanel("Latest certificates").getByRole("row").nth(8).waitFor();
    await getPanel("Latest slashes").getByRole("row").nth(8).waitFor();
    const round = getPanel("Round").locator(".value");
    await round.filter({ hasNotText: await round.innerText() }).waitFor();
  });

  test("pages through the missing proofs of a period", async () => {
    const { items: slots } = await waitForJson("periods/0/missing?limit=16");
    await submitSearch("Period", 0);
    await page.getByText("60,000 of 2,000,000 slots").waitFor();
    const panel = getPanel("Missing proofs");
    for (const [name, slot] of [
      ["Next", slots[15]],
      ["Previous", slots[0]],
    ]) {
      await panel.getByRole("button", { name }).click();
      await panel.getByRole("link", { name: String(slot), exact: true }).waitFor();
    }
  });

  test("returns from page 25 to the first", async () => {
    const { items: slots } = await waitForJson("periods/0/missing?limit=400");
    await page.goto(`${baseUrl}/#/period/0`);
    const panel = getPanel("Missing proofs");
    for (let step = 1; step <= 48; step++) {
      await panel.getByRole("button", { name: step <= 24 ? "Next" : "Previous" }).click();
      const name = String(slots[15 * Math.min(step, 48 - step)]);
      await panel.getByRole("link", { name, exact: true }).waitFor();
    }
  });

  test("explains a slashed slot with evidence that verifies", async () => {
    const { slot, provider } = await waitForOutageSlash();
    await page.goto(`${baseUrl}/#/slot/${slot}/0`);
    const panel = getPanel("Verdict for period 0");
    await panel.getByText(`The proof for slot ${slot} in period 0 is missing`).waitFor();
    await panel.getByText(`burned 100 of the collateral of provider ${provider}`).waitFor();
    const download = page.waitForEvent("download");
    await panel.getByRole("link", { name: "Download evidence" }).click();
    const verifyArguments = ["verify", await (await download).path(), "--genesis", genesisFile];
    assert.match(
      execFileSync(PROOFLEDGER, verifyArguments).toString(),
      new RegExp(`slot ${slot} `),
    );
  });

  test("finds the last slot", async () => {
    await submitSearch("Slot", " 1,999,999");
    await page
      .getByText(/slot 1999999 (was proved )?in period/i)
      .first()
      .waitFor();
  });

  test("lists the slots and slashes of a provider", async () => {
    const provider = await findOfflineProvider();
    const [{ slot }] = (await waitForJson(`providers/${provider}/slots?limit=1`)).items;
    await submitSearch("Provider", provider);
    await getPanel("Proofs counted").getByText("0 of 1,000", { exact: true }).waitFor();
    await getPanel("Slashes").getByRole("row").nth(15).waitFor();
    await page
      .getByRole("row", { name: new RegExp(`^${slot} 1,073,741,824 due(, slashed)?$`) })
      .waitFor();
  });

  test("explains an answered and a missed challenge", async () => {
    /** @type {{ items: { challenge: number }[] }} */
    const { items: misses } = await waitForJson("missed-challenges");
    const answered = misses.findIndex((miss, index) => miss.challenge !== index);
    await submitSearch("Challenge", answered);
    await page.getByText(new RegExp(`Challenge ${answered} for slot \\d+ was answered`)).waitFor();
    await submitSearch("Challenge", misses[0].challenge);
    await page.getByText(`The response to challenge ${misses[0].challenge} is missing`).waitFor();
  });

  test("names the cause of a failed search", async () => {
    for (const [kind, identifier, cause] of [
      ["Slot", "2000000", "slot 2000000 does not exist"],
      ["Slot", "99999999999", "slot 99999999999 does not exist"],
      ["Slot", "<b>7</b>", "an identifier is a whole number"],
      ["Provider", "2000", "provider 2000 is not registered"],
      ["Challenge", "999999999", "challenge 999999999 has not been committed"],
      ["Period", "99", "no certificate for period 99 yet"],
    ]) {
      await submitSearch(kind, identifier);
      await page.getByText(cause).waitFor();
    }
  });

  test("shows markup as text and large amounts exactly", async () => {
    const genesis = await waitForJson("genesis");
    genesis.validators[1].name = "<img src=x onerror=alert(1)>";
    await page.route("**/v1/genesis", (route) => route.fulfill({ json: genesis }));
    await page.reload();
    await page.getByRole("cell", { name: genesis.validators[1].name }).waitFor();

    const account = JSON.stringify(await waitForJson("providers/0"));
    const body = account.replace(/"collateral":\d+/, '"collateral":18446744073709551615');
    await page.route("**/v1/providers/0", (route) => route.fulfill({ body }));
    await submitSearch("Provider", 0);
    await getPanel("Collateral").getByText("18,446,744,073,709,551,615").waitFor();
  });

  test("reports an unreachable validator and recovers", async () => {
    await page.getByText("ready", { exact: true }).waitFor();
    await page.context().setOffline(true);
    await page.getByRole("alert").getByText("the request to the validator failed").waitFor();
    await page.context().setOffline(false);
    await page.getByText("ready", { exact: true }).waitFor();
    assert.equal(await page.locator("#alert").innerText(), "");
  });

  test("fits a narrow dark screen", async () => {
    await page.setViewportSize({ width: 390, height: 800 });
    await page.emulateMedia({ colorScheme: "dark" });
    await page.reload();
    await getPanel("Latest slashes").getByRole("row").nth(8).waitFor();
    await assertCellsOnScreen();
  });
});

// Gives each test a page in headless Chromium.
//
// PROOFLEDGER and CHROMIUM are the paths of the two programs. If SCREENSHOT_DIRECTORY is set, each
// test saves its last view there.

/** @import { ChildProcess } from "node:child_process" */
/** @import { Browser, Page } from "playwright-core" */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before, beforeEach } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

export const { PROOFLEDGER = "proofledger" } = process.env;
const { CHROMIUM, SCREENSHOT_DIRECTORY } = process.env;
const NETWORK_TIMEOUT_MS = 600_000;
const PAGE_TIMEOUT_MS = 60_000;

/** @type {Page} the page of the running test */
export let page;

/**
 * Opens the explorer before each test of the enclosing suite, and fails a test on an exception, a
 * policy violation or a request to another origin.
 * @param {() => string} getBaseUrl
 */
export function registerPageHooks(getBaseUrl) {
  /** @type {Browser} */
  let browser;
  /** @type {string[]} */
  let pageFailures;
  before(async () => (browser = await chromium.launch({ executablePath: CHROMIUM })));
  after(() => browser?.close());

  beforeEach(async () => {
    page = await browser.newPage({ viewport: { width: 1320, height: 900 } });
    page.setDefaultTimeout(PAGE_TIMEOUT_MS);
    pageFailures = [];
    page.on("pageerror", (error) => pageFailures.push(error.message));
    page.on("console", (message) => {
      if (/Content Security Policy|Trusted/.test(message.text())) pageFailures.push(message.text());
    });
    page.on("request", (request) => {
      if (!request.url().startsWith(`${getBaseUrl()}/`)) pageFailures.push(request.url());
    });
    const response = await page.goto(getBaseUrl());
    assert.match(response?.headers()["content-security-policy"] ?? "", /^default-src 'none';/);
  });

  afterEach(async (context) => {
    if (SCREENSHOT_DIRECTORY) {
      const path = join(SCREENSHOT_DIRECTORY, `${context.name.replace(/\W+/g, "-")}.png`);
      await page.screenshot({ path, fullPage: true });
    }
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
    assert.deepEqual(pageFailures, []);
  });
}

/**
 * @template T
 * @param {ChildProcess} network whose exit ends the attempts
 * @param {() => Promise<T>} attempt
 */
export async function retryUntilSuccess(network, attempt) {
  for (const deadline = Date.now() + NETWORK_TIMEOUT_MS; ; await setTimeout(250)) {
    try {
      return await attempt();
    } catch (error) {
      if (Date.now() > deadline || network.exitCode !== null) throw error;
    }
  }
}

/** @param {string} name */
export function getPanel(name) {
  return page.getByRole("region", { name, exact: true });
}

/** @param {string} path the URL fragment without its leading `#/` */
export function openView(path) {
  return page.goto(new URL(`#/${path}`, page.url()).href);
}

/**
 * @param {string} kind
 * @param {string | number} identifier
 */
export async function submitSearch(kind, identifier) {
  await page.getByLabel("Kind").selectOption(kind);
  await page.getByLabel("Identifier").fill(String(identifier));
  await page.keyboard.press("Enter");
}

/** Asserts that neither the page nor any table scrolls horizontally. */
export async function assertCellsOnScreen() {
  const overflowing = await page
    .locator("html, .scroll")
    .evaluateAll((elements) =>
      elements
        .filter((element) => element.scrollWidth > element.clientWidth)
        .map((element) => element.textContent.slice(0, 60)),
    );
  assert.deepEqual(overflowing, []);
}

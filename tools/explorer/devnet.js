// Runs `proofledger devnet` and further commands in its directory.

/** @import { ChildProcess } from "node:child_process" */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before } from "node:test";
import { promisify } from "node:util";
import { PROOFLEDGER, registerPageHooks, retryUntilSuccess } from "./harness.js";

/** Four validators for the enclosing suite, whose tests open the explorer of validator 0. */
export class Devnet {
  #directory = "";
  /** @type {ChildProcess[]} */
  #processes = [];
  /** @type {{ pid: number, url: string }[]} */
  #validators = [];

  /** @param {string} options of `proofledger devnet` */
  constructor(options) {
    before(async () => {
      this.#directory = mkdtempSync(join(tmpdir(), "proofledger-explorer-"));
      const devnet = this.spawnCommand(`devnet --directory . ${options}`);
      let output = "";
      devnet.stdout.on("data", (chunk) => (output += chunk));
      await retryUntilSuccess(devnet, async () => assert.match(output, /The network is ready/));
      const matches = output.matchAll(/process (\d+), API and explorer at (\S+)/g);
      this.#validators = Array.from(matches, ([, pid, url]) => ({ pid: Number(pid), url }));
    });
    after(async () => {
      await Promise.all(this.#processes.map(stopProcess));
      rmSync(this.#directory, { recursive: true });
    });
    registerPageHooks(() => this.#validators[0].url);
  }

  /** @param {string} command the arguments, separated by spaces */
  spawnCommand(command) {
    const child = spawn(PROOFLEDGER, command.split(" "), { cwd: this.#directory });
    let errorOutput = "";
    child.stdout.resume();
    child.stderr.on("data", (chunk) => (errorOutput += chunk));
    child.on("close", (exitCode) => exitCode && console.error(`${command}:\n${errorOutput}`));
    this.#processes.push(child);
    return child;
  }

  /** @param {string} command the arguments, separated by spaces */
  async runCommand(command) {
    return (await promisify(execFile)(PROOFLEDGER, command.split(" "), { cwd: this.#directory }))
      .stdout;
  }

  /**
   * @param {number} slot
   * @returns {Promise<number>} the challenge's identifier
   */
  async fileChallenge(slot) {
    const command = `challenge --customer 0 --key customer-0.key --slot ${slot} --no-wait`;
    return Number(await this.runCommand(command));
  }

  /**
   * @param {number} index
   * @param {NodeJS.Signals} signal
   */
  signalValidator(index, signal) {
    process.kill(this.#validators[index].pid, signal);
  }

  /** @param {number} index of a validator that has exited */
  restartValidator(index) {
    const { pid } = this.spawnCommand(`node --config validator-${index}/node.toml`);
    this.#validators[index].pid = pid ?? assert.fail(`cannot start validator ${index}`);
  }

  /**
   * Returns the first successful response of validator 0.
   * @param {string} path
   */
  waitForResponse(path) {
    return retryUntilSuccess(this.#processes[0], async () => {
      const response = await fetch(`${this.#validators[0].url}/${path}`);
      if (!response.ok) assert.fail(await response.text());
      return response;
    });
  }
}

/** @param {ChildProcess} child */
export async function stopProcess(child) {
  if (child.kill("SIGINT")) await once(child, "exit");
}

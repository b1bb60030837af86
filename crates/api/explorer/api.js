// Reads the validator's HTTP API.

/** @import { ErrorBody } from "openapi-schema" */

/** Amounts of collateral can exceed 2^53, so they are parsed exactly. They are only displayed. */
const AMOUNT_KEYS = new Set(["amount", "collateral", "debt", "pending_deposit", "withdrawn_total"]);
const REQUEST_TIMEOUT_MS = 5000;

export class ApiError extends Error {
  /** @param {ErrorBody} body */
  constructor(body) {
    super(body.message);
    this.code = body.code;
  }
}

/**
 * @param {string} path relative to `/v1/`
 * @returns {Promise<any>} the body, whose type the caller declares
 */
export async function fetchJson(path) {
  const { response, text } = await fetchText(path);
  let body;
  try {
    body = JSON.parse(text, reviveAmount);
  } catch {
    throw new Error(`HTTP status ${response.status} without a JSON body`);
  }
  if (response.ok) return body;
  throw body?.code && body.message
    ? new ApiError(body)
    : new Error(`HTTP status ${response.status}`);
}

/** @param {string} path relative to `/v1/` */
async function fetchText(path) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  try {
    const response = await fetch(`v1/${path}`, { signal });
    return { response, text: await response.text() };
  } catch {
    throw new Error(
      signal.aborted ? `no response in ${REQUEST_TIMEOUT_MS / 1000} s` : "no connection",
    );
  }
}

/**
 * Like `fetchJson`, but gives `null` for the error `absenceCode`.
 * @param {string} path
 * @param {"not_found" | "not_certified"} absenceCode
 */
export async function fetchOptionalJson(path, absenceCode) {
  try {
    return await fetchJson(path);
  } catch (error) {
    if (error instanceof ApiError && error.code === absenceCode) return null;
    throw error;
  }
}

/**
 * @param {string} key
 * @param {unknown} value
 * @param {{ source: string }} [context]
 */
function reviveAmount(key, value, context) {
  return context && AMOUNT_KEYS.has(key) ? BigInt(context.source) : value;
}

// Saves a whole list as a CSV file, with the fields that the API gives. A slash also gets its refund.

import { fetchJson } from "./api.js";
import { createElement } from "./components.js";
import { findRefund, formatNumber } from "./format.js";

const REQUEST_ROW_COUNT = 1000;
/** The browser holds all rows in memory. */
const MAX_ROW_COUNT = 100_000;

/**
 * @param {string} path of a paged endpoint, ending in `?` or `&`
 * @param {string} fileName
 * @param {string} itemName the heading for items that are not objects
 * @returns {Promise<number>} the row count
 */
export async function exportList(path, fileName, itemName) {
  let items = await fetchItems(path);
  if (path.startsWith("slashes?")) {
    const refunds = Map.groupBy(await fetchItems("refunds?"), (refund) => refund.slash_sequence);
    items = items.map((slash) => ({
      ...slash,
      refund_period: findRefund(refunds.get(slash.sequence) ?? [], slash)?.period,
    }));
  }
  const rows = items.map((item) =>
    typeof item === "object" ? flattenItem(item) : { [itemName]: item },
  );
  const headings = [...new Set(rows.flatMap(Object.keys))];
  const lines = [headings, ...rows.map((row) => headings.map((heading) => row[heading]))];
  // The byte order mark makes spreadsheets read UTF-8.
  const parts = ["\ufeff", ...lines.map((cells) => `${cells.map(formatCell).join(",")}\r\n`)];
  const href = URL.createObjectURL(new Blob(parts, { type: "text/csv" }));
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
  return rows.length;
}

/**
 * @param {string} path of a paged endpoint, ending in `?` or `&`
 * @returns {Promise<any[]>}
 */
async function fetchItems(path) {
  const items = [];
  for (let cursorParameter = ""; ;) {
    const page = await fetchJson(`${path}limit=${REQUEST_ROW_COUNT}${cursorParameter}`);
    items.push(...page.items);
    if (items.length > MAX_ROW_COUNT) {
      const limit = formatNumber(MAX_ROW_COUNT);
      throw new Error(`the list has more than ${limit} rows; use the command line`);
    }
    if (page.next_cursor === null) return items;
    cursorParameter = `&cursor=${page.next_cursor}`;
  }
}

/**
 * Names the fields of a nested object like `content.size_bytes`.
 * @param {object} item
 * @returns {Record<string, unknown>}
 */
function flattenItem(item, prefix = "") {
  const entries = Object.entries(item).flatMap(([name, value]) =>
    typeof value === "object" && value !== null && !isScalarList(value)
      ? Object.entries(flattenItem(value, `${prefix}${name}.`))
      : [[prefix + name, value]],
  );
  return Object.fromEntries(entries);
}

/** @param {object} value */
function isScalarList(value) {
  return Array.isArray(value) && value.every((element) => typeof element !== "object");
}

/** @param {unknown} value */
function formatCell(value) {
  const text = Array.isArray(value) ? value.join(" ") : String(value ?? "");
  // A spreadsheet would evaluate text that starts like a formula.
  const inert = /^\s*[=+\-@]/.test(text) ? `'${text}` : text;
  return /[",;\s]/.test(inert) ? `"${inert.replaceAll('"', '""')}"` : inert;
}

// Lists that show one page at a time. The URL holds the cursors of each, from the newest.

/** @import { Columns } from "./components.js" */

import { fetchJson } from "./api.js";
import {
  createBlock,
  createElement,
  createErrorMessage,
  createPanel,
  createTable,
  setKey,
} from "./components.js";
import { isIdentifier, parseRoute } from "./route.js";

const PAGE_ROW_COUNT = 15;
/** Stands for the first page, which has no cursor. */
const FIRST_PAGE = "first";

/**
 * @template Item
 * @template [Row=Item]
 * @param {object} list
 * @param {string} list.name the URL parameter that holds the cursors
 * @param {string} list.title
 * @param {string} list.path of a paged endpoint, ending in `?` or `&`
 * @param {Columns<Row>} list.columns
 * @param {(item: Item) => Promise<Row>} [list.fetchRow] adds data that the endpoint lacks
 */
export async function renderPagedPanel({ name, title, path, columns, fetchRow }) {
  const cursors = parseCursors(name);
  const isFirstPage = cursors[0] === FIRST_PAGE;
  /** @type {Record<string, string[]>} the cursors that each button leads to */
  const targets = { First: isFirstPage ? [] : [FIRST_PAGE], Previous: cursors.slice(1), Next: [] };
  let content;
  try {
    const cursorParameter = isFirstPage ? "" : `&cursor=${cursors[0]}`;
    const page = await fetchJson(`${path}limit=${PAGE_ROW_COUNT}${cursorParameter}`);
    const rows = fetchRow ? await Promise.all(page.items.map(fetchRow)) : page.items;
    const lastPageText = isFirstPage ? "None" : "No further rows";
    const emptyText = page.next_cursor === null ? lastPageText : "None in this range";
    content = createTable(rows, columns, emptyText);
    if (page.next_cursor !== null) targets.Next = [String(page.next_cursor), ...cursors];
  } catch (error) {
    content = createErrorMessage(error);
  }
  const buttons = Object.entries(targets).map(([text, target]) =>
    createPageButton(text, name, target),
  );
  const hasOtherPages = buttons.some((button) => button.value !== "");
  return setKey(
    name,
    createPanel(title, content, hasOtherPages ? createBlock("actions", ...buttons) : ""),
  );
}

/** @param {string} name */
function parseCursors(name) {
  const cursors = parseRoute().parameters.get(name)?.split("-");
  const isValid = cursors?.every((cursor) => cursor === FIRST_PAGE || isIdentifier(cursor));
  return cursors && isValid ? cursors : [FIRST_PAGE];
}

/**
 * Returns a button whose `value` is the URL fragment that it opens.
 * @param {string} text
 * @param {string} name
 * @param {string[]} cursors
 */
function createPageButton(text, name, cursors) {
  // The `disabled` attribute would take the focus from "Next" on the last page.
  if (cursors.length === 0) return createElement("button", { ariaDisabled: "true" }, text);
  const { path, parameters } = parseRoute();
  parameters.set(name, cursors.join("-"));
  parameters.delete(name, FIRST_PAGE);
  const value = parameters.size === 0 ? `#/${path}` : `#/${path}?${parameters}`;
  return createElement("button", { value }, text);
}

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
import { exportList } from "./export.js";
import { formatNumber } from "./format.js";
import { isIdentifier, normalizeIdentifier, parseRoute } from "./route.js";

const PAGE_ROW_COUNT = 15;
/** Stands for the first page, which has no cursor. */
const FIRST_PAGE = "first";

/** @type {Map<string, string>} the state of the last export of each path of the current view */
const exportStates = new Map();

/**
 * @template Item
 * @template [Row=Item]
 * @param {object} list
 * @param {string} list.name the URL parameter that holds the cursors
 * @param {string} list.title
 * @param {string} list.path of a paged endpoint, ending in `?` or `&`
 * @param {Columns<Row>} list.columns the first of which shows what a cursor selects
 * @param {(item: Item) => Promise<Row>} [list.fetchRow] adds data that the endpoint lacks
 * @param {number} [list.rowCount] of the whole list
 */
export async function renderPagedPanel({ name, title, path, columns, fetchRow, rowCount }) {
  const cursors = parseCursors(name);
  const isFirstPage = cursors[0] === FIRST_PAGE;
  const keyName = Object.keys(columns)[0].toLowerCase();
  /** @type {Record<string, string[]>} the cursors that each button leads to */
  const targets = { First: isFirstPage ? [] : [FIRST_PAGE], Previous: cursors.slice(1), Next: [] };
  let content;
  let hasRows = false;
  try {
    const cursorParameter = isFirstPage ? "" : `&cursor=${cursors[0]}`;
    const page = await fetchJson(`${path}limit=${PAGE_ROW_COUNT}${cursorParameter}`);
    const rows = fetchRow ? await Promise.all(page.items.map(fetchRow)) : page.items;
    const lastPageText = isFirstPage ? "None" : "No further rows";
    const emptyText = page.next_cursor === null ? lastPageText : "None in this range";
    content = createTable(rows, columns, emptyText);
    hasRows = rows.length > 0;
    if (page.next_cursor !== null) targets.Next = [String(page.next_cursor), ...cursors];
  } catch (error) {
    content = createErrorMessage(error);
  }
  const buttons = Object.entries(targets).map(([text, target]) =>
    createPageButton(text, name, target),
  );
  const hasOtherPages = buttons.some((button) => button.value !== "");
  const position = createBlock("note", describePosition(cursors, keyName, rowCount));
  const actions = createBlock(
    "actions paging",
    ...(hasOtherPages ? [...buttons, position, createJumpForm(name, keyName)] : []),
    createExportForm(name, path, keyName),
  );
  return setKey(name, createPanel(title, content, hasRows || hasOtherPages ? actions : ""));
}

/**
 * @param {string[]} cursors
 * @param {string} keyName
 * @param {number} [rowCount]
 */
function describePosition(cursors, keyName, rowCount) {
  const start = cursors[cursors.length - 1];
  const page = `Page ${formatNumber(cursors.length)}`;
  // The API does not tell how many rows precede the target of a jump.
  if (start !== FIRST_PAGE) return `${page} from ${keyName} ${start}`;
  if (rowCount === undefined) return page;
  return `${page} of ${formatNumber(Math.max(cursors.length, Math.ceil(rowCount / PAGE_ROW_COUNT)))}`;
}

/** @param {string} name */
function parseCursors(name) {
  const cursors = parseRoute().parameters.get(name)?.split("-");
  const isValid = cursors?.every((cursor) => cursor === FIRST_PAGE || isIdentifier(cursor));
  return cursors && isValid ? cursors : [FIRST_PAGE];
}

/**
 * @param {string} name
 * @param {string[]} cursors
 */
function buildFragment(name, cursors) {
  const { path, parameters } = parseRoute();
  parameters.set(name, cursors.join("-"));
  parameters.delete(name, FIRST_PAGE);
  return parameters.size === 0 ? `#/${path}` : `#/${path}?${parameters}`;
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
  return createElement("button", { value: buildFragment(name, cursors) }, text);
}

/**
 * A refresh keeps the old element, so a form holds its arguments in attributes and has no listener.
 * @param {string} name
 * @param {string} keyName
 */
function createJumpForm(name, keyName) {
  const label = `Go to ${keyName}`;
  // The type checker cannot expand all properties of an input, which `createElement` would need.
  const input = Object.assign(document.createElement("input"), {
    name: "cursor",
    ariaLabel: label,
    placeholder: label,
    inputMode: "numeric",
    required: true,
  });
  input.autocomplete = "off";
  const form = createElement(
    "form",
    { className: "jump" },
    input,
    createElement("button", {}, "Go"),
  );
  form.dataset.name = name;
  return form;
}

/**
 * @param {string} name
 * @param {string} path
 * @param {string} keyName
 */
function createExportForm(name, path, keyName) {
  const form = createElement(
    "form",
    { className: "export" },
    createElement("output", { className: "note" }, exportStates.get(path) ?? ""),
    createElement("button", {}, "Export CSV"),
  );
  Object.assign(form.dataset, { name, path, keyName });
  return form;
}

/** @param {HTMLFormElement} form */
function submitJump(form) {
  const input = /** @type {HTMLInputElement} */ (form.querySelector("input"));
  const cursor = normalizeIdentifier(input.value);
  if (isIdentifier(cursor)) {
    location.hash = buildFragment(String(form.dataset.name), [cursor]);
    return;
  }
  input.setCustomValidity("Enter a whole number, such as 42 or 1,500.");
  input.reportValidity();
  input.addEventListener("input", () => input.setCustomValidity(""), { once: true });
}

/** @param {HTMLFormElement} form */
async function submitExport(form) {
  const { name = "", path = "", keyName = "" } = form.dataset;
  const runningState = "Exporting…";
  if (exportStates.get(path) === runningState) return;
  showExportState(path, runningState);
  const fileName = `${parseRoute().path.replaceAll("/", "-")}-${name}.csv`;
  const state = await exportList(path, fileName, keyName).then(
    (rowCount) => `Exported ${formatNumber(rowCount)} ${rowCount === 1 ? "row" : "rows"}`,
    (error) => `The export failed: ${error.message}`,
  );
  showExportState(path, state);
}

/**
 * It does not wait for a refresh, because an outage allows none.
 * @param {string} path
 * @param {string} state
 */
function showExportState(path, state) {
  exportStates.set(path, state);
  const selector = `form.export[data-path="${CSS.escape(path)}"] output`;
  document.querySelector(selector)?.replaceChildren(state);
}

/** @param {Element} main */
export function handleListForms(main) {
  main.addEventListener("submit", (event) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.target);
    if (form.matches(".jump")) submitJump(form);
    else submitExport(form);
  });
  addEventListener("hashchange", () => exportStates.clear());
}

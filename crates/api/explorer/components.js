// Builds elements. Strings become text nodes, never markup.

/** @import { Slash } from "openapi-schema" */
/** @typedef {Node | string} Content */
/** @typedef {"good" | "warning" | "bad" | "neutral"} Tone */
/**
 * The cell renderer of each column, by heading.
 * @template T
 * @typedef {Record<string, (item: T) => Content>} Columns
 */

import { ApiError, fetchJson } from "./api.js";
import { formatNumber } from "./format.js";

const PAGE_ROW_COUNT = 15;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Content[]} children
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * @param {string} className
 * @param {Content[]} children
 */
export function createBlock(className, ...children) {
  return createElement("div", { className }, ...children);
}

/**
 * Makes `content` the only child. Equal content is kept, with its focus and text selection.
 * @param {Element} container
 * @param {Node} content
 */
export function updateContent(container, content) {
  if (!content.isEqualNode(container.firstChild)) container.replaceChildren(content);
}

/**
 * @param {string} title
 * @param {Content[]} children
 */
export function createPanel(title, ...children) {
  return createElement(
    "section",
    { ariaLabel: title },
    createElement("h2", {}, title),
    ...children,
  );
}

/**
 * @param {string} title
 * @param {Content} value
 * @param {Content[]} details
 */
export function createStatistic(title, value, ...details) {
  return createPanel(
    title,
    createBlock("value", value),
    ...details.map((detail) => createBlock("note", detail)),
  );
}

/**
 * @param {number} value
 * @param {number} max
 */
export function createProgressBar(value, max) {
  return createElement("progress", { max: Math.max(max, 1), value });
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function createBadge(tone, text) {
  return createElement("span", { className: `badge ${tone}` }, text);
}

/**
 * @param {string} view
 * @param {number | null | undefined} identifier
 */
export function createLink(view, identifier, text = String(identifier)) {
  return identifier == null
    ? "none"
    : createElement("a", { href: `#/${view}/${identifier}` }, text);
}

/**
 * @param {number} slot
 * @param {number} period
 */
export function createVerdictLink(slot, period, text = String(slot)) {
  return createElement("a", { href: `#/slot/${slot}/${period}` }, text);
}

/**
 * @param {string} path relative to `/v1/`
 * @param {string} text
 */
export function createDownloadLink(path, text) {
  return createElement(
    "a",
    { href: `v1/${path}`, download: `${path.replaceAll("/", "-")}.json` },
    text,
  );
}

/** @param {string} text */
export function createCode(text) {
  return createElement("code", {}, text);
}

/** @param {unknown} error */
export function createErrorMessage(error) {
  return createBlock(
    "message bad",
    error instanceof ApiError ? error.message : `the request to the validator failed: ${error}`,
  );
}

/** @param {Record<string, Content>} fields */
export function createFieldList(fields) {
  const children = Object.entries(fields).flatMap(([name, value]) => [
    createElement("dt", {}, name),
    createElement("dd", {}, value),
  ]);
  return createElement("dl", {}, ...children);
}

/**
 * @template T
 * @param {T[]} items
 * @param {Columns<T>} columns
 */
export function createTable(items, columns) {
  if (items.length === 0) return createBlock("empty", "None");
  const headings = Object.keys(columns).map((heading) => createElement("th", {}, heading));
  const rows = items.map((item) => {
    const cells = Object.values(columns).map((renderCell) =>
      createElement("td", {}, renderCell(item)),
    );
    return createElement("tr", {}, ...cells);
  });
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  return createElement("table", {}, head, createElement("tbody", {}, ...rows));
}

/**
 * Shows one page of a list at a time, so that its length does not matter.
 * @template T
 * @param {string} title
 * @param {string} path of a paged endpoint, ending in `?` or `&`
 * @param {Columns<T>} columns
 */
export async function createPagedPanel(title, path, columns) {
  const container = createBlock("pages");

  /** @param {number[]} cursors of this page (first) and of those before it */
  async function showPage(cursors) {
    /** @type {{ items: T[], next_cursor: number | null }} */
    const page = await fetchJson(`${path}cursor=${cursors[0]}&limit=${PAGE_ROW_COUNT}`);
    const buttons = [
      createButton("Previous", cursors.slice(1)),
      createButton("Next", page.next_cursor === null ? [] : [page.next_cursor, ...cursors]),
    ];
    container.replaceChildren(createBlock("scroll", createTable(page.items, columns)));
    if (buttons.some((button) => !button.disabled))
      container.append(createBlock("actions", ...buttons));
  }

  /**
   * @param {string} text
   * @param {number[]} cursors
   */
  function createButton(text, cursors) {
    const onclick = () => showPage(cursors).catch(showError);
    return createElement("button", { disabled: cursors.length === 0, onclick }, text);
  }

  /** @param {unknown} error */
  function showError(error) {
    container.replaceChildren(createErrorMessage(error));
  }

  await showPage([0]).catch(showError);
  return createPanel(title, container);
}

/** @type {Columns<Slash>} */
export const SLASH_COLUMNS = {
  Sequence: (slash) => String(slash.sequence),
  Provider: (slash) => createLink("provider", slash.provider),
  Slot: (slash) => createLink("slot", slash.slot),
  Period: (slash) => String(slash.period),
  Cause: ({ slot, period, challenge }) =>
    challenge == null
      ? createVerdictLink(slot, period, "missing proof")
      : createLink("challenge", challenge, "missed challenge"),
  Amount: (slash) => formatNumber(slash.amount),
};

// Builds elements. Strings become text nodes, never markup.

/** @import { ErrorBody, Slash } from "openapi-schema" */
/** @typedef {Node | string} Content */
/** @typedef {"good" | "warning" | "bad" | "neutral"} Tone */
/**
 * The cell renderer of each column, by heading.
 * @template T
 * @typedef {Record<string, (item: T) => Content>} Columns
 */

import { ApiError } from "./api.js";
import { formatDateTime, formatNumber } from "./format.js";

/** @type {Partial<Record<ErrorBody["code"], Tone>>} the errors that end without intervention */
const ERROR_TONES = {
  not_certified: "neutral",
  not_ready: "warning",
  history_incomplete: "warning",
};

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
 * Sets the key by which a refresh recognizes `element` among its siblings.
 * @param {string} key
 * @param {HTMLElement} element
 */
export function setKey(key, element) {
  element.dataset.key = key;
  return element;
}

/**
 * @param {string} title
 * @param {Content[]} children
 */
export function createPanel(title, ...children) {
  const heading = createElement("h2", {}, title);
  return setKey(title, createElement("section", { ariaLabel: title }, heading, ...children));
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
  if (error instanceof ApiError) {
    return createBlock(`message ${ERROR_TONES[error.code] ?? "bad"}`, error.message);
  }
  const cause = error instanceof Error ? error.message : error;
  return createBlock("message bad", `the request to the validator failed: ${cause}`);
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
 * @param {Columns<T>} columns the first of which identifies a row
 */
export function createTable(items, columns, emptyText = "None") {
  const headings = Object.keys(columns).map((heading) => createElement("th", {}, heading));
  const rows = items.map((item) => {
    const cells = Object.entries(columns).map(([heading, renderCell]) => {
      const cell = createElement("td", {}, renderCell(item));
      cell.dataset.heading = heading;
      return cell;
    });
    return setKey(cells[0].textContent, createElement("tr", {}, ...cells));
  });
  if (rows.length === 0) {
    const cell = createElement("td", { className: "empty", colSpan: headings.length }, emptyText);
    rows.push(createElement("tr", {}, cell));
  }
  const head = createElement(
    "thead",
    { hidden: items.length === 0 },
    createElement("tr", {}, ...headings),
  );
  return createBlock(
    "scroll",
    createElement("table", {}, head, createElement("tbody", {}, ...rows)),
  );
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
  Time: ({ time_ms }) => (time_ms == null ? "–" : formatDateTime(time_ms)),
};

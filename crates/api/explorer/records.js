// Events, refunds and the slots without a provider.

/** @import { Event, Page_Event, Page_Refund, Refund, Slash, UnownedSlot } from "openapi-schema" */
/** @import { Columns, Content } from "./components.js" */

import { fetchJson } from "./api.js";
import { createBadge, createElement, createLink } from "./components.js";
import { findRefund, formatDateTime, formatName, formatNumber } from "./format.js";
import { renderPagedPanel } from "./paging.js";

const MAX_LISTED_ITEMS = 5;
/** The view that each field's identifier leads to. */
const FIELD_VIEWS = new Map([
  ["provider", "provider"],
  ["previous_provider", "provider"],
  ["customer", "customer"],
  ["previous_customer", "customer"],
  ["slot", "slot"],
  ["slots", "slot"],
]);

/** @type {Columns<Event>} */
const EVENT_COLUMNS = {
  Sequence: (event) => String(event.sequence),
  Period: (event) => String(event.period),
  Event: renderKind,
  Details: (event) => createElement("span", {}, ...renderFields(splitEvent(event).fields)),
  Time: ({ time_ms }) => (time_ms == null ? "–" : formatDateTime(time_ms)),
};

/** @type {Columns<UnownedSlot>} */
const UNOWNED_COLUMNS = {
  Slot: (row) => createLink("slot", row.slot),
  Customer: (row) => createLink("customer", row.customer),
  "Last provider": (row) => createLink("provider", row.last_provider),
  "Since period": (row) => String(row.since_period ?? "–"),
  Reason: (row) => formatName(row.reason ?? "–"),
  "Offered to": (row) => createLink("provider", row.offer?.provider),
};

/**
 * Returns the name and the fields of the variant that `value` encodes.
 * @param {object | string} value
 * @returns {[string, any]}
 */
function splitVariant(value) {
  return typeof value === "string" ? [value, {}] : Object.entries(value)[0];
}

/** @param {Event} event */
function splitEvent({ body }) {
  if (!("operation" in body)) {
    const [kind, fields] = splitVariant(body);
    return { kind, fields, rejection: null };
  }
  const [signer, { operation, provider }] = splitVariant(body.operation.signed);
  const [kind, fields] = splitVariant(operation);
  return {
    kind: signer === "market" ? kind : `${kind} by the ${signer}`,
    fields: provider === undefined ? fields : { provider, ...fields },
    rejection: body.operation.rejection,
  };
}

/** @param {Event} event */
function renderKind(event) {
  const { kind, rejection } = splitEvent(event);
  const badge = rejection ? [" ", createBadge("bad", `rejected: ${formatName(rejection)}`)] : [];
  return createElement("span", {}, formatName(kind), ...badge);
}

/**
 * Lists the fields that are not null, and those of nested objects.
 * @param {object} fields
 * @returns {Content[]}
 */
function renderFields(fields) {
  const parts = Object.entries(fields).flatMap(([name, value]) => {
    if (value === null) return [];
    if (typeof value === "object" && !Array.isArray(value)) return [renderFields(value)];
    const items = [value].flat();
    const listed = items
      .slice(0, MAX_LISTED_ITEMS)
      .flatMap((item) => [" ", renderValue(name, item)]);
    const omittedCount = items.length - MAX_LISTED_ITEMS;
    return [[formatName(name), ...listed, omittedCount > 0 ? ` and ${omittedCount} more` : ""]];
  });
  return parts.flatMap((part, index) => (index === 0 ? part : [", ", ...part]));
}

/**
 * @param {string} name
 * @param {unknown} value
 */
function renderValue(name, value) {
  const view = FIELD_VIEWS.get(name);
  if (view && typeof value === "number") return createLink(view, value);
  if (typeof value === "bigint" || typeof value === "number") return formatNumber(value);
  if (typeof value === "object") return "…";
  const text = String(value);
  // The element keeps a refund's reason from reordering the text around it.
  return /^[0-9a-f]{64,}$/.test(text) ? `${text.slice(0, 12)}…` : createElement("bdi", {}, text);
}

/** @param {string} filter query parameters, each followed by `&` */
export function renderEvents(filter) {
  return renderPagedPanel({
    name: "events",
    title: "Events",
    path: `events?${filter}order=descending&`,
    columns: EVENT_COLUMNS,
  });
}

export function renderRecords() {
  const unowned = renderPagedPanel({
    name: "unowned",
    title: "Slots without a provider",
    path: "unowned-slots?",
    columns: UNOWNED_COLUMNS,
  });
  return Promise.all([renderEvents(""), unowned]);
}

/**
 * Returns the refund that gives the amount of `slash` back to its provider.
 * @param {Slash} slash
 * @returns {Promise<Refund | undefined>}
 */
export async function fetchRefund(slash) {
  /** @type {Page_Refund} */
  const { items } = await fetchJson(`refunds?cursor=${slash.sequence}&limit=1`);
  return findRefund(items, slash);
}

/**
 * Returns the changes of provider or customer among the last events of `slot`, newest first.
 * @param {number} slot
 * @param {string} filter query parameters, each followed by `&`
 */
export async function fetchSlotChanges(slot, filter) {
  /** @type {Page_Event} */
  const { items } = await fetchJson(`events?slot=${slot}&${filter}order=descending&limit=100`);
  return items.flatMap(({ body }) => ("slot_changed" in body ? [body.slot_changed] : []));
}

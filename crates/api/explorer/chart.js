// Draws the counted proofs against time.

/** @import { Page_ProgressSample } from "openapi-schema" */
/** @typedef {Page_ProgressSample["items"][number]} ProgressSample */

import { createBlock } from "./components.js";
import { formatCompactNumber, formatTime } from "./format.js";

const HEIGHT = 240;
const MARGIN = { top: 24, right: 8, bottom: 26, left: 46 };
const TIME_LABEL_SPACING = 130;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * @param {ProgressSample[]} samples in ascending order of time
 * @param {number} width in pixels
 */
export function drawProofChart(samples, width) {
  if (samples.length < 2) return createBlock("empty", "Waiting for the first samples");
  const [startMs, endMs] = [samples[0].commit_time_ms, samples[samples.length - 1].commit_time_ms];
  const maxCount = Math.max(1, ...samples.map((sample) => sample.owed_count));
  const [left, right, top, bottom] = [
    MARGIN.left,
    width - MARGIN.right,
    MARGIN.top,
    HEIGHT - MARGIN.bottom,
  ];
  /** @param {number} timeMs */
  const getX = (timeMs) => left + ((right - left) * (timeMs - startMs)) / (endMs - startMs);
  /** @param {number} count */
  const getY = (count) => bottom - ((bottom - top) * count) / maxCount;

  const chart = createShape("svg", {
    viewBox: `0 0 ${width} ${HEIGHT}`,
    role: "img",
    "aria-label": "Counted and owed proofs against time",
  });
  for (const fraction of [0, 0.25, 0.5, 0.75, 1]) {
    const count = Math.round(fraction * maxCount);
    chart.append(
      createShape("path", { class: "grid", d: `M${left},${getY(count)}H${right}` }),
      createShape(
        "text",
        { x: left - 8, y: getY(count) + 4, "text-anchor": "end" },
        formatCompactNumber(count),
      ),
    );
  }
  const labelIntervalMs = 1000 * Math.ceil(((endMs - startMs) * TIME_LABEL_SPACING) / width / 1000);
  for (
    let timeMs = startMs;
    getX(timeMs) < right - TIME_LABEL_SPACING / 4;
    timeMs += labelIntervalMs
  ) {
    chart.append(
      createShape(
        "text",
        { x: getX(timeMs), y: HEIGHT - 6, "text-anchor": "middle" },
        formatTime(timeMs),
      ),
    );
  }
  for (const [period, periodSamples] of Map.groupBy(samples, (sample) => sample.period)) {
    /** @param {"owed_count" | "proved_count"} field */
    const getPath = (field) =>
      "M" +
      periodSamples
        .map((sample) => `${getX(sample.commit_time_ms)},${getY(sample[field])}`)
        .join("L");
    const [startX, endX] = [0, periodSamples.length - 1].map((index) =>
      getX(periodSamples[index].commit_time_ms),
    );
    chart.append(
      createShape("path", { class: "area", d: `${getPath("proved_count")}V${bottom}H${startX}Z` }),
      createShape("path", { class: "owed", d: getPath("owed_count") }),
      createShape("path", { class: "counted", d: getPath("proved_count") }),
      createShape("path", { class: "grid", d: `M${startX},4V${bottom}` }),
      createShape("text", { x: startX + 6, y: 14 }, endX - startX > 70 ? `Period ${period}` : ""),
    );
  }
  return chart;
}

// Plots the document of history.go.
import { createElement, createProblem, createSVGElement, createTable, setContent } from "./elements.js";
import { formatCount, formatTime } from "./format.js";
import { fetchJSON } from "./poll.js";

/** @typedef {import("./elements.js").Content} Content */
/** @typedef {{labels: string[], getFraction: (value: number) => number}} Axis Its labels ascend, evenly spaced. */

const PLOT_WIDTH = 900;
const PLOT_HEIGHT = 100;

let query = "";
let latest = null;
// The fraction of the plots' width whose values are shown as text.
let pointerFraction = 1;

/** @type {(rate: number) => string} */
const formatRate = (rate) => (rate < 10 ? String(Number(rate.toFixed(2))) : formatCount(rate));
/** @type {(milliseconds: number) => string} */
const formatLatency = (milliseconds) => `${Number(milliseconds.toPrecision(2)).toLocaleString("en-US")} ms`;

/** @type {(values: number[]) => Axis} */
function createLinearAxis(values) {
  const highest = Math.max(1, ...values);
  const top = [1, 2, 4, 6, 8, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(highest))).find((bound) => bound >= highest);
  return { labels: [0, top / 2, top].map(formatRate), getFraction: (value) => value / top };
}

/** @type {(values: number[]) => Axis} */
function createLogarithmicAxis(values) {
  const [bottom, top] = [Math.floor(Math.log10(Math.min(1, ...values))), Math.ceil(Math.log10(Math.max(10, ...values)))];
  return {
    labels: Array.from({ length: top - bottom + 1 }, (_, index) => formatLatency(10 ** (bottom + index))),
    getFraction: (value) => (Math.log10(value) - bottom) / (top - bottom),
  };
}

/** @type {(time: number) => number} */
const getX = (time) => (PLOT_WIDTH * (time - latest.startTime)) / (latest.endTime - latest.startTime);

/** @type {(title: string, suffix: string, createAxis: (values: number[]) => Axis, format: (value: number) => string) => HTMLElement} */
function createPlot(title, suffix, createAxis, format) {
  const points = latest.points ?? [];
  const series = ["write", "read"].map((kind) => ({ kind, values: points.map((point) => point[kind + suffix]) }));
  const axis = createAxis(series.flatMap(({ values }) => values).filter((value) => value !== undefined));
  const getY = (fraction) => (PLOT_HEIGHT * (1 - fraction)).toFixed(1);
  // A point without a value interrupts the line, and "h0" draws one that has no neighbor.
  const getPath = (values) => values.map((value, index) => (value === undefined ? "" :
    `${values[index - 1] === undefined ? "M" : "L"}${getX(points[index].time).toFixed(1)} ${getY(axis.getFraction(value))}h0`)).join("");
  const createMark = (className, time, ...children) =>
    createSVGElement("path", { class: className, d: `M${getX(time).toFixed(1)} 0V${PLOT_HEIGHT}` }, ...children);
  const shownIndex = Math.max(0, points.findLastIndex((point) => getX(point.time) <= PLOT_WIDTH * pointerFraction));
  const shown = points[shownIndex];
  return createElement("figure", {},
    createElement("figcaption", {}, shown ? `${title} at ${formatTime(shown.time)}: ` : `${title}: no data yet`,
      ...series.filter(() => shown).map(({ kind, values }) =>
        createElement("span", { className: kind }, `${kind}s ${values[shownIndex] === undefined ? "-" : format(values[shownIndex])}`))),
    createElement("div", { className: "y-axis" }, ...axis.labels.map((label) => createElement("span", {}, label))),
    createSVGElement("svg", { viewBox: `0 0 ${PLOT_WIDTH} ${PLOT_HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": title },
      createSVGElement("path", { class: "grid", d: axis.labels.map((_, index) => `M0 ${getY(index / (axis.labels.length - 1))}H${PLOT_WIDTH}`).join("") }),
      ...(shown && pointerFraction < 1 ? [createMark("pointer", shown.time)] : []),
      ...(latest.events ?? []).map((event) => createMark(event.isCutover ? "cutover" : "event", event.time, createSVGElement("title", {}, event.text))),
      ...series.toReversed().map(({ kind, values }) => createSVGElement("path", { class: kind, d: getPath(values) }))),
    createElement("div", { className: "x-axis" }, ...[0, 1, 2, 3].map((third) =>
      createElement("span", {}, formatTime(latest.startTime + (third * (latest.endTime - latest.startTime)) / 3)))));
}

function renderPlots() {
  setContent("plots", latest ? [createPlot("Requests/s", "Rate", createLinearAxis, formatRate), createPlot("p99", "P99", createLogarithmicAxis, formatLatency)] : []);
}

/** @type {() => Promise<void>} */
export async function refreshHistory() {
  const sentQuery = query;
  const result = await fetchJSON(`history.json?${query}`).catch((error) => error);
  if (sentQuery !== query) {
    return;
  }
  if (result instanceof Error) {
    setContent("history-notes", [createProblem(`Cannot read the history: ${result.message}`)]);
    return;
  }
  latest = result;
  renderPlots();
  setContent("history-notes", [
    ...(latest.missingNodes ? [createProblem(`The plots lack the requests of these nodes, which did not answer: ${latest.missingNodes.join(", ")}. `)] : []),
    ...(latest.completeSince ? [`Before ${formatTime(latest.completeSince)}, a node's requests may be missing.`] : []),
  ]);
  setContent("events", [createTable(latest.events, latest.eventsUnknown ? "The events are unknown." : "No event.", [
    ["Time (UTC)", (event) => formatTime(event.time)],
    ["Event", (event) => event.text, "text"],
  ])]);
}

/**
 * The keys stay selected, whichever shards own them later.
 * @type {(parameters: Record<string, string>, description: Content[]) => void}
 */
export function selectHistory(parameters, description) {
  query = new URLSearchParams(parameters).toString();
  latest = null;
  setContent("history-scope", description);
  refreshHistory();
}

const plots = document.getElementById("plots");
for (const type of ["pointermove", "pointerdown", "pointerleave"]) {
  plots.addEventListener(type, (event) => {
    const bounds = event.target.closest("svg")?.getBoundingClientRect();
    // A finger leaves when it is lifted, and its values must stay.
    if (latest && (type !== "pointerleave" || event.pointerType === "mouse")) {
      pointerFraction = bounds ? (event.clientX - bounds.left) / bounds.width : 1;
      renderPlots();
    }
  });
}

const form = document.getElementById("history-form");
const selectCluster = () => selectHistory({}, ["the cluster"]);
form.addEventListener("reset", selectCluster);
form.addEventListener("submit", (event) => {
  event.preventDefault();
  const prefix = form.elements.prefix.value;
  if (prefix) {
    selectHistory({ prefix }, ["the shards of prefix ", createElement("code", { dir: "ltr" }, JSON.stringify(prefix))]);
  } else {
    selectCluster();
  }
});

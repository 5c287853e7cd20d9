// Plots the document of history.go.
import { createElement, createKey, createProblem, createRange, createSVGElement, createTable, setContent } from "./elements.js";
import { formatCount, formatTime } from "./format.js";
import { fetchJSON } from "./poll.js";

/** @typedef {{labels: string[], getFraction: (value: number) => number}} Axis Its labels ascend, evenly spaced. */
/** @typedef {{parameters: Record<string, string>, range?: import("./elements.js").KeyRange}} Selection The parameters are those of history.json. */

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
/** @type {() => number} */
const getShownIndex = () => Math.max(0, (latest.points ?? []).findLastIndex((point) => getX(point.time) <= PLOT_WIDTH * pointerFraction));

/** @type {(title: string, suffix: string, createAxis: (values: number[]) => Axis, describe: (value: number | undefined, isPartial: boolean) => string) => HTMLElement} */
function createPlot(title, suffix, createAxis, describe) {
  const points = latest.points ?? [];
  const series = ["write", "read"].map((kind) => ({ kind, values: points.map((point) => point[kind + suffix]) }));
  const axis = createAxis(series.flatMap(({ values }) => values).filter((value) => value !== undefined));
  const getY = (fraction) => (PLOT_HEIGHT * (1 - fraction)).toFixed(1);
  // A point without a value interrupts the line, and "h0" draws one that has no neighbor.
  const getPath = (values) => values.map((value, index) => (value === undefined ? "" :
    `${values[index - 1] === undefined ? "M" : "L"}${getX(points[index].time).toFixed(1)} ${getY(axis.getFraction(value))}h0`)).join("");
  const createLine = (kind, values, isPartial) => createSVGElement("path", {
    class: isPartial ? `${kind} partial` : kind,
    d: getPath(values.map((value, index) => (Boolean(points[index].isPartial) === isPartial ? value : undefined))),
  });
  const createMark = (className, time, ...children) =>
    createSVGElement("path", { class: className, d: `M${getX(time).toFixed(1)} 0V${PLOT_HEIGHT}` }, ...children);
  const shownIndex = getShownIndex();
  const shown = points[shownIndex];
  return createElement("figure", {},
    createElement("figcaption", {}, shown ? `${title} at ${formatTime(shown.time)} UTC: ` : `${title}: no data yet`,
      ...series.filter(() => shown).map(({ kind, values }) =>
        createElement("span", { className: kind }, `${kind}s ${describe(values[shownIndex], shown.isPartial)}`))),
    createElement("div", { className: "y-axis" }, ...axis.labels.map((label) => createElement("span", {}, label))),
    createSVGElement("svg", { viewBox: `0 0 ${PLOT_WIDTH} ${PLOT_HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": title },
      createSVGElement("path", { class: "grid", d: axis.labels.map((_, index) => `M0 ${getY(index / (axis.labels.length - 1))}H${PLOT_WIDTH}`).join("") }),
      ...(shown && pointerFraction < 1 ? [createMark("pointer", shown.time)] : []),
      ...(latest.events ?? []).map((event) => createMark(event.isCutover ? "cutover" : "event", event.time, createSVGElement("title", {}, event.text))),
      ...series.toReversed().flatMap(({ kind, values }) => [createLine(kind, values, true), createLine(kind, values, false)])),
    createElement("div", { className: "x-axis" }, ...[0, 1, 2, 3].map((third) =>
      createElement("span", {}, formatTime(latest.startTime + (third * (latest.endTime - latest.startTime)) / 3)))));
}

/** @type {(rate: number | undefined, isPartial: boolean) => string} */
const describeRate = (rate, isPartial) => (rate === undefined ? "unknown" : (isPartial ? "at least " : "") + formatRate(rate));

/** @type {(milliseconds: number | undefined, isPartial: boolean) => string} */
function describeLatency(milliseconds, isPartial) {
  if (milliseconds === undefined) {
    return isPartial ? "unknown" : "-";
  }
  return formatLatency(milliseconds) + (isPartial ? " (partial)" : "");
}

function renderPlots() {
  setContent("plots", latest ? [
    createPlot("Served requests/s", "Rate", createLinearAxis, describeRate),
    createPlot("p99 of served requests", "P99", createLogarithmicAxis, describeLatency),
    createPlot("Failed attempts/s", "FailureRate", createLinearAxis, describeRate),
  ] : []);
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
    ...(latest.completeSince ? [`Before ${formatTime(latest.completeSince)} UTC, a node's requests may be missing. `] : []),
    ...(latest.missingNodes || latest.completeSince ? ["A dotted line is partial, and a gap unknown. "] : []),
    ...(latest.eventsUnknown ? [createProblem("Events and cutovers may be missing, because the system shard does not answer. ")] : []),
    ...(latest.eventsOmitted ? ["Only the newest events are marked, and all cutovers."] : []),
  ]);
  setContent("events", [createTable(latest.events, latest.eventsUnknown || latest.eventsOmitted ? "The events are unknown." : "No event.", [
    ["Time (UTC)", (event) => formatTime(event.time)],
    ["Event", (event) => event.text, "text"],
  ])]);
}

/**
 * The keys stay selected, whichever shards own them later.
 * @type {(selection: Selection) => void}
 */
export function selectHistory(selection) {
  history.replaceState(selection, ""); // It survives a reload.
  showSelection(selection);
  refreshHistory();
}

/** @type {(selection: Selection) => void} */
function showSelection({ parameters, range }) {
  query = new URLSearchParams(parameters).toString();
  latest = null;
  if (parameters.prefix) {
    setContent("history-scope", ["the shards of prefix ", createKey(JSON.stringify(parameters.prefix))]);
  } else {
    setContent("history-scope", range ? ["the shards of ", createRange(range)] : ["the cluster"]);
  }
  renderPlots();
  setContent("history-notes", ["Loading…"]);
  setContent("events", []);
}

showSelection(history.state ?? { parameters: {} });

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

plots.addEventListener("keydown", (event) => {
  const offset = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
  if (offset && latest?.points) {
    event.preventDefault();
    const next = latest.points[getShownIndex() + offset];
    // Half a unit keeps the point selected despite rounding.
    pointerFraction = next ? (getX(next.time) + 0.5) / PLOT_WIDTH : pointerFraction;
    renderPlots();
  }
});

const form = document.getElementById("history-form");
form.addEventListener("reset", () => selectHistory({ parameters: {} }));
form.addEventListener("submit", (event) => {
  event.preventDefault();
  selectHistory({ parameters: { prefix: form.elements.prefix.value } });
});

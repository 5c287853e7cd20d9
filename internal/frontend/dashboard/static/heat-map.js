// Draws a button for each shard. Selecting one describes it, and plots its keys.
import { createElement, createRange, setContent } from "./elements.js";
import { formatCount, formatIfKnown } from "./format.js";
import { selectHistory } from "./history.js";

/** @typedef {Record<string, any>} Shard As in state.go. */

// The least request rate of each color after the first.
const HEAT_THRESHOLDS = [1, 100, 1_000, 10_000, 50_000];
const MAX_LABELED_CELLS = 600;

const heatMap = document.getElementById("heat-map");
/** @type {Shard[]} */
let shards = [];
let selectedID = 0;

/** @type {(shard: Shard) => number} */
export const getRequestRate = (shard) => (shard.writeRate ?? 0) + (shard.readRate ?? 0);

/** @type {(shard: Shard) => string} */
const describeShard = (shard) => (shard.unavailable ? shard.state :
  `${formatIfKnown(shard.writeRate, formatCount)} writes/s, ${formatIfKnown(shard.readRate, formatCount)} reads/s, leader on node ${shard.leader}; ${shard.state}`);

/** @type {(currentShards: Shard[]) => void} */
export function renderHeatMap(currentShards) {
  const focused = shards[[...heatMap.children].indexOf(document.activeElement)];
  shards = currentShards;
  const selected = shards.find((shard) => shard.id === selectedID);
  const isDense = heatMap.classList.toggle("dense", shards.length > MAX_LABELED_CELLS);
  setContent("heat-map", shards.map((shard) => createElement("button", {
    className: [
      "cell", shard.writeRate === null ? "unmeasured" : `heat-${HEAT_THRESHOLDS.filter((threshold) => getRequestRate(shard) >= threshold).length}`,
      ...["unavailable", "degraded", "splitting"].filter((flag) => shard[flag]),
    ].join(" "),
    // The map is one tab stop, and the arrow keys move within it.
    tabIndex: shard === (selected ?? shards[0]) ? 0 : -1,
    ariaPressed: String(shard === selected),
    title: `Shard ${shard.id} [\u2066${shard.start}\u2069, \u2066${shard.end}\u2069)\n${describeShard(shard)}`,
  }, ...(isDense ? [] : [shard.id]))));
  if (focused) { // Cells are reused by index, which a split or merge of an earlier shard changes.
    heatMap.children[shards.findIndex((shard) => shard.startBase64 === focused.startBase64)]?.focus({ preventScroll: true });
  }
  setContent("selected-shard", selected ? [`Shard ${selected.id} `, createRange(selected), `: ${describeShard(selected)}`] :
    [selectedID ? `Shard ${selectedID} has been replaced.` : "Select a shard to see its range and plot its keys."]);
}

heatMap.addEventListener("click", (event) => {
  const shard = shards[[...heatMap.children].indexOf(event.target)];
  if (shard) {
    selectedID = shard.id;
    renderHeatMap(shards);
    selectHistory({ parameters: { start: shard.startBase64 ?? "", end: shard.endBase64 ?? "" }, range: { start: shard.start, end: shard.end } });
  }
});

heatMap.addEventListener("keydown", (event) => {
  const columnCount = getComputedStyle(heatMap).gridTemplateColumns.split(" ").length;
  const offset = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  if (offset) {
    event.preventDefault();
    heatMap.children[[...heatMap.children].indexOf(event.target) + offset]?.focus();
  }
});

const createSwatch = (className, label) => createElement("span", { className: `cell ${className}` }, label);
setContent("legend", [
  createSwatch("heat-0", "idle"), ...HEAT_THRESHOLDS.map((threshold, index) => createSwatch(`heat-${index + 1}`, `${formatCount(threshold)}+`)),
  createSwatch("unmeasured", "unknown"), createSwatch("splitting", "splitting"), createSwatch("degraded", "voter down or behind"), createSwatch("unavailable", "unavailable"),
]);

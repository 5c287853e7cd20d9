"use strict";

// The least request rate of each color after the first.
const HEAT_THRESHOLDS = [1, 100, 1_000, 10_000, 50_000];
const MAX_LABELED_CELLS = 600;
const BUSIEST_SHARD_COUNT = 8;
const MIN_REFRESH_DELAY_MS = 1000;
// Each refresh lists every shard, so a large cluster is polled less often.
const REFRESH_DELAY_MS_PER_SHARD = 1;
// A paused or partitioned node keeps the connection open and never answers.
const FETCH_TIMEOUT_MS = 10_000;

// Children that are strings become text nodes, never markup.
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const createCode = (text) => createElement("code", {}, text);
const createProblem = (text) => createElement("span", { className: "problem" }, text);
const createSaturation = (row) => (row.saturatedResource ? createProblem(row.saturatedResource) : "-");
const createBar = (fraction, label) => createElement("span", {}, createElement("progress", { value: fraction }), label);

// A column is [heading, function from a row to a cell, optional class name].
function createTable(rows, emptyText, columns) {
  if (!rows?.length) {
    return createElement("p", { className: "muted" }, emptyText);
  }
  const createRow = (tag, getContent) =>
    createElement("tr", {}, ...columns.map((column) => createElement(tag, { className: column[2] ?? "" }, getContent(column))));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", ([heading]) => heading)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", ([, getCell]) => getCell(row)))));
}

function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

const formatCount = (value) => Math.round(value).toLocaleString("en-US");
const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
const formatSeconds = (seconds) => (seconds < 120 ? `${seconds.toFixed(1)} s` : `${Math.round(seconds / 60)} min`);

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

const getRequestRate = (shard) => shard.writeRate + shard.readRate;
const isRateUnknown = (shard) => shard.unmeasured || shard.unavailable;
const formatRate = (shard, field) => (isRateUnknown(shard) ? "unknown" : formatCount(shard[field]));
const sumField = (rows, field) => rows.reduce((sum, row) => sum + row[field], 0);

function renderTotals(nodes, shards) {
  const formatRatio = (count, total) => (count < total ? createProblem(`${count} of ${total}`) : `${count} of ${total}`);
  const formatTotalRate = (field) => (shards.some(isRateUnknown) ? "at least " : "") + formatCount(sumField(shards, field));
  const totals = [
    ["Writes/s", formatTotalRate("writeRate")],
    ["Reads/s", formatTotalRate("readRate")],
    ["Data, one replica", formatBytes(sumField(shards, "diskBytes"))],
    ["Shards serving", formatRatio(shards.filter((shard) => !shard.unavailable).length, shards.length)],
    ["Nodes live", nodes.some((node) => node.state === "unknown") ? createProblem("unknown") :
      formatRatio(nodes.filter((node) => node.state !== "down").length, nodes.length)],
  ];
  setContent("totals", ...totals.map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))));
}

function renderHeatMap(shards) {
  const heatMap = document.getElementById("heat-map");
  heatMap.classList.toggle("dense", shards.length > MAX_LABELED_CELLS);
  // Cells are updated, not replaced, so that a tooltip survives a refresh.
  while (heatMap.children.length > shards.length) {
    heatMap.lastChild.remove();
  }
  const cells = [...heatMap.children];
  shards.forEach((shard, index) => {
    const cell = cells[index] ?? heatMap.appendChild(createElement("div", {}));
    cell.className = `cell heat-${HEAT_THRESHOLDS.filter((threshold) => getRequestRate(shard) >= threshold).length}`;
    cell.classList.toggle("splitting", Boolean(shard.splitting));
    cell.classList.toggle("unavailable", Boolean(shard.unavailable));
    cell.classList.toggle("degraded", Boolean(shard.degraded));
    cell.textContent = shard.id;
    cell.title = `Shard ${shard.id} ${shard.range}\n` + (shard.unavailable ??
      `${formatRate(shard, "writeRate")} writes/s, ${formatRate(shard, "readRate")} reads/s, leader on node ${shard.leader}`);
  });
}

function renderLegend() {
  const createSwatch = (className, label) => createElement("span", { className: `cell ${className}` }, label);
  setContent("legend", createSwatch("heat-0", "idle"),
    ...HEAT_THRESHOLDS.map((threshold, index) => createSwatch(`heat-${index + 1}`, `${formatCount(threshold)}+`)),
    createSwatch("splitting", "splitting"), createSwatch("degraded", "voter down or behind"), createSwatch("unavailable", "unavailable"));
}

function createRunningSplit(split) {
  const getCutFraction = (replica) => (replica.phase === "cut" ? Math.min(1, replica.cutBytes / Math.max(1, replica.cutTotalBytes)) : 1);
  return createElement("div", {},
    split.rightParentID ? createElement("h3", {}, `Merge ${split.id}: shards ${split.parentID} and ${split.rightParentID} into ${split.childIDs[0]}`) :
      createElement("h3", {}, `Split ${split.id}: shard ${split.parentID} into ${split.childIDs.join(" and ")} at `, createCode(split.key), `, ${split.cut} cut`),
    createTable(split.replicas, "No replica has reported yet.", [
      ["Node", (replica) => replica.nodeID],
      ["Phase", (replica) => (replica.error ? createProblem(`${replica.phase}: ${replica.error}`) : replica.phase)],
      ["Cut", (replica) => createBar(getCutFraction(replica), formatPercent(getCutFraction(replica)))],
      ["Backlog", (replica) => formatBytes(replica.backlogBytes), "number"],
      ["Arrival", (replica) => `${formatBytes(replica.arrivalRate)}/s`, "number"],
      ["Replay", (replica) => `${formatBytes(replica.replayRate)}/s`, "number"],
      ["Time left", (replica) => (replica.secondsLeft === null ? "unknown" : formatSeconds(replica.secondsLeft)), "number"],
    ]));
}

function renderState(state) {
  const nodes = state.nodes ?? [];
  const shards = state.shards ?? [];
  setContent("cluster", `Cluster ${state.clusterID}` + (state.automationFrozen ? " · automatic splits and moves are frozen" : ""));
  setContent("alert", ...(state.systemLeader ? [] : ["The system shard does not answer. Node states may be out of date."]));
  renderTotals(nodes, shards);
  renderHeatMap(shards);
  setContent("running-splits", ...(state.runningSplits?.map(createRunningSplit) ?? [createTable([], "No split is running.")]));

  const busiestShards = shards.filter((shard) => !shard.unavailable).sort((a, b) => getRequestRate(b) - getRequestRate(a));
  const listedShards = [shards.filter((shard) => shard.unavailable), busiestShards].flatMap((group) => group.slice(0, BUSIEST_SHARD_COUNT));
  setContent("busiest-shards", createTable(listedShards, "No shard is known.", [
    ["Shard", (shard) => shard.id],
    ["Range", (shard) => createCode(shard.range)],
    ["Leader", (shard) => (shard.unavailable ? createProblem(shard.unavailable) : shard.leader)],
    ["Writes/s", (shard) => formatRate(shard, "writeRate"), "number"],
    ["Reads/s", (shard) => formatRate(shard, "readRate"), "number"],
    ["Size", (shard) => formatBytes(shard.diskBytes), "number"],
    ["Saturated", createSaturation],
  ]));
  setContent("hot-partitions", createTable(state.hotPartitions, "No partition stands out.", [
    ["Partition", (hot) => createCode(hot.partition)],
    ["Shard", (hot) => hot.shardID],
    ["Share of shard", (hot) => createBar(hot.share, formatPercent(hot.share))],
    ["Requests/s", (hot) => formatCount(hot.requestRate), "number"],
  ]));
  setContent("nodes", createTable(nodes, "No node is known.", [
    ["Node", (node) => node.id],
    ["Address", (node) => node.address],
    ["Zone", (node) => node.zone || "-"],
    ["State", (node) => (node.state === "down" ? createProblem(node.state) : node.state)],
    ["CPU", (node) => formatPercent(node.cpu), "number"],
    ["Disk free", (node) => formatBytes(node.diskFreeBytes), "number"],
    ["Replicas", (node) => node.replicaCount, "number"],
    ["Leaders", (node) => node.leaderCount, "number"],
    ["Saturated", createSaturation],
  ]));
  setContent("ended-splits", createTable(state.endedSplits, state.splitHistoryUnknown ? "The history of splits is unknown." : "No split has ended.", [
    ["Split", (split) => split.id],
    ["Shard", (split) => (split.rightParentID ? `${split.parentID} and ${split.rightParentID}` : split.parentID)],
    ["Key", (split) => createCode(split.key)],
    ["Result", (split) => (split.state === "aborted" ? createProblem(`aborted: ${split.abortReason}`) : `${split.rightParentID ? "merged into shard" : "shards"} ${split.childIDs.join(" and ")}`)],
    ["Duration", (split) => formatSeconds(split.seconds), "number"],
  ]));
}

async function refreshPage() {
  const main = document.querySelector("main");
  let delay = MIN_REFRESH_DELAY_MS;
  try {
    const response = await fetch("state.json", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    if (!response.ok) {
      throw new Error(await response.text());
    }
    const state = await response.json();
    renderState(state);
    main.classList.remove("stale");
    delay = Math.max(delay, REFRESH_DELAY_MS_PER_SHARD * (state.shards?.length ?? 0));
  } catch (error) {
    setContent("alert", `Cannot read the cluster's state: ${error.message}`);
    main.classList.add("stale");
  }
  // Animation frames stop in a hidden tab, and so does the polling.
  setTimeout(() => requestAnimationFrame(refreshPage), delay);
}

renderLegend();
refreshPage();

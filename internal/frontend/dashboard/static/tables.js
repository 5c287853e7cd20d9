// Renders the totals and the tables of the document of state.go, in which null means unknown.
import { createElement, createKey, createProblem, createRange, createTable, setContent } from "./elements.js";
import { formatBytes, formatCount, formatIfKnown, formatPercent, formatSeconds } from "./format.js";
import { getRequestRate } from "./heat-map.js";

/** @typedef {Record<string, any>} Row */

const BUSIEST_SHARD_COUNT = 8;

/** @type {(fraction: number) => HTMLElement} */
const createBar = (fraction) => createElement("span", {}, createElement("progress", { value: fraction }), formatPercent(fraction));
/** @type {(ids: number[]) => string} */
const formatShardIDs = (ids) => (ids.length > 2 ? `${ids.length} shards, ${ids[0]} to ${ids.at(-1)}` : `${ids.length > 1 ? "shards" : "shard"} ${ids.join(" and ")}`);

/** @type {(nodes: Row[], shards: Row[]) => void} */
function renderTotals(nodes, shards) {
  const formatRatio = (count, total) => (count < total ? createProblem(`${count} of ${total}`) : `${count} of ${total}`);
  const formatSum = (field, format) => {
    const values = shards.map((shard) => shard[field]).filter((value) => value !== null);
    return values.length ? (values.length < shards.length ? "at least " : "") + format(values.reduce((sum, value) => sum + value)) : "unknown";
  };
  const degradedCount = shards.filter((shard) => shard.degraded && !shard.unavailable).length;
  setContent("totals", [
    ["Writes/s", formatSum("writeRate", formatCount)],
    ["Reads/s", formatSum("readRate", formatCount)],
    ["Data, one replica", formatSum("diskBytes", formatBytes)],
    ["Shards serving", formatRatio(shards.filter((shard) => !shard.unavailable).length, shards.length)],
    ["Of those, degraded", degradedCount ? createProblem(String(degradedCount)) : "0"],
    ["Nodes live", nodes.some((node) => node.state === "unknown") ? createProblem("unknown") :
      formatRatio(nodes.filter((node) => node.state !== "down").length, nodes.length)],
  ].map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))));
}

/** @type {(split: Row) => HTMLElement} */
function createRunningSplit(split) {
  const getCutFraction = (replica) => (replica.phase === "cut" ? Math.min(1, replica.cutBytes / Math.max(1, replica.cutTotalBytes)) : 1);
  const children = formatShardIDs(split.childIDs);
  return createElement("div", {},
    split.rightParentID ? createElement("h3", {}, `Merge ${split.id}: shards ${split.parentID} and ${split.rightParentID} into ${children}`) :
      createElement("h3", {}, `Split ${split.id}: shard ${split.parentID} into ${children}, ${split.childIDs.length > 2 ? "first " : ""}at `,
        createKey(split.key), `, ${split.cut} cut`),
    createTable(split.replicas, split.unavailable ? `Its progress is unknown: ${split.unavailable}` : "No replica has reported yet.", [
      ["Node", (replica) => replica.nodeID],
      ["Phase", (replica) => (replica.error ? createProblem(`${replica.phase}: ${replica.error}`) : replica.phase)],
      ["Cut", (replica) => createBar(getCutFraction(replica))],
      ["Backlog", (replica) => formatBytes(replica.backlogBytes), "number"],
      ["Arrival", (replica) => `${formatBytes(replica.arrivalRate)}/s`, "number"],
      ["Replay", (replica) => `${formatBytes(replica.replayRate)}/s`, "number"],
      ["Time left", (replica) => formatIfKnown(replica.secondsLeft, formatSeconds), "number"],
      ["Buffer full in", (replica) => (replica.secondsUntilCap === null ? "-" : formatSeconds(replica.secondsUntilCap)), "number"],
      ["Waits for", (replica) => replica.waitingFor || "-", "text"],
    ]));
}

/** @type {(state: Row, nodes: Row[], shards: Row[]) => void} */
export function renderTables(state, nodes, shards) {
  renderTotals(nodes, shards);
  const unavailableShards = shards.filter((shard) => shard.unavailable);
  setContent("running-splits", state.runningSplits?.map(createRunningSplit) ??
    [createTable([], unavailableShards.length ? "Unknown for the shards that do not serve. No other is splitting." : "No split is running.")]);

  setContent("history-failures", unavailableShards.length || shards.some((shard) => shard.saturated) ?
    [createProblem("Some of the cluster's shards are unavailable or saturated. The p99 omits the requests that they fail.")] : []);

  const unknownCount = shards.filter((shard) => shard.writeRate === null).length;
  const createUnknownLoadNotes = () => (unknownCount ?
    [createElement("p", {}, createProblem(`The load of ${unknownCount} of ${shards.length} shards is unknown, and may be the highest.`))] : []);
  const busiestShards = shards.filter((shard) => !shard.unavailable).sort((a, b) => getRequestRate(b) - getRequestRate(a));
  setContent("busiest-shards", [...createUnknownLoadNotes(), createTable([unavailableShards, busiestShards].flatMap((group) => group.slice(0, BUSIEST_SHARD_COUNT)), "No shard is known.", [
    ["Shard", (shard) => shard.id],
    ["Range", createRange, "text"],
    ["Leader", (shard) => (shard.unavailable ? "unknown" : shard.leader)],
    ["Writes/s", (shard) => formatIfKnown(shard.writeRate, formatCount), "number"],
    ["Reads/s", (shard) => formatIfKnown(shard.readRate, formatCount), "number"],
    ["Size", (shard) => formatIfKnown(shard.diskBytes, formatBytes), "number"],
    ["State", (shard) => (shard.unavailable || shard.saturated || shard.degraded ? createProblem(shard.state) : shard.state), "text"],
  ])]);
  setContent("hot-partitions", [...createUnknownLoadNotes(), createTable(state.hotPartitions, `No partition${unknownCount ? " of the other shards" : ""} stands out.`, [
    ["Partition", (hot) => createKey(hot.partition), "text"],
    ["Shard", (hot) => hot.shardID],
    ["Share of shard", (hot) => createBar(hot.share)],
    ["Requests/s", (hot) => formatIfKnown(hot.requestRate, formatCount), "number"],
  ])]);
  setContent("nodes", [createTable(nodes, "No node is known.", [
    ["Node", (node) => node.id],
    ["Address", (node) => node.address],
    ["Zone", (node) => node.zone || "-"],
    ["State", (node) => (node.state === "down" ? createProblem(node.state) : node.state)],
    ["CPU", (node) => formatIfKnown(node.load?.cpu, formatPercent), "number"],
    ["Disk free", (node) => formatIfKnown(node.load?.diskFreeBytes, formatBytes), "number"],
    ["Replicas", (node) => formatIfKnown(node.load?.replicaCount, formatCount), "number"],
    ["Leaders", (node) => formatIfKnown(node.load?.leaderCount, formatCount), "number"],
    ["Problem", (node) => (node.load?.problems ? createProblem(node.load.problems.join("; ")) : "-"), "text"],
  ])]);
  const splitNotes = state.splitHistoryUnknown && state.endedSplits ?
    [createElement("p", {}, createProblem("The system shard does not answer, so only the splits that the shards' leaders know are listed."))] : [];
  setContent("ended-splits", [...splitNotes, createTable(state.endedSplits, state.splitHistoryUnknown ? "The history of splits is unknown." : "No split has ended.", [
    ["Split", (split) => split.id],
    ["Shard", (split) => (split.rightParentID ? `${split.parentID} and ${split.rightParentID}` : split.parentID)],
    ["Key", (split) => createKey(split.key), "text"],
    ["Result", (split) => (split.state === "aborted" ? createProblem(`aborted: ${split.abortReason}`) :
      (split.rightParentID ? "merged into " : "") + formatShardIDs(split.childIDs)), "text"],
    ["Duration", (split) => formatIfKnown(split.seconds, formatSeconds), "number"],
  ])]);
}

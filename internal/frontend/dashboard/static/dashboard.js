// Polls the node, and says when its data is old.
import { setContent } from "./elements.js";
import { renderHeatMap } from "./heat-map.js";
import { refreshHistory } from "./history.js";
import { fetchJSON, startPolling } from "./poll.js";
import { renderTables } from "./tables.js";

const MIN_STATE_DELAY_MS = 1000;
const MIN_HISTORY_DELAY_MS = 2500;
// The state lists every shard, and the history asks every node, so a large cluster is polled less often.
const STATE_DELAY_MS_PER_SHARD = 1;
const HISTORY_DELAY_MS_PER_NODE = 100;
// The state can wait for seconds for other nodes, so a separate request tests this one.
const PING_DELAY_MS = 500;
const PING_TIMEOUT_MS = 1500;

let state = null;
let stateTime = 0;
let stateError = "";
let isNodeSilent = false;

function renderAlert() {
  const node = state ? `Node ${state.nodeID} at ${location.host}` : `The node at ${location.host}`;
  const problem = isNodeSilent ? `${node} does not answer.` : stateError && `${node} cannot read the cluster's state: ${stateError}`;
  const age = state ? ` This data is ${Math.round((performance.now() - stateTime) / 1000)} s old.` : "";
  document.querySelector("main").classList.toggle("stale", Boolean(problem));
  setContent("alert", problem ? [problem + age] : state?.systemLeader === 0 ? ["The system shard does not answer. Node states may be out of date."] : []);
}

/** @type {() => Promise<number>} */
async function refreshState() {
  try {
    state = await fetchJSON("state.json");
    [stateTime, stateError] = [performance.now(), ""];
    setContent("cluster", [`Cluster ${state.clusterID}` + (state.automationFrozen ? " · automatic splits and moves are frozen" : "")]);
    renderHeatMap(state.shards ?? []);
    renderTables(state, state.nodes ?? [], state.shards ?? []);
  } catch (error) {
    stateError = error.message;
  }
  renderAlert();
  return Math.max(MIN_STATE_DELAY_MS, STATE_DELAY_MS_PER_SHARD * (state?.shards?.length ?? 0));
}

/** @type {() => Promise<number>} */
async function pingNode() {
  isNodeSilent = await fetch("livez", { method: "HEAD", signal: AbortSignal.timeout(PING_TIMEOUT_MS) }).then(() => false, () => true);
  renderAlert();
  return PING_DELAY_MS;
}

startPolling(refreshState);
startPolling(pingNode);
startPolling(() => refreshHistory().then(() => Math.max(MIN_HISTORY_DELAY_MS, HISTORY_DELAY_MS_PER_NODE * (state?.nodes?.length ?? 0))));

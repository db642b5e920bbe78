// Polls /cluster/overview and displays it, or asks for a token.

import { createElement, createTile, fillTable, formatBytes, formatCount, getElement, sumValues, updateChildren, updateText } from "./elements.js";
import { renderLanes } from "./lanes.js";
import { renderRacks } from "./racks.js";
import { renderServers } from "./servers.js";

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;

const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));

/** @type {(overview: Overview) => void} */
function renderHealth(overview) {
  const isHealthy = overview.problems.length === 0; // As for "smalti status --check".
  updateChildren("health", [createElement("b", isHealthy ? "ok" : "failing", `The cluster is ${isHealthy ? "healthy" : "NOT HEALTHY"}`)]);
  const verdicts = Object.entries({ Uploads: overview.uploads, Reads: overview.reads, Data: overview.data });
  updateChildren("verdicts", verdicts.map(([subject, { level, summary }]) =>
    createElement("div", `tile verdict ${level}`, createElement("span", "", subject), createElement("b", "", summary))));
  // The problems begin with the verdicts that are not ok.
  const causes = overview.problems.slice(verdicts.filter(([, verdict]) => verdict.level !== "ok").length);
  updateChildren("problems", causes.map((text) => createElement("li", "", text)));
  getElement("problems").hidden = causes.length === 0;
  updateChildren("warnings", overview.warnings.map((text) => createElement("li", "", text)));
  getElement("warnings").hidden = overview.warnings.length === 0;
}

/** @type {(overview: Overview) => void} */
function renderTotals({ storage, isCurrent }) {
  const servers = storage.servers.filter((server) => server.reachable || !isCurrent);
  const missingCopyCount = sumValues([storage.missingCopyCount, storage.unavailableCopyCount]);
  const volumeCount = sumValues([storage.writableVolumeCount, storage.drainingVolumeCount, storage.sealedVolumeCount]);
  const tiles = [
    ["Files", formatCount(storage.liveFileCount), `${formatCount(missingCopyCount)} copies to repair`],
    ["Volumes", formatCount(volumeCount), `${formatCount(storage.writableVolumeCount)} writable`],
    ["Stored, all replicas", formatBytes(storage.storedBytes), `${formatBytes(storage.garbageBytes)} garbage`],
    ["Free", isCurrent ? formatBytes(storage.freeBytes) : "?", "on disks in service"],
    ["Volume servers", `${isCurrent ? servers.length : "?"} of ${storage.servers.length}`, `failure domain: ${storage.failureDomain}`],
  ];
  const reclaim = storage.reclaim;
  if (reclaim) {
    const erasedTime = Number(reclaim.erasedBeforeUnixMilli);
    tiles.push(["Deletes erased up to", erasedTime ? new Date(erasedTime).toISOString().slice(0, 19).replace("T", " ") + "Z" : "?", `${reclaim.overdueDiskCount} disks overdue, ${reclaim.absentDiskCount} absent`]);
  }
  const encoding = storage.encoding;
  if (encoding && Number(encoding.encodedVolumeCount) > 0) {
    const tolerances = encoding.volumeCountsByTolerance.map((count, failureCount) => ({ count: Number(count), failureCount })).filter(({ count }) => count > 0);
    const details = tolerances.map(({ count, failureCount }) => `${formatCount(count)} survive ${failureCount}`);
    const unavailableCount = Number(storage.redundancy?.noCopyVolumeCount ?? 0);
    if (unavailableCount > 0) details.unshift(`${formatCount(unavailableCount)} unavailable`);
    const minTolerance = unavailableCount > 0 ? 0 : (tolerances[0]?.failureCount ?? 0);
    tiles.push(
      ["Encoded volumes", formatCount(Number(encoding.encodedVolumeCount)), `${formatBytes(encoding.shardBytes)} of shards; ${encoding.pendingVolumeCount} being encoded`],
      ["Failures survived", isCurrent ? String(minTolerance) : "?", (isCurrent ? "" : "last known: ") + details.join(", ")],
    );
  }
  updateChildren("totals", tiles.map(([label, value, detail]) => createTile(label, value, isCurrent || value === "?" ? detail : "last known")));
}

/** @type {(nodes: IndexNode[]) => void} */
function renderIndex(nodes) {
  getElement("index-section").hidden = nodes.length === 0;
  fillTable("index", ["Node", "State", "Applied up to", "Version", "Zone"], nodes.map((node) => [
    node.address, createElement("b", node.cause ? "failing" : "ok", node.state), node.version ? formatCount(node.appliedSequence) : "–", node.version || "–", node.zone || "–",
  ]));
}

/** @type {(storage: ClusterStatus) => void} */
function renderJobs(storage) {
  updateText("moves-title", `Repairs and moves: ${storage.moveCount}${storage.rebalancing ? ", rebalancing" : ""}${storage.repairPaused ? ", paused" : ""}`);
  fillTable("moves", ["Volume", "From", "To", "Size", "Copied"], storage.moves.map((move) => [
    move.group ? `group ${move.group}` : String(move.volume), move.source, move.target, formatBytes(move.sizeBytes),
    Object.assign(createElement("progress", ""), { max: Number(move.sizeBytes) || 1, value: Number(move.copiedBytes) }),
  ]));
  updateText("compactions-title", `Compactions: ${storage.compactionCount}${storage.compactionPaused ? ", paused" : ""}`);
  fillTable("compactions", ["Volume", "Server", "Size", "Garbage"],
    storage.compactions.map((job) => [String(job.volume), job.server, formatBytes(job.sizeBytes), formatBytes(job.garbageBytes)]));
}

/** @type {(overview: Overview) => void} */
function renderOverview(overview) {
  updateText("identity", `cluster ${overview.clusterId}, as seen from ${overview.address}`);
  renderHealth(overview);
  renderTotals(overview);
  renderLanes(overview.metadata);
  renderIndex(overview.index);
  renderRacks(overview);
  renderServers(overview);
  renderJobs(overview.storage);
  getElement("login").hidden = true;
  Object.assign(getElement("content"), { hidden: false, className: "" });
}

/** @type {(refusal: string) => void} */
function renderLogin(refusal) {
  updateText("login-error", refusal);
  getElement("content").hidden = true;
  if (getElement("login").hidden) {
    getElement("login").hidden = false;
    tokenInput.focus();
  }
}

/** @type {() => Promise<void>} */
async function refreshPage() {
  try {
    const token = sessionStorage.getItem("token");
    const response = await fetch("/cluster/overview", {
      headers: token === null ? {} : { Authorization: `Bearer ${extractToken(token)}` },
      signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
    });
    const body = await response.json();
    if (response.ok) renderOverview(body);
    else if (response.status === 401 || response.status === 403) renderLogin(token === null ? "" : `The token was refused: ${body.error}`);
    else throw new Error(body.error);
    getElement("failure").hidden = true;
  } catch (error) {
    updateText("failure", `No status from ${location.host}: ${/** @type {Error} */ (error).message}. Another metadata node may answer.`);
    getElement("failure").hidden = false;
    getElement("content").className = "stale";
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

/**
 * Returns the longest run of base64url characters, which drops pasted quotes, spaces and the word "Bearer".
 * @type {(text: string) => string}
 */
function extractToken(text) {
  return text.split(/[^\w-]+/).reduce((longest, run) => (run.length > longest.length ? run : longest));
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", tokenInput.value);
});
refreshPage();

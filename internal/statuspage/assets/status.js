// Polls /cluster/overview and displays it. Text from the cluster is only ever inserted as text nodes.

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;
const HISTORY_LENGTH = 60;
const MAX_LABELED_SERVERS = 48;
const RATE_LABELS = { commits: "Uploads/s", assigns: "Assigns/s", deletes: "Deletes/s", lookups: "Lookups/s" };

// One sample per poll, oldest first. A sample has one entry per lane.
const samples = [];
let previousOverview;

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((total, value) => total + Number(value), 0);
const formatCount = (value) => Math.round(Number(value)).toLocaleString("en-US");

function formatBytes(value) {
  const exponent = Math.floor(Math.log2(Math.max(Number(value), 1)) / 10);
  return `${(value / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSparkline(values) {
  const [svg, line] = ["svg", "polyline"].map((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));
  const peak = Math.max(...values, 1);
  const points = values.map((value, index) => `${HISTORY_LENGTH - values.length + index},${19 - (18 * value) / peak}`);
  svg.setAttribute("viewBox", `0 0 ${HISTORY_LENGTH - 1} 20`);
  svg.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("points", points.join(" "));
  svg.append(line);
  return svg;
}

function createTile(label, value, ...details) {
  return createElement("div", "tile", createElement("span", "", label), createElement("strong", "", value), ...details);
}

function fillTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const content = rows.length ? [createRow("th", headings), ...rows.map((row) => createRow("td", row))] : [createRow("th", ["None"])];
  getElement(id).replaceChildren(...content);
}

// measureLane returns a node's activity between two reports. A restart resets its counters, and counts as none.
function measureLane(now, before) {
  const seconds = now && before ? (now.unixMilli - before.unixMilli) / 1000 : 0;
  if (seconds <= 0 || now.commitCount < before.commitCount) return { rates: {}, callCount: 0, buckets: [] };
  const rates = Object.entries(now.counters).map(([name, total]) => [name, Math.max(total - before.counters[name], 0) / seconds]);
  return {
    rates: Object.fromEntries(rates),
    callCount: now.commitCount - before.commitCount,
    buckets: now.commitLatency.map((bucket, index) => ({ seconds: bucket.seconds, count: bucket.count - before.commitLatency[index].count })),
  };
}

const sumRates = (lanes, name) => sumValues(lanes.map((lane) => lane.rates[name] ?? 0));

// formatLatency returns the upper bound of the histogram bucket that contains the quantile.
function formatLatency(lanes, quantile) {
  const active = lanes.filter((lane) => lane.callCount > 0);
  if (!active.length) return "–";
  const rank = quantile * sumValues(active.map((lane) => lane.callCount));
  const bucket = active[0].buckets.find((_, index) => sumValues(active.map((lane) => lane.buckets[index].count)) >= rank);
  return bucket ? `≤ ${bucket.seconds * 1000} ms` : `> ${active[0].buckets.at(-1).seconds * 1000} ms`;
}

function createNodeState(node) {
  if (!node.report) return createElement("b", "bad", node.revoked ? "unreachable, lane revoked" : "unreachable");
  if (node.report.notReady) return Object.assign(createElement("b", "bad", "not ready"), { title: node.report.notReady });
  return node.revoked ? createElement("b", "warning", "lane revoked") : createElement("b", "good", "ready");
}

function renderLanes(overview) {
  const lanes = overview.metadata.map((node, index) => measureLane(node.report, previousOverview?.metadata[index].report));
  if (previousOverview && samples.push(lanes) > HISTORY_LENGTH) samples.shift();
  getElement("rates").replaceChildren(
    ...Object.entries(RATE_LABELS).map(([name, label]) =>
      createTile(label, formatCount(sumRates(lanes, name)), createSparkline(samples.map((sample) => sumRates(sample, name))))),
    createTile("Commit latency, p99", formatLatency(lanes, 0.99), createElement("span", "", `median ${formatLatency(lanes, 0.5)}`)),
  );
  fillTable("lanes", ["Lane", "Node", "State", "Chosen up to", "Applied up to", "Assigns/s", "Uploads/s", "Uploads, last minute", "Commit p99", "WAL"],
    overview.metadata.map((node, index) => [
      node.index, node.address, createNodeState(node), formatCount(node.chosenIndex),
      node.report ? formatCount(node.report.appliedIndex) : "–",
      formatCount(sumRates([lanes[index]], "assigns")), formatCount(sumRates([lanes[index]], "commits")),
      createSparkline(samples.map((sample) => sumRates([sample[index]], "commits"))),
      formatLatency([lanes[index]], 0.99), node.report ? formatBytes(node.report.walBytes) : "–",
    ]));
}

function createServer(server, isLabeled) {
  const disks = server.disks.filter((disk) => !disk.missing);
  const [free, capacity] = ["freeBytes", "capacityBytes"].map((field) => sumValues(disks.map((disk) => disk[field])));
  const isDiskMissing = server.disks.some((disk) => disk.missing && disk.replicaCount > 0);
  const isDraining = server.draining || disks.some((disk) => disk.draining);
  const state = (!server.reachable && "unreachable") || (isDiskMissing && "disk missing") || (isDraining && "draining") || "";
  const label = `${server.location.address} ${state}`.trim();
  const element = createElement("span", `server ${!server.reachable ? "bad" : state ? "warning" : "good"}`, ...(isLabeled || state ? [label] : []));
  element.title = `${label}: ${sumValues(server.disks.map((disk) => disk.replicaCount))} replicas, ${formatBytes(free)} free of ${formatBytes(capacity)}`;
  element.style.setProperty("--used", `${capacity ? 100 - (100 * free) / capacity : 0}%`);
  return element;
}

function renderStorage(storage) {
  const reachable = storage.servers.filter((server) => server.reachable);
  const freeBytes = sumValues(reachable.flatMap((server) => server.disks).filter((disk) => !disk.missing).map((disk) => disk.freeBytes));
  const createNote = (text) => createElement("span", "", text);
  const volumeCount = sumValues([storage.writableVolumeCount, storage.drainingVolumeCount, storage.sealedVolumeCount]);
  getElement("totals").replaceChildren(
    createTile("Files", formatCount(storage.liveFileCount), createNote(`${formatCount(storage.missingCopyCount)} copies to repair`)),
    createTile("Volumes", formatCount(volumeCount), createNote(`${formatCount(storage.writableVolumeCount)} writable, ${formatCount(storage.degradedVolumeCount)} degraded`)),
    createTile("Stored, all replicas", formatBytes(storage.storedBytes), createNote(`${formatBytes(storage.garbageBytes)} garbage`)),
    createTile("Free", formatBytes(freeBytes), createNote("on reachable servers")),
    createTile("Volume servers", `${reachable.length} of ${storage.servers.length}`, createNote(`failure domain: ${storage.failureDomain}`)),
  );
  const racks = [...Map.groupBy(storage.servers, (server) => server.rack || "no rack")];
  racks.sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  getElement("racks").replaceChildren(...racks.map(([rack, servers]) =>
    createElement("div", "rack", createElement("span", "muted", rack),
      createElement("div", "servers", ...servers.map((server) => createServer(server, storage.servers.length <= MAX_LABELED_SERVERS))))));

  getElement("moves-title").textContent = `Repairs and moves: ${storage.moveCount}${storage.rebalancing ? ", rebalancing" : ""}${storage.repairPaused ? ", paused" : ""}`;
  fillTable("moves", ["Volume", "From", "To", "Size", "Copied"], storage.moves.map((move) => [
    move.volume, move.source, move.target, formatBytes(move.sizeBytes),
    Object.assign(createElement("progress", ""), { max: Number(move.sizeBytes) || 1, value: Number(move.copiedBytes) }),
  ]));
  getElement("compactions-title").textContent = `Compactions: ${storage.compactionCount}${storage.compactionPaused ? ", paused" : ""}`;
  fillTable("compactions", ["Volume", "Server", "Size", "Garbage"],
    storage.compactions.map((job) => [job.volume, job.server, formatBytes(job.sizeBytes), formatBytes(job.garbageBytes)]));
}

function renderHealth(problems) {
  getElement("health").className = problems.length ? "bad" : "good";
  getElement("health").replaceChildren(...(problems.length ? problems : ["Healthy"]).map((text) => createElement("li", "", text)));
}

async function fetchOverview() {
  const token = sessionStorage.getItem("token");
  const response = await fetch("/cluster/overview", {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
  });
  getElement("login").hidden = response.status !== 401 && response.status !== 403;
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

async function refreshPage() {
  try {
    const overview = await fetchOverview();
    getElement("identity").textContent = `cluster ${overview.clusterId}, as seen from ${overview.address}`;
    renderHealth(overview.problems);
    renderLanes(overview);
    renderStorage(overview.storage);
    Object.assign(getElement("content"), { hidden: false, className: "" });
    previousOverview = overview;
  } catch (error) {
    renderHealth([`No status from ${location.host}: ${error.message}`]);
    getElement("content").className = "stale";
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
});
refreshPage();

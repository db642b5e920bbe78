// Displays the volume servers in a table that can be searched and sorted. The headings and the
// search field are never rebuilt, so they keep the keyboard focus while the rows change.

import { createElement, createRow, formatBytes, formatCount, getElement, sumValues, updateChildren, updateText } from "./elements.js";

/**
 * @typedef {{id: number, address: string, zone: string, rack: string, state: Verdict, diskProblems: string[],
 *   diskCount: number, replicaCount: number, freeBytes: number, capacityBytes: number, percentFull: number}} ServerRow
 * @typedef {{heading: string, getKey: (row: ServerRow) => number | string, render?: (row: ServerRow) => Node | string}} Column
 */

const LEVELS_BY_SEVERITY = ["failing", "warning", "unknown", "ok"];

/** @type {Column[]} */
const COLUMNS = [
  { heading: "Server", getKey: (row) => row.address },
  { heading: "State", getKey: (row) => `${LEVELS_BY_SEVERITY.indexOf(row.state.level)} ${row.state.summary}`, render: createState },
  { heading: "Full", getKey: (row) => row.percentFull, render: createGauge },
  { heading: "Zone", getKey: (row) => row.zone },
  { heading: "Rack", getKey: (row) => row.rack },
  { heading: "Id", getKey: (row) => row.id },
  { heading: "Disks", getKey: (row) => row.diskCount },
  { heading: "Replicas", getKey: (row) => row.replicaCount, render: (row) => formatCount(row.replicaCount) },
  { heading: "Free", getKey: (row) => row.freeBytes, render: (row) => formatBytes(row.freeBytes) },
  { heading: "Capacity", getKey: (row) => row.capacityBytes, render: (row) => formatBytes(row.capacityBytes) },
];

const collator = new Intl.Collator("en", { numeric: true });
const search = /** @type {HTMLInputElement} */ (getElement("search"));
const order = { column: COLUMNS[1], isAscending: true };
/** @type {ServerRow[]} */
let rows = [];

/** @type {(row: ServerRow) => HTMLElement} */
function createState(row) {
  return createElement("div", "", createElement("b", row.state.level, row.state.summary), ...row.diskProblems.map((text) => createElement("small", "", text)));
}

/** @type {(row: ServerRow) => HTMLElement} */
function createGauge(row) {
  const meter = Object.assign(createElement("meter", ""), { max: 100, low: 85, high: 95, optimum: 0, value: Math.round(row.percentFull), ariaHidden: "true" });
  return createElement("span", "", meter, ` ${Math.round(row.percentFull)}%`);
}

/** @type {(server: ServerStatus, state: Verdict) => ServerRow} */
function summarizeServer(server, state) {
  const disks = server.disks.filter((disk) => !disk.missing);
  const freeBytes = sumValues(disks.map((disk) => disk.freeBytes));
  const capacityBytes = sumValues(disks.map((disk) => disk.capacityBytes));
  return {
    id: server.id, address: server.location.address, zone: server.location.zone, rack: server.rack, state,
    diskProblems: server.disks.filter((disk) => disk.path && disk.reason).map((disk) => `${disk.path}: ${disk.reason}`),
    diskCount: disks.length, replicaCount: sumValues(server.disks.map((disk) => disk.replicaCount)),
    freeBytes, capacityBytes, percentFull: capacityBytes ? 100 - (100 * freeBytes) / capacityBytes : 0,
  };
}

/** @type {(a: ServerRow, b: ServerRow) => number} */
function compareRows(a, b) {
  const [first, second] = [a, b].map(order.column.getKey);
  const difference = typeof first === "number" ? first - Number(second) : collator.compare(first, String(second));
  return (order.isAscending ? difference : -difference) || collator.compare(a.address, b.address);
}

/** @type {() => void} */
function renderRows() {
  const words = search.value.toLowerCase().split(/\s+/);
  const matches = rows.filter((row) => {
    const text = [row.address, row.zone, row.rack, row.state.summary, ...row.diskProblems].join(" ").toLowerCase();
    return words.every((word) => text.includes(word));
  });
  updateChildren("server-rows", matches.sort(compareRows).map((row) =>
    createRow("td", COLUMNS.map((column) => column.render?.(row) ?? String(column.getKey(row))))));
  updateText("server-count", `${matches.length} of ${rows.length} shown`);
  COLUMNS.forEach((column, index) => {
    headings[index].ariaSort = column !== order.column ? null : order.isAscending ? "ascending" : "descending";
  });
}

/** @type {(overview: Overview) => void} */
export function renderServers(overview) {
  rows = overview.storage.servers.map((server) => summarizeServer(server, overview.serverStates[server.id]));
  renderRows();
}

const headings = COLUMNS.map((column) => {
  const button = createElement("button", "", column.heading);
  button.addEventListener("click", () => {
    order.isAscending = order.column !== column || !order.isAscending;
    order.column = column;
    renderRows();
  });
  return createElement("th", "", button);
});
getElement("server-headings").append(...headings);
search.addEventListener("input", renderRows);

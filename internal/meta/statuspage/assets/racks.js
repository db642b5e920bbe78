// Displays a row for each zone, followed by the rows of its racks.

import { createElement, fillTable, formatBytes, getElement, sumValues } from "./elements.js";

/** @type {(racks: RackSummary[], field: keyof RackSummary) => number} */
const sumField = (racks, field) => sumValues(racks.map((rack) => rack[field]));

/** @type {(unixSeconds: number) => string} */
const formatTime = (unixSeconds) => new Date(1000 * unixSeconds).toISOString().replace(".000", "");

/** @type {(racks: RackSummary[]) => HTMLElement} */
function createState(racks) {
  const unreachableCount = sumField(racks, "unreachableCount");
  const isolatedCount = sumField(racks, "isolatedCount");
  const maintenanceCount = sumField(racks, "maintenanceCount");
  const endUnix = Math.min(...racks.map((rack) => rack.maintenanceEndUnix || Infinity));
  const lastEndUnix = Math.max(...racks.map((rack) => rack.lastMaintenanceEndUnix));
  const formatEnd = () => (lastEndUnix > endUnix ? `, ending from ${formatTime(endUnix)} to ${formatTime(lastEndUnix)}` : ` until ${formatTime(endUnix)}`);
  const parts = [
    unreachableCount && `${unreachableCount} unreachable`,
    isolatedCount && `${isolatedCount} cut off`,
    maintenanceCount && `${maintenanceCount} in maintenance${formatEnd()}`,
  ].filter(Boolean);
  return createElement("b", unreachableCount + isolatedCount ? "failing" : maintenanceCount ? "warning" : "ok", parts.join(", ") || "ready");
}

/** @type {(name: Node | string, racks: RackSummary[], isCurrent: boolean, freeField: keyof RackSummary) => (Node | string)[]} */
function createCells(name, racks, isCurrent, freeField) {
  const readyCount = sumField(racks, "readyCount");
  const serverCount = readyCount + sumField(racks, "unreachableCount") + sumField(racks, "isolatedCount") + sumField(racks, "maintenanceCount");
  return [
    name, isCurrent ? createState(racks) : createElement("b", "unknown", "unknown"), `${isCurrent ? readyCount : "?"} of ${serverCount}`,
    isCurrent ? formatBytes(sumField(racks, freeField)) : "?", formatBytes(sumField(racks, "capacityBytes")),
  ];
}

/** @type {(overview: Overview) => void} */
export function renderRacks({ racks, isCurrent }) {
  getElement("racks-section").hidden = !racks.some((rack) => rack.zone || rack.rack);
  const zones = [...new Set(racks.map((rack) => rack.zone))];
  fillTable("racks", ["Zone or rack", "State", "Servers ready", "Free", "Capacity"], zones.flatMap((zone) => {
    const zoneRacks = racks.filter((rack) => rack.zone === zone);
    const rackRows = zoneRacks.map((rack) => createCells((zone && `${zone}/`) + (rack.rack || "(no rack)"), [rack], isCurrent, "usableBytes"));
    return zone ? [createCells(createElement("b", "", zone), zoneRacks, isCurrent, "zoneUsableBytes"), ...rackRows] : rackRows;
  }));
}

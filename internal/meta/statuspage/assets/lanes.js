// Displays the metadata nodes, and the request rates that their counters give.

import { createElement, createTile, fillTable, formatBytes, formatCount, sumValues, updateChildren } from "./elements.js";

const HISTORY_LENGTH = 60;
const RATE_LABELS = { commits: "Uploads/s", assigns: "Assigns/s", deletes: "Deletes/s", lookups: "Lookups/s" };

/** @typedef {{rates: Record<string, number>, callCount: number, buckets: Bucket[]}} Activity */

/** One sample per poll, oldest first. A sample has one entry per lane. @type {Activity[][]} */
const samples = [];
/** @type {MetadataNode[] | undefined} */
let previousNodes;

/** @type {(values: number[]) => Element} */
function createSparkline(values) {
  const [svg, line] = ["svg", "polyline"].map((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));
  const peak = Math.max(...values, 1);
  const points = values.map((value, index) => `${HISTORY_LENGTH - values.length + index},${19 - (18 * value) / peak}`);
  svg.setAttribute("viewBox", `0 0 ${HISTORY_LENGTH - 1} 20`);
  svg.setAttribute("preserveAspectRatio", "none");
  svg.setAttribute("aria-hidden", "true");
  line.setAttribute("points", points.join(" "));
  svg.append(line);
  return svg;
}

/**
 * Returns a node's activity between two reports. A restart resets its counters, and counts as none.
 * @type {(now: NodeReport | null, before?: NodeReport | null) => Activity}
 */
function measureLane(now, before) {
  if (!now || !before || now.unixMilli <= before.unixMilli || now.commitCount < before.commitCount) return { rates: {}, callCount: 0, buckets: [] };
  const seconds = (now.unixMilli - before.unixMilli) / 1000;
  const rates = Object.entries(now.counters).map(([name, total]) => [name, Math.max(total - before.counters[name], 0) / seconds]);
  return {
    rates: Object.fromEntries(rates),
    callCount: now.commitCount - before.commitCount,
    buckets: now.commitLatency.map((bucket, index) => ({ seconds: bucket.seconds, count: bucket.count - before.commitLatency[index].count })),
  };
}

/** @type {(lanes: Activity[], name: string) => number} */
const sumRates = (lanes, name) => sumValues(lanes.map((lane) => lane.rates[name] ?? 0));

/** @type {(lanes: Activity[], name: string) => string} */
const formatRate = (lanes, name) => (lanes.some((lane) => name in lane.rates) ? formatCount(sumRates(lanes, name)) : "–");

/**
 * Returns the upper bound of the histogram bucket that contains the quantile.
 * @type {(lanes: Activity[], quantile: number) => string}
 */
function formatLatency(lanes, quantile) {
  const active = lanes.filter((lane) => lane.callCount > 0);
  if (!active.length) return "–";
  const { buckets } = active[0];
  const rank = quantile * sumValues(active.map((lane) => lane.callCount));
  const bucket = buckets.find((_, index) => sumValues(active.map((lane) => lane.buckets[index].count)) >= rank);
  return bucket ? `≤ ${bucket.seconds * 1000} ms` : `> ${buckets[buckets.length - 1].seconds * 1000} ms`;
}

/** @type {(node: MetadataNode) => HTMLElement} */
function createNodeState(node) {
  if (!node.report) return createElement("b", "failing", node.revoked ? "unreachable, lane revoked" : "unreachable");
  if (node.report.notReady) return createElement("b", "failing", "not ready");
  return node.revoked ? createElement("b", "warning", "lane revoked") : createElement("b", "ok", "ready");
}

/** @type {(nodes: MetadataNode[]) => void} */
export function renderLanes(nodes) {
  const lanes = nodes.map((node, index) => measureLane(node.report, previousNodes?.[index]?.report));
  if (previousNodes && samples.push(lanes) > HISTORY_LENGTH) samples.shift();
  previousNodes = nodes;
  updateChildren("rates", [
    ...Object.entries(RATE_LABELS).map(([name, label]) =>
      createTile(label, formatRate(lanes, name), createSparkline(samples.map((sample) => sumRates(sample, name))))),
    createTile("Commit latency, p99", formatLatency(lanes, 0.99), `median ${formatLatency(lanes, 0.5)}`),
  ]);
  fillTable("lanes", ["Node", "State", "Applied up to", "Assigns/s", "Uploads/s", "Uploads, last minute", "Commit p99", "WAL", "Version", "Zone"],
    nodes.map((node, index) => [
      node.address, createNodeState(node), node.report ? formatCount(node.report.appliedIndex) : "–",
      formatRate([lanes[index]], "assigns"), formatRate([lanes[index]], "commits"),
      createSparkline(samples.map((sample) => sumRates([sample[index]], "commits"))),
      formatLatency([lanes[index]], 0.99), node.report ? formatBytes(node.report.walBytes) : "–", node.report?.version ?? "–", node.report?.zone || "–",
    ]));
}

// The entry point of the cluster page.
/** @import {ClusterNode, Status, StoreMember, Tier} from "./types.js" */
import { drawChart } from "./chart.js";
import { createElement, createTitleLink, getElement, setTexts } from "./dom.js";
import { formatBytes, formatCount, formatPercent, formatSeconds } from "./format.js";
import { pollDocument, showError } from "./page.js";

const POLL_INTERVAL_MS = 1000;
const HISTORY_MS = 180_000;
const MUST_DEADLINE_SECONDS = 3;
const LOAD_LIMIT = 0.9;
const HOT_TITLE_COUNT = 6;
/** @type {Tier[]} */
const TIERS = ["must", "soon", "background"];
const ROLES = ["gateway", "scheduler", "worker", "store"];

/** @type {{timeMs: number, wait: Status["must_wait_s"], load: number, slotUse: number}[]} */
let samples = [];

/** @param {Status} status */
function showStatus(status) {
  const { gateway, store, encode_time_s: encodeTime, must_wait_s: wait } = status;
  const faults = [
    ...status.errors,
    ...(store.waiting_for ? [store.waiting_for] : []),
    ...status.nodes.filter(({ healthy }) => !healthy).map(({ name, detail }) => `${name}: ${detail ?? "unhealthy"}`),
  ];
  getElement("status-error").replaceChildren(...faults.map((fault) => createElement("p", "", fault)));
  if (!store.writable || status.worker_slots === 0) showHealth("Cannot encode", "failure");
  else if (faults.length > 0) showHealth("Degraded", "warning");
  else if (status.must_load > LOAD_LIMIT) showHealth("Overloaded", "warning");
  else if (wait.p99 > MUST_DEADLINE_SECONDS) showHealth("Segments late", "warning");
  else showHealth("Healthy", "ready");
  setTexts({
    "must-wait": wait.count > 0 ? formatSeconds(wait.p99) : "",
    "must-load": formatPercent(status.must_load),
    "worker-use": `${status.busy_slots} / ${status.worker_slots}`,
    "wasted-work": formatPercent(computeShare(encodeTime.wasted, encodeTime.total)),
    "session-count": formatCount(gateway.session_count),
    "gateway-name": `on ${gateway.name}`,
    "busy-responses": formatCount(gateway.busy_responses_total),
    "store-summary": `${formatCount(store.segment_count)} segments, tolerates ${store.fault_tolerance} of ${store.members.length} lost`,
  });
  drawCharts(status);
  fillTable("tiers", TIERS.map((tier) => createTierCells(tier, status)));
  fillTable("store-members", store.members.map(createMemberCells));
  fillTable("nodes", ROLES.map((role) => createRoleCells(role, status.nodes.filter((node) => node.role === role))));
  fillTable("hot-titles", status.hot_titles.slice(0, HOT_TITLE_COUNT).map((title, _, [hottest]) => [
    createTitleLink(title),
    createMeter("soon", computeShare(title.viewer_count, hottest.viewer_count), formatCount(title.viewer_count)),
  ]));
}

/**
 * @param {string} text
 * @param {string} className
 */
function showHealth(text, className) {
  Object.assign(getElement("health"), { textContent: text, className: `badge ${className}` });
}

/** @param {Status} status */
function drawCharts(status) {
  const timeMs = performance.now();
  const slotUse = computeShare(status.busy_slots, status.worker_slots);
  samples = samples.filter((sample) => timeMs - sample.timeMs <= HISTORY_MS);
  samples.push({ timeMs, wait: status.must_wait_s, load: status.must_load, slotUse });
  drawChart(getElement("wait-chart"), samples, {
    series: { background: ({ wait }) => wait.max, encoding: ({ wait }) => wait.p99, ready: ({ wait }) => wait.p50 },
    threshold: MUST_DEADLINE_SECONDS, gridStep: 1, formatValue: formatSeconds,
  });
  drawChart(getElement("load-chart"), samples, {
    series: { soon: (sample) => sample.slotUse, must: (sample) => sample.load },
    threshold: LOAD_LIMIT, gridStep: 0.25, formatValue: formatPercent,
  });
}

/**
 * @param {Tier} tier
 * @param {Status} status
 */
function createTierCells(tier, status) {
  const refusedCount = formatCount(status.gateway.busy_windows_total[tier]);
  return [
    createElement("span", "", `${tier} `, createElement("span", "badge warning", status.busy_tiers.includes(tier) ? "busy" : "")),
    createMeter(tier, computeShare(status.encode_time_s[tier], status.encode_time_s.total)),
    formatCount(status.queue_depth[tier]),
    refusedCount,
  ];
}

/** @param {StoreMember} member */
function createMemberCells(member) {
  const name = createElement("span", "", `${member.id} `, createElement("span", "note", member.leader ? "leader" : ""));
  const state = member.state === "repairing" ? `repairing ${formatPercent(member.repair_progress)}` : member.state;
  const className = { healthy: "ready", unreachable: "failure" }[member.state] ?? "warning";
  return [
    Object.assign(name, { title: member.address }),
    createMeter("soon", computeShare(member.disk_used_bytes, member.disk_total_bytes)),
    formatBytes(member.stored_bytes),
    createElement("span", `badge ${className}`, state),
  ];
}

/**
 * @param {string} role
 * @param {ClusterNode[]} nodes
 */
function createRoleCells(role, nodes) {
  const markers = nodes.map(({ name, healthy, busy_slots: busySlots }) => {
    const healthyClass = busySlots ? "encoding" : "ready";
    return Object.assign(createElement("i", healthy ? healthyClass : "failure"), { title: name });
  });
  return [role, createElement("div", "markers", ...markers), `${nodes.filter(({ healthy }) => healthy).length} / ${nodes.length}`];
}

/**
 * @param {string} className
 * @param {number} share From 0 to 1.
 */
function createMeter(className, share, label = formatPercent(share)) {
  const meter = createElement("div", `meter ${className}`, label);
  meter.style.setProperty("--share", `${100 * share}%`);
  return meter;
}

/**
 * @param {string} id
 * @param {(Node | string)[][]} rows
 */
function fillTable(id, rows) {
  getElement(id).replaceChildren(...rows.map((cells) => createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell)))));
}

/**
 * @param {number} part
 * @param {number} total
 */
function computeShare(part, total) {
  return total > 0 ? part / total : 0;
}

pollDocument("/v1/status", {
  intervalMs: POLL_INTERVAL_MS,
  onResult: showStatus,
  onError(error) {
    showHealth("No data", "failure");
    showError(getElement("status-error"), error);
  },
});

// The entry point of the cluster page.
/** @import {Health, Status, StoreMember, Tier} from "./types.js" */
import { drawChart } from "./chart.js";
import { createElement, createTitleLink, getElement } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatPercent, formatSeconds } from "./format.js";
import { pollDocument, showError } from "./page.js";
import { patchChildren } from "./patch.js";

const POLL_INTERVAL_MS = 1000;
const HISTORY_MS = 180_000;
const MUST_DEADLINE_SECONDS = 3;
const LOAD_LIMIT = 0.9;
const HOT_TITLE_COUNT = 6;
/** @type {Tier[]} */
const TIERS = ["must", "soon", "background"];
const ROLES = ["gateway", "scheduler", "worker", "store"];
const UNKNOWN = "unknown";
/** @type {Record<Health, [text: string, className: string]>} */
const BADGE_BY_HEALTH = {
  failing: ["Failing", "failure"],
  degraded: ["Degraded", "warning"],
  overloaded: ["Overloaded", "warning"],
  healthy: ["Healthy", "ready"],
};

/** @type {{timeMs: number, wait?: Status["must_wait_s"], load?: number, slotUse?: number}[]} */
let samples = [];
/** @type {Date | undefined} */
let updatedAt;

/** @param {Status} status */
function showStatus(status) {
  const { gateway, store, faults, encode_time_s: encodeTime, must_wait_s: wait } = status;
  updatedAt = new Date();
  document.body.classList.remove("stale");
  patchChildren(getElement("status-error"), faults.map(({ detail }) => createElement("p", "", detail)));
  showBadges([...new Set([status.health, ...faults.map(({ health }) => health)])].map((health) => BADGE_BY_HEALTH[health]));
  const formatIfKnown = (/** @type {string} */ text) => (status.has_scheduler_data ? text : UNKNOWN);
  const textById = {
    "must-wait": formatIfKnown(wait.count > 0 ? formatSeconds(wait.p99) : ""),
    "must-load": formatIfKnown(formatPercent(status.must_load)),
    "worker-use": formatIfKnown(`${status.busy_slots} / ${status.worker_slots}`),
    "wasted-work": formatIfKnown(encodeTime.total > 0 ? formatPercent(encodeTime.wasted / encodeTime.total) : ""),
    "overdue-count": formatIfKnown(formatCount(status.overdue_count)),
    "waiting-count": formatIfKnown(formatCount(status.waiting_session_count)),
    "session-count": formatCount(gateway.session_count),
    "gateway-name": `on ${gateway.name}`,
    "busy-responses": formatCount(gateway.busy_responses_total),
    "bytes-served": formatBytes(gateway.bytes_served_total),
    "watch-time": formatDuration(gateway.watch_time_total_s),
    "store-summary": formatStoreSummary(store),
    versions: [...new Set(status.nodes.flatMap(({ version }) => version ?? []))].sort().join(", "),
  };
  for (const [id, text] of Object.entries(textById)) patchChildren(getElement(id), text ? [new Text(text)] : []);
  drawCharts(status.has_scheduler_data ? status : undefined);
  fillTable("tiers", status.has_scheduler_data ? TIERS.map((tier) => createTierCells(tier, status)) : [[UNKNOWN]]);
  fillTable("store-members", store.members.map(createMemberCells));
  fillTable("nodes", ROLES.map((role) => createRoleCells(role, status)));
  fillTable("hot-titles", status.has_scheduler_data ? createHotTitleRows(status.hot_titles) : [[UNKNOWN]]);
}

/** @param {unknown} error */
function showOutage(error) {
  document.body.classList.add("stale");
  showBadges([[updatedAt ? `No data since ${updatedAt.toLocaleTimeString()}` : "No data", "failure"]]);
  showError(getElement("status-error"), error);
  drawCharts(undefined);
}

/** @param {[text: string, className: string][]} badges */
function showBadges(badges) {
  patchChildren(getElement("health"), badges.map(([text, className]) => createElement("span", `badge ${className}`, text)));
}

/** @param {Status["store"]} store */
function formatStoreSummary({ members, segment_count: segmentCount, fault_tolerance: tolerance, time_until_full_s: seconds }) {
  if (members.every((member) => member.disk_total_bytes === 0)) return UNKNOWN;
  const forecast = seconds === undefined ? "not growing" : `full in ${formatDuration(seconds)}`;
  return `${formatCount(segmentCount)} segments, tolerates ${tolerance} of ${members.length} lost, ${forecast}`;
}

/** @param {Status | undefined} status Undefined leaves a gap. */
function drawCharts(status) {
  const timeMs = performance.now();
  samples = samples.filter((sample) => timeMs - sample.timeMs <= HISTORY_MS);
  samples.push({
    timeMs,
    wait: status?.must_wait_s.count ? status.must_wait_s : undefined,
    load: status?.must_load,
    slotUse: status && computeShare(status.busy_slots, status.worker_slots),
  });
  drawChart(getElement("wait-chart"), samples, {
    series: { background: ({ wait }) => wait?.max, encoding: ({ wait }) => wait?.p99, ready: ({ wait }) => wait?.p50 },
    threshold: MUST_DEADLINE_SECONDS, gridStep: 1, formatValue: formatSeconds,
  });
  drawChart(getElement("load-chart"), samples, {
    series: { soon: (sample) => sample.slotUse, must: (sample) => sample.load },
    threshold: LOAD_LIMIT, gridStep: 0.25, formatValue: formatPercent,
  });
}

/** @param {Status["hot_titles"]} titles */
function createHotTitleRows(titles) {
  return titles.slice(0, HOT_TITLE_COUNT).map((title) => [
    createTitleLink(title),
    createMeter("soon", computeShare(title.viewer_count, titles[0].viewer_count), formatCount(title.viewer_count)),
  ]);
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
  const name = createElement("span", "", `${member.label} `, createElement("span", "note", member.leader ? "leader" : ""));
  const state = member.state === "repairing" ? `repairing ${formatPercent(member.repair_progress)}` : member.state;
  const className = { healthy: "ready", unreachable: "failure" }[member.state] ?? "warning";
  const isKnown = member.disk_total_bytes > 0;
  return [
    name,
    isKnown ? createMeter("soon", member.disk_used_bytes / member.disk_total_bytes) : UNKNOWN,
    isKnown ? formatBytes(member.stored_bytes) : "",
    createElement("span", `badge ${className}`, state),
  ];
}

/**
 * @param {string} role
 * @param {Status} status
 */
function createRoleCells(role, status) {
  const nodes = status.nodes.filter((node) => node.role === role);
  // Only the schedulers know the workers and the other gateways.
  const isKnown = role === "store" ? nodes.length > 0 : role === "scheduler" || status.has_scheduler_data;
  if (!isKnown) return [role, UNKNOWN, ""];
  const markers = nodes.map(({ name, healthy, busy_slots: busySlots }, index) => {
    const title = role === "store" ? status.store.members[index].label : name;
    const healthyClass = busySlots ? "encoding" : "ready";
    return Object.assign(createElement("i", healthy ? healthyClass : "failure"), { title });
  });
  const healthyCount = nodes.filter(({ healthy }) => healthy).length;
  const runningCount = nodes.filter(({ running }) => running).length;
  const counts = `${healthyCount} / ${nodes.length}${runningCount > healthyCount ? `, ${runningCount} running` : ""}`;
  return [role, createElement("div", "markers", ...markers), counts];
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
  const createCell = (/** @type {Node | string} */ content) => createElement("td", "", content);
  patchChildren(getElement(id), rows.map((cells) => createElement("tr", "", ...cells.map(createCell))));
}

/**
 * @param {number} part
 * @param {number} total
 */
function computeShare(part, total) {
  return total > 0 ? part / total : 0;
}

pollDocument("/v1/status", { intervalMs: POLL_INTERVAL_MS, onResult: showStatus, onError: showOutage });

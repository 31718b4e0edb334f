const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

/** Returns M:SS, or H:MM:SS from one hour on. @param {number} seconds */
export function formatClock(seconds) {
  const fields = [seconds / 3600, (seconds / 60) % 60, seconds % 60].map(Math.floor).slice(seconds < 3600 ? 1 : 0);
  return fields.map((field, index) => String(field).padStart(index === 0 ? 1 : 2, "0")).join(":");
}

/** @param {number} seconds */
export const formatSeconds = (seconds) => `${Number(seconds.toFixed(2))} s`;

export const formatPercent = new Intl.NumberFormat("en", { style: "percent" }).format;

export const formatCount = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.floor(Math.log10(Math.max(bytes, 1)) / 3);
  return `${Number((bytes / 1000 ** exponent).toPrecision(3))} ${BYTE_UNITS[exponent]}`;
}

/** Returns a rough duration, such as "3 days". @param {number} seconds */
export function formatDuration(seconds) {
  const units = Object.entries({ day: 86_400, hour: 3600, minute: 60 });
  const [unit, unitSeconds] = units.find(([, length]) => seconds >= 2 * length) ?? ["second", 1];
  return new Intl.NumberFormat("en", { style: "unit", unit, maximumFractionDigits: 0 }).format(seconds / unitSeconds);
}

/** Returns the directory and the base name of a path. @param {string} path */
export function splitPath(path) {
  const offset = path.lastIndexOf("/");
  return [path.slice(0, Math.max(offset, 0)), path.slice(offset + 1)];
}

/** Returns the path of a title, whose ID is that path in percent-encoding with "~" for "%". @param {string} titleId */
export const decodeTitleId = (titleId) => new URLSearchParams(`path=${titleId.replaceAll("~", "%")}`).get("path") ?? "";

const MARGIN = { left: 42, right: 6, top: 10, bottom: 22 };
const GRID_INTERVAL_COUNT = 4;
const MIN_SPAN_MS = 30_000;

/**
 * Draws a line chart of samples over time, with a dashed line at threshold.
 * @template {{timeMs: number}} Sample
 * @param {Element} svg
 * @param {Sample[]} samples Oldest first, and not empty.
 * @param {object} options
 * @param {Record<string, (sample: Sample) => number | undefined>} options.series The lines by CSS class. Undefined is a gap.
 * @param {number} options.threshold
 * @param {number} options.gridStep The distance between grid lines is a multiple of it.
 * @param {(value: number) => string} options.formatValue
 */
export function drawChart(svg, samples, { series, threshold, gridStep, formatValue }) {
  const { left, top } = MARGIN;
  const right = svg.clientWidth - MARGIN.right;
  const bottom = svg.clientHeight - MARGIN.bottom;
  const endMs = samples[samples.length - 1].timeMs;
  const spanMs = Math.max(endMs - samples[0].timeMs, MIN_SPAN_MS);
  const values = Object.values(series).flatMap((getValue) => samples.map((sample) => getValue(sample) ?? 0));
  const maxValue = Math.max(threshold, ...values);
  const interval = Math.ceil(maxValue / GRID_INTERVAL_COUNT / gridStep) * gridStep;
  const computeX = (/** @type {Sample} */ { timeMs }) => right - ((endMs - timeMs) / spanMs) * (right - left);
  const computeY = (/** @type {number} */ value) => bottom - (value / interval / GRID_INTERVAL_COUNT) * (bottom - top);

  svg.replaceChildren();
  for (let line = 0; line <= GRID_INTERVAL_COUNT; line++) {
    const y = computeY(line * interval);
    appendShape(svg, "path", { class: "grid", d: `M${left},${y}H${right}` });
    appendShape(svg, "text", { x: left - 8, y: y + 4, "text-anchor": "end" }).append(formatValue(line * interval));
  }
  appendShape(svg, "text", { x: left, y: bottom + 18 }).append(`${Math.round(spanMs / 1000)} s ago`);
  appendShape(svg, "text", { x: right, y: bottom + 18, "text-anchor": "end" }).append("now");
  for (const [className, getValue] of Object.entries(series)) {
    for (const run of splitAtGaps(samples.map((sample) => [computeX(sample), computeY(getValue(sample) ?? NaN)]))) {
      const points = run.join(" ");
      appendShape(svg, "path", { class: `area ${className}`, d: `M${points}V${bottom}H${run[0][0]}Z` });
      appendShape(svg, "polyline", { class: className, points });
    }
  }
  appendShape(svg, "path", { class: "threshold", d: `M${left},${computeY(threshold)}H${right}` });
  appendShape(svg, "text", { x: left + 4, y: computeY(threshold) + 14 }).append(`${formatValue(threshold)} limit`);
}

/** Returns the runs of points [x, y] between those whose y is NaN. @param {number[][]} points */
function splitAtGaps(points) {
  /** @type {number[][][]} */
  const runs = [[]];
  for (const point of points) {
    if (Number.isNaN(point[1])) runs.push([]);
    else runs[runs.length - 1].push(point);
  }
  return runs.filter((run) => run.length > 0);
}

/**
 * @param {Element} svg
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function appendShape(svg, tag, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  return svg.appendChild(shape);
}

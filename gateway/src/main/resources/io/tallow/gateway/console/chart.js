// Draws lines over time.
//
// A line has a `label`, a `stroke`, a `dash`, `times` in seconds, and `values` with null for a gap. It may have
// `exact` texts for its values, by time.

import { axisLabels } from "./format.js";
import { onSessionEnd } from "./session.js";

const FONT = "12px system-ui, sans-serif";
const AXIS = { stroke: "#88837a", font: FONT, grid: { stroke: "#88837a28", width: 1 }, ticks: { show: false }, gap: 4 };
const AXIS_MARGIN = 12;
/** uPlot's mode in which a null spreads to the line's own next points. */
const WIDEN_GAPS = 2;
const DAY = "{YYYY}-{MM}-{DD}";
/** In uPlot's layout: the least step, its label, and labels for a new year, month and day. */
const TIME_LABELS = [
  [365 * 86400, "{YYYY}"],
  [86400, DAY],
  [60, "{HH}:{mm}", `\n${DAY}`, null, `\n${DAY}`, null, null, null, 1],
  [1, "{HH}:{mm}:{ss}", `\n${DAY}`, null, `\n${DAY}`, null, null, null, 1],
  [0.001, "{mm}:{ss}.{fff}"],
];

/** The containers that have a `plot`. */
const drawn = new Set();
const resizing = new ResizeObserver((entries) => entries.forEach(({ target }) =>
  target.clientWidth > 0 && target.plot.setSize({ width: target.clientWidth, height: target.plot.height })));

export function dropChart(container) {
  resizing.unobserve(container);
  container.plot?.destroy();
  container.plot = undefined;
  container.shown = { lines: [] };
  drawn.delete(container);
}

onSessionEnd(() => drawn.forEach(dropChart));

/** Drawing the same lines again, until {@link dropChart}, only renews the points. `extent` is that of the time axis. */
export function drawChart(container, lines, { height, format = String, fromZero = false, extent }) {
  const data = joined(lines);
  const [first, last] = extent ?? [data[0][0] ?? null, data[0].at(-1) ?? null];
  const labelsOf = (some) => JSON.stringify(some.map((line) => line.label));
  if (container.plot !== undefined && labelsOf(container.shown.lines) !== labelsOf(lines)) dropChart(container);
  const before = container.shown;
  container.shown = { lines, first, last };
  if (container.plot !== undefined) {
    // The time axis stays as it is while the user has zoomed in.
    const { min, max } = container.plot.scales.x;
    container.plot.setData(data);
    if (max < before.last) container.plot.setScale("x", { min, max });
    return;
  }
  // uPlot asks with the ends of its data, unless the user has zoomed in.
  const timeRange = ({ data: [times] }, min, max) => {
    const [from, to] = min <= times[0] && max >= times.at(-1) ? [container.shown.first, container.shown.last] : [min, max];
    return from === to && from !== null ? [from - 30, to] : [from, to];
  };
  const series = lines.map(({ label, stroke, dash }, n) => ({
    label, stroke, dash, width: 1.5,
    value: (plot, value, _, i) => (value === null || value === undefined ? ""
      : container.shown.lines[n]?.exact?.get(plot.data[0][i]) ?? format(value)),
    points: { show: false, filter: lonePoints, size: 4, fill: stroke },
  }));
  container.plot = new uPlot({
    width: container.clientWidth,
    height,
    padding: [8, 30, 0, 0],
    series: [{ label: "UTC", value: `${DAY} {HH}:{mm}:{ss}` }, ...series],
    scales: {
      x: { range: timeRange },
      y: fromZero ? { range: (plot, min, max) => uPlot.rangeNum(0, max || 1, 0.1, true) } : {},
    },
    axes: [
      { ...AXIS, values: TIME_LABELS, space: 90, size: 42 },
      { ...AXIS, values: (plot, ticks) => axisLabels(ticks), size: widthOfLabels },
    ],
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
  }, data, container);
  drawn.add(container);
  resizing.observe(container);
}

/** Puts the lines on one time axis. At others' times a line has `undefined`, which is bridged, or null in its gaps. */
function joined(lines) {
  const [times, ...columns] = uPlot.join(lines.map((line) => [line.times, line.values]), lines.map(() => [0, WIDEN_GAPS]));
  // Before its first point and after its last, the cursor would show the nearest one's value.
  return [times, ...columns.map((values, n) =>
    times.map((x, i) => (x >= lines[n].times[0] && x <= lines[n].times.at(-1) ? values[i] : null)))];
}

const ruler = Object.assign(document.createElement("canvas").getContext("2d"), { font: FONT });

const widthOfLabels = (plot, labels) =>
  AXIS_MARGIN + Math.ceil(Math.max(0, ...(labels ?? []).map((label) => ruler.measureText(label).width)));

/** A point between two gaps is part of no line, and would not be seen without a dot. */
function lonePoints(plot, series) {
  const lone = [];
  let afterGap = true;
  let previous = -1;
  plot.data[series].forEach((value, i) => {
    if (value === undefined) return;
    if (value !== null && afterGap) lone.push(i);
    else if (value !== null && lone.at(-1) === previous) lone.pop();
    afterGap = value === null;
    previous = i;
  });
  return lone;
}

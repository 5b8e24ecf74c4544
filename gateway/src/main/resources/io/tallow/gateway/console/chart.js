// Draws a result over time: one line for each numeric column and each combination of its texts.

import { span } from "./dom.js";
import { onSessionEnd } from "./session.js";

const COLOURS = ["#d97706", "#2563eb", "#16a34a", "#dc2626", "#9333ea", "#0891b2", "#db2777", "#65a30d"];
const MAX_LINES = 24;
const HEIGHT = 300;
const PADDING = 34;
const AXIS = { stroke: "#88837a", grid: { stroke: "#88837a30", width: 1 }, ticks: { show: false } };

let plot;
let resizing;

function dropChart() {
  plot?.destroy();
  resizing?.disconnect();
  plot = resizing = undefined;
}

onSessionEnd(dropChart);

export function drawChart(container, result) {
  dropChart();
  const lines = linesOf(result);
  container.hidden = lines.length === 0;
  if (container.hidden) return;

  const shown = lines.slice(0, MAX_LINES);
  container.replaceChildren(
    span("faint", shown.length < lines.length ? `The first ${MAX_LINES} of ${lines.length} lines, in UTC` : "UTC"));
  const size = () => ({ width: Math.max(container.clientWidth - PADDING, HEIGHT), height: HEIGHT });
  const series = shown.map(({ label }, i) => ({ label, stroke: COLOURS[i % COLOURS.length], width: 1.5 }));
  plot = new uPlot({
    ...size(),
    series: [{ label: "time" }, ...series],
    axes: [AXIS, { ...AXIS, size: 70 }],
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
  }, uPlot.join(shown.map((line) => line.points())), container);
  resizing = new ResizeObserver(() => plot.setSize(size()));
  resizing.observe(container);
}

function linesOf({ columns, rows }) {
  const where = (type) => columns.flatMap((column, i) => (type.test(column.type) ? [i] : []));
  const [time] = where(/^timestamp/);
  if (time === undefined) return [];
  const texts = where(/^text/);
  const groups = Map.groupBy(rows.filter((row) => row[time] !== null),
    (row) => JSON.stringify(texts.map((i) => row[i])));
  return [...groups.values()].flatMap((own) => where(/^(double|bigint)/).map((value) => ({
    label: [...texts.map((i) => own[0][i]), columns[value].name].join(" "),
    points: () => pointsOf(own, time, value),
  })));
}

function pointsOf(rows, time, value) {
  const finite = (cell) => (cell !== null && Number.isFinite(Number(cell)) ? Number(cell) : null);
  const points = rows.map((row) => [Date.parse(row[time]) / 1000, finite(row[value])]).sort((a, b) => a[0] - b[0]);
  return [points.map((point) => point[0]), points.map((point) => point[1])];
}

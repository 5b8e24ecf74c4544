// Finds the lines in a result: one for each numeric column and each combination of its texts.

import { byName } from "./format.js";

export const NUMERIC = /^(double|real|numeric|bigint|integer|smallint)(?!.*\[\])/;

const MOST_LINES = 24;
const HUES = [60, 255, 150, 25, 310, 200, 105, 350];
const LIGHTNESS = [0.66, 0.5, 0.78];
const DASHES = [[], [8, 4], [2, 3]];
/** A step this many times the usual one is an outage. Regular data is not that uneven. */
const GAP_STEPS = 2.5;

/** Gives the lines and a remark on them. There are no lines if a chart would mislead. */
export function linesOf({ columns, rows }) {
  const where = (type) => columns.flatMap((column, i) => (type.test(column.type) ? [i] : []));
  const [time] = where(/^(timestamp|date)/);
  const [texts, numbers] = [where(/^(text|character)/), where(NUMERIC)];
  const timed = time === undefined ? [] : rows.filter((row) => Number.isFinite(secondsOf(row[time])));
  const groups = [...Map.groupBy(timed, (row) => JSON.stringify(texts.map((i) => row[i])))]
    .sort(([a], [b]) => byName(a, b)).map(([, own]) => own);
  // One row for each name is a list of latest values, not a history.
  if (numbers.length === 0 || groups.every((own) => own.length === 1)) return { lines: [], remark: "" };
  if (groups.some((own) => new Set(own.map((row) => row[time])).size < own.length)) {
    return { lines: [], remark: "No chart: several rows share a time. Select the tags that tell them apart." };
  }
  const total = groups.length * numbers.length;
  const lines = groups.slice(0, MOST_LINES)
    .flatMap((own) => numbers.map((value) => ({ own, value })))
    .slice(0, MOST_LINES)
    .map(({ own, value }, n) => ({
      label: [...texts.map((i) => own[0][i] ?? "NULL"), columns[value].name].join(" "),
      ...styleOf(n),
      ...pointsOf(own, time, value),
    }));
  return { lines, remark: total > MOST_LINES ? `The chart shows the first ${MOST_LINES} of ${total} lines.` : "" };
}

function styleOf(n) {
  const round = Math.floor(n / HUES.length);
  return { stroke: `oklch(${LIGHTNESS[round]} 0.16 ${HUES[n % HUES.length]})`, dash: DASHES[round] };
}

/** A time without a zone is drawn as it is written, whatever the browser's zone. */
const secondsOf = (text) => Date.parse(/:[\d.]+$/.test(text) ? `${text}Z` : text) / 1000;

function pointsOf(rows, time, value) {
  const finite = (cell) => (cell !== null && Number.isFinite(Number(cell)) ? Number(cell) : null);
  const points = rows.map((row) => [secondsOf(row[time]), finite(row[value])]).sort((a, b) => a[0] - b[0]);
  // A field that is sampled less often than its row is null in between, and that is no outage.
  const known = points.filter(([, y]) => y !== null);
  const steps = known.slice(1).map(([x], i) => x - known[i][0]).filter((step) => step > 0).sort((a, b) => a - b);
  const usual = steps[(steps.length - 1) >> 1];
  const broken = known.flatMap((point, i) =>
    (i > 0 && point[0] - known[i - 1][0] > GAP_STEPS * usual ? [[known[i - 1][0] + usual, null], point] : [point]));
  return { times: broken.map(([x]) => x), values: broken.map(([, y]) => y) };
}

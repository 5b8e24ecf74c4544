// Finds the lines in a result: one for each numeric column and each combination of its texts.

import { byName, count, duration } from "./format.js";

export const NUMERIC = /^(double|real|numeric|bigint|integer|smallint)(?!.*\[\])/;

const MOST_LINES = 24;
const HUES = [60, 255, 150, 25, 310, 200, 105, 350];
const LIGHTNESS = [0.66, 0.5, 0.78];
const DASHES = [[], [8, 4], [2, 3]];
/** More would keep the page from answering for seconds. */
const MOST_POINTS = 100000;
/** The dashes of a longer line cannot be seen, and take seconds to paint. */
const MOST_DASHED_POINTS = 500;
/** A step this many times the usual one is an outage. Regular data is not that uneven. */
const GAP_STEPS = 2.5;
/** Across a NULL, any step that lacks a whole point is one. */
const NULL_GAP_STEPS = 1.5;
const DOUBLE_DIGITS = 15;
const ENDS_EARLY = "The chart ends at its last row, which may be older than the present.";
const THINNED = "Long lines show only their highs, lows and longer gaps. Select less time to see every point.";

/** Gives the lines, a remark on them, and the `extent` of their time axis. There are no lines if a chart would mislead. */
export function linesOf({ columns, rows, cutBy, asked }) {
  const where = (type) => columns.flatMap((column, i) => (type.test(column.type) ? [i] : []));
  const [time] = where(/^(timestamp|date)/);
  const [texts, numbers] = [where(/^(text|character)/), where(NUMERIC)];
  if (time === undefined || numbers.length === 0) return { lines: [], remark: "" };
  // The missing rows could lie anywhere in time, and would look like outages.
  if (cutBy !== undefined) return { lines: [], remark: "No chart: some rows are missing. Select less time, or group by date_bin." };
  const timed = rows.map((row) => ({ row, seconds: secondsOf(row[time]) })).filter(({ seconds }) => Number.isFinite(seconds));
  const named = Map.groupBy(timed, ({ row }) => JSON.stringify(texts.map((i) => row[i])));
  // One row for each name is a list of latest values, not a history.
  if (named.size === timed.length) return { lines: [], remark: "" };
  const groups = [...named.keys()].sort(byName).map((name) => named.get(name));
  if (groups.some((own) => new Set(own.map(({ row }) => row[time])).size < own.length)) {
    return { lines: [], remark: "No chart: several rows share a time. Select the tags that tell them apart." };
  }
  const total = groups.length * numbers.length;
  const most = MOST_POINTS / Math.min(total, MOST_LINES);
  const lines = groups.slice(0, MOST_LINES)
    .map((own) => own.sort((a, b) => a.seconds - b.seconds))
    .flatMap((own) => numbers.map((value) => ({ own, value })))
    .slice(0, MOST_LINES)
    .map(({ own, value }, n) => ({
      label: [...texts.map((i) => own[0].row[i] ?? "NULL"), columns[value].name].join(" "),
      ...styleOf(n, own.length),
      ...thinned(pointsOf(own, value), most),
      exact: exactValues(own, value),
    }));
  const known = columns[time].type === "timestamp with time zone" ? asked : {};
  const extent = extentOf(lines, known);
  const remarks = [
    known.areStored ? silenceOf(lines, extent) : "",
    asked.isRecent && extent !== undefined && extent[1] !== asked.to ? ENDS_EARLY : "",
    total > MOST_LINES ? `The chart shows the first ${MOST_LINES} of ${total} lines.` : "",
    lines.some((line) => line.isThinned) ? THINNED : "",
  ];
  return { lines, remark: remarks.join(" ").trim(), extent };
}

/** The axis spans all times that were asked for, so that an outage at either end shows, unless the query shifted them. */
function extentOf(lines, { from, to }) {
  const ends = lines.flatMap(({ times }) => (times.length > 0 ? [times[0], times.at(-1)] : []));
  const [first, last] = [Math.min(...ends), Math.max(...ends)];
  if (ends.length === 0) return undefined;
  return last > to || last < from ? [first, last] : [from < first ? from : first, to > last ? to : last];
}

function silenceOf(lines, extent) {
  const silences = lines.flatMap(({ times, usual }) => {
    const silence = extent?.[1] - times.at(-1);
    return silence > GAP_STEPS * usual ? [silence] : [];
  });
  return silences.length === 0 ? ""
    : `No data in the last ${duration(Math.min(...silences) * 1000)} of the chart for ${count(silences.length, "line")}.`;
}

/** By time, the numbers that were kept as text because a double would round them. */
const exactValues = (timed, value) => new Map(timed
  .filter(({ row }) => typeof row[value] === "string" && row[value].length > DOUBLE_DIGITS)
  .map(({ row, seconds }) => [seconds, row[value]]));

function styleOf(n, points) {
  const round = Math.floor(n / HUES.length);
  const dash = points > MOST_DASHED_POINTS ? [] : DASHES[round];
  return { stroke: `oklch(${LIGHTNESS[round]} 0.16 ${HUES[n % HUES.length]})`, dash };
}

/** A time without a zone is drawn as it is written, whatever the browser's zone. */
const secondsOf = (text) => Date.parse(/:[\d.]+$/.test(text) ? `${text}Z` : text) / 1000;

/** Takes rows in the order of time. There may be millions of points in all, so it makes no object for any. */
function pointsOf(timed, value) {
  const isKnown = (row) => row[value] !== null && Number.isFinite(Number(row[value]));
  const known = timed.filter(({ row }) => isKnown(row));
  const steps = new Float64Array(known.length)
    .map((_, i) => (i > 0 ? known[i].seconds - known[i - 1].seconds : 0)).filter((step) => step > 0).sort();
  const usual = steps[(steps.length - 1) >> 1];
  const [times, values] = [[], []];
  // A field that is sampled less often than its row is null at every step, and that is no outage.
  const acrossNull = steps.length > 1 ? NULL_GAP_STEPS * usual : 0;
  let longest = GAP_STEPS * usual;
  for (const { row, seconds } of timed) {
    if (!isKnown(row)) {
      longest = acrossNull;
      continue;
    }
    const step = seconds - times.at(-1);
    if (step > longest) {
      times.push(times.at(-1) + Math.min(usual, step / 2));
      values.push(null);
    }
    longest = GAP_STEPS * usual;
    times.push(seconds);
    values.push(Number(row[value]));
  }
  return { times, values, usual };
}

/** Keeps the lowest and the highest point of each stretch of time, and the gaps that are longer than a stretch. */
function thinned({ times, values, usual }, most) {
  if (times.length <= most) return { times, values, usual };
  const stretch = (times.at(-1) - times[0]) / (most / 2);
  const kept = [0, times.length - 1];
  let [low, high, start] = [0, 0, 0];
  values.forEach((value, i) => {
    if (value === null) {
      if (times[i + 1] - times[i - 1] > stretch) kept.push(i - 1, i, i + 1);
    } else if (times[i] - times[start] > stretch) {
      kept.push(low, high);
      low = high = start = i;
    } else if (value < values[low]) {
      low = i;
    } else if (value > values[high]) {
      high = i;
    }
  });
  const places = [...new Set([...kept, low, high])].sort((a, b) => a - b);
  return { times: places.map((i) => times[i]), values: places.map((i) => values[i]), usual, isThinned: true };
}

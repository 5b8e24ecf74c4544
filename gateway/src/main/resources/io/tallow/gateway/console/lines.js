// Finds the lines in a result: one for each numeric column and each combination of its texts.

import { byName } from "./format.js";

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
const THINNED = "Long lines show only their highs, lows and longer gaps. Select less time to see every point.";

/** Gives the lines and a remark on them. There are no lines if a chart would mislead. */
export function linesOf({ columns, rows }) {
  const where = (type) => columns.flatMap((column, i) => (type.test(column.type) ? [i] : []));
  const [time] = where(/^(timestamp|date)/);
  const [texts, numbers] = [where(/^(text|character)/), where(NUMERIC)];
  if (time === undefined || numbers.length === 0) return { lines: [], remark: "" };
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
    }));
  const remarks = [
    total > MOST_LINES ? `The chart shows the first ${MOST_LINES} of ${total} lines.` : "",
    lines.some((line) => line.isThinned) ? THINNED : "",
  ];
  return { lines, remark: remarks.join(" ").trim() };
}

function styleOf(n, points) {
  const round = Math.floor(n / HUES.length);
  const dash = points > MOST_DASHED_POINTS ? [] : DASHES[round];
  return { stroke: `oklch(${LIGHTNESS[round]} 0.16 ${HUES[n % HUES.length]})`, dash };
}

/** A time without a zone is drawn as it is written, whatever the browser's zone. */
const secondsOf = (text) => Date.parse(/:[\d.]+$/.test(text) ? `${text}Z` : text) / 1000;

/** Takes rows in the order of time. There may be millions of points in all, so it makes no object for any. */
function pointsOf(timed, value) {
  // A field that is sampled less often than its row is null in between, and that is no outage.
  const known = timed.filter(({ row }) => row[value] !== null && Number.isFinite(Number(row[value])));
  const steps = new Float64Array(known.length)
    .map((_, i) => (i > 0 ? known[i].seconds - known[i - 1].seconds : 0)).filter((step) => step > 0).sort();
  const usual = steps[(steps.length - 1) >> 1];
  const [times, values] = [[], []];
  for (const { row, seconds } of known) {
    if (seconds - times.at(-1) > GAP_STEPS * usual) {
      times.push(times.at(-1) + usual);
      values.push(null);
    }
    times.push(seconds);
    values.push(Number(row[value]));
  }
  return { times, values };
}

/** Keeps the lowest and the highest point of each stretch of time, and the gaps that are longer than a stretch. */
function thinned({ times, values }, most) {
  if (times.length <= most) return { times, values };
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
  return { times: places.map((i) => times[i]), values: places.map((i) => values[i]), isThinned: true };
}

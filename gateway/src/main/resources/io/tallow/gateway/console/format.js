// Numbers and times, as people read them. What is unknown is a dash, never a zero.

const UNKNOWN = "–";
const orUnknown = (format) => (value) => (value === null || value === undefined ? UNKNOWN : format(value));
const rounded = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });

export const whole = orUnknown((value) => value.toLocaleString("en"));

export const count = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;

export const rate = orUnknown((value) => (value >= 100 ? whole(Math.round(value)) : rounded(value)));

function inUnits(value, units) {
  const [size, name] = units.findLast(([unit]) => value >= unit) ?? units[0];
  return `${rounded(Math.max(value, 0) / size)} ${name}`;
}

/** For a rate that may lack some gateways' requests. */
export const rateOfGateways = (value, missing) => (missing === 0 || value === undefined ? "" : "≥ ") + rate(value);

export const missingGateways = (missing) =>
  (missing === null ? "any other gateways, which no coordinator has listed" : count(missing, "gateway"));

const TIME_UNITS = [[1, "ms"], [1e3, "s"], [6e4, "min"], [36e5, "h"], [864e5, "d"]];

export const duration = orUnknown((millis) => inUnits(millis, TIME_UNITS));

/** For a setting, which must not be rounded. */
export function exactDuration(millis) {
  const [size, name] = TIME_UNITS.findLast(([unit]) => millis % unit === 0);
  return `${whole(millis / size)} ${name}`;
}

export const bytes = orUnknown((size) =>
  inUnits(size, ["B", "kB", "MB", "GB", "TB", "PB"].map((name, power) => [1000 ** power, name])));

/** Takes RFC 3339 or milliseconds, and gives UTC. */
export const moment = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");

export const byName = new Intl.Collator("en", { numeric: true }).compare;

/** Labels an axis with as many digits as tell its ticks apart. */
export function axisLabels(ticks) {
  const largest = Math.max(...ticks.map(Math.abs));
  const step = Math.abs(ticks[1] - ticks[0]) || largest || 1;
  const digits = Math.min(Math.max(Math.ceil(Math.log10(largest / step)) + 2, 1), 17);
  const notation = largest >= 1e15 || largest < 1e-6 ? "scientific" : largest >= 1e5 ? "compact" : "standard";
  const format = new Intl.NumberFormat("en", { notation, maximumSignificantDigits: digits });
  return ticks.map((tick) => (tick === 0 ? "0" : format.format(tick)));
}

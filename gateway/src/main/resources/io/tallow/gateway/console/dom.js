// Builds the page from nodes and never from markup, so users' names and values stay text.

export const byId = (id) => document.getElementById(id);

/** Makes an element. Strings among the children become text nodes; null and false are left out. */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  for (const child of children.flat()) {
    if (child !== null && child !== false) made.append(child);
  }
  return made;
}

export const span = (className, text) => element("span", { className }, text);

export const card = (title, ...content) =>
  element("div", { className: "card" }, element("h2", {}, title), ...content);

export function table(headings, rows) {
  const row = (tag, cells) => element("tr", {}, cells.map((cell) => element(tag, {}, cell)));
  return element("table", {},
    element("thead", {}, row("th", headings)),
    element("tbody", {}, rows.map((cells) => row("td", cells))));
}

const GOOD = ["up", "open", "succeeded"];
const BAD = ["down", "unhealthy", "dead", "slow", "cut_off", "failing_over", "failed", "rolled_back"];

export const toneOf = (state) => (GOOD.includes(state) ? "good" : BAD.includes(state) ? "bad" : "busy");

export const stateLabel = (state) => span(toneOf(state), state.replaceAll("_", " "));

export const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

export function duration(millis) {
  const units = [[86400000, "d"], [3600000, "h"], [60000, "min"], [1000, "s"]];
  const [size, name] = units.find(([unit]) => millis >= unit) ?? [1, "ms"];
  return `${Number((Math.max(millis, 0) / size).toFixed(size === 1 ? 0 : 1))} ${name}`;
}

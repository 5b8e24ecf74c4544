// Builds the page from nodes and never from markup, so users' names and values stay text.

export const byId = (id) => document.getElementById(id);

const present = (children) => children.flat().filter((child) => child !== null && child !== false);

/** Makes an element. Strings among the children become text nodes; null and false are left out. */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  for (const child of present(children)) made.append(child);
  return made;
}

/**
 * Gives a container this content, changing only what differs, so that scrolling, selected text and the focus survive a
 * refresh. An element with a `key` stays the same element when its neighbours come and go.
 */
export function render(container, ...content) {
  patchChildren(container, element("div", {}, ...content));
}

function patchChildren(old, fresh) {
  const unused = Map.groupBy(old.childNodes, identityOf);
  const wanted = [...fresh.childNodes].map((child) => {
    const match = unused.get(identityOf(child))?.shift();
    return match === undefined ? child : patch(match, child);
  });
  for (const child of [...unused.values()].flat()) child.remove();
  let next = old.firstChild;
  for (const child of wanted) {
    if (child === next) next = next.nextSibling;
    else old.insertBefore(child, next);
  }
}

const identityOf = (node) => `${node.nodeName} ${node.key ?? ""}`;

function patch(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== fresh.data) old.data = fresh.data;
    return old;
  }
  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  old.onclick = fresh.onclick;
  patchChildren(old, fresh);
  return old;
}

export const span = (className, text) => element("span", { className }, text);

export const note = (text) => element("p", { className: "faint" }, text);

export const button = (label, onclick, disabled = false) =>
  element("button", { type: "button", onclick, disabled }, label);

/** For what cannot be taken back. By the second click of a double click, the button may stand for something else. */
export const once = (action) => (event) => event.detail > 1 || action();

export const card = (title, ...content) =>
  element("div", { className: "card", key: title }, element("h2", {}, title), ...content);

export const figure = (label, value, tone = "") =>
  element("div", { className: "card figure" }, span("faint", label), element("strong", { className: tone }, value));

/** Columns of a table: each has a heading, and makes its cell from a row. */
export const column = (heading, cell, className = "") => ({ heading, cell, className });
export const numberColumn = (heading, cell) => column(heading, cell, "number");
/** For names and messages, which may be of any length. */
export const textColumn = (heading, cell) => column(heading, cell, "text");

export function table(columns, rows, keyOf = () => "") {
  const headings = columns.map(({ heading, className }) => element("th", { className }, heading));
  const cells = (row) => columns.map(({ cell, className }) => element("td", { className }, cell(row)));
  return element("div", { className: "scroller", tabIndex: 0, key: "table" }, element("table", {},
    element("thead", {}, element("tr", {}, headings)),
    element("tbody", {}, rows.map((row) => element("tr", { key: keyOf(row) }, cells(row))))));
}

const GOOD = ["up", "open", "succeeded"];
const BAD = ["down", "unhealthy", "dead", "slow", "starved", "cut_off", "failing_over", "unavailable", "failed", "rolled_back"];

export const toneOf = (state) => (GOOD.includes(state) ? "good" : BAD.includes(state) ? "bad" : "busy");

export const stateLabel = (state) => span(`state ${toneOf(state)}`, state.replaceAll("_", " "));

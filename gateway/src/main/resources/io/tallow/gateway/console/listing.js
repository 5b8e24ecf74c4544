// A long list, shown a page at a time, with the filter of its view.

import { button, byId, element, note, render, span } from "./dom.js";
import { whole } from "./format.js";
import { onSessionEnd } from "./session.js";

export function pager(label, back, forward) {
  return element("div", { className: "pager", key: "pager" },
    span("faint", label), button("Previous", back, back === null), button("Next", forward, forward === null));
}

/**
 * Gives a function that shows rows in a panel. `draw` makes the content of one page. If there is an input with the id
 * `PANEL-filter`, only rows whose `textOf` holds its text are shown.
 */
export function listing(panel, { pageSize, draw, textOf, empty }) {
  const filter = byId(`${panel}-filter`);
  let rows = null;
  let page = 0;

  function show(latest = rows, wantedPage = page) {
    rows = latest;
    const wanted = filter?.value.trim().toLowerCase() ?? "";
    const matching = wanted === "" ? rows : rows.filter((row) => textOf(row).toLowerCase().includes(wanted));
    const pages = Math.ceil(matching.length / pageSize);
    page = Math.max(Math.min(wantedPage, pages - 1), 0);
    const first = page * pageSize;
    const shown = matching.slice(first, first + pageSize);
    const turnTo = (other) => (other >= 0 && other < pages ? () => show(rows, other) : null);
    render(byId(panel),
      shown.length > 0 ? draw(shown) : note(rows.length > 0 ? "Nothing matches the filter." : empty()),
      pages > 1 && pager(`${whole(first + 1)} to ${whole(first + shown.length)} of ${whole(matching.length)}`,
        turnTo(page - 1), turnTo(page + 1)));
  }

  filter?.addEventListener("input", () => rows === null || show(rows, 0));
  onSessionEnd(() => {
    rows = null;
    page = 0;
  });
  return show;
}

// Saves all rows of a query as a file, however few of them the page can show.

import { reasonOf, send } from "./api.js";
import { button, byId, element, render, span } from "./dom.js";
import { bytes } from "./format.js";
import { sessionSignal } from "./session.js";

/** The browser must have begun to copy the file by then. */
const KEPT_MILLIS = 60000;

const GUARDED = " Text that a spreadsheet could take for a formula or a number has got an apostrophe, which tallow import removes.";

let running = null;

/** What was said of one result must not stand beside another. */
export function forgetSaved() {
  if (running === null) render(byId("saving"));
}

/** Runs the query again. The file appears only once it is whole. */
export async function save({ statement, database }, format) {
  if (running !== null) return;
  running = new AbortController();
  const session = sessionSignal();
  const say = (...content) => session.aborted || render(byId("saving"), ...content);
  say(span("faint", "Fetching all rows… "), button("Stop", () => running?.abort()));
  try {
    const reply = await send("POST", "sql/query", { parameters: { db: database, format }, body: statement, signal: running.signal });
    // A browser keeps a large blob on disk.
    const file = await reply.blob();
    const [href, download] = [URL.createObjectURL(file), `${database || "result"}.${format}`];
    element("a", { href, download }).click();
    setTimeout(() => URL.revokeObjectURL(href), KEPT_MILLIS);
    say(span("faint", `Saved ${bytes(file.size)} as ${download}.${format === "csv" ? GUARDED : ""}`));
  } catch (error) {
    say(running.signal.aborted ? span("faint", "Nothing was saved.") : span("bad", `Nothing was saved: ${reasonOf(error)}`));
  }
  running = null;
}

// Runs a statement, and shows its result as a table and a chart.

import { reasonOf } from "./api.js";
import { drawChart, dropChart } from "./chart.js";
import { byId, column, once, render, span, table } from "./dom.js";
import { currentTab, onTurn, openDraft } from "./drafts.js";
import { refresh } from "./feeds.js";
import { count, duration } from "./format.js";
import { linesOf, NUMERIC } from "./lines.js";
import { listing } from "./listing.js";
import { chosenDatabase, sessionSignal } from "./session.js";
import { execute, isInconclusive, onlyReads } from "./statement.js";

const CHART_HEIGHT = 280;
const LONGEST_CELL = 2000;
const HINT = byId("outcome").textContent;

let columns = [];

const showRows = listing("result", {
  pageSize: 100,
  draw: (rows) => table(resultColumns(), rows),
  empty: () => "No rows.",
});

// A quick statement ends between the clicks of a double click, and between the repeats of a held key.
byId("run").onclick = once(run);
byId("run").onkeydown = (event) => !event.repeat;
byId("cancel").onclick = () => currentTab().running?.abort();
byId("statement").onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) run();
};

onTurn(showTab);

/** Opens a query in a tab of the editor, and runs it unless it is running there. */
export function propose(query) {
  openDraft(query);
  location.hash = "sql";
  run();
}

/** A tab has its own `outcome`, its `result`, and `running` to cancel its statement with. */
function showTab() {
  const { result = null } = currentTab();
  showOutcome();
  columns = result?.columns ?? [];
  showRows(result?.rows ?? [], 0);
  byId("result").hidden = result === null;
  const { lines, remark } = result === null ? { lines: [], remark: "" } : linesOf(result);
  dropChart(byId("chart"));
  render(byId("chart-remark"), remark);
  byId("chart-card").hidden = lines.length === 0 && remark === "";
  if (lines.length > 0) drawChart(byId("chart"), lines, { height: CHART_HEIGHT });
}

function showOutcome() {
  const { running = null, outcome: [className, textContent] = ["faint", HINT] } = currentTab();
  Object.assign(byId("outcome"), { className, textContent });
  byId("run").disabled = running !== null;
  byId("cancel").hidden = running === null;
}

async function run() {
  const [tab, statement] = [currentTab(), byId("statement").value];
  if (tab.running || statement.trim() === "") return;
  const [database, session, started] = [chosenDatabase(), sessionSignal(), performance.now()];
  const elapsed = () => duration(Math.round(performance.now() - started));
  const report = (tone, text) => {
    tab.outcome = [tone, `${database === "" ? "No database" : `Database ${database}`}: ${text}`];
    showOutcome();
  };
  let waiting = null;
  const ticker = setInterval(() => (waiting === null ? report("faint", `running for ${elapsed()}…`)
    : report("busy", `no outcome after ${elapsed()}; asking again (${reasonOf(waiting)})`)), 500);
  Object.assign(tab, { running: new AbortController(), result: null });
  const signal = AbortSignal.any([tab.running.signal, session]);
  report("faint", "running…");
  showTab();
  try {
    const result = await execute(statement, database, signal, (error) => { waiting = error; });
    report(...outcomeOf(result, elapsed()));
    if (result.columns.length > 0) tab.result = result;
  } catch (error) {
    report(...failureOf(statement, error, signal.aborted));
  }
  clearInterval(ticker);
  tab.running = null;
  if (tab === currentTab()) showTab();
  if (!session.aborted && !onlyReads(statement)) refresh();
}

function outcomeOf({ command, columns: names, rows, cutBy, failed }, time) {
  const shown = count(rows.length, "row");
  if (failed) return ["bad", `failed after ${shown}: ${cutBy}`];
  if (cutBy !== undefined) return ["busy", `only the first ${shown}: ${cutBy}`];
  return ["faint", `${names.length === 0 ? command : shown} in ${time}`];
}

function failureOf(statement, error, cancelled) {
  const reason = cancelled ? "cancelled" : reasonOf(error);
  return onlyReads(statement) || !isInconclusive(error)
    ? [cancelled ? "faint" : "bad", reason]
    : ["busy", `the outcome is unknown, and the change may still take effect (${reason})`];
}

function resultColumns() {
  return columns.map(({ name, type }, i) => column(name, (row) => cellOf(row[i]),
    NUMERIC.test(type) ? "number" : type.startsWith("timestamp") ? "" : "text"));
}

function cellOf(value) {
  if (value === null) return span("faint", "NULL");
  const text = typeof value === "object" ? JSON.stringify(value) : String(value);
  const more = text.length - LONGEST_CELL;
  return more > 0 ? [text.slice(0, LONGEST_CELL), span("faint", ` and ${count(more, "more character")}`)] : text;
}

// Runs a statement, and shows its result as a table and a chart.

import { reasonOf } from "./api.js";
import { drawChart, dropChart } from "./chart.js";
import { byId, column, render, span, table } from "./dom.js";
import { openDraft } from "./drafts.js";
import { refresh } from "./feeds.js";
import { count, duration } from "./format.js";
import { linesOf, NUMERIC } from "./lines.js";
import { listing } from "./listing.js";
import { chosenDatabase, onSessionEnd, sessionSignal } from "./session.js";
import { execute, isInconclusive, onlyReads } from "./statement.js";

const CHART_HEIGHT = 280;
const LONGEST_CELL = 2000;
const HINT = byId("outcome").textContent;

/** Cancels the statement that is running, if one is. */
let running = null;
let columns = [];

const showRows = listing("result", {
  pageSize: 100,
  draw: (rows) => table(resultColumns(), rows),
  empty: () => "No rows.",
});

// A quick statement ends between the clicks of a double click, and between the repeats of a held key.
byId("run").onclick = (event) => event.detail > 1 || run();
byId("run").onkeydown = (event) => !event.repeat;
byId("cancel").onclick = () => running?.abort();
byId("statement").onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) run();
};

onSessionEnd(() => {
  setRunning(null);
  clearResult();
  say("faint", HINT);
});

/** Opens a query in a tab of the editor, and runs it unless a statement is running. */
export function propose(query) {
  openDraft(query);
  location.hash = "sql";
  run();
}

const say = (className, textContent) => Object.assign(byId("outcome"), { className, textContent });

function setRunning(controller) {
  running = controller;
  byId("run").disabled = running !== null;
  byId("cancel").hidden = running === null;
}

function clearResult() {
  columns = [];
  showRows([], 0);
  dropChart(byId("chart"));
  render(byId("chart-remark"));
  byId("result").hidden = byId("chart-card").hidden = true;
}

async function run() {
  const statement = byId("statement").value;
  if (running !== null || statement.trim() === "") return;
  const [database, session, started] = [chosenDatabase(), sessionSignal(), performance.now()];
  const elapsed = () => duration(Math.round(performance.now() - started));
  const report = (tone, text) =>
    session.aborted || say(tone, `${database === "" ? "No database" : `Database ${database}`}: ${text}`);
  let waiting = null;
  const ticker = setInterval(() => (waiting === null ? report("faint", `running for ${elapsed()}…`)
    : report("busy", `no outcome after ${elapsed()}; asking again (${reasonOf(waiting)})`)), 500);
  setRunning(new AbortController());
  const signal = AbortSignal.any([running.signal, session]);
  clearResult();
  report("faint", "running…");
  try {
    const result = await execute(statement, database, signal, (error) => { waiting = error; });
    session.throwIfAborted();
    report(...outcomeOf(result, elapsed()));
    if (result.columns.length > 0) show(result);
  } catch (error) {
    report(...failureOf(statement, error, signal.aborted));
  }
  clearInterval(ticker);
  if (session.aborted) return;
  setRunning(null);
  if (!onlyReads(statement)) refresh();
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

function show(result) {
  columns = result.columns;
  showRows(result.rows, 0);
  byId("result").hidden = false;
  const { lines, remark } = linesOf(result);
  render(byId("chart-remark"), remark);
  byId("chart-card").hidden = lines.length === 0 && remark === "";
  if (lines.length > 0) drawChart(byId("chart"), lines, { height: CHART_HEIGHT });
}

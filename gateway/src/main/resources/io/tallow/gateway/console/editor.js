// Runs a statement, and shows its result as a table and a chart.

import { reasonOf } from "./api.js";
import { drawChart, dropChart } from "./chart.js";
import { byId, column, once, render, span, table } from "./dom.js";
import { branchOff, currentTab, onTurn, openDraft, runningCount, saveDrafts } from "./drafts.js";
import { refresh } from "./feeds.js";
import { count, duration } from "./format.js";
import { linesOf, NUMERIC } from "./lines.js";
import { listing } from "./listing.js";
import { chosenDatabase, onChoice, sessionSignal } from "./session.js";
import { execute, isInconclusive, onlyReads } from "./statement.js";

const CHART_HEIGHT = 280;
const LONGEST_CELL = 2000;
const HINT = byId("outcome").textContent;
const UNKNOWN = "the outcome is unknown, and the change may still take effect, or may have stopped half-way";
/** A browser opens six connections to a gateway, and the views need some. */
const MOST_RUNNING = 4;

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

byId("statement").addEventListener("input", showOutcome);
onChoice(showOutcome);
onTurn(showTab);

/** Opens a query in a tab of the editor, and runs it unless it is running there. */
export function propose(query) {
  openDraft(query);
  location.hash = "sql";
  run();
}

/** A tab has its own `outcome` and `result`. */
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

const inDatabase = (database, text) => `${database === "" ? "No database" : `Database ${database}`}: ${text}`;

const isEdited = ({ ran }) => ran !== undefined && ran.statement !== byId("statement").value;

const runsThisAlready = (tab) => Boolean(tab.running) && !isEdited(tab) && tab.ran.database === chosenDatabase();

function showOutcome() {
  const tab = currentTab();
  const [className, textContent] = tab.outcome
    ?? (tab.unsettled ? ["busy", inDatabase(tab.ran.database, `${UNKNOWN} (the page was left)`)] : ["faint", HINT]);
  Object.assign(byId("outcome"), { className, textContent });
  byId("run").disabled = runsThisAlready(tab);
  byId("cancel").hidden = !tab.running;
  byId("earlier").hidden = !isEdited(tab);
  render(byId("earlier-statement"), isEdited(tab) && tab.ran.statement);
}

async function run() {
  const statement = byId("statement").value;
  if (runsThisAlready(currentTab()) || statement.trim() === "") return;
  if (currentTab().running) branchOff();
  const [tab, database, session, started] = [currentTab(), chosenDatabase(), sessionSignal(), performance.now()];
  const elapsed = () => duration(Math.round(performance.now() - started));
  const report = (tone, text) => {
    tab.outcome = [tone, inDatabase(database, text)];
    showOutcome();
  };
  const hasRoom = runningCount() < MOST_RUNNING;
  Object.assign(tab, { ran: { statement, database }, result: null, unsettled: hasRoom && !onlyReads(statement) });
  saveDrafts();
  if (!hasRoom) {
    report("bad", `not run, since ${MOST_RUNNING} statements run in other tabs; wait for one, or cancel it`);
    return showTab();
  }
  let waiting = null;
  const ticker = setInterval(() => (waiting === null ? report("faint", `running for ${elapsed()}…`)
    : report("busy", `no outcome after ${elapsed()}; asking again (${reasonOf(waiting)})`)), 500);
  tab.running = new AbortController();
  const signal = AbortSignal.any([tab.running.signal, session]);
  report("faint", "running…");
  showTab();
  try {
    const result = await execute(statement, database, signal, (error) => { waiting = error; });
    report(...outcomeOf(result, elapsed()));
    if (result.columns.length > 0) tab.result = result;
    tab.unsettled = false;
  } catch (error) {
    tab.unsettled = tab.unsettled && isInconclusive(error);
    report(...failureOf(error, signal.aborted, tab.unsettled));
  }
  if (!session.aborted) saveDrafts();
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

function failureOf(error, cancelled, unsettled) {
  const reason = cancelled ? "cancelled" : reasonOf(error);
  return unsettled ? ["busy", `${UNKNOWN} (${reason})`] : [cancelled ? "faint" : "bad", reason];
}

function resultColumns() {
  return columns.map(({ name, type }, i) => column(name, (row) => cellOf(row[i], type),
    NUMERIC.test(type) ? "number" : type.startsWith("timestamp") ? "" : "text"));
}

/** A number may have been kept as text. A double's is spelled as JavaScript does, which rounds nothing. */
function textOf(value, type) {
  if (Array.isArray(value)) {
    const inner = type.replace("[]", "");
    return `[${value.map((each) => (each !== null && NUMERIC.test(inner) ? textOf(each, inner) : JSON.stringify(each)))}]`;
  }
  if (!/^(double|real)/.test(type)) return String(value);
  return Object.is(Number(value), -0) ? "-0" : String(Number(value));
}

function cellOf(value, type) {
  if (value === null) return span("faint", "NULL");
  const text = textOf(value, type);
  const more = text.length - LONGEST_CELL;
  return more > 0 ? [text.slice(0, LONGEST_CELL), span("faint", ` and ${count(more, "more character")}`)] : text;
}

showTab();

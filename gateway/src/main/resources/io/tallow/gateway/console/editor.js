// Runs a statement, and shows its result as a table and a chart.

import { reasonOf } from "./api.js";
import { drawChart, dropChart } from "./chart.js";
import { byId, column, once, render, span, table } from "./dom.js";
import { branchOff, currentTab, onTurn, openDraft, runningCount, saveDrafts } from "./drafts.js";
import { refresh } from "./feeds.js";
import { count, duration } from "./format.js";
import { linesOf, NUMERIC } from "./lines.js";
import { linked, linkTo } from "./links.js";
import { listing } from "./listing.js";
import { forgetSaved, save } from "./saving.js";
import { chooseDatabase, chosenDatabase, onChoice, onSessionEnd, sessionSignal } from "./session.js";
import { execute, isInconclusive } from "./statement.js";

const CHART_HEIGHT = 280;
const LONGEST_CELL = 2000;
const HINT = byId("outcome").textContent;
const UNKNOWN = "the outcome is unknown, and the change may still take effect, or may have stopped half-way";
/** A browser opens six connections to a gateway, and the views need some. */
const MOST_RUNNING = 4;
/** A refresh that takes longer turns the old result grey. */
const OVERDUE_MILLIS = 2500;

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

byId("save-csv").onclick = once(() => save(currentTab().ran, "csv"));
byId("save-parquet").onclick = once(() => save(currentTab().ran, "parquet"));
byId("share").onclick = share;
byId("period").onchange = () => { currentTab().seconds = Number(byId("period").value); };

byId("statement").addEventListener("input", showOutcome);
document.addEventListener("selectionchange", showOutcome);
window.addEventListener("hashchange", openLink);
onSessionEnd(openLink);
onChoice(showOutcome);
onTurn(showTab);
setInterval(refreshIfDue, 500);

/** Whoever wrote the link chose the statement, so it runs only once the user has seen it and pressed Run. */
function openLink() {
  const link = linked();
  if (link === null) return;
  chooseDatabase(link.database);
  openDraft(link.statement, link.database);
  currentTab().seconds = [...byId("period").options].some(({ value }) => Number(value) === link.seconds) ? link.seconds : 0;
  showTab();
}

const currentLink = () => linkTo({ statement: chosenText(), database: chosenDatabase(), seconds: currentTab().seconds });

function share() {
  Object.assign(byId("link"), { value: currentLink(), hidden: false }).select();
}

/** The selected part of the editor's text, or else all of it. */
function chosenText() {
  const { value, selectionStart, selectionEnd } = byId("statement");
  const selected = value.slice(selectionStart, selectionEnd);
  return selected.trim() === "" ? value : selected;
}

/** Only a query is run again, and only while somebody can see it. */
function refreshIfDue() {
  const tab = currentTab();
  const isDue = tab.seconds > 0 && performance.now() - tab.endedAt >= tab.seconds * 1000;
  const isSeen = !document.hidden && !byId("sql-view").hidden;
  if (isDue && isSeen && tab.isQuery && !tab.running && runningCount() < MOST_RUNNING) perform(tab, true);
}

/** Opens a query in a tab of the editor, and runs it unless it is running there. */
export function propose(query) {
  openDraft(query, chosenDatabase());
  location.hash = "sql";
  run();
}

/** A tab has its own `outcome` and `result`. A refresh keeps the page of rows, the zoom and the hidden lines. */
function showTab(isRefresh = false) {
  const { result = null, seconds = 0, isOld = false } = currentTab();
  showOutcome();
  if (!isRefresh) forgetSaved();
  byId("period").value = seconds;
  columns = result?.columns ?? [];
  showRows(result?.rows ?? [], isRefresh ? undefined : 0);
  byId("result").hidden = result === null;
  const { lines, remark, extent } = result === null ? { lines: [], remark: "" } : linesOf(result);
  if (!isRefresh || lines.length === 0) dropChart(byId("chart"));
  render(byId("chart-remark"), remark);
  byId("chart-card").hidden = lines.length === 0 && remark === "";
  for (const id of ["chart-card", "result"]) byId(id).classList.toggle("stale", isOld);
  if (lines.length > 0) drawChart(byId("chart"), lines, { height: CHART_HEIGHT, extent });
}

const inDatabase = (database, text) => `${database === "" ? "No database" : `Database ${database}`}: ${text}`;

const isEdited = ({ ran }) => ran !== undefined && ran.text !== byId("statement").value;

const runsThisAlready = (tab) =>
  Boolean(tab.running) && tab.ran.statement === chosenText() && tab.ran.database === chosenDatabase();

function showOutcome() {
  const tab = currentTab();
  const [className, textContent] = tab.outcome
    ?? (tab.unsettled ? ["busy", inDatabase(tab.ran.database, `${UNKNOWN} (the page was left)`)] : ["faint", HINT]);
  Object.assign(byId("outcome"), { className, textContent });
  byId("run").disabled = runsThisAlready(tab);
  render(byId("run"), chosenText() === byId("statement").value ? "Run" : "Run selection");
  byId("save-csv").disabled = byId("save-parquet").disabled = !tab.isQuery;
  byId("link").hidden = byId("link").hidden || byId("link").value !== currentLink();
  byId("cancel").hidden = !tab.running;
  byId("earlier").hidden = !isEdited(tab);
  render(byId("earlier-statement"), isEdited(tab) && tab.ran.statement);
}

function reportIn(tab, tone, text) {
  tab.outcome = [tone, inDatabase(tab.ran.database, text)];
  showOutcome();
}

function run() {
  const ran = { text: byId("statement").value, statement: chosenText(), database: chosenDatabase() };
  if (runsThisAlready(currentTab()) || ran.statement.trim() === "") return;
  if (currentTab().running) branchOff();
  const tab = currentTab();
  const hasRoom = runningCount() < MOST_RUNNING;
  Object.assign(tab, { ran, result: null, isQuery: false, isOld: false, unsettled: false });
  saveDrafts();
  if (linked() !== null) history.replaceState(null, "", "#sql");
  if (hasRoom) perform(tab, false);
  else reportIn(tab, "bad", `not run, since ${MOST_RUNNING} statements run in other tabs; wait for one, or cancel it`);
  showTab();
}

async function perform(tab, isRefresh) {
  const [{ statement, database }, session, started] = [tab.ran, sessionSignal(), performance.now()];
  const elapsed = () => duration(Math.round(performance.now() - started));
  const report = (tone, text) => reportIn(tab, tone, text);
  const overdue = setTimeout(() => {
    tab.isOld = isRefresh;
    if (isRefresh && tab === currentTab()) showTab(true);
  }, OVERDUE_MILLIS);
  let waiting = null;
  const ticker = setInterval(() => (waiting === null ? report("faint", `running for ${elapsed()}…`)
    : report("busy", `no outcome after ${elapsed()}; asking again (${reasonOf(waiting)})`)), 500);
  tab.running = new AbortController();
  const signal = AbortSignal.any([tab.running.signal, session]);
  if (!isRefresh) report("faint", "running…");
  let isChange = false;
  const onChange = () => {
    isChange = tab.unsettled = true;
    saveDrafts();
  };
  try {
    const result = await execute(statement, database, signal, { onChange, onRetry: (error) => { waiting = error; } });
    report(...outcomeOf(result, elapsed()));
    const isOld = isRefresh && result.failed === true;
    if (result.columns.length > 0 && !isOld) tab.result = result;
    Object.assign(tab, { unsettled: false, isOld, isQuery: !isChange && result.command === "SELECT" });
  } catch (error) {
    tab.isOld = isRefresh;
    if (signal.aborted) tab.seconds = 0;
    tab.unsettled = tab.unsettled && isInconclusive(error);
    report(...failureOf(error, signal.aborted, tab.unsettled, !isChange && !isRefresh));
  }
  if (!session.aborted) saveDrafts();
  clearInterval(ticker);
  clearTimeout(overdue);
  Object.assign(tab, { running: null, endedAt: performance.now() });
  if (tab === currentTab()) showTab(isRefresh);
  if (!session.aborted && isChange) refresh();
}

function outcomeOf({ command, notice, columns: names, rows, cutBy, failed }, time) {
  const shown = count(rows.length, "row");
  if (failed) return ["bad", `failed after ${shown}: ${cutBy}`];
  if (cutBy !== undefined) return ["busy", `only the first ${shown}: ${cutBy}`];
  if (notice !== undefined) return ["busy", `${command} in ${time}. ${notice}`];
  return ["faint", `${names.length === 0 ? command : shown} in ${time}`];
}

/** A statement that `mayBeUnsent` has failed while it was tried as a query, before the gateway could call it a change. */
function failureOf(error, cancelled, unsettled, mayBeUnsent) {
  const reason = cancelled ? "cancelled" : reasonOf(error);
  if (unsettled) return ["busy", `${UNKNOWN} (${reason})`];
  return [cancelled ? "faint" : "bad", mayBeUnsent && isInconclusive(error) ? `${reason}; no change was sent` : reason];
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
openLink();

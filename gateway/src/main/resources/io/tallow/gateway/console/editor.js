// Runs a statement, and shows its result as a table and a chart.

import { isOutlived, sql } from "./api.js";
import { drawChart } from "./chart.js";
import { byId, count, duration, element, span, table } from "./dom.js";
import { chosenDatabase, onSessionEnd } from "./session.js";

const SHOWN_ROWS = 1000;

export function setUpEditor() {
  const hint = byId("outcome").textContent;
  onSessionEnd(() => {
    byId("statement").value = "";
    byId("chart").hidden = true;
    byId("run").disabled = false;
    say("faint", hint);
  });
  byId("editor").onsubmit = (event) => {
    event.preventDefault();
    run();
  };
  byId("statement").onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) byId("run").click();
  };
}

/** Opens the editor on a query, and runs it. */
export function propose(query) {
  byId("statement").value = query;
  location.hash = "sql";
  run();
}

function say(className, textContent) {
  Object.assign(byId("outcome"), { className, textContent });
}

async function run() {
  const started = performance.now();
  const database = chosenDatabase();
  const place = database === "" ? "No database" : `Database ${database}`;
  byId("run").disabled = true;
  byId("result").replaceChildren();
  byId("chart").hidden = true;
  say("faint", `${place}: running…`);
  try {
    const result = await sql(byId("statement").value, database);
    const what = result.columns.length === 0 ? result.command : count(result.rows.length, "row");
    const cut = result.rows.length > SHOWN_ROWS ? `; the table shows the first ${SHOWN_ROWS}` : "";
    say("faint", `${place}: ${what} in ${duration(performance.now() - started)}${cut}`);
    if (result.columns.length > 0) show(result);
  } catch (error) {
    if (isOutlived(error)) return;
    say("bad", `${place}: ${error.message}`);
  }
  byId("run").disabled = false;
}

function show(result) {
  const cell = (value) => (value === null ? span("faint", "NULL") : String(value));
  const rows = result.rows.slice(0, SHOWN_ROWS).map((row) => row.map(cell));
  byId("result").replaceChildren(
    element("div", { className: "card" }, table(result.columns.map((column) => column.name), rows)));
  drawChart(byId("chart"), result);
}

// Procedures with their steps and timings, and who waits for whom. The leader filters and pages them.

import { get } from "./api.js";
import { byId, card, column, element, note, numberColumn, render, span, stateLabel, table, textColumn } from "./dom.js";
import { refresh } from "./feeds.js";
import { duration, moment, whole } from "./format.js";
import { pager } from "./listing.js";
import { onSessionEnd } from "./session.js";

const PAGE_SIZE = 25;
const MOST_UNFINISHED = 100;
const MOST_LOCKS = 100;
const MOST_IN_A_QUEUE = 20;

/** The last procedure of each earlier page. */
let turned = [];

function turnTo(pages) {
  turned = pages;
  refresh();
}

byId("procedures-filter").addEventListener("input", () => turnTo([]));
onSessionEnd(() => turned.splice(0));

const isUnfinished = (procedure) => procedure.finished_at_millis === 0;

export const proceduresFeed = {
  panels: ["procedures-view"],
  period: 1000,
  load: (signal) => get("admin/procedures",
    { finished: PAGE_SIZE + 1, matching: byId("procedures-filter").value.trim(), after: turned.at(-1) ?? 0 }, signal),
  show({ procedures, locks, holds, now_millis }) {
    const draw = (rows) => table(columns(now_millis), rows, (procedure) => procedure.id);
    // The oldest come first, since the others may be stuck behind them.
    const unfinished = procedures.filter(isUnfinished).sort((a, b) => a.id - b.id);
    const more = unfinished.length - MOST_UNFINISHED;
    render(byId("procedures"),
      holds.length > 0 && card("Held steps",
        table([column("Step", (hold) => hold.step), textColumn("Database", (hold) => hold.database ?? "all")], holds)),
      lockWaits(locks),
      unfinished.length > 0 && card("Unfinished",
        draw(unfinished.slice(0, MOST_UNFINISHED)), more > 0 && note(`and ${whole(more)} more`)),
      finishedCard(procedures.filter((each) => !isUnfinished(each)), draw));
  },
};

function finishedCard(finished, draw) {
  const shown = finished.slice(0, PAGE_SIZE);
  const back = turned.length > 0 ? () => turnTo(turned.slice(0, -1)) : null;
  const earlier = turned;
  const forward = finished.length > PAGE_SIZE ? () => turnTo([...earlier, shown.at(-1).id]) : null;
  return card("Finished",
    shown.length > 0 ? draw(shown) : note("None. A finished procedure is kept for about 15 minutes."),
    (back ?? forward) !== null && pager(`Page ${turned.length + 1}`, back, forward));
}

function columns(now) {
  const endOf = (procedure) => procedure.finished_at_millis || now;
  const startOf = (procedure) => procedure.steps[0]?.started_at_millis ?? endOf(procedure);
  return [
    column("Id", (procedure) => String(procedure.id)),
    column("Started (UTC)", (procedure) => moment(startOf(procedure))),
    column("Type", (procedure) => procedure.type),
    textColumn("Target", (procedure) => procedure.target),
    column("State", (procedure) => stateLabel(procedure.state)),
    numberColumn("Time", (procedure) => duration(endOf(procedure) - startOf(procedure))),
    textColumn("Steps", (procedure) => stepsOf(procedure, endOf(procedure))),
    textColumn("Waiting for, or error", ({ error, waiting_for }) => (error ? span("bad", error) : waiting_for)),
  ];
}

function stepsOf(procedure, end) {
  return procedure.steps.map((step, i, steps) => {
    const current = isUnfinished(procedure) && i === steps.length - 1;
    return element("span", { className: current ? "step busy" : "step" },
      `${step.name} `, span("faint", duration((steps[i + 1]?.started_at_millis ?? end) - step.started_at_millis)));
  });
}

function lockWaits(locks) {
  const list = (granted) => ([, all]) => {
    const requests = all.filter((lock) => lock.granted === granted);
    const more = requests.length - MOST_IN_A_QUEUE;
    return requests.slice(0, MOST_IN_A_QUEUE).map((lock) => `${lock.procedure_id} (${lock.mode})`).join(", ")
      + (more > 0 ? ` and ${whole(more)} more` : "");
  };
  const contested = [...Map.groupBy(locks, (lock) => lock.name)]
    .filter(([, requests]) => requests.some((lock) => !lock.granted));
  return contested.length > 0 && card("Lock waits", table(
    [textColumn("Lock", ([name]) => name), textColumn("Held by", list(true)), textColumn("Wanted by", list(false))],
    contested.slice(0, MOST_LOCKS), ([name]) => name));
}

// Procedures with their steps and timings, and who waits for whom.

import { call } from "./api.js";
import { byId, card, duration, element, span, stateLabel, table } from "./dom.js";

const SHOWN = 200;

export const isUnfinished = (procedure) => procedure.finished_at_millis === 0;

export async function showProcedures() {
  const report = await call("GET", "admin/procedures", { finished: SHOWN / 2 });
  byId("procedures-view").replaceChildren(element("div", {},
    report.holds.length > 0 && card("Held steps",
      table(["Step", "Database"], report.holds.map((hold) => [hold.step, hold.database ?? "all"]))),
    lockWaits(report.locks),
    card("Procedures", procedureTable(report, SHOWN))));
}

/** The oldest unfinished ones come first, since the others may be stuck behind them. */
export function procedureTable({ procedures }, limit) {
  const unfinished = procedures.filter(isUnfinished).sort((a, b) => a.id - b.id);
  const finished = procedures.filter((each) => !isUnfinished(each)).sort((a, b) => b.id - a.id);
  const rows = [...unfinished, ...finished].slice(0, limit).map((procedure) => [
    String(procedure.id),
    procedure.type,
    procedure.target,
    stateLabel(procedure.state),
    duration(endOf(procedure) - (procedure.steps[0]?.started_at_millis ?? endOf(procedure))),
    stepsOf(procedure),
    procedure.error ? span("bad", procedure.error) : procedure.waiting_for,
  ]);
  return table(["Id", "Type", "Target", "State", "Time", "Steps", "Waiting for"], rows);
}

const endOf = (procedure) => procedure.finished_at_millis || Date.now();

function stepsOf(procedure) {
  return procedure.steps.map((step, i, steps) => {
    const end = steps[i + 1]?.started_at_millis ?? endOf(procedure);
    const current = isUnfinished(procedure) && i === steps.length - 1;
    return element("span", { className: current ? "step busy" : "step" },
      `${step.name} `, span("faint", duration(end - step.started_at_millis)));
  });
}

function lockWaits(locks) {
  const list = (requests) => requests.slice(0, 20).map((lock) => `${lock.procedure_id} (${lock.mode})`).join(", ")
    + (requests.length > 20 ? ` and ${requests.length - 20} more` : "");
  const rows = [...Map.groupBy(locks, (lock) => lock.name)]
    .filter(([, requests]) => requests.some((lock) => !lock.granted))
    .slice(0, SHOWN)
    .map(([name, requests]) =>
      [name, list(requests.filter((lock) => lock.granted)), list(requests.filter((lock) => !lock.granted))]);
  return rows.length > 0 && card("Lock waits", table(["Lock", "Held by", "Wanted by"], rows));
}

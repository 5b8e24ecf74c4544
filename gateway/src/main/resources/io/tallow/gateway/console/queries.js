// The statements that run on any gateway, and a way to stop them.

import { isOwnStatement, reasonOf, records } from "./api.js";
import { button, byId, column, element, numberColumn, once, render, span, table, textColumn } from "./dom.js";
import { refresh } from "./feeds.js";
import { bytes, duration, missingGateways } from "./format.js";
import { listing } from "./listing.js";
import { onSessionEnd, sessionSignal } from "./session.js";

const CANCEL_MILLIS = 10000;
/** Anybody can mark a statement as the console's, so a slow one is listed all the same. */
const LONGEST_HIDDEN_SECONDS = 3;

const COLUMNS = [
  column("", (query) => button("Cancel", once(() => cancel(query.id)), query.ended === true)),
  numberColumn("Running for", (query) => duration(query.seconds * 1000)),
  textColumn("Database", (query) => query.database),
  column("Statement", (query) => element("code", {}, query.statement), "text statement"),
  column("State", (query) => query.state),
  numberColumn("Memory", (query) => bytes(query.memory_bytes)),
  textColumn("Token", (query) => query.token),
  textColumn("Gateway", (query) => query.gateway),
  textColumn("Waits for", (query) => query.nodes.replaceAll(",", ", ")),
];

const showList = listing("queries", {
  pageSize: 50,
  draw: (queries) => table(COLUMNS, queries, (query) => query.id),
  textOf: ({ database, statement, token, gateway }) => [database, statement, token, gateway].join(" "),
  empty: () => (silent.length > 0 ? "None on the gateways that answered." : "No statement is running."),
});

let shown = [];
/** The gateways whose statements are unknown. Null stands for all others. */
let silent = [];

onSessionEnd(() => {
  shown = [];
});

export const queriesFeed = {
  panels: ["queries", "queries-partial"],
  period: 1000,
  patience: 3500,
  load: async (signal) => (await records("SELECT * FROM system.queries ORDER BY seconds DESC", signal))
    .filter((query) => !isOwnStatement(query.statement) || query.seconds > LONGEST_HIDDEN_SECONDS),
  show(rows) {
    const queries = rows.filter((row) => row.id !== null);
    silent = rows.filter((row) => row.id === null).map((row) => row.gateway);
    render(byId("queries-partial"), silent.length > 0
      && `Partial: nothing is known of the statements on ${silent.map((name) => name ?? missingGateways(null)).join(", ")}.`);
    shown = byId("queries").matches(":hover") ? inTheirPlaces(queries) : queries;
    showList(shown);
  },
};

/** No other query's Cancel may move under the pointer, so one that has ended keeps its row while others follow it. */
function inTheirPlaces(queries) {
  const latest = new Map(queries.map((query) => [query.id, query]));
  const known = new Set(shown.map((query) => query.id));
  const gone = (old) => ({ ...old, state: silent.includes(old.gateway) ? "unknown" : "ended", ended: true });
  const rows = [...shown.map((old) => latest.get(old.id) ?? gone(old)),
    ...queries.filter((query) => !known.has(query.id))];
  return rows.slice(0, rows.findLastIndex((query) => !query.ended) + 1);
}

async function cancel(id) {
  const session = sessionSignal();
  const say = (tone, text) => session.aborted || render(byId("cancelled"), span(tone, text));
  say("faint", "Cancelling…");
  try {
    const statement = `SELECT pg_cancel_backend(${BigInt(id)}) AS found`;
    const [{ found }] = await records(statement, AbortSignal.timeout(CANCEL_MILLIS));
    if (found) say("", "The query was cancelled.");
    else say("busy", "Not known to be cancelled: it has ended, it is a change or another token's, or its gateway is silent.");
    if (!session.aborted) refresh();
  } catch (error) {
    say("bad", `It may not be cancelled: ${reasonOf(error)}`);
  }
}

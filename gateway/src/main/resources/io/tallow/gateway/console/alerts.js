// The alarms that fire or are pending, and the alerts that fail or are paused.

import { records } from "./api.js";
import { column, span, table, textColumn } from "./dom.js";
import { moment } from "./format.js";
import { listing } from "./listing.js";

const pairs = (json) => Object.entries(JSON.parse(json ?? "{}")).map(([name, value]) => `${name}=${value}`).join(", ");

const isQuiet = ({ state }) => state === "pending" || state === "paused";

const COLUMNS = [
  column("State", (alarm) => span(`state ${isQuiet(alarm) ? "busy" : "bad"}`, alarm.state)),
  textColumn("Alert", (alarm) => alarm.name),
  textColumn("Key", (alarm) => pairs(alarm.key)),
  textColumn("Database", (alarm) => alarm.database),
  column("Since (UTC)", (alarm) => (alarm.since !== null ? moment(alarm.since) : alarm.state === "paused" ? "" : "unknown")),
  textColumn("Details", (alarm) => pairs(alarm.details)),
  textColumn("Error", (alarm) => span("bad", alarm.error ?? "")),
];

export const alertsFeed = {
  panels: ["alerts"],
  period: 2000,
  patience: 3500,
  load: (signal) => records("SELECT * FROM system.alerts ORDER BY state = 'paused', state, since DESC, database, name, key", signal),
  show: listing("alerts", {
    pageSize: 50,
    draw: (alarms) => table(COLUMNS, alarms, ({ database, name, key }) => JSON.stringify([database, name, key])),
    textOf: ({ state, database, name, key }) => [state, database, name, pairs(key)].join(" "),
    empty: () => "No alarm is firing or pending, and no alert is failing or paused.",
  }),
};

// One database's tables, their sizes and their columns.

import { records } from "./api.js";
import { loadCatalog, showDatabases } from "./databases.js";
import { button, byId, card, column, element, note, numberColumn, render, table, textColumn } from "./dom.js";
import { propose } from "./editor.js";
import { bytes, count, exactDuration, whole } from "./format.js";
import { NUMERIC } from "./lines.js";
import { listing } from "./listing.js";
import { chosenDatabase, onChoice, onSessionEnd } from "./session.js";

const quoted = (name) => `"${name.replaceAll('"', '""')}"`;

let catalog = null;
let sizes = new Map();
let opened = null;

const sizeOf = ({ name }) => sizes.get(JSON.stringify([chosenDatabase(), name]));

/** The old tables' buttons would query the new database. */
function forgetTables() {
  catalog = opened = null;
  showRows([], 0);
  render(byId("table"));
}

const showRows = listing("tables", {
  pageSize: 25,
  draw: (tables) => table([
    textColumn("Table", ({ name }) => element("button",
      { className: "link", ariaPressed: String(name === opened), onclick: () => open(name) }, name)),
    numberColumn("Columns", (each) => whole(each.columns.length)),
    numberColumn("Series", (each) => whole(sizeOf(each)?.series)),
    numberColumn("Disk", (each) => bytes(sizeOf(each)?.bytes)),
  ], tables, (each) => each.name),
  textOf: (each) => [each.name, ...each.columns.map(({ name }) => name)].join(" "),
  empty: hint,
});

onChoice(forgetTables);
onSessionEnd(() => {
  sizes = new Map();
  forgetTables();
});

export const tableFeeds = [
  {
    panels: ["tables-view"],
    period: 3000,
    load: (signal) => loadCatalog(signal, true),
    show(latest) {
      catalog = latest;
      showDatabases(catalog);
      show();
    },
  },
  {
    panels: ["tables"],
    period: 10000,
    patience: 4000,
    load: (signal) => records("SELECT database, table_name, bytes, series FROM system.tables"
      + ` WHERE database = '${chosenDatabase().replaceAll("'", "''")}'`, signal),
    show(latest) {
      sizes = new Map(latest.map((size) => [JSON.stringify([size.database, size.table_name]), size]));
      if (catalog !== null) show();
    },
  },
];

function show() {
  showRows(catalog.tables);
  const chosen = catalog.tables.find(({ name }) => name === opened);
  render(byId("table"), chosen !== undefined && tableCard(chosen));
}

function open(name) {
  opened = name;
  show();
  byId("table").scrollIntoView({ block: "nearest" });
}

function hint() {
  if (catalog === null) return "Loading…";
  const chosen = chosenDatabase();
  if (catalog.databases.includes(chosen)) return `Database ${chosen} has no tables. A write or CREATE TABLE makes one.`;
  if (chosen !== "") return `Database ${chosen} does not exist, or this token may not read it.`;
  return catalog.databases.length === 0
    ? "There is no database to show. Make one with CREATE DATABASE."
    : "Choose a database above.";
}

function tableCard({ name, version, regions, materialized, ttl_millis, columns }) {
  const kept = `kept for ${ttl_millis > 0 ? exactDuration(ttl_millis) : "ever"}`;
  const ofView = materialized ? ["A materialized view", kept] : ["A view"];
  // Only a view has no regions. Its columns are results, and have no roles.
  const facts = regions === 0 ? ofView : [count(regions, "region"), `version ${version}`, kept];
  const roles = regions === 0 ? [] : [column("Role", (each) => each.role)];
  const time = columns.find((each) => each.role === "time");
  return card(name, note(facts.join(" · ")),
    element("div", { className: "actions" },
      time !== undefined && button("Query the last hour", () => propose(lastHour(name, time, columns))),
      button("Show some rows", () => propose(`SELECT * FROM ${quoted(name)} LIMIT 100`))),
    table([textColumn("Column", (each) => each.name), column("Type", (each) => each.type), ...roles], columns));
}

/** Each field by minute: a number's mean, or else how many values it had. */
function lastHour(name, timeColumn, columns) {
  const time = quoted(timeColumn.name);
  const values = columns.filter((each) => each.role === "field").map((field) => (NUMERIC.test(field.type)
    ? `avg(${quoted(field.name)}) AS ${quoted(field.name)}`
    : `count(${quoted(field.name)}) AS ${quoted(`count of ${field.name}`)}`));
  return `SELECT date_bin(INTERVAL '1 minute', ${time}) AS ${time},\n  ${values.join(",\n  ") || "count(*)"}\n`
    + `FROM ${quoted(name)}\nWHERE ${time} > now() - INTERVAL '1 hour' AND ${time} <= now()\nGROUP BY 1 ORDER BY 1`;
}

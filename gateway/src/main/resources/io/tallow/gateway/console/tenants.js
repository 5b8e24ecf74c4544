// Load and disk use, by database.

import { records } from "./api.js";
import { byId, element, numberColumn, render, span, table, textColumn } from "./dom.js";
import { byName, bytes, duration, missingGateways, rateOfGateways, whole } from "./format.js";
import { listing } from "./listing.js";
import { chooseDatabase, onSessionEnd } from "./session.js";

// A sum that lacks a table is unknown, not small.
const complete = (name) => `CASE WHEN count(${name}) = count(*) THEN sum(${name})::bigint END AS ${name}`;
const SIZES = `SELECT database, count(*) FILTER (WHERE live) AS tables, ${complete("bytes")}, ${complete("series")}`
  + " FROM (SELECT database, true AS live, bytes, series FROM system.tables"
  + " UNION ALL SELECT database, false, bytes, 0 FROM system.dropped_tables) AS kept GROUP BY database";

let loads = [];
let sizes = null;
let order = "samples_per_second";
onSessionEnd(() => {
  loads = [];
  sizes = null;
});

const showRows = listing("tenants", {
  pageSize: 50,
  draw: (tenants) => table(columns(), tenants, (tenant) => tenant.database),
  textOf: (tenant) => tenant.database,
  empty: () => "There is no database.",
});

/** It is the same for all databases. */
const missing = () => (loads.length > 0 ? loads[0].gateways_missing : 0);

function show() {
  render(byId("tenants-partial"), missing() !== 0 && `Partial: the loads lack requests of ${missingGateways(missing())}.`);
  const none = sizes === null ? {} : { tables: 0, bytes: 0, series: 0 };
  showRows(loads.map((load) => ({ ...load, ...(sizes?.get(load.database) ?? none) }))
    .sort((a, b) => (b[order] ?? -1) - (a[order] ?? -1) || byName(a.database, b.database)));
}

function columns() {
  const sortable = (heading, name, format) => numberColumn(
    element("button", { className: "link", ariaPressed: String(name === order), onclick: () => sortBy(name) }, heading),
    (tenant) => format(tenant[name]));
  const rate = (value) => rateOfGateways(value, missing());
  return [
    textColumn("Database", ({ database }) =>
      element("a", { href: "#tables", onclick: () => chooseDatabase(database) }, database)),
    sortable("Samples/s", "samples_per_second", rate),
    sortable("Writes/s", "writes_per_second", rate),
    sortable("Write p99", "write_p99_ms", duration),
    sortable("Queries/s", "queries_per_second", rate),
    sortable("Query p99", "query_p99_ms", duration),
    sortable("Errors/s", "errors_per_second", (errors) => span(errors > 0 ? "bad" : "", rate(errors))),
    sortable("Tables", "tables", whole),
    sortable("Series", "series", whole),
    sortable("Disk", "bytes", bytes),
  ];
}

function sortBy(name) {
  order = name;
  show();
}

export const tenantFeeds = [
  {
    panels: ["tenants", "tenants-partial"],
    period: 2500,
    patience: 3500,
    load: (signal) => records("SELECT * FROM system.tenants", signal),
    show(latest) {
      loads = latest;
      show();
    },
  },
  {
    panels: ["tenants-card"],
    period: 10000,
    patience: 4000,
    load: (signal) => records(SIZES, signal),
    show(latest) {
      sizes = new Map(latest.map((size) => [size.database, size]));
      if (byId("tenants").hasChildNodes()) show();
    },
  },
];

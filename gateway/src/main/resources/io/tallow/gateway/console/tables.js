// One database's tables and their columns.

import { byId, card, count, duration, element, span, table } from "./dom.js";
import { propose } from "./editor.js";
import { chosenDatabase } from "./session.js";

const quoted = (name) => `"${name.replaceAll('"', '""')}"`;

export function showTables({ databases, tables }) {
  byId("tables-view").replaceChildren(
    element("div", {}, tables.length === 0 ? card("No tables", hint(databases)) : tables.map(tableCard)));
}

function hint(databases) {
  const chosen = chosenDatabase();
  if (databases.includes(chosen)) return `Database ${chosen} has no tables. A write or CREATE TABLE makes one.`;
  if (chosen !== "") return `Database ${chosen} does not exist, or this token may not read it.`;
  return databases.length === 0
    ? "There is no database to show. Make one with CREATE DATABASE."
    : "Choose a database above.";
}

function tableCard({ name, version, regions, ttl_millis, columns }) {
  // Only a view has no regions.
  const facts = regions === 0 ? ["view", count(columns.length, "column")] : [
    count(columns.length, "column"), count(regions, "region"), `version ${version}`,
    ttl_millis > 0 ? `kept for ${duration(ttl_millis)}` : "kept for ever"];
  const details = element("details", { className: "card" },
    element("summary", {}, element("strong", {}, name), span("faint", ` ${facts.join(" · ")}`)));
  // A database may have thousands of tables, so columns are drawn only when asked for.
  details.addEventListener("toggle", () => details.append(
    columns.some((column) => column.role === "time")
      ? element("button", { onclick: () => propose(lastHour(name, columns)) }, "Query the last hour")
      : element("button", { onclick: () => propose(`SELECT * FROM ${quoted(name)} LIMIT 100`) }, "Show some rows"),
    table(["Column", "Type", "Role"], columns.map((column) => [column.name, column.type, column.role])),
  ), { once: true });
  return details;
}

function lastHour(name, columns) {
  const time = quoted(columns.find((column) => column.role === "time").name);
  const numbers = columns.filter((column) => /^(double|bigint)/.test(column.type)).slice(0, 3);
  const values = numbers.map((column) => `avg(${quoted(column.name)}) AS ${quoted(column.name)}`);
  return `SELECT date_bin(INTERVAL '1 minute', ${time}) AS minute, ${values.join(", ") || "count(*)"}\n`
    + `FROM ${quoted(name)}\nWHERE ${time} > now() - INTERVAL '1 hour' AND ${time} <= now()\nGROUP BY 1 ORDER BY 1`;
}

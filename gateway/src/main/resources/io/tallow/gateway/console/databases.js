// The choice of database. Only the user changes it, even when the database is gone.

import { get } from "./api.js";
import { byId, element, render } from "./dom.js";
import { chooseDatabase, chosenDatabase, onChoice, onSessionEnd } from "./session.js";

let offered = [];

/** Gives the databases and, if asked, the tables of the chosen one. */
export async function loadCatalog(signal, withTables) {
  const chosen = chosenDatabase();
  const catalog = await get("admin/catalog", { db: withTables ? chosen : "" }, signal);
  signal.throwIfAborted();
  if (chosenDatabase() === "" && catalog.databases.length === 1) chooseDatabase(catalog.databases[0]);
  return chosenDatabase() === chosen ? catalog : loadCatalog(signal, withTables);
}

export function showDatabases({ databases, confirmed }) {
  offer(databases, " (not available)");
  byId("unconfirmed").hidden = confirmed;
}

export const databasesFeed = {
  panels: [],
  period: 2000,
  load: (signal) => loadCatalog(signal, false),
  show: showDatabases,
};

function offer(names, remarkIfAbsent) {
  offered = names;
  const chosen = chosenDatabase();
  const option = (value, label) => element("option", { value, key: value }, label);
  const absent = names.includes(chosen) ? [] : [option(chosen, chosen === "" ? "Choose…" : chosen + remarkIfAbsent)];
  render(byId("database"), absent, names.map((name) => option(name, name)));
  if (byId("database").value !== chosen) byId("database").value = chosen;
}

offer([], "");
onChoice(() => offer(offered, ""));
onSessionEnd(() => offer([], ""));

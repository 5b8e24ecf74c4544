// The choice of database. Only the user changes it, even when the database is gone.

import { call } from "./api.js";
import { byId, element } from "./dom.js";
import { chooseDatabase, chosenDatabase, onSessionEnd } from "./session.js";

/** Gives the databases, and the tables of the chosen one. */
export async function loadCatalog() {
  const chosen = chosenDatabase();
  const catalog = await call("GET", "admin/catalog", { db: chosen });
  if (chosenDatabase() === "" && catalog.databases.length === 1) chooseDatabase(catalog.databases[0]);
  if (chosenDatabase() !== chosen) return loadCatalog();
  offer(catalog.databases, " (not available)");
  return catalog;
}

function offer(names, remarkIfAbsent) {
  const chosen = chosenDatabase();
  const option = (value, label) => element("option", { value, selected: value === chosen }, label);
  const absent = names.includes(chosen) ? [] : [option(chosen, chosen === "" ? "Choose…" : chosen + remarkIfAbsent)];
  byId("database").replaceChildren(...absent, ...names.map((name) => option(name, name)));
}

offer([], "");
onSessionEnd(() => offer([], ""));

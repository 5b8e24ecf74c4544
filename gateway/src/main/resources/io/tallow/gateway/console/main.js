// Switches between views, and asks for a token when one is needed.

import { alertsFeed } from "./alerts.js";
import { archiveFeed } from "./archive.js";
import { clusterFeed } from "./cluster.js";
import { databasesFeed } from "./databases.js";
import { byId, render } from "./dom.js";
import { mayAbandon } from "./drafts.js";
import "./editor.js";
import { failoversFeed, latestFailoversFeed } from "./failovers.js";
import { follow, refresh } from "./feeds.js";
import { proceduresFeed } from "./procedures.js";
import { queriesFeed } from "./queries.js";
import { chooseDatabase, currentToken, onSessionEnd, startSession } from "./session.js";
import { statusFeed } from "./status.js";
import { tableFeeds } from "./tables.js";
import { tenantFeeds } from "./tenants.js";
import { trafficFeed } from "./traffic.js";

const VIEWS = {
  overview: [clusterFeed, trafficFeed, archiveFeed, latestFailoversFeed],
  alerts: [statusFeed, alertsFeed],
  failovers: [statusFeed, failoversFeed],
  queries: [statusFeed, queriesFeed],
  tenants: [statusFeed, ...tenantFeeds],
  procedures: [statusFeed, proceduresFeed],
  tables: [statusFeed, ...tableFeeds],
  sql: [statusFeed, databasesFeed],
};

/** Shows one view, or with null the sign-in form. */
function reveal(name) {
  for (const each of Object.keys(VIEWS)) {
    byId(`${each}-view`).hidden = each !== name;
    document.querySelector(`nav a[href="#${each}"]`).ariaCurrent = String(each === name);
  }
  byId("sign-in").hidden = name !== null;
  byId("sign-out").hidden = currentToken() === null;
  byId("database-choice").hidden = name !== "tables" && name !== "sql";
  follow(name === null || document.hidden ? [] : VIEWS[name]);
}

function revealCurrent() {
  const [name] = location.hash.slice(1).split("?");
  reveal(Object.hasOwn(VIEWS, name) ? name : "overview");
}

onSessionEnd((refusal) => {
  document.querySelectorAll("[data-private]").forEach((each) => each.replaceChildren());
  document.querySelectorAll("input[type=search]").forEach((each) => { each.value = ""; });
  render(byId("problem"), refusal);
  if (refusal === null) return revealCurrent();
  reveal(null);
  byId("token").focus();
});

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const token = byId("token").value.trim();
  // A browser refuses to send other characters, and that would look like a gateway that is down.
  if (/^[!-~]+$/.test(token)) startSession(token);
  else render(byId("problem"), "A token has no spaces, curly quotes or accents. Copy it again.");
  byId("token").value = "";
};
byId("sign-out").onclick = () => mayAbandon() && startSession(null);
byId("database").onchange = () => {
  chooseDatabase(byId("database").value);
  refresh();
};
window.onhashchange = () => {
  revealCurrent();
  window.scrollTo(0, 0);
};
document.onvisibilitychange = () => byId("sign-in").hidden && revealCurrent();
revealCurrent();

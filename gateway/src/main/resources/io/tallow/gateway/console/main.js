// Switches between views, keeps the visible one fresh, and asks for a token when one is needed.

import { isOutlived } from "./api.js";
import { showCluster } from "./cluster.js";
import { loadCatalog } from "./databases.js";
import { byId } from "./dom.js";
import { setUpEditor } from "./editor.js";
import { showProcedures } from "./procedures.js";
import { chooseDatabase, currentToken, onSessionEnd, startSession } from "./session.js";
import { showTables } from "./tables.js";

const REFRESH_MILLIS = 1000;
const VIEWS = {
  cluster: { show: showCluster, live: true },
  procedures: { show: showProcedures, live: true },
  tables: { show: async () => showTables(await loadCatalog()), byDatabase: true },
  sql: { show: loadCatalog, byDatabase: true },
};

let timer;
let latestRefresh = 0;

function currentView() {
  const name = location.hash.slice(1);
  return Object.hasOwn(VIEWS, name) ? name : "cluster";
}

/** Shows one view, or with null the sign-in form. */
function reveal(name) {
  for (const each of Object.keys(VIEWS)) {
    byId(`${each}-view`).hidden = each !== name;
    document.querySelector(`nav a[href="#${each}"]`).ariaCurrent = String(each === name);
  }
  byId("sign-in").hidden = name !== null;
  byId("sign-out").hidden = currentToken() === null;
  byId("database-choice").hidden = !VIEWS[name]?.byDatabase;
}

function report(problem) {
  byId("problem").hidden = problem === null;
  byId("problem").textContent = problem;
  document.querySelector("main").classList.toggle("stale", problem !== null);
}

async function refresh() {
  clearTimeout(timer);
  const thisRefresh = ++latestRefresh;
  const name = currentView();
  const started = performance.now();
  let again = VIEWS[name].live;
  reveal(name);
  try {
    await VIEWS[name].show();
    report(null);
  } catch (error) {
    if (isOutlived(error)) return;
    again = true;
    report(`This view is out of date: ${error.message}`);
  }
  // A large cluster is slower to list, and so is asked less often.
  const pause = Math.min(REFRESH_MILLIS + 2 * (performance.now() - started), 3 * REFRESH_MILLIS);
  if (again && thisRefresh === latestRefresh && !document.hidden) timer = setTimeout(refresh, pause);
}

onSessionEnd((refusal) => {
  clearTimeout(timer);
  document.querySelectorAll("[data-private]").forEach((each) => each.replaceChildren());
  report(refusal || null);
  if (refusal === null) refresh();
  else reveal(null);
});

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  startSession(byId("token").value.trim());
  byId("token").value = "";
};
byId("sign-out").onclick = () => startSession(null);
byId("database").onchange = () => {
  chooseDatabase(byId("database").value);
  // Their buttons would query the new database.
  byId("tables-view").replaceChildren();
  refresh();
};
window.onhashchange = refresh;
document.onvisibilitychange = () => document.hidden || !VIEWS[currentView()].live || refresh();
setUpEditor();
refresh();

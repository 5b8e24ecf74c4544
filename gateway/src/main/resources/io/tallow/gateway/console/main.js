// Switches between views, keeps the visible one fresh, and asks for a token when one is needed.

import { call, forgetToken, hasToken, setToken } from "./api.js";
import { showCluster } from "./cluster.js";
import { byId, element } from "./dom.js";
import { setUpEditor } from "./editor.js";
import { showProcedures } from "./procedures.js";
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

async function loadCatalog() {
  const choice = byId("database");
  const chosen = choice.value;
  const catalog = await call("GET", "admin/catalog", { db: chosen });
  choice.replaceChildren(...catalog.databases.map((name) =>
    element("option", { value: name, selected: name === chosen }, name)));
  return choice.value === chosen ? catalog : loadCatalog();
}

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
  byId("sign-out").hidden = !hasToken();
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
    again = error.status !== 401;
    report(again ? `This view is out of date: ${error.message}` : hasToken() ? error.message : null);
    if (!again) {
      forgetToken();
      reveal(null);
    }
  }
  // A large cluster is slower to list, and so is asked less often.
  const pause = Math.min(REFRESH_MILLIS + 2 * (performance.now() - started), 3 * REFRESH_MILLIS);
  if (again && thisRefresh === latestRefresh && !document.hidden) timer = setTimeout(refresh, pause);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(byId("token").value.trim());
  byId("token").value = "";
  refresh();
};
byId("sign-out").onclick = () => {
  forgetToken();
  location.reload();
};
byId("database").onchange = refresh;
window.onhashchange = refresh;
document.onvisibilitychange = () => document.hidden || !VIEWS[currentView()].live || refresh();
setUpEditor();
refresh();

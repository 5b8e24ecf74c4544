// The verdict in the header of every view.

import { records } from "./api.js";
import { byId, element, render, span } from "./dom.js";
import { count } from "./format.js";

export const NODES = "SELECT node, role, host, state, is_leader, regions, health, doubt FROM system.nodes";
export const REGION_COUNTS = "SELECT node, state, regions FROM system.region_counts";

export const regionsIn = (rows) => rows.reduce((sum, row) => sum + row.regions, 0);

/** Whether a region is open on a node that answers. A tenant sees no nodes. */
export function servingTest(nodes) {
  const down = new Set(nodes.filter((node) => node.state === "down").map((node) => node.node));
  return (region) => region.state === "open" && !down.has(region.node);
}

export function showStatus(nodes, regionCount, unservedCount) {
  const troubled = nodes.filter((node) => node.state !== "up" || node.doubt !== null).length;
  const [tone, verdict] = unservedCount > 0 ? ["bad", `${count(unservedCount, "region")} not serving`]
    : troubled > 0 ? ["busy", `${regionCount > 0 ? "Serving" : "No regions"}; ${count(troubled, "node")} to look at`]
    : regionCount > 0 ? ["good", "All serving"] : ["faint", "No regions"];
  render(byId("status"),
    element("a", { href: "#overview", className: `pill when-fresh ${tone}` }, verdict),
    span("pill when-stale", "State unknown"));
}

/** For the views that do not count the regions anyway. */
export const statusFeed = {
  panels: ["status"],
  period: 2000,
  load: (signal) => Promise.all([records(NODES, signal), records(REGION_COUNTS, signal)]),
  show([nodes, groups]) {
    const serves = servingTest(nodes);
    showStatus(nodes, regionsIn(groups), regionsIn(groups.filter((group) => !serves(group))));
  },
};

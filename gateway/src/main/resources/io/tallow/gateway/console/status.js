// The verdict in the header of every view.

import { records } from "./api.js";
import { byId, element, render, span } from "./dom.js";
import { count } from "./format.js";
import { onSessionEnd } from "./session.js";

export const NODES = "SELECT node, role, host, state, is_leader, regions, health, doubt FROM system.nodes";
export const REGION_COUNTS = "SELECT node, state, regions FROM system.region_counts";

export const HAND_OVER = "SELECT hand_over FROM system.archive WHERE hand_over IS NOT NULL";

/** Null, or how far the site has handed over to another, as last shown. */
let handOver = null;
onSessionEnd(() => {
  handOver = null;
});

export const hasHandedOver = () => handOver === "complete";

export const regionsIn = (rows) => rows.reduce((sum, row) => sum + row.regions, 0);

/** Whether a region is open on a node that answers. A tenant sees no nodes. */
export function servingTest(nodes) {
  const down = new Set(nodes.filter((node) => node.state === "down").map((node) => node.node));
  return (region) => region.state === "open" && !down.has(region.node);
}

export function showStatus(nodes, regionCount, unservedCount, [archive]) {
  handOver = archive?.hand_over ?? null;
  const troubled = nodes.filter((node) => node.state !== "up" || node.doubt !== null).length;
  const [tone, verdict] = handOver !== null ? ["bad", hasHandedOver() ? "Handed over to another site" : "Handing over"]
    : unservedCount > 0 ? ["bad", `${count(unservedCount, "region")} not serving`]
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
  load: (signal) => Promise.all([NODES, REGION_COUNTS, HAND_OVER].map((query) => records(query, signal))),
  show([nodes, groups, archives]) {
    const serves = servingTest(nodes);
    showStatus(nodes, regionsIn(groups), regionsIn(groups.filter((group) => !serves(group))), archives);
  },
};

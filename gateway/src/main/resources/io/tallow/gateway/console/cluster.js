// What serves and what does not: regions, nodes in doubt, and the map of hosts.

import { records } from "./api.js";
import { byId, card, column, element, figure, note, numberColumn, render, span, stateLabel, table, textColumn, toneOf }
  from "./dom.js";
import { byName, count, whole } from "./format.js";
import { listing } from "./listing.js";
import { onSessionEnd } from "./session.js";
import { HAND_OVER, hasHandedOver, NODES, REGION_COUNTS, regionsIn, servingTest, showStatus } from "./status.js";

const REGIONS = "SELECT database, table_name, region_id, node, epoch, state, 1 AS regions FROM system.regions";
/** A larger cluster is drawn from counts. A row then stands for several regions, and names no table. */
const MOST_LISTED = 10000;
const SHOWN_PER_NODE = 400;
const SHOWN_ROWS = 8;
const MOVED_MILLIS = 15000;
const ROLES = ["coordinator", "arbiter", "gateway", "disk", "storage"];

/** By region: its epoch, and when it was seen to rise. */
let epochs = new Map();
onSessionEnd(() => epochs.clear());

const showHosts = listing("hosts", {
  pageSize: 24,
  draw: (hosts) => element("div", { className: "hosts" }, hosts.map(hostCard)),
  textOf: ({ name, nodes }) => [name, ...nodes.flatMap((node) => [node.node, node.state, node.health])].join(" "),
  empty: () => "",
});

export const clusterFeed = {
  panels: ["status", "summary", "attention", "ownerless", "hosts"],
  period: 1000,
  load: (signal) => Promise.all([
    records(NODES, signal),
    records(REGION_COUNTS, signal).then((counts) => (regionsIn(counts) > MOST_LISTED ? counts : records(REGIONS, signal))),
    records(HAND_OVER, signal),
  ]),
  show([nodes, reported, archives]) {
    const serves = servingTest(nodes);
    const regions = reported.map((region) =>
      (region.state === "open" && !serves(region) ? { ...region, state: "unavailable" } : region));
    noteEpochs(regions);
    const unserved = regions.filter((region) => !serves(region));
    const doubted = nodes.filter((node) => node.doubt !== null);
    showStatus(nodes, regionsIn(regions), regionsIn(unserved), archives);
    render(byId("summary"),
      share("Regions serving", hasHandedOver() ? 0 : regionsIn(regions) - regionsIn(unserved), regionsIn(regions)),
      nodes.length > 0 && nodesUp(nodes));
    render(byId("attention"), doubted.length > 0 && doubtCard(doubted), unserved.length > 0 && unservedCard(unserved));
    // The two lists are of two moments, so a region may name a node that is not listed.
    const listed = new Set(nodes.map((node) => node.node));
    const byOwner = Map.groupBy(regions, (region) => (listed.has(region.node) ? region.node : null));
    render(byId("ownerless"), nodes.length > 0 && byOwner.has(null) && card("Without an owner", regionCells(byOwner.get(null))));
    showHosts(hostsOf(nodes, byOwner));
  },
};

const isListed = (row) => "region_id" in row;

function noteEpochs(regions) {
  epochs = new Map(regions.filter(isListed).map(({ region_id, epoch }) => {
    const seen = epochs.get(region_id) ?? { epoch, roseAt: -Infinity };
    return [region_id, seen.epoch === epoch ? seen : { epoch, roseAt: performance.now() }];
  }));
}

const share = (label, part, all) =>
  figure(label, `${whole(part)} of ${whole(all)}`, part < all ? "bad" : all > 0 ? "good" : "");

/** A leader that has just woken calls a node catching up until it hears from it. That is no sign that the node is down. */
function nodesUp(nodes) {
  const countOf = (...states) => nodes.filter((node) => states.includes(node.state)).length;
  const [failed, unsure] = [countOf("down", "unhealthy"), countOf("catching_up")];
  const up = nodes.length - failed - unsure;
  return unsure === 0 ? share("Nodes up", up, nodes.length)
    : figure(`Nodes up; ${whole(unsure)} not yet confirmed`, `≥ ${whole(up)} of ${whole(nodes.length)}`, failed > 0 ? "bad" : "busy");
}

function firstRows(columns, rows, keyOf) {
  const more = rows.length - SHOWN_ROWS;
  return [table(columns, rows.slice(0, SHOWN_ROWS), keyOf), more > 0 && note(`and ${whole(more)} more`)];
}

function doubtCard(doubted) {
  const keyOf = (node) => JSON.stringify([node.host, node.health, node.doubt]);
  const groups = [...Map.groupBy(doubted, keyOf).values()].sort(([a], [b]) => byName(a.host, b.host));
  return card("Nodes in doubt", firstRows([
    textColumn("Nodes", (nodes) => `${nodes.map((node) => node.node).join(", ")} on ${nodes[0].host}`),
    column("Health", ([node]) => stateLabel(node.health)),
    textColumn("Why", ([node]) => node.doubt),
  ], groups, ([node]) => keyOf(node)));
}

function unservedCard(unserved) {
  const keyOf = (region) => JSON.stringify([region.database, region.table_name, region.state]);
  const owners = (regions) => [...new Set(regions.flatMap((region) => region.node ?? []))].sort(byName).join(", ");
  return card("Not serving", firstRows([
    textColumn("Table", ([region]) => (isListed(region) ? `${region.database}.${region.table_name}` : "See system.regions")),
    numberColumn("Regions", (regions) => whole(regionsIn(regions))),
    column("State", ([region]) => stateLabel(region.state)),
    textColumn("Nodes", owners),
  ], [...Map.groupBy(unserved, keyOf).values()], ([region]) => keyOf(region)));
}

function hostsOf(nodes, regionsByNode) {
  const sorted = nodes.toSorted((a, b) =>
    byName(a.host, b.host) || ROLES.indexOf(a.role) - ROLES.indexOf(b.role) || byName(a.node, b.node));
  return [...Map.groupBy(sorted, (node) => node.host)].map(([name, own]) => ({ name, nodes: own, regionsByNode }));
}

const hostCard = ({ name, nodes, regionsByNode }) =>
  card(name, nodes.map((node) => nodeRow(node, regionsByNode.get(node.node) ?? [])));

function nodeRow(node, regions) {
  const holdsRegions = node.role === "storage" || node.role === "disk";
  const detail = node.is_leader ? "leader" : holdsRegions ? count(node.regions, "region") : "";
  return element("div", { className: "node", key: node.node },
    element("div", {}, span("", node.node), span("faint", detail),
      stateLabel(node.state === "up" && node.doubt !== null ? node.health : node.state)),
    regionCells(regions));
}

/** If some must be left out, those are ones that serve. */
function regionCells(rows) {
  const regions = rows.flatMap((row) => Array(Math.min(row.regions, SHOWN_PER_NODE)).fill(row));
  const more = regionsIn(rows) - SHOWN_PER_NODE;
  const shown = more > 0
    ? regions.toSorted((a, b) => (a.state === "open") - (b.state === "open")).slice(0, SHOWN_PER_NODE) : regions;
  return element("div", { className: "regions" }, shown.map(regionCell), more > 0 && span("faint", `and ${whole(more)} more`));
}

function regionCell(region) {
  if (!isListed(region)) return element("span", { className: `region ${toneOf(region.state)}`, title: region.state });
  const moved = performance.now() - epochs.get(region.region_id).roseAt < MOVED_MILLIS;
  return element("span", {
    className: `region ${toneOf(region.state)} ${moved ? "moved" : ""}`,
    title: `region ${region.region_id} of ${region.database}.${region.table_name}, `
      + `epoch ${region.epoch}, ${region.state}`,
  });
}

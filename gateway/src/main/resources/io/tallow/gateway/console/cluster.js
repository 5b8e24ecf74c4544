// The map of hosts, nodes and regions.

import { call, records } from "./api.js";
import { byId, card, count, element, span, stateLabel, table, toneOf } from "./dom.js";
import { isUnfinished, procedureTable } from "./procedures.js";
import { onSessionEnd } from "./session.js";

const SHOWN_PER_NODE = 400;
const SHOWN_ROWS = 8;
const MOVED_MILLIS = 15000;
const ROLES = ["coordinator", "gateway", "disk", "storage"];

/** By region: its epoch, and when it was seen to rise. */
let epochs = new Map();
onSessionEnd(() => epochs.clear());

export async function showCluster() {
  const [nodes, regions, report] = await Promise.all([
    records("SELECT node, role, host, state, is_leader, regions, health, doubt FROM system.nodes"),
    records("SELECT database, table_name, region_id, node, epoch, state FROM system.regions"),
    call("GET", "admin/procedures", { finished: SHOWN_ROWS }),
  ]);
  epochs = new Map(regions.map(({ region_id, epoch }) => {
    const seen = epochs.get(region_id) ?? { epoch, roseAt: 0 };
    return [region_id, seen.epoch === epoch ? seen : { epoch, roseAt: Date.now() }];
  }));
  const unserved = regions.filter((region) => region.state !== "open");
  byId("summary").replaceChildren(...summary(nodes, regions, unserved, report.procedures.filter(isUnfinished)));
  byId("unserved").replaceChildren(...(unserved.length > 0 ? [unservedCard(unserved)] : []));
  byId("hosts").replaceChildren(...hostCards(nodes, Map.groupBy(regions, (region) => region.node)));
  byId("recent").replaceChildren(card("Latest procedures", procedureTable(report, SHOWN_ROWS)));
}

function summary(nodes, regions, unserved, unfinished) {
  const figure = (label, text, className) =>
    element("div", { className: "card" }, span("faint", label), element("strong", { className }, text));
  const share = (label, part, whole) => figure(label, `${part} of ${whole}`, part === whole ? "good" : "bad");
  const up = nodes.filter((node) => node.state === "up");
  return [
    share("Regions serving", regions.length - unserved.length, regions.length),
    ...(nodes.length > 0 ? [share("Nodes up", up.length, nodes.length)] : []),
    figure("Procedures unfinished", String(unfinished.length), unfinished.length > 0 ? "busy" : ""),
  ];
}

function unservedCard(unserved) {
  const rows = unserved.slice(0, SHOWN_ROWS).map((region) =>
    [String(region.region_id), `${region.database}.${region.table_name}`, stateLabel(region.state), region.node]);
  return card(`${count(unserved.length, "region")} not serving`,
    table(["Region", "Table", "State", "Node"], rows), regionCells(unserved));
}

function hostCards(nodes, regionsByNode) {
  const byName = (a, b) => a.localeCompare(b, "en", { numeric: true });
  const sorted = nodes.toSorted((a, b) =>
    byName(a.host, b.host) || ROLES.indexOf(a.role) - ROLES.indexOf(b.role) || byName(a.node, b.node));
  return [...Map.groupBy(sorted, (node) => node.host)].map(([host, own]) =>
    card(host, own.map((node) => nodeRow(node, regionsByNode.get(node.node) ?? []))));
}

function nodeRow(node, regions) {
  const holdsRegions = node.role === "storage" || node.role === "disk";
  const detail = node.is_leader ? "leader" : holdsRegions ? count(node.regions, "region") : "";
  return element("div", { className: "node" },
    element("div", {}, span("", node.node), span("faint", detail), stateLabel(node.state)),
    ...(node.doubt ? [element("div", {}, stateLabel(node.health), span("faint", `: ${node.doubt}`))] : []),
    regionCells(regions));
}

function regionCells(regions) {
  return element("div", { className: "regions" }, regions.slice(0, SHOWN_PER_NODE).map((region) => {
    const moved = Date.now() - epochs.get(region.region_id).roseAt < MOVED_MILLIS;
    return element("span", {
      className: `region ${toneOf(region.state)} ${moved ? "moved" : ""}`,
      title: `region ${region.region_id} of ${region.database}.${region.table_name}, `
        + `epoch ${region.epoch}, ${region.state}`,
    });
  }));
}

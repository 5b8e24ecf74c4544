// Each lost lease, with its cause and how long its regions did not serve.

import { records } from "./api.js";
import { byId, column, element, note, numberColumn, render, span, table, textColumn } from "./dom.js";
import { duration, moment, whole } from "./format.js";
import { listing } from "./listing.js";
import { readsCluster } from "./rights.js";

const LATEST = 3;
const none = () => (readsCluster() ? "No failover is on record." : "Only a token for all databases sees failovers.");

const COLUMNS = [
  column("Started (UTC)", (failover) => moment(failover.started_at)),
  textColumn("Node", (failover) => failover.node),
  textColumn("Host", (failover) => failover.host),
  textColumn("Cause", (failover) => failover.cause),
  numberColumn("Regions", (failover) => whole(failover.regions)),
  numberColumn("Silent for", (failover) => withSilence(failover, 0)),
  numberColumn("Recovery", (failover) => duration(failover.recovery_ms)),
  numberColumn("Total", (failover) => (failover.finished_at === null
    ? span("bad", `${withSilence(failover, failover.recovery_ms)}, unfinished`)
    : element("strong", {}, withSilence(failover, failover.recovery_ms)))),
];

// A leader that never heard the node has only an estimate, which can be far too short or too long.
const withSilence = ({ silent_ms, silence_known }, millis) => (silence_known ? duration(silent_ms + millis) : "unknown");

const draw = (failovers) => table(COLUMNS, failovers, (failover) => failover.lease);

const ALL = "SELECT * FROM system.failovers ORDER BY started_at DESC, lease DESC";

export const failoversFeed = {
  panels: ["failovers"],
  period: 1000,
  load: (signal) => records(ALL, signal),
  show: listing("failovers", {
    pageSize: 25,
    draw,
    textOf: ({ started_at, node, host, cause }) => [moment(started_at), node, host, cause].join(" "),
    empty: none,
  }),
};

export const latestFailoversFeed = {
  panels: ["latest-failovers"],
  period: 1000,
  load: (signal) => records(`${ALL} LIMIT ${LATEST}`, signal),
  show: (failovers) => render(byId("latest-failovers"), failovers.length > 0 ? draw(failovers) : note(none())),
};

// How far the archive is behind, while it runs.

import { records } from "./api.js";
import { byId, card, element, figure, render } from "./dom.js";
import { duration, moment } from "./format.js";

/** A round comes every ten seconds. */
const LATE_SECONDS = 30;

const troublesOf = ({ error, other_claims, last_gap_from, last_gap_to, last_gap_cause }) => [
  error,
  last_gap_cause
    && `No moment from ${moment(last_gap_from)} to ${moment(last_gap_to)} UTC can be restored, since ${last_gap_cause}.`,
  other_claims && `Nothing is pruned while other histories claim it: ${other_claims}. See tallow archive forget.`,
].filter((trouble) => trouble !== null);

export const archiveFeed = {
  panels: ["archive-lag", "archive-trouble"],
  period: 2000,
  load: (signal) => records("SELECT * FROM system.archive", signal),
  show(rows) {
    // A tenant sees only a hand-over, which the header shows.
    const archive = rows.find(({ folder }) => folder !== null);
    const troubles = archive === undefined ? [] : troublesOf(archive);
    render(byId("archive-lag"), archive !== undefined
      && figure("Archive behind by", duration(archive.lag * 1000), archive.lag > LATE_SECONDS ? "bad" : "good"));
    render(byId("archive-trouble"), troubles.length > 0
      && card("Archive", troubles.map((trouble) => element("p", { className: "bad" }, trouble))));
  },
};

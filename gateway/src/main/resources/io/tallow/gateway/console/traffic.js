// Request rates and latencies, over all gateways.

import { records } from "./api.js";
import { drawChart } from "./chart.js";
import { byId, figure, render } from "./dom.js";
import { duration, missingGateways, moment, rate, rateOfGateways } from "./format.js";

const HEIGHT = 150;
const START_SECONDS = 60;
const [AMBER, BLUE, RED] = ["#d97706", "#3b82f6", "#dc2626"];

export const trafficFeed = {
  panels: ["rates", "traffic-partial", "traffic"],
  period: 2500,
  // It waits a second for the coordinators' list of gateways, and another for a silent gateway.
  patience: 3500,
  load: (signal) => records("SELECT * FROM system.traffic ORDER BY time", signal),
  show(rows) {
    const all = [...Map.groupBy(rows, (row) => row.time)].map(([time, kinds]) => ({
      seconds: Date.parse(time) / 1000,
      missing: kinds[0].gateways_missing,
      errors: kinds.reduce((sum, row) => sum + row.errors_per_second, 0),
      ...Object.fromEntries(kinds.map((row) => [row.kind, row])),
    }));
    const moments = withoutStart(all);
    showFigures(moments.at(-1));
    showCharts(moments);
    render(byId("traffic-partial"), remarkOn(moments));
  },
};

/** A cluster's gateways start seconds apart. The charts begin once all are counted, which needs no warning. */
function withoutStart(moments) {
  const whole = moments.findIndex((each) => each.missing === 0);
  return whole > 0 && moments[whole].seconds - moments[0].seconds <= START_SECONDS ? moments.slice(whole) : moments;
}

function remarkOn(moments) {
  const partial = moments.findLast((each) => each.missing !== 0);
  if (partial === undefined) return false;
  const absent = missingGateways(partial.missing);
  return partial === moments.at(-1)
    ? `Partial: the rates, latencies and charts lack the requests of ${absent}.`
    : `Partial: up to ${moment(partial.seconds * 1000)}, the charts lack the requests of ${absent} from before a start.`;
}

function showFigures(last) {
  render(byId("rates"),
    figure("Samples a second", rateOfGateways(last?.write.samples_per_second, last?.missing)),
    figure("Write p99", duration(last?.write.p99_ms)),
    figure("Query p99", duration(last?.query.p99_ms)),
    figure("Errors a second", rateOfGateways(last?.errors, last?.missing), last?.errors > 0 ? "bad" : ""));
}

function showCharts(moments) {
  const times = moments.map((each) => each.seconds);
  const line = (label, stroke, valueOf, dash = []) => ({ label, stroke, dash, times, values: moments.map(valueOf) });
  const draw = (id, format, ...lines) => drawChart(byId(id), lines, { height: HEIGHT, format, fromZero: true });
  draw("samples-chart", rate, line("stored", AMBER, (at) => at.write.samples_per_second));
  draw("requests-chart", rate,
    line("writes", AMBER, (at) => at.write.requests_per_second),
    line("queries", BLUE, (at) => at.query.requests_per_second),
    line("errors", RED, (at) => at.errors));
  draw("latency-chart", duration,
    line("write p99", AMBER, (at) => at.write.p99_ms),
    line("p50", AMBER, (at) => at.write.p50_ms, [3, 3]),
    line("query p99", BLUE, (at) => at.query.p99_ms),
    line("p50", BLUE, (at) => at.query.p50_ms, [3, 3]));
}

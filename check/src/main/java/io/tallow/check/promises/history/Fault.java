package io.tallow.check.promises.history;

import java.util.List;

/**
 * A fault, from just before it was caused until it was undone.
 *
 * @param hosts the hosts that count as failed meanwhile
 * @param nodes the nodes struck; empty if unknown
 */
public record Fault(String kind, List<String> hosts, List<String> nodes, long start, long end)
    implements Event {
  public boolean overlaps(long from, long to) {
    return start <= to && from <= end;
  }

  /** Gateways are counted from 0 here, and from 1 in their names. */
  public boolean mayStrikeGateway(int gateway) {
    return nodes.isEmpty() || nodes.contains("gateway-" + (gateway + 1));
  }

  @Override
  public String describe() {
    return "%s of %s, %s to %s"
        .formatted(
            kind,
            String.join(", ", nodes.isEmpty() ? hosts : nodes),
            RunClock.format(start),
            RunClock.format(end));
  }
}

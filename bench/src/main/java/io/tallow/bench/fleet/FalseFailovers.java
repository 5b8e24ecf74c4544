package io.tallow.bench.fleet;

import io.tallow.bench.fleet.FleetResult.Failover;
import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.load.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the failovers of nodes that were not struck. One fault cannot excuse another's. */
final class FalseFailovers {
  private FalseFailovers() {}

  /** A failover belongs to the first fault that was in force within a second of it. */
  static List<Failover> among(List<Failover> failovers, List<Fault> faults) {
    var unexplained = new ArrayList<>(failovers);
    unexplained.sort(Comparator.comparingLong(Failover::start));
    long from = Long.MIN_VALUE;
    for (Fault fault : faults.stream().sorted(Comparator.comparingLong(Fault::start)).toList()) {
      long after = Math.max(from, fault.start() - Clock.SECOND);
      long until = fault.end() + Clock.SECOND;
      unexplained.stream()
          .filter(each -> each.start() >= after && each.start() < until)
          .filter(each -> fault.struck().isEmpty() || fault.struck().contains(each.node()))
          // A node that stays slow or cut may take a new lease and lose it again.
          .limit(
              fault.struck().isEmpty() || fault.failovers() == 0
                  ? fault.failovers()
                  : Long.MAX_VALUE)
          .toList()
          .forEach(unexplained::remove);
      from = until;
    }
    return unexplained;
  }
}

package io.tallow.cli.cluster;

import io.tallow.wire.Reports;
import java.util.List;
import java.util.Optional;

/** Tells an operator which tables a command is waiting for. */
final class ClosedRegions {
  private static final int MOST_NAMES = 5;

  private ClosedRegions() {}

  /** Returns nothing if all are open. */
  static Optional<String> describe(List<Reports.Region> regions) {
    List<String> tables =
        regions.stream()
            .filter(region -> !region.state().equals("open"))
            .map(region -> region.database() + "." + region.table())
            .distinct()
            .toList();
    if (tables.isEmpty()) {
      return Optional.empty();
    }
    String names = String.join(", ", tables.stream().limit(MOST_NAMES).toList());
    int others = tables.size() - MOST_NAMES;
    return Optional.of(
        "regions of %s%s are not open"
            .formatted(names, others > 0 ? " and " + others + " more tables" : ""));
  }
}

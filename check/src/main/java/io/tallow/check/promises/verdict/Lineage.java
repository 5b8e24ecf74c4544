package io.tallow.check.promises.verdict;

import io.tallow.check.promises.history.Event;
import io.tallow.check.promises.history.Request.Change;
import io.tallow.check.promises.history.Request.ShapeWrite;
import io.tallow.check.promises.history.Shape;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The versions of one changing table. Version 0 is "absent", and each change adds one. */
final class Lineage {
  private final List<Change> changes;
  private final long[] begun;
  private final long[] settled;

  Lineage(List<Change> allChanges) {
    changes =
        allChanges.stream()
            .filter(change -> change.valid())
            .filter(change -> change.call().succeeded() || change.call().undecided())
            .toList();
    begun = changes.stream().mapToLong(Change::start).toArray();
    settled = changes.stream().mapToLong(change -> change.call().settled()).toArray();
  }

  Shape shape(int version) {
    return version == 0 ? Shape.ABSENT : changes.get(version - 1).after();
  }

  /** The changes that led to these versions. */
  List<Event> changes(int fromVersion, int toVersion) {
    return List.copyOf(changes.subList(Math.max(0, fromVersion - 1), toVersion));
  }

  /** The last version whose change had been acknowledged by then. */
  int oldestPossible(long time) {
    return countBefore(settled, time);
  }

  /** The last version whose change had been sent by then. */
  int newestPossible(long time) {
    return countBefore(begun, time);
  }

  boolean accepts(int version, ShapeWrite write) {
    Shape shape = shape(version);
    return shape.name().equals(write.table()) && shape.columnNames().containsAll(write.columns());
  }

  /** The filled columns, under a later version, of a row written under an earlier one. */
  Optional<Set<String>> project(ShapeWrite write, int writtenUnder, int seenUnder) {
    Shape then = shape(writtenUnder);
    Shape now = shape(seenUnder);
    if (then.incarnation() != now.incarnation()) {
      return Optional.empty();
    }
    Set<Integer> written =
        write.columns().stream()
            .flatMap(name -> then.column(name).stream())
            .map(Shape.Column::identity)
            .collect(Collectors.toSet());
    return Optional.of(
        now.columns().stream()
            .filter(column -> written.contains(column.identity()))
            .map(Shape.Column::name)
            .collect(Collectors.toSet()));
  }

  private static int countBefore(long[] times, long time) {
    int found = Arrays.binarySearch(times, time);
    return found >= 0 ? found : -found - 1;
  }
}

package io.tallow.simulation;

import io.tallow.model.Column;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Every write that clients sent, against which each query's answer is checked. */
final class RowHistory {
  private static final long NEVER = Long.MAX_VALUE;

  /** One field of one row. */
  record Cell(String farm, long time, int columnId) {}

  private record Contents(long tableId, int generation) {}

  /** One request. All of its cells get its value, which no other request uses. */
  static final class Write {
    final long value;
    final long version;
    final long start;
    long acknowledgedAt = NEVER;
    long failedAt = NEVER;

    /** The bytes in which each cell went to its region. */
    final Map<Cell, byte[]> batches = new HashMap<>();

    Write(long value, long version, long start) {
      this.value = value;
      this.version = version;
      this.start = start;
    }

    @Override
    public String toString() {
      return "write %d (version %d, %d..%d ns)".formatted(value, version, start, acknowledgedAt);
    }
  }

  /** A write's part in one cell. A failed request may be stored in some regions and not others. */
  private static final class Put {
    final Write write;
    long seenAt = NEVER;
    boolean mayBeLost;

    /** The end of the first query that began after the write had failed, and did not return it. */
    long missedAt = NEVER;

    Put(Write write) {
      this.write = write;
    }

    long visibleBy() {
      return mayBeLost ? seenAt : Math.min(seenAt, write.acknowledgedAt);
    }
  }

  private final World world;
  private final Invariant.Violations violations;
  private final CommittedCatalog catalog;
  private final Map<Contents, Map<Cell, List<Put>>> tables = new HashMap<>();
  private long nextValue = 1;

  RowHistory(World world, Invariant.Violations violations, CommittedCatalog catalog) {
    this.world = world;
    this.violations = violations;
    this.catalog = catalog;
  }

  Write begin(TableSchema schema, List<Cell> cells) {
    Write write = new Write(nextValue++, schema.version(), world.nanoTime());
    cells.forEach(
        cell -> cellsOf(schema).computeIfAbsent(cell, _ -> new ArrayList<>()).add(new Put(write)));
    return write;
  }

  void acknowledge(TableSchema schema, Write write, List<StorageRequest.Target> stored) {
    write.acknowledgedAt = world.nanoTime();
    CommittedCatalog.Version current = catalog.at(schema.id(), write.start);
    violations.check(
        Invariant.CURRENT_SCHEMA,
        !current.dropped() && write.version >= current.schema().additiveSince(),
        () -> write + " was acknowledged after " + current);
    for (StorageRequest.Target target : stored) {
      violations.check(
          Invariant.ONE_WRITER,
          write.start <= catalog.endOfEpoch(target.regionId(), target.epoch()),
          () -> write + " was acknowledged by deposed " + target);
    }
  }

  /** Lets queries miss the cells of these batches, until one has returned them again. */
  void acceptLossOf(Predicate<byte[]> isLost) {
    for (Map<Cell, List<Put>> cells : tables.values()) {
      cells.forEach((cell, puts) -> {
        for (Put put : puts) {
          if (isLost.test(put.write.batches.get(cell))) {
            put.mayBeLost = true;
            put.seenAt = NEVER;
          }
        }
      });
    }
  }

  /** Checks the answer of a query that began at {@code start} and read the wanted farms. */
  void checkAnswer(
      TableSchema schema, long start, Predicate<String> wanted, Map<Cell, Long> answer) {
    CommittedCatalog.Version current = catalog.at(schema.id(), start);
    violations.check(
        Invariant.CURRENT_SCHEMA,
        !current.dropped()
            && (schema.version() >= current.schema().version()
                || (differsOnlyInLimits(schema, current.schema())
                    && catalog.wasPublishing(current, start))),
        () ->
            "a query of version "
                + schema.version()
                + " began at "
                + start
                + " ns, after "
                + current);
    Map<Cell, List<Put>> written = cellsOf(schema);
    answer.forEach((cell, value) ->
        violations.check(
            Invariant.NOTHING_IS_INVENTED,
            written.containsKey(cell) && wanted.test(cell.farm()),
            () -> cell + " = " + value + " in table " + schema.id()));
    Set<Integer> columns = schema.columns().stream().map(Column::id).collect(Collectors.toSet());
    written.forEach((cell, puts) -> {
      if (wanted.test(cell.farm()) && columns.contains(cell.columnId())) {
        checkCell(schema, start, cell, puts, answer.get(cell));
      }
    });
  }

  private void checkCell(TableSchema schema, long start, Cell cell, List<Put> puts, Long value) {
    Put read =
        puts.stream()
            .filter(put -> value != null && put.write.value == value)
            .findFirst()
            .orElse(null);
    Supplier<String> what =
        () ->
            "a query of table %d version %d from %d ns read %s = %s"
                .formatted(
                    schema.id(), schema.version(), start, cell, read == null ? value : read.write);
    violations.check(Invariant.NOTHING_IS_INVENTED, value == null || read != null, what);
    for (Put put : puts) {
      // A write takes effect once, so one that was seen is over even before its reply (S9).
      boolean supersedes =
          read == null || put.write.start > Math.min(read.seenAt, read.write.acknowledgedAt);
      violations.check(
          Invariant.ACKNOWLEDGED_WRITES_ARE_READ,
          !(supersedes && put.visibleBy() < start),
          () -> what.get() + ", and missed " + put.write);
      if (put != read && put.write.failedAt < start) {
        put.missedAt = Math.min(put.missedAt, world.nanoTime());
      }
    }
    if (read != null) {
      violations.check(
          Invariant.FAILED_WRITES_ARE_SETTLED,
          read.mayBeLost || start <= read.missedAt,
          () -> what.get() + ", which had failed and was missed at " + read.missedAt + " ns");
      read.seenAt = Math.min(read.seenAt, world.nanoTime());
      violations.check(Invariant.NO_MIXED_SCHEMA, read.write.version <= schema.version(), what);
    }
  }

  private Map<Cell, List<Put>> cellsOf(TableSchema schema) {
    return tables.computeIfAbsent(
        new Contents(schema.id(), catalog.generationOf(schema)), _ -> new LinkedHashMap<>());
  }

  /**
   * A change of the database's limits spares every query until its regions have heard of it (S6).
   */
  private static boolean differsOnlyInLimits(TableSchema planned, TableSchema current) {
    return planned.version() + 1 == current.version()
        && current.changes() != null
        && current.changes().getFirst().kinds().equals(List.of(TableChange.Kind.LIMITS));
  }
}

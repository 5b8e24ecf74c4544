package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.history.Promise.ATOMIC_SCHEMA;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.tallow.check.promises.history.Event;
import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Request;
import io.tallow.check.promises.history.Request.Change;
import io.tallow.check.promises.history.Request.ShapeRead;
import io.tallow.check.promises.history.Request.ShapeRow;
import io.tallow.check.promises.history.Request.ShapeWrite;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.history.Shape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Promise 2. Each answer about a changing table, with all its columns and rows, must fit one single
 * version. That version is no older than any acknowledged or seen before the query began, and no
 * newer than the last one asked for.
 */
final class AtomicSchema {
  private record Sighting(ShapeRead read, int version) {}

  private record Key(int farm, int sequence) {}

  private record Mismatch(String text, @Nullable ShapeWrite write) {}

  private final Lineage lineage;
  private final NavigableMap<Integer, ShapeWrite> writes = new TreeMap<>();
  private final List<Violation> violations = new ArrayList<>();

  private AtomicSchema(List<Change> changes, List<ShapeWrite> tableWrites) {
    lineage = new Lineage(changes);
    tableWrites.forEach(write -> writes.put(write.sequence(), write));
  }

  static List<Violation> check(History history) {
    var writes = history.all(ShapeWrite.class).stream().collect(groupingBy(ShapeWrite::lineage));
    var reads = history.all(ShapeRead.class).stream().collect(groupingBy(ShapeRead::lineage));
    var violations = new ArrayList<Violation>();
    history.all(Change.class).stream()
        .collect(groupingBy(Change::lineage))
        .forEach((lineage, changes) -> {
          var check = new AtomicSchema(changes, writes.getOrDefault(lineage, List.of()));
          changes.forEach(check::checkOutcome);
          check.writes.values().forEach(check::checkReply);
          check.checkReads(reads.getOrDefault(lineage, List.of()));
          violations.addAll(check.violations);
        });
    return violations;
  }

  private void checkOutcome(Change change) {
    if (change.call().undecided()) {
      violations.add(Violation.of(ATOMIC_SCHEMA, "a change never reached an outcome", change));
    } else if (!change.endedProperly()) {
      String summary =
          change.valid()
              ? "a valid change was refused, or ran twice under one idempotency key"
              : "an impossible change was acknowledged";
      violations.add(Violation.of(ATOMIC_SCHEMA, summary, change));
    }
  }

  private void checkReply(ShapeWrite write) {
    if (write.call().undecided()) {
      return;
    }
    int oldest = lineage.oldestPossible(write.start());
    int newest = lineage.newestPossible(write.call().end());
    boolean accepted = write.call().succeeded();
    if (IntStream.rangeClosed(oldest, newest)
        .noneMatch(version -> lineage.accepts(version, write) == accepted)) {
      String summary =
          accepted
              ? "a write to a table or column that did not exist was acknowledged"
              : "a write that fitted the schema was refused";
      report(summary, lineage.changes(oldest, newest), write);
    }
  }

  private void checkReads(List<ShapeRead> reads) {
    var running = new PriorityQueue<Sighting>(comparingLong(seen -> seen.read().call().end()));
    Sighting newestSeen = null;
    for (ShapeRead read : reads) {
      if (!read.call().succeeded() && read.call().status() != 404) {
        continue;
      }
      while (!running.isEmpty() && running.element().read().call().end() < read.start()) {
        Sighting ended = running.remove();
        if (newestSeen == null || ended.version() > newestSeen.version()) {
          newestSeen = ended;
        }
      }
      checkRead(read, newestSeen).ifPresent(running::add);
    }
  }

  /** Returns the oldest version that explains the answer. */
  private Optional<Sighting> checkRead(ShapeRead read, @Nullable Sighting newestSeen) {
    int acknowledged = lineage.oldestPossible(read.start());
    int oldest = Math.max(acknowledged, newestSeen == null ? 0 : newestSeen.version());
    int newest = lineage.newestPossible(read.call().end());
    var reasons = new ArrayList<String>();
    var evidence = new ArrayList<>(lineage.changes(oldest, newest));
    for (int version = oldest; version <= newest; version++) {
      Mismatch mismatch = mismatch(read, version);
      if (mismatch == null) {
        return Optional.of(new Sighting(read, version));
      }
      reasons.add("under version " + version + ", " + mismatch.text());
      if (mismatch.write() != null) {
        evidence.add(mismatch.write());
      }
    }
    if (newestSeen != null && oldest > acknowledged) {
      evidence.add(newestSeen.read());
    }
    report("an answer fits no schema version: " + String.join("; ", reasons), evidence, read);
    return Optional.empty();
  }

  private @Nullable Mismatch mismatch(ShapeRead read, int version) {
    Shape shape = lineage.shape(version);
    boolean exists = shape.name().equals(read.table());
    if (exists != read.call().succeeded()) {
      return new Mismatch(exists ? "the table exists" : "the table does not exist", null);
    }
    if (!exists) {
      return null;
    }
    if (!shape.columnNames().equals(read.columns())) {
      return new Mismatch("the columns are " + shape.columnNames(), null);
    }
    return rowMismatch(read, version);
  }

  private @Nullable Mismatch rowMismatch(ShapeRead read, int version) {
    Map<Key, Set<String>> returned = new HashMap<>();
    for (ShapeRow row : read.rows()) {
      if (returned.put(new Key(row.farm(), row.sequence()), row.filled()) != null) {
        return new Mismatch(row + " came twice", null);
      }
    }
    // Writes are numbered just before they start, so those far ahead are of no interest.
    int lastReturned = read.rows().stream().mapToInt(ShapeRow::sequence).max().orElse(0);
    for (ShapeWrite write : writes.tailMap(read.fromSequence(), true).values()) {
      if (write.sequence() > lastReturned
          && write.start() > read.call().end() + 60 * RunClock.SECOND) {
        break;
      }
      for (int farm : write.farms()) {
        if (read.farms().contains(farm)) {
          var seen = Optional.ofNullable(returned.remove(new Key(farm, write.sequence())));
          if (!possible(write, read, version, seen)) {
            String state = seen.map(filled -> "hold just " + filled).orElse("be missing");
            return new Mismatch(
                "row %d of farm %d cannot %s".formatted(write.sequence(), farm, state), write);
          }
        }
      }
    }
    return returned.isEmpty() ? null : new Mismatch("nobody wrote " + returned.keySet(), null);
  }

  private boolean possible(
      ShapeWrite write, ShapeRead read, int version, Optional<Set<String>> seen) {
    boolean owed = write.call().succeeded() && write.call().end() < read.start();
    if (seen.isEmpty() && !owed) {
      return true;
    }
    int oldest = lineage.oldestPossible(write.start());
    int newest = Math.min(version, lineage.newestPossible(write.call().settled()));
    return write.start() < read.call().end()
        && IntStream.rangeClosed(oldest, newest)
            .filter(under -> lineage.accepts(under, write))
            .anyMatch(under -> lineage.project(write, under, version).equals(seen));
  }

  private void report(String summary, List<Event> context, Request culprit) {
    var evidence = new ArrayList<>(context);
    evidence.add(culprit);
    violations.add(new Violation(ATOMIC_SCHEMA, summary, evidence));
  }
}

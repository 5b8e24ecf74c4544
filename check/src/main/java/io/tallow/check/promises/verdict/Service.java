package io.tallow.check.promises.verdict;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Request.Read;
import io.tallow.check.promises.history.Request.Write;
import io.tallow.check.promises.history.RunClock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** When all regions were serving, judged by the sweeps, which touch every one of them. */
public final class Service {
  static final long STEP = RunClock.SECOND / 50;

  // From a time to the earliest end among the successful sweeps that began then or later.
  private final NavigableMap<Long, Long> writes;
  private final List<NavigableMap<Long, Long>> reads;
  private final long first;
  private final long last;

  Service(History history) {
    this(history, _ -> true);
  }

  /** As the clients of some gateways saw it. */
  Service(History history, Predicate<Call> counts) {
    List<Call> sweeps =
        history.all(Write.class).stream()
            .filter(Write::sweep)
            .map(Write::call)
            .filter(counts)
            .toList();
    var readsByTable = new HashMap<String, List<Call>>();
    for (Read read : history.all(Read.class)) {
      if (read.sweep() && counts.test(read.call())) {
        readsByTable.computeIfAbsent(read.table(), _ -> new ArrayList<>()).add(read.call());
      }
    }
    writes = earliestEnds(sweeps);
    reads = readsByTable.values().stream().map(Service::earliestEnds).toList();
    first = sweeps.isEmpty() ? 0 : sweeps.getFirst().start();
    last = sweeps.isEmpty() ? 0 : sweeps.getLast().start();
  }

  /** When the first sweep began. */
  long first() {
    return first;
  }

  /** When the last sweep began. */
  long last() {
    return last;
  }

  /** The first moment by which every region has acknowledged a write that began after this time. */
  public long writableAfter(long time) {
    return next(writes, time);
  }

  /** As {@link #writableAfter}, but every region has also answered a query. */
  public long servingAfter(long time) {
    return reads.stream()
        .mapToLong(table -> next(table, time))
        .reduce(writableAfter(time), Math::max);
  }

  /** The longest wait for full service that began while the fault lasted. */
  public long blindTime(Fault fault) {
    long worst = 0;
    for (long time = Math.max(first, fault.start());
        time <= Math.min(last, fault.end());
        time += STEP) {
      worst = Math.max(worst, servingAfter(time) - time);
    }
    return worst;
  }

  private long next(NavigableMap<Long, Long> ends, long time) {
    Map.Entry<Long, Long> next = ends.ceilingEntry(time);
    return next == null ? Math.max(time, last) : next.getValue();
  }

  private static NavigableMap<Long, Long> earliestEnds(Collection<Call> calls) {
    var ends = new TreeMap<Long, Long>();
    calls.stream()
        .filter(Call::succeeded)
        .forEach(call -> ends.merge(call.start(), call.end(), Math::min));
    long earliest = Long.MAX_VALUE;
    for (Map.Entry<Long, Long> entry : ends.descendingMap().entrySet()) {
      earliest = Math.min(earliest, entry.getValue());
      entry.setValue(earliest);
    }
    return ends;
  }
}

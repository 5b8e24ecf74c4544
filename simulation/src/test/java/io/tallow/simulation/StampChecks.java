package io.tallow.simulation;

import io.tallow.disk.LogRecord;
import io.tallow.disk.LogWriter;
import io.tallow.disk.SharedLog;
import io.tallow.model.version.Feature;
import io.tallow.storage.region.Change;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Request;
import io.tallow.wire.Segment;
import io.tallow.wire.StorageRequest;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/** Checks the stamp of every log record against what its writer is known to have obeyed (S25). */
final class StampChecks {
  private final Invariant.Violations violations;
  private final SimulatedCluster cluster;
  private final Map<Long, Long> obeyedByLease = new HashMap<>();
  private long firstStamped = Long.MAX_VALUE;
  private long mostCommitted;

  StampChecks(Invariant.Violations violations, SimulatedCluster cluster) {
    this.violations = violations;
    this.cluster = cluster;
  }

  void committed() {
    var state = cluster.committedState();
    mostCommitted = Math.max(mostCommitted, state.index());
    if (Feature.STAMPS.isOn(state.version())) {
      firstStamped = Math.min(firstStamped, state.index());
    }
  }

  /** For a test in which nodes hear from another history of the cluster. */
  void committedElsewhere(long index) {
    mostCommitted = Math.max(mostCommitted, index);
  }

  void answered(Request<?> request, Object reply) {
    long lease =
        switch (request) {
          case StorageRequest.ApplyRegions command -> command.lease();
          case StorageRequest.ApplyTables command -> command.lease();
          case StorageRequest.TakeOver command -> command.lease();
          default -> 0;
        };
    if (reply instanceof StorageRequest.Applied applied) {
      applied.regions().forEach(status -> obeyedByLease.merge(lease, status.index(), Math::max));
    }
  }

  void logged(LogRecord record, long lease) {
    committed();
    long stamp = Change.stampOf(record.payload());
    long obeyed = obeyedByLease.getOrDefault(lease, 0L);
    violations.check(
        Invariant.RECORDS_ARE_STAMPED,
        (stamp >= obeyed || obeyed < firstStamped)
            && stamp <= mostCommitted
            && (stamp == 0 || stamp >= firstStamped),
        () ->
            "lease %d logged stamp %d after orders of %d, with %d committed"
                .formatted(lease, stamp, obeyed, mostCommitted));
  }

  /** Gives a log that shows each record, with its lease, before it is appended. */
  static SharedLog watching(SharedLog log, ObjLongConsumer<LogRecord> watcher) {
    return new SharedLog() {
      @Override
      public LogWriter openWriter(long lease) {
        LogWriter writer = log.openWriter(lease);
        return (LogWriter)
            Proxy.newProxyInstance(
                LogWriter.class.getClassLoader(),
                new Class<?>[] {LogWriter.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("append")) {
                    ((List<?>) arguments[0])
                        .forEach(each -> watcher.accept((LogRecord) each, lease));
                  }
                  try {
                    return method.invoke(writer, arguments);
                  } catch (InvocationTargetException thrown) {
                    throw thrown.getCause();
                  }
                });
      }

      @Override
      public CompletableFuture<Page> read(long regionId, LogSpan span, int bytes) {
        return log.read(regionId, span, bytes);
      }

      @Override
      public CompletableFuture<Entries> readAll(List<Segment> segments, long first, long end) {
        return log.readAll(segments, first, end);
      }
    };
  }
}

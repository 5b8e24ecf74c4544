package io.tallow.storage;

import io.tallow.engine.RegionStore;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A region that is being rebuilt in case its silent owner fails. It serves nothing and writes
 * nothing. Objects and log entries never change, so whatever it has read is either a prefix of what
 * the real opening needs, or is thrown away.
 */
record Standby(RegionSpec spec, RegionFolder folder, CompletableFuture<RegionStore> store) {
  static Standby begin(Services services, RegionSpec spec) {
    RegionFolder folder = new RegionFolder(services, spec);
    return new Standby(spec, folder, Replay.whole(services, spec, folder));
  }

  /** Returns what is left to replay for the real spec, or null if this standby is of no use. */
  static @Nullable List<LogSpan> remainder(RegionSpec expected, RegionSpec real) {
    List<LogSpan> done = expected.replay();
    List<LogSpan> needed = real.replay();
    if (expected.epoch() != real.epoch()
        || !expected.range().equals(real.range())
        || !Objects.equals(expected.manifest(), real.manifest())
        || done.size() > needed.size()) {
      return null;
    }
    List<LogSpan> left = new ArrayList<>();
    for (int i = 0; i < done.size(); i++) {
      LogSpan read = done.get(i);
      LogSpan span = needed.get(i);
      if (!left.isEmpty()
          || read.epoch() != span.epoch()
          || read.firstEntry() != span.firstEntry()
          || read.endEntry() > span.endEntry()) {
        return null;
      }
      if (read.endEntry() < span.endEntry()) {
        left.add(new LogSpan(span.epoch(), read.endEntry(), span.endEntry(), span.segments()));
      }
    }
    left.addAll(needed.subList(done.size(), needed.size()));
    return left;
  }

  /** Catches up with a spec that it {@linkplain #suits suits}. */
  CompletableFuture<RegionStore> catchUp(Services services, RegionSpec real) {
    List<LogSpan> left = Objects.requireNonNull(remainder(spec, real));
    return Replay.onto(services, store, real.regionId(), left);
  }

  boolean suits(RegionSpec real) {
    return remainder(spec, real) != null;
  }

  void discard() {
    store.thenAccept(RegionStore::close);
  }
}

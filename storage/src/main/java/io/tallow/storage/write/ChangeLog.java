package io.tallow.storage.write;

import io.tallow.disk.LogRecord;
import io.tallow.disk.LogWriter;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.storage.region.Change;
import io.tallow.storage.region.LogPosition;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.upkeep.Briefer;
import io.tallow.storage.upkeep.Housekeeper;
import io.tallow.wire.LeaderTime;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Makes changes to a lease's regions durable, and then applies them in the order of the log. */
public final class ChangeLog {
  /** A change, and the region that it is for. The region must be serving. */
  public record Item(Region region, Change change) {}

  private final LogWriter log;
  private final Stamp stamp;
  private final Loop loop;
  private final LeaderClock clock;
  private final Regions regions;
  private final Housekeeper housekeeper;
  private final Briefer briefer;

  public ChangeLog(
      LogWriter log,
      Stamp stamp,
      Loop loop,
      LeaderClock clock,
      Regions regions,
      Housekeeper housekeeper,
      Briefer briefer) {
    this.log = log;
    this.stamp = stamp;
    this.loop = loop;
    this.clock = clock;
    this.regions = regions;
    this.housekeeper = housekeeper;
    this.briefer = briefer;
  }

  boolean lacksRoom() {
    return log.lacksRoom() || log.pressure().overLimit();
  }

  /**
   * Logs the changes in one entry, and gives DONE once they are durable and applied (S10). BUSY
   * means that the disks had no room, and that the changes will never take effect. UNKNOWN means
   * that the lease has ended, and that they may or may not be in its log.
   */
  public CompletableFuture<Outcome> append(List<Item> items) {
    List<LogRecord> records = new ArrayList<>(items.size());
    long index = stamp.index();
    LeaderClock.Mark mark = clock.isShared() ? clock.mark(loop.steadyNanos()) : null;
    LeaderTime time = mark == null ? null : mark.time();
    for (Item item : items) {
      RegionSpec spec = item.region().spec();
      // Compressing costs more than it saves on one copy.
      byte[] payload = item.change().toPayload(index, time, log.isReplicated());
      records.add(new LogRecord(spec.regionId(), spec.epoch(), payload));
    }
    for (Item item : items) {
      item.region().writeBegan(item.change());
    }
    return log.append(records, mark == null ? 0 : mark.holdNanos())
        .handle((entry, failure) -> {
          if (failure != null) {
            return giveUpLease(failure);
          }
          if (entry == LogWriter.WITHDRAWN) {
            items.forEach(item -> item.region().writeWithdrawn(item.change()));
            return Outcome.BUSY;
          }
          try {
            apply(entry, items, records);
            return Outcome.DONE;
          } catch (RuntimeException | Error unapplied) {
            return giveUpLease(unapplied);
          }
        });
  }

  private void apply(long entry, List<Item> items, List<LogRecord> records) {
    long bytes = 0;
    for (Item item : items) {
      bytes += item.change().body().length;
    }
    LogPosition position = regions.applied(entry, bytes);
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      item.region().writeLogged(position, item.change());
      briefer.logged(item.region(), entry, records.get(i).payload());
      housekeeper.grew(item.region(), item.change().body().length);
    }
  }

  /** Memory may now differ from the log, so the regions have to be rebuilt from it. */
  private Outcome giveUpLease(Throwable failure) {
    if (TallowException.of(failure).code() == ErrorCode.INTERNAL) {
      LoggerFactory.getLogger(ChangeLog.class)
          .error("A logged write could not be applied", failure);
    }
    log.close();
    return Outcome.UNKNOWN;
  }
}

package io.tallow.disk.upkeep;

import io.tallow.wire.CatalogStamp;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.DiskDuties.RegionDuty;
import io.tallow.wire.DiskRequest.Roster;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The regions in the node's last duties. Neither an empty region nor a purged one has a file, so
 * only this lets a salvage tell them apart.
 */
public final class RosterFile {
  private final Loop loop;
  private final NumbersFile file;
  private @Nullable Roster stored;
  private boolean storing;
  private long removals = Long.MAX_VALUE;

  /** Reads the file, and blocks. */
  public RosterFile(Loop loop, Volume volume) throws IOException {
    this.loop = loop;
    file = new NumbersFile(volume, "roster");
    stored = file.readAll().filter(numbers -> numbers.length > 0).map(RosterFile::of).orElse(null);
  }

  public @Nullable Roster stored() {
    return stored;
  }

  /** The duties that trim a purged table's log must not leave it on the roster. */
  boolean isOutdatedBy(DiskDuties ofLogs) {
    boolean hasRisen = ofLogs.removals() > removals;
    removals = ofLogs.removals();
    return hasRisen;
  }

  /** A failure is tried again with the next duties. */
  void note(@Nullable CatalogStamp stamp, List<RegionDuty> duties) {
    if (stamp == null || storing || (stored != null && stored.index() == stamp.index())) {
      return;
    }
    long[] numbers =
        LongStream.concat(
                LongStream.of(stamp.index()), duties.stream().mapToLong(RegionDuty::regionId))
            .toArray();
    storing = true;
    loop.offload(() -> write(numbers))
        .thenAccept(written -> stored = written)
        .whenComplete((_, _) -> storing = false);
  }

  private Roster write(long[] numbers) throws IOException {
    file.write(numbers);
    return of(numbers);
  }

  private static Roster of(long[] numbers) {
    return new Roster(numbers[0], Arrays.stream(numbers).skip(1).boxed().toList());
  }
}

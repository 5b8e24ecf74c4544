package io.tallow.disk.upkeep;

import io.tallow.wire.CatalogStamp;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * How far the catalog has got, kept where an older copy of a coordinator's folder does not reach.
 */
public final class StampFile {

  private final Loop loop;
  private final NumbersFile file;
  private @Nullable CatalogStamp latest;
  private @Nullable CatalogStamp stored;
  private boolean storing;

  /** Reads the file, and blocks. */
  public StampFile(Loop loop, Volume volume) throws IOException {
    this.loop = loop;
    file = new NumbersFile(volume, "catalog-stamp");
    // A damaged one proves nothing.
    stored = file.read(2).map(numbers -> new CatalogStamp(numbers[0], numbers[1])).orElse(null);
    latest = stored;
  }

  @Nullable CatalogStamp latest() {
    return latest;
  }

  /**
   * Nothing waits for the file, since a full disk needs its duties most. A failure is tried again
   * with the next.
   */
  void note(@Nullable CatalogStamp stamp) {
    if (stamp == null) {
      return;
    }
    latest = stamp;
    if (!storing && !stamp.equals(stored)) {
      storing = true;
      loop.offload(() -> write(stamp))
          .thenAccept(written -> stored = written)
          .whenComplete((_, _) -> storing = false);
    }
  }

  private CatalogStamp write(CatalogStamp stamp) throws IOException {
    file.write(stamp.bootId(), stamp.index());
    return stamp;
  }
}

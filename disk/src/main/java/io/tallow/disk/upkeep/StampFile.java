package io.tallow.disk.upkeep;

import io.tallow.disk.io.Checksums;
import io.tallow.disk.io.FileBytes;
import io.tallow.wire.CatalogStamp;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** How far a lone coordinator has got, kept where an older copy of its folder does not reach. */
public final class StampFile {
  private static final String PATH = "catalog-stamp";
  private static final String DRAFT = PATH + ".draft";
  private static final int STAMP_BYTES = 2 * Long.BYTES;

  private final Loop loop;
  private final Volume volume;
  private @Nullable CatalogStamp latest;
  private @Nullable CatalogStamp stored;
  private boolean storing;

  /** Reads the file, and blocks. */
  public StampFile(Loop loop, Volume volume) throws IOException {
    this.loop = loop;
    this.volume = volume;
    stored = read(volume);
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
    ByteBuffer out = ByteBuffer.allocate(STAMP_BYTES + Integer.BYTES);
    out.putLong(stamp.bootId())
        .putLong(stamp.index())
        .putInt(Checksums.of(out.array(), 0, STAMP_BYTES));
    try (Volume.File file = volume.create(DRAFT)) {
      FileBytes.write(file, 0, out.array());
      file.sync();
    }
    volume.rename(DRAFT, PATH);
    volume.syncFolder("");
    return stamp;
  }

  /** A damaged one proves nothing. */
  private static @Nullable CatalogStamp read(Volume volume) throws IOException {
    try (Volume.File file = volume.open(PATH)) {
      ByteBuffer in = ByteBuffer.wrap(FileBytes.read(file, 0, STAMP_BYTES + Integer.BYTES));
      var stamp = new CatalogStamp(in.getLong(), in.getLong());
      return in.getInt() == Checksums.of(in.array(), 0, STAMP_BYTES) ? stamp : null;
    } catch (NoSuchFileException | EOFException _) {
      return null;
    }
  }
}

package io.tallow.engine.object;

import com.github.luben.zstd.Zstd;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a manifest knows of its <em>primer</em>: an object with the minute totals that the owner had
 * in memory when it began its last flush. Whoever opens the region loads them before it replays the
 * log, and so need not compute an hour again.
 *
 * <p>A primer only repeats what the rows say. So splits and backups leave it behind, a correction
 * drops it, and a region whose primer cannot be read does without.
 *
 * @param checksum tells it from another object that has its name in a restored region
 * @param range the keys of the region that wrote it
 * @param rightFrom earlier rows may have been deleted since the totals counted them
 * @param columnIds the fields that the totals read
 */
public record Primer(
    ObjectName name, long checksum, KeyRange range, long rightFrom, List<Integer> columnIds) {
  private static final int ZSTD_LEVEL = 1;

  /** Compresses and stores the totals. Call it on a worker. */
  public static CompletableFuture<Primer> store(
      ByteSink totals,
      KeyRange range,
      long rightFrom,
      List<Integer> columnIds,
      RegionObjects folder) {
    int room = Math.toIntExact(Zstd.compressBound(totals.size()));
    ByteSink sink = Frames.open(new ByteSink(Frames.CONTENTS + room + Frames.TRAILER_BYTES));
    long length =
        Zstd.compressByteArray(
            sink.array(), Frames.CONTENTS, room, totals.array(), 0, totals.size(), ZSTD_LEVEL);
    sink.resize(Frames.CONTENTS + Math.toIntExact(length));
    byte[] frame = Frames.close(sink);
    long checksum = checksumOf(frame);
    return folder
        .write(frame)
        .thenApply(name -> new Primer(name, checksum, range, rightFrom, columnIds));
  }

  private static long checksumOf(byte[] frame) {
    return new ByteSource(frame, frame.length - Frames.TRAILER_BYTES).getLong();
  }

  /** Returns the length of the totals in the object's bytes, once it has checked those. */
  public int lengthOfTotalsIn(byte[] frame) {
    if (checksumOf(Frames.checked(frame, name, RegionObjects.NONE, Frames.FIRST_VERSION))
        != checksum) {
      throw new TallowException(ErrorCode.CORRUPT, name + " is not the manifest's primer");
    }
    return Math.toIntExact(Zstd.getFrameContentSize(frame, Frames.CONTENTS, lengthOf(frame)));
  }

  public static byte[] totalsIn(byte[] frame, int length) {
    byte[] totals = new byte[length];
    Zstd.decompressByteArray(totals, 0, length, frame, Frames.CONTENTS, lengthOf(frame));
    return totals;
  }

  private static int lengthOf(byte[] frame) {
    return frame.length - Frames.CONTENTS - Frames.TRAILER_BYTES;
  }

  /** Returns it after the rows before a time may have been deleted. */
  public Primer rightOnlyFrom(long time) {
    return new Primer(name, checksum, range, Math.max(rightFrom, time), columnIds);
  }

  byte[] toSection() {
    ByteSink sink = new ByteSink(64);
    sink.putUnsigned(name.epoch());
    sink.putUnsigned(name.sequence());
    sink.putLong(checksum);
    sink.putLong(range.first());
    sink.putLong(range.last());
    sink.putLong(rightFrom);
    sink.putUnsigned(columnIds.size());
    columnIds.forEach(sink::putUnsigned);
    return sink.toArray();
  }

  static @Nullable Primer ofSection(byte[] section) {
    if (section.length == 0) {
      return null;
    }
    ByteSource source = new ByteSource(section, 0);
    return new Primer(
        new ObjectName(source.getUnsigned(), source.getUnsigned()),
        source.getLong(),
        new KeyRange(source.getLong(), source.getLong()),
        source.getLong(),
        Stream.generate(source::getCount).limit(source.getCount()).toList());
  }
}

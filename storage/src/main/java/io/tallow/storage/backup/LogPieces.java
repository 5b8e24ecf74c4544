package io.tallow.storage.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.tallow.disk.LogRecord;
import io.tallow.disk.SharedLog;
import io.tallow.disk.backup.Pack;
import io.tallow.wire.Archived;
import io.tallow.wire.Archived.Place;
import io.tallow.wire.LogSpan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The file of an {@link Archived.LogPiece}. It groups the records by region, so that a restore
 * reads only those of the regions that it wants. Each group is one Zstandard frame.
 *
 * <pre>
 * group:     (long entry, int length, payload) for each record, in the log's order
 * directory: int count, then sorted (long regionId, long epoch, int offset, int length, int checksum)
 * </pre>
 */
final class LogPieces {
  private static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int SLOT_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;
  private static final int ZSTD_LEVEL = 1;

  private record Key(long regionId, long epoch) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      int byRegion = Long.compare(regionId, other.regionId);
      return byRegion != 0 ? byRegion : Long.compare(epoch, other.epoch);
    }
  }

  private record Logged(long entry, byte[] payload) {}

  private LogPieces() {}

  /** Gives the place of the directory. */
  static Place write(List<SharedLog.Entries> pages, Pack into) {
    Map<Key, List<Logged>> groups = new TreeMap<>();
    for (SharedLog.Entries page : pages) {
      for (int i = 0; i < page.records().size(); i++) {
        LogRecord record = page.records().get(i);
        groups
            .computeIfAbsent(new Key(record.regionId(), record.epoch()), _ -> new ArrayList<>())
            .add(new Logged(page.entries()[i], record.payload()));
      }
    }
    // The count keeps a piece of withdrawn entries from being empty.
    ByteBuffer directory =
        ByteBuffer.allocate(Integer.BYTES + groups.size() * SLOT_BYTES).putInt(groups.size());
    try (var zstd = new ZstdCompressCtx().setLevel(ZSTD_LEVEL)) {
      groups.forEach((key, records) -> {
        ByteBuffer group =
            ByteBuffer.allocate(
                records.stream().mapToInt(each -> RECORD_HEADER_BYTES + each.payload.length).sum());
        records.forEach(
            each -> group.putLong(each.entry).putInt(each.payload.length).put(each.payload));
        Place place = into.add(zstd.compress(group.array()));
        directory.putLong(key.regionId).putLong(key.epoch);
        directory.putInt(place.offset()).putInt(place.length()).putInt(place.checksum());
      });
    }
    return into.add(directory.array());
  }

  /** Gives null if the region logged nothing in the piece. */
  static @Nullable Place find(
      Archived.LogPiece piece, byte[] directory, long regionId, long epoch) {
    ByteBuffer slots = ByteBuffer.wrap(directory);
    var wanted = new Key(regionId, epoch);
    int low = 0;
    int high = slots.getInt();
    while (low < high) {
      int middle = (low + high) >>> 1;
      slots.position(Integer.BYTES + middle * SLOT_BYTES);
      int order = new Key(slots.getLong(), slots.getLong()).compareTo(wanted);
      if (order == 0) {
        return new Place(piece.directory().file(), slots.getInt(), slots.getInt(), slots.getInt());
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return null;
  }

  /** Gives a group's records within the span, and what is left of that from {@code next} on. */
  static SharedLog.Page read(byte[] frame, LogSpan span, long next) {
    ByteBuffer group =
        ByteBuffer.wrap(Zstd.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame))));
    List<byte[]> payloads = new ArrayList<>();
    LongStream.Builder entries = LongStream.builder();
    while (group.hasRemaining()) {
      long entry = group.getLong();
      byte[] payload = new byte[group.getInt()];
      group.get(payload);
      if (span.firstEntry() <= entry && entry < span.endEntry()) {
        payloads.add(payload);
        entries.add(entry);
      }
    }
    return new SharedLog.Page(payloads, entries.build().toArray(), span.from(next));
  }
}

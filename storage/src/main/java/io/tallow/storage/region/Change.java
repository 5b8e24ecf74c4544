package io.tallow.storage.region;

import com.github.luben.zstd.Zstd;
import io.tallow.engine.RegionStore;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.RowRules;
import io.tallow.model.draft.LostColumns;
import io.tallow.wire.ChangeId;
import io.tallow.wire.LeaderTime;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one log record does to a region. Disks and heirs carry it as an opaque payload. A live owner
 * and a replay both apply it through {@link #applyTo}.
 *
 * @param id null for a block's rows and before cluster version 5. The payload is then the bare row
 *     batch.
 * @param notAfter when its sender stops trying, on the monotonic clock of the owner that logs it
 */
public record Change(Kind kind, @Nullable ChangeId id, long notAfter, byte[] body) {
  /** Set in the first byte of a header. A bare row batch begins with its version, which is less. */
  private static final int HAS_HEADER = 0x80;

  /** Set in the first byte if the body is a Zstandard frame. */
  private static final int IS_COMPRESSED = 0x40;

  /** The first byte of a payload that has a stamp, and then what it would hold without one. */
  private static final byte STAMPED = (byte) (HAS_HEADER | 2);

  /** The same for a payload whose stamp is followed by a time of the leader's. */
  private static final byte TIMED = (byte) (HAS_HEADER | 3);

  private static final int STAMP_BYTES = 1 + Long.BYTES;
  private static final int TIMED_BYTES = STAMP_BYTES + 2 * Long.BYTES;
  private static final int HEADER_BYTES = 1 + 3 * Long.BYTES;

  /** Live batches are mostly smaller. They come too seldom to find the compressor in the caches. */
  private static final int LEAST_BYTES_TO_COMPRESS = 16 << 10;

  private static final int ZSTD_LEVEL = 1;

  /** What the body is. The codes are stored, so they never change. 2 and 3 mark a stamp. */
  public enum Kind {
    /** A row batch. */
    ROWS(1);

    private static final Kind[] ALL = values();

    private final byte firstByte;

    Kind(int code) {
      firstByte = (byte) (HAS_HEADER | code);
    }

    private static Kind of(byte firstByte) {
      for (Kind kind : ALL) {
        if (kind.firstByte == (firstByte & ~IS_COMPRESSED)) {
          return kind;
        }
      }
      throw new TallowException(
          ErrorCode.CORRUPT, "unknown kind of log record " + (firstByte & (HAS_HEADER - 1)));
    }
  }

  public Change {
    if (id == null && kind != Kind.ROWS) {
      throw new IllegalArgumentException("only rows can be logged without an id");
    }
  }

  /** Reads the payload of a log record, of this release or an earlier one. */
  public static Change fromPayload(byte[] payload) {
    int start = startOf(payload);
    if ((payload[start] & HAS_HEADER) == 0) {
      return new Change(
          Kind.ROWS,
          null,
          0,
          start == 0 ? payload : Arrays.copyOfRange(payload, start, payload.length));
    }
    ByteBuffer header = ByteBuffer.wrap(payload).position(start);
    return new Change(
        Kind.of(header.get()),
        new ChangeId(header.getLong(), header.getLong()),
        header.getLong(),
        bodyOf(payload));
  }

  /** Returns the stamp of the owner that logged a payload, as it was then, or 0 (S25). */
  public static long stampOf(byte[] payload) {
    return startOf(payload) > 0 ? ByteBuffer.wrap(payload).getLong(1) : 0;
  }

  /** Returns null if no leader had shared its time with the payload's owner (S26). */
  public static @Nullable LeaderTime timeOf(byte[] payload) {
    if (payload[0] != TIMED) {
      return null;
    }
    ByteBuffer time = ByteBuffer.wrap(payload).position(STAMP_BYTES);
    return new LeaderTime(time.getLong(), time.getLong());
  }

  private static int startOf(byte[] payload) {
    return switch (payload[0]) {
      case STAMPED -> STAMP_BYTES;
      case TIMED -> TIMED_BYTES;
      default -> 0;
    };
  }

  private static byte[] bodyOf(byte[] payload) {
    int start = startOf(payload) + HEADER_BYTES;
    if (!isCompressed(payload)) {
      return Arrays.copyOfRange(payload, start, payload.length);
    }
    byte[] body = new byte[plainBytes(payload) - start];
    Zstd.decompressByteArray(body, 0, body.length, payload, start, payload.length - start);
    return body;
  }

  /** Returns the length that a payload would have without compression. */
  static int plainBytes(byte[] payload) {
    if (!isCompressed(payload)) {
      return payload.length;
    }
    int start = startOf(payload) + HEADER_BYTES;
    return start
        + Math.toIntExact(Zstd.getFrameContentSize(payload, start, payload.length - start));
  }

  private static boolean isCompressed(byte[] payload) {
    byte first = payload[startOf(payload)];
    return (first & HAS_HEADER) != 0 && (first & IS_COMPRESSED) != 0;
  }

  /**
   * Gives what the log stores.
   *
   * @param stamp 0 for none. Only builds of cluster version 6 can read any other.
   * @param mayCompress whether to compress a large body, if that makes it shorter
   */
  public byte[] toPayload(long stamp, @Nullable LeaderTime time, boolean mayCompress) {
    byte[] frame =
        mayCompress && id != null && body.length >= LEAST_BYTES_TO_COMPRESS
            ? Zstd.compress(body, ZSTD_LEVEL)
            : body;
    boolean isCompressed = frame.length < body.length;
    byte[] stored = isCompressed ? frame : body;
    int start = time != null ? TIMED_BYTES : stamp != 0 ? STAMP_BYTES : 0;
    ByteBuffer payload =
        ByteBuffer.allocate(start + (id == null ? 0 : HEADER_BYTES) + stored.length);
    if (time != null) {
      payload.put(TIMED).putLong(stamp).putLong(time.clock()).putLong(time.nanos());
    } else if (stamp != 0) {
      payload.put(STAMPED).putLong(stamp);
    }
    if (id != null) {
      payload.put((byte) (kind.firstByte | (isCompressed ? IS_COMPRESSED : 0)));
      payload.putLong(id.sender()).putLong(id.serial()).putLong(notAfter);
    }
    return payload.put(stored).array();
  }

  /**
   * The part that concerns a child of the region that logged this. The rest would take memory and
   * count as its series.
   */
  Change within(KeyRange range) {
    return withRows((row, firstTagId) -> range.contains(row.key(firstTagId)));
  }

  /**
   * After an accepted loss, a table may lack the default under which a NULL was logged, or the
   * wider type of a value. Those were written since the older catalog, and are lost with it.
   */
  Change readableAs(TableSchema table) {
    RowRules rules = RowRules.of(table).orElse(null);
    return withRows((row, _) -> {
      row.removeNullMarks(id ->
          table.columns().stream()
              .anyMatch(column ->
                  column.id() == id
                      && !column.isHidden()
                      && column.declaration().fallback() == null));
      return (rules == null || rules.hasTypesOf(row)) && !LostColumns.misreads(table, row);
    });
  }

  /** {@code keeps} gets each row and the id of its first tag, and may change the row. */
  private Change withRows(BiPredicate<RowBuilder, Integer> keeps) {
    return switch (kind) {
      case ROWS -> new Change(kind, id, notAfter, rows(keeps));
    };
  }

  private byte[] rows(BiPredicate<RowBuilder, Integer> keeps) {
    var reader = new RowBatchReader(body);
    var writer = new RowBatchWriter(reader.firstTagId(), body.length);
    var row = new RowBuilder();
    while (reader.next()) {
      reader.copyTo(row);
      if (keeps.test(row, reader.firstTagId())) {
        writer.append(row, reader.time());
      }
    }
    return writer.toBytes();
  }

  void applyTo(RegionStore store) {
    applyTo(store::apply);
  }

  void applyTo(Consumer<byte[]> rows) {
    switch (kind) {
      case ROWS -> rows.accept(body);
    }
  }
}

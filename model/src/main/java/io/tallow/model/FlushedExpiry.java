package io.tallow.model;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link FlushMark} that says under which TTLs a manifest was written, and how far
 * its region has deleted.
 *
 * @param limits one for the rows, and one for each rollup
 */
public record FlushedExpiry(long tableId, long version, List<Limit> limits) {
  public static final FlushedExpiry NONE = new FlushedExpiry(0, 0, List.of());

  /** In place of a rollup's id. */
  public static final int ROWS = -1;

  /**
   * The expiry of the rows, or of one rollup's buckets.
   *
   * @param goneBefore the region has deleted none from this time on
   */
  public record Limit(int id, long ttlNanos, long expiredBefore, long goneBefore) {
    /** Whether no change of TTL, and no write to expired times, seems to lie between the two. */
    public boolean isOf(TableSchema expiry) {
      return ttlNanos == expiry.ttlNanos() && expiredBefore == expiry.expiredBefore();
    }

    /** A limit that its TTL has yet to reach came from a clock that has since been turned back. */
    public long goneBeforeAsOf(long wallNanos) {
      return ttlNanos != 0 && goneBefore <= wallNanos - ttlNanos ? goneBefore : expiredBefore;
    }
  }

  public @Nullable Limit limit(int id) {
    return limits.stream().filter(each -> each.id == id).findAny().orElse(null);
  }

  /**
   * Returns that of the next manifest. A rewrite that may delete nothing keeps the earlier limits.
   *
   * @param kept the table with the TTLs by which that rewrite deletes, at {@code rewriteNanos}
   */
  public FlushedExpiry next(
      TableSchema table, TableSchema kept, long rewriteNanos, long wallNanos) {
    List<Limit> all = new ArrayList<>();
    all.add(next(ROWS, table, kept.oldestLiveTime(rewriteNanos), wallNanos));
    for (int i = 0; i < table.allRollups().size(); i++) {
      Rollup view = table.allRollups().get(i);
      long gone = kept.allRollups().get(i).expiryOn(kept).oldestLiveTime(rewriteNanos);
      all.add(next(view.id(), view.expiryOn(table), gone, wallNanos));
    }
    return new FlushedExpiry(table.id(), table.version(), all);
  }

  private Limit next(int id, TableSchema expiry, long gone, long wallNanos) {
    Limit last = limit(id);
    long earlier = last != null && last.isOf(expiry) ? last.goneBeforeAsOf(wallNanos) : gone;
    return new Limit(id, expiry.ttlNanos(), expiry.expiredBefore(), Math.max(gone, earlier));
  }

  void writeTo(ByteSink sink) {
    sink.putUnsigned(tableId);
    sink.putUnsigned(version);
    sink.putUnsigned(limits.size());
    for (Limit limit : limits) {
      sink.putSigned(limit.id);
      sink.putUnsigned(limit.ttlNanos);
      sink.putLong(limit.expiredBefore);
      sink.putLong(limit.goneBefore);
    }
  }

  static FlushedExpiry readFrom(ByteSource source) {
    long tableId = source.getUnsigned();
    long version = source.getUnsigned();
    List<Limit> limits = new ArrayList<>();
    for (int left = source.getCount(); left > 0; left--) {
      limits.add(
          new Limit(
              (int) source.getSigned(), source.getUnsigned(), source.getLong(), source.getLong()));
    }
    return new FlushedExpiry(tableId, version, limits);
  }
}

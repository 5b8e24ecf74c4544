package io.tallow.model;

import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/**
 * What a column's definition says beyond how its values are stored.
 *
 * @param type null if the stored type says it all
 * @param length the most characters of a text, or 0 for any number
 * @param notNull for a tag that every row must have
 */
@Since(5)
public record Declaration(
    @Nullable Type type, int length, boolean notNull, @Nullable String comment) {
  public static final Declaration NONE = new Declaration(null, 0, false, null);

  /** A type whose values are stored as integers in a field, and as their digits in a tag. */
  @Since(5)
  public enum Type {
    SMALLINT(Short.MIN_VALUE, Short.MAX_VALUE),
    INTEGER(Integer.MIN_VALUE, Integer.MAX_VALUE),
    BIGINT(Long.MIN_VALUE, Long.MAX_VALUE),
    /** Nanoseconds since 1970. */
    TIMESTAMP(Long.MIN_VALUE, Long.MAX_VALUE),
    /** Days since 1970, from the year 1 to 9999. */
    DATE(-719_162, 2_932_896);

    private final long least;
    private final long greatest;

    Type(long least, long greatest) {
      this.least = least;
      this.greatest = greatest;
    }

    public boolean holds(long value) {
      return least <= value && value <= greatest;
    }
  }

  public boolean fits(String text) {
    return length == 0 || text.codePointCount(0, text.length()) <= length;
  }

  /** Whether it rules out any row that the stored types allow. */
  public boolean restricts() {
    return type != null || length > 0 || notNull;
  }

  /** A column without a declaration stores null, so that earlier releases can read it. */
  static @Nullable Declaration orNull(@Nullable Declaration declared) {
    return NONE.equals(declared) ? null : declared;
  }
}

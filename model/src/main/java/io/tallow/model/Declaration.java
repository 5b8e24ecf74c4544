package io.tallow.model;

import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/**
 * What a column's definition says beyond how its values are stored.
 *
 * @param type null if the stored type says it all
 * @param length the most characters of a text or digits of a numeric, or 0 for any number
 * @param scale the decimals of a numeric that has a length
 * @param hidden whether users can neither see nor name the column
 */
@Since(5)
public record Declaration(
    @Nullable Type type,
    int length,
    int scale,
    boolean notNull,
    @Nullable String comment,
    @Nullable Default byDefault,
    @Nullable Fallback fallback,
    boolean hidden) {
  public static final Declaration NONE = ofType(null, 0, 0);

  /** A type whose values are stored as another type's. In a tag, they are stored as their text. */
  @Since(5)
  public enum Type {
    SMALLINT(Short.MIN_VALUE, Short.MAX_VALUE),
    INTEGER(Integer.MIN_VALUE, Integer.MAX_VALUE),
    BIGINT,
    /** Nanoseconds since 1970. */
    TIMESTAMP,
    /** Days since 1970, from the year 1 to 9999. */
    DATE(-719_162, 2_932_896),
    /** Nanoseconds since midnight. */
    TIME(0, 86_400_000_000_000L),
    /** A double if that holds all its digits, and else its text. */
    NUMERIC,
    UUID,
    INTERVAL;

    private final long least;
    private final long greatest;

    Type() {
      this(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    Type(long least, long greatest) {
      this.least = least;
      this.greatest = greatest;
    }

    public long greatest() {
      return greatest;
    }

    /** For a type that is stored as integers. */
    public boolean holds(long value) {
      return least <= value && value <= greatest;
    }
  }

  /**
   * What a new row gets if it is written without the column.
   *
   * @param value the text of a constant, in UTC
   */
  @Since(5)
  public record Default(Kind kind, @Nullable String value) {
    @Since(5)
    public enum Kind {
      CONSTANT,
      NOW,
      RANDOM_UUID,
      SERIAL
    }
  }

  /**
   * What a row reads if it stores no value for a field. Writes merge field by field, so a default
   * that was stored in the field itself could overwrite another client's value. It is therefore
   * read from here: as a constant, or from a hidden column, which may have a fallback of its own. A
   * field with a fallback stores a NULL as a {@code NullMark}.
   *
   * @param columnId that of the hidden column, unless the source is a constant
   * @param value the text of the constant, in UTC
   */
  @Since(5)
  public record Fallback(Source source, int columnId, @Nullable String value) {
    @Since(5)
    public enum Source {
      CONSTANT,
      /** A column with the defaults that new rows were given. */
      DEFAULTS,
      /** The field as it was before it got another type. */
      FORMER_TYPE
    }

    public static Fallback ofConstant(String value) {
      return new Fallback(Source.CONSTANT, 0, value);
    }
  }

  public static Declaration ofType(@Nullable Type type, int length, int scale) {
    return new Declaration(type, length, scale, false, null, null, null, false);
  }

  public Declaration withTypeOf(Declaration other) {
    return new Declaration(
        other.type, other.length, other.scale, notNull, comment, byDefault, fallback, hidden);
  }

  public Declaration withNotNull(boolean required) {
    return new Declaration(type, length, scale, required, comment, byDefault, fallback, hidden);
  }

  public Declaration withComment(@Nullable String text) {
    return new Declaration(type, length, scale, notNull, text, byDefault, fallback, hidden);
  }

  public Declaration withDefault(@Nullable Default other) {
    return new Declaration(type, length, scale, notNull, comment, other, fallback, hidden);
  }

  public Declaration withFallback(@Nullable Fallback other) {
    return new Declaration(type, length, scale, notNull, comment, byDefault, other, hidden);
  }

  /** Keeps only what is needed to read the column's values. */
  public Declaration asHidden() {
    return new Declaration(type, length, scale, false, null, null, fallback, true);
  }

  public boolean hasDefault(Default.Kind kind) {
    return byDefault != null && byDefault.kind() == kind;
  }

  /** A column without a declaration stores null, so that earlier releases can read it. */
  static @Nullable Declaration orNull(@Nullable Declaration declared) {
    return NONE.equals(declared) ? null : declared;
  }
}

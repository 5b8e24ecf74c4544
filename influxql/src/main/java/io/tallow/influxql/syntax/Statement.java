package io.tallow.influxql.syntax;

import io.tallow.model.expression.Expression.Constant;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement as written. */
public sealed interface Statement {

  /** What FROM names. */
  sealed interface Source {}

  /** The name is a {@link Expr.Ref} or a {@link Expr.Regex}. */
  record Measurements(@Nullable String database, @Nullable String policy, Expr name)
      implements Source {}

  record Field(Expr value, @Nullable String alias) {}

  /** LIMIT and OFFSET, or SLIMIT and SOFFSET. A limit of 0 is none. */
  record Slice(long limit, long offset) {
    public static final Slice ALL = new Slice(0, 0);
  }

  /** What an empty bucket gets. Only NUMBER has a number. */
  record Fill(Kind kind, @Nullable Constant number) {
    public static final Fill NULL = new Fill(Kind.NULL, null);
    public static final Fill NONE = new Fill(Kind.NONE, null);
    static final List<String> WORDS = List.of("null", "none", "previous", "linear");

    /** The forms of {@code fill()}. */
    public enum Kind {
      NULL,
      NONE,
      NUMBER,
      PREVIOUS,
      LINEAR
    }
  }

  /** The order is null without ORDER BY. */
  record Select(
      List<Field> fields,
      List<Source> sources,
      @Nullable Expr condition,
      List<Expr> dimensions,
      Fill fill,
      @Nullable Boolean descending,
      Slice rows,
      Slice series,
      ZoneId zone)
      implements Statement, Source {
    public Select withoutCondition() {
      return new Select(fields, sources, null, dimensions, fill, descending, rows, series, zone);
    }
  }

  /** What SHOW lists. */
  enum Listing {
    MEASUREMENTS,
    TAG_KEYS,
    TAG_VALUES,
    FIELD_KEYS,
    SERIES,
    RETENTION_POLICIES
  }

  /**
   * A listing of one database.
   *
   * @param sources none for all measurements
   * @param keys for TAG_VALUES, the names or the regular expression of WITH KEY
   * @param negated whether the keys are those that do not match
   */
  record Show(
      Listing listing,
      @Nullable String database,
      List<Measurements> sources,
      List<Expr> keys,
      boolean negated,
      @Nullable Expr condition,
      Slice rows)
      implements Statement {}

  record ShowDatabases() implements Statement {}

  /** CREATE DATABASE or DROP DATABASE, with its text for the record of changes. */
  record ChangeDatabase(String name, boolean drops, String text) implements Statement {}
}

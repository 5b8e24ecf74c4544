package io.tallow.influxql.syntax;

import java.util.List;

/** What a name stands for. Where measurements disagree on a name, the earlier type wins. */
public enum Type {
  FLOAT,
  INTEGER,
  UNSIGNED,
  STRING,
  BOOLEAN,
  TAG,
  /** A field of any type. Once resolved, a tag that was cast to a field, which has no value. */
  FIELD,
  /** A field or a tag, or a name that no measurement has. */
  ANY;

  /** Those that may follow {@code ::}. */
  static final List<Type> CASTS = List.of(FLOAT, INTEGER, UNSIGNED, STRING, BOOLEAN, FIELD, TAG);

  public boolean isNumber() {
    return this == FLOAT || this == INTEGER || this == UNSIGNED;
  }

  public boolean isKnown() {
    return this != FIELD && this != ANY;
  }

  public Type or(Type other) {
    return compareTo(other) <= 0 ? this : other;
  }
}

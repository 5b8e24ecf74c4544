package io.tallow.model;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/** A column that is asked for and has no id yet. */
public record ColumnDefinition(
    String name, ColumnType type, ColumnRole role, @Since(5) @Nullable Declaration declared) {

  public ColumnDefinition {
    declared = Declaration.orNull(declared);
  }

  public ColumnDefinition(String name, ColumnType type, ColumnRole role) {
    this(name, type, role, null);
  }

  public Declaration declaration() {
    return requireNonNullElse(declared, Declaration.NONE);
  }

  public ColumnDefinition withDeclaration(Declaration other) {
    return new ColumnDefinition(name, type, role, other);
  }

  public Column withId(int id) {
    return new Column(id, name, type, role, declared);
  }

  /** This field as a part of the primary key: the time, or a tag. */
  public ColumnDefinition inKey() {
    Declaration own = declaration().withFallback(null);
    Declaration.Type shown =
        own.type() == null && type == ColumnType.BIGINT ? Declaration.Type.BIGINT : own.type();
    if (shown == Declaration.Type.TIMESTAMP) {
      return new ColumnDefinition(
          name,
          ColumnType.TIMESTAMP,
          ColumnRole.TIME,
          own.withTypeOf(Declaration.NONE).withNotNull(false));
    }
    boolean hasOneSpelling =
        switch (shown) {
          case null -> type == ColumnType.TEXT;
          case SMALLINT, INTEGER, BIGINT, UUID, DATE -> true;
          default -> false;
        };
    if (!hasOneSpelling) {
      throw new TallowException(
          ErrorCode.INVALID_DEFINITION,
          "key column \""
              + name
              + "\" must be TEXT or TIMESTAMP, or a signed integer, a UUID or a DATE");
    }
    return new ColumnDefinition(
        name,
        ColumnType.TEXT,
        ColumnRole.TAG,
        own.withTypeOf(Declaration.ofType(shown, own.length(), 0)));
  }
}

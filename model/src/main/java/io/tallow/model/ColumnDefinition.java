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
}

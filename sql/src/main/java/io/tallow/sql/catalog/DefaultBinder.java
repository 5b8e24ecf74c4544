package io.tallow.sql.catalog;

import io.tallow.model.Column;
import io.tallow.model.Declaration;
import io.tallow.sql.syntax.Syntax;
import org.jspecify.annotations.Nullable;

/** Works out what the expression after DEFAULT means for a column. */
public interface DefaultBinder {
  /** Gives null if the expression is NULL, and throws if it cannot be honoured. */
  Declaration.@Nullable Default bind(Syntax expression, Column column);

  /** What {@code now()} gives for the column in this statement, as a constant. */
  Declaration.Default present(Column column);
}

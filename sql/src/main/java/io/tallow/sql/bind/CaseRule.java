package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.NamesUsed;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settles a name that has two readings: the nearest place has it in another case, and a place
 * further away has it exactly. Statements follow {@link #CURRENT}. The other rules keep the meaning
 * of views that earlier releases stored without resolving their names.
 */
enum CaseRule {
  /** The exact name wins within one SELECT. Between two queries the name is refused. */
  CURRENT,
  /** As {@link #OF_0_4}, but a heading does not count as a use of the subquery's column. */
  OF_0_4_WITHOUT_HEADINGS,
  /** An outer query's column wins if the view has the inner name in quotes anywhere. */
  OF_0_4,
  /** The nearest name wins. */
  OF_0_3;

  /** {@link OlderViews#ruleOf} chooses among these, and prefers the first where they agree. */
  static final List<CaseRule> OF_OLDER_VIEWS = List.of(OF_0_4, OF_0_4_WITHOUT_HEADINGS, OF_0_3);

  boolean prefersExactName() {
    return this != OF_0_3;
  }

  /** Whether a name means an outer query's column, though the subquery has one called inner. */
  boolean takesOuterColumn(Name name, String inner, @Nullable Query view) {
    Name quoted = new Name(inner, true);
    return switch (this) {
      case CURRENT ->
          throw new TallowException(
              ErrorCode.AMBIGUOUS_COLUMN,
              "column reference %s could mean \"%s\" or an outer query's column; qualify it"
                  .formatted(name, inner));
      case OF_0_4_WITHOUT_HEADINGS ->
          NamesUsed.has(
              view, part -> part instanceof Syntax.ColumnName used && used.column().equals(quoted));
      case OF_0_4 -> NamesUsed.has(view, quoted::equals);
      case OF_0_3 -> false;
    };
  }

  /** Whether GROUP BY means the output with exactly this name, and not an input in another case. */
  boolean groupsByOutput(Name name, List<Body.Item> items) {
    return this == CURRENT
        || (prefersExactName()
            && !NamesUsed.has(items.stream().map(Body.Item::value).toList(), name::equals));
  }
}

package io.tallow.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Conditions that every wanted row of a listing meets. Whoever makes the listing may leave other
 * rows out, but need not, so the reader still applies its own conditions.
 */
public record ListingFilter(List<Term> terms) {
  public static final ListingFilter ALL = new ListingFilter(List.of());

  /**
   * The column is not null, and has one of the values.
   *
   * @param values texts, or whole numbers in their shortest form
   * @param negated whether it has none of them instead
   */
  public record Term(String column, List<String> values, boolean negated) {}

  public boolean admits(String column, @Nullable String value) {
    for (Term term : terms) {
      if (term.column.equals(column)
          && (value == null || term.values.contains(value) == term.negated)) {
        return false;
      }
    }
    return true;
  }

  /** All the values that the column may have, or null if they are not listed. */
  public @Nullable List<String> valuesOf(String column) {
    return terms.stream()
        .filter(term -> term.column.equals(column) && !term.negated)
        .map(Term::values)
        .findFirst()
        .orElse(null);
  }
}

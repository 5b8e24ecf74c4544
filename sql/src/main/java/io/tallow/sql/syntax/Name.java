package io.tallow.sql.syntax;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An identifier.
 *
 * @param text already in lower case unless it was quoted
 */
public record Name(String text, boolean quoted) {
  /**
   * The candidates with exactly this name; failing that, if unquoted, those that differ in case.
   */
  public <T> List<T> matches(Collection<T> candidates, Function<T, String> nameOf) {
    List<T> exact = new ArrayList<>(1);
    List<T> similar = new ArrayList<>(1);
    for (T candidate : candidates) {
      String name = nameOf.apply(candidate);
      if (name.equals(text)) {
        exact.add(candidate);
      } else if (!quoted && name.equalsIgnoreCase(text)) {
        similar.add(candidate);
      }
    }
    return exact.isEmpty() ? similar : exact;
  }

  /** The one match, or null if there is none or several. */
  public <T> @Nullable T find(Collection<T> candidates, Function<T, String> nameOf) {
    List<T> found = matches(candidates, nameOf);
    return found.size() == 1 ? found.getFirst() : null;
  }

  @Override
  public String toString() {
    return '"' + text + '"';
  }
}

package io.tallow.sql.catalog;

import io.tallow.sql.syntax.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A table's names while a statement changes thousands of them, so that no step reads them all. */
final class ColumnNames {
  private final Map<String, List<String>> byAnyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  @Nullable String find(Name written) {
    return written.find(spellingsOf(written.text()), name -> name);
  }

  void add(String name) {
    spellingsOf(name).add(name);
  }

  void remove(String name) {
    spellingsOf(name).remove(name);
  }

  private List<String> spellingsOf(String name) {
    return byAnyCase.computeIfAbsent(name, _ -> new ArrayList<>(1));
  }
}

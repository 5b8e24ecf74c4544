package io.tallow.model;

import io.tallow.model.version.Since;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stored query. It is bound afresh at each use, but against its sources as they were named when
 * it was made, so that it follows renames and never sees a column that was added later.
 *
 * @param query the text, in which a name that matched in another case has its exact spelling
 * @param zone the time zone in which its literals were written
 * @param typesAsDeclared false for a view from before cluster version 5. There a whole constant
 *     that is not negative counts as unsigned beside an unsigned value, as it does on a gateway of
 *     0.4.0.
 * @param materialized whether it reads the {@link Rollup} of its name in its one source
 */
public record View(
    String query,
    String zone,
    List<Output> outputs,
    List<Source> sources,
    @Since(5) boolean typesAsDeclared,
    @Since(5) boolean materialized) {
  /** A view as it is stored before cluster version 5. */
  public View(String query, String zone, List<Output> outputs, List<Source> sources) {
    this(query, zone, outputs, sources, false);
  }

  public View(
      String query,
      String zone,
      List<Output> outputs,
      List<Source> sources,
      boolean typesAsDeclared) {
    this(query, zone, outputs, sources, typesAsDeclared, false);
  }

  /** A column of the view, with its type's name in SQL. Its id is its position. */
  public record Output(String name, String type) {}

  /**
   * A table or view that the query reads, in the same database.
   *
   * @param writtenAs its name in the query
   * @param table its name now
   */
  public record Source(String writtenAs, String table, List<Input> columns) {}

  /** A column that a source had. Only one that the query does not use may be dropped. */
  public record Input(int id, String name, boolean used) {}

  /** The columns that a table or a view offers now. */
  public static List<Input> inputsOf(TableSchema table, IntPredicate used) {
    View view = table.view();
    return view == null
        ? table.visibleColumns().stream()
            .map(column -> new Input(column.id(), column.name(), used.test(column.id())))
            .toList()
        : IntStream.range(0, view.outputs.size())
            .mapToObj(id -> new Input(id, view.outputs.get(id).name(), used.test(id)))
            .toList();
  }

  /** The source that the query names so, if there is one. */
  public @Nullable Source source(String writtenAs) {
    return sources.stream()
        .filter(each -> each.writtenAs().equals(writtenAs))
        .findAny()
        .orElse(null);
  }

  public boolean reads(String table) {
    return sources.stream().anyMatch(source -> source.table().equals(table));
  }

  public boolean uses(String table, int columnId) {
    return sources.stream()
        .filter(source -> source.table().equals(table))
        .flatMap(source -> source.columns().stream())
        .anyMatch(column -> column.used() && column.id() == columnId);
  }

  public View afterRename(String table, String newName) {
    List<Source> renamed =
        sources.stream()
            .map(old ->
                old.table().equals(table)
                    ? new Source(old.writtenAs(), newName, old.columns())
                    : old)
            .toList();
    return withSources(renamed);
  }

  public View withSources(List<Source> others) {
    return new View(query, zone, outputs, others, typesAsDeclared, materialized);
  }
}

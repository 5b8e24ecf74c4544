package io.tallow.sql.modify;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.Declaration;
import io.tallow.model.FieldDefault;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.bind.GivenRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * The columns of the completed rows that were given with the same columns. Those in which the rows
 * can differ come first. The rest have defaults that all rows of a statement share, so that a row
 * takes no memory for them.
 */
final class RowLayout {
  private final List<Column> given;
  private final List<Column> columns = new ArrayList<>();
  private final Map<Integer, Integer> positionsById = new HashMap<>();
  private final List<FieldDefault> fieldsOfEachRow = new ArrayList<>();
  private final List<FieldDefault> sharedFields = new ArrayList<>();
  private final BitSet givenDefaults = new BitSet();
  private List<Constant> shared = List.of();
  private long sharedAt;

  RowLayout(List<Column> given, List<Column> generatedKey, List<FieldDefault> fields) {
    this.given = given;
    given.forEach(this::add);
    generatedKey.forEach(this::add);
    for (FieldDefault each : fields) {
      Column field = each.field();
      if (givenPositionOf(field) >= 0
          || isRandom(field)
          || field.declaration().hasDefault(Declaration.Default.Kind.SERIAL)) {
        fieldsOfEachRow.add(each);
        if (each.defaults() != null) {
          add(each.defaults());
        }
      }
    }
    for (FieldDefault each : fields) {
      if (each.defaults() != null && add(each.defaults())) {
        sharedFields.add(each);
      } else if (each.defaults() != null && givenPositionOf(each.defaults()) >= 0) {
        givenDefaults.set(givenPositionOf(each.defaults()));
      }
    }
  }

  static boolean isRandom(Column column) {
    return column.declaration().hasDefault(Declaration.Default.Kind.RANDOM_UUID);
  }

  private boolean add(Column column) {
    return positionsById.putIfAbsent(column.id(), columns.size()) == null && columns.add(column);
  }

  boolean isFor(List<Column> others) {
    return given.equals(others);
  }

  List<Column> columns() {
    return columns;
  }

  /** The fields that were given, or whose default differs from row to row. */
  List<FieldDefault> fieldsOfEachRow() {
    return fieldsOfEachRow;
  }

  /** Where the given columns hold defaults, as those of a row that is already complete do. */
  BitSet givenDefaults() {
    return givenDefaults;
  }

  /** Gives -1 for a column that was not given. */
  int givenPositionOf(Column column) {
    int position = positionsById.getOrDefault(column.id(), -1);
    return position < given.size() ? position : -1;
  }

  /** As {@link GivenRow#value}, without a search. */
  Constant valueIn(GivenRow row, Column column) {
    int position = givenPositionOf(column);
    return position < 0 ? Constant.nullOf(ValueType.of(column)) : row.values().apply(position);
  }

  /** The row's given values and the shared defaults, with NULLs between them. */
  Values begin(GivenRow row, Function<Column, Constant> defaultOf) {
    if (shared.size() != sharedFields.size() || sharedAt != row.targets().now()) {
      sharedAt = row.targets().now();
      shared =
          sharedFields.stream()
              .map(each ->
                  each.isStored()
                      ? defaultOf.apply(each.field())
                      : Constant.nullOf(ValueType.of(requireNonNull(each.defaults()))))
              .toList();
    }
    List<Constant> own = new ArrayList<>(columns.size() - shared.size());
    for (int i = 0; i < columns.size() - shared.size(); i++) {
      own.add(
          i < given.size() ? row.values().apply(i) : Constant.nullOf(ValueType.of(columns.get(i))));
    }
    return new Values(positionsById, own, shared);
  }

  record Values(Map<Integer, Integer> positionsById, List<Constant> own, List<Constant> shared)
      implements IntFunction<Constant> {
    void set(Column column, Constant value) {
      own.set(requireNonNull(positionsById.get(column.id())), value);
    }

    @Override
    public Constant apply(int position) {
      return position < own.size() ? own.get(position) : shared.get(position - own.size());
    }
  }
}

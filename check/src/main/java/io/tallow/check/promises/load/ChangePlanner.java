package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Shape;
import io.tallow.check.promises.history.Shape.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws a table's next schema change. Nearly all would fail if they ran a second time. */
final class ChangePlanner {
  record Plan(String statement, boolean valid, Shape after) {}

  // Dropped and added again under the same name, after which it must start empty.
  private static final String RETURNING = "again";

  private final String baseName;
  private int lastIdentity;

  ChangePlanner(String baseName) {
    this.baseName = baseName;
  }

  Plan next(Shape shape, RandomGenerator random) {
    if (shape.name().isEmpty()) {
      return create(shape);
    }
    String alter = "ALTER TABLE " + shape.name();
    return switch (random.nextInt(16)) {
      case 0, 1, 2, 3 -> swapPair(shape, alter);
      case 4, 5, 6 -> toggleReturning(shape, alter);
      case 7, 8 -> renameColumn(shape, alter);
      case 9, 10 ->
          new Plan(
              "TRUNCATE " + shape.name(),
              true,
              new Shape(shape.name(), shape.incarnation() + 1, shape.columns()));
      case 11 ->
          new Plan(
              "DROP TABLE " + shape.name(), true, new Shape("", shape.incarnation(), List.of()));
      case 12, 13 -> renameTable(shape, alter);
      case 14 -> new Plan(alter + " SET (ttl = '" + random.nextInt(2, 30) + " days')", true, shape);
      default -> new Plan(alter + " ADD COLUMN half BIGINT, DROP COLUMN absent", false, shape);
    };
  }

  private Plan create(Shape shape) {
    List<Column> columns = List.of(column("kept"), numbered("left"), numbered("right"));
    var statement = new StringBuilder("CREATE TABLE " + baseName + " (time TIMESTAMP, farm TEXT");
    columns.forEach(column -> statement.append(", ").append(column.name()).append(" BIGINT"));
    statement.append(", PRIMARY KEY (farm, time)) WITH (regions = 4)");
    return new Plan(
        statement.toString(), true, new Shape(baseName, shape.incarnation() + 1, columns));
  }

  private Plan swapPair(Shape shape, String alter) {
    List<Column> old = pair(shape);
    List<Column> added = List.of(numbered("left"), numbered("right"));
    String statement =
        "%s ADD COLUMN %s BIGINT, DROP COLUMN %s, ADD COLUMN %s BIGINT, DROP COLUMN %s"
            .formatted(
                alter,
                added.get(0).name(),
                old.get(0).name(),
                added.get(1).name(),
                old.get(1).name());
    Stream<Column> kept = shape.columns().stream().filter(column -> !old.contains(column));
    return altered(statement, shape, Stream.concat(kept, added.stream()).toList());
  }

  private Plan toggleReturning(Shape shape, String alter) {
    var columns = new ArrayList<>(shape.columns());
    if (columns.removeIf(column -> column.name().equals(RETURNING))) {
      return altered(alter + " DROP COLUMN " + RETURNING, shape, columns);
    }
    columns.add(column(RETURNING));
    return altered(alter + " ADD COLUMN " + RETURNING + " BIGINT", shape, columns);
  }

  private Plan renameColumn(Shape shape, String alter) {
    Column old = pair(shape).getFirst();
    var renamed = new Column("left_" + ++lastIdentity, old.identity());
    return altered(
        alter + " RENAME COLUMN " + old.name() + " TO " + renamed.name(),
        shape,
        shape.columns().stream().map(column -> column.equals(old) ? renamed : column).toList());
  }

  private Plan renameTable(Shape shape, String alter) {
    String name = shape.name().equals(baseName) ? baseName + "_renamed" : baseName;
    return new Plan(
        alter + " RENAME TO " + name, true, new Shape(name, shape.incarnation(), shape.columns()));
  }

  private static Plan altered(String statement, Shape shape, List<Column> columns) {
    return new Plan(
        statement, true, new Shape(shape.name(), shape.incarnation(), List.copyOf(columns)));
  }

  private static List<Column> pair(Shape shape) {
    return shape.columns().stream().filter(column -> column.name().contains("_")).toList();
  }

  private Column column(String name) {
    return new Column(name, ++lastIdentity);
  }

  private Column numbered(String prefix) {
    return column(prefix + "_" + (lastIdentity + 1));
  }
}

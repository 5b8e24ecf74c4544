package io.tallow.model;

import static io.tallow.model.Reliance.BEGUN_READ;
import static io.tallow.model.Reliance.PLAN;
import static io.tallow.model.Reliance.ROWS;
import static io.tallow.model.Reliance.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.TableChange.Kind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableChangeTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME),
          new Column(1, "power", ColumnType.DOUBLE, ColumnRole.FIELD),
          new Column(2, "wind", ColumnType.DOUBLE, ColumnRole.FIELD));
  private static final TableSchema FIRST =
      new TableSchema(7, 1, "fleet", 1, 1, COLUMNS, TableSchema.NO_TAG, 3, 100, Long.MIN_VALUE);
  private static final ColumnUse OF_POWER = ColumnUse.ofNames(List.of("time", "power"));

  @Test
  void eachKindOfChangeEndsOnlyTheWorkThatReliesOnIt() {
    assertThat(holding(adding(FIRST, "yaw", ColumnRole.FIELD), null))
        .containsExactly(WRITE, BEGUN_READ, ROWS);
    assertThat(holding(adding(FIRST, "farm", ColumnRole.TAG), OF_POWER))
        .containsExactly(WRITE, BEGUN_READ, ROWS);
    assertThat(holding(FIRST.after(Kind.VIEWS), OF_POWER)).containsExactly(WRITE, BEGUN_READ, ROWS);
    assertThat(holding(FIRST.after(Kind.LIMITS), OF_POWER)).containsExactly(PLAN, BEGUN_READ, ROWS);
    assertThat(holding(dropping(FIRST, "power"), OF_POWER)).containsExactly(ROWS);
    assertThat(holding(FIRST.withExpiry(50, 0).succeeding(FIRST), OF_POWER)).containsExactly(ROWS);
    assertThat(holding(FIRST.withExpiry(0, 0).succeeding(FIRST), OF_POWER)).isEmpty();
    assertThat(holding(FIRST.after(Kind.ROWS_REPLACED), OF_POWER)).isEmpty();
  }

  @Test
  void changesToOtherFieldsSpareARequest() {
    TableSchema later = dropping(adding(FIRST, "yaw", ColumnRole.FIELD), "wind");

    assertThat(holding(later, OF_POWER)).containsExactly(Reliance.values());
    assertThat(holding(later, null)).containsExactly(ROWS);
    assertThat(holding(adding(later, "Power", ColumnRole.FIELD), OF_POWER)).doesNotContain(PLAN);
  }

  @Test
  void aTruncationCountsHoweverManyChangesFollow() {
    TableSchema table = FIRST.after(Kind.ROWS_REPLACED);
    for (int i = 0; i < 20; i++) {
      table = dropping(adding(table.after(Kind.LIMITS), "yaw", ColumnRole.FIELD), "yaw");

      assertThat(holding(table, OF_POWER)).isEmpty();
      assertThat(table.since(ROWS)).isEqualTo(2);
      assertThat(table.changes()).hasSizeLessThan(10);
    }
  }

  private static List<Reliance> holding(TableSchema table, ColumnUse use) {
    return Stream.of(Reliance.values()).filter(work -> table.holds(FIRST, work, use)).toList();
  }

  private static TableSchema adding(TableSchema table, String name, ColumnRole role) {
    var column = new Column(2 + (int) table.version(), name, ColumnType.TEXT, role);
    return table
        .withColumns(Stream.concat(table.columns().stream(), Stream.of(column)).toList())
        .succeeding(table);
  }

  private static TableSchema dropping(TableSchema table, String name) {
    return table
        .withColumns(table.columns().stream().filter(c -> !c.name().equals(name)).toList())
        .succeeding(table);
  }
}

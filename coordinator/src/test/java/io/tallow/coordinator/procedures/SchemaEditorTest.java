package io.tallow.coordinator.procedures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.AlterAction;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Expiry;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.SchemaEditor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaEditorTest {
  private static final TableSchema TABLE =
      SchemaEditor.create(
          7,
          1,
          new SchemaChange.CreateTable(
              "d",
              "t",
              List.of(
                  new ColumnDefinition("time", ColumnType.TIMESTAMP, ColumnRole.TIME),
                  new ColumnDefinition("farm", ColumnType.TEXT, ColumnRole.TAG),
                  field("power")),
              "farm",
              1,
              100,
              false));

  private static ColumnDefinition field(String name) {
    return new ColumnDefinition(name, ColumnType.DOUBLE, ColumnRole.FIELD);
  }

  private static TableSchema alter(TableSchema old, List<AlterAction> actions, long now) {
    return SchemaEditor.successor(
        old,
        SchemaEditor.edit(old, actions),
        new TtlChange(Expiry.at(now, Duration.ZERO), now, List::of),
        Set.of());
  }

  private static TableSchema alter(AlterAction... actions) {
    return alter(TABLE, List.of(actions), 1000);
  }

  @Test
  void aColumnMadeAgainUnderItsOldNameIsANewColumn() {
    TableSchema altered =
        alter(
            new AlterAction.DropColumn("power", false),
            new AlterAction.AddColumn(field("power"), false));

    assertThat(altered.column("power").id()).isGreaterThan(TABLE.column("power").id());
    assertThat(altered.additiveSince()).isEqualTo(2);
  }

  @Test
  void raisingTheTtlDoesNotBringExpiredRowsBack() {
    assertThat(alter(new AlterAction.SetTtl(0)).oldestLiveTime(1000)).isEqualTo(900);
  }

  @Test
  void refusesWhatWouldBreakTheKeyOrPassALimit() {
    assertThatThrownBy(() -> alter(new AlterAction.DropColumn("farm", false)))
        .hasMessageContaining("primary key");
    var secondTime = new ColumnDefinition("at", ColumnType.TIMESTAMP, ColumnRole.TIME);
    assertThatThrownBy(() -> alter(new AlterAction.AddColumn(secondTime, false)))
        .hasMessageContaining("only one timestamp");
    AlterAction[] tooMany =
        IntStream.range(0, TableSchema.MOST_COLUMNS)
            .mapToObj(i -> new AlterAction.AddColumn(field("f" + i), false))
            .toArray(AlterAction[]::new);
    assertThatThrownBy(() -> alter(tooMany)).hasMessageContaining("too many columns");
  }

  /** The model is a map from name to id. A statement applies whole or is refused whole. */
  @Test
  void randomStatementsAgreeWithAModel() {
    SplittableRandom random = new SplittableRandom(24);
    TableSchema table = TABLE;
    for (int i = 0; i < 5000; i++) {
      Map<String, Integer> model = idsOf(table);
      int nextId = table.nextColumnId();
      boolean valid = true;
      List<AlterAction> actions = new ArrayList<>();
      for (int n = random.nextInt(1, 4); n > 0; n--) {
        String name = "c" + random.nextInt(5);
        String other = "c" + random.nextInt(5);
        boolean lenient = random.nextBoolean();
        boolean exists = model.containsKey(name);
        switch (random.nextInt(3)) {
          case 0 -> {
            actions.add(new AlterAction.AddColumn(field(name), lenient));
            valid &= lenient || !exists;
            model.putIfAbsent(name, nextId);
            nextId += exists ? 0 : 1;
          }
          case 1 -> {
            actions.add(new AlterAction.DropColumn(name, lenient));
            valid &= lenient || exists;
            model.remove(name);
          }
          default -> {
            actions.add(new AlterAction.RenameColumn(name, other));
            valid &= exists && !model.containsKey(other);
            model.put(other, model.remove(name));
          }
        }
      }
      TableSchema old = table;
      if (!valid) {
        assertThatThrownBy(() -> alter(old, actions, 0)).isInstanceOf(TallowException.class);
        continue;
      }
      table = alter(old, actions, 0);
      assertThat(idsOf(table)).isEqualTo(model);
      assertThat(table.version()).isEqualTo(old.version() + (model.equals(idsOf(old)) ? 0 : 1));
      if (table.additiveSince() == old.additiveSince()) {
        assertThat(table.columns()).containsAll(old.columns());
      }
    }
  }

  private static Map<String, Integer> idsOf(TableSchema table) {
    Map<String, Integer> ids = new HashMap<>();
    table.columns().forEach(column -> ids.put(column.name(), column.id()));
    return ids;
  }
}

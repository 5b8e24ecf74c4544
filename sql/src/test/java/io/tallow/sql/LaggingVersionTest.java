package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.SchemaChange;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway that has yet to hear that cluster version 5 is on. */
class LaggingVersionTest {
  private final MemoryBackend backend = new MemoryBackend();
  private final Session session = new Session(backend, "north");
  private final SqlEngine engine = new SqlEngine(SqlLimits.DEFAULT);

  @Test
  void storesNoRowWhoseMeaningDependsOnTheVersionWithoutAskingTheLeader() {
    var columns =
        List.of(
            new ColumnDefinition("k", ColumnType.TEXT, ColumnRole.TAG),
            new ColumnDefinition("n", ColumnType.BIGINT, ColumnRole.FIELD));
    backend.current =
        SchemaEditor.create(
            7, 1, new SchemaChange.CreateTable("north", "assets", columns, "k", 0, 0, false));
    backend.mirrored = backend.current;
    backend.version = 4;
    backend.coordinatorsAway = true;

    run("INSERT INTO assets VALUES ('a', 1)");
    assertThatThrownBy(() -> run("INSERT INTO assets VALUES ('a', NULL)"))
        .hasMessageContaining("no leader");
    run("BEGIN");
    assertThatThrownBy(() -> run("INSERT INTO assets VALUES ('b', 1)"))
        .hasMessageContaining("no leader");
    assertThat(backend.writtenVersions).hasSize(1);
  }

  private void run(String statement) {
    engine.execute(session, statement, null).join();
  }
}

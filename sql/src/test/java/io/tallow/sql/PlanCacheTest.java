package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.ColumnUse;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Settings;
import io.tallow.sql.api.SqlLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An engine that has seen other statements does exactly what a new one would. */
class PlanCacheTest {
  private static final List<String> OUTLINES =
      List.of(
          "SELECT * FROM \"Fleet\" %s",
          "SELECT time, power FROM fleet f %s ORDER BY time DESC, 2 LIMIT 3",
          "SELECT pitch FROM fleet %s",
          "SELECT b FROM fleet f (a, b, c, d, e, g) %s",
          "SELECT farm, date_bin('5 minutes', time), avg(power) FROM fleet %s GROUP BY 1, 2",
          "SELECT farm, count(*) FROM fleet %s GROUP BY 1 HAVING farm <> 'b'",
          "SELECT median(power), count(DISTINCT turbine) FROM fleet %s",
          "SELECT DISTINCT ON (turbine) turbine, power FROM fleet %s ORDER BY 1, time DESC",
          "SELECT DISTINCT count(*) FROM fleet %s GROUP BY turbine",
          "SELECT lag(power) OVER (PARTITION BY turbine ORDER BY time) FROM fleet %s",
          "SELECT time_bucket_gapfill('1 minute', time), count(*) FROM fleet %s GROUP BY 1",
          "SELECT date_trunc('day', time)::text FROM fleet %s",
          "SELECT now() - time FROM fleet %s",
          "SELECT time > 'today' FROM fleet %s",
          "SELECT current_database(), user, current_setting('timezone') FROM north.fleet %s",
          "SELECT $1 FROM fleet %s",
          "SELECT power FROM fleet %s LIMIT $1",
          "SELECT (SELECT count(*) FROM fleet %s) FROM fleet WHERE farm = 'a'",
          "(SELECT power FROM fleet %s) ORDER BY 1",
          "SELECT count(*) FROM v %s");

  private static final List<String> CONDITIONS =
      List.of(
          "",
          "WHERE farm = 'a'",
          "WHERE farm = 'b' AND turbine IN ('t0', 't1')",
          "WHERE farm = 1",
          "WHERE farm = $1",
          "WHERE farm = NULL",
          "WHERE false",
          "WHERE power > 2",
          "WHERE power > '2.5'",
          "WHERE pitch IS NULL",
          "WHERE farm IN (SELECT max(farm) FROM fleet WHERE power < 4)",
          "WHERE time >= '2024-07-01 11:55' AND time < '2024-07-01 12:00'",
          "WHERE time >= 'soon'",
          "WHERE time > now() - INTERVAL '4 minutes' AND time <= now()");

  private final MemoryBackend backend = new MemoryBackend();
  private final SqlEngine engine = new SqlEngine(SqlLimits.DEFAULT);
  private Session session = new Session(backend, "north");
  private List<Argument> arguments = List.of(new Argument(null, "1"));

  @BeforeEach
  void addRows() {
    for (int minute = 0; minute < 10; minute++) {
      backend.add(minute, minute % 2 == 0 ? "a" : "b", "t" + minute % 3, 1.0 * minute);
    }
  }

  @Test
  void statementsAgreeWithANewEngineWhateverHasChanged() {
    Random random = new Random(1);
    for (int round = 0; round < 400; round++) {
      String outline = OUTLINES.get(round % OUTLINES.size());
      for (int i = 0; i < 8; i++) {
        String sql = outline.formatted(CONDITIONS.get(random.nextInt(CONDITIONS.size())));
        assertThat(outcome(engine, sql))
            .as(sql)
            .isEqualTo(outcome(new SqlEngine(SqlLimits.DEFAULT), sql));
        change(random);
      }
    }
  }

  private void change(Random random) {
    long version = backend.current.version() + 1;
    switch (random.nextInt(12)) {
      case 0 -> setFifthColumn("pitch", random.nextBoolean() ? ColumnType.DOUBLE : ColumnType.TEXT);
      case 1 -> setFifthColumn(random.nextBoolean() ? "power" : "yaw", ColumnType.DOUBLE);
      case 2 -> redefine(random.nextInt(4) == 0 ? "old" : "Fleet", MemoryBackend.COLUMNS);
      case 3 -> {
        String text = "SELECT * FROM fleet WHERE power > " + random.nextInt(9);
        var source =
            new View.Source("\"fleet\"", "Fleet", View.inputsOf(backend.current, _ -> true));
        backend.view =
            TableSchema.ofView(
                8, 1, "v", version, new View(text, "UTC", List.of(), List.of(source)));
        backend.mirroredView = backend.view;
      }
      case 4, 10 -> session.settings().set("timezone", "" + random.nextInt(-12, 13));
      case 5 -> {
        session = new Session(backend, random.nextInt(4) == 0 ? "south" : "north");
        session.settings().setAtConnection(Settings.USER, "user" + random.nextInt(2));
      }
      case 6, 7 -> arguments = List.of(new Argument(null, "" + random.nextInt(3)));
      case 8, 9 -> backend.now += random.nextInt(-1, 2) * 86_400_000_000_000L;
      default -> {}
    }
    backend.mirrored = backend.current;
  }

  private void setFifthColumn(String name, ColumnType type) {
    List<Column> columns = new ArrayList<>(MemoryBackend.COLUMNS);
    columns.add(new Column(5, name, type, ColumnRole.FIELD));
    redefine("Fleet", columns);
  }

  private void redefine(String name, List<Column> columns) {
    TableSchema old = backend.current;
    backend.current =
        name.equals(old.name()) && columns.equals(old.columns())
            ? old.after(TableChange.Kind.ROWS_REPLACED)
            : MemoryBackend.schema(name, 0, 0, columns).succeeding(old);
  }

  /** The rows or the error, and all that was asked of regions. */
  private List<Object> outcome(SqlEngine runner, String sql) {
    backend.scans.clear();
    backend.uses.clear();
    Object answer;
    try {
      var statement = SqlEngine.only(runner.parse(session, sql).join());
      Result result = runner.execute(session, statement, arguments).join();
      answer = List.of(result.columns(), Client.rows(result));
    } catch (CompletionException failure) {
      answer = ((TallowException) TallowException.unwrap(failure)).code();
    }
    return List.of(
        answer,
        List.copyOf(backend.scans),
        backend.uses.stream().map(PlanCacheTest::namesOf).toList());
  }

  private static Object namesOf(ColumnUse use) {
    return use == null ? "all" : Arrays.stream(use.names()).distinct().boxed().toList();
  }

  private ScanPlan.Output outputOf(String condition) {
    outcome(engine, "SELECT max(power) FROM fleet WHERE " + condition + " GROUP BY turbine");
    return backend.scans.getLast().output();
  }

  @Test
  void aPlanServesOtherConditionsAndOutlivesChangesToOtherFields() {
    ScanPlan.Output first = outputOf("farm = 'a'");
    assertThat(outputOf("farm IN ('b', 'c') AND time > now()")).isSameAs(first);
    setFifthColumn("pitch", ColumnType.DOUBLE);
    assertThat(outputOf("pitch > 0")).isSameAs(first);
    setFifthColumn("power", ColumnType.DOUBLE);
    assertThat(outputOf("farm = 'a'")).isNotEqualTo(first);
  }

  @Test
  void aKeptPlanGivesNoAccessAndOutlivesNoDatabase() {
    String sql = "SELECT power FROM north.fleet WHERE farm = 'a'";
    assertThat(outcome(engine, sql).getFirst()).isInstanceOf(List.class);
    backend.granted = Backend.Access.WRITE;
    assertThat(outcome(engine, sql).getFirst()).isEqualTo(ErrorCode.FORBIDDEN);
    backend.granted = Backend.Access.OWN;
    backend.databases.set(0, new Database(2, "south", Database.Options.DEFAULT));
    assertThat(outcome(engine, sql).getFirst()).isEqualTo(ErrorCode.UNKNOWN_DATABASE);
  }

  @Test
  void oldPlansGiveWayToNewOnes() {
    ScanPlan.Output first = outputOf("farm = 'a'");
    for (int i = 0; i < 200; i++) {
      outcome(engine, "SELECT repeat('x', 20000) || farm, " + i + " FROM fleet WHERE false");
    }
    assertThat(outputOf("farm = 'a'")).isEqualTo(first).isNotSameAs(first);
  }
}

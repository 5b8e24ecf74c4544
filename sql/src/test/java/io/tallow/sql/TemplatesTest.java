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
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Settings;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.parse.Parser;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A statement that is planned from a template does exactly what it would do without one. */
class TemplatesTest {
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
          "SELECT count(*) FROM v %s",
          "SELECT power + {n}, '{t}' FROM fleet %s ORDER BY 1 LIMIT {n}",
          "SELECT turbine, integral(power, time, '1 minute', 'locf') FROM fleet %s GROUP BY 1",
          "SELECT sum(p) FROM (SELECT turbine, avg(power) p FROM fleet %s GROUP BY 1) t WHERE p > {n} AND turbine <> '{t}'",
          "SELECT power FROM (SELECT *, row_number() OVER (PARTITION BY farm ORDER BY time) n FROM fleet %s) t WHERE n = {n}",
          "WITH w AS (SELECT farm, power FROM fleet %s) SELECT count(*) FROM w JOIN w x USING (farm) WHERE w.power < x.power + {n}",
          "SELECT farm, (SELECT count(*) FROM fleet x WHERE x.farm = f.farm || '{t}') FROM fleet f %s GROUP BY 1",
          "SELECT power FROM fleet %s UNION ALL SELECT power FROM north.fleet WHERE farm = '{t}'",
          "SELECT farm, count(*) FROM fleet %s GROUP BY ROLLUP (farm)");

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
          "WHERE farm = '{t}' AND power > {n}",
          "WHERE farm IN ('{t}', '{t}') AND power >= -{n}",
          "WHERE '{t}' = 'a' OR farm = ANY(ARRAY['{t}', '{t}'])",
          "WHERE farm = E'{t}' /* it's {n} */ AND turbine <> '{t}' -- '{t}'\n",
          "WHERE farm = '{t}'\n'{t}' OR farm = $$'{t}'$$ OR power > {n}e-1",
          "WHERE {n} BETWEEN power AND (SELECT max(power) / 2 FROM fleet WHERE farm <> '{t}')",
          "WHERE time BETWEEN '{time}' AND TIMESTAMPTZ '{time}'",
          "WHERE time > now() - INTERVAL '{n} minutes' AND time < '{time}' AND user = 'user{n}'",
          "WHERE power > $1 AND energy > {n} * $1",
          "WHERE time > now() - INTERVAL '4 minutes' AND time <= now()");

  private static final Map<String, List<String>> LITERALS =
      Map.of(
          "n", List.of("1", "1", "0", "2", "7", "2.5", "4000000000"),
          "t", List.of("a", "a", "b", "t1", "", "o''clock", "*/", "\n"),
          "time", List.of("2024-07-01 11:55", "2024-07-01 11:58Z", "now", "tomorrow", "soon"));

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
  void statementsAgreeWithFreshPlansWhateverHasChanged() {
    Random random = new Random(1);
    int unparsed = 0;
    for (String outline : OUTLINES) {
      for (String condition : CONDITIONS.stream().filter(_ -> random.nextBoolean()).toList()) {
        for (int i = 0; i < 5; i++) {
          String sql = withLiterals(outline.formatted(condition), random);
          var afresh = outcome(() -> new Parser(SqlLimits.DEFAULT).parse(sql));
          unparsed += isUnparsed(sql) ? 1 : 0;
          assertThat(outcome(sql)).as(sql).isEqualTo(afresh);
          change(random);
        }
      }
    }
    assertThat(unparsed).isGreaterThan(OUTLINES.size() * CONDITIONS.size() / 2);
  }

  private static String withLiterals(String sql, Random random) {
    return Pattern.compile("\\{(\\w+)}")
        .matcher(sql)
        .replaceAll(hole -> {
          List<String> choices = LITERALS.get(hole.group(1));
          return choices.get(random.nextInt(choices.size()));
        });
  }

  private boolean isUnparsed(String sql) {
    return engine
        .parse(session, sql)
        .handle((all, failure) ->
            failure == null
                && all.getFirst() instanceof Query query
                && query.written() != null
                && query.written().literals() == null)
        .join();
  }

  private void change(Random random) {
    long version = backend.current.version() + 1;
    switch (random.nextInt(24)) {
      case 0 -> setFifthColumn("pitch", random.nextBoolean() ? ColumnType.DOUBLE : ColumnType.TEXT);
      case 1 -> setFifthColumn(random.nextBoolean() ? "power" : "yaw", ColumnType.DOUBLE);
      case 2 -> redefine(random.nextInt(4) == 0 ? "old" : "Fleet", MemoryBackend.COLUMNS);
      case 3 -> {
        String text = "SELECT * FROM fleet WHERE time < now() AND power > " + random.nextInt(9);
        var source =
            new View.Source("\"fleet\"", "Fleet", View.inputsOf(backend.current, _ -> true));
        backend.view =
            TableSchema.ofView(
                8,
                1,
                "v",
                version,
                new View(
                    text,
                    "UTC",
                    backend.current.columns().stream()
                        .map(each -> new View.Output(each.name(), ""))
                        .toList(),
                    List.of(source)));
        backend.mirroredView = backend.view;
      }
      case 4, 10 -> session.settings().set("timezone", "" + random.nextInt(-12, 13));
      case 5 -> {
        session = new Session(backend, random.nextInt(4) == 0 ? "south" : "north");
        session.settings().setAtConnection(Settings.USER, "user" + random.nextInt(2));
      }
      case 6, 7 -> arguments = List.of(new Argument(null, "" + random.nextInt(3)));
      case 8, 9 -> backend.now += random.nextInt(-1, 2) * 86_400_000_000_000L;
      case 11 -> session.setReadsMicroseconds();
      case 12 -> session.setWaitingRows(random.nextBoolean() ? null : session.newTrial(Set.of()));
      case 13 -> arguments = List.of(new Argument(ValueType.BIGINT, "" + random.nextInt(3)));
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
  private List<Object> outcome(String sql) {
    return outcome(() -> engine.parse(session, sql).join());
  }

  private List<Object> outcome(Supplier<List<Statement>> parsed) {
    backend.scans.clear();
    backend.uses.clear();
    Object answer;
    try {
      var statement = SqlEngine.only(parsed.get());
      Result result = engine.execute(session, statement, arguments).join();
      answer = List.of(result.columns(), Client.rows(result));
    } catch (CompletionException | TallowException failure) {
      answer = ((TallowException) TallowException.unwrap(failure)).code();
    }
    return List.of(
        answer,
        // The arrays of a lookup are never equal.
        backend.scans.toString().replaceAll("@\\p{XDigit}+", ""),
        backend.uses.stream().map(TemplatesTest::namesOf).toList());
  }

  private static Object namesOf(ColumnUse use) {
    return use == null ? "all" : Arrays.stream(use.names()).distinct().boxed().toList();
  }

  private ScanPlan.Output outputOf(String condition) {
    outcome("SELECT max(power) FROM fleet WHERE " + condition + " GROUP BY turbine");
    return backend.scans.getLast().output();
  }

  @Test
  void aPlanServesOtherLiteralsAndOutlivesChangesToOtherFields() {
    ScanPlan.Output first = outputOf("farm = 'a'");

    assertThat(outputOf("farm = 'b'")).isSameAs(first);
    setFifthColumn("pitch", ColumnType.DOUBLE);
    assertThat(outputOf("farm = 'c'")).isSameAs(first);
    setFifthColumn("power", ColumnType.DOUBLE);
    assertThat(outputOf("farm = 'a'")).isNotEqualTo(first);
  }

  @Test
  void aKeptPlanGivesNoAccessAndOutlivesNoDatabase() {
    String sql = "SELECT power FROM north.fleet WHERE farm = 'a'";
    assertThat(outcome(sql).getFirst()).isInstanceOf(List.class);
    backend.granted = Backend.Access.WRITE;
    assertThat(outcome(sql).getFirst()).isEqualTo(ErrorCode.FORBIDDEN);
    backend.granted = Backend.Access.OWN;
    backend.databases.set(0, new Database(2, "south", Database.Options.DEFAULT));
    assertThat(outcome(sql).getFirst()).isEqualTo(ErrorCode.UNKNOWN_DATABASE);
  }

  @Test
  void oldPlansGiveWayToNewOnes() {
    ScanPlan.Output first = outputOf("farm = 'a'");
    for (int i = 0; i < 400; i++) {
      outcome("SELECT repeat('x', 20000) || farm AS c" + i + " FROM fleet WHERE false");
    }
    assertThat(outputOf("farm = 'a'")).isEqualTo(first).isNotSameAs(first);
  }
}

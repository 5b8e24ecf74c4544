package io.tallow.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.SimulatedGateway;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.wire.StorageRequest.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriterTest {
  private final SimulatedGateway cluster = new SimulatedGateway();

  @Test
  void storesGoodLinesAndMakesNoColumnForBadOnes() {
    WriteOutcome outcome =
        cluster.write(
            "m v=1.5 1\nm v=\"text\",extra=1 2\nm other=1,w=oops 3\nm time=1 4\nm v=2i 5");

    assertThat(cluster.owner.firstValues()).isEqualTo(Map.of(1L, 1.5, 5L, 2.0));
    assertThat(outcome.refusals().describe())
        .startsWith("3 refused")
        .contains("line 2: column 'v' of table 'm' holds double, not text", "line 3", "line 4");
    assertThat(cluster.coordinator.table("m").columns())
        .extracting(Column::name)
        .containsExactly("time", "v");
  }

  @Test
  void takesAnIntegerAsAFloatOnlyIfItIsExact() {
    WriteOutcome outcome =
        cluster.write(
            """
            m v=-0 0
            m v=9007199254740992i 1
            m v=9007199254740993i 2
            m v=-9223372036854775808i 3
            m v=9223372036854775807i 4
            m v=18446744073709549568u 5
            m v=18446744073709551615u 6
            """);

    assertThat(cluster.owner.firstValues())
        .isEqualTo(Map.of(0L, -0.0, 1L, 0x1p53, 3L, -0x1p63, 5L, 0x1p64 - 2048));
    assertThat(outcome.refusals().count()).isEqualTo(3);
  }

  @Test
  void manyRequestsForOneNewFieldCauseOneChange() {
    var writes =
        IntStream.range(0, 200).mapToObj(i -> cluster.send("north", "m v=1 " + i)).toList();
    writes.forEach(cluster.world::await);

    assertThat(cluster.coordinator.changes).hasSize(1);
    assertThat(cluster.owner.firstValues()).hasSize(200);
  }

  @Test
  void aRefusedChangeCostsOnlyTheLinesThatNeededIt() {
    cluster.write("m v=0 0");
    WriteOutcome outcome = cluster.write("m v=1 1\nm a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1 2");

    assertThat(cluster.owner.firstValues()).containsOnlyKeys(0L, 1L);
    assertThat(outcome.refusals().describe()).contains("line 2", "too many columns");
  }

  @Test
  void aLineWithTooManyColumnsCostsNoOtherItsTable() {
    String wide =
        IntStream.range(0, 5000).mapToObj(n -> "f" + n + "=1").collect(Collectors.joining(","));
    WriteOutcome outcome = cluster.write("m v=1 1\nm " + wide + " 2\nm v=3,w=1 3");

    assertThat(cluster.owner.firstValues()).containsOnlyKeys(1L, 3L);
    assertThat(outcome.refusals().describe()).startsWith("1 refused").contains("4096 columns");
  }

  @Test
  void plansAgainWhenARegionIsAhead() {
    cluster.write("m v=0 0");
    cluster.coordinator.stopFeed();
    addColumn("north", "m", "w");
    cluster.owner.answers.add(Outcome.STALE_SCHEMA);

    assertThat(cluster.write("m v=1 1").regions())
        .singleElement()
        .matches(target -> target.version() == 2);
  }

  @Test
  void aTypeErrorAgainstADroppedTableIsNotReported() {
    cluster.write("m v=1i 0");
    cluster.coordinator.stopFeed();
    cluster.coordinator.drop("m");

    assertThat(cluster.write("m v=1.5 1").refusals().count()).isZero();
  }

  @Test
  void anUnknownNameIsConfirmedBeforeItIsReported() {
    cluster.coordinator.stopFeed();
    cluster.coordinator.addDatabase(
        "fixed", new Database.Options(false, 0, 0, 0, 0, 0, 0, 0, null));
    addColumn("fixed", "m", "v");
    assertThat(cluster.world.await(cluster.send("fixed", "m v=1 1")).refusals().count()).isZero();

    addColumn("fixed", "m", "w");
    WriteOutcome outcome = cluster.world.await(cluster.send("fixed", "m v=1 2\nm w=1 3\nm x=1 4"));
    assertThat(outcome.refusals().describe())
        .startsWith("1 refused")
        .contains("line 3", "auto_create");
    assertThat(cluster.failureOf(cluster.send("absent", "m v=1")).code())
        .isEqualTo(ErrorCode.UNKNOWN_DATABASE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"fresh v=2 2", "m,label=new v=2 2", "m extra=2 2"})
  void aLineThatWaitsForTheCoordinatorsHoldsNoOtherLineBack(String waiting) {
    cluster.write("m v=0 0");
    cluster.coordinatorMachine.pause();

    var write = cluster.send("north", "m v=1 1\n" + waiting + "\nm v=3 3");

    assertThat(cluster.failureOf(write).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.owner.firstValues()).isEqualTo(Map.of(0L, 0.0, 1L, 1.0, 3L, 3.0));
  }

  @Test
  void whatNeedsAnAbsentCoordinatorIsTemporary() {
    cluster.coordinatorMachine.pause();

    assertThat(cluster.failureOf(cluster.send("absent", "m v=1")).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.failureOf(cluster.send("north", "m v=1")).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aRowPastTheTtlIsABadLine() {
    cluster.probe();
    cluster.coordinator.addDatabase(
        "brief", new Database.Options(true, Duration.ofHours(1).toNanos(), 0, 0, 0, 0, 0, 0, null));
    WriteOutcome outcome = cluster.world.await(cluster.send("brief", "m v=1 1\nm v=2"));

    assertThat(outcome.refusals().describe()).contains("line 1", "TTL");
    assertThat(cluster.owner.firstValues().values()).containsExactly(2.0);
  }

  @Test
  void aRowPastTheTtlMakesNoTable() {
    cluster.coordinator.addDatabase(
        "brief", new Database.Options(true, Duration.ofHours(1).toNanos(), 0, 0, 0, 0, 0, 0, null));
    cluster.probe();
    WriteOutcome outcome = cluster.world.await(cluster.send("brief", "m v=1 1"));

    assertThat(outcome.refusals().describe()).contains("line 1", "TTL");
    assertThat(cluster.coordinator.changes).isEmpty();
  }

  @Test
  void aGatewayWhoseClockIsAheadRefusesNoLiveRow() {
    cluster.coordinator.addDatabase(
        "brief", new Database.Options(true, Duration.ofHours(1).toNanos(), 0, 0, 0, 0, 0, 0, null));
    long now = cluster.probe().wallNanos();
    cluster.gatewayMachine.shiftWallClock(Duration.ofDays(365));
    WriteOutcome outcome = cluster.world.await(cluster.send("brief", "m v=1 1\nm v=2 " + now));

    assertThat(outcome.refusals().count()).isEqualTo(1);
    assertThat(cluster.owner.firstValues()).isEqualTo(Map.of(now, 2.0));
  }

  @Test
  void aClockThatNoOtherHasConfirmedRefusesNoRow() {
    cluster.coordinator.addDatabase(
        "brief", new Database.Options(true, Duration.ofHours(1).toNanos(), 0, 0, 0, 0, 0, 0, null));
    long now = cluster.world.wallNanos();
    cluster.gatewayMachine.shiftWallClock(Duration.ofDays(365));
    cluster.world.await(cluster.send("brief", "m v=2 " + now));

    assertThat(cluster.owner.firstValues()).isEqualTo(Map.of(now, 2.0));
  }

  @Test
  void aTenantOverItsRateWaitsAndOthersDoNot() {
    cluster.coordinator.addDatabase(
        "metered", new Database.Options(true, 0, 0, 0, 10, 0, 0, 0, null));
    cluster.world.await(cluster.send("metered", "m v=1\n".repeat(150)));

    assertThat(cluster.failureOf(cluster.send("metered", "m v=1")).code())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(cluster.write("other v=1").samples()).isEqualTo(1);
    cluster.world.runFor(Duration.ofSeconds(6));
    assertThat(cluster.world.await(cluster.send("metered", "m v=1")).samples()).isEqualTo(1);
  }

  @Test
  void atTheSeriesQuotaKnownSeriesGoOnAndNewOnesAreBadLines() {
    cluster.coordinator.addDatabase("small", new Database.Options(true, 0, 0, 2, 0, 0, 0, 0, null));
    cluster.world.await(cluster.send("small", "m,t=a v=1 1\nm,t=b v=1 2"));

    var overQuota = cluster.send("small", "m,t=c v=1 3\nm,t=a v=1 4");
    assertThat(cluster.world.await(overQuota).refusals().describe())
        .startsWith("1 refused")
        .contains("line 1", "max_series");
    assertThat(cluster.owner.firstValues()).containsOnlyKeys(1L, 2L, 4L);

    cluster.world.runFor(Duration.ofMinutes(62));
    assertThat(cluster.world.await(cluster.send("small", "m,t=c v=1 3")).samples()).isEqualTo(1);
  }

  @Test
  void aLineWithAnInexactIntegerMakesNoColumn() {
    cluster.write("m v=1.5 1");
    WriteOutcome outcome =
        cluster.write(
            "m v=9007199254740993i,a=1 2\nm w=1.5 3\nm,t=x w=9007199254740993i 4\nm v=2i,b=1 5");

    assertThat(outcome.refusals().count()).isEqualTo(2);
    assertThat(cluster.coordinator.table("m").columns())
        .extracting(Column::name)
        .containsExactly("time", "v", "w", "b");
  }

  @Test
  void aLinePastTheSeriesQuotaMakesNoTableOrColumn() {
    cluster.coordinator.addDatabase("small", new Database.Options(true, 0, 0, 2, 0, 0, 0, 0, null));
    cluster.world.await(cluster.send("small", "m,t=a v=1 1"));
    cluster.coordinator.changes.clear();

    String lines =
        """
        m,t=a,last=room v=1 2
        m,t=b v=1 3
        m,t=a,request=r v=1 4
        m,t=c stray=1 5
        stray v=1 6
        m,t=a v=1,known=1 7
        m,last=room,t=a v=1 8
        """;
    assertThat(cluster.world.await(cluster.send("small", lines)).refusals().count()).isEqualTo(4);
    assertThat(cluster.owner.firstValues()).containsOnlyKeys(1L, 2L, 7L, 8L);
    assertThat(cluster.coordinator.changes.toString())
        .contains("last", "known")
        .doesNotContain("request", "stray");
  }

  @Test
  void rowsFromTheFutureAreStoredUnlessTheDatabaseRefusesThem() {
    long now = cluster.probe().wallNanos();
    long hour = Duration.ofHours(1).toNanos();
    String lines = "m v=1 " + (now + hour / 2) + "\nm v=2 " + (now + 2 * hour);
    cluster.coordinator.addDatabase(
        "strict", new Database.Options(true, 0, 0, 0, 0, 0, hour, 0, null));

    WriteOutcome outcome = cluster.world.await(cluster.send("strict", lines));

    assertThat(outcome.refusals().describe())
        .startsWith("1 refused")
        .contains("line 2", "max_future");
    assertThat(cluster.owner.firstValues().values()).containsExactly(1.0);
    assertThat(cluster.write(lines.replace("m ", "forecast ")).samples()).isEqualTo(2);
  }

  @Test
  void aTableThatIsStoredIsNotSentAgainWhenAnotherIsPlannedAgain() {
    cluster.write("a v=0 0\nb v=0 0");
    cluster.owner.stored.clear();
    cluster.owner.answers.addAll(List.of(Outcome.DONE, Outcome.STALE_SCHEMA));

    WriteOutcome outcome = cluster.write("a v=true 1\na v=1 2\nb v=1 3\na v=true 4\na v= 5");

    assertThat(cluster.owner.stored).hasSize(2);
    assertThat(outcome.samples()).isEqualTo(2);
    assertThat(outcome.refusals().describe()).matches("3 refused.*line 1.*line 4.*line 5.*");
  }

  @Test
  void aWriteThatMayBeStoredInADroppedTableDoesNotMakeANewOne() {
    cluster.write("m v=0 0");
    cluster.owner.gate = new CompletableFuture<>();
    var write = cluster.send("north", "m v=1 1");
    cluster.world.runFor(Duration.ofMillis(100));

    cluster.coordinator.drop("m");

    assertThat(cluster.failureOf(write).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.coordinator.table("m")).isNull();
  }

  private void addColumn(String database, String table, String name) {
    var column = new ColumnDefinition(name, ColumnType.DOUBLE, ColumnRole.FIELD);
    cluster.coordinator.ensure(new SchemaChange.EnsureTable(database, table, List.of(column)));
  }
}

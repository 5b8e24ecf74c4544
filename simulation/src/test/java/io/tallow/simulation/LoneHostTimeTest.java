package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.coordinator.state.Change;
import io.tallow.model.ProvisionalExpiry;
import io.tallow.model.TableSchema;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone host goes on from its stored time, and serves as usual while that lags (S24). */
final class LoneHostTimeTest extends LoneHost {
  private static final Duration WEEKEND = Duration.ofDays(2);

  LoneHostTimeTest() {
    super(2);
    run(tableWithTtl("30 days"), days(1, 30));
  }

  @Test
  void afterAWeekendItTakesNewRowsAndAnswersForTheLastHour() {
    run(viewWithTtl("none"));
    restart(WEEKEND);
    run(
        "INSERT INTO t SELECT now() - g * INTERVAL '1 minute', 'b', 1 FROM generate_series(0, 299) g");
    assertThat(count("t WHERE time > now() - INTERVAL '59.5 minutes'")).isEqualTo(60);
    awaitUpkeep();
    assertThat(rows("SELECT sum(n)::bigint FROM v WHERE k = 'b'")).hasToString("[[300]]");
    assertThat(count("t WHERE k = 'a'")).isEqualTo(30);
    assertThat(clock().remark()).contains("min ahead of", "tallow clock confirm");
  }

  @Test
  void aConfirmedOutageHidesRowsAtOnceAndDeletesThemAfterTheWindow() {
    run("ALTER DATABASE south SET (undrop_window = '2 minutes')");
    restartAhead(YEAR);
    confirmClock();
    assertThat(count("t")).isZero();
    assertThat(clock().remark()).isNull();
    restartAhead(YEAR);
    assertThat(count("t")).isZero();
    assertThat(bytesAfterCompaction()).isPositive();
    awaitUpkeep();
    assertThat(bytesAfterCompaction()).isZero();
  }

  @Test
  void aWrongConfirmationCanBeTakenBack() {
    run("ALTER DATABASE south SET (undrop_window = '1 hour')");
    run("CREATE TABLE u AS SELECT * FROM t", "DROP TABLE u");
    confirmOutageOf(YEAR);
    assertThat(bytesAfterCompaction()).isPositive();
    restartAhead(Duration.ZERO);
    assertThat(clock().remark()).contains("behind");
    confirmClock();
    run(days(0, 0), "UNDROP TABLE u");
    assertThat(count("t")).isEqualTo(31);
  }

  @Test
  void aWriteWaitsWhileTheTimeIsAheadOfAMendedClock() {
    confirmOutageOf(YEAR);
    restartAhead(Duration.ZERO);
    String line = "t,k=b n=0i " + stage.world.wallNanos();
    TextClient.Answer early = stage.await(client.write(DATABASE, line));
    assertThat(early.status()).isEqualTo(503);
    assertThat(early.error()).contains("tallow clock status");
    assertThat(stage.await(client.write(DATABASE, "t,k=b n=0i 1")).status()).isEqualTo(400);
    confirmClock();
    assertThat(stage.await(client.write(DATABASE, line)).error()).isEmpty();
    assertThat(count("t WHERE k = 'b'")).isEqualTo(1);
  }

  @Test
  void aConfirmationOfAnotherReadingIsRefused() {
    long seen = clock().clockNanos();
    setClockAhead(YEAR);
    assertThatThrownBy(() -> stage.await(stage.ask(new AdminRequest.ConfirmClock(seen))))
        .hasMessageContaining("the clock now says");
    assertThat(count("t")).isEqualTo(30);
  }

  @Test
  void aConfirmationNeedsNoNewClusterVersion() {
    Stage old = Stage.heldAtVersion(5);
    long now = old.world.wallNanos();
    assertThat(old.await(old.ask(new AdminRequest.ConfirmClock(now))).remark()).isNull();
  }

  @Test
  void windowsLastAsLongAsStatedAcrossAConfirmation() {
    run("ALTER DATABASE south SET (undrop_window = '50 seconds')");
    restartAhead(WEEKEND);
    run("CREATE TABLE u AS SELECT * FROM t", "DROP TABLE u", "ALTER TABLE t SET (ttl = '3 days')");
    assertThat(count("system.dropped_tables WHERE kept_until > now()")).isEqualTo(1);
    confirmClock();
    run("UNDROP TABLE u", "ALTER TABLE t SET (ttl = '30 days')");
    assertThat(count("t")).isEqualTo(28);
  }

  @Test
  void windowsEndWhileTheTimeLags() {
    restartAhead(WEEKEND);
    run("CREATE TABLE u AS SELECT * FROM t", "DROP TABLE u", "ALTER TABLE t SET (ttl = '1 hour')");
    awaitUpkeep();
    assertThat(count("system.dropped_tables")).isZero();
    assertThat(bytesAfterCompaction()).isZero();
  }

  @Test
  void aChangeIsDatedByTheClockAndErasesNoEarlierOne() {
    long before = count("system.changes");
    restartAhead(YEAR);
    run("ALTER TABLE t ADD m BIGINT");
    assertThat(count("system.changes")).isEqualTo(before + 1);
    assertThat(count("system.changes WHERE time > now() - INTERVAL '1 minute'")).isEqualTo(1);
  }

  @Test
  void aQuickRestartLeavesNoLag() {
    restartAhead(Duration.ofSeconds(45));
    assertThat(Duration.ofNanos(clock().lagNanos()).abs()).isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {-365, 0, 365})
  void aCrashShowsNoRowThatHadExpired(int daysAhead) {
    run(
        "CREATE TABLE s (time TIMESTAMPTZ PRIMARY KEY) WITH (ttl = '1 minute')",
        "INSERT INTO s SELECT now() - g * INTERVAL '0.1 s' FROM generate_series(-600, 500) g");
    for (int crash = 0; crash < 3; crash++) {
      stage.world.runFor(Duration.ofMillis(12_700));
      long before = count("s");
      long crashedAt = stage.world.wallNanos();
      restart(Duration.ofDays(daysAhead));
      long after = count("s");
      Duration allowed = Duration.ofNanos(stage.world.wallNanos() - crashedAt).plusSeconds(10);
      assertThat(after).isBetween(before - allowed.toMillis() / 100 - 1, before);
    }
  }

  @Test
  void noRowExpiresByATimeThatCannotBeStored() {
    run(
        "CREATE TABLE s (time TIMESTAMPTZ PRIMARY KEY) WITH (ttl = '2 minutes')",
        "INSERT INTO s SELECT now() - g * INTERVAL '1 s' FROM generate_series(1, 100) g");
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    stage.world.runFor(Duration.ofSeconds(90));
    long before = count("s");
    restart(YEAR.negated());
    assertThat(count("s")).isEqualTo(before).isEqualTo(100);
  }

  @Test
  void aClockThatStartsIn1970AndIsThenSetNeedsNoOperator() {
    restartAhead(Duration.ofNanos(-stage.world.wallNanos()).plusSeconds(1));
    String line = "t,k=b n=0i " + stage.world.wallNanos();
    assertThat(stage.await(client.write(DATABASE, line)).error()).isEmpty();
    assertThat(count("t")).isEqualTo(31);
    setClockAhead(Duration.ZERO);
    assertThat(clock().remark()).isNull();
  }

  @Test
  void anAcceptedLossTurnsTheTimeBackNoFurtherThanTheLastRewrite() throws IOException {
    awaitUpkeep();
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    confirmOutageOf(WEEKEND);
    run(days(0, 0));
    awaitUpkeep();
    stage.acceptLoss(stage.leader(), loseLaterEntries);
    awaitUpkeep();
    assertThat(Duration.ofNanos(clock().lagNanos())).isLessThan(Duration.ofMinutes(3));
    assertThat(count("t")).isEqualTo(29);
  }

  @Test
  void anAcceptedLossBelievesNoClockThatWasInDoubt() throws IOException {
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    restartAhead(YEAR);
    run(days(1, 1));
    awaitUpkeep();
    long rows = count("t");
    stage.acceptLoss(stage.cluster.machines(Role.COORDINATOR), loseLaterEntries);
    awaitUpkeep();
    assertThat(count("t")).isEqualTo(rows);
    assertThat(clock().remark()).isNotNull();
  }

  @Test
  void anUpgradeStartsFromTheNewestRow() {
    run("INSERT INTO t VALUES (now() - INTERVAL '30 days' + INTERVAL '5 s', 'a', 0)");
    awaitUpkeep();
    run(
        "INSERT INTO t VALUES (now(), 'b', 0)",
        "ALTER DATABASE south SET (undrop_window = 'none')");
    awaitUpkeep();
    upgrade(YEAR);
    assertThat(count("t")).isEqualTo(31);
    awaitUpkeep();
    assertThat(bytesAfterCompaction()).isPositive();
    assertThat(count("t")).isEqualTo(31);
    assertThat(Duration.ofNanos(clock().lagNanos()).minus(YEAR).abs())
        .isLessThan(Duration.ofMinutes(2));
  }

  @Test
  void anUpgradeDeletesNothingForAWindowThoughARowVouchesForAFastClock() {
    run("ALTER DATABASE south SET (undrop_window = '1 hour')");
    restartAhead(YEAR);
    run(days(1, 1));
    awaitUpkeep();
    upgrade(YEAR);
    awaitUpkeep();
    compact();
    setClockAhead(Duration.ZERO);
    confirmClock();
    assertThat(count("t")).isEqualTo(31);
  }

  @Test
  void anUpgradeGoesOnFromTheLastChangeButDeletesByTheRowsForADay() {
    awaitUpkeep();
    restartAhead(WEEKEND);
    run("CREATE TABLE u (n BIGINT PRIMARY KEY)");
    upgrade(WEEKEND);
    awaitUpkeep();
    assertThat(count("t")).isEqualTo(28);
    compact();
    setClockAhead(Duration.ZERO);
    confirmClock();
    assertThat(count("t")).isEqualTo(30);
  }

  @Test
  void anUpgradeHidesByTheLastChangeFromItsFirstAnswerOn() {
    awaitUpkeep();
    restartAhead(WEEKEND);
    run("CREATE TABLE u (n BIGINT PRIMARY KEY)");
    upgrade(WEEKEND);
    List<CompletableFuture<TextClient.Answer>> answers = new ArrayList<>();
    for (int query = 0; query < 200; query++) {
      answers.add(client.sql(DATABASE, "SELECT count(*) FROM t"));
      stage.world.runFor(Duration.ofMillis(100));
    }
    assertThat(answers.stream().map(stage::await).filter(answer -> answer.error().isEmpty()))
        .extracting(answer -> answer.rows().rows().toString())
        .containsOnly("[[28]]");
  }

  @Test
  void anUpgradeWithOnlyADroppedTableKeepsIt() {
    run("ALTER DATABASE south SET (undrop_window = '1 hour')", "DROP TABLE t");
    run("DROP DATABASE " + Stage.DATABASE);
    awaitUpkeep();
    upgrade(YEAR);
    awaitUpkeep();
    run("UNDROP TABLE t");
    assertThat(count("t")).isEqualTo(30);
  }

  @Test
  void anUnflushedForecastVouchesForNoClock() {
    awaitUpkeep();
    stage.cluster.setFlushAge(Duration.ofHours(1));
    restartAhead(Duration.ZERO);
    run(
        "CREATE TABLE f (time TIMESTAMPTZ PRIMARY KEY)",
        "INSERT INTO f VALUES (now() + INTERVAL '20 days')");
    upgrade(YEAR);
    awaitUpkeep();
    assertThat(count("t")).isEqualTo(30);
  }

  @Test
  void aSecondHostOutvotesAFastClockThatNoTableWentBy() {
    run("DROP TABLE t PURGE", "DROP DATABASE " + Stage.DATABASE);
    restartAhead(YEAR);
    addGatewayOnAnotherHost(Duration.ZERO);
    run(tableWithTtl("30 days"));
    String line = "t,k=b n=0i " + stage.world.wallNanos();
    assertThat(stage.await(client.write(DATABASE, line)).error()).isEmpty();
  }

  @Test
  void aSecondHostEndsNoWindowEarly() {
    run("ALTER DATABASE south SET (undrop_window = '1 hour')");
    restartAhead(WEEKEND);
    run("CREATE TABLE u AS SELECT * FROM t", "DROP TABLE u", "ALTER TABLE t SET (ttl = '3 days')");
    addGatewayOnAnotherHost(WEEKEND);
    assertThat(clock().remark()).isNull();
    run("UNDROP TABLE u", "ALTER TABLE t SET (ttl = '30 days')");
    assertThat(count("t")).isEqualTo(28);
  }

  @Test
  void expiredRowsStayHiddenWhileTheOnlyOtherHostIsDown() {
    Machine visitor = addGatewayOnAnotherHost(Duration.ZERO);
    run("ALTER TABLE t SET (ttl = '10 days')");
    visitor.kill();
    for (Machine each : stage.cluster.onHost("host-1")) {
      stage.killForAWhile(each, Duration.ofSeconds(1));
    }
    awaitUpkeep();
    assertThat(count("t")).isEqualTo(10);
  }

  @Test
  void writesWaitForAViewThatAWrongTimeHasSealed() {
    run(viewWithTtl("none"), days(0, 0));
    confirmOutageOf(YEAR);
    compact();
    setClockAhead(Duration.ZERO);
    confirmClock();
    String line = "t,k=b n=0i " + stage.world.wallNanos();
    TextClient.Answer early = stage.await(client.write(DATABASE, line));
    assertThat(early.status()).isEqualTo(503);
    assertThat(early.error()).contains("make it again");
    run("DROP MATERIALIZED VIEW v", viewWithTtl("none"));
    awaitUpkeep();
    assertThat(stage.await(client.write(DATABASE, line)).error()).isEmpty();
    assertThat(count("v WHERE k = 'b'")).isEqualTo(1);
  }

  private Machine addGatewayOnAnotherHost(Duration clockLead) {
    Machine gateway = stage.cluster.addNode("visitor", Role.GATEWAY, "host-2");
    gateway.shiftWallClock(clockLead);
    stage.cluster.bootIfDown(gateway);
    awaitUpkeep();
    return gateway;
  }

  @Test
  void anUpgradeShowsTheRowsThatAFastClockHidProvisionally() {
    run("INSERT INTO t VALUES (now(), 'b', 0)");
    awaitUpkeep();
    TableSchema t = table();
    long fast = stage.world.wallNanos() + YEAR.toNanos();
    long limit = fast - t.ttlNanos();
    var hidden =
        new TableSchema(
            t.id(),
            t.databaseId(),
            t.name(),
            t.version(),
            t.additiveSince(),
            t.columns(),
            t.firstTagId(),
            t.nextColumnId(),
            2 * t.ttlNanos(),
            limit,
            null,
            0,
            0,
            null,
            null,
            null,
            t.declared(),
            null,
            new ProvisionalExpiry(limit, fast, t.ttlNanos(), limit - YEAR.toNanos()));
    upgrade(Duration.ZERO, new Change.TableAltered(hidden.succeeding(t)));
    awaitUpkeep();
    assertThat(table().ttlNanos()).isEqualTo(hidden.ttlNanos());
    assertThat(count("t")).isEqualTo(31);
  }

  @Test
  void viewsStoreNewBucketsWhileTheTimeLags() {
    run(viewWithTtl("none"));
    restartAhead(WEEKEND);
    String bytes = "SELECT bytes FROM system.rollups";
    long before = (Long) rows(bytes).getFirst().getFirst();
    run("INSERT INTO t SELECT now() - g * INTERVAL '1 hour', 'b', g FROM generate_series(3, 40) g");
    stage.world.runFor(Duration.ofMinutes(3));
    assertThat((Long) rows(bytes).getFirst().getFirst()).isGreaterThan(before);
  }

  private long bytesAfterCompaction() {
    compact();
    return (Long)
        rows("SELECT bytes FROM system.tables WHERE table_name = 't'").getFirst().getFirst();
  }
}

package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second site serves from the archive while it fetches (S29). */
final class AttachTest extends SqlStage {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final String SUM = "SELECT sum(n)::bigint FROM t";

  /** Too many for a flush to merge with later rows, and spread over all keys. */
  private static final String OLD_ROWS =
      "INSERT INTO t SELECT now() - INTERVAL '40 days' + g * INTERVAL '1 s', 'k' || g % 20, 1, md5(g::text) FROM generate_series(1, 20000) g";

  private static final long ALL = 20_055;

  @TempDir Path root;
  private final SqlStage second = new SqlStage(new Stage(2)) {};
  private StageArchive archive;

  /** The same folder, as the second site uses it. */
  private StageArchive there;

  private CompletableFuture<Void> release;

  @BeforeEach
  void archiveTheFirstSite() {
    run(
        "DROP DATABASE north",
        NO_WINDOW,
        "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n BIGINT, note TEXT, PRIMARY KEY (k, time))",
        OLD_ROWS);
    awaitUpkeep();
    run(days(1, 10));
    archive = StageArchive.start(stage, root.resolve("archive"), MINUTE);
    second.run("DROP DATABASE south");
    // An attach brings the first client's keys, and both clients number theirs from the same start.
    second.run(Collections.nCopies(10, "SELECT 1").toArray(String[]::new));
    there = new StageArchive(second.stage, archive.folder());
    release = second.stage.cluster.fetches().hold();
  }

  @Test
  void itServesBeforeItHasCopiedAndDoesWithoutTheArchiveAfterwards() throws IOException {
    attach();
    assertThat(sumThere()).isEqualTo(ALL);
    there.restore("unnamed", DATABASE, null, Ttl.KEEP);
    second.run("DELETE FROM t WHERE k = 'k1'", "UPDATE t SET n = 2 WHERE k = 'k2'", days(11, 11));
    splitAndFailOver();
    second.awaitUpkeep();
    assertThat(sumThere()).isEqualTo(ALL + 11);
    assertThat(there.waitOfAttach()).contains("MB to be fetched");

    release.complete(null);
    there.awaitFetches();
    assertThat(readersClaims()).isEmpty();
    Files.move(archive.folder(), root.resolve("gone"));
    restartStorage();
    assertThat(sumThere()).isEqualTo(ALL + 11);
    assertThat(second.count("t WHERE n = 2")).isEqualTo(1001);
  }

  @Test
  void aPlantedFaultInTheCopiesShows() {
    attach();
    second.stage.cluster.fetches().drop();
    release.complete(null);
    there.awaitFetches();
    restartStorage();
    assertThat(second.stage.await(second.client.sql(DATABASE, SUM)).succeeded()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "cut", "flipped"})
  void aBadFileIsNamedAndHoldsUpOnlyWhatNeedsIt(String fault) throws IOException {
    attach();
    Path file =
        archive.files().stream()
            .max(Comparator.comparingLong(each -> each.toFile().length()))
            .orElseThrow();
    byte[] sound = Files.readAllBytes(file);
    switch (fault) {
      case "missing" -> Files.delete(file);
      case "cut" -> Files.write(file, Arrays.copyOf(sound, 100));
      default -> Files.write(file, new byte[sound.length]);
    }
    restartStorage();
    release.complete(null);
    String name = file.getFileName().toString();
    assertThat(second.errorOf("SELECT max(note) FROM t")).contains(name);
    assertThat(second.errorOf("UPDATE t SET n = 0 WHERE note > '8'")).contains(name);
    long before = second.stage.state().index();
    for (int i = 0; i < 10; i++) {
      second.run("INSERT INTO t VALUES (now(), 'k%d', 0)".formatted(i));
      second.stage.world.runFor(Duration.ofSeconds(15));
    }
    assertThat(second.count("t WHERE time > now() - INTERVAL '10 minutes'")).isEqualTo(10);
    assertThat(second.stage.state().index()).as("flushes").isGreaterThan(before);
    assertThat(there.waitOfAttach()).contains(name);

    Files.write(file, sound);
    there.awaitFetches();
    assertThat(sumThere()).isEqualTo(ALL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstSitePrunesNothingUntilAllIsFetched(boolean claimIsLost) throws IOException {
    attach();
    if (claimIsLost) {
      Files.delete(archive.folder().resolve("data/claims/" + readersClaims().getFirst()));
    }
    run("TRUNCATE t PURGE");
    stage.world.runFor(Duration.ofMinutes(4));
    restartStorage();
    if (claimIsLost) {
      assertThat(second.errorOf("SELECT max(note) FROM t")).contains("is missing");
      return;
    }
    assertThat(archive.report().otherClaims()).isEqualTo(readersClaims());
    assertThat(sumThere()).isEqualTo(ALL);
    release.complete(null);
    there.awaitFetches();
    stage.world.runFor(Duration.ofMinutes(2));
    assertThat(archivedBytes()).isLessThan(300_000);
    restartStorage();
    assertThat(sumThere()).isEqualTo(ALL);
  }

  @Test
  void aMomentThatWasPrunedBeforeTheClaimIsRefusedAndLeavesNothing() {

    var attach =
        new Operation.Restore(
            DATABASE, archive.folder().toString(), Ttl.KEEP, 0, DATABASE, null, true);
    long id = second.stage.await(second.stage.start(attach)).id();
    second.stage.until("the claim", () -> second.stage.isAt("restore", "claim"));
    // The second site stands still meanwhile.
    stage.world.runFor(Duration.ofMinutes(3));

    second.stage.until("its end", () -> second.stage.ledger().unfinished().isEmpty());
    assertThat(second.stage.ledger().result(id).failure().message()).contains("choose a later one");
    assertThat(readersClaims()).isEmpty();
    assertThat(second.stage.state().catalog().findDatabase(DATABASE)).isNull();
  }

  @Test
  void aDroppedTableKeepsTheClaimUntilItIsBackOrPurged() {
    attach();
    second.run("ALTER DATABASE south SET (undrop_window = '1 day')", "DROP TABLE t");
    second.awaitUpkeep();
    release.complete(null);
    second.awaitUpkeep();
    assertThat(there.waitOfAttach()).contains("dropped tables");
    var forget =
        new Operation.ForgetHistory(archive.folder().toString(), readersClaims().getFirst());
    assertThat(second.stage.run(forget).failure().message()).contains("still reads");
    second.run("UNDROP TABLE t");
    there.awaitFetches();
    assertThat(sumThere()).isEqualTo(ALL);
  }

  @Test
  void theSecondSitesArchiveBorrowsWhatIsRemoteAndTheFirstSiteCanComeBack() {
    archive.stop();
    attach();
    long before = archivedBytes();
    there = StageArchive.start(second.stage, archive.folder(), MINUTE);
    second.run(days(11, 11));
    there.awaitRound();
    assertThat(archivedBytes() - before).isLessThan(100_000);

    run("DROP DATABASE south");
    archive.restore("copied", DATABASE, there.latest(), Ttl.KEEP);
    archive.attach(DATABASE, DATABASE, there.latest(), Ttl.KEEP);
    assertThat(rows(SUM)).isEqualTo(List.of(List.of(ALL + 11)));
    assertThat(count("copied.t")).isEqualTo(20_011);
    archive.awaitFetches();

    release.complete(null);
    there.awaitFetches();
    forgetTheFirstSite();
    second.stage.world.runFor(Duration.ofMinutes(5));
    assertThat(there.histories()).hasSize(1);
    there.restore("again", DATABASE, there.latest(), Ttl.KEEP);
    assertThat(second.count("again.t")).isEqualTo(20_011);
  }

  /** The second history's floor is from before the attach, and so names none of those files. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pruningKeepsWhatLaterRoundsHaveBorrowed(boolean loansAreLost) throws IOException {
    archive.stop();
    // Otherwise the second site would find what is missing, and replace it.
    second.stage.cluster.rewriteStorageRequests(request ->
        request instanceof ArchiveRequest.ReadBack check
            ? new ArchiveRequest.ReadBack(check.to(), List.of(), List.of(), 0)
            : request);
    second.stage.world.runFor(Duration.ofMinutes(4));
    there = StageArchive.start(second.stage, archive.folder(), Duration.ofMinutes(8));
    second.stage.world.runFor(Duration.ofMinutes(6));
    attach();
    there.awaitRound();
    release.complete(null);
    there.awaitFetches();
    for (Path file : archive.files()) {
      if (loansAreLost && file.toString().contains("/loans/")) {
        Files.delete(file);
      }
    }
    forgetTheFirstSite();
    second.stage.world.runFor(Duration.ofMinutes(4));
    assertThat(there.histories()).hasSize(1);
    assertThat(there.tryRestore("again", DATABASE, there.latest(), Ttl.KEEP))
        .matches(loansAreLost ? ".* is missing" : "");
  }

  @Test
  void aBackupAndAnotherArchiveHoldTheRemoteObjectsThemselves() throws IOException {
    attach();
    String backup = root.resolve("backup").toString();
    assertThat(second.stage.run(new Operation.Backup(DATABASE, backup)).failure()).isNull();
    var other = StageArchive.start(second.stage, root.resolve("other"));
    Files.move(archive.folder(), root.resolve("gone"));
    assertThat(second.stage.run(new Operation.Restore("one", backup, Ttl.KEEP)).failure()).isNull();
    other.restore("two", DATABASE, null, Ttl.KEEP);
    for (String copy : List.of("one", "two")) {
      assertThat(second.count(copy + ".t WHERE note > ''")).isEqualTo(20_000);
    }
    assertThat(
            new StageArchive(second.stage, Path.of(backup))
                .tryRestore("no", DATABASE, null, Ttl.KEEP, true))
        .contains("is no archive");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whileTheArchiveIsAwayOldRowsGetA503AndFlushesGoOn(boolean isSilent) throws IOException {
    attach();
    second.run(
        "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('hour', time) AS hour, k, sum(n) AS n FROM t GROUP BY 1, 2");
    var answers = new CompletableFuture<Void>();
    if (isSilent) {
      second.stage.cluster.machines().forEach(each -> each.holdOutsideUntil(answers));
    } else {
      Files.move(archive.folder(), root.resolve("away"));
    }
    restartStorage();
    for (int i = 0; i < 2; i++) {
      long began = second.stage.world.nanoTime();
      assertThat(
              second.stage.await(second.client.sql(DATABASE, "SELECT max(note) FROM t")).status())
          .isEqualTo(503);
      assertThat(Duration.ofNanos(second.stage.world.nanoTime() - began))
          .isLessThan(Duration.ofSeconds(4));
    }
    second.run(
        "INSERT INTO t SELECT now() - INTERVAL '40 days' + g * INTERVAL '1 hour', 'late', 0 FROM generate_series(1, 5) g");
    for (int i = 0; i < 3; i++) {
      List<Region> before =
          second.stage.state().regionsOf(second.stage.state().catalog().database(DATABASE).id());
      second.run("INSERT INTO t SELECT now(), 'k' || g, 0 FROM generate_series(0, 19) g");
      second.awaitUpkeep();
      assertThat(before)
          .allMatch(each ->
              !each.contents().manifest().equals(second.stage.now(each).contents().manifest()));
    }

    answers.complete(null);
    if (!isSilent) {
      Files.move(root.resolve("away"), archive.folder());
    }
    assertThat(sumThere()).isEqualTo(ALL);
  }

  @Test
  void aSiteThatMayBeACopyTakesAClaimOfItsOwn() {
    attach();
    List<String> before = readersClaims();
    List<Machine> others = new ArrayList<>(second.stage.cluster.machines());
    others.removeAll(second.stage.cluster.machines(Role.COORDINATOR));
    RebootedCoordinatorsTest.reboot(second.stage, others);
    second.awaitUpkeep();
    assertThat(readersClaims()).hasSize(2);
    release.complete(null);
    there.awaitFetches();
    assertThat(readersClaims()).isEqualTo(before);
  }

  /** The shorter TTL takes whole objects, or ends in the middle of one. */
  @ParameterizedTest
  @ValueSource(strings = {"30 days", "957 hours", "132 hours"})
  void aWriteIntoARaisedTtlNeedsNoFetchAndBringsNoRowBack(String ttl) {
    attach();
    second.run("ALTER TABLE t SET (ttl = '%s')".formatted(ttl), RESTORE);
    String left =
        "SELECT k, sum(n), min(time), max(time) FROM t WHERE n <> 50 GROUP BY 1 ORDER BY 1";
    List<List<Object>> before = second.rows(left);
    long sum = sumThere();
    assertThat(sum).isBetween(1L, ALL - 1);

    second.run(days(50, 50));
    Runnable check =
        () -> {
          assertThat(second.rows(left)).isEqualTo(before);
          assertThat(sumThere()).isEqualTo(sum + 50);
          assertThat(second.rows("SELECT k, last(n, time) FROM t GROUP BY 1"))
              .hasSameSizeAs(before);
        };
    check.run();
    splitAndFailOver();
    check.run();
    assertThat(second.stage.running("attach") != null).isEqualTo(ttl.equals("957 hours"));

    release.complete(null);
    there.awaitFetches();
    second.awaitUpkeep();
    restartStorage();
    check.run();
  }

  @Test
  void aViewKeepsCountingTheRowsOfAnEarlierTtl() {
    attach();
    second.run(
        "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('hour', time) AS hour, k, sum(n) AS n FROM t GROUP BY 1, 2",
        "ALTER TABLE t SET (ttl = '957 hours')",
        RESTORE);
    long sum = sumThere();
    second.awaitUpkeep();
    restartStorage();
    assertThat(second.rows("SELECT sum(n)::bigint FROM v")).isEqualTo(List.of(List.of(ALL)));
    assertThat(sumThere()).isEqualTo(sum).isLessThan(ALL);
  }

  private void attach() {
    there.attach(DATABASE, DATABASE, new Wish(archive.history(), null, 0), Ttl.KEEP);
  }

  private void forgetTheFirstSite() {
    var forget = new Operation.ForgetHistory(archive.folder().toString(), archive.history());
    assertThat(second.stage.run(forget).failure()).isNull();
  }

  private void splitAndFailOver() {
    ClusterState state = second.stage.state();
    for (Region region : state.regionsOf(state.catalog().database(DATABASE).id())) {
      assertThat(second.stage.run(new Operation.SplitRegion(region.id())).failure()).isNull();
    }
    restartStorage();
  }

  /** That also empties the caches. */
  private void restartStorage() {
    second
        .stage
        .cluster
        .machines(Role.STORAGE)
        .forEach(node -> second.stage.killForAWhile(node, Duration.ofSeconds(1)));
    second.stage.world.runFor(Duration.ofSeconds(10));
  }

  private long sumThere() {
    assertThat(second.rows("SELECT max(note) FROM t")).hasSize(1);
    return (Long) second.rows(SUM).getFirst().getFirst();
  }

  private long archivedBytes() {
    return archive.files().stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private List<String> readersClaims() {
    return archive.files().stream()
        .map(file -> file.getFileName().toString())
        .filter(ArchiveFolder::isReaders)
        .toList();
  }
}

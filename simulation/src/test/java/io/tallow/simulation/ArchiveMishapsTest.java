package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single cases of what {@link ArchiveOnBadStoresTest} mixes, and what the operator then sees. */
final class ArchiveMishapsTest extends SqlStage {
  @TempDir Path root;
  private Share share;
  private StageArchive archive;
  private int copies;

  @BeforeEach
  void makeATable() {
    share = new Share(root);
    run(NO_WINDOW, tableWithTtl("none"), days(1, 10));
  }

  @Test
  void aStartIsRefusedWhileTheLeadersHostLacksTheMount() {
    share.mount(
        stage.cluster.hosts().stream()
            .map(stage.cluster::onHost)
            .filter(host -> host.contains(stage.leader()))
            .findAny()
            .orElseThrow(),
        share.newFolder());
    assertThat(stage.run(new Operation.StartArchive("" + share.archive())).failure().message())
        .contains("storage-", "must exist on every");
    assertThat(stage.state().archive()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void othersCopyForAStorageNodeThatLacksTheFolder(boolean isSilent) {
    start();
    Machine node =
        stage.owner(
            stage.state().regionsOf(stage.state().catalog().database(DATABASE).id()).getFirst());
    var answers = new CompletableFuture<Void>();
    if (isSilent) {
      node.holdOutsideUntil(answers);
    } else {
      share.mount(List.of(node), share.newFolder());
    }
    for (int i = 0; i < 12; i++) {
      run("INSERT INTO t SELECT now(), 'k' || g, 0 FROM generate_series(1, 10) g");
      stage.world.runFor(Duration.ofSeconds(5));
      assertThat(archive.report().lagMillis()).isLessThan(20_000);
    }
    assertThat(archive.report().error()).contains("other nodes copy for storage-");
    answers.complete(null);
    share.mount(List.of(node));
    stage.world.runFor(Duration.ofSeconds(25));
    assertThat(archive.report().error()).isNull();
    assertThat(countAt(null)).isEqualTo(130);
  }

  /** The store is then as a cluster finds it that has gone back to a cold copy of its folders. */
  @Test
  void aHistoryThatIsAheadOfTheClusterIsLeftToWhoeverWroteIt() {
    var twin = new SqlStage() {};
    twin.run(NO_WINDOW, tableWithTtl("none"), days(1, 10));
    start();
    String abandoned = archive.history();
    share.replaceWith(share.newFolder());
    assertThat(StageArchive.start(twin.stage, share.archive(), Duration.ofMinutes(4)).history())
        .isEqualTo(abandoned);
    twin.run("DELETE FROM t WHERE n > 1");
    twin.stage.world.runFor(Duration.ofSeconds(150));

    run(days(11, 20));
    String reply = stage.run(new Operation.HandOver()).subject();
    assertThat(reply).doesNotContain(abandoned);
    var next = new SqlStage(new Stage(2)) {};
    new StageArchive(next.stage, share.archive())
        .restore(
            "copy",
            DATABASE,
            Wish.of(reply.replaceAll(".*\\(history (.*)\\)", "$1"), null, 0),
            Ttl.NONE);
    assertThat(next.count("copy.t")).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandOverEndsOnlyOnceALostFileIsReplaced(boolean isMissing) throws IOException {
    run(
        "INSERT INTO t SELECT now() - g * INTERVAL '1 ms', md5(g::text), 1 FROM generate_series(1, 5000) g");
    awaitUpkeep();
    start();
    archive.awaitRound();
    Path largest =
        new StageArchive(stage, share.archive().toRealPath())
            .files().stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    if (isMissing) {
      Files.delete(largest);
    } else {
      Files.write(largest, new byte[(int) Files.size(largest)]);
    }
    assertThat(stage.run(new Operation.HandOver()).failure()).isNull();
    var next = new SqlStage(new Stage(2)) {};
    new StageArchive(next.stage, share.archive()).restore("copy", DATABASE, null, Ttl.NONE);
    assertThat(next.count("copy.t")).isEqualTo(5010);
    assertThat(archive.report().lastGap().fromMillis()).isEqualTo(archive.report().fromMillis());
    assertThat(archive.report().lastGap().cause()).contains(largest.getFileName().toString());
    assertThat(archive.histories().getFirst().stretches())
        .extracting(Reports.Stretch::isDamaged)
        .containsExactly(true, false);
  }

  @Test
  void aChainWithoutMarkersIsListedAsDamaged() throws IOException {
    start();
    archive.awaitRound();
    for (Path file : new StageArchive(stage, share.archive().toRealPath()).files()) {
      if (file.toString().contains("/chains/")) {
        Files.delete(file);
      }
    }
    stage.world.runFor(Duration.ofSeconds(30));
    for (Path file : new StageArchive(stage, share.archive().toRealPath()).files()) {
      if (file.toString().contains("/chains/1-")) {
        Files.delete(file);
      }
    }
    assertThat(archive.histories().getFirst().stretches())
        .extracting(Reports.Stretch::isDamaged)
        .containsExactly(true, false);
  }

  @Test
  void theOldestMomentRestoresAsSoonAsTheFloorHasRisenToIt() {
    start();
    long first = archive.report().fromMillis();
    stage.world.runUntil(
        () -> stage.state().archive().floorOf(archive.history()).millis() != first,
        Duration.ofMinutes(10));
    assertThat(countAt(new Wish(null, archive.report().fromMillis(), 0))).isEqualTo(10);
  }

  @Test
  void anArchivistThatDiesWhileItCopiesObjectsLeavesTheLogsToTheNext() {
    start();
    var release =
        stage.cluster.holdStorageRequests(ArchiveRequest.ArchiveRegions.class::isInstance);
    run(days(11, 20));
    Wish moment = archive.moment();
    run("DELETE FROM t WHERE n > 1");
    stage.world.runFor(Duration.ofSeconds(90));
    assertThat(archive.report().error()).contains("has not got on");
    followers().limit(1).forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(20)));
    release.complete(null);
    archive.awaitRound();
    assertThat(archive.report().lastGap()).isNull();
    assertThat(countAt(moment)).isEqualTo(20);
  }

  @Test
  void anArchivistThatLacksTheEntriesStillPinsForOneThatHasThem() {
    start();
    Path store = share.snapshot();
    share.replaceWith(share.newFolder());
    run(days(11, 20));
    Wish moment = archive.moment();
    run("TRUNCATE t PURGE");
    stage.world.runFor(Duration.ofSeconds(45));
    followers()
        .forEach(each -> {
          stage.killForAWhile(each, Duration.ofSeconds(1));
          stage.world.runFor(Duration.ofSeconds(5));
        });
    stage.world.runFor(Duration.ofSeconds(90));
    share.replaceWith(store);
    archive.awaitRound();
    assertThat(archive.report().lastGap()).isNull();
    assertThat(countAt(moment)).isEqualTo(20);
  }

  @Test
  void largeCommitsEndRoundsAndChainsSoonerAndLeaveNoGap() {
    run("CREATE TABLE assets (name TEXT PRIMARY KEY, details TEXT)");
    start();
    for (int i = 0; i < 24; i++) {
      run(
          "DELETE FROM assets; INSERT INTO assets SELECT g::text, repeat(md5((g * %d)::text), 60) FROM generate_series(1, 1000) g"
              .formatted(i + 1));
      stage.world.runFor(Duration.ofMillis(100));
    }
    archive.awaitRound();
    ArchiveState.Head head = stage.state().archive().head();
    assertThat(head.lastGap()).isNull();
    assertThat(head.chain()).doesNotStartWith("1-");
    assertThat(archive.histories().getFirst().stretches()).hasSize(1);
    assertThat(countAt(null)).isEqualTo(10);
    assertThat(count("copy1.assets")).isEqualTo(1000);
  }

  @Test
  void aStrayStampThatTheCatalogOvertakesLeavesNoMomentWithoutItsRows() {
    start();
    hearStrayStamp(stage, 6);
    run(days(11, 20));
    Wish moment = archive.moment();
    archive.awaitRound();
    assertThat(countAt(moment)).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 12})
  void backupsAreRefusedUntilTheCatalogHasPassedAStrayStamp(int ahead) {
    var site = new SqlStage(new Stage(1, Duration.ofHours(1))) {};
    site.run(tableWithTtl("none"), days(1, 10));
    long stray = site.stage.state().index() + ahead;
    hearStrayStamp(site.stage, ahead);
    assertThat(site.stage.await(site.client.write(DATABASE, "t,k=b n=1i")).succeeded()).isTrue();
    int tries = 0;
    while (site.stage
            .run(new Operation.Backup(DATABASE, "" + root.resolve("backup" + tries)))
            .failure()
        != null) {
      assertThat(++tries).isLessThan(10);
      site.run("CREATE VIEW v%d AS SELECT 1".formatted(tries));
    }
    assertThat(site.stage.state().index()).isGreaterThan(stray);
    // A backup's own changes take the catalog past the nearest stamps.
    assertThat(tries).isGreaterThanOrEqualTo(ahead > 7 ? 1 : 0);
    var restore = new Operation.Restore("copy", "" + root.resolve("backup" + tries), Ttl.NONE);
    assertThat(site.stage.run(restore).failure()).isNull();
    assertThat(site.count("copy.t")).isEqualTo(11);
  }

  private static void hearStrayStamp(Stage stage, int ahead) {
    long stray = stage.state().index() + ahead;
    stage.stamps.committedElsewhere(stray);
    stage.cluster.machines(Role.STORAGE).forEach(node -> node.stamp().hear(stray));
  }

  private Stream<Machine> followers() {
    return stage.cluster.machines(Role.COORDINATOR).stream()
        .filter(each -> !each.equals(stage.leader()));
  }

  private void start() {
    archive = StageArchive.start(stage, share.archive(), Duration.ofMinutes(4));
  }

  private long countAt(Wish moment) {
    archive.restore("copy" + ++copies, DATABASE, moment, Ttl.NONE);
    return count("copy" + copies + ".t");
  }
}

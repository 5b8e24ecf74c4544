package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.AdminRequest;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.Archived;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.Role;
import io.tallow.wire.Token;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster makes of a folder that is already in use. */
final class ArchiveFoldersTest extends SqlStage {
  private static final Duration KEEP = Duration.ofDays(90);

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aStartWithoutAKeepLeavesTheFoldersAsItIs(int rounds) {
    var archive = StageArchive.start(stage, root, KEEP);
    for (int i = 1; i < rounds; i++) {
      archive.awaitRound();
    }
    archive.stop();
    for (Stage site : List.of(new Stage(2), stage)) {
      assertThat(site.run(new Operation.StartArchive(root.toString())).failure()).isNull();
      assertThat(site.state().archive().keepMillis()).isEqualTo(KEEP.toMillis());
    }
    stage.run(new Operation.StartArchive(root.toString(), 60_000));
    assertThat(archive.report().keepMillis()).isEqualTo(60_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/files/", "/chains/"})
  void anArchivistWhoseUploadsHangIsReplaced(String partOfName) {
    run(tableWithTtl("none"), days(1, 10));
    var archive = StageArchive.start(stage, root);
    List<Machine> stuck = new ArrayList<>();
    for (Machine node : stage.cluster.machines(Role.COORDINATOR)) {
      node.reachOutsideBy(work ->
          () -> {
            List<Path> before = archive.files();
            Object result = work.call();
            for (Path file : archive.files()) {
              if (file.toString().contains(partOfName)
                  && !before.contains(file)
                  && (stuck.isEmpty() || stuck.contains(node))) {
                stuck.add(node);
                Files.delete(file);
                throw new Machine.Hang();
              }
            }
            return result;
          });
    }
    run(days(11, 20));
    var moment = archive.moment();
    stage.world.runFor(Duration.ofSeconds(90));

    assertThat(stuck).isNotEmpty();
    assertThat(archive.report().lagMillis()).isLessThan(20_000);
    archive.restore("copy", DATABASE, moment, Ttl.NONE);
    assertThat(count("copy.t")).isEqualTo(20);
  }

  @Test
  void otherFilesBesideAnArchiveDoNotKeepTheNextSiteOut() throws IOException {
    Files.createDirectory(root.resolve("lost+found"));
    assertThat(stage.run(new Operation.StartArchive(root.toString())).failure()).isNull();
    assertThat(stage.state().archive().keepMillis()).isEqualTo(Duration.ofDays(14).toMillis());
    assertThat(stage.run(new Operation.Backup(DATABASE, "" + root.resolve("nightly"))).failure())
        .isNull();
    StageArchive.start(new Stage(2), root);
  }

  @Test
  void aMomentAmidARestoreHasNeitherItsDatabasesNorTheirTokens() {
    run(tableWithTtl("none"), days(1, 10));
    stage.await(stage.ask(new AdminRequest.CreateToken("meters", DATABASE, Token.Right.READ, "a")));
    var first = StageArchive.start(stage, root.resolve("first"));
    first.awaitRound();

    Stage site = new Stage(2);
    new TextClient(site.world, site.cluster)
        .decide(Stage.DATABASE, "DROP DATABASE " + Stage.DATABASE);
    site.stopLoad();
    var own = StageArchive.start(site, root.resolve("second"));
    var release = site.cluster.holdStorageRequests(ArchiveRequest.RecoverRegion.class::isInstance);
    site.await(site.start(restoreOfAll(site, first)));
    own.awaitRound();
    assertThat(site.state().catalog().findDatabase(DATABASE)).isNotNull();
    assertThat(restoreOfAll(site, own).databases()).isEmpty();
    Stage third = new Stage(3);
    assertThat(third.run(restoreOfAll(third, own)).failure()).isNull();
    assertThat(third.state().catalog().tokens()).isEmpty();

    release.complete(null);
    site.until("the restore", () -> site.running("restore") == null);
    own.awaitRound();
    assertThat(restoreOfAll(site, own).databases()).contains(DATABASE);
  }

  @Test
  void aDatabaseThatIsBeingRestoredGivesWritersA503AndIsInNoBackup() {
    run(tableWithTtl("none"), days(1, 10), "ALTER DATABASE south SET (auto_create = false)");
    var archive = StageArchive.start(stage, root.resolve("archive"));
    var release = stage.cluster.holdStorageRequests(ArchiveRequest.RecoverRegion.class::isInstance);
    stage.await(
        stage.start(
            new Operation.Restore(
                "copy", "" + archive.folder(), Ttl.NONE, 0, DATABASE, null, false)));
    stage.until("its copies", () -> stage.isAt("restore", "copy"));

    assertThat(stage.await(client.write("copy", "t,k=b n=1i")).status()).isEqualTo(503);
    assertThat(stage.await(client.sql("copy", days(11, 11))).status()).isEqualTo(503);
    String all = root.resolve("all").toString();
    assertThat(stage.run(new Operation.Backup(null, all)).failure()).isNull();
    assertThat(
            stage
                .await(stage.ask(new AdminRequest.ListBackups(all)))
                .backups()
                .getFirst()
                .databases())
        .contains(DATABASE)
        .doesNotContain("copy");
    assertThat(
            stage.run(new Operation.Backup("copy", "" + root.resolve("one"))).failure().message())
        .contains("being restored");

    release.complete(null);
    stage.until("the restore", () -> stage.running("restore") == null);
    assertThat(stage.await(client.write("copy", "t,k=b n=1i")).succeeded()).isTrue();
    assertThat(count("copy.t")).isEqualTo(11);
  }

  private static Operation.RestoreAll restoreOfAll(Stage site, StageArchive archive) {
    String folder = archive.folder().toString();
    Archived.Found found =
        site.await(site.ask(new AdminRequest.FindCheckpoint(folder, Wish.LATEST)));
    return new Operation.RestoreAll(found.databases(), folder, 0, Ttl.NONE, found.point(), false);
  }
}

package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveRequest.Destination;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.Reports;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Archives to a store that misbehaves, in random order and amid changes of archivist (S27). After
 * each mishap the latest moment restores, and only those that destroy something leave a gap. In the
 * end, each moment that is listed as sound restores exactly.
 */
final class ArchiveOnBadStoresTest {
  private static final int SEEDS = Integer.getInteger("tallow.seeds", 4);
  private static final long FIRST_SEED = Long.getLong("tallow.first", 1);

  private enum Mishap {
    A_HOST_LACKS_THE_MOUNT,
    A_HOST_MOUNTS_AN_OLD_COPY,
    A_HOST_GETS_NO_ANSWER,
    THE_STORE_IS_SILENT,
    THE_STORE_GOES_BACK,
    FILES_ARE_LOST,
    A_COPY_OF_THE_CLUSTER_RUNS,
    ALL_REBOOT_AND_A_HOST_LACKS_THE_MOUNT;

    boolean mayLeaveGap() {
      return compareTo(THE_STORE_GOES_BACK) >= 0;
    }
  }

  @TempDir Path root;

  @Test
  void whatTheArchiveListsRestoresExactly() {
    assertThat(
            SimulationTest.failuresOf(
                LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS),
                seed -> {
                  List<Mishap> all = new ArrayList<>(List.of(Mishap.values()));
                  Collections.shuffle(all, new Random(seed));
                  new Run(seed, UnaryOperator.identity()).endure(all);
                  return all.size();
                }))
        .isEmpty();
  }

  @Test
  void nodesThatTrustTheClaimAloneAreCaught() {
    assertCaught(
        Mishap.A_HOST_MOUNTS_AN_OLD_COPY,
        request ->
            request
                    instanceof
                    ArchiveRequest.ArchiveLog(
                        Destination to,
                        long lease,
                        long first,
                        long end,
                        var segments)
                ? new ArchiveRequest.ArchiveLog(
                    new Destination(to.folder(), to.history(), to.round(), to.task(), null),
                    lease,
                    first,
                    end,
                    segments)
                : request);
  }

  @Test
  void filesThatAreNotReadBackAreCaught() {
    assertCaught(
        Mishap.FILES_ARE_LOST,
        request ->
            request instanceof ArchiveRequest.ReadBack check
                ? new ArchiveRequest.ReadBack(check.to(), List.of(), List.of(), 0)
                : request);
  }

  private void assertCaught(Mishap mishap, UnaryOperator<Request<?>> planted) {
    assertThatThrownBy(() -> new Run(1, planted).endure(Collections.nCopies(4, mishap)))
        .hasMessageContaining(Invariant.THE_ARCHIVE_RESTORES_WHAT_IT_LISTS.name());
  }

  private record Moment(String history, long millis, long sum) {}

  private final class Run {
    private final Random random;
    private final Share share;
    private final SqlStage site;
    private final Stage stage;
    private final StageArchive archive;
    private final SqlStage clone;
    private final List<Moment> moments = new ArrayList<>();
    private int rows;
    private int copies;

    Run(long seed, UnaryOperator<Request<?>> planted) {
      random = new Random(seed);
      try {
        share = new Share(Files.createDirectory(root.resolve("seed" + seed)));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      // The same seed makes the same cluster, which cannot be told from a copy of its folders.
      clone = begin(seed);
      share.replaceWith(share.newFolder());
      site = begin(seed);
      stage = site.stage;
      archive = new StageArchive(stage, share.archive());
      assertThat(clone.stage.state().archive()).isEqualTo(stage.state().archive());
      stage.cluster.rewriteStorageRequests(planted);
    }

    private SqlStage begin(long seed) {
      var made = new SqlStage(new Stage(seed)) {};
      made.run(
          SqlStage.NO_WINDOW,
          SqlStage.tableWithTtl("none"),
          "CREATE TABLE idle (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)",
          "INSERT INTO idle VALUES (now(), 1000000)");
      made.awaitUpkeep();
      StageArchive.start(made.stage, share.archive());
      return made;
    }

    void endure(List<Mishap> mishaps) {
      for (Mishap mishap : mishaps) {
        ArchiveState.Gap gap = archive.report().lastGap();
        String history = archive.history();
        suffer(mishap);
        work(Duration.ofSeconds(15));
        Moment last = moments.getLast();
        archive.awaitRound();
        Reports.Archive report = archive.report();
        require(
            report.toMillis() >= last.millis,
            "the archive is behind after " + mishap + ": " + report);
        requireExact(archive.latest(), last.sum, "the latest moment after " + mishap);
        require(
            mishap.mayLeaveGap()
                || (Objects.equals(gap, report.lastGap()) && history.equals(report.history())),
            mishap + " has left " + report);
      }
      List<Reports.History> listed = archive.histories();
      List<Moment> sound = moments.stream().filter(each -> isListedAsSound(each, listed)).toList();
      assertThat(sound).hasSizeGreaterThanOrEqualTo(2);
      sound.forEach(
          each -> requireExact(new Wish(each.history, each.millis, 0), each.sum, "" + each));
    }

    private void suffer(Mishap mishap) {
      List<String> hosts = List.copyOf(stage.cluster.hosts());
      List<Machine> host = stage.cluster.onHost(hosts.get(random.nextInt(hosts.size())));
      var answers = new CompletableFuture<Void>();
      switch (mishap) {
        case A_HOST_LACKS_THE_MOUNT -> share.mount(host, share.newFolder());
        case A_HOST_MOUNTS_AN_OLD_COPY -> {
          Path old = share.snapshot();
          archive.awaitRound();
          archive.awaitRound();
          share.mount(host, old);
        }
        case A_HOST_GETS_NO_ANSWER -> host.forEach(each -> each.holdOutsideUntil(answers));
        case THE_STORE_IS_SILENT ->
            stage.cluster.machines().forEach(each -> each.holdOutsideUntil(answers));
        case THE_STORE_GOES_BACK -> {
          Path old = share.snapshot();
          work(Duration.ofSeconds(25));
          share.replaceWith(old);
        }
        case FILES_ARE_LOST -> loseFiles();
        case A_COPY_OF_THE_CLUSTER_RUNS -> {
          clone.run("DELETE FROM idle WHERE n > 0");
          clone.stage.world.runFor(Duration.ofSeconds(25));
          // If the copy came first, it has the history, and the original notices by its next round.
          stage.world.runFor(Duration.ofSeconds(25));
        }
        case ALL_REBOOT_AND_A_HOST_LACKS_THE_MOUNT -> {
          share.mount(host, share.newFolder());
          List<Machine> others = new ArrayList<>(stage.cluster.machines());
          others.removeAll(stage.cluster.machines(Role.COORDINATOR));
          RebootedCoordinatorsTest.reboot(stage, others);
          stage.cluster.inNewPlaces = false;
        }
      }
      work(Duration.ofSeconds(15));
      restartAFollower();
      work(Duration.ofSeconds(45));
      if (mishap != Mishap.THE_STORE_IS_SILENT) {
        require(archive.report().lagMillis() < 45_000, "amid " + mishap + ", " + archive.report());
      }
      answers.complete(null);
      share.mount(host);
    }

    /** Only what the latest round needs is read back, so earlier moments may go unnoticed. */
    private void loseFiles() {
      try {
        for (Path file : new StageArchive(stage, share.archive().toRealPath()).files()) {
          if (file.toString().contains("/files/") && random.nextInt(3) > 0) {
            if (random.nextBoolean()) {
              Files.delete(file);
            } else {
              Files.write(file, new byte[(int) Files.size(file)]);
            }
          }
        }
        moments.clear();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    /** At any step of a round. */
    private void restartAFollower() {
      stage.world.runFor(Duration.ofMillis(random.nextInt(10_000)));
      long end = stage.world.nanoTime() + Duration.ofSeconds(11).toNanos();
      ArchiveState.Head head = stage.state().archive().head();
      if (random.nextBoolean()) {
        stage.world.runUntil(
            () ->
                stage.world.nanoTime() > end
                    || !Objects.equals(head, stage.state().archive().head()),
            Stage.LIMIT);
      }
      Machine follower =
          stage.cluster.machines(Role.COORDINATOR).stream()
              .filter(each -> !each.equals(stage.leader()))
              .findFirst()
              .orElseThrow();
      stage.killForAWhile(follower, Duration.ofSeconds(5));
    }

    private void work(Duration time) {
      long end = stage.world.nanoTime() + time.toNanos();
      while (stage.world.nanoTime() < end) {
        site.run(
            "INSERT INTO t SELECT now(), 'k' || g, %d FROM generate_series(1, 8) g"
                .formatted(++rows),
            random.nextInt(4) == 0 ? "DELETE FROM t WHERE n % 3 = 0" : "SELECT 1");
        long sum = sumIn(SqlStage.DATABASE);
        String history = archive.history();
        moments.add(new Moment(history, archive.moment().atMillis(), sum));
        stage.world.runFor(Duration.ofMillis(random.nextInt(12_000)));
      }
    }

    private static boolean isListedAsSound(Moment moment, List<Reports.History> listed) {
      return listed.stream()
          .filter(each -> each.id().equals(moment.history))
          .flatMap(each -> each.stretches().stream())
          .anyMatch(each ->
              !each.isDamaged()
                  && each.fromMillis() <= moment.millis
                  && moment.millis <= each.toMillis());
    }

    private void requireExact(Wish wish, long sum, String what) {
      String copy = "copy" + ++copies;
      String error = archive.tryRestore(copy, SqlStage.DATABASE, wish, Ttl.NONE);
      require(error.isEmpty(), what + ": " + error);
      long found = sumIn(copy);
      require(found == sum, what + " has " + found + " for " + sum);
      site.run("DROP DATABASE " + copy);
    }

    private long sumIn(String database) {
      return (Long)
          site.rows(
                  "SELECT sum(n)::bigint FROM (SELECT n FROM %s.t UNION ALL SELECT n FROM %1$s.idle) u"
                      .formatted(database))
              .getFirst()
              .getFirst();
    }

    private static void require(boolean condition, String otherwise) {
      assertThat(condition)
          .as("%s: %s", Invariant.THE_ARCHIVE_RESTORES_WHAT_IT_LISTS, otherwise)
          .isTrue();
    }
  }
}

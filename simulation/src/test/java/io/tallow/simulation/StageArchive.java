package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.procedure.Failure;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.Reports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The archive of a {@link Stage}. */
record StageArchive(Stage stage, Path folder) {
  static StageArchive start(Stage stage, Path folder) {
    return start(stage, folder, Duration.ofDays(1));
  }

  /** Returns after its first round. */
  static StageArchive start(Stage stage, Path folder, Duration keep) {
    assertThat(stage.run(new Operation.StartArchive(folder.toString(), keep.toMillis())).failure())
        .isNull();
    var archive = new StageArchive(stage, folder);
    archive.awaitRound();
    return archive;
  }

  void stop() {
    assertThat(stage.run(new Operation.StopArchive()).failure()).isNull();
  }

  Reports.Archive report() {
    return stage.await(stage.ask(new AdminRequest.ListNodes(true))).archive();
  }

  String history() {
    return stage.state().archive().history();
  }

  /** Until a round that begins after this call is published. */
  void awaitRound() {
    long index = stage.state().index();
    stage.world.runUntil(() -> lastStamp() > index, Duration.ofMinutes(1));
    stage.world.runFor(Duration.ofMillis(1500));
    assertThat(lastStamp()).as(() -> "" + report()).isGreaterThan(index);
  }

  private long lastStamp() {
    ArchiveState.Head head = stage.state().archive().head();
    return head == null ? 0 : head.stamp();
  }

  /** The present time, after which nothing happens for long enough that no later write counts. */
  Wish moment() {
    stage.world.runFor(Duration.ofMillis(5));
    var wish = new Wish(null, TimeUnit.NANOSECONDS.toMillis(stage.world.wallNanos()), 0);
    stage.world.runFor(Duration.ofSeconds(2));
    return wish;
  }

  Wish latest() {
    return new Wish(history(), null, 0);
  }

  /** Gives the error, or nothing. */
  String tryRestore(String copy, String source, Wish wish, Ttl ttl) {
    return tryRestore(copy, source, wish, ttl, false);
  }

  String tryRestore(String copy, String source, Wish wish, Ttl ttl, boolean attach) {
    Failure failure =
        stage
            .run(new Operation.Restore(copy, folder.toString(), ttl, 0, source, wish, attach))
            .failure();
    return failure == null ? "" : failure.message();
  }

  void restore(String copy, String source, Wish wish, Ttl ttl) {
    assertThat(tryRestore(copy, source, wish, ttl)).isEmpty();
  }

  void attach(String copy, String source, Wish wish, Ttl ttl) {
    assertThat(tryRestore(copy, source, wish, ttl, true)).isEmpty();
  }

  /**
   * Puts a copy in a database's place that has all its rows, and reads the flushed ones in place.
   */
  void reattach(TextClient client, String database) {
    Wish moment = moment();
    assertThat(client.decide(database, "DROP DATABASE " + database).error()).isEmpty();
    attach(database, database, new Wish(history(), moment.atMillis(), 0), Ttl.KEEP);
  }

  void awaitFetches() {
    assertThat(stage.world.runUntil(() -> stage.running("attach") == null, Duration.ofMinutes(2)))
        .as(this::waitOfAttach)
        .isTrue();
  }

  String waitOfAttach() {
    return stage.await(stage.ask(new AdminRequest.ListProcedures(null, 0))).procedures().toString();
  }

  List<Reports.History> histories() {
    return stage.await(stage.ask(new AdminRequest.ListBackups(folder.toString()))).histories();
  }

  List<Path> files() {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).sorted().toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

package io.tallow.simulation;

import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.Change;
import io.tallow.gateway.routing.Router;
import io.tallow.model.TableSchema;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Codec;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A simulated cluster on one host, whose clock tests can set. Its undrop window is 5 seconds. */
class LoneHost extends SqlStage {
  static final Duration YEAR = Duration.ofDays(365);

  LoneHost(long seed) {
    this(seed, false);
  }

  LoneHost(long seed, boolean runsAlerts) {
    super(
        new Stage(
            seed,
            Duration.ofSeconds(3),
            cluster -> {
              cluster.putOnOneHost();
              cluster.runsAlerts = runsAlerts;
              if (seed % 2 == 0) {
                cluster.keepOneCoordinator();
              }
            }));
    run("ALTER DATABASE south SET (undrop_window = '5 seconds')");
  }

  /** From the simulator's true time. A time switched off is a lead too, but a right one. */
  final void shiftClock(Duration lead) {
    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(lead));
  }

  final void setClockAhead(Duration lead) {
    shiftClock(lead);
    awaitUpkeep();
  }

  final void restart(Duration lead) {
    stage.cluster.machines().forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(1)));
    shiftClock(lead);
  }

  final void restartAhead(Duration lead) {
    restart(lead);
    awaitUpkeep();
  }

  final void confirmOutageOf(Duration lead) {
    restartAhead(lead);
    confirmClock();
    awaitUpkeep();
  }

  final Reports.Clock clock() {
    return stage.await(stage.ask(new AdminRequest.ListNodes())).clock();
  }

  final void confirmClock() {
    stage.await(stage.ask(new AdminRequest.ConfirmClock(clock().clockNanos())));
    stage.world.runFor(Duration.ofSeconds(3));
  }

  final TableSchema table() {
    var catalog = stage.state().catalog();
    return catalog.findTable(catalog.database(DATABASE).id(), "t").schema();
  }

  final void compact() {
    TableSchema table = table();
    Router router = stage.cluster.router(stage.cluster.machines(Role.GATEWAY).getFirst());
    stage.await(router.flush(table, router.mirror().table(table.id()).routes(), true, Stage.LIMIT));
  }

  /** Ends the log with entries as 0.5.1 writes them, and starts again. */
  final void upgrade(Duration lead, Change... last) {
    stage.consensus.rewriteEntries(bytes -> {
      Entry entry = Codec.decode(bytes, Entry.class);
      List<Change> changes = new ArrayList<>(entry.changes());
      changes.addAll(List.of(last));
      return Codec.encode(
          new Entry(entry.format(), entry.sequence(), entry.author(), changes, entry.events()));
    });
    stage.until("no time is stored", () -> stage.cluster.committed().time() == null);
    restart(lead);
    stage.consensus.rewriteEntries(bytes -> bytes);
  }
}

package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.engine.Engine;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.ApplyRegions;
import io.tallow.wire.layout.Layout;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Pins what orders cost in a kill and in a blackout, with 75 regions a node and tables of 1 to
 * 1,000 fields. Lower a limit when its count falls.
 */
final class OrderSizesTest {
  /** With 10, the cluster has the reference load's size. */
  private static final int NODES_A_HOST = Integer.getInteger("tallow.nodesAHost", 2);

  private static final int HOSTS = 8;
  private static final List<Integer> FIELDS = List.of(10, 60, 80, 40, 24, 1, 1000);

  private final Stage stage = new Stage(1, Duration.ofHours(1));
  private long calls;
  private long specs;
  private long bytes;
  private long entries;

  @BeforeEach
  void fill() {
    stage.stopLoad();
    for (int host = 1; host <= HOSTS; host++) {
      if (host > 4) {
        stage.cluster.addNode("disk-" + host, Role.DISK, "host-" + host);
      }
      for (int node = host > 4 ? 0 : 1; node < NODES_A_HOST; node++) {
        stage.cluster.addNode("storage-" + host + "-" + node, Role.STORAGE, "host-" + host);
      }
    }
    stage.world.runFor(Duration.ofSeconds(2));
    IntStream.range(0, 3 * NODES_A_HOST).forEach(tenant -> addTenant("tenant" + tenant));
    stage.world.runFor(Duration.ofSeconds(40));
  }

  @Test
  void aKilledHostsOrdersHoldNoColumnsAndTakeOneCallToEachHeir() {
    String host = "host-" + HOSTS;
    List<Long> lost = stage.state().leases().liveOn(host).stream().map(Lease::id).toList();
    int regions = lost.stream().mapToInt(stage.state().regions()::countOwnedBy).sum();

    stage.cluster.onHost(host).forEach(Machine::kill);
    countUntilReplaced(lost);

    assertThat(specs).isEqualTo(regions);
    assertThat(bytes / regions).isLessThan(256);
    assertThat(calls).isLessThanOrEqualTo((HOSTS - 1L) * NODES_A_HOST + 1);
    assertThat(entries).isLessThanOrEqualTo(4);
  }

  @Test
  void afterABlackoutLikeColumnsAndSlowRegionsOrdersAreSentOnce() {
    List<Long> lost = stage.state().leases().all().stream().map(Lease::id).toList();
    int regions = stage.state().regions().all().size();
    stage.cluster.engines = this::openingSlowly;

    stage.cluster.machines().forEach(Machine::losePower);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    countUntilReplaced(lost);

    assertThat(specs).isLessThan(regions * 3L / 2);
    assertThat(bytes / regions).isLessThan(1100);
    assertThat(entries).isLessThan(130);
  }

  /** Regions take up to 10 s, as on full cores. */
  private Engine openingSlowly(Engine engine) {
    return CostlyEngine.intercept(
        Engine.class,
        engine,
        (method, _, real) -> {
          if (!method.equals("open")) {
            return real.get();
          }
          var due = new CompletableFuture<Void>();
          stage.world.schedule(
              Duration.ofMillis(stage.world.random().nextInt(10_000)), () -> due.complete(null));
          return due.thenCompose(_ -> (CompletableFuture<?>) real.get());
        });
  }

  private void countUntilReplaced(List<Long> leases) {
    long start = stage.world.nanoTime();
    long firstEntry = stage.cluster.committed().sequence();
    stage.cluster.rewriteStorageRequests(request -> {
      if (request instanceof ApplyRegions orders) {
        calls++;
        specs += orders.specs().size();
        bytes += Layout.of(ApplyRegions.class).encode(orders).totalBytes();
      }
      return request;
    });
    stage.until(
        "all have new owners",
        () -> leases.stream().allMatch(id -> stage.state().regions().countOwnedBy(id) == 0));
    long assigned = stage.world.nanoTime();
    stage.until("all are open", () -> stage.state().regions().unconfirmed().isEmpty());
    entries = stage.cluster.committed().sequence() - firstEntry;
    System.out.printf(
        "%d calls, %d specs, %d bytes, %d entries; owners after %d ms, open after %d ms%n",
        calls,
        specs,
        bytes,
        entries,
        (assigned - start) / 1_000_000,
        (stage.world.nanoTime() - start) / 1_000_000);
  }

  private void addTenant(String database) {
    stage.await(
        stage.change(new SchemaChange.CreateDatabase(database, Database.Options.DEFAULT, false)));
    for (int fields : FIELDS) {
      List<ColumnDefinition> columns = new ArrayList<>(Stage.createTable("any", 1).columns());
      IntStream.range(0, fields).forEach(i -> columns.add(Stage.field("f" + fields + "_" + i)));
      stage.await(
          stage.change(
              new SchemaChange.CreateTable(database, "t" + fields, columns, "farm", 28, 0, false)));
    }
  }
}

package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.model.StatementTry;
import io.tallow.wire.CoordinatorRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The coordinators' room for the idempotency keys of INSERTs. */
final class SharedKeysTest {
  private final Stage stage = new Stage(1, null, SimulatedCluster::deployOnAmpleCores);

  @Test
  void fiveTenantsWithAllTheirKeysLeaveSomeForASixth() {
    addTenants(6);
    for (int tenant = 0; tenant < 5; tenant++) {
      for (int first = 0; first < 10_000; first += 1000) {
        stage.await(note("d" + tenant, first, 1000));
      }
    }

    note("d0", 10_000, 1);
    note("d5", 0, 1000);
    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(stage.state().statementKeys().countOf("d0")).isEqualTo(10_000);
    assertThat(stage.state().statementKeys().countOf("d5")).isEqualTo(1000);
  }

  @Test
  void noNumberOfTenantsLeavesNoneForTheLast() {
    addTenants(24);
    for (int tenant = 0, free = 60_000; free > 0; tenant++) {
      int taken = Math.min(10_000, Math.ceilDiv(free, 2));
      for (int first = 0; first < taken; first += 1000) {
        stage.await(note("d" + tenant, first, Math.min(1000, taken - first)));
      }
      free -= taken;
    }

    note("d23", 0, 500);
    stage.world.runFor(Duration.ofSeconds(2));

    int databases = stage.state().catalog().databases().size();
    assertThat(stage.state().statementKeys().countOf("d23")).isEqualTo(10_000 / databases);
  }

  private void addTenants(int count) {
    stage.stopLoad();
    for (int tenant = 0; tenant < count; tenant++) {
      stage.await(
          stage.change(
              new SchemaChange.CreateDatabase("d" + tenant, Database.Options.DEFAULT, false)));
    }
  }

  private CompletableFuture<Void> note(String database, int first, int count) {
    long id = stage.state().catalog().database(database).id();
    return CompletableFuture.allOf(
        IntStream.range(first, first + count)
            .mapToObj(key ->
                stage.ask(
                    new CoordinatorRequest.NoteTry(
                        database, "key " + key, StatementTry.begun(key), id)))
            .toArray(CompletableFuture[]::new));
  }
}

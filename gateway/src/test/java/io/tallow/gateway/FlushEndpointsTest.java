package io.tallow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.SchemaChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FlushEndpointsTest extends GatewayOnPorts {
  private static final int TABLES = 500;

  /** Flushes that all begin together miss their commits' time limits together. */
  @Test
  void aDatabaseOfManyTablesIsFlushedAFewAtATime() throws Exception {
    start("root", 256 * MEBIBYTE);
    onLoop(() -> {
      for (int i = 0; i < TABLES; i++) {
        coordinator.ensure(new SchemaChange.EnsureTable("north", "t" + i, List.of()));
      }
    });
    storage.gate = new CompletableFuture<>();

    var flush = sendAsync("POST", "/admin/flush?db=north&p=root");
    await(() -> storage.flushes.get() > 0);
    assertThat(post("/sql?db=north&p=root", text("SELECT * FROM t0")).statusCode()).isEqualTo(200);

    assertThat(storage.flushes).hasValueLessThan(TABLES / 10);
    onLoop(() -> storage.gate.complete(null));
    assertThat(flush.join().statusCode()).isEqualTo(200);
    assertThat(storage.flushes).hasValue(TABLES);
  }
}

package io.tallow.simulation;

import io.tallow.wire.Address;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Charges a gateway for parsing rows and planning statements, when their outcome first leaves. */
final class CostlyGatewayNetwork implements Network {
  private static final int MOST_ROWS_ON_THE_LOOP = 2;

  private final World world;
  private final Loop loop;
  private final Network real;
  private final Set<Object> paid = Collections.newSetFromMap(new IdentityHashMap<>());

  CostlyGatewayNetwork(World world, Loop loop, Network real) {
    this.world = world;
    this.loop = loop;
    this.real = real;
  }

  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    if (request instanceof StorageRequest.Scan scan && paid.add(scan.plan())) {
      Cost.PLAN_STATEMENT.spend(world, 1);
    } else if (request instanceof StorageRequest.Write write) {
      int rows = 0;
      for (StorageRequest.Batch batch : write.batches()) {
        rows += paid.add(batch.rows()) ? Cost.rowsIn(batch.rows()) : 0;
      }
      if (rows > MOST_ROWS_ON_THE_LOOP) {
        return Cost.PARSE_ROW
            .spendOnWorkers(world, rows, loop)
            .thenCompose(_ -> real.call(to, request, timeout));
      }
      Cost.PARSE_ROW.spend(world, rows);
    }
    return real.call(to, request, timeout);
  }

  @Override
  public Stamp stamp() {
    return real.stamp();
  }

  @Override
  public void serve(Handler handler) {
    real.serve(handler);
  }

  @Override
  public boolean isSilent(Address node) {
    return real.isSilent(node);
  }

  @Override
  public boolean isUnreachable(Address node) {
    return real.isUnreachable(node);
  }
}

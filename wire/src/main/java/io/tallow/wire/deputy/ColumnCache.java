package io.tallow.wire.deputy;

import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CallFailure;
import io.tallow.wire.DeputyRequest.Columns;
import io.tallow.wire.DeputyRequest.Order;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Completes the leader's orders with columns that it has sent before, and takes them to their
 * owner. After a blackout most of the bytes are columns, which many owners of a cell need alike.
 */
final class ColumnCache {
  private static final Duration MEMORY = Columns.KEPT_FOR.plus(Columns.KEPT_FOR);

  private final Loop loop;
  private final Network network;
  private final SequencedMap<Long, List<Column>> byKey = new LinkedHashMap<>();
  private long count;
  private Loop.Timer forgetting = () -> {};

  ColumnCache(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  CompletableFuture<StorageRequest.Applied> deliver(Order order) {
    forgetting.cancel();
    forgetting = loop.schedule(MEMORY, () -> keepAtMost(0));
    // Later orders rely on all of them, even if this one fails.
    order.columns().forEach(this::keep);
    Map<Long, List<Column>> byTable = new HashMap<>();
    for (Columns table : order.columns()) {
      List<Column> columns = table.columns() == null ? byKey.get(table.key()) : table.columns();
      if (columns == null) {
        return CompletableFuture.failedFuture(
            new TallowException(ErrorCode.UNKNOWN_OBJECT, "the deputy lacks a table's columns"));
      }
      byTable.put(table.tableId(), columns);
    }
    // Two leaders may each have filled their share.
    keepAtMost(2L * Columns.MOST_KEPT);
    return network
        .call(
            order.owner(),
            order.outline().withColumns(byTable),
            Duration.ofMillis(order.timeoutMillis()))
        .exceptionally(failure -> {
          throw TallowException.unwrap(failure) instanceof CallFailure call
              ? new TallowException(
                  ErrorCode.UNAVAILABLE, "the owner did not answer: " + call.kind())
              : TallowException.of(failure);
        });
  }

  private void keep(Columns table) {
    List<Column> columns = table.columns();
    if (columns != null && table.key() != 0 && byKey.putIfAbsent(table.key(), columns) == null) {
      count += columns.size();
    }
  }

  private void keepAtMost(long columns) {
    while (count > columns) {
      count -= byKey.pollFirstEntry().getValue().size();
    }
  }
}

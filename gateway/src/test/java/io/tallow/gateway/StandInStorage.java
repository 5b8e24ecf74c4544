package io.tallow.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.batch.Cells;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Batch;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.peers.PeerService;
import io.tallow.wire.runtime.Network;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Records what it is sent, and answers as a test tells it to. */
public final class StandInStorage {
  /** The next answers. After them, everything is DONE. */
  public final Queue<Outcome> answers = new ConcurrentLinkedQueue<>();

  public final List<Batch> received = new CopyOnWriteArrayList<>();
  public final List<Batch> stored = new CopyOnWriteArrayList<>();
  public final AtomicInteger flushes = new AtomicInteger();

  /** Writes and flushes are answered once this is complete. */
  public volatile CompletableFuture<Void> gate = completedFuture(null);

  public volatile CompletableFuture<?> lastReply;

  public StandInStorage(Network network) {
    network.serve(
        new PeerService(
            network,
            request -> {
              if (request instanceof StorageRequest.Write write) {
                List<Outcome> outcomes = write.batches().stream().map(this::take).toList();
                lastReply = gate.thenApply(_ -> new StorageRequest.Written(outcomes, 0L, null));
                return lastReply;
              }
              if (request instanceof StorageRequest.Scan) {
                var noRows = new ScanResult.Page(List.of(), 0, List.of(), ScanStatistics.NONE);
                return completedFuture(new StorageRequest.Scanned(nextAnswer(), noRows));
              }
              if (request instanceof StorageRequest.Flush) {
                flushes.incrementAndGet();
                return gate.thenApply(_ -> nextAnswer());
              }
              return completedFuture(nextAnswer());
            }));
  }

  private Outcome take(Batch batch) {
    Outcome outcome = nextAnswer();
    received.add(batch);
    if (outcome == Outcome.DONE) {
      stored.add(batch);
    }
    return outcome;
  }

  private Outcome nextAnswer() {
    return Objects.requireNonNullElse(answers.poll(), Outcome.DONE);
  }

  /** The first field of each stored row, as a double, by time. */
  public Map<Long, Double> firstValues() {
    Map<Long, Double> values = new TreeMap<>();
    for (Batch batch : stored) {
      for (var rows = new RowBatchReader(batch.rows()); rows.next(); ) {
        if (rows.fieldCount() == 0) {
          values.put(rows.time(), null);
          continue;
        }
        int tail = rows.cellsOffset() + rows.fieldCount() * Cells.BYTES;
        long bits = Cells.doubleBits(batch.rows(), rows.cellsOffset(), tail);
        values.put(rows.time(), Double.longBitsToDouble(bits));
      }
    }
    return values;
  }
}

package io.tallow.disk.client;

import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest.Page;
import io.tallow.wire.DiskRequest.ReadRecords;
import io.tallow.wire.DiskRequest.ReadRecordsTogether;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads regions' records from logs, with only a few calls under way. After a failover every region
 * reads at once. Reads that queued on the disks would be hedged, time out and be repeated, so they
 * queue here, where their time has not begun. Reads that wait for the same disks share a call.
 */
final class RecordReads {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int MOST_CALLS = 4;
  private static final int MOST_READS_A_CALL = 256;

  /** A read goes alone after a shared call has failed, so that it fails only for its own sake. */
  private record Read(ReadRecords request, CompletableFuture<Page> page, boolean goesAlone) {}

  private final Loop loop;
  private final HedgedReads disks;

  private final SequencedMap<List<Address>, Deque<Read>> waiting = new LinkedHashMap<>();
  private int calls;

  RecordReads(Loop loop, HedgedReads disks) {
    this.loop = loop;
    this.disks = disks;
  }

  CompletableFuture<Page> read(List<Address> sources, ReadRecords request) {
    var read = new Read(request, new CompletableFuture<>(), false);
    queueFor(sources).add(read);
    startCalls();
    return read.page;
  }

  private Deque<Read> queueFor(List<Address> sources) {
    return waiting.computeIfAbsent(sources, _ -> new ArrayDeque<>());
  }

  private void startCalls() {
    while (calls < MOST_CALLS && !waiting.isEmpty()) {
      var next = waiting.pollFirstEntry();
      List<Read> reads = take(next.getValue());
      if (!next.getValue().isEmpty()) {
        waiting.putLast(next.getKey(), next.getValue());
      }
      calls++;
      (reads.size() == 1 ? callAlone(next.getKey(), reads.getFirst()) : call(next.getKey(), reads))
          .whenCompleteAsync(
              (_, _) -> {
                calls--;
                startCalls();
              },
              loop);
    }
  }

  /**
   * Takes only a share of the last queue, so that a few large regions are still read side by side.
   * While reads wait for other disks too, those fill the other calls.
   */
  private List<Read> take(Deque<Read> queue) {
    int shares = Math.max(1, MOST_CALLS - waiting.size());
    int most = Math.min(MOST_READS_A_CALL, Math.ceilDiv(queue.size(), shares));
    List<Read> reads = new ArrayList<>(List.of(queue.remove()));
    while (reads.size() < most && !reads.getFirst().goesAlone && !queue.element().goesAlone) {
      reads.add(queue.remove());
    }
    return reads;
  }

  private CompletableFuture<?> callAlone(List<Address> sources, Read read) {
    return disks
        .read(sources, read.request, TIMEOUT)
        .handle((page, failure) ->
            failure == null ? read.page.complete(page) : read.page.completeExceptionally(failure));
  }

  private CompletableFuture<?> call(List<Address> sources, List<Read> reads) {
    return disks
        .read(sources, new ReadRecordsTogether(reads.stream().map(Read::request).toList()), TIMEOUT)
        .whenComplete((reply, failure) -> {
          List<Page> pages = failure == null ? reply.pages() : List.of();
          for (Read left : reads.subList(pages.size(), reads.size()).reversed()) {
            queueFor(sources).push(new Read(left.request, left.page, failure != null));
          }
          for (int i = 0; i < pages.size(); i++) {
            reads.get(i).page.complete(pages.get(i));
          }
        });
  }
}

package io.tallow.disk.client;

import io.tallow.disk.LogWriter;
import io.tallow.disk.SharedLog;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorClient;
import io.tallow.wire.DiskRequest.ReadRecords;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Logs on disk nodes, each entry on at least two. */
public final class QuorumLog implements SharedLog {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  private final Loop loop;
  private final Network network;
  private final CoordinatorClient coordinator;
  private final HedgedReads reads;

  public QuorumLog(Loop loop, Network network, CoordinatorClient coordinator) {
    this.loop = loop;
    this.network = network;
    this.coordinator = coordinator;
    this.reads = new HedgedReads(loop, network);
  }

  @Override
  public LogWriter openWriter(long lease) {
    QuorumWriter writer = new QuorumWriter(loop, network, coordinator, lease);
    writer.start();
    return writer;
  }

  @Override
  public CompletableFuture<List<byte[]>> read(long regionId, LogSpan span) {
    CompletableFuture<List<byte[]>> payloads = CompletableFuture.completedFuture(new ArrayList<>());
    long covered = span.firstEntry();
    for (Segment segment : span.segments()) {
      long end = Math.min(span.endEntry(), segment.endEntry());
      if (segment.firstEntry() <= covered && covered < end) {
        ReadRecords request =
            new ReadRecords(segment.lease(), regionId, span.epoch(), covered, end);
        CompletableFuture<List<byte[]>> part = readPages(segment, request, new ArrayList<>());
        payloads = payloads.thenCombine(part, QuorumLog::appended);
        covered = end;
      }
    }
    if (covered < span.endEntry()) {
      return CompletableFuture.failedFuture(
          new TallowException(
              ErrorCode.INTERNAL, "no segment holds entry " + covered + " of " + span));
    }
    return payloads;
  }

  private CompletableFuture<List<byte[]>> readPages(
      Segment segment, ReadRecords request, List<byte[]> payloads) {
    List<Address> sources = new ArrayList<>(Replicas.addresses(segment.replicas()));
    if (sources.size() > 1 && request.regionId() % 2 == 1) {
      // A seal puts two whole copies first, and a failover's regions share them.
      Collections.swap(sources, 0, 1);
    }
    return reads
        .read(sources, request, READ_TIMEOUT)
        .thenCompose(page -> {
          payloads.addAll(page.items());
          if (page.endEntry() == request.endEntry()) {
            return CompletableFuture.completedFuture(payloads);
          }
          ReadRecords rest =
              new ReadRecords(
                  request.lease(),
                  request.regionId(),
                  request.epoch(),
                  page.endEntry(),
                  request.endEntry());
          return readPages(segment, rest, payloads);
        });
  }

  private static List<byte[]> appended(List<byte[]> earlier, List<byte[]> later) {
    earlier.addAll(later);
    return earlier;
  }
}

package io.tallow.disk.client;

import io.tallow.disk.LogRecord;
import io.tallow.disk.LogWriter;
import io.tallow.disk.SharedLog;
import io.tallow.disk.log.EntryFormat;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.DiskRequest.ReadRecords;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Segment;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Logs on disk nodes, each entry on a quorum of them. */
public final class QuorumLog implements SharedLog {

  private static final long MOST_LAG_BYTES = 64 << 20;
  private static final Duration READ_LIMIT = Duration.ofSeconds(3);

  private final Loop loop;
  private final Network network;
  private final CoordinatorClient coordinator;
  private final HedgedReads disks;
  private final RecordReads reads;
  private final long mostLagBytes;
  private @Nullable QuorumWriter latest;

  public QuorumLog(Loop loop, Network network, CoordinatorClient coordinator) {
    this(loop, network, coordinator, MOST_LAG_BYTES);
  }

  /** A writer gives up a replica that is further behind the quorum than it has memory for. */
  public QuorumLog(Loop loop, Network network, CoordinatorClient coordinator, long lagMemory) {
    this.mostLagBytes = Math.min(MOST_LAG_BYTES, lagMemory);
    this.loop = loop;
    this.network = network;
    this.coordinator = coordinator;
    this.disks = new HedgedReads(loop, network);
    this.reads = new RecordReads(loop, disks);
  }

  @Override
  public LogWriter openWriter(long lease) {
    QuorumWriter writer = new QuorumWriter(loop, network, coordinator, lease, mostLagBytes);
    latest = writer;
    writer.start();
    return writer;
  }

  /** Whether the cluster has the hosts and the settings to survive the loss of two. */
  boolean notesMisses() {
    return latest != null && latest.notesMisses();
  }

  /** The syncs that the latest log needs for each entry now. */
  int syncsNeeded() {
    return latest == null ? 2 : latest.syncsNeeded();
  }

  @Override
  public CompletableFuture<Page> read(long regionId, LogSpan span, int bytes) {
    long first = span.firstEntry();
    if (first >= span.endEntry()) {
      return CompletableFuture.completedFuture(new Page(List.of(), new long[0], null));
    }
    for (Segment segment : span.segments()) {
      long end = Math.min(span.endEntry(), segment.endEntry());
      if (segment.firstEntry() <= first && first < end) {
        if (segment.withdrawn()) {
          return CompletableFuture.completedFuture(
              new Page(List.of(), new long[0], span.from(end)));
        }
        var request =
            new ReadRecords(
                segment.lease(), span.filedUnder(regionId), span.epoch(), first, end, bytes);
        return reads
            .read(sourcesOf(segment, regionId), request)
            .thenApply(page -> new Page(page.items(), page.entries(), span.from(page.endEntry())));
      }
    }
    return CompletableFuture.failedFuture(
        new TallowException(ErrorCode.INTERNAL, "no segment holds entry " + first + " of " + span));
  }

  @Override
  public CompletableFuture<Entries> readAll(List<Segment> segments, long first, long endEntry) {
    for (Segment segment : segments) {
      long end = Math.min(endEntry, segment.endEntry());
      if (segment.firstEntry() <= first && first < end) {
        return segment.withdrawn()
            ? CompletableFuture.completedFuture(new Entries(List.of(), new long[0], end))
            : disks
                .read(
                    Replicas.addresses(segment.replicas()),
                    new DiskRequest.ReadEntries(segment.lease(), first, end),
                    READ_LIMIT)
                .thenApply(QuorumLog::recordsOf);
      }
    }
    return CompletableFuture.failedFuture(
        new TallowException(ErrorCode.UNAVAILABLE, "no segment is known to hold entry " + first));
  }

  private static Entries recordsOf(DiskRequest.Page page) {
    List<LogRecord> records = new ArrayList<>();
    LongArrayList entries = new LongArrayList();
    for (int i = 0; i < page.items().size(); i++) {
      for (LogRecord record : EntryFormat.decode(page.items().get(i))) {
        records.add(record);
        entries.add(page.entries()[i]);
      }
    }
    return new Entries(records, entries.toLongArray(), page.endEntry());
  }

  private static List<Address> sourcesOf(Segment segment, long regionId) {
    List<Address> sources = new ArrayList<>(Replicas.addresses(segment.replicas()));
    if (sources.size() > 1 && regionId % 2 == 1) {
      // A seal puts two whole copies first, and a failover's regions share them.
      Collections.swap(sources, 0, 1);
    }
    return sources;
  }
}

package io.tallow.disk.log;

import io.tallow.disk.DiskSettings;
import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.io.DiskCondition.Need;
import io.tallow.disk.io.WorkLimit;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.DiskRequest.HeldEntries;
import io.tallow.wire.DiskRequest.HeldLog;
import io.tallow.wire.DiskRequest.Page;
import io.tallow.wire.DiskRequest.ReadEntries;
import io.tallow.wire.DiskRequest.ReadRecords;
import io.tallow.wire.Done;
import io.tallow.wire.LogPressure;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copies of logs: it stores, finds and trims entries, whoever sent them. */
public final class LogStore {
  private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);
  private static final int PAGE_BYTES = 2 << 20;
  private static final int PAGE_ENTRIES = 4096;
  private static final int MOST_READS = 8;
  private static final int MOST_WAITING_READS = 20_000;

  /** Reads what a page wants of one entry. It blocks. */
  private interface Extractor {
    List<byte[]> extract(long entry, Location location) throws IOException;
  }

  private record Wanted(long entry, Location location) {}

  private record PagePlan(
      long lease, List<Wanted> wanted, long first, long end, int mostBytes, Extractor extractor) {}

  private record Reading(Page page, @Nullable Wanted damaged) {}

  private final Loop loop;
  private final Loop journalLoop;
  private final Journal journal;
  private final NavigableMap<Long, LogCopy> copies;
  private final WorkLimit reads;

  private LogStore(
      Loop loop, Loop journalLoop, Journal journal, NavigableMap<Long, LogCopy> copies) {
    this.loop = loop;
    this.journalLoop = journalLoop;
    this.journal = journal;
    this.copies = copies;
    this.reads = new WorkLimit(loop, MOST_READS, MOST_WAITING_READS);
  }

  public static CompletableFuture<LogStore> open(
      Loop loop, Loop journalLoop, Volume volume, DiskCondition condition, DiskSettings settings) {
    NavigableMap<Long, LogCopy> copies = new TreeMap<>();
    JournalScan.Findings findings =
        new JournalScan.Findings() {
          @Override
          public void intact(Directory directory, Location location) {
            copyIn(copies, directory.lease()).add(directory, location);
          }

          @Override
          public void existed(long lease, long entry) {
            copyIn(copies, lease).noteExistence(entry);
          }
        };
    return loop.offload(() -> JournalFiles.recover(volume, findings))
        .thenApply(found ->
            new JournalFiles(journalLoop, volume, condition, settings.journalFileBytes(), found))
        .thenApply(files -> new Journal(journalLoop, condition, settings, files))
        .thenApply(journal -> new LogStore(loop, journalLoop, journal, copies));
  }

  private static LogCopy copyIn(Map<Long, LogCopy> copies, long lease) {
    return copies.computeIfAbsent(lease, _ -> new LogCopy());
  }

  private LogCopy copy(long lease) {
    return copyIn(copies, lease);
  }

  /**
   * Verifies consecutive entries, and completes once they are synced and can be read.
   *
   * @param urgent a failover waits for them, and so does all that could free space
   */
  public CompletableFuture<Done> store(
      long lease, long firstEntry, List<byte[]> entries, boolean urgent) {
    return onJournalLoop(
        () -> journal.append(lease, firstEntry, entries, urgent ? Need.FAILOVER : Need.USUAL));
  }

  /** Use it only on its own loop. */
  Journal journal() {
    return journal;
  }

  /** Runs work on the journal's loop. The result completes on the node's main loop. */
  public <T> CompletableFuture<T> onJournalLoop(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, journalLoop)
        .thenCompose(result -> result)
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  /** Every use of the index begins with this, and so sees all entries that were acknowledged. */
  private void indexSynced() {
    for (Journal.Synced entry; (entry = journal.takeSynced()) != null; ) {
      copy(entry.directory().lease()).add(entry.directory(), entry.location());
      entry.location().file().release();
    }
  }

  public CompletableFuture<Page> read(ReadRecords request) {
    return read(List.of(request)).thenApply(List::getFirst);
  }

  /** Gives the pages of the first requests, as far as they are about one page's work together. */
  public CompletableFuture<List<Page>> read(List<ReadRecords> requests) {
    indexSynced();
    return reads.run(() -> {
      var reader =
          new RecordReader(
              LongOpenHashSet.toSet(requests.stream().mapToLong(ReadRecords::regionId)));
      List<PagePlan> plans = new ArrayList<>();
      for (int entries = 0; plans.size() < requests.size() && entries < PAGE_ENTRIES; ) {
        plans.add(plan(requests.get(plans.size()), reader));
        entries += plans.getLast().wanted().size();
      }
      return readPages(plans);
    });
  }

  public CompletableFuture<Page> read(ReadEntries request) {
    long lease = request.lease();
    indexSynced();
    return reads.run(() -> {
      long end = servableEnd(lease, request.firstEntry(), request.endEntry());
      PagePlan plan =
          plan(
              lease,
              LongStream.range(request.firstEntry(), end).iterator(),
              request.firstEntry(),
              end,
              PAGE_BYTES,
              (entry, location) -> List.of(EntryReader.entry(lease, entry, location)));
      return readPages(List.of(plan)).thenApply(List::getFirst);
    });
  }

  private PagePlan plan(ReadRecords request, RecordReader reader) {
    long lease = request.lease();
    long end = servableEnd(lease, request.firstEntry(), request.endEntry());
    return plan(
        lease,
        copy(lease).entriesOf(request.regionId(), request.firstEntry(), end).iterator(),
        request.firstEntry(),
        end,
        Math.clamp(request.bytes(), 1, PAGE_BYTES),
        (entry, location) ->
            reader.payloads(lease, entry, location, request.regionId(), request.epoch()));
  }

  /** A page must not pass over an absent entry, which may hold a record that the reader needs. */
  private long servableEnd(long lease, long firstEntry, long endEntry) {
    long end = Math.min(endEntry, copy(lease).nextAbsent(firstEntry));
    if (end <= firstEntry) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE, "this disk lacks entry " + firstEntry + " of lease " + lease);
    }
    return end;
  }

  private PagePlan plan(
      long lease,
      PrimitiveIterator.OfLong entries,
      long first,
      long end,
      int mostBytes,
      Extractor extractor) {
    LogCopy copy = copy(lease);
    List<Wanted> wanted = new ArrayList<>();
    while (entries.hasNext() && wanted.size() < PAGE_ENTRIES) {
      long entry = entries.nextLong();
      wanted.add(new Wanted(entry, copy.location(entry)));
    }
    long pageEnd = entries.hasNext() ? entries.nextLong() : end;
    return new PagePlan(lease, wanted, first, pageEnd, mostBytes, extractor);
  }

  private CompletableFuture<List<Page>> readPages(List<PagePlan> plans) {
    CompletableFuture<List<Reading>> read =
        plans.stream().allMatch(plan -> plan.wanted().isEmpty())
            ? CompletableFuture.completedFuture(extractFirst(plans))
            : loop.offload(() -> extractFirst(plans));
    return read.thenApply(readings ->
        IntStream.range(0, readings.size())
            .mapToObj(i -> checked(plans.get(i), readings.get(i)))
            .toList());
  }

  private Page checked(PagePlan plan, Reading reading) {
    long lease = plan.lease();
    Wanted damaged = reading.damaged();
    LogCopy copy = copies.get(lease);
    if (damaged != null && copy != null && copy.markDamaged(damaged.entry(), damaged.location())) {
      LOG.error("entry {} of lease {} is damaged on this disk", damaged.entry(), lease);
    }
    if (reading.page().endEntry() == plan.first()) {
      throw new TallowException(
          ErrorCode.CORRUPT, "entry " + plan.first() + " of lease " + lease + " is damaged");
    }
    return reading.page();
  }

  private static List<Reading> extractFirst(List<PagePlan> plans) {
    List<Reading> readings = new ArrayList<>();
    for (long bytes = 0; readings.size() < plans.size() && bytes < PAGE_BYTES; ) {
      PagePlan plan = plans.get(readings.size());
      readings.add(extractAll(plan.wanted(), plan.end(), plan.mostBytes(), plan.extractor()));
      bytes += readings.getLast().page().items().stream().mapToLong(item -> item.length).sum();
    }
    return readings;
  }

  private static Reading extractAll(
      List<Wanted> wanted, long end, int mostBytes, Extractor extractor) {
    List<byte[]> items = new ArrayList<>();
    LongArrayList entries = new LongArrayList();
    long bytes = 0;
    for (Wanted next : wanted) {
      if (bytes >= mostBytes) {
        return new Reading(new Page(items, entries.toLongArray(), next.entry()), null);
      }
      try {
        for (byte[] item : extractor.extract(next.entry(), next.location())) {
          items.add(item);
          entries.add(next.entry());
          bytes += item.length;
        }
      } catch (IOException _) {
        return new Reading(new Page(items, entries.toLongArray(), next.entry()), next);
      }
    }
    return new Reading(new Page(items, entries.toLongArray(), end), null);
  }

  public List<Long> leases() {
    indexSynced();
    return List.copyOf(copies.keySet());
  }

  /** Returns the first entry from one on that is absent or damaged, and not trimmed. */
  public long intactEnd(long lease, long from) {
    indexSynced();
    LogCopy copy = copy(lease);
    return copy.intactEnd(Math.max(from, copy.trimmedBefore()));
  }

  public HeldLog held(long lease) {
    indexSynced();
    LogCopy copy = copy(lease);
    List<HeldEntries> runs = new ArrayList<>();
    long first = copy.nextPresent(0);
    while (first != Long.MAX_VALUE) {
      runs.add(new HeldEntries(first, copy.nextAbsent(first)));
      first = copy.nextPresent(runs.getLast().endEntry());
    }
    // A log that has left this disk is trimmed past its last entry here, and a seal counts that.
    return new HeldLog(lease, runs, Math.max(copy.endEntry(), copy.trimmedBefore()));
  }

  /** Returns the first entry held from one on, or {@code Long.MAX_VALUE}. */
  public long nextHeld(long lease, long from) {
    indexSynced();
    return copy(lease).nextPresent(from);
  }

  /** Returns one past the last entry that this disk is known to have synced. */
  public long endEntry(long lease) {
    indexSynced();
    return copy(lease).endEntry();
  }

  public LogPressure pressureOn(long lease) {
    indexSynced();
    LogCopy copy = copies.get(lease);
    return copy == null ? LogPressure.NONE : journal.budget().pressureOn(copy);
  }

  public void trim(long lease, long beforeEntry) {
    indexSynced();
    copy(lease).trim(beforeEntry);
  }

  public void forget(long lease) {
    trim(lease, Long.MAX_VALUE);
    copies.remove(lease);
  }

  /** Does the journal's housekeeping. Call it about once a second. */
  public void tick() {

    indexSynced();
    journalLoop.execute(journal::tick);
  }
}

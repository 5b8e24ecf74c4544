package io.tallow.disk.log;

import io.tallow.disk.DiskSettings;
import io.tallow.disk.io.DamageException;
import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.io.DiskCondition.Need;
import io.tallow.disk.io.WorkLimit;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.LogCopy.Wanted;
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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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

  private record PagePlan(
      long lease, List<Wanted> wanted, long first, long end, int mostBytes, Extractor extractor) {}

  private record Reading(Page page, @Nullable Wanted damaged) {}

  private final Loop loop;
  private final Loop journalLoop;
  private final Journal journal;
  private final NavigableMap<Long, LogCopy> copies;
  private final IndexCache indexes;
  private final WorkLimit reads;

  private LogStore(
      Loop loop,
      Loop journalLoop,
      Journal journal,
      NavigableMap<Long, LogCopy> copies,
      IndexCache indexes) {
    this.indexes = indexes;
    this.loop = loop;
    this.journalLoop = journalLoop;
    this.journal = journal;
    this.copies = copies;
    this.reads = new WorkLimit(loop, MOST_READS, MOST_WAITING_READS);
  }

  public static CompletableFuture<LogStore> open(
      Loop loop, Loop journalLoop, Volume volume, DiskCondition condition, DiskSettings settings) {
    NavigableMap<Long, LogCopy> copies = new TreeMap<>();
    var indexes = new IndexCache(settings.indexBytes());
    JournalScan.Findings findings =
        new JournalScan.Findings() {
          @Override
          public void intact(Directory directory, Location location) {
            copyIn(copies, indexes, directory.lease()).add(directory, location);
          }

          @Override
          public void existed(long lease, long entry) {
            copyIn(copies, indexes, lease).noteExistence(entry);
          }
        };
    return loop.offload(() -> JournalFiles.recover(volume, findings))
        .thenApply(found ->
            new JournalFiles(journalLoop, volume, condition, settings.journalFileBytes(), found))
        .thenApply(files -> new Journal(journalLoop, condition, settings, files))
        .thenApply(journal -> new LogStore(loop, journalLoop, journal, copies, indexes));
  }

  private static LogCopy copyIn(Map<Long, LogCopy> copies, IndexCache indexes, long lease) {
    return copies.computeIfAbsent(lease, _ -> new LogCopy(indexes));
  }

  private LogCopy copy(long lease) {
    return copyIn(copies, indexes, lease);
  }

  /** Verifies consecutive entries, and completes once they are synced and can be read. */
  public CompletableFuture<Done> store(
      long lease, long firstEntry, List<byte[]> entries, Need need) {
    return onJournalLoop(() -> journal.append(lease, firstEntry, entries, need));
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
    ReadRecords first = requests.getFirst();
    return reads.run(
        () -> withIndexOf(first.lease(), first.firstEntry(), () -> readPages(plan(requests))));
  }

  private List<PagePlan> plan(List<ReadRecords> requests) {
    var reader =
        new RecordReader(LongOpenHashSet.toSet(requests.stream().mapToLong(ReadRecords::regionId)));
    List<PagePlan> plans = new ArrayList<>();
    for (int entries = 0; plans.size() < requests.size() && entries < PAGE_ENTRIES; ) {
      ReadRecords next = requests.get(plans.size());
      PagePlan plan =
          plan(
              next.lease(),
              next.regionId(),
              next.firstEntry(),
              next.endEntry(),
              Math.clamp(next.bytes(), 1, PAGE_BYTES),
              (entry, location) ->
                  reader.payloads(next.lease(), entry, location, next.regionId(), next.epoch()));
      if (plan.end() == plan.first()) {
        // Its index is not in memory, and is read once this request comes first.
        break;
      }
      plans.add(plan);
      entries += plan.wanted().size();
    }
    return plans;
  }

  public CompletableFuture<Page> read(ReadEntries request) {
    indexSynced();
    long lease = request.lease();
    long first = request.firstEntry();
    Extractor whole = (entry, location) -> List.of(EntryReader.entry(lease, entry, location));
    return reads.run(() ->
        withIndexOf(
                lease,
                first,
                () ->
                    readPages(
                        List.of(plan(lease, null, first, request.endEntry(), PAGE_BYTES, whole))))
            .thenApply(List::getFirst));
  }

  /** Begins a read once the index that it starts with is in memory. */
  private <T> CompletableFuture<T> withIndexOf(
      long lease, long entry, Supplier<CompletableFuture<T>> read) {
    Stretch stretch = copy(lease).stretchOf(entry);
    return stretch == null || stretch.index != null
        ? read.get()
        : indexes.restore(stretch, loop).thenCompose(_ -> withIndexOf(lease, entry, read));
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
      @Nullable Long regionId,
      long first,
      long end,
      int mostBytes,
      Extractor extractor) {
    List<Wanted> wanted = new ArrayList<>();
    long pageEnd =
        copy(lease).find(regionId, first, servableEnd(lease, first, end), PAGE_ENTRIES, wanted);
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
    if (damaged != null && copy != null && copy.markDamaged(damaged)) {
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
        Location location = next.location();
        if (location == null) {
          throw new DamageException("a log entry cannot be found");
        }
        for (byte[] item : extractor.extract(next.entry(), location)) {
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

  /** Returns the memory of the logs' indexes. */
  public long indexBytes() {
    return indexes.heapBytes();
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

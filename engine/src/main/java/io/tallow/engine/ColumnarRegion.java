package io.tallow.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.codec.Effort;
import io.tallow.engine.memtable.Memtable;
import io.tallow.engine.memtable.PagePool;
import io.tallow.engine.minutes.OpenSnapshots;
import io.tallow.engine.minutes.RecentMinutes;
import io.tallow.engine.object.Corrections;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.Primer;
import io.tallow.engine.object.RegionObjects;
import io.tallow.engine.object.Section;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.scan.Scanner;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.ObjectPart;
import io.tallow.model.RollupProgress;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Room;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One region: runs of objects, then memtables that await a flush, then the one that takes writes.
 */
final class ColumnarRegion implements RegionStore, HeirStore {
  private static final int KEY_SAMPLE = 256;
  private static final int MOST_EARLY_INDEXES = 16;
  private static final int MOST_HOT_OBJECTS = 64;

  private final ColumnarEngine.Resources resources;
  private final Scanner scanner;
  private long number;
  private boolean isPreparing;
  private final KeyRange range;
  private final RegionObjects folder;
  private final Versions versions;
  private final List<Memtable> frozen = new ArrayList<>();
  private final List<RecordingSnapshot> keptSnapshots = new ArrayList<>(0);
  private final MemtableMemory.Share memory;
  private final MemtableReaders readers;
  private final RollupKeeper rollups;
  private final DigestCheck digestCheck;
  private final Primers primers;
  private Memtable active;
  private RecentMinutes minutes;
  private OpenSnapshots.@Nullable Position flushOfMinutes;
  private @Nullable ObjectName manifest;
  private boolean listsObjectsGivenUp;
  private @Nullable RunRewriter rewriter;
  private volatile boolean closed;

  /** The primer that it opened with, if that is gone, as from a restored backup. */
  private volatile @Nullable ObjectName lostPrimer;

  /** The objects that a correction is being prepared on. */
  private Set<ObjectName> inPreparation = Set.of();

  private record Read(CompletableFuture<?> end, Snapshot objects) {}

  /** They keep the objects that interrupted steps of rollups go on reading. */
  private final List<Read> readsOfBuckets = new ArrayList<>();

  /** Halves when runs overlap so much in keys and times that no slice of them fits in memory. */
  private volatile int mostRuns = Integer.MAX_VALUE;

  ColumnarRegion(
      ColumnarEngine.Resources resources,
      Scanner scanner,
      long number,
      KeyRange range,
      RegionObjects folder,
      @Nullable ObjectName manifest,
      Manifest contents,
      Room roomForTotals) {
    this.resources = resources;
    this.scanner = scanner;
    this.number = number;
    this.range = range;
    memory = resources.memtables().new Share();
    readers = new MemtableReaders(resources.memtables());
    rollups = new RollupKeeper(resources, scanner, range, folder, this::hasTooManyMasks);
    this.folder = folder;
    this.manifest = manifest;
    // The child of a split starts from its parent's manifest.
    Predicate<Extent> isOwn = extent -> range.overlaps(extent.keys());
    Manifest own = contents.within(range);
    Primer primer = own.primer();
    if (primer != null && !primer.range().equals(range)) {
      own = own.withPrimer(null);
    }
    listsObjectsGivenUp =
        contents.allObjects().stream().map(StoredObject::extent).filter(isOwn).count()
            > own.allObjects().size();
    versions = new Versions(resources.caches(), resources.masks(), own);
    digestCheck = new DigestCheck(folder);
    primers = new Primers(resources, range, folder);
    active = newMemtable();
    minutes = new RecentMinutes(resources.minutes(), roomForTotals, range, 0, own.maxTime());
  }

  @Override
  public RegionStore takeOver() {
    memory.beginCounting();
    versions.beginCharging();
    minutes.own();
    prefetchIndexes();
    return this;
  }

  @Override
  public long heapBytes() {
    return unflushedBytes() + versions.current().maskBytes;
  }

  /**
   * Asks for the indexes of its newest hour, which then arrive while the log is replayed, so that
   * the first scan waits only for pages. If one fails, the scan that needs it asks again.
   */
  private void prefetchIndexes() {
    List<StoredObject> objects = readable().objects();
    long newest = objects.stream().mapToLong(each -> each.extent().maxTime()).max().orElse(0);
    objects.reversed().stream()
        .filter(each -> (double) newest - each.extent().maxTime() <= CompactionPolicy.HOT_NANOS)
        .limit(MOST_EARLY_INDEXES)
        .forEach(StoredObject::index);
  }

  @Override
  public CompletableFuture<?> prime(Executor large) {
    Primer primer = versions.current().manifest.primer();
    return primer == null
        ? completedFuture(true)
        : primers
            .load(primer, minutes, large)
            .thenAccept(ok -> lostPrimer = ok ? null : primer.name());
  }

  /** Returns what scans and rewrites start from. They do not wait for the check. */
  private Manifest readable() {
    var _ = digestCheck.run(manifest, versions.current().manifest);
    return digestCheck.withoutLostDigest(versions.current().manifest);
  }

  private Memtable newMemtable() {
    return new Memtable(resources.nanoClock().getAsLong(), resources.pages());
  }

  @Override
  public void apply(byte[] batch) {
    minutes.apply(batch, active, latestTimeOutsideActive());
    for (int i = 0; i < keptSnapshots.size(); i++) {
      keptSnapshots.get(i).noteWrite(batch);
    }
    memory.setUnflushed(unflushedBytes());
  }

  private long latestTimeOutsideActive() {
    long latest = versions.current().manifest.maxTime();
    for (int i = 0; i < frozen.size(); i++) {
      latest = Math.max(latest, frozen.get(i).maxTime());
    }
    return latest;
  }

  @Override
  public Snapshot pin() {
    return pin(null);
  }

  private Pin pin(@Nullable Reservation keeper) {
    Versions.Version version = versions.pin();
    List<Memtable> memtables = unflushed();
    return new Pin(version, readers.open(memtables, keeper), viewWith(memtables, true));
  }

  @Override
  public KeptSnapshot keep(Reservation account, boolean isCorrected) {
    var laterWrites = new Memtable(resources.nanoClock().getAsLong(), new PagePool(0));
    keptSnapshots.add(
        new RecordingSnapshot(
            pin(account), account, isCorrected, laterWrites, keptSnapshots::remove));

    return keptSnapshots.getLast();
  }

  @Override
  public boolean mayHaveNanosecondsAfter(long time) {
    long latest =
        Math.max(versions.current().manifest.maxTime(), active.latestTimeWithNanoseconds());
    for (Memtable memtable : frozen) {
      latest = Math.max(latest, memtable.latestTimeWithNanoseconds());
    }
    return latest > time;
  }

  private List<Memtable> unflushed() {
    List<Memtable> memtables = new ArrayList<>(frozen);
    if (!active.isEmpty()) {
      memtables.add(active);
    }
    return memtables;
  }

  @Override
  public byte[] section(Section section) {
    return versions.current().manifest.section(section);
  }

  private RegionView viewWith(List<Memtable> memtables, boolean isForQuery) {
    Versions.Version version = versions.current();
    var stamp =
        new RegionView.Stamp(number, version.number, active.position(), minutes, isForQuery);
    return new RegionView(range, stamp, readable(), viewsOf(memtables));
  }

  @Override
  public Snapshot pinObjects() {
    Versions.Version version = versions.pin();
    return () -> versions.release(version);
  }

  private static List<UnflushedRows> viewsOf(List<Memtable> memtables) {
    List<UnflushedRows> views = new ArrayList<>(memtables.size());
    memtables.forEach(memtable -> views.add(memtable.view()));
    return views;
  }

  @Override
  public long unflushedBytes() {
    long bytes = active.heapBytes();
    for (Memtable memtable : frozen) {
      bytes += memtable.heapBytes();
    }
    return bytes;
  }

  @Override
  public long storedBytes() {
    // The child of a split still lists objects that are partly its sibling's. Keys are hashes, so
    // its share of their keys is about its share of their bytes.
    return versions
        .current()
        .manifest
        .rowsAndBuckets()
        .mapToLong(
            object -> Math.round(object.summary().bytes() * range.shareOf(object.extent().keys())))
        .sum();
  }

  @Override
  public long latestArrival() {
    Manifest contents = versions.current().manifest;
    if (!contents.runs().isEmpty()) {
      return Math.min(contents.maxTime(), contents.runs().getLast().lastFlush());
    }
    return contents
        .rowsAndBuckets()
        .mapToLong(each -> each.extent().maxTime())
        .reduce(Long.MIN_VALUE, Math::max);
  }

  @Override
  public long oldestStoredTime() {
    return versions.current().manifest.minTime();
  }

  @Override
  public long oldestUnmaskedTime() {
    return versions.current().manifest.minUnmaskedTime();
  }

  @Override
  public void forgetSummaries() {
    // Summaries are filed under the number. Its low half alone tells the regions apart.
    number += 1L << Integer.SIZE;
    minutes.close();
    minutes =
        new RecentMinutes(
            resources.minutes(),
            resources.minutes(),
            range,
            active.position(),
            Math.max(active.maxTime(), latestTimeOutsideActive()));
  }

  @Override
  public long[] sampleKeys() {
    if (!active.isEmpty()) {
      return active.sampleKeys(KEY_SAMPLE);
    }
    return versions
        .current()
        .manifest
        .rowsAndBuckets()
        .mapToLong(object -> object.extent().keys().middle())
        .toArray();
  }

  @Override
  public int activeSeries() {
    return active.knownSeries();
  }

  @Override
  public Rewrite flush(TableSchema schema, long nowNanos, StoredTotals totals) {
    if (!active.isEmpty()) {
      frozen.add(active);
      replaceActive();
    }
    Manifest contents = readable();
    int end = contents.runs().size();
    RewritePlan plan =
        new RewritePlan(
            RewritePlan.Kind.FLUSH,
            range,
            contents,
            end,
            end,
            viewsOf(frozen),
            RollupKeeper.sparingUnsealed(schema, contents, nowNanos),
            nowNanos);
    boolean isAwaited = RollupKeeper.waitsForFlushOf(plan.memtables(), schema, contents, nowNanos);
    // Totals are computed from objects too.
    if (totals == StoredTotals.NONE || contents.section(Section.REMOTE).length > 0) {
      return new Replacement(plan, Effort.QUICK, isAwaited);
    }
    RegionView flushed = viewWith(frozen, false);
    endFlushOfMinutes();
    flushOfMinutes = minutes.snapshots().open(active.position());
    // Full disks take an awaited flush from a small reserve.
    Primers.Draft draft =
        totals == StoredTotals.ROLLUP || isAwaited
            ? null
            : primers.draft(minutes, plan.schema(), nowNanos);
    return new Replacement(plan, Effort.QUICK, isAwaited) {
      @Override
      CompletableFuture<Manifest> contents() {
        return super.contents()
            .thenCompose(next ->
                rollups.withMinutes(
                    next, flushed, plan.schema(), nowNanos, draft != null && draft.isWhole()))
            .thenCompose(next ->
                draft == null ? completedFuture(next) : draft.store().thenApply(next::withPrimer));
      }
    };
  }

  private void endFlushOfMinutes() {
    if (flushOfMinutes != null) {
      flushOfMinutes.close();
      flushOfMinutes = null;
    }
  }

  @Override
  public @Nullable Rewrite compact(TableSchema schema, long nowNanos, boolean full) {
    Manifest contents = readable();
    Corrections.Staged staged = contents.corrections().staged();
    if (staged != null && hasForeignStage(schema)) {
      return settle(staged.id(), false, nowNanos);
    }
    TableSchema kept = RollupKeeper.sparingUnsealed(schema, contents, nowNanos);
    if (staged == null
        && !isPreparing
        && contents.objects().stream().anyMatch(StoredObject::isRemote)
        && contents.minUnmaskedTime() < kept.expiredBefore()) {
      return maskExpired(contents, kept, nowNanos);
    }
    Set<ObjectName> held = new HashSet<>(inPreparation);
    held.addAll(staged == null ? Set.of() : staged.read());
    held.addAll(Corrections.namesOf(contents.objects().stream().filter(StoredObject::isRemote)));
    RewritePlan plan =
        new CompactionPolicy(
                range,
                contents,
                kept,
                nowNanos,
                mostRuns,
                contents.runsThrough(held),
                hasTooManyMasks())
            .plan(full);
    if (active.isEmpty() && active.knownSeries() > 0) {
      // Nothing was written since the last flush, so other regions need the room more.
      replaceActive();
    }
    return plan == null || plan.input().stream().anyMatch(StoredObject::isRemote)
        ? null
        : new Replacement(plan, !full && plan.mergesRecentRows() ? Effort.QUICK : Effort.THOROUGH);
  }

  /**
   * Writes to the times of an earlier TTL wait for its rows to go, and no rewrite may read them.
   */
  private Rewrite maskExpired(Manifest contents, TableSchema kept, long nowNanos) {
    return new Replacement(relisting(contents, kept, nowNanos), Effort.QUICK) {
      @Override
      CompletableFuture<Manifest> contents() {
        return super.contents()
            .thenApply(next -> next.maskingBefore(kept.expiredBefore(), nowNanos));
      }
    };
  }

  private RewritePlan relisting(Manifest contents, TableSchema kept, long nowNanos) {
    return new RewritePlan(
        RewritePlan.Kind.COMPACTION, range, contents, 0, 0, List.of(), kept, nowNanos);
  }

  @Override
  public @Nullable Rewrite rollUp(Upkeep upkeep, long sealableBefore) {
    Manifest contents = readable();
    // A correction changes the rows that were live when it began, however long it takes.
    long sealable =
        isPreparing || contents.corrections().staged() != null ? Long.MIN_VALUE : sealableBefore;
    for (Memtable memtable : unflushed()) {
      sealable = Math.min(sealable, memtable.view().extent().minTime());
    }
    var step = rollups.nextStep(contents, upkeep, sealable);
    return step == null
        ? null
        : new Revision() {
          @Override
          CompletableFuture<Manifest> contents() {
            return step.start().get();
          }

          @Override
          public boolean onlyFreesRoom() {
            return step.onlyFreesRoom();
          }

          @Override
          public boolean holdsUpExpiry() {
            return step.holdsUpExpiry();
          }

          @Override
          public void abandon() {
            super.abandon();
            readsOfBuckets.add(new Read(rollups.idle(), pinObjects()));
            endReadsOfBuckets();
          }
        };
  }

  @Override
  public CompletableFuture<?> bucketsComputed() {
    return rollups.idle();
  }

  @Override
  public void stopDroppedRollups(TableSchema schema) {
    rollups.keepOnly(schema.allRollups());
  }

  private void endReadsOfBuckets() {
    for (Read read : List.copyOf(readsOfBuckets)) {
      if (closed || read.end.isDone()) {
        readsOfBuckets.remove(read);
        read.objects.close();
      }
    }
  }

  @Override
  public List<RollupProgress> progressOfRollups(TableSchema schema, long nowNanos) {
    return schema.allRollups().stream()
        .map(rollup -> rollups.progressOf(rollup, versions.current().manifest, nowNanos))
        .toList();
  }

  @Override
  public boolean hasOtherRollups(TableSchema schema) {
    return RollupKeeper.differ(schema, versions.current().manifest);
  }

  @Override
  public long sealedBefore() {
    long before = Long.MIN_VALUE;
    for (StoredRollup rollup : versions.current().manifest.rollups()) {
      before = Math.max(before, rollup.sealedBefore());
    }
    return before;
  }

  @Override
  public Rewrite relist(TableSchema schema, long nowNanos) {
    TableSchema kept = RollupKeeper.sparingUnsealed(schema, readable(), nowNanos);
    return new Replacement(relisting(readable(), kept, nowNanos), Effort.QUICK);
  }

  @Override
  public Rewrite revise() {
    Manifest current = readable();
    return new Revision() {
      @Override
      CompletableFuture<Manifest> contents() {
        return completedFuture(current);
      }
    };
  }

  @Override
  public List<ObjectName> newestObjectsFirst() {
    Manifest contents = versions.current().manifest;
    Comparator<StoredObject> byTime = Comparator.comparingLong(each -> each.extent().maxTime());
    return Stream.concat(
            contents.digest().stream(), contents.allObjects().stream().sorted(byTime.reversed()))
        .map(StoredObject::name)
        .distinct()
        .toList();
  }

  @Override
  public Preparation prepare(Request request) {
    Snapshot pinned = pinObjects();
    Manifest contents = readable();
    inPreparation = Corrections.namesOf(contents.objects().stream());
    isPreparing = true;
    return new Preparer(
        resources,
        scanner,
        new RegionView(range, RegionView.Stamp.NONE, contents, List.of()),
        request,
        new Preparer.Host() {
          @Override
          public Rewrite store(
              UnflushedRows rows, BiFunction<Manifest, List<StoredObject>, Manifest> outcome) {
            Manifest current = readable();
            int end = current.runs().size();
            var plan =
                new RewritePlan(
                    RewritePlan.Kind.CORRECTION,
                    range,
                    current,
                    end,
                    end,
                    List.of(rows),
                    request.table().withHiddenRows(),
                    request.nowNanos());
            RunRewriter work = RunRewriter.of(resources, folder, plan, Effort.THOROUGH);
            rewriter = work;
            return new Revision() {
              @Override
              CompletableFuture<Manifest> contents() {
                return work.run(plan).thenApply(objects -> outcome.apply(current, objects));
              }
            };
          }

          @Override
          public void release() {
            inPreparation = Set.of();
            isPreparing = false;
            pinned.close();
          }
        });
  }

  @Override
  public @Nullable Rewrite settle(long id, boolean takesEffect, long nowNanos) {
    Manifest current = readable();
    Corrections.Staged staged = current.corrections().staged();
    if (staged == null || staged.id() != id) {
      return null;
    }
    return new Revision() {
      @Override
      CompletableFuture<Manifest> contents() {
        return completedFuture(takesEffect ? current.corrected(nowNanos) : current.staging(null));
      }

      @Override
      public void install() {
        super.install();
        if (takesEffect) {
          forgetSummaries();
          rollups.corrected(staged.times());
        }
      }
    };
  }

  @Override
  public boolean hasMasks() {
    return !versions.current().manifest.corrections().masks().isEmpty();
  }

  @Override
  public boolean hasForeignStage(TableSchema schema) {
    Corrections.Staged staged = versions.current().manifest.corrections().staged();
    return staged != null && staged.tableId() != schema.id();
  }

  @Override
  public boolean hasStagedWriteIn(TableSchema schema, ScanPlan plan) {
    Corrections.Staged staged = versions.current().manifest.corrections().staged();
    if (staged == null || !staged.isWrite() || hasForeignStage(schema)) {
      return false;
    }
    List<KeyRange> keys = plan.keyRanges(range);
    // The times of a rollup's scan are those at which its buckets begin.
    return staged.rows().stream()
        .map(StoredObject::extent)
        .filter(rows ->
            plan.table().rollup() != null
                || (rows.minTime() <= plan.maxTime() && plan.minTime() <= rows.maxTime()))
        .anyMatch(rows -> keys.stream().anyMatch(rows.keys()::overlaps));
  }

  @Override
  public OptionalLong stagedCorrection() {
    Corrections.Staged staged = versions.current().manifest.corrections().staged();
    return staged == null ? OptionalLong.empty() : OptionalLong.of(staged.id());
  }

  @Override
  public boolean hasTooManyMasks() {
    return resources.masks().isTooMuch(versions.current().maskBytes);
  }

  @Override
  public void interruptRewrite() {
    rollups.stop();
    if (rewriter != null) {
      rewriter.stop();
    }
  }

  private void replaceActive() {
    active = active.successor(memory.roomToKeep());
    memory.setKept(active.keptBytes());
  }

  @Override
  public List<ObjectName> liveObjects() {
    endReadsOfBuckets();
    return Stream.concat(
            Stream.ofNullable(manifest), versions.liveObjects().stream().map(StoredObject::name))
        .toList();
  }

  @Override
  public List<ObjectName> retainedObjects() {
    return Stream.concat(liveObjects().stream(), primerName()).toList();
  }

  private Stream<ObjectName> primerName() {
    Primer primer = versions.current().manifest.primer();
    return primer == null || primer.name().equals(lostPrimer)
        ? Stream.of()
        : Stream.of(primer.name());
  }

  @Override
  public CompletableFuture<Boolean> listsLostObjects() {
    Manifest contents = versions.current().manifest;
    return listsObjectsGivenUp
        ? completedFuture(true)
        : digestCheck.run(manifest, contents).thenApply(_ -> digestCheck.hasLostDigest(contents));
  }

  @Override
  public CompletableFuture<?> warm(long nowNanos, BitSet fields) {
    long minTime = nowNanos - CompactionPolicy.HOT_NANOS;
    BooleanSupplier wanted = () -> !closed && !resources.cache().isNearlyFull();
    CompletableFuture<Boolean> previous = completedFuture(true);
    for (Hot hot : hotObjects(minTime, fields)) {
      previous =
          previous.thenCompose(_ ->
              wanted.getAsBoolean()
                  ? hot.object.warm(minTime, hot.fields, wanted)
                  : completedFuture(false));
    }
    return previous;
  }

  @Override
  public CompletableFuture<List<ObjectPart>> hotParts(long nowNanos, BitSet fields) {
    long minTime = nowNanos - CompactionPolicy.HOT_NANOS;
    CompletableFuture<Stream<ObjectPart>> all =
        completedFuture(
            Stream.concat(Stream.ofNullable(manifest), primerName()).map(ObjectPart::whole));
    for (Hot hot : hotObjects(minTime, fields)) {
      all =
          all.thenCombine(
              hot.object.index(),
              (newer, index) ->
                  Stream.concat(newer, hot.object.partsFor(index, minTime, hot.fields).stream()));
    }
    return all.thenApply(Stream::toList);
  }

  private record Hot(StoredObject object, BitSet fields) {}

  private List<Hot> hotObjects(long minTime, BitSet fields) {
    Manifest contents = versions.current().manifest;
    Stream<Hot> buckets =
        contents.rollups().stream()
            .filter(StoredRollup::isOfMinutes)
            .flatMap(rollup -> {
              BitSet all = new BitSet();
              int first = rollup.contents().id();
              all.set(
                  FieldKind.DOUBLE.field(first),
                  FieldKind.DOUBLE.field(first + rollup.query().aggregates().size()));
              return rollup.buckets().objects().stream().map(each -> new Hot(each, all));
            });
    return Stream.concat(
            buckets, contents.objects().reversed().stream().map(each -> new Hot(each, fields)))
        .filter(hot -> hot.object.extent().maxTime() >= minTime && !hot.object.isRemote())
        .limit(MOST_HOT_OBJECTS)
        .toList();
  }

  @Override
  public void close() {
    closed = true;
    rollups.keepOnly(List.of());
    interruptRewrite();
    endReadsOfBuckets();
    endFlushOfMinutes();
    minutes.close();
    frozen.add(active);
    active = newMemtable();
    letGo(frozen, false);
    memory.setKept(0);
    versions.install(Manifest.EMPTY);
  }

  /** Takes some of the frozen memtables, and removes them. */
  private void letGo(List<Memtable> memtables, boolean areFlushed) {
    List<Memtable> gone = List.copyOf(memtables);
    memtables.clear();
    memory.setUnflushed(unflushedBytes());
    readers.letGo(gone, areFlushed, resources.nanoClock().getAsLong());
  }

  /** A snapshot, which is closed on the region's thread. */
  private final class Pin implements ViewedSnapshot {
    private final Versions.Version version;
    private final MemtableReaders.Reader reader;
    private final RegionView view;
    private final OpenSnapshots.Position position = minutes.snapshots().open(active.position());
    private boolean released;

    private Pin(Versions.Version version, MemtableReaders.Reader reader, RegionView view) {
      this.reader = reader;
      this.version = version;
      this.view = view;
    }

    @Override
    public RegionView viewFor(Reservation scan) {
      reader.scannedBy(scan);
      return view;
    }

    @Override
    public void close() {
      if (!released) {
        released = true;
        reader.close();
        position.close();
        versions.release(version);
      }
    }
  }

  /** Writes a manifest, and then switches to it. */
  private abstract class Revision implements Rewrite {
    private record Written(ObjectName manifest, Manifest contents) {}

    private final Map<Section, byte[]> sections = new EnumMap<>(Section.class);
    private volatile @Nullable Written written;

    /** Writes any new objects, and gives the manifest that lists them. */
    abstract CompletableFuture<Manifest> contents();

    @Override
    public void put(Section section, byte[] contents) {
      sections.put(section, contents);
    }

    @Override
    public CompletableFuture<ObjectName> write() {
      return contents().thenApply(this::withSections).thenCompose(this::writeManifest);
    }

    private Manifest withSections(Manifest contents) {
      Manifest result = contents.withoutFormerMinutes();
      for (Map.Entry<Section, byte[]> section : sections.entrySet()) {
        result = result.withSection(section.getKey(), section.getValue());
      }
      return result;
    }

    private CompletableFuture<ObjectName> writeManifest(Manifest contents) {
      return folder
          .write(contents.encode())
          .thenApply(name -> {
            written = new Written(name, contents);
            return name;
          });
    }

    @Override
    public void install() {
      Written outcome = requireNonNull(written);
      rewriter = null;
      endFlushOfMinutes();
      manifest = outcome.manifest();
      listsObjectsGivenUp = false;
      versions.install(outcome.contents());
    }

    @Override
    public void abandon() {
      endFlushOfMinutes();
      if (rewriter != null) {
        rewriter.evictOutput();
        rewriter = null;
      }
    }
  }

  /** Writes a plan's input again as one run, and then swaps that run in. */
  private class Replacement extends Revision {
    private final RewritePlan plan;
    private final RunRewriter work;
    private final boolean lateRowsHoldUpExpiry;

    Replacement(RewritePlan plan, Effort effort) {
      this(plan, effort, false);
    }

    Replacement(RewritePlan plan, Effort effort, boolean lateRowsHoldUpExpiry) {
      this.plan = plan;
      this.lateRowsHoldUpExpiry = lateRowsHoldUpExpiry;
      work = RunRewriter.of(resources, folder, plan, effort);
      rewriter = work;
    }

    @Override
    CompletableFuture<Manifest> contents() {
      return work.run(plan)
          .exceptionallyCompose(failure -> CompletableFuture.failedFuture(learnFrom(failure)))
          .thenApplyAsync(
              output -> rollups.afterFlush(plan.manifestWith(output), plan.memtables()),
              plan.manifest().rollups().isEmpty() && plan.schema().allRollups().isEmpty()
                  ? Runnable::run
                  : resources.workers());
    }

    @Override
    public boolean onlyFreesRoom() {
      return plan.onlyDropsObjects();
    }

    @Override
    public boolean holdsUpExpiry() {
      return plan.trimsObjects() || lateRowsHoldUpExpiry;
    }

    /** Runs that overlap must fit in memory together, so the next try takes fewer. */
    private Throwable learnFrom(Throwable failure) {
      int runs = plan.end() - plan.start();
      if (TallowException.of(failure).code() != ErrorCode.LIMIT_EXCEEDED || runs <= 2) {
        return failure;
      }
      mostRuns = Math.ceilDiv(runs, 2);
      return new TallowException(
          ErrorCode.OVERLOADED, runs + " runs are too many to merge at once");
    }

    @Override
    public void install() {
      super.install();
      minutes.rowsMayBeGoneBefore(plan.schema().oldestLiveTime(plan.nowNanos()));
      letGo(frozen.subList(0, plan.memtables().size()), true);
    }
  }
}

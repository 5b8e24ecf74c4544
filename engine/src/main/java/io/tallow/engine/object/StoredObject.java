package io.tallow.engine.object;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.series.Extent;
import io.tallow.engine.series.MaskedSource;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.ObjectName;
import io.tallow.model.ObjectPart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** An object that a manifest lists. Its index and pages are read when first needed. */
public final class StoredObject {
  /** A page is closed by the first block that takes it past one of these sizes. */
  static final int SMALL_PAGE_BYTES = 8 << 10;

  static final int LARGE_PAGE_BYTES = 64 << 10;

  private final ObjectName name;
  private final ObjectSummary summary;
  private final RegionObjects folder;
  private final PageCache cache;
  private final long indexKey;

  StoredObject(ObjectName name, ObjectSummary summary, RegionObjects folder, PageCache cache) {
    this.name = name;
    this.summary = summary;
    this.folder = folder;
    this.cache = cache;
    indexKey = cache.allocateKeys(1 + mostPages());
  }

  /** Stores a new object. With {@code keep}, it also enters the cache. */
  public static CompletableFuture<StoredObject> store(
      ObjectBuilder.Built built, RegionObjects folder, PageCache cache, boolean keep) {
    return folder
        .write(built.bytes())
        .thenApply(name -> {
          StoredObject object = new StoredObject(name, built.summary(), folder, cache);
          cache.put(object.indexKey, built.index());
          for (int page = 0; keep && page < built.index().pageCount(); page++) {
            cache.put(object.pageKey(page), built.frames().get(page));
          }
          return object;
        });
  }

  public ObjectName name() {
    return name;
  }

  public boolean isRemote() {
    return folder.isRemote(name);
  }

  public ObjectSummary summary() {
    return summary;
  }

  public Extent extent() {
    return summary.extent();
  }

  private int mostPages() {
    return summary.indexOffset() / SMALL_PAGE_BYTES + 1;
  }

  private long pageKey(int page) {
    return indexKey + 1 + page;
  }

  public CompletableFuture<ObjectIndex> index() {
    if (cache.find(indexKey) instanceof ObjectIndex index) {
      return completedFuture(index);
    }
    return cache
        .load(
            indexKey,
            () -> frame(summary.indexOffset(), summary.bytes()).thenApply(ObjectIndex::decode))
        .thenApply(ObjectIndex.class::cast);
  }

  /** Finds the pages that some stripes need for a selection. */
  public Reading reading(
      ObjectIndex index, List<Stripe> stripes, Selection selection, Corrections corrections) {
    return new Reading(index, stripes, selection, corrections.of(this));
  }

  /** Pages that are about to be read. */
  public final class Reading {
    private static final long CURSOR_BYTES = 1024;
    private static final long CURSOR_BYTES_PER_FIELD = 80;

    private final ObjectIndex index;
    private final List<Stripe> stripes;
    private final Selection selection;
    private final List<Corrections.Applied> masks;
    private final BitSet needed = new BitSet();

    private Reading(
        ObjectIndex index,
        List<Stripe> stripes,
        Selection selection,
        List<Corrections.Applied> masks) {
      this.masks = masks;
      this.index = index;
      this.stripes = stripes;
      this.selection = selection;
      for (Stripe stripe : stripes) {
        needed.set(stripe.page(0));
        for (int field : selection.fields()) {
          needed.set(stripe.page(Math.max(0, stripe.blockOf(field))));
        }
      }
    }

    /** Parts it, for a reader that has room for only one stripe at a time. */
    public Stream<Reading> byStripe() {
      return stripes.stream().map(stripe -> new Reading(index, List.of(stripe), selection, masks));
    }

    public boolean reaches(Selection part) {
      return stripes.stream().anyMatch(stripe -> part.overlaps(stripe.extent()));
    }

    /** Counts cached pages too, since the cache may let go of them while they are read. */
    public long heapBytes() {
      long bytes = CURSOR_BYTES + CURSOR_BYTES_PER_FIELD * selection.fields().length;
      for (int page = needed.nextSetBit(0); page >= 0; page = needed.nextSetBit(page + 1)) {
        bytes += index.pageBytes(page) + index.gapBetween(needed.previousSetBit(page - 1), page);
      }
      return bytes;
    }

    /** Gathers the pages. Without {@code keep}, they pass the cache by. */
    public CompletableFuture<SeriesSource> open(Decoders decoders, boolean keep) {
      byte[][] pages = new byte[needed.length()][];
      SeriesSource cursor = new ObjectCursor(stripes, pages, selection, decoders);
      if (!masks.isEmpty()) {
        cursor =
            new MaskedSource(
                cursor, selection, masks.stream().map(Corrections.Applied::mask).toList());
      }
      CompletableFuture<SeriesSource> ready = completedFuture(cursor);
      PageReads reads = null;
      for (int page = needed.nextSetBit(0); page >= 0; page = needed.nextSetBit(page + 1)) {
        if (cache.find(pageKey(page)) instanceof byte[] bytes) {
          pages[page] = bytes;
        } else {
          int missing = page;
          reads = reads == null ? new PageReads(folder) : reads;
          CompletableFuture<?> read =
              read(index, page, keep, reads).thenAccept(bytes -> pages[missing] = bytes);
          ready = ready.thenCombine(read, (source, _) -> source);
        }
      }
      if (reads != null) {
        reads.send();
      }
      return ready;
    }
  }

  private CompletableFuture<byte[]> read(
      ObjectIndex index, int page, boolean keep, PageReads reads) {
    ObjectPart part = partOf(index, page);
    return keep
        ? cache.load(pageKey(page), () -> reads.add(part)).thenApply(byte[].class::cast)
        : reads.add(part);
  }

  private ObjectPart partOf(ObjectIndex index, int page) {
    return new ObjectPart(name, index.pageOffsets()[page], index.pageBytes(page));
  }

  private CompletableFuture<byte[]> frame(int from, int to) {
    return folder
        .read(name, from, to - from)
        .thenApply(bytes -> Frames.checked(bytes, name, folder, Frames.FIRST_VERSION));
  }

  /** Caches what a scan would read, a read at a time, for as long as that is wanted. */
  public CompletableFuture<Boolean> warm(long minTime, BitSet fields, BooleanSupplier wanted) {
    return index().thenCompose(index -> warm(index, pagesFor(index, minTime, fields), 0, wanted));
  }

  private CompletableFuture<Boolean> warm(
      ObjectIndex index, BitSet pages, int fromPage, BooleanSupplier wanted) {
    var reads = new PageReads(folder);
    List<CompletableFuture<?>> loads = new ArrayList<>();
    int page = pages.nextSetBit(fromPage);
    for (long bytes = 0;
        page >= 0 && bytes < ObjectPart.MOST_BYTES_A_READ && wanted.getAsBoolean();
        page = pages.nextSetBit(page + 1)) {
      if (cache.find(pageKey(page)) == null) {
        bytes += index.pageBytes(page);
        loads.add(read(index, page, true, reads));
      }
    }
    reads.send();
    int next = page;
    return CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ ->
            next < 0 || loads.isEmpty() ? completedFuture(true) : warm(index, pages, next, wanted));
  }

  /** Gives its room in the cache back. It can still be read. */
  public void evict() {
    for (long key = indexKey; key < pageKey(mostPages()); key++) {
      cache.remove(key);
    }
  }

  private static BitSet pagesFor(ObjectIndex index, long minTime, BitSet fields) {
    BitSet pages = new BitSet();
    for (Stripe stripe : index.stripes()) {
      if (stripe.extent().maxTime() >= minTime) {
        pages.set(stripe.page(0));
        fields.stream()
            .forEach(field -> pages.set(stripe.page(Math.max(0, stripe.blockOf(field)))));
      }
    }
    return pages;
  }

  /** Lists what a scan of some fields from a time on reads: its pages, and then the index. */
  public List<ObjectPart> partsFor(ObjectIndex index, long minTime, BitSet fields) {
    List<ObjectPart> parts = new ArrayList<>();
    pagesFor(index, minTime, fields).stream().forEach(page -> parts.add(partOf(index, page)));
    parts.add(new ObjectPart(name, summary.indexOffset(), summary.bytes() - summary.indexOffset()));
    return parts;
  }
}

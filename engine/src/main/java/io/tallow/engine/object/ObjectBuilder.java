package io.tallow.engine.object;

import io.tallow.engine.series.Extent;
import io.tallow.model.bytes.ByteSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Lays stripes out in pages, and ends them with an {@link ObjectIndex}. */
public final class ObjectBuilder {
  /** That of pages whose chunks may have a {@link StoredSummary}. */
  static final int VERSION_WITH_SUMMARIES = 2;

  private final ByteSink page = new ByteSink(1024);
  private final List<byte[]> pages = new ArrayList<>();
  private final IntArrayList pageOffsets = IntArrayList.of(0);
  private final List<Stripe> stripes = new ArrayList<>();
  private final int pageBytes;
  private long textBytes;

  ObjectBuilder(boolean hasSmallPages) {
    pageBytes = hasSmallPages ? StoredObject.SMALL_PAGE_BYTES : StoredObject.LARGE_PAGE_BYTES;
  }

  /** A whole object that has no name yet. Its frames are its pages and then its index. */
  public record Built(List<byte[]> frames, ObjectIndex index, ObjectSummary summary) {
    byte[] bytes() {
      ByteSink all = new ByteSink(summary.bytes());
      frames.forEach(frame -> all.put(frame, 0, frame.length));
      return all.array();
    }
  }

  int size() {
    return pageOffsets.getInt(pages.size()) + page.size();
  }

  void addStripe(
      Extent extent,
      int[] fields,
      List<ByteSink> blocks,
      StripeContents contents,
      long stripeTextBytes,
      boolean hasSummaries) {
    int[] places = new int[fields.length * 3];
    for (int block = 0; block < fields.length; block++) {
      if (page.size() == 0) {
        Frames.open(page);
      }
      if (hasSummaries) {
        Frames.setVersion(page, VERSION_WITH_SUMMARIES);
      }
      places[block * 3] = pages.size();
      places[block * 3 + 1] = page.size();
      page.put(blocks.get(block));
      places[block * 3 + 2] = page.size();
      if (page.size() >= pageBytes) {
        closePage();
      }
    }
    stripes.add(new Stripe(extent, fields, places, contents));
    textBytes += stripeTextBytes;
  }

  private void closePage() {
    byte[] frame = Frames.close(page);
    pageOffsets.add(size());
    pages.add(frame);
    page.clear();
  }

  /** Ends an object of at least one stripe. */
  Built build() {
    if (page.size() > 0) {
      closePage();
    }
    int indexOffset = size();
    ObjectIndex index = new ObjectIndex(pageOffsets.toIntArray(), stripes);
    List<byte[]> frames = new ArrayList<>(pages);
    frames.add(index.encode());
    Extent extent = stripes.stream().map(Stripe::extent).reduce(Extent::followedBy).orElseThrow();
    int bytes = indexOffset + frames.getLast().length;
    return new Built(frames, index, new ObjectSummary(extent, bytes, indexOffset, textBytes));
  }
}

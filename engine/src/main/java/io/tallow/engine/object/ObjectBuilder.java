package io.tallow.engine.object;

import io.tallow.engine.series.Extent;
import io.tallow.model.bytes.ByteSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Lays stripes out in pages, and ends them with an {@link ObjectIndex}. */
public final class ObjectBuilder {
  private static final int NO_PAGE = -1;

  private final ByteSink sink = new ByteSink(4096);
  private final IntArrayList pageOffsets = new IntArrayList();
  private final List<Stripe> stripes = new ArrayList<>();
  private int pageStart = NO_PAGE;
  private long textBytes;

  /** A whole object that has no name yet. */
  public record Built(byte[] bytes, ObjectIndex index, ObjectSummary summary) {}

  int size() {
    return sink.size();
  }

  void addStripe(Extent extent, int[] fields, List<ByteSink> blocks, long stripeTextBytes) {
    int[] places = new int[fields.length * 3];
    for (int block = 0; block < fields.length; block++) {
      if (pageStart == NO_PAGE) {
        pageStart = Frames.open(sink);
        pageOffsets.add(pageStart);
      }
      places[block * 3] = pageOffsets.size() - 1;
      places[block * 3 + 1] = sink.size() - pageStart;
      sink.put(blocks.get(block));
      places[block * 3 + 2] = sink.size() - pageStart;
      if (sink.size() - pageStart >= StoredObject.PAGE_BYTES) {
        closePage();
      }
    }
    stripes.add(new Stripe(extent, fields, places));
    textBytes += stripeTextBytes;
  }

  private void closePage() {
    if (pageStart != NO_PAGE) {
      Frames.close(sink, pageStart);
      pageStart = NO_PAGE;
    }
  }

  /** Ends an object of at least one stripe. */
  Built build() {
    closePage();
    int indexOffset = sink.size();
    pageOffsets.add(indexOffset);
    ObjectIndex index = new ObjectIndex(pageOffsets.toIntArray(), stripes);
    index.writeTo(sink);
    Extent extent = stripes.stream().map(Stripe::extent).reduce(Extent::followedBy).orElseThrow();
    return new Built(
        sink.toArray(), index, new ObjectSummary(extent, sink.size(), indexOffset, textBytes));
  }
}

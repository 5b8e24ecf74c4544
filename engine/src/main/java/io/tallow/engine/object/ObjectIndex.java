package io.tallow.engine.object;

import io.tallow.engine.series.Selection;
import io.tallow.model.ObjectPart;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The last frame of an object, which says where its blocks are. The frames before it are pages.
 *
 * @param pageOffsets where each page starts, and where the last one ends
 */
public record ObjectIndex(int[] pageOffsets, List<Stripe> stripes) {
  private static final int STRIPE_BYTES = 128;
  private static final int BLOCK_BYTES = 16;

  int pageCount() {
    return pageOffsets.length - 1;
  }

  public int heapBytes() {
    int bytes = pageOffsets.length * Integer.BYTES;
    for (Stripe stripe : stripes) {
      bytes += STRIPE_BYTES + stripe.fields().length * BLOCK_BYTES + stripe.contents().heapBytes();
    }
    return bytes;
  }

  int pageBytes(int page) {
    return pageOffsets[page + 1] - pageOffsets[page];
  }

  /** Returns about what is read in vain between two pages. The earlier one may be -1 for none. */
  int gapBetween(int earlier, int page) {
    return earlier < 0
        ? 0
        : Math.min(pageOffsets[page] - pageOffsets[earlier + 1], ObjectPart.WIDEST_GAP);
  }

  /** Returns about how much is read for some fields of a stripe. */
  public long pageBytesOf(Stripe stripe, int[] fields) {
    int page = stripe.page(0);
    long bytes = pageBytes(page);
    for (int field : fields) {
      int block = stripe.blockOf(field);
      if (block >= 0 && stripe.page(block) != page) {
        bytes += gapBetween(page, stripe.page(block));
        page = stripe.page(block);
        bytes += pageBytes(page);
      }
    }
    return bytes;
  }

  /** Returns the stripes that can hold selected rows, in order. */
  public List<Stripe> stripesOf(Selection selection) {
    int low = 0;
    int high = stripes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (stripes.get(middle).extent().lastKey() < selection.keys().first()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    List<Stripe> found = new ArrayList<>();
    for (Stripe stripe : stripes.subList(low, stripes.size())) {
      if (stripe.extent().firstKey() > selection.keys().last()) {
        break;
      }
      if (selection.overlaps(stripe.extent()) && stripe.mayHave(selection.tags())) {
        found.add(stripe);
      }
    }
    return found;
  }

  /** Returns an index that serves only this selection, and parts of it. */
  public ObjectIndex within(Selection selection) {
    return new ObjectIndex(pageOffsets, stripesOf(selection));
  }

  /** Adds the code of every field that has a block. */
  public void collectFields(BitSet fields) {
    for (Stripe stripe : stripes) {
      Arrays.stream(stripe.fields()).skip(1).forEach(fields::set);
    }
  }

  byte[] encode() {
    ByteSink sink = Frames.open(new ByteSink(256));
    sink.putUnsigned(pageCount());
    for (int page = 0; page < pageCount(); page++) {
      sink.putUnsigned(pageBytes(page));
    }
    sink.putUnsigned(stripes.size());
    stripes.forEach(stripe -> stripe.writeTo(sink));
    stripes.forEach(stripe -> stripe.contents().writeTo(sink));
    return Frames.close(sink);
  }

  static ObjectIndex decode(byte[] frame) {
    ByteSource source = new ByteSource(frame, Frames.CONTENTS);
    int[] pageOffsets = new int[source.getCount() + 1];
    for (int page = 1; page < pageOffsets.length; page++) {
      pageOffsets[page] = pageOffsets[page - 1] + source.getCount();
    }
    List<Stripe> stripes = new ArrayList<>();
    for (int left = source.getCount(); left > 0; left--) {
      stripes.add(Stripe.readFrom(source));
    }
    if (source.position() < frame.length - Frames.TRAILER_BYTES) {
      stripes.replaceAll(stripe -> stripe.with(StripeContents.readFrom(source)));
    }
    return new ObjectIndex(pageOffsets, stripes);
  }
}

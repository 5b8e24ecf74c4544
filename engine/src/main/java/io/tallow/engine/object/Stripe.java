package io.tallow.engine.object;

import io.tallow.engine.series.Extent;
import io.tallow.engine.series.TagMatcher;
import io.tallow.engine.series.ValueRange;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.Arrays;

/**
 * Consecutive whole series of an object: one block of their tags and times, and one block for each
 * field that any of them has.
 *
 * @param fields ascending field codes, of which the first is {@link #SERIES_BLOCK}
 * @param places for each block its page, and its start and end within that page
 */
public record Stripe(Extent extent, int[] fields, int[] places, StripeContents contents) {
  static final int SERIES_BLOCK = -1;

  /** Returns the number of a field's block, or a negative number if there is none. */
  int blockOf(int field) {
    return Arrays.binarySearch(fields, field);
  }

  public boolean mayHave(ValueRange range) {
    int block = blockOf(range.field());
    return block >= 0 && range.mayMeet(contents.least(block), contents.greatest(block));
  }

  boolean mayHave(TagMatcher tags) {
    for (int filter = 0; filter < tags.otherTagCount(); filter++) {
      if (!contents.mayHaveAny(tags.hashes(filter))) {
        return false;
      }
    }
    return true;
  }

  Stripe with(StripeContents known) {
    return new Stripe(extent, fields, places, known);
  }

  int page(int block) {
    return places[block * 3];
  }

  int start(int block) {
    return places[block * 3 + 1];
  }

  int end(int block) {
    return places[block * 3 + 2];
  }

  void writeTo(ByteSink sink) {
    extent.writeTo(sink);
    sink.putUnsigned(fields.length);
    sink.putUnsigned(page(0));
    sink.putUnsigned(start(0));
    for (int block = 0; block < fields.length; block++) {
      boolean opensPage = block > 0 && page(block) != page(block - 1);
      sink.putUnsigned((long) fields[block] - (block == 0 ? SERIES_BLOCK : fields[block - 1]));
      sink.putUnsigned((long) (end(block) - start(block)) << 1 | (opensPage ? 1 : 0));
    }
  }

  static Stripe readFrom(ByteSource source) {
    Extent extent = Extent.readFrom(source);
    int[] fields = new int[source.getCount()];
    int[] places = new int[fields.length * 3];
    int page = source.getCount();
    int offset = source.getCount();
    for (int block = 0; block < fields.length; block++) {
      fields[block] = source.getCount() + (block == 0 ? SERIES_BLOCK : fields[block - 1]);
      long sized = source.getUnsigned();
      if ((sized & 1) != 0) {
        page++;
        offset = Frames.CONTENTS;
      }
      places[block * 3] = page;
      places[block * 3 + 1] = offset;
      offset += (int) (sized >>> 1);
      places[block * 3 + 2] = offset;
    }
    return new Stripe(extent, fields, places, StripeContents.UNKNOWN);
  }
}

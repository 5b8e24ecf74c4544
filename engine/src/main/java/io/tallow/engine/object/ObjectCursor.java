package io.tallow.engine.object;

import io.tallow.engine.codec.Digits;
import io.tallow.engine.series.ChunkSink;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.Summary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Reads some stripes of an object, whose pages are at hand, decoding only what is asked for. */
final class ObjectCursor extends SeriesSource {
  private static final byte[] NO_PAGE = {};

  private final List<Stripe> stripes;
  private final byte[][] pages;
  private final Selection selection;
  private final ByteSource seriesBlock = new ByteSource();
  private final ChunkTimes chunks;
  private final FieldBlockReader[] fieldBlocks;
  private int nextStripe;
  private long seriesLeft;
  private long baseTime;
  private int firstChunk;
  private int nextChunk;
  private int chunksStart;
  private boolean chunksOpen;
  private long stripeMinTime;
  private long stripeMaxTime;
  private int blocksOpened;

  /** The fields that have a block in the stripe, and those of them that the series has. */
  private final IntArrayList fieldsOfStripe = new IntArrayList();

  private final BitSet fieldsOfSeries = new BitSet(0);
  private boolean knowsFieldsOfSeries;

  ObjectCursor(List<Stripe> stripes, byte[][] pages, Selection selection, Decoders decoders) {
    this.stripes = stripes;
    this.pages = pages;
    this.selection = selection;
    chunks = new ChunkTimes(decoders);
    int[] fields = selection.fields();
    fieldBlocks = new FieldBlockReader[fields.length];
    Arrays.setAll(
        fieldBlocks, field -> new FieldBlockReader(FieldKind.of(fields[field]), decoders));
  }

  @Override
  public boolean next() {
    while (seriesLeft > 0 || openNextStripe()) {
      seriesLeft--;
      long key = seriesBlock.getLong();
      if (key > selection.keys().last()) {
        return false;
      }
      int tagLength = seriesBlock.getCount();
      int tagOffset = seriesBlock.skip(tagLength);
      firstChunk = nextChunk;
      nextChunk += seriesBlock.getCount();
      chunksStart = seriesBlock.skip(seriesBlock.getCount());
      byte[] page = seriesBlock.array();
      if (key >= selection.keys().first() && selection.tags().matches(page, tagOffset, tagLength)) {
        setSeries(key, page, tagOffset, tagLength);
        chunksOpen = false;
        knowsFieldsOfSeries = false;
        return true;
      }
    }
    return false;
  }

  private boolean openNextStripe() {
    if (nextStripe == stripes.size()) {
      return false;
    }
    Stripe stripe = stripes.get(nextStripe++);
    baseTime = seriesBlock.moveTo(pages[stripe.page(0)], stripe.start(0)).getLong();
    seriesLeft = stripe.extent().seriesCount();
    stripeMinTime = stripe.extent().minTime();
    stripeMaxTime = stripe.extent().maxTime();
    nextChunk = 0;
    blocksOpened++;
    fieldsOfStripe.clear();
    for (int field = 0; field < fieldBlocks.length; field++) {
      int block = stripe.blockOf(selection.fields()[field]);
      if (block < 0) {
        fieldBlocks[field].open(NO_PAGE, 0, 0);
      } else {
        fieldBlocks[field].open(pages[stripe.page(block)], stripe.start(block), stripe.end(block));
        blocksOpened++;
        fieldsOfStripe.add(field);
      }
    }
    return true;
  }

  private void openChunks() {
    if (!chunksOpen) {
      chunks.open(seriesBlock.array(), chunksStart, nextChunk - firstChunk, baseTime);
      chunksOpen = true;
    }
  }

  @Override
  public boolean mayHold(long minTime, long maxTime) {
    return minTime <= stripeMaxTime && maxTime >= stripeMinTime;
  }

  @Override
  public long windowEnd(long minTime, int rows) {
    int windowChunks = Math.max(1, rows / RunWriter.CHUNK_ROWS);
    if (nextChunk - firstChunk <= windowChunks) {
      return Long.MAX_VALUE;
    }
    openChunks();
    int last = chunks.firstReaching(minTime) + windowChunks - 1;
    return last < chunks.count() - 1 ? chunks.maxTime(last) : Long.MAX_VALUE;
  }

  @Override
  public void collectFields(long minTime, long maxTime, int count, BitSet into) {
    if (!knowsFieldsOfSeries) {
      knowsFieldsOfSeries = true;
      fieldsOfSeries.clear();
      for (int i = 0; i < fieldsOfStripe.size(); i++) {
        int field = fieldsOfStripe.getInt(i);
        if (fieldBlocks[field].hasEntryIn(firstChunk, nextChunk)) {
          fieldsOfSeries.set(field);
        }
      }
    }
    into.or(fieldsOfSeries);
  }

  /** A part ends with its chunk, or sooner if that has long texts. */
  @Override
  public long partEnd(int field, long minTime, long bytes) {
    openChunks();
    int chunk = chunks.firstReaching(minTime);
    if (chunk == chunks.count()) {
      return Long.MAX_VALUE;
    }
    if (field == ROW_TIMES || !choose(field, chunk)) {
      return chunks.maxTime(chunk);
    }
    int endRow = fieldBlocks[field].endOfTexts(chunks, chunks.firstRowAtOrAfter(minTime), bytes);
    Samples last = new Samples(Samples.Holds.ONLY_TIMES);
    chunks.appendTimes(endRow - 1, endRow, last);
    return last.times[0];
  }

  @Override
  public void read(int field, long minTime, long maxTime, Samples into) {
    if (!mayHold(minTime, maxTime)) {
      return;
    }
    openChunks();
    for (int chunk = chunks.firstReaching(minTime);
        chunk < chunks.count() && chunks.minTime(chunk) <= maxTime;
        chunk++) {
      if (choose(field, chunk)) {
        readRows(field, chunks.firstRowAtOrAfter(minTime), chunks.firstRowAfter(maxTime), into);
      }
    }
  }

  @Override
  public int readDigits(int field, long minTime, long maxTime, Samples into) {
    openChunks();
    int start = into.size;
    int form = Digits.EMPTY;
    for (int chunk = chunks.firstReaching(minTime);
        chunk < chunks.count() && chunks.minTime(chunk) <= maxTime && form != Digits.NONE;
        chunk++) {
      if (choose(field, chunk)) {
        int older = into.size;
        int newerForm =
            fieldBlocks[field].readDigits(
                chunks, chunks.firstRowAtOrAfter(minTime), chunks.firstRowAfter(maxTime), into);
        form = Digits.join(form, newerForm, into.numbers, start, older, into.size);
      }
    }
    return form;
  }

  @Override
  public void readLast(int field, long minTime, long maxTime, Samples into) {
    if (minTime > stripeMaxTime) {
      return;
    }
    openChunks();
    int start = into.size;
    for (int chunk = Math.min(chunks.count() - 1, chunks.firstReaching(maxTime));
        into.size == start && chunk >= 0 && chunks.maxTime(chunk) >= minTime;
        chunk--) {
      if (chunks.minTime(chunk) <= maxTime && choose(field, chunk)) {
        int endRow = chunks.firstRowAfter(maxTime);
        int lastRow = field == ROW_TIMES ? endRow - 1 : fieldBlocks[field].lastRow(chunks);
        readRows(field, lastRow < endRow ? lastRow : 0, endRow, into);
      }
    }
    if (into.size > start) {
      into.set(start, into, into.size - 1);
      into.size = into.times[start] >= minTime ? start + 1 : start;
    }
  }

  @Override
  public long noRowUntil(long minTime) {
    if (minTime > stripeMaxTime) {
      return Long.MAX_VALUE;
    }
    openChunks();
    int chunk = chunks.firstReaching(minTime);
    return chunk == chunks.count() ? Long.MAX_VALUE : Math.max(minTime, chunks.minTime(chunk));
  }

  @Override
  public void addWholeChunks(long minTime, long maxTime, ChunkSink sink) {
    openChunks();
    for (int chunk = chunks.firstReaching(minTime);
        chunk < chunks.count()
            && chunks.minTime(chunk) >= minTime
            && chunks.maxTime(chunk) <= maxTime
            && sink.wants(chunks.minTime(chunk), chunks.maxTime(chunk));
        chunk++) {
      boolean wasDecoded = false;
      for (int field = 0; field < fieldBlocks.length; field++) {
        Summary summary = sink.fields[field];
        if (!choose(field, chunk)) {
          summary.count = 0;
        } else if (!fieldBlocks[field].readSummary(chunks, summary)) {
          wasDecoded = true;
          if (!fieldBlocks[field].computeSummary(chunks, sink.needsBounds[field], summary)) {
            return;
          }
        }
      }
      chunks.choose(chunk);
      sink.rows.count = chunks.rowCount();
      sink.rows.least = chunks.minTime(chunk);
      sink.rows.greatest = chunks.maxTime(chunk);
      sink.add(wasDecoded);
    }
  }

  /** Stands on a chunk, and tells whether it has the field. */
  private boolean choose(int field, int chunk) {
    chunks.choose(chunk);
    return field == ROW_TIMES || fieldBlocks[field].seek(firstChunk + chunk, firstChunk);
  }

  private void readRows(int field, int firstRow, int endRow, Samples into) {
    if (firstRow < endRow && field == ROW_TIMES) {
      chunks.appendTimes(firstRow, endRow, into);
    } else if (firstRow < endRow) {
      fieldBlocks[field].read(chunks, firstRow, endRow, into);
    }
  }

  @Override
  public boolean isStored() {
    return true;
  }

  @Override
  public int blocksOpened() {
    return blocksOpened;
  }
}

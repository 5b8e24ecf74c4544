package io.tallow.gateway.results;

import io.tallow.sql.api.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a result as a Parquet file. It holds one compressed row group at a time, and the footer's
 * list of the earlier ones. The library's own file writer would need Hadoop.
 */
public final class ParquetResult extends ColumnarResult {
  /** The key of the client's own text in the file's metadata. */
  public static final String NOTE = "tallow.note";

  public static final String CREATOR = "Tallow";

  private static final int PAGE_ROWS = 20_000;
  private static final int OPEN_PAGES_BYTES = 2 << 20;
  private static final int GROUP_ROWS = 1 << 20;
  private static final int GROUP_BYTES = 4 << 20;
  private static final int DICTIONARIES_BYTES = 1 << 20;

  private static final int FOOTER_PIECE_BYTES = 1 << 20;
  private static final int DEFERRED_BYTES = 8 << 20;
  private static final int MOST_PARTS = 16;
  private static final long VALUES_FOR_FULL_SIZES = 8 << 20;
  private static final int MOST_TIMES_SMALLER = 8;

  private final ParquetFooter footer;
  private final List<ParquetChunk> chunks = new ArrayList<>();

  /** By how many times the sizes in bytes are cut, to fit a small gateway. */
  private final int smaller;

  private long position = ParquetFooter.MAGIC.length;
  private int groupRows;
  private int openRows;
  private long openBytes;
  private long deferredBytes;

  /** Takes the most values that the statement can hold, of which its sorts may want many. */
  public ParquetResult(List<ResultColumn> named, @Nullable String note, long mostValuesHeld) {
    super(named);
    smaller =
        Math.clamp(
            Math.ceilDiv(VALUES_FOR_FULL_SIZES, Math.max(1, mostValuesHeld)),
            1,
            MOST_TIMES_SMALLER);
    footer = new ParquetFooter(columns, note);
    put(ParquetFooter.MAGIC);
  }

  @Override
  void add(int end, long bytes) {
    if (hasDeferredEnough()) {
      catchUp();
    }
    if (deferredBytes == 0
        && (groupRows >= GROUP_ROWS || compressedBytes() >= GROUP_BYTES / smaller)) {
      endGroup();
    }
    for (int i = 0; i < columns.size(); i++) {
      if (groupRows == 0) {
        chunks.add(new ParquetChunk(columns.get(i), DICTIONARIES_BYTES / smaller / columns.size()));
      }
      chunks.get(i).add(page.column(i), row, end);
    }
    groupRows += end - row;
    openRows += end - row;
    openBytes += bytes;
    deferredBytes += bytes;
    if (openRows >= PAGE_ROWS || openBytes >= OPEN_PAGES_BYTES / smaller) {
      endPages();
    }
  }

  @Override
  boolean hasDeferredEnough() {
    return deferredBytes >= DEFERRED_BYTES / smaller;
  }

  /** Encoding and compressing are most of the work, and no column needs another for them. */
  @Override
  public List<Runnable> deferredWork() {
    int parts = deferredBytes == 0 ? 0 : Math.min(MOST_PARTS, chunks.size());
    deferredBytes = 0;
    List<Runnable> work = new ArrayList<>();
    for (int part = 0; part < parts; part++) {
      List<ParquetChunk> own =
          chunks.subList(part * chunks.size() / parts, (part + 1) * chunks.size() / parts);
      work.add(() -> own.forEach(ParquetChunk::catchUp));
    }
    return work;
  }

  private void catchUp() {
    chunks.forEach(ParquetChunk::catchUp);
    deferredBytes = 0;
  }

  private long compressedBytes() {
    return chunks.stream().mapToLong(ParquetChunk::compressedBytes).sum();
  }

  private void endPages() {
    for (int i = 0; openRows > 0 && i < chunks.size(); i++) {
      chunks.get(i).endPage(openRows);
    }
    openRows = 0;
    openBytes = 0;
  }

  private void endGroup() {
    endPages();
    catchUp();
    var group = new RowGroup(new ArrayList<>(), 0, groupRows);
    for (ParquetChunk chunk : chunks) {
      ColumnMetaData written = chunk.writeTo(out, position);
      group.addToColumns(new ColumnChunk(0).setMeta_data(written));
      group.total_byte_size += written.total_uncompressed_size;
      position += written.total_compressed_size;
    }
    footer.add(group);
    groupRows = 0;
    chunks.clear();
  }

  @Override
  void finish() {
    if (groupRows > 0) {
      endGroup();
    }
    footer.writeTo(out, FOOTER_PIECE_BYTES);
  }

  @Override
  boolean isEnding() {
    return footer.isPartlyWritten();
  }

  /**
   * Compressed pages lie in buffers that double, and are copied once more at the group's end.
   * Deferred rows may not compress at all.
   */
  @Override
  long keptBytes() {
    return 3 * compressedBytes()
        + deferredBytes
        + chunks.stream().mapToLong(ParquetChunk::encoderBytes).sum()
        + footer.keptBytes();
  }
}

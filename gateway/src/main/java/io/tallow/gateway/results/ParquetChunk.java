package io.tallow.gateway.results;

import com.github.luben.zstd.Zstd;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.ResultColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
import org.apache.parquet.column.values.factory.DefaultV2ValuesWriterFactory;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;

/**
 * One column of one row group. The library encodes its values, and this class frames the pages.
 * Rows and the ends of pages are only noted, until {@link #catchUp} does their work.
 */
final class ParquetChunk {
  private static final int ZSTD_LEVEL = 1;

  /** The library counts a dictionary's values, but not the hash table that holds them. */
  private static final int ENCODER_OVERHEAD = 4;

  private final FileType type;
  private final boolean holdsTimes;
  private final EncodedTexts texts;
  private final ValuesWriter presence;
  private final ValuesWriter values;
  private final ByteSink pages = new ByteSink(0);
  private final ColumnMetaData metadata;

  /** The open page's doubles. The library would copy them singly, and lose the bits of a NaN. */
  private final ByteSink doubles = new ByteSink(0);

  private final Queue<Runnable> deferred = new ArrayDeque<>();
  private long nulls;
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  ParquetChunk(ResultColumn column, int dictionaryBytes) {
    type = FileType.of(column.type());
    holdsTimes = column.type().isTimestamp();
    texts = new EncodedTexts(column.type(), text -> text);
    metadata =
        new ColumnMetaData(
            ParquetTypes.physical(type),
            new ArrayList<>(),
            List.of(column.name()),
            CompressionCodec.ZSTD,
            0,
            0,
            0,
            0);
    PrimitiveTypeName physical =
        type == FileType.TEXT
            ? PrimitiveTypeName.BINARY
            : PrimitiveTypeName.valueOf(metadata.type.name());
    var descriptor =
        new ColumnDescriptor(
            new String[] {column.name()}, Types.optional(physical).named(column.name()), 0, 1);
    // Times get the second version's delta encoding. The default factory is shared between threads.
    ParquetProperties properties =
        ParquetProperties.builder()
            .withWriterVersion(holdsTimes ? WriterVersion.PARQUET_2_0 : WriterVersion.PARQUET_1_0)
            .withValuesWriterFactory(
                holdsTimes
                    ? new DefaultV2ValuesWriterFactory()
                    : new DefaultV1ValuesWriterFactory())
            .withDictionaryEncoding(type == FileType.TEXT)
            .withDictionaryPageSize(dictionaryBytes)
            .build();
    presence = properties.newDefinitionLevelWriter(descriptor);
    values = properties.newValuesWriter(descriptor);
  }

  void add(Vector vector, int from, int to) {
    deferred.add(() -> encode(vector, from, to));
  }

  void endPage(int rows) {
    deferred.add(() -> writeDataPage(rows));
  }

  void catchUp() {
    while (!deferred.isEmpty()) {
      deferred.remove().run();
    }
  }

  private void encode(Vector vector, int from, int to) {
    for (int row = from; row < to; row++) {
      if (vector.isNull(row)) {
        presence.writeInteger(0);
        nulls++;
        continue;
      }
      presence.writeInteger(1);
      if (vector instanceof Vector.Doubles numbers) {
        addDouble(numbers.values()[row]);
      } else if (vector instanceof Vector.Longs longs) {
        addLong(longs.values()[row]);
      } else {
        values.writeBytes(Binary.fromConstantByteArray(texts.at(vector, row)));
      }
    }
  }

  private void addDouble(double value) {
    if (type == FileType.FLOAT) {
      values.writeFloat((float) value);
    } else {
      doubles.putLong(Double.doubleToRawLongBits(value));
    }
  }

  private void addLong(long value) {
    switch (type) {
      case BOOLEAN -> values.writeBoolean(value != 0);
      case INT32, DATE -> values.writeInteger((int) value);
      default -> values.writeLong(value);
    }
    least = Math.min(least, value);
    greatest = Math.max(greatest, value);
  }

  private void writeDataPage(int rows) {
    // The library settles on an encoding only as it hands over the bytes.
    BytesInput content =
        BytesInput.concat(
            presence.getBytes(),
            values.getBytes(),
            BytesInput.from(doubles.array(), 0, doubles.size()));
    var details =
        new DataPageHeader(
            rows, used(values.getEncoding()), used(presence.getEncoding()), Encoding.RLE);
    writePage(
        new PageHeader().setType(PageType.DATA_PAGE).setData_page_header(details), content, pages);
    metadata.num_values += rows;
    presence.reset();
    values.reset();
    doubles.resize(0);
  }

  long compressedBytes() {
    return pages.size();
  }

  long encoderBytes() {
    return presence.getAllocatedSize()
        + doubles.array().length
        + (type == FileType.TEXT ? ENCODER_OVERHEAD : 1) * values.getAllocatedSize();
  }

  /** Ends the chunk, which begins at this position of the file. */
  ColumnMetaData writeTo(ByteSink out, long position) {
    int start = out.size();
    DictionaryPage dictionary = values.toDictPageAndClose();
    if (dictionary != null) {
      var details =
          new DictionaryPageHeader(dictionary.getDictionarySize(), used(dictionary.getEncoding()));
      writePage(
          new PageHeader().setType(PageType.DICTIONARY_PAGE).setDictionary_page_header(details),
          dictionary.getBytes(),
          out);
      metadata.setDictionary_page_offset(position);
    }
    metadata.setData_page_offset(position + out.size() - start);
    out.put(pages.array(), 0, pages.size());
    var statistics = new Statistics().setNull_count(nulls);
    if (holdsTimes && least <= greatest) {
      statistics.setMin_value(BytesUtils.longToBytes(least));
      statistics.setMax_value(BytesUtils.longToBytes(greatest));
    }
    return metadata.setTotal_compressed_size(out.size() - start).setStatistics(statistics);
  }

  private Encoding used(org.apache.parquet.column.Encoding encoding) {
    Encoding named = Encoding.valueOf(encoding.name());
    if (!metadata.encodings.contains(named)) {
      metadata.addToEncodings(named);
    }
    return named;
  }

  private void writePage(PageHeader header, BytesInput content, ByteSink out) {
    try {
      var plain = new ByteArrayOutputStream(Math.toIntExact(content.size()));
      content.writeAllTo(plain);
      byte[] compressed = Zstd.compress(plain.toByteArray(), ZSTD_LEVEL);
      var checksum = new CRC32();
      checksum.update(compressed);
      header.setUncompressed_page_size(plain.size()).setCompressed_page_size(compressed.length);
      var head = new ByteArrayOutputStream();
      Util.writePageHeader(header.setCrc((int) checksum.getValue()), head);
      out.put(head.toByteArray(), 0, head.size());
      out.put(compressed, 0, compressed.length);
      metadata.total_uncompressed_size += head.size() + plain.size();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

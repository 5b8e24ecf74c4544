package io.tallow.gateway.results;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.luben.zstd.Zstd;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.Bytes;
import io.tallow.sql.api.ResultColumn;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TList;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * The end of a Parquet file, which describes every column of every row group. As the library's
 * objects, those of a wide result would outgrow the query's memory. So each group's description is
 * kept encoded and compressed, and they are written one at a time.
 */
final class ParquetFooter {
  static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  /** In Thrift, the header of an empty list and the end of the struct around it. */
  private static final int EMPTY_LIST_AND_END = 2;

  private static final byte THRIFT_STRUCT = 12;

  private interface Encoding {
    void writeTo(TProtocol thrift) throws TException;
  }

  private final FileMetaData rest = new FileMetaData(1, new ArrayList<>(), 0, List.of());
  private final Queue<byte[]> groups = new ArrayDeque<>();
  private long keptBytes;
  private long length;

  /** What follows the groups, from the first {@link #writeTo} until it has been written. */
  private byte @Nullable [] tail;

  ParquetFooter(List<ResultColumn> columns, @Nullable String note) {
    rest.setCreated_by(ParquetResult.CREATOR);
    rest.addToSchema(new SchemaElement("result").setNum_children(columns.size()));
    for (ResultColumn column : columns) {
      rest.addToSchema(ParquetTypes.elementOf(column));
      rest.addToColumn_orders(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()));
    }
    if (note != null) {
      rest.addToKey_value_metadata(new KeyValue(ParquetResult.NOTE).setValue(note));
    }
  }

  void add(RowGroup group) {
    byte[] plain = encode(group::write);
    byte[] compressed = Zstd.compress(plain);
    groups.add(compressed);
    keptBytes += compressed.length;
    length += plain.length;
    rest.num_rows += group.num_rows;
  }

  long keptBytes() {
    return keptBytes;
  }

  boolean isPartlyWritten() {
    return tail != null;
  }

  /** Goes on until the file has ended, or the sink holds enough bytes. */
  void writeTo(ByteSink out, int enoughBytes) {
    if (tail == null) {
      // The groups take the place of an empty list, which is the last of the required fields.
      int list =
          encode(new FileMetaData(rest.version, rest.schema, rest.num_rows, List.of())::write)
                  .length
              - EMPTY_LIST_AND_END;
      byte[] whole = encode(rest::write);
      byte[] header =
          encode(thrift -> thrift.writeListBegin(new TList(THRIFT_STRUCT, groups.size())));
      out.put(whole, 0, list);
      out.put(header, 0, header.length);
      tail = Arrays.copyOfRange(whole, list + 1, whole.length);
      length += list + header.length + tail.length;
    }
    while (!groups.isEmpty() && out.size() < enoughBytes) {
      byte[] group = Zstd.decompress(groups.remove());
      out.put(group, 0, group.length);
    }
    if (groups.isEmpty()) {
      byte[] size = new byte[Integer.BYTES];
      Bytes.putInt(size, 0, Math.toIntExact(length));
      out.put(tail, 0, tail.length);
      out.put(size, 0, size.length);
      out.put(MAGIC, 0, MAGIC.length);
      tail = null;
    }
  }

  private static byte[] encode(Encoding encoding) {
    var bytes = new ByteArrayOutputStream();
    try {
      encoding.writeTo(new TCompactProtocol(new TIOStreamTransport(bytes)));
    } catch (TException failure) {
      throw new IllegalStateException(failure);
    }
    return bytes.toByteArray();
  }
}

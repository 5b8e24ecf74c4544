package io.tallow.model.draft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.Column;
import io.tallow.model.RowEffect;
import io.tallow.model.RowValues;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.RowRules;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Rows that travel with a block, and that its procedure stores as it commits. */
public record CarriedRows(RowEffect effect, List<Column> columns, RowValues values) {
  /** Appends a row's values, each after a byte that says whether there is one. */
  public static void encode(List<Column> columns, IntFunction<Constant> row, ByteSink sink) {
    for (int i = 0; i < columns.size(); i++) {
      Constant value = row.apply(i);
      sink.putByte(value.hasValue() ? 1 : 0);
      if (value.text() != null) {
        byte[] text = value.asText().getBytes(UTF_8);
        sink.putUnsigned(text.length);
        sink.put(text, 0, text.length);
      } else if (value.hasValue()) {
        sink.putSigned(value.asLong());
      }
    }
  }

  public void forEach(Consumer<IntFunction<Constant>> action) {
    iterator().forEachRemaining(action);
  }

  /** Decodes each row when it is asked for. */
  public Iterator<IntFunction<Constant>> iterator() {
    var source = new ByteSource(values.bytes(), 0);
    return IntStream.range(0, values.count()).mapToObj(_ -> decodeRow(source)).iterator();
  }

  private IntFunction<Constant> decodeRow(ByteSource source) {
    List<Constant> decoded = new ArrayList<>(columns.size());
    columns.forEach(column -> decoded.add(decode(ValueType.of(column), source)));
    return decoded::get;
  }

  private static Constant decode(ValueType type, ByteSource source) {
    if (source.getByte() == 0) {
      return Constant.nullOf(type);
    }
    if (type != ValueType.TEXT) {
      return Constant.of(type, source.getSigned());
    }
    int length = source.getCount();
    return Constant.of(new String(source.array(), source.skip(length), length, UTF_8));
  }

  /** Clears the builder, fills it with one row's tags and fields, and returns that row's time. */
  public static long fill(List<Column> columns, IntFunction<Constant> values, RowBuilder builder) {
    builder.clear();
    long time = 0;
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      Constant value = values.apply(i);
      if (!value.hasValue()) {
        continue;
      }
      switch (column.role()) {
        case TIME -> time = value.asLong();
        case TAG -> builder.tag(column.id(), value.asText());
        case FIELD -> RowRules.addField(builder, column, value);
      }
    }
    return time;
  }
}

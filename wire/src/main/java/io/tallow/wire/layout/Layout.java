package io.tallow.wire.layout;

import io.tallow.model.Column;
import io.tallow.model.TableSchema;
import io.tallow.model.scan.ScanPlan;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.StorageRequest;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the values of one type are written.
 *
 * <p>Messages are made of records, sealed interfaces of records, enums, lists, arrays, strings and
 * numbers. Components, cases and constants travel under their tags, so their order never matters.
 */
public abstract class Layout {
  private static final ClassValue<Layout> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          if (type == TableSchema.class) {
            return new SchemaLayout();
          }
          if (type == StorageRequest.ApplyRegions.class) {
            return new CompactLayouts.Orders();
          }
          if (type == NodeIdentity.class) {
            return new CompactLayouts.Nodes();
          }
          if (type.isRecord() && ScanPlan.Output.class.isAssignableFrom(type)) {
            return new RepeatedLayout(type);
          }
          if (type.isRecord()) {
            return RecordCodec.layoutOf(type);
          }
          return type.isEnum() || type.isSealed() ? new Choices(type) : ValueLayouts.of(type);
        }
      };

  Layout() {}

  /** Returns a type's layout, or throws if a message cannot hold it. */
  public static Layout of(Type type) {
    return switch (type) {
      case Class<?> plain -> BY_CLASS.get(plain);
      case ParameterizedType generic when generic.getRawType() == List.class ->
          generic.getActualTypeArguments()[0] == Column.class
              ? new CompactLayouts.Columns()
              : ValueLayouts.listOf(of(generic.getActualTypeArguments()[0]));
      case ParameterizedType generic -> of(generic.getRawType());
      default -> throw new IllegalArgumentException("a message cannot hold a " + type);
    };
  }

  public final Sink encode(Object value) {
    return encode(value, 0);
  }

  /** The same behind a header, for the caller to {@link Sink#fill}. */
  public final Sink encode(Object value, int headerBytes) {
    var out = new Sink(headerBytes);
    int mark = out.beginSpan();
    write(out, value);
    out.endSpan(mark);
    return out;
  }

  public final Object decode(Source.Message message) {
    return read(new Source(message));
  }

  /** Encodes a value that travels or is stored inside another. */
  public final byte[] toBytes(Object value) {
    var bytes = new ByteArrayOutputStream();
    encode(value).copyTo(bytes::write);
    return bytes.toByteArray();
  }

  public final Object fromBytes(byte[] bytes) {
    return decode((offset, length) -> Arrays.copyOfRange(bytes, offset, offset + length));
  }

  public abstract void write(Sink out, Object value);

  public abstract Object read(Source in);

  final void writeNullable(Sink out, @Nullable Object value) {
    out.number(value == null ? 0 : 1);
    if (value != null) {
      write(out, value);
    }
  }

  final @Nullable Object readNullable(Source in) {
    return in.number() == 0 ? null : read(in);
  }
}

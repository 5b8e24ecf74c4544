package io.tallow.wire.layout;

import io.tallow.model.TableSchema;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * A table's version, which each of its regions' orders names. A message holds it once, and so does
 * a process: a thousand copies of a wide table would fill a node's memory. No hint may hold one,
 * since a reader that skips it would miscount.
 */
final class SchemaLayout extends Layout {
  private static final int FOLLOWS = -1;

  private final Layout record = RecordCodec.layoutOf(TableSchema.class);
  private final Map<Object, WeakReference<Object>> inUse = new WeakHashMap<>();

  @Override
  public void write(Sink out, Object value) {
    Integer earlier = out.schemas().putIfAbsent(value, out.schemas().size());
    out.number(earlier == null ? FOLLOWS : earlier);
    if (earlier == null) {
      record.write(out, value);
    }
  }

  @Override
  public Object read(Source in) {
    long earlier = in.number();
    if (earlier != FOLLOWS) {
      return in.schemas().get(Math.toIntExact(earlier));
    }
    Object schema = shared(record.read(in));
    in.schemas().add(schema);
    return schema;
  }

  private synchronized Object shared(Object schema) {
    Object known = inUse.computeIfAbsent(schema, WeakReference::new).get();
    return known == null ? schema : known;
  }
}

package io.tallow.gateway.endpoints;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes a result as one JSON document, a page at a time. */
final class JsonResult {
  private static final int USUAL_VALUE_BYTES = 14;
  private static final int LARGEST_GUESS_BYTES = 4 << 20;

  private final List<ResultColumn> columns;
  private final JsonValues values = new JsonValues();
  private ByteSink out = new ByteSink(256);
  private boolean hasRows;

  JsonResult(String command, List<ResultColumn> columns) {
    this.columns = columns;
    put("{\"command\":");
    values.putText(out, command);
    put(",\"columns\":[");
    for (int i = 0; i < columns.size(); i++) {
      put(i == 0 ? "{\"name\":" : ",{\"name\":");
      values.putText(out, columns.get(i).name());
      put(",\"type\":\"" + columns.get(i).type().sqlName() + "\"}");
    }
    put("],\"rows\":[");
  }

  /** Adds rows, and gives the number of bytes that wait to be taken. */
  int append(Page page) {
    Vector[] vectors = page.columns().toArray(Vector[]::new);
    ValueType[] types = columns.stream().map(ResultColumn::type).toArray(ValueType[]::new);
    out.reserve(
        Math.clamp((long) page.size() * types.length * USUAL_VALUE_BYTES, 0, LARGEST_GUESS_BYTES));
    for (int row = 0; row < page.size(); row++) {
      appendRow(types, vectors, row);
    }
    if (page.last()) {
      put("]}\n");
    }
    return out.size();
  }

  private void appendRow(ValueType[] types, Vector[] vectors, int row) {
    ByteSink sink = out;
    if (hasRows) {
      sink.putByte(',');
    }
    hasRows = true;
    sink.putByte('[');
    for (int column = 0; column < types.length; column++) {
      if (column > 0) {
        sink.putByte(',');
      }
      values.put(sink, types[column], vectors[column], row);
    }
    sink.putByte(']');
  }

  /** Hands over what was encoded since the last call. */
  ByteBuffer take() {
    ByteBuffer taken = ByteBuffer.wrap(out.array(), 0, out.size());
    out = new ByteSink(0);
    return taken;
  }

  private void put(String ascii) {
    out.put(ascii.getBytes(US_ASCII), 0, ascii.length());
  }
}

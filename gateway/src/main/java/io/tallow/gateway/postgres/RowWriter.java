package io.tallow.gateway.postgres;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.Vector;

/** Writes a row of a result as one message. */
interface RowWriter {
  void write(Vector[] columns, int row, ByteSink output);
}

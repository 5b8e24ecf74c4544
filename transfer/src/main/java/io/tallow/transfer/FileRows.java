package io.tallow.transfer;

import io.tallow.client.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** A file as rows of a table. It can be read many times. */
interface FileRows {
  /** A row, its {@linkplain #place place} in the file, and what was made of it. */
  record Prepared<T>(Row row, long line, T value) {}

  TableShape shape();

  long count();

  /** What the file's positions count: "line" or "row". */
  String place();

  /** Whether a field is a measurement, and so could not be a tag. */
  boolean hasFractions(int field);

  /** Whether times without an offset were taken for UTC, for want of a zone. */
  boolean assumedUtc();

  /** Prepares the rows on several threads, and takes batches of them in the file's order. */
  <T> void forEach(Function<Row, T> preparation, Parallel.Action<List<Prepared<T>>> taker)
      throws IOException;
}

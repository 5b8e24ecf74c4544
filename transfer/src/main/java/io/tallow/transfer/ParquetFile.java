package io.tallow.transfer;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import io.tallow.client.Parallel;
import io.tallow.gateway.results.ParquetResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file with flat columns.
 *
 * @param note the {@link KeyNote} of an exported table, or other text
 */
record ParquetFile(Path path, List<ParquetColumn> columns, long count, String note) {
  private static final int BATCH_BYTES = 1 << 17;

  /** The library announces its settings on stderr. A logger keeps its level only while held. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
  }

  /** Rows with a value for each column. The file's first row has the number 1. */
  record Batch(long firstNumber, List<List<@Nullable Object>> rows) {}

  static ParquetFile open(Path path) throws IOException {
    try (var reader = ParquetFileReader.open(InputFile.of(path))) {
      if (!reader.getFileSchema().isFlatSchema()) {
        throw new TransferException(
            "the file has lists or nested columns, which a table cannot hold");
      }
      var columns = new ArrayList<ParquetColumn>();
      var footer = reader.getFileMetaData();
      Map<String, ChronoUnit> durations = ArrowDurations.in(footer.keyValueMetadata());
      for (ColumnSchema column : reader.getFileSchema().getColumns()) {
        columns.add(ParquetColumn.of(column, durations.get(column.name())));
      }
      // Another program may have kept the note, and changed the columns.
      String note =
          ParquetResult.CREATOR.equals(footer.createdBy())
              ? footer.keyValueMetadata().getOrDefault(ParquetResult.NOTE, "")
              : "";
      return new ParquetFile(path, columns, footer.numRows(), note);
    } catch (TransferException refusal) {
      throw refusal;
    } catch (IOException | RuntimeException failure) {
      throw unreadable(failure);
    }
  }

  void read(Parallel.Action<Batch> taker) throws IOException {
    try (var reader = ParquetFileReader.open(InputFile.of(path));
        RowReader row = reader.rowReader()) {
      for (long number = 1; row.hasNext(); ) {
        List<List<@Nullable Object>> rows = nextRows(row);
        taker.apply(new Batch(number, rows));
        number += rows.size();
      }
    } catch (RuntimeException failure) {
      throw unreadable(failure);
    }
  }

  private List<List<@Nullable Object>> nextRows(RowReader row) {
    var rows = new ArrayList<List<@Nullable Object>>();
    for (long bytes = 0; bytes < BATCH_BYTES && row.hasNext(); ) {
      row.next();
      var values = new ArrayList<@Nullable Object>(columns.size());
      for (ParquetColumn column : columns) {
        Object value = column.read(row);
        bytes += Long.BYTES + (value instanceof String text ? text.length() : 0);
        values.add(value);
      }
      rows.add(values);
    }
    return rows;
  }

  private static TransferException unreadable(Exception failure) {
    var reasons = new LinkedHashSet<String>();
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof LinkageError) {
        return new TransferException(
            "cannot load the native code that unpacks Parquet. If the temporary folder and your home are mounted noexec, name another folder with TALLOW_JAVA_OPTIONS=-Djava.io.tmpdir=FOLDER",
            failure);
      }
      reasons.add(String.valueOf(cause.getMessage()));
    }
    return new TransferException(
        "the file cannot be read as Parquet: " + String.join(": ", reasons), failure);
  }
}

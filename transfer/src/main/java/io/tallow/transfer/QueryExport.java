package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import io.tallow.gateway.results.ResultFormat;
import io.tallow.model.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies the result of one query, which the gateway encodes. */
final class QueryExport {
  private final TallowClient client;
  private final String asJson;
  private final String target;
  private final String query;
  private final Format format;
  private final Progress progress;
  private final @Nullable OneTable table;
  private long bytes;
  private long lines;
  private boolean inQuotes;

  QueryExport(
      TallowClient client, String database, String query, Format format, Progress progress) {
    this(client, database, query, format, null, progress);
  }

  /** Exports a table as Parquet. */
  QueryExport(OneTable table, Progress progress) {
    this(table.client(), table.database(), table.allRows(), Format.PARQUET, table, progress);
  }

  private QueryExport(
      TallowClient client,
      String database,
      String query,
      Format format,
      @Nullable OneTable table,
      Progress progress) {
    this.table = table;
    this.client = client;
    this.query = query;
    this.format = format;
    this.progress = progress;
    String note = table == null ? "" : KeyNote.of(table.shape());
    asJson = "/sql?db=" + URLEncoder.encode(database, UTF_8);
    target = asJson + "&format=" + format + "&note=" + URLEncoder.encode(note, UTF_8);
  }

  /** Returns the number of rows. A result that breaks off is fetched again from its start. */
  long saveAs(Path file, boolean replace) throws IOException {
    return ExportFile.write(
        file,
        replace,
        draft -> {
          try {
            requireWhole(TallowClient.retrying(() -> fetch(draft.open())));
          } catch (UncheckedIOException ofFile) {
            throw new TransferException(
                "cannot write " + file + ": " + ofFile.getMessage(), ofFile);
          }
          return format == Format.PARQUET ? ParquetFile.open(draft.path()).count() : lines - 1;
        });
  }

  /** What has gone into a pipe cannot be taken back, so this tries only once. */
  void pipeTo(OutputStream out) throws IOException {
    try {
      requireWhole(fetch(out));
    } catch (UncheckedIOException ofPipe) {
      throw new TransferException("cannot write: " + ofPipe.getMessage(), ofPipe);
    }
  }

  private void requireWhole(Reply reply) throws IOException {
    if (reply.orThrow().header("Content-Type").equals(Optional.of(ResultFormat.JSON.mediaType()))) {
      throw new TransferException("the gateway is too old for this export; upgrade it to 0.5.0");
    }
    if (table != null) {
      table.requireSameTags();
    }
  }

  private Reply fetch(OutputStream out) throws IOException {
    bytes = 0;
    lines = 0;
    inQuotes = false;
    try (out) {
      return client.post(target, query.getBytes(UTF_8), piece -> copy(piece, out));
    } catch (IOException failure) {
      // A broken reply does not say whether trying again can help.
      Optional<Reply> refusal = bytes > 0 && table == null ? lateError() : Optional.empty();
      return refusal.orElseThrow(() -> failure);
    }
  }

  /** Runs the query as JSON, whose second line is the error, if it fails after its first rows. */
  private Optional<Reply> lateError() throws IOException {
    var secondLine = new ByteArrayOutputStream();
    Consumer<byte[]> keepSecondLine =
        piece -> {
          int start = 0;
          for (boolean inFirst = secondLine.size() == 0;
              inFirst && start < piece.length && piece[start] != '\n'; ) {
            start++;
          }
          secondLine.write(piece, start, piece.length - start);
        };
    Reply reply =
        client
            .withHeader("Tallow-Late-Error", "inline")
            .post(asJson, query.getBytes(UTF_8), keepSecondLine);
    if (reply.status() != 200 || secondLine.size() <= 1) {
      return Optional.empty();
    }
    String error = secondLine.toString(UTF_8);
    boolean isTemporary =
        Stream.of(ErrorCode.values())
            .anyMatch(
                code -> code.isTemporary() && error.contains("\"code\":\"" + code.sqlState()));
    return Optional.of(reply.failedLate(isTemporary ? 503 : 400, secondLine.toByteArray()));
  }

  /** A full disk is an unchecked failure, so that it is not taken for a lost reply and retried. */
  private void copy(byte[] piece, OutputStream out) {
    try {
      out.write(piece);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure.getMessage(), failure);
    }
    for (int at = 0; format == Format.CSV && at < piece.length; at++) {
      inQuotes ^= piece[at] == '"';
      lines += piece[at] == '\n' && !inQuotes ? 1 : 0;
    }
    bytes += piece.length;
    progress.showBytes("exporting", bytes);
  }
}

package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.Reply;
import io.tallow.client.Sql;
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

/** Copies the result of one query, as it arrives. */
final class QueryExport {
  private final TallowClient client;
  private final String asJson;
  private final String target;
  private final String query;
  private final Format format;
  private final Progress progress;
  private final @Nullable OneTable table;
  private final String firstLine;
  private long bytes;
  private long csvRows;

  QueryExport(
      TallowClient client, String database, String query, Format format, Progress progress) {
    this(client, database, query, format, null, "", progress);
  }

  static QueryExport parquet(OneTable table, Progress progress) {
    return new QueryExport(
        table.client(), table.database(), table.allRows(), Format.PARQUET, table, "", progress);
  }

  /** For a view or a table without a key, which cannot be read in pages. */
  static QueryExport csv(OneTable table, String firstLine, Progress progress) {
    String time = table.stored().timeOfView();
    String query = table.allRows() + (time == null ? "" : " ORDER BY " + Sql.name(time));
    return new QueryExport(
        table.client(), table.database(), query, Format.CSV, table, firstLine, progress);
  }

  private QueryExport(
      TallowClient client,
      String database,
      String query,
      Format format,
      @Nullable OneTable table,
      String firstLine,
      Progress progress) {
    this.table = table;
    this.firstLine = firstLine;
    this.client = client.withHeader("Tallow-NaN", "bits");
    this.query = query;
    this.format = format;
    this.progress = progress;
    String note = table == null ? "" : KeyNote.of(table.stored());
    asJson = "/sql?db=" + URLEncoder.encode(database, UTF_8);
    target =
        format == Format.CSV
            ? asJson
            : asJson + "&format=" + format + "&note=" + URLEncoder.encode(note, UTF_8);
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
          return format == Format.PARQUET ? ParquetFile.open(draft.path()).count() : csvRows;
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
    reply.orThrow();
    if (csvRows < 0) {
      throw new TransferException("the result broke off, so the export is not whole; run it again");
    }
    if (format == Format.PARQUET
        && reply.header("Content-Type").equals(Optional.of(ResultFormat.JSON.mediaType()))) {
      throw new TransferException("the gateway is too old for this export; upgrade it to 0.5.0");
    }
    if (table != null) {
      table.requireSameVersion(reply);
      table.requireSameTags();
    }
  }

  private Reply fetch(OutputStream out) throws IOException {
    if (format == Format.PARQUET) {
      return download(out);
    }
    copy(firstLine.getBytes(UTF_8), out);
    var csv = new JsonToCsv(out);
    Reply reply = download(csv);
    csvRows = csv.rows();
    return reply;
  }

  private Reply download(OutputStream out) throws IOException {
    bytes = 0;
    try (out) {
      return client.post(target, query.getBytes(UTF_8), piece -> copy(piece, out));
    } catch (IOException failure) {
      // A broken reply does not say whether trying again can help.
      Optional<Reply> refusal =
          bytes > 0 && (table == null || !table.shape().hasKey()) ? lateError() : Optional.empty();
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

    bytes += piece.length;
    progress.showBytes("exporting", bytes);
  }
}

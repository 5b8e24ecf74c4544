package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.GatewayOptions;
import io.tallow.client.Sql;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Writes a table or the result of a query to a file. */
@Command(
    name = "export",
    sortOptions = false,
    description = "Write a table or the result of a query as CSV, Parquet or line protocol.",
    footer = {
      "%nExamples:",
      "  tallow export turbines.csv --db north --table turbines",
      "  tallow export peaks.parquet --db north --query 'SELECT turbine, max(power) FROM turbines GROUP BY 1'",
      "  tallow export --db north --table turbines --format lines --where \"farm = 'marge'\""
    })
public final class ExportCommand implements Callable<Integer> {

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "The file, gzipped if it ends in .gz. Default: stdout.")
  private Path file = Path.of("-");

  @Option(names = "--db", required = true, paramLabel = "NAME", description = "The database.")
  private String database = "";

  @Option(names = "--table", description = "The table.")
  private @Nullable String table;

  @Option(names = "--query", paramLabel = "SQL", description = "A query, in place of --table.")
  private @Nullable String query;

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description = "Only rows that meet this SQL.")
  private String filter = "true";

  @Option(
      names = "--format",
      paramLabel = "csv|parquet|lines",
      description = "Default: by the file's suffix, or else csv.")
  private @Nullable Format format;

  @Option(
      names = "--with-types",
      description = "Start a CSV file with a line from which import makes the same table.")
  private boolean withTypes;

  @Option(names = "--force", description = "Replace the file if it exists.")
  private boolean force;

  @Mixin private GatewayOptions gateway = new GatewayOptions();
  @Spec private CommandSpec command = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    Format chosen = Format.ofExport(file, format);
    chosen.requireFitFor(file);
    var progress = new Progress(command.commandLine().getErr());
    if (query != null) {
      if (table != null || !filter.equals("true") || withTypes || chosen == Format.LINES) {
        throw new ParameterException(
            command.commandLine(),
            "--query gives CSV or Parquet, and takes no --table, --where or --with-types");
      }
      if (!Sql.onlyReads(query)) {
        throw new ParameterException(command.commandLine(), "--query takes a query, and no change");
      }
      return copy(new QueryExport(gateway.client(), database, query, chosen, progress), progress);
    }
    if (table == null) {
      throw new ParameterException(command.commandLine(), "Give --table or --query");
    }
    OneTable source = OneTable.open(gateway.client(), database, table, filter);
    TableShape shape = source.shape();
    if (chosen == Format.PARQUET) {
      return copy(QueryExport.parquet(source, progress), progress);
    }
    if (chosen == Format.LINES && shape.time() == null) {
      throw new TransferException(
          table + " has no time column, which line protocol needs; export as CSV");
    }
    String firstLine = withTypes ? TypeLine.of(source.stored()) : "";
    if (!shape.hasKey()) {
      return copy(QueryExport.csv(source, firstLine, progress), progress);
    }
    String head = chosen == Format.LINES ? "" : firstLine + CsvExport.header(shape.columnNames());
    TableReader.Speller speller =
        rows -> chosen == Format.LINES ? lines(rows, shape) : CsvExport.rows(rows, shape);
    var reader = new TableReader(source, progress);
    long rows =
        isPiped()
            ? write(stdout(), head, reader, speller)
            : ExportFile.write(file, force, draft -> write(draft.open(), head, reader, speller));
    return report(rows, progress);
  }

  private int copy(QueryExport export, Progress progress) throws IOException {
    if (isPiped()) {
      export.pipeTo(stdout());
      return 0;
    }
    return report(export.saveAs(file, force), progress);
  }

  private static int report(long rows, Progress progress) {
    progress.note(String.format(Locale.ROOT, "exported %,d rows", rows));
    return 0;
  }

  private boolean isPiped() {
    return file.toString().equals("-");
  }

  /** Not System.out, which hides a full disk and a closed pipe. */
  private static OutputStream stdout() {
    return new FileOutputStream(FileDescriptor.out);
  }

  private static long write(
      OutputStream bytes, String head, TableReader reader, TableReader.Speller speller)
      throws IOException {
    try (bytes) {
      bytes.write(head.getBytes(UTF_8));
      return reader.copyTo(bytes, speller);
    }
  }

  private static String lines(List<Row> rows, TableShape shape) throws TransferException {
    var writer = new LineWriter(shape);
    var lines = new StringBuilder();
    for (Row row : rows) {
      String line = writer.write(row);
      if (line.isEmpty()) {
        throw new TransferException(
            "line protocol cannot carry the row at %s, which has no field, a NULL in place of a default, a value that is not finite, an unusual tag, or a text that is too long or would look cut off; export as CSV"
                .formatted(row.time()));
      }
      lines.append(line);
    }
    return lines.toString();
  }
}

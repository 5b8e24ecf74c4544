package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.GatewayOptions;
import io.tallow.client.ScratchFolder;
import io.tallow.client.TallowClient;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Loads a file into a table. */
@Command(
    name = "import",
    sortOptions = false,
    description =
        "Load a file of CSV, Parquet or line protocol, and create what is missing for it.",
    footer = {
      "%nExamples:",
      "  tallow import january.csv --db north --table turbines --tags farm,turbine",
      "  tallow import backlog.lp.gz --db north --precision s"
    })
public final class ImportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "The file, gzipped if it ends in .gz, or - for stdin.")
  private Path file = Path.of("-");

  @Option(names = "--db", required = true, paramLabel = "NAME", description = "The database.")
  private String database = "";

  @Option(
      names = "--table",
      description = "The table. Line protocol names its own, which must then be this one.")
  private @Nullable String table;

  @Option(
      names = "--format",
      paramLabel = "csv|parquet|lines",
      description = "Default: by the file's suffix, or else lines without --table and csv with it.")
  private @Nullable Format format;

  @Option(names = "--encoding", description = "Such as windows-1252 or UTF-16. Default: UTF-8.")
  private Charset encoding = UTF_8;

  @Option(
      names = "--precision",
      description = "Of times in line protocol: ns, us, ms or s. Default: ns.")
  private @Nullable String precision;

  @Mixin private CsvOptions csv = new CsvOptions();
  @Mixin private GatewayOptions gateway = new GatewayOptions();
  @Spec private CommandSpec command = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    boolean piped = file.toString().equals("-");
    if (!piped && (!Files.exists(file) || Files.isDirectory(file))) {
      throw new TransferException("there is no file " + file);
    }
    try (var scratch = new ScratchFolder("tallow-import")) {
      // A CSV file is read more than once, which a pipe does not allow.
      Path path = file;
      if (piped || !Files.isRegularFile(file)) {
        path = scratch.path().resolve("input");
        try (InputStream pipe = piped ? System.in : Files.newInputStream(file)) {
          Files.copy(pipe, path);
        }
      }
      long rows = load(new SourceFile(path, encoding), scratch.path());
      command.commandLine().getOut().printf(Locale.ROOT, "imported %,d rows%n", rows);
      return 0;
    } catch (CharacterCodingException notText) {
      throw new TransferException(
          "%s is not %s text; give its encoding, as in --encoding windows-1252 or UTF-16"
              .formatted(file, encoding),
          notText);
    } catch (ZipException | EOFException damaged) {
      if (!Format.isGzipped(file)) {
        throw damaged;
      }
      throw new TransferException(
          "%s is not whole gzip (%s); of line protocol, lines before the damage may have been stored"
              .formatted(file, Objects.requireNonNullElse(damaged.getMessage(), "it ends early")),
          damaged);
    }
  }

  private long load(SourceFile source, Path scratch) throws IOException {
    TallowClient client = gateway.client();
    var progress = new Progress(command.commandLine().getErr());
    boolean lines = table == null && !file.toString().matches("(?i).*\\.[ct]sv(\\.gz)?");
    Format named = Format.ofName(file);
    Format chosen =
        Objects.requireNonNullElse(format, lines && named == Format.CSV ? Format.LINES : named);
    chosen.requireFitFor(file);
    refuseOptionsOfOtherFormats(chosen);
    if (chosen == Format.LINES) {
      TableImport.createDatabaseIfMissing(client, database);
      var sender =
          new LineSender(client, database, Objects.requireNonNullElse(precision, "ns"), progress);
      return new LineImport(sender, table, precision != null, progress).run(source.asUtf8(scratch));
    }
    if (table == null) {
      throw new ParameterException(
          command.commandLine(), "A " + chosen.title + " file needs --table");
    }
    var target = new TableImport(client, database, table, progress);
    return chosen == Format.CSV ? target.csv(source, csv) : target.parquet(source.path(), csv);
  }

  private void refuseOptionsOfOtherFormats(Format chosen) {
    Stream<String> foreign =
        switch (chosen) {
          case CSV -> Stream.of("--precision");
          case PARQUET -> Stream.concat(Stream.of("--precision"), CsvOptions.ONLY_FOR_CSV.stream());
          case LINES ->
              CommandSpec.forAnnotatedObject(new CsvOptions()).optionsMap().keySet().stream();
        };
    for (String option : foreign.toList()) {
      if (command.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new ParameterException(
            command.commandLine(), option + " does not apply to " + chosen.title);
      }
    }
  }
}

package io.tallow.cli.admin;

import io.tallow.cli.common.Output;
import io.tallow.client.GatewayOptions;
import io.tallow.client.TallowClient;
import io.tallow.sql.parse.Script;
import java.io.Console;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs SQL through a gateway. */
@Command(
    name = "sql",
    description = "Run one statement, a script from standard input, or a shell.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  tallow sql --db north 'SELECT farm, avg(power) FROM turbines GROUP BY farm'",
      "  tallow sql --db north < schema.sql"
    })
public final class SqlCommand implements Callable<Integer> {
  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Option(
      names = "--db",
      paramLabel = "NAME",
      defaultValue = "${env:TALLOW_DB}",
      description = "The database in which table names are looked up.")
  @Nullable String database;

  @Mixin Output output = new Output();

  @Parameters(
      arity = "0..1",
      paramLabel = "STATEMENT",
      description = "Without one, statements are read, each ended by a semicolon.")
  @Nullable String statement;

  @Override
  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
  public Integer call() throws IOException {
    TallowClient client = gateway.client().withTimeout(Duration.ofMinutes(10));
    Console console = System.console();
    if (statement == null && console != null && console.isTerminal()) {
      new SqlShell(client, database, output).run();
      return 0;
    }
    for (String each : Script.split(statement != null ? statement : readScript()).all()) {
      SqlShell.show(client.replyTo(database, each), output);
    }
    return 0;
  }

  private static String readScript() throws IOException {
    var bytes = ByteBuffer.wrap(System.in.readAllBytes());
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(bytes)
          .toString()
          .replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException notText) {
      throw new IOException(
          ("byte %d of the script is not UTF-8, so nothing was run; convert it, as with"
                  + " iconv -f windows-1252 -t UTF-8")
              .formatted(bytes.position() + 1),
          notText);
    }
  }
}

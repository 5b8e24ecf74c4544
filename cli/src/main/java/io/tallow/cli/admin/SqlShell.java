package io.tallow.cli.admin;

import io.tallow.cli.common.Output;
import io.tallow.cli.common.TypedText;
import io.tallow.client.RefusedException;
import io.tallow.client.Reply;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import io.tallow.sql.parse.Script;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;

/** The interactive shell, with line editing and a history that outlives it. */
final class SqlShell {
  private static final String HELP =
      "End statements with ';'. \\c NAME picks a database, \\d lists tables, \\d NAME describes one, \\q quits.";

  private static final Pattern BEGIN = Pattern.compile("(?i)(begin|start)\\b");
  private static final Pattern NO_AUTOCOMMIT =
      Pattern.compile("(?i)\\\\?(un)?set\\s+autocommit\\b(?!.*\\bon\\b)");
  private static final Pattern END =
      Pattern.compile("(?is)(commit|end|rollback|abort)\\b(?!.*\\b(to|and\\s+chain)\\b)");

  private final TallowClient client;
  private final Output output;
  private @Nullable String database;

  /** Each statement would commit by itself, though its user counts on being able to roll back. */
  private boolean inRefusedTransaction;

  SqlShell(TallowClient client, @Nullable String database, Output output) {
    this.client = client;
    this.database = database;
    this.output = output;
  }

  /** Returns the number of rows. */
  static int show(Reply reply, Output output) throws RefusedException {
    Rows rows = reply.exactRows();
    if (rows.columns().isEmpty()) {
      reply.notice().ifPresent(output::warn);
    }
    if (rows.columns().isEmpty() && !output.isJson()) {
      output.remark("OK");
    } else {
      output.print(rows);
    }
    return rows.size();
  }

  void run() throws IOException {
    client.get("/ping");
    try (Terminal terminal = TerminalBuilder.builder().build()) {
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .variable(
                  LineReader.HISTORY_FILE,
                  Path.of(System.getProperty("user.home"), ".tallow_history"))
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .build();
      output.remark(HELP);
      converse(reader);
    }
  }

  private void converse(LineReader reader) {
    String unfinished = "";
    while (true) {
      try {
        String line =
            reader.readLine(
                Objects.toString(database, "tallow") + (unfinished.isEmpty() ? "=> " : "-> "));
        if (unfinished.isEmpty() && line.strip().matches("\\\\q|quit;?|exit;?")) {
          return;
        }
        if (unfinished.isEmpty() && line.strip().startsWith("\\")) {
          shortcut(line.strip());
        } else {
          Script typed = Script.split(unfinished + line + "\n");
          typed.complete().forEach(this::execute);
          unfinished = typed.rest();
        }
      } catch (UserInterruptException _) {
        unfinished = "";
      } catch (EndOfFileException _) {
        return;
      }
    }
  }

  void shortcut(String line) {
    String[] words = line.split("\\s+", 2);
    switch (words[0]) {
      case "\\c" -> database = words.length > 1 ? words[1] : null;
      case "\\d" -> execute(words.length > 1 ? "DESCRIBE " + words[1] : "SHOW TABLES");
      default -> {
        if (NO_AUTOCOMMIT.matcher(line).lookingAt()) {
          inRefusedTransaction = true;
          output
              .out()
              .println(
                  "error: the shell has no transactions, so nothing runs until ROLLBACK or COMMIT; use psql");
        } else {
          output.remark(HELP);
        }
      }
    }
  }

  void execute(String statement) {
    if (inRefusedTransaction) {
      inRefusedTransaction = !END.matcher(statement).lookingAt();
      output
          .out()
          .println(
              inRefusedTransaction
                  ? "error: BEGIN was refused, so nothing runs until ROLLBACK or COMMIT"
                  : "error: BEGIN was refused, and nothing has run since");
      return;
    }
    try {
      TypedText.requireDecoded(statement);
      long start = System.nanoTime();
      Reply reply = client.replyTo(database, statement);
      long millis = (System.nanoTime() - start) / 1_000_000;
      output.remark("(%d rows, %d ms)".formatted(show(reply, output), millis));
    } catch (IOException failure) {
      inRefusedTransaction =
          BEGIN.matcher(statement).lookingAt() || NO_AUTOCOMMIT.matcher(statement).lookingAt();
      output.out().println("error: " + failure.getMessage());
    }
  }
}

package io.tallow.acceptance.sql;

import io.tallow.client.Ports;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** A real PostgreSQL in a temporary folder, with the few functions that Tallow adds. */
final class ReferencePostgres implements AutoCloseable {
  private static final String EXTRA_FUNCTIONS =
      """
      CREATE FUNCTION date_bin(interval, timestamptz) RETURNS timestamptz
        RETURN date_bin($1, $2, TIMESTAMPTZ '1970-01-01 00:00Z');
      CREATE FUNCTION time_bucket(interval, timestamptz) RETURNS timestamptz
        RETURN date_bin($1, $2, TIMESTAMPTZ '2000-01-03 00:00Z');
      """;

  private final Path programs = Tools.require("initdb", "postgresql").toRealPath().getParent();
  private final Path folder = Files.createTempDirectory("tallow-postgres");
  private final int port = Ports.freeRange(1);
  private final Process cleaner = startCleaner();

  ReferencePostgres() throws IOException, SQLException {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    run(
        "initdb",
        "--no-sync",
        "--auth=trust",
        "--username=reference",
        "--encoding=UTF8",
        "--locale=C");
    String options = "-p " + port + " -h 127.0.0.1 -k '' -c fsync=off -c jit=off";
    run("pg_ctl", "start", "--wait", "--log=" + folder.resolve("log"), "--options=" + options);
    try (Connection connection = connect()) {
      Jdbc.execute(connection, EXTRA_FUNCTIONS);
    }
  }

  Connection connect() throws SQLException {
    return Jdbc.connect("127.0.0.1:" + port, "postgres", "reference");
  }

  String url() {
    return "postgresql://reference@127.0.0.1:" + port + "/postgres";
  }

  /** Spells first() and last() of a plain column in standard SQL. */
  static String translate(String sql) {
    return sql.replaceAll(
            "\\bfirst\\((\\w+), time\\)",
            "(array_agg($1 ORDER BY time, $1) FILTER (WHERE ($1, time) IS NOT NULL))[1]")
        .replaceAll(
            "\\blast\\((\\w+), time\\)",
            "(array_agg($1 ORDER BY time DESC, $1 DESC) FILTER (WHERE ($1, time) IS NOT NULL))[1]");
  }

  /** It acts when its input ends, and so also when this JVM is interrupted or killed. */
  private Process startCleaner() throws IOException {
    String script = "trap '' HUP INT TERM; read -r _; \"$@\"; rm -rf \"$0\"";
    List<String> command = new ArrayList<>(List.of("sh", "-c", script, folder.toString()));
    command.addAll(command("pg_ctl", "stop", "--mode=immediate"));
    return new ProcessBuilder(command)
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private void run(String program, String... arguments) throws IOException {
    Programs.run(new ProcessBuilder(command(program, arguments)).directory(folder.toFile()));
  }

  private List<String> command(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL refuses to run as root.
      command.addAll(List.of(Tools.require("setpriv", "util-linux").toString(), "--reuid=nobody"));
    }
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    command.add("--pgdata=" + folder.resolve("data"));
    return command;
  }

  @Override
  public void close() throws IOException {
    cleaner.getOutputStream().close();
    cleaner.onExit().join();
  }
}

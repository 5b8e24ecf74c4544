package io.tallow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tallow.client.TallowClient;
import io.tallow.sql.parse.Script;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SqlShellTest {
  @Test
  void nothingOfARefusedTransactionIsSent() throws IOException {
    List<String> sent = new CopyOnWriteArrayList<>();
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext(
        "/",
        call -> {
          sent.add(new String(call.getRequestBody().readAllBytes(), UTF_8));
          call.sendResponseHeaders(400, -1);
          call.close();
        });
    var command = new SqlCommand();
    var shown = new StringWriter();
    new CommandLine(command).setOut(new PrintWriter(shown));
    var client = new TallowClient(URI.create("http://127.0.0.1:" + gateway.getAddress().getPort()));
    gateway.start();
    try {
      Script.split("/* try */ begin; TRUNCATE a; ROLLBACK TO s; TRUNCATE b; rollback; SELECT 1")
          .all()
          .forEach(new SqlShell(client, "d", command.output)::execute);
      var shell = new SqlShell(client, "d", command.output);
      shell.shortcut("\\set AUTOCOMMIT off");
      shell.execute("TRUNCATE c");
      Script.split("SET autocommit = off; TRUNCATE d")
          .all()
          .forEach(new SqlShell(client, "d", command.output)::execute);
    } finally {
      gateway.stop(0);
    }

    assertThat(sent).containsExactly("begin", "SELECT 1", "SET autocommit = off");
    assertThat(shown.toString()).contains("nothing has run since");
  }
}

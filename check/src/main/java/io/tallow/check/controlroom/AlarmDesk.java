package io.tallow.check.controlroom;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tallow.check.promises.history.RunClock;
import io.tallow.client.Json;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A real Alertmanager behind a relay that notes all that it takes. Asking the Alertmanager alone
 * would miss an alarm that is resolved and raised again within a moment.
 */
public final class AlarmDesk implements AutoCloseable {
  public static final String PROGRAM = "prometheus-alertmanager";
  private static final String PATH = "/api/v2/alerts";

  /** One alarm or resolution, with the time at which the Alertmanager had it. */
  public record Notice(long at, Map<String, String> labels, boolean fires) {}

  private final Queue<Notice> notices = new ConcurrentLinkedQueue<>();
  private final Process process;
  private final TallowClient manager;
  private final HttpServer relay;

  public AlarmDesk(InetSocketAddress address, Path folder) throws IOException {
    Path config = Files.createDirectories(folder).resolve("alertmanager.yml");
    Files.writeString(config, "route: {receiver: nobody}\nreceivers: [{name: nobody}]\n");
    relay = HttpServer.create(address, 0);
    String own = "127.0.0.1:" + Ports.freeRange(1);
    process =
        new ProcessBuilder(
                PROGRAM,
                "--config.file=" + config,
                "--storage.path=" + folder,
                "--web.listen-address=" + own,
                "--cluster.listen-address=")
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("alertmanager.log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    manager =
        new TallowClient(URI.create("http://" + own))
            .withHeader("Content-Type", "application/json");
    relay.createContext(PATH, this::pass);
    relay.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    relay.start();
  }

  public void awaitStart() throws IOException {
    Pause.until(PROGRAM, Duration.ofSeconds(30), () -> manager.get("/-/ready").succeeded());
  }

  private void pass(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (exchange.getRequestMethod().equals("GET")) {
        var listing = manager.get(exchange.getRequestURI().toString());
        exchange.sendResponseHeaders(listing.status(), 0);
        exchange.getResponseBody().write(listing.body());
        return;
      }
      byte[] body = exchange.getRequestBody().readAllBytes();
      int status = manager.post(PATH, body).status();
      if (status == 200) {
        long now = RunClock.now();
        for (JsonNode alarm : Json.MAPPER.readTree(body)) {
          // A firing alarm's end is minutes away, so no skew of the clocks can confuse the two.
          boolean fires =
              Instant.parse(alarm.get("endsAt").asString()).isAfter(Instant.now().plusSeconds(60));
          notices.add(new Notice(now, labelsOf(alarm), fires));
        }
      }
      exchange.sendResponseHeaders(status, -1);
    }
  }

  private static Map<String, String> labelsOf(JsonNode alarm) {
    return alarm.get("labels").properties().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, label -> label.getValue().asString()));
  }

  public List<Notice> notices() {
    return List.copyOf(notices);
  }

  /** The labels of the alarms that the Alertmanager itself says are firing. */
  public Set<Map<String, String>> firing() throws IOException {
    return Json.MAPPER
        .readTree(manager.get(PATH).orThrow().body())
        .valueStream()
        .map(AlarmDesk::labelsOf)
        .collect(Collectors.toSet());
  }

  /** Copies a firing alarm under another label, as if its sender had died before recording it. */
  public void plantOrphan(String label, String value) throws IOException {
    ObjectNode alarm =
        Json.MAPPER
            .readTree(manager.get(PATH).orThrow().body())
            .valueStream()
            .filter(each -> each.get("labels").has(label))
            .findFirst()
            .orElseThrow()
            .asObject()
            .retain("labels", "startsAt", "endsAt");
    alarm.withObjectProperty("labels").put(label, value);
    manager.post(PATH, Json.MAPPER.writeValueAsBytes(List.of(alarm))).orThrow();
  }

  @Override
  public void close() {
    relay.stop(0);
    process.destroyForcibly();
  }
}

package io.tallow.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.cli.server.ServerCommand;
import io.tallow.client.Pause;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * A process that starts and stops the nodes of an {@link ImageTraining} or a {@link Rehearsal}, as
 * lines on its standard input tell it to. An instance is the side that tells it.
 */
public final class Trainee implements AutoCloseable {
  /** The launcher gives it a node's flags. */
  public static final List<String> ARGUMENTS = List.of("server", "--train");

  private static final String START = "start";
  private static final String STOP = "stop";
  private static final String RETURN = "return";
  private static final String SEPARATOR = "\0";

  /** What a stopped node's other threads were doing ends meanwhile. */
  private static final Duration SETTLING = Duration.ofMillis(300);

  private static final Duration SAVE_LIMIT = Duration.ofMinutes(3);

  private final Process process;
  private final BufferedWriter orders;
  private final Path log;

  Trainee(ProcessBuilder jvm, Path log) throws IOException {
    this.log = log;
    jvm.command().addAll(ARGUMENTS);
    process = jvm.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    orders = process.outputWriter(UTF_8);
  }

  /**
   * Runs in the trainee. If a node fails, or whoever tells it is gone, the process ends and leaves
   * no image.
   */
  public static void obey(Function<List<String>, ServerCommand> parser) throws IOException {
    Map<String, ServerCommand> nodes = new ConcurrentHashMap<>();
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      List<String> words = List.of(line.split(SEPARATOR, -1));
      switch (words.getFirst()) {
        case START -> {
          ServerCommand node = parser.apply(words.subList(2, words.size()));
          nodes.put(words.get(1), node);
          Thread.ofPlatform()
              .daemon()
              .start(() -> {
                try {
                  node.call();
                } catch (IOException | RuntimeException failure) {
                  if (nodes.containsValue(node)) {
                    System.err.println("tallow: " + failure);
                    Runtime.getRuntime().halt(1);
                  }
                }
              });
        }
        case STOP -> {
          Objects.requireNonNull(nodes.remove(words.get(1))).crash();
          Pause.sleep(SETTLING);
        }
        case RETURN -> {
          return;
        }
        default -> throw new IOException("a trainee cannot " + words.getFirst());
      }
    }
    Runtime.getRuntime().halt(1);
  }

  void start(Member node, List<String> arguments) throws IOException {
    tell(START, node.name(), String.join(SEPARATOR, arguments));
  }

  void stop(Member node) throws IOException {
    tell(STOP, node.name());
  }

  /** Its main method returns, upon which the tool saves it, or the JVM its cache. */
  void save() throws IOException {
    tell(RETURN);
  }

  void awaitImage() throws IOException {
    Pause.until("an image", SAVE_LIMIT, () -> !process.isAlive());
    awaitExit();
  }

  void awaitExit() throws IOException {
    if (process.onExit().join().exitValue() != 0) {
      throw failure();
    }
  }

  void requireAlive() throws IOException {
    if (!process.isAlive()) {
      throw failure();
    }
  }

  private IOException failure() throws IOException {
    List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
    return new IOException(
        "the training failed:\n"
            + String.join("\n", lines.subList(Math.max(0, lines.size() - 10), lines.size())));
  }

  private void tell(String... words) throws IOException {
    requireAlive();
    try {
      orders.write(String.join(SEPARATOR, words) + "\n");
      orders.flush();
    } catch (IOException _) {
      // It is dying, and only its log says why.
      throw failure();
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}

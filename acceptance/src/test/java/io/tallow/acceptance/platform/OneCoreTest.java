package io.tallow.acceptance.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On one core, the JVM would choose a collector that stops the node for its whole heap. */
class OneCoreTest {
  private static final String ON_ONE_CORE =
      "exec taskset -c $(taskset -cp $$ | grep -oP ': \\K\\d+') \"$0\" server --help";

  @ParameterizedTest
  @CsvSource({"'', -XX:+UseZGC", "-XX:+UseG1GC, -XX:+UseG1GC"})
  void aServerCollectsBesideItsWorkUnlessToldOtherwise(String options, String collector)
      throws IOException {
    var launch =
        new ProcessBuilder("bash", "-c", ON_ONE_CORE, System.getProperty("tallow.launcher"));
    launch.environment().put("TALLOW_JAVA_OPTIONS", "-XX:+PrintCommandLineFlags " + options);
    Process server = launch.redirectErrorStream(true).start();

    assertThat(new String(server.getInputStream().readAllBytes(), UTF_8))
        .contains(collector, "Usage")
        .doesNotContain("[warning]");
  }
}

package io.tallow.cli.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.cli.server.QuickOptions;
import io.tallow.cli.server.ServerCommand;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** A node's options mean the same, whether or not picocli reads them. */
class OptionFieldsTest {
  private static final String REQUIRED = "--role=disk --dir=/data/a=b";

  private static final String ALL =
      REQUIRED
          + " --name=n --one-machine --address=db1 --listen=0.0.0.0 --port=4200 --host=h --rack=r"
          + " --coordinators=a:1,b:2,c:3 --credentials=c --insecure --root-token-file=t"
          + " --client-certificate=crt --client-key=key --plain-clients --copies=2"
          + " --log-quorum=2/3 --silence=2s --keep-results=1h --default-regions=7 --no-balance"
          + " --flush-age=9m --repair-rate=1g --slow-query=50ms --alertmanager=http://a,http://b";

  private static QuickOptions.Fields fields;

  @BeforeAll
  static void generate() throws ReflectiveOperationException {
    fields =
        MethodHandles.privateLookupIn(ServerCommand.class, MethodHandles.lookup())
            .defineHiddenClass(OptionFields.generate(Packaging.FORMAT), true)
            .lookupClass()
            .asSubclass(QuickOptions.Fields.class)
            .getConstructor()
            .newInstance();
  }

  @ParameterizedTest
  @ValueSource(strings = {REQUIRED, ALL})
  void aLaunchersArgumentsAreReadAsPicocliReadsThem(String line) {
    var expected = new ServerCommand();
    new CommandLine(expected).parseArgs(line.split(" ", -1));

    assertThat(read(line, Map.of()).orElseThrow()).usingRecursiveComparison().isEqualTo(expected);
  }

  @Test
  void thatIsTriedWithEveryOption() {
    assertThat(CommandSpec.forAnnotatedObject(new ServerCommand()).options())
        .map(OptionSpec::longestName)
        .containsExactlyInAnyOrderElementsOf(
            Stream.of((ALL + " --config").split(" ", -1))
                .map(argument -> argument.split("=", -1)[0])
                .toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--help",
        "--unknown=1",
        "--config=file",
        "--role=disk",
        "--name n",
        "--name=",
        "--name=--host",
        "--name=${HOME}",
        "--insecure=false",
        "--copies=many",
        "--port=0",
        "--log-quorum=1/1",
        "--coordinators=a:1,"
      })
  void anythingElseIsLeftToPicocli(String more) {
    assertThat(read(REQUIRED + " " + more, Map.of())).isEmpty();
  }

  @Test
  void soIsAnOptionThatIsMissingOrComesFromAVariable() {
    assertThat(read("--role=disk", Map.of())).isEmpty();
    assertThat(read(REQUIRED, Map.of("TALLOW_FLUSH_AGE", "1m"))).isEmpty();
    assertThat(read(REQUIRED, Map.of("TALLOW_CONFIG", "file"))).isEmpty();
    assertThat(read(REQUIRED, Map.of("TALLOW_DIR", "overridden"))).isPresent();
  }

  private static Optional<ServerCommand> read(String line, Map<String, String> variables) {
    return QuickOptions.read(List.of(line.split(" ", -1)), variables, fields);
  }
}

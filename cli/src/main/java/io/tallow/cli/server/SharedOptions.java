package io.tallow.cli.server;

import io.tallow.cli.common.Units;
import io.tallow.coordinator.LogQuorum;
import io.tallow.gateway.alerts.Alertmanager;
import io.tallow.gateway.alerts.HttpAlertmanager;
import io.tallow.wire.netty.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/**
 * The options that are the same on every node of a cluster. Whoever starts nodes passes them on.
 */
public final class SharedOptions {
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "A folder made by `tallow credentials`. It turns on TLS and tokens.")
  @Nullable Path credentials;

  @Option(
      names = "--insecure",
      description =
          "Allow an address other than loopback without credentials. Anyone who can reach it can then read, change and delete everything.")
  boolean insecure;

  @Option(
      names = "--root-token-file",
      paramLabel = "FILE",
      description =
          "Gateways ask clients for tokens, and this one may do anything. Default: root.token among the credentials.")
  @Nullable Path rootTokenFile;

  @Option(
      names = "--client-certificate",
      paramLabel = "FILE",
      description =
          "The PEM chain that gateways show to clients. Default: node.crt among the credentials.")
  @Nullable Path clientCertificate;

  @Option(names = "--client-key", paramLabel = "FILE", description = "Its PEM private key.")
  @Nullable Path clientKey;

  @Option(
      names = "--plain-clients",
      description = "Gateways use no TLS with clients, as behind a proxy that does.")
  boolean plainClients;

  @Option(
      names = "--copies",
      paramLabel = "N",
      description =
          "Copies of all data, each on another host: 1 to 3. Default: 3, or as many as a local cluster has hosts with disks.")
  @Nullable Integer copies;

  @Option(
      names = "--log-quorum",
      paramLabel = "N/M",
      description =
          "With three copies, how many of a log's disks sync each write: ${COMPLETION-CANDIDATES}. Default: 3/4, or 2/3 while only three hosts are usable.")
  @Nullable LogQuorum logQuorum;

  @Option(
      names = "--silence",
      paramLabel = "TIME",
      converter = Units.ToDuration.class,
      description =
          "How long a process may be silent before its regions fail over. A whole host gets five sevenths. Default: 700ms.")
  @Nullable Duration silence;

  @Option(
      names = "--keep-results",
      paramLabel = "TIME",
      converter = Units.ToDuration.class,
      description =
          "How long finished procedures and their idempotency keys are kept. Default: 15m.")
  @Nullable Duration keepResults;

  @Option(
      names = "--default-regions",
      paramLabel = "N",
      description = "The regions of a table that names no number.")
  @Nullable Integer defaultRegions;

  @Option(
      names = "--no-balance",
      description = "Never move or split regions because of their load.")
  boolean noBalance;

  @Option(
      names = "--flush-age",
      paramLabel = "TIME",
      converter = Units.ToDuration.class,
      description = "About how long rows stay in the log before they are compressed. Default: 3m.")
  @Nullable Duration flushAge;

  @Option(
      names = "--repair-rate",
      paramLabel = "SIZE",
      converter = Units.ToMegabytes.class,
      description = "The most that a disk node copies from others in a second. Default: 64m.")
  @Nullable Long repairMegabytes;

  @Option(
      names = "--slow-query",
      paramLabel = "TIME",
      converter = Units.ToDuration.class,
      description = "Gateways log each statement that works for longer. Default: 1s.")
  @Nullable Duration slowQuery;

  @Option(
      names = "--alertmanager",
      paramLabel = "URL",
      split = ",",
      description = "An Alertmanager to which gateways send alarms. It may be repeated.")
  @Nullable List<URI> alertmanagers;

  List<Alertmanager> alertmanagers() {
    return Objects.requireNonNullElse(alertmanagers, List.<URI>of()).stream()
        .distinct()
        .<Alertmanager>map(HttpAlertmanager::new)
        .toList();
  }

  public static Set<String> names() {
    return CommandSpec.forAnnotatedObject(new SharedOptions()).optionsMap().keySet();
  }

  /** Returns the options that were given, as flags for another process. */
  public List<String> arguments() {
    List<String> arguments = new ArrayList<>();
    for (OptionSpec option : CommandSpec.forAnnotatedObject(this).options()) {
      Object value = option.getValue();
      switch (value) {
        case null -> {}
        case Boolean on -> arguments.addAll(on ? List.of(option.longestName()) : List.of());
        case Path path -> arguments.add(option.longestName() + "=" + path.toAbsolutePath());
        case Duration time -> arguments.add(option.longestName() + "=" + spell(time));
        case Long megabytes -> arguments.add(option.longestName() + "=" + megabytes + "m");
        case List<?> all -> all.forEach(each -> arguments.add(option.longestName() + "=" + each));
        default -> arguments.add(option.longestName() + "=" + value);
      }
    }
    return arguments;
  }

  /** The reverse of {@link #arguments}. Later flags override earlier ones. */
  public static SharedOptions parse(List<String> arguments) {
    var options = new SharedOptions();
    new CommandLine(options)
        .setOverwrittenOptionsAllowed(true)
        .parseArgs(arguments.toArray(String[]::new));
    return options;
  }

  public Optional<Credentials> nodeCredentials() throws IOException {
    return credentials == null ? Optional.empty() : Optional.of(new Credentials(credentials));
  }

  public int copies() {
    return Objects.requireNonNullElse(copies, 3);
  }

  /** Refuses settings that cannot work, or that would expose a node listening on this interface. */
  public void check(String listen) throws IOException {
    if (copies() < 1 || copies() > 3) {
      throw new IllegalArgumentException("--copies must be 1, 2 or 3");
    }
    if (defaultRegions != null && (defaultRegions < 1 || defaultRegions > 4096)) {
      throw new IllegalArgumentException("--default-regions must be from 1 to 4096");
    }
    if (repairMegabytes != null && (repairMegabytes < 1 || repairMegabytes > 64 << 10)) {
      throw new IllegalArgumentException("--repair-rate must be from 1m to 64g");
    }
    var _ = alertmanagers();
    if ((clientCertificate == null) != (clientKey == null)) {
      throw new IllegalArgumentException("--client-certificate and --client-key go together");
    }
    if (credentials == null && !insecure && !InetAddress.getByName(listen).isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "refusing to listen on "
              + listen
              + " without credentials; make them with `tallow credentials`"
              + " and pass --credentials DIR, or pass --insecure on a network that you trust");
    }
  }

  public boolean clientsUseTls() {
    return !plainClients && (credentials != null || clientCertificate != null);
  }

  private static String spell(Duration time) {
    if (time.toMillisPart() != 0) {
      return time.toMillis() + "ms";
    }
    return time.toSecondsPart() != 0 ? time.toSeconds() + "s" : time.toMinutes() + "m";
  }
}

package io.tallow.cli.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallow.client.Programs;
import io.tallow.wire.netty.Credentials;
import io.tallow.wire.netty.DurableFiles;
import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Makes a cluster's certificate authority, its nodes' certificate and its root token. */
@Command(
    name = "credentials",
    description = {
      "Make the certificates and the root token for a cluster.",
      "Run it again on the same folder to renew the certificate or to add hosts."
    },
    footerHeading = "%nExample:%n",
    footer = "  tallow credentials --dir credentials --hosts db1,db2,db3")
public final class CredentialsCommand implements Callable<Integer> {
  public static final String ROOT_TOKEN = "root.token";

  private static final String KEY_STORE = "authority.p12";

  /** The key store insists on a password. The file's permissions are what protects it. */
  private static final String PASSWORD = "tallow";

  private static final Duration NODE_LIFE = Duration.ofDays(3650);

  /** Hosts and clients trust these certificates themselves, so each renewal must reach them all. */
  private static final Duration TRUSTED_LIFE = NODE_LIFE.multipliedBy(10);

  private static final List<String> AUTHORITY_USES =
      List.of("-ext", "bc:critical=ca:true", "-ext", "ku:critical=keyCertSign");
  private static final List<String> MONITOR_USES = List.of("-ext", "eku=clientAuth");

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The folder to write.")
  Path folder = Path.of("");

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description =
          "The names or IP addresses by which clients reach gateways. Loopback is always included.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--remove-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "Names to take out of the certificate. It keeps all its others.")
  List<String> removed = new ArrayList<>();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Set<String> hostNames = hostNames();
    String names =
        hostNames.stream()
            .map(host -> (isAddress(host) ? "ip:" : "dns:") + host)
            .collect(Collectors.joining(","));
    prepareFolder();
    prolongAuthority();

    // Keytool refuses to replace an alias, so each certificate gets a new one.
    String alias = "node-" + UUID.randomUUID();
    generate(
        alias,
        "CN=Tallow node",
        NODE_LIFE,
        List.of(
            "-signer", "authority", "-ext", "san=" + names, "-ext", "eku=serverAuth,clientAuth"));

    KeyStore keys = keys();
    write(Credentials.AUTHORITY, pem("CERTIFICATE", keys.getCertificate("authority").getEncoded()));
    write(Credentials.CERTIFICATE, pem("CERTIFICATE", keys.getCertificate(alias).getEncoded()));
    write(
        Credentials.KEY,
        pem("PRIVATE KEY", keys.getKey(alias, PASSWORD.toCharArray()).getEncoded()));
    // Hosts trust this very certificate whatever its dates, and would refuse a renewed one.
    if (!Files.exists(folder.resolve(Credentials.MONITOR))) {
      makeMonitor();
    }
    if (!Files.exists(folder.resolve(ROOT_TOKEN))) {
      byte[] secret = new byte[32];
      new SecureRandom().nextBytes(secret);
      write(ROOT_TOKEN, Base64.getUrlEncoder().withoutPadding().encodeToString(secret) + "\n");
    }
    System.out.printf(
        """
        Wrote %s:
          ca.crt               for every host and every client
          node.crt, node.key   for every host
          monitor.crt          for every host, and for Prometheus
          monitor.key          for Prometheus; it can only read metrics
          root.token           for every host with a gateway, and for administrators
          authority.p12        for no host; keep it to renew the certificate
        The certificate is for %s.
        """,
        folder, String.join(", ", hostNames));
    return 0;
  }

  /** Clients that use a name would refuse a renewed certificate that lacks it. */
  private Set<String> hostNames() throws IOException, GeneralSecurityException {
    Set<String> names = presentNames();
    for (String host : removed) {
      if (!names.remove(spelling(host))) {
        throw new IOException("the certificate has no name " + host + ", only " + names);
      }
    }
    Stream.concat(Stream.of("localhost", NetworkOptions.LOOPBACK), hosts.stream())
        .map(CredentialsCommand::spelling)
        .forEach(names::add);
    return names;
  }

  private Set<String> presentNames() throws IOException, GeneralSecurityException {
    Set<String> names = new LinkedHashSet<>();
    if (Files.exists(folder.resolve(Credentials.CERTIFICATE))) {
      X509Certificate present = read(Credentials.CERTIFICATE);
      Objects.requireNonNullElse(present.getSubjectAlternativeNames(), List.<List<?>>of())
          .forEach(typeAndName -> names.add(spelling(typeAndName.get(1).toString())));
    }
    return names;
  }

  private X509Certificate read(String file) throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(folder.resolve(file))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }

  private KeyStore keys() throws IOException, GeneralSecurityException {
    return KeyStore.getInstance(folder.resolve(KEY_STORE).toFile(), PASSWORD.toCharArray());
  }

  /**
   * Signs the authority's certificate anew if it would end before a new node certificate. It keeps
   * its name and key, so the copies that are in use work until their own end.
   */
  private void prolongAuthority() throws IOException, GeneralSecurityException {
    Instant end = ((X509Certificate) keys().getCertificate("authority")).getNotAfter().toInstant();
    if (end.isBefore(Instant.now().plus(NODE_LIFE))) {
      sign(List.of("-selfcert"), "authority", TRUSTED_LIFE, AUTHORITY_USES);
      System.out.printf(
          "Renewed %s too. Replace every copy of it before %s.%n", Credentials.AUTHORITY, end);
    }
  }

  private static String spelling(String host) {
    return isAddress(host)
        ? InetAddress.ofLiteral(host).getHostAddress()
        : host.toLowerCase(Locale.ROOT);
  }

  private static boolean isAddress(String host) {
    return host.matches("[0-9.]+|.*:.*");
  }

  /** The authority does not sign it, since an older release takes all that it signed for nodes. */
  private void makeMonitor() throws IOException, GeneralSecurityException {
    String alias = "monitor-" + UUID.randomUUID();
    generate(alias, "CN=Tallow monitor", TRUSTED_LIFE, MONITOR_USES);
    KeyStore keys = keys();
    write(
        "monitor.key", pem("PRIVATE KEY", keys.getKey(alias, PASSWORD.toCharArray()).getEncoded()));
    write(Credentials.MONITOR, pem("CERTIFICATE", keys.getCertificate(alias).getEncoded()));
  }

  private void prepareFolder() throws IOException {
    Files.createDirectories(folder);
    if (Files.exists(folder.resolve(KEY_STORE))) {
      return;
    }
    if (!new FileVolume(folder).list("").isEmpty()) {
      throw new IOException(
          folder + " is not empty and has no " + KEY_STORE + "; name a new folder");
    }
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    generate(
        "authority", "CN=Tallow authority " + ClusterIds.random(), TRUSTED_LIFE, AUTHORITY_USES);
    keepPrivate(folder.resolve(KEY_STORE));
  }

  private void generate(String alias, String subject, Duration life, List<String> uses)
      throws IOException {
    sign(
        List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1", "-dname", subject),
        alias,
        life,
        uses);
  }

  private void sign(List<String> action, String alias, Duration life, List<String> uses)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(action);
    command.addAll(List.of("-alias", alias, "-startdate", "-1d"));
    command.addAll(List.of("-validity", Long.toString(life.toDays())));
    command.addAll(
        List.of("-keystore", folder.resolve(KEY_STORE).toString(), "-storepass", PASSWORD));
    command.addAll(uses);
    Programs.run(command);
  }

  private void write(String name, String text) throws IOException {
    DurableFiles.replace(folder.resolve(name), text);
    if (!name.endsWith(".crt")) {
      keepPrivate(folder.resolve(name));
    }
  }

  private static void keepPrivate(Path file) throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
  }

  private static String pem(String type, byte[] encoded) {
    String body = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(encoded);
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(type, body, type);
  }
}

package io.tallow.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that talks to a running gateway. */
public final class GatewayOptions {
  @Option(
      names = "--url",
      paramLabel = "URL",
      defaultValue = "${env:TALLOW_URL:-http://127.0.0.1:4000}",
      showDefaultValue = Visibility.NEVER,
      description = "A gateway. Default: TALLOW_URL, else http://127.0.0.1:4000.")
  private URI url = URI.create("http://127.0.0.1:4000");

  @Mixin private Credentials credentials = new Credentials();

  private @Nullable TallowClient client;

  /** Always the same one, which remembers that the gateway has answered. */
  public TallowClient client() throws IOException {
    if (client == null) {
      client =
          new TallowClient(url).withToken(credentials.token()).doubtingItsUrl(credentials.tls());
    }
    return client;
  }

  /** Who the client is, and whom it trusts. */
  public static final class Credentials {
    @Option(
        names = "--token",
        defaultValue = "${env:TALLOW_TOKEN}",
        showDefaultValue = Visibility.NEVER,
        description = "An access token. Default: TALLOW_TOKEN, which other users cannot see.")
    private @Nullable String token;

    @Option(
        names = "--ca",
        paramLabel = "FILE",
        defaultValue = "${env:TALLOW_CA}",
        description = "The PEM certificate to trust for https. Default: TALLOW_CA.")
    private @Nullable Path authority;

    public @Nullable String token() {
      // A token that was pasted or read from a file may bring its line end along.
      return token == null ? null : token.strip();
    }

    /** Null if no certificate was named. */
    public @Nullable SSLContext tls() throws IOException {
      return authority == null ? null : trusting(authority);
    }

    /** Takes a file of PEM certificates. */
    public static SSLContext trusting(Path authority) throws IOException {
      try (InputStream pem = Files.newInputStream(authority)) {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
          trusted.setCertificateEntry("authority-" + trusted.size(), each);
        }
        var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        managers.init(trusted);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, managers.getTrustManagers(), null);
        return context;
      } catch (GeneralSecurityException invalid) {
        throw new IOException(authority + " is not a PEM certificate", invalid);
      }
    }
  }
}

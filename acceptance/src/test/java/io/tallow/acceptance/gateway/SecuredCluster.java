package io.tallow.acceptance.gateway;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Json;
import io.tallow.client.Programs;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A local cluster with TLS and tokens, as {@code tallow credentials} sets it up. */
record SecuredCluster(LocalCluster nodes, Path credentials, SSLContext tls, String rootToken)
    implements AutoCloseable {
  static SecuredCluster start(ClusterShape shape, Path folder) throws Exception {
    Path credentials = folder.resolve("credentials");
    Programs.run(Programs.tallow(List.of("credentials", "--dir=" + credentials)));
    SSLContext tls = trusting(credentials.resolve("ca.crt"));
    String rootToken = Files.readString(credentials.resolve("root.token")).strip();
    List<String> prefix = List.of("env", "TALLOW_CREDENTIALS=" + credentials);
    return new SecuredCluster(
        LocalCluster.start(shape, folder.resolve("secured"), 0, prefix),
        credentials,
        tls,
        rootToken);
  }

  private static SSLContext trusting(Path authority) throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (InputStream pem = Files.newInputStream(authority)) {
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    managers.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, managers.getTrustManagers(), null);
    return context;
  }

  /** A client with this token, or with none if it is null. */
  TallowClient client(String token) throws IOException {
    return nodes.client().withTls(tls).withToken(token);
  }

  TallowClient root() throws IOException {
    return client(rootToken);
  }

  String createToken(String name, String database, String right) throws IOException {
    TallowClient root = root();
    String target = "/admin/tokens/create?name=%s&db=%s&right=%s".formatted(name, database, right);
    Reply reply = TallowClient.retrying(() -> root.post(target, new byte[0])).orThrow();
    return Json.MAPPER.readTree(reply.body()).get("token").asString();
  }

  @Override
  public void close() throws IOException {
    nodes.close();
  }
}

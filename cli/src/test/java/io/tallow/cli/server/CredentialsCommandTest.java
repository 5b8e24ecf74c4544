package io.tallow.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tallow.client.Programs;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CredentialsCommandTest {
  @TempDir Path folder;

  @Test
  void aRenewedCertificateLosesOnlyTheNamesThatAreRemoved() throws Exception {
    assertThat(run("--hosts=db1,192.0.2.7,::1")).isZero();
    assertThat(run("--hosts=db2,DB1")).isZero();
    assertThat(names())
        .containsExactly("localhost", "127.0.0.1", "db1", "192.0.2.7", "0:0:0:0:0:0:0:1", "db2");

    assertThat(run("--remove-hosts=db1,::1")).isZero();
    assertThat(run("--remove-hosts=db2,db3")).isNotZero();
    assertThat(names()).containsExactly("localhost", "127.0.0.1", "192.0.2.7", "db2");
  }

  @Test
  void theRootOfANewFileSystemCountsAsEmpty() throws Exception {
    Files.createDirectory(folder.resolve("lost+found"));
    assertThat(run("--hosts=db1")).isZero();
  }

  @Test
  void theAuthorityAndTheMonitorOutlastARenewedCertificate() throws Exception {
    assertThat(run("--hosts=db1")).isZero();
    X509Certificate first = certificate("ca.crt");
    expire("authority");

    assertThat(run("--hosts=db1")).isZero();

    X509Certificate node = certificate("node.crt");
    X509Certificate authority = certificate("ca.crt");
    assertThat(authority.getNotAfter()).isAfter(node.getNotAfter());
    assertThat(certificate("monitor.crt").getNotAfter()).isAfter(node.getNotAfter());
    assertThat(authority.getBasicConstraints()).isNotNegative();
    assertThat(authority.getPublicKey()).isEqualTo(first.getPublicKey());
    assertThat(node.getIssuerX500Principal()).isEqualTo(first.getSubjectX500Principal());
  }

  @Test
  void aMonitorStaysTrustedPastItsEndAndThroughARenewal() throws Exception {
    assertThat(run("--hosts=db1")).isZero();
    String alias = keys().getCertificateAlias(certificate("monitor.crt"));
    expire(alias);
    Files.write(folder.resolve("monitor.crt"), keys().getCertificate(alias).getEncoded());
    X509Certificate[] earlier = certificates("monitor.crt");
    assertThat(earlier[0].getNotAfter()).isInThePast();

    assertThat(run("--hosts=db1")).isZero();

    X509Certificate[] later = certificates("monitor.crt");
    assertThatCode(() -> trusting(earlier).checkClientTrusted(later, "EC"))
        .doesNotThrowAnyException();
    assertThatCode(() -> trusting(later).checkClientTrusted(earlier, "EC"))
        .doesNotThrowAnyException();
  }

  private static X509TrustManager trusting(X509Certificate[] trusted) throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    for (X509Certificate each : trusted) {
      store.setCertificateEntry(each.getSerialNumber().toString(), each);
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  private KeyStore keys() throws Exception {
    return KeyStore.getInstance(folder.resolve("authority.p12").toFile(), "tallow".toCharArray());
  }

  private void expire(String alias) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String store = folder.resolve("authority.p12").toString();
    Programs.run(
        List.of(
            keytool,
            "-selfcert",
            "-alias",
            alias,
            "-startdate",
            "-40d",
            "-validity",
            "30",
            "-keystore",
            store,
            "-storepass",
            "tallow"));
  }

  private int run(String option) {
    return new CommandLine(new CredentialsCommand())
        .setExecutionExceptionHandler((_, _, _) -> 1)
        .execute("--dir=" + folder, option);
  }

  private List<String> names() throws Exception {
    return certificate("node.crt").getSubjectAlternativeNames().stream()
        .map(name -> name.get(1).toString())
        .toList();
  }

  private X509Certificate certificate(String file) throws Exception {
    return certificates(file)[0];
  }

  private X509Certificate[] certificates(String file) throws Exception {
    try (InputStream in = Files.newInputStream(folder.resolve(file))) {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(in)
          .toArray(X509Certificate[]::new);
    }
  }
}

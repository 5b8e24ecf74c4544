package io.tallow.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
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
  void theAuthorityAndTheMonitorOutlastARenewedCertificate() throws Exception {
    assertThat(run("--hosts=db1")).isZero();
    X509Certificate first = certificate("ca.crt");
    shortenTheAuthority();

    assertThat(run("--hosts=db1")).isZero();

    X509Certificate node = certificate("node.crt");
    X509Certificate authority = certificate("ca.crt");
    assertThat(authority.getNotAfter()).isAfter(node.getNotAfter());
    assertThat(certificate("monitor.crt").getNotAfter()).isAfter(node.getNotAfter());
    assertThat(authority.getBasicConstraints()).isNotNegative();
    assertThat(authority.getPublicKey()).isEqualTo(first.getPublicKey());
    assertThat(node.getIssuerX500Principal()).isEqualTo(first.getSubjectX500Principal());
  }

  private void shortenTheAuthority() throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String store = folder.resolve("authority.p12").toString();
    Programs.run(
        List.of(
            keytool,
            "-selfcert",
            "-alias",
            "authority",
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
    try (InputStream in = Files.newInputStream(folder.resolve(file))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }
}

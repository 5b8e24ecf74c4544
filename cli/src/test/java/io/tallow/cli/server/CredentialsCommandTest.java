package io.tallow.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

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

  private int run(String option) {
    return new CommandLine(new CredentialsCommand())
        .setExecutionExceptionHandler((_, _, _) -> 1)
        .execute("--dir=" + folder, option);
  }

  private List<String> names() throws Exception {
    try (InputStream in = Files.newInputStream(folder.resolve("node.crt"))) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
      return certificate.getSubjectAlternativeNames().stream()
          .map(name -> name.get(1).toString())
          .toList();
    }
  }
}

package io.tallow.wire.netty;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Tells a node's certificate from the monitor's, and from any that the monitor's key has signed.
 */
record NodeCertificates(List<X509Certificate> authorities, X509Certificate own) {
  static List<X509Certificate> read(File pem) throws IOException {
    try (var in = new FileInputStream(pem)) {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (certificates.isEmpty()) {
        throw new CertificateException("it holds no certificate");
      }
      return certificates.stream().map(X509Certificate.class::cast).toList();
    } catch (CertificateException invalid) {
      throw new IOException("bad credentials: " + pem + ": " + invalid.getMessage(), invalid);
    }
  }

  boolean accept(List<Certificate> chain) {
    // Nodes share one certificate except during a renewal, so a signature is seldom checked twice.
    if (chain.getFirst().equals(own)) {
      return true;
    }
    try {
      var rules =
          new PKIXParameters(
              authorities.stream()
                  .map(each -> new TrustAnchor(each, null))
                  .collect(Collectors.toSet()));
      rules.setRevocationEnabled(false);
      CertPathValidator.getInstance("PKIX")
          .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), rules);
      return true;
    } catch (GeneralSecurityException foreign) {
      return false;
    }
  }
}

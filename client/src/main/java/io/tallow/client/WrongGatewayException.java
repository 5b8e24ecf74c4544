package io.tallow.client;

import java.io.IOException;
import java.net.URI;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;

/** The URL, or the trust in its certificate, is wrong, so trying again cannot help. */
public final class WrongGatewayException extends IOException {
  private static final long serialVersionUID = 1;

  private WrongGatewayException(String message, IOException cause) {
    super(message, cause);
  }

  static WrongGatewayException silent(URI url, IOException cause) {
    return new WrongGatewayException(
        url + " does not answer; if its host is down, name another gateway with --url", cause);
  }

  static WrongGatewayException hangsUp(URI url, IOException cause) {
    return new WrongGatewayException(
        url + " hangs up without answering; a gateway that has credentials needs https://", cause);
  }

  static WrongGatewayException ofTls(URI url, SSLException failure) {
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    // The JDK throws this very class for a wrong name, and its subclasses for a wrong issuer.
    Throwable cause = failure.getCause();
    if (cause instanceof SSLException) {
      cause = cause.getCause();
    }
    String advice;
    if (!(cause instanceof CertificateException)) {
      advice = "check the port, and use http:// for a gateway without credentials";
    } else if (cause.getClass() == CertificateException.class) {
      advice = "use a name that was given to `tallow credentials --hosts`";
    } else {
      advice = "name the cluster's ca.crt with --ca or TALLOW_CA";
    }
    return new WrongGatewayException(
        "TLS with %s failed (%s); %s".formatted(url, root.getMessage(), advice), failure);
  }
}

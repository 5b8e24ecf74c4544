package io.tallow.wire.netty;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.AttributeKey;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Mutual TLS between nodes: each side must show a certificate from the cluster's own authority. */
public final class Credentials {
  public static final String AUTHORITY = "ca.crt";
  public static final String CERTIFICATE = "node.crt";
  public static final String KEY = "node.key";

  /** A certificate that signs itself, and may only read status pages. A folder need not have it. */
  public static final String MONITOR = "monitor.crt";

  /** Netty passes a key through a store in memory, and PKCS12 would derive a key each way. */
  public static final String KEY_STORE = "JKS";

  private static final String PROTOCOL = "TLSv1.3";

  private static final AttributeKey<NodeCertificates> NODES = AttributeKey.valueOf("nodes");

  /** Null if the handshake itself lets only nodes in. */
  private final @Nullable NodeCertificates nodes;

  private final SslContext inbound;
  private final SslContext outbound;
  private final SslContextBuilder clientSide;

  /** Reads the three PEM files from a folder. */
  public Credentials(Path folder) throws IOException {
    File authority = readable(folder, AUTHORITY);
    File certificate = readable(folder, CERTIFICATE);
    File key = readable(folder, KEY);
    var trusted = new ArrayList<>(NodeCertificates.read(authority));
    if (Files.exists(folder.resolve(MONITOR))) {
      nodes =
          new NodeCertificates(List.copyOf(trusted), NodeCertificates.read(certificate).getFirst());
      trusted.addAll(NodeCertificates.read(readable(folder, MONITOR)));
    } else {
      nodes = null;
    }
    try {
      inbound =
          SslContextBuilder.forServer(certificate, key)
              .keyStoreType(KEY_STORE)
              .trustManager(trusted)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build();
      // The authority signs only this cluster's nodes, and all are equally trusted. So host names
      // are not compared, and a host can be added without a new certificate.
      clientSide =
          SslContextBuilder.forClient()
              .keyManager(certificate, key)
              .keyStoreType(KEY_STORE)
              .trustManager(authority)
              .endpointIdentificationAlgorithm(null)
              .protocols(PROTOCOL);
      outbound = clientSide.build();
    } catch (IllegalArgumentException invalid) {
      throw new IOException("bad credentials: " + invalid.getMessage(), invalid);
    }
  }

  /** Returns sockets that show the nodes' certificate, for reading their status pages. */
  public SSLSocketFactory clientSockets() throws SSLException {
    return ((JdkSslContext) clientSide.sslProvider(SslProvider.JDK).build())
        .context()
        .getSocketFactory();
  }

  /** Whether an inbound connection, which has finished any handshake, may do more than monitor. */
  static boolean isFromNode(Channel channel) throws SSLException {
    NodeCertificates required = channel.attr(NODES).get();
    return required == null
        || required.accept(
            List.of(
                channel
                    .pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerCertificates()));
  }

  void secureInbound(Channel channel) {
    channel.attr(NODES).set(nodes);
    channel.pipeline().addLast(new TlsRecordBounds(), inbound.newHandler(channel.alloc()));
  }

  void secureOutbound(Channel channel) {
    channel.pipeline().addLast(new TlsRecordBounds(), outbound.newHandler(channel.alloc()));
  }

  private static File readable(Path folder, String name) throws IOException {
    File file = folder.resolve(name).toFile();
    if (!file.canRead()) {
      throw new IOException("cannot read " + file + "; `tallow credentials` makes it");
    }
    return file;
  }
}

package io.tallow.cli.server;

import com.github.luben.zstd.util.Native;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import io.tallow.client.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/**
 * Loads the libraries that unpack native code, before a node serves. Otherwise it would seem
 * healthy until its first flush of a text or its first remote write.
 */
public final class NativeLibraries {
  public static final String ZSTD = "libzstd-jni.so";

  private static final List<String> FOLDER_PROPERTIES =
      List.of("ZstdTempFolder", "org.xerial.snappy.tempdir", "io.netty.native.workdir");

  private NativeLibraries() {}

  /** The folder among a release's libraries into which the build unpacks those that it can. */
  public static Path unpackedIn(Path libraries) {
    return libraries.resolve("linux-amd64");
  }

  public static boolean fitThisMachine() {
    return System.getProperty("os.name").equals("Linux")
        && System.getProperty("os.arch").equals("amd64");
  }

  static synchronized void load(NodeKind kind, boolean tls, Path nodeFolder) throws IOException {
    Path zstd = Path.of(System.getProperty("java.library.path"), ZSTD);
    boolean isUnpacked = Files.isExecutable(zstd);
    if (isUnpacked) {
      System.getProperties().putIfAbsent("ZstdNativePath", zstd.toString());
    }
    // Snappy has a library for each C library, and chooses one as it unpacks.
    if (isUnpacked && !needsSnappy(kind)) {
      loadAll(kind, tls);
    } else {
      unpackAndLoad(kind, tls, nodeFolder);
    }
  }

  private static boolean needsSnappy(NodeKind kind) {
    return kind == NodeKind.GATEWAY || kind == NodeKind.ALL;
  }

  private static void loadAll(NodeKind kind, boolean tls) {
    // Without it, Java's own sockets are used.
    var _ = Epoll.isAvailable();
    var _ = tls && OpenSsl.isAvailable();
    if (kind == NodeKind.STORAGE || kind == NodeKind.ALL) {
      Native.load();
    }
    if (needsSnappy(kind)) {
      var _ = Snappy.maxCompressedLength(0);
    }
  }

  /** Unpacks them in the temporary folder, or in the node's own if code cannot run from there. */
  private static void unpackAndLoad(NodeKind kind, boolean tls, Path nodeFolder)
      throws IOException {
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    Path folder =
        Files.createTempDirectory(allowsCode(temporary) ? temporary : nodeFolder, "tallow-native");
    try {
      FOLDER_PROPERTIES.forEach(
          name -> System.getProperties().putIfAbsent(name, folder.toString()));
      loadAll(kind, tls);
    } catch (LinkageError | SnappyError failure) {
      throw new IOException(
          "cannot load native code from %s or %s. If both are mounted noexec, name another folder with TALLOW_JAVA_OPTIONS=-Djava.io.tmpdir=FOLDER"
              .formatted(temporary, nodeFolder),
          failure);
    } finally {
      // Another node of this process must not be sent to a folder that is gone.
      FOLDER_PROPERTIES.forEach(name -> System.getProperties().remove(name, folder.toString()));
      Folders.delete(folder);
    }
  }

  private static boolean allowsCode(Path folder) {
    try {
      Path probe = Files.createTempFile(folder, "tallow", null);
      boolean allowed = probe.toFile().setExecutable(true) && Files.isExecutable(probe);
      Files.delete(probe);
      return allowed;
    } catch (IOException _) {
      return false;
    }
  }
}

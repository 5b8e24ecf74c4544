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

  /** For Parquet's codecs. Where the temporary folder allows it, they load at their first use. */
  public static void loadForImport() {
    if (!allowsCode(temporaryFolder())) {
      try {
        unpackIn(Path.of(System.getProperty("user.home")), NativeLibraries::loadCodecs);
      } catch (IOException | LinkageError | SnappyError _) {
        // Most files need none, and one that does says so.
      }
    }
  }

  private static void loadCodecs() {
    Native.load();
    var _ = Snappy.maxCompressedLength(0);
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
    Path temporary = temporaryFolder();
    boolean isUsable = allowsCode(temporary);
    try {
      unpackIn(
          isUsable ? temporary : nodeFolder,
          () -> {
            loadAll(kind, tls);
            // A gateway needs it only for Parquet, so it unpacks it at its first use if it can.
            if (kind == NodeKind.GATEWAY && !isUsable) {
              Native.load();
            }
          });
    } catch (LinkageError | SnappyError failure) {
      throw new IOException(
          "cannot load native code from %s or %s. If both are mounted noexec, name another folder with TALLOW_JAVA_OPTIONS=-Djava.io.tmpdir=FOLDER"
              .formatted(temporary, nodeFolder),
          failure);
    }
  }

  private static void unpackIn(Path parent, Runnable loading) throws IOException {
    Path folder = Files.createTempDirectory(parent, "tallow-native");
    try {
      FOLDER_PROPERTIES.forEach(
          name -> System.getProperties().putIfAbsent(name, folder.toString()));
      loading.run();
    } finally {
      // Another node of this process must not be sent to a folder that is gone.
      FOLDER_PROPERTIES.forEach(name -> System.getProperties().remove(name, folder.toString()));
      Folders.delete(folder);
    }
  }

  private static Path temporaryFolder() {
    return Path.of(System.getProperty("java.io.tmpdir"));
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

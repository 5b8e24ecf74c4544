package io.tallow.wire.netty;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Writes files whole or not at all. */
public final class DurableFiles {
  private DurableFiles() {}

  public static void replace(Path file, String text) throws IOException {
    rename(Files.writeString(file.resolveSibling(file.getFileName() + ".new"), text), file);
  }

  public static void delete(Path file) throws IOException {
    Files.deleteIfExists(file);
    syncFolderOf(file);
  }

  /** After a loss of power, the name holds what it held before or all of the draft. */
  public static void rename(Path draft, Path file) throws IOException {
    FileVolume.sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    syncFolderOf(file);
  }

  private static void syncFolderOf(Path file) throws IOException {
    FileVolume.sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }
}

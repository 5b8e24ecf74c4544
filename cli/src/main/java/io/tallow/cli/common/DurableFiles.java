package io.tallow.cli.common;

import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Writes small files whole or not at all. */
public final class DurableFiles {
  private DurableFiles() {}

  public static void replace(Path file, String text) throws IOException {
    Path draft = Files.writeString(file.resolveSibling(file.getFileName() + ".new"), text);
    FileVolume.sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    FileVolume.sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }
}

package io.tallow.check.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Shifts one process's wall clock through libfaketime, which reads the offset from a file. */
public final class FakeClock {
  private static final Optional<Path> LIBRARY =
      Stream.of("lib/x86_64-linux-gnu", "lib/aarch64-linux-gnu", "lib64", "lib", "local/lib")
          .map(folder -> Path.of("/usr", folder, "faketime/libfaketimeMT.so.1"))
          .filter(Files::exists)
          .findFirst();

  private FakeClock() {}

  /** A process that starts from an image can preload no library. */
  public static boolean isAvailable() {
    return LIBRARY.isPresent() && NodeImages.FOLDER == null;
  }

  static Map<String, String> environment(Path offsetFile) {
    return Map.of(
        "LD_PRELOAD", LIBRARY.orElseThrow().toString(),
        "FAKETIME_TIMESTAMP_FILE", offsetFile.toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DISABLE_SHM", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0",
        "NO_FAKE_STAT", "1");
  }

  static void shift(Path offsetFile, Duration offset) throws IOException {
    Path draft =
        Files.writeString(Path.of(offsetFile + ".new"), "%+d%n".formatted(offset.toSeconds()));
    Files.move(draft, offsetFile, StandardCopyOption.ATOMIC_MOVE);
  }
}

package io.tallow.bench.peers;

import io.tallow.bench.load.ServerProcess;
import io.tallow.client.Folders;
import io.tallow.client.Pause;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where one database runs for one trial.
 *
 * @param folder an empty folder for its files
 * @param pin the start of a command line that confines it to the benchmark's cores
 * @param queried whether queries will be timed, so that indexes are worth their cost
 */
record Site(Path folder, List<String> pin, boolean queried) {
  ProcessBuilder pinned(List<String> command) {
    return new ProcessBuilder(Stream.concat(pin.stream(), command.stream()).toList());
  }

  ServerProcess start(ProcessBuilder program) throws IOException {
    return new ServerProcess(program, folder.resolve("server.log"));
  }

  /** Waits until a folder's size has stayed the same for a while, and returns it. */
  static long settledSize(Path folder, Duration quiet) throws IOException {
    long before = -1;
    long size = Folders.bytesOnDisk(folder);
    while (size != before) {
      Pause.sleep(quiet);
      before = size;
      size = Folders.bytesOnDisk(folder);
    }
    return size;
  }
}

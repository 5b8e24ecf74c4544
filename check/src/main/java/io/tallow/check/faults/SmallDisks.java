package io.tallow.check.faults;

import io.tallow.client.Programs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives each disk node a small file system in memory, which can be filled.
 *
 * <p>The mounts live in a namespace of their own, which ends with the checker. Nothing changes on
 * the machine, and a failed run therefore keeps no data of its disk nodes.
 */
public final class SmallDisks implements AutoCloseable {
  /** A file system cannot shrink below what it holds, which grows meanwhile. */
  private static final long LEFT_WHEN_FULL = 8 << 20;

  private final long bytes;
  private final Process holder;

  SmallDisks(int megabytes) throws IOException {
    bytes = (long) megabytes << 20;
    holder = new ProcessBuilder("unshare", "--mount", "sh", "-c", "echo; exec cat").start();
    if (holder.getInputStream().read() < 0) {
      throw new IOException("cannot make a mount namespace");
    }
  }

  /** Mounts a disk on a folder, and returns the words that run a command where it is seen. */
  List<String> mount(Path folder) throws IOException {
    Files.createDirectories(folder);
    Programs.run(inside("mount", "-t", "tmpfs", "-o", "size=" + bytes, "none", folder.toString()));
    return inside();
  }

  public long freeBytes(Path folder) {
    return new File("/proc/" + holder.pid() + "/root" + folder).getUsableSpace();
  }

  /** Takes the room away at once, so that the node refuses log entries and objects. */
  void fill(Path folder) throws IOException {
    resize(folder, bytes - freeBytes(folder) + LEFT_WHEN_FULL);
  }

  void makeRoom(Path folder) throws IOException {
    resize(folder, bytes);
  }

  private void resize(Path folder, long size) throws IOException {
    Programs.run(
        inside("mount", "--options-mode=ignore", "-o", "remount,size=" + size, folder.toString()));
  }

  private List<String> inside(String... command) {
    return Stream.concat(
            Stream.of("nsenter", "--target", Long.toString(holder.pid()), "--mount", "--wd"),
            Stream.of(command))
        .toList();
  }

  @Override
  public void close() {
    holder.destroyForcibly();
  }
}

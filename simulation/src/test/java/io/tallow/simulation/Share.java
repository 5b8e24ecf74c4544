package io.tallow.simulation;

import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A mount point that can lead to another folder on each simulated machine. */
final class Share {
  private final Path root;
  private final Path point;
  private Path store;
  private int folders;

  Share(Path root) {
    this.root = root;
    point = root.resolve("mnt");
    store = newFolder();
    link(store);
  }

  /** The path that clusters are given. */
  Path archive() {
    return point.resolve("archive");
  }

  Path newFolder() {
    try {
      return Files.createDirectory(root.resolve("store" + folders++));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  Path snapshot() {
    Path copy = newFolder();
    try (Stream<Path> all = Files.walk(store)) {
      for (Path each : all.skip(1).toList()) {
        Files.copy(each, copy.resolve(store.relativize(each)));
      }
      return copy;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** For all machines without a mount of their own. */
  void replaceWith(Path other) {
    store = other;
    link(store);
  }

  void mount(List<Machine> machines, Path other) {
    machines.forEach(machine ->
        machine.reachOutsideBy(work ->
            () -> {
              link(other);
              try {
                return work.call();
              } finally {
                link(store);
              }
            }));
  }

  void mount(List<Machine> machines) {
    machines.forEach(machine -> machine.reachOutsideBy(work -> work));
  }

  private void link(Path target) {
    try {
      Files.deleteIfExists(point);
      Files.createSymbolicLink(point, target);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

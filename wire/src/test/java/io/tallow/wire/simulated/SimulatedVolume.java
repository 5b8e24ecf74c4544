package io.tallow.wire.simulated;

import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Files in memory that know which of their changes a power loss could undo. */
public final class SimulatedVolume implements Volume {
  private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();
  private final NavigableMap<String, SimulatedFile> durableNames = new TreeMap<>();
  private Hook beforeSync = () -> {};
  private long freeBytes = 1L << 40;
  private long capacity = Long.MAX_VALUE;

  /** Runs inside a sync. It can throw to fail the sync, or cut the machine's power. */
  public interface Hook {
    void run() throws IOException;
  }

  public void beforeEachSync(Hook hook) {
    beforeSync = hook;
  }

  /** At 0, writes fail too. */
  public void setFreeBytes(long freeBytes) {
    this.freeBytes = freeBytes;
  }

  /** From now on, the files' sizes count against the free bytes. */
  public void setCapacity(long bytes) {
    capacity = bytes;
  }

  public List<String> paths() {
    return List.copyOf(files.keySet());
  }

  public void flipBit(String path, long position) {
    files.get(path).flipBit((int) position);
  }

  /** Fails every read of the file that includes this byte. */
  public void makeUnreadable(String path, long position) {
    files.get(path).unreadable = position;
  }

  /** Returns a fully synced copy, to bring back later as an old disk. */
  public SimulatedVolume copy() {
    return rebuilt(files, SimulatedFile::copy);
  }

  SimulatedVolume afterPowerLoss(RandomGenerator random) {
    NavigableMap<String, SimulatedFile> kept = new TreeMap<>(durableNames);
    Map<String, Boolean> folderSurvives = new HashMap<>();
    Predicate<String> survives =
        path -> folderSurvives.computeIfAbsent(folderOf(path), _ -> random.nextBoolean());
    kept.keySet().removeIf(survives);
    files.forEach((path, file) -> {
      if (survives.test(path)) {
        kept.put(path, file);
      }
    });
    return rebuilt(kept, file -> file.afterPowerLoss(random));
  }

  private static SimulatedVolume rebuilt(
      Map<String, SimulatedFile> files, UnaryOperator<SimulatedFile> copier) {
    SimulatedVolume volume = new SimulatedVolume();
    files.forEach((path, file) -> volume.files.put(path, copier.apply(file)));
    volume.durableNames.putAll(volume.files);
    return volume;
  }

  private static String folderOf(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  private static Map<String, SimulatedFile> under(
      NavigableMap<String, SimulatedFile> names, String folder) {
    return folder.isEmpty() ? names : names.subMap(folder + "/", folder + "0");
  }

  private SimulatedFile existing(String path) throws IOException {
    SimulatedFile file = files.get(path);
    if (file == null) {
      throw new NoSuchFileException(path);
    }
    return file;
  }

  @Override
  public File create(String path) throws IOException {
    files.put(path, new SimulatedFile());
    return open(path);
  }

  @Override
  public File open(String path) throws IOException {
    SimulatedFile file = existing(path);
    return new File() {
      @Override
      public long size() {
        return file.size();
      }

      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        file.read((int) position, into);
      }

      @Override
      public void write(long position, ByteBuffer from) throws IOException {
        if (freeBytes == 0) {
          throw new IOException("No space left on device");
        }
        file.write((int) position, from);
      }

      @Override
      public void truncate(long size) {
        file.truncate((int) size);
      }

      @Override
      public void sync() throws IOException {
        beforeSync.run();
        file.sync();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Object identity(String path) throws IOException {
    return existing(path);
  }

  @Override
  public List<String> list(String folder) {
    int start = folder.isEmpty() ? 0 : folder.length() + 1;
    return under(files, folder).keySet().stream()
        .map(path -> path.substring(start).split("/", 2)[0])
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void rename(String from, String to) throws IOException {
    SimulatedFile file = existing(from);
    files.remove(from);
    files.put(to, file);
  }

  @Override
  public void link(String existing, String added) throws IOException {
    files.putIfAbsent(added, existing(existing));
  }

  @Override
  public void delete(String path) {
    files.remove(path);
    under(files, path).clear();
  }

  @Override
  public void syncFolder(String folder) throws IOException {
    beforeSync.run();
    under(durableNames, folder)
        .keySet()
        .removeIf(path -> folderOf(path).equals(folder) || under(files, folderOf(path)).isEmpty());
    under(files, folder)
        .forEach((path, file) -> {
          if (folderOf(path).equals(folder)) {
            durableNames.put(path, file);
          }
        });
  }

  @Override
  public long freeBytes() {
    if (capacity == Long.MAX_VALUE) {
      return freeBytes;
    }
    long used = files.values().stream().mapToLong(SimulatedFile::size).sum();
    return Math.clamp(capacity - used, 0, freeBytes);
  }
}

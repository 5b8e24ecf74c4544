package io.tallow.disk.log;

import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.io.FileLostException;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The life of the journal's files. One that the index no longer points to is written over while the
 * journal fills files quickly, which spares the kernel finding pages and blocks anew, and else
 * deleted.
 */
final class JournalFiles {
  private static final int MOST_SPARES = 16;

  /** Spares last for about this many ticks, at the rate at which files have lately been begun. */
  private static final double TICKS_OF_SPARES = 10;

  private final Loop loop;
  private final Volume volume;
  private final DiskCondition condition;
  private final int fileBytes;
  private final List<JournalFile> used;
  private final Deque<JournalFile> spares = new ArrayDeque<>();
  private long nextNumber;
  private double begunLately;
  private boolean checking;

  JournalFiles(
      Loop loop,
      Volume volume,
      DiskCondition condition,
      int fileBytes,
      List<JournalFile> existing) {
    this.loop = loop;
    this.volume = volume;
    this.condition = condition;
    this.fileBytes = fileBytes;
    this.used = new ArrayList<>(existing);
    this.nextNumber = existing.isEmpty() ? 1 : existing.getLast().number() + 1;
  }

  /** Opens and scans the files. It blocks. */
  static List<JournalFile> recover(Volume volume, JournalScan.Findings findings)
      throws IOException {
    List<JournalFile> files =
        volume.list(JournalFile.FOLDER).stream()
            .flatMap(name -> JournalFile.named(name).stream())
            .toList();
    for (JournalFile file : files) {
      file.open(volume);
      // A killed process leaves bytes that can be read but are not yet safe from a power loss.
      file.sync(file.handle().size());
      JournalScan.scan(file, findings);
    }
    return files;
  }

  /** Names the next file. It reaches the disk with its first write. */
  JournalFile next() {
    JournalFile file = new JournalFile(nextNumber++, loop.random().nextLong(), spares.poll());
    used.add(file);
    begunLately++;
    return file;
  }

  void prepare(JournalFile file) throws IOException {
    file.create(volume);
  }

  void requireInPlace(JournalFile file) throws IOException {
    file.requireInPlace(volume);
  }

  JournalBudget budget() {
    return JournalBudget.of(needed(), fileBytes, condition.roomForLogs());
  }

  private List<JournalFile> needed() {
    return used.stream().filter(JournalFile::isNeeded).toList();
  }

  /** Looks whether the files that hold entries are still there. */
  void check() {
    List<JournalFile> needed = needed();
    if (checking || needed.isEmpty()) {
      return;
    }
    checking = true;
    loop.offload(() -> lostAmong(needed))
        .thenAccept(lost ->
            lost.forEach((file, loss) -> {
              // Otherwise it was freed meanwhile.
              if (file.isNeeded()) {
                condition.giveUp(loss);
              }
            }))
        .whenComplete((_, _) -> checking = false);
  }

  private Map<JournalFile, FileLostException> lostAmong(List<JournalFile> files)
      throws IOException {
    Map<JournalFile, FileLostException> lost = new LinkedHashMap<>();
    for (JournalFile file : files) {
      try {
        requireInPlace(file);
      } catch (FileLostException loss) {
        lost.put(file, loss);
      }
    }
    return lost;
  }

  void collect(@Nullable JournalFile active, boolean fillingQuickly) {
    List<JournalFile> unused =
        used.stream().filter(file -> !file.isNeeded() && !file.equals(active)).toList();
    used.removeAll(unused);
    for (JournalFile file : unused) {
      if (file.length >= fileBytes) {
        spares.add(file);
      } else {
        delete(file);
      }
    }
    while (spares.size() > (fillingQuickly && condition.isHealthy() ? sparesWanted() : 0)) {
      delete(spares.remove());
    }
    begunLately -= begunLately / TICKS_OF_SPARES;
  }

  /** They take at most a sixteenth of the room, since other nodes may share the file system. */
  private long sparesWanted() {
    long affordable = Math.min(MOST_SPARES, condition.roomForLogs() / 16 / fileBytes);
    return Math.min(affordable, (long) Math.ceil(begunLately));
  }

  private void delete(JournalFile file) {
    condition.write(() -> {
      file.delete(volume);
      return Done.DONE;
    });
  }
}

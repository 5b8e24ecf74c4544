package io.tallow.disk.upkeep;

import io.tallow.wire.DiskRequest.Withdrawal;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The log entries that a coordinator has recorded as withdrawn (S11), kept where an older copy of
 * its folder does not reach. Each note is the name of an empty file, since the disk is likely to be
 * full. Notes are rare and are never deleted, because a restart finds trimmed entries again.
 */
public final class WithdrawalNotes {
  private static final Pattern NAME =
      Pattern.compile("withdrawn-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})");

  private final Loop loop;
  private final Volume volume;
  private final Set<Withdrawal> notes = new LinkedHashSet<>();

  /** Lists the files, and blocks. */
  public WithdrawalNotes(Loop loop, Volume volume) throws IOException {
    this.loop = loop;
    this.volume = volume;
    for (String file : volume.list("")) {
      Matcher name = NAME.matcher(file);
      if (name.matches()) {
        notes.add(
            new Withdrawal(
                Long.parseLong(name.group(1)),
                Long.parseLong(name.group(2)),
                Long.parseLong(name.group(3))));
      }
    }
  }

  public List<Withdrawal> all() {
    return List.copyOf(notes);
  }

  public CompletableFuture<Done> add(Withdrawal note) {
    notes.add(note);
    return loop.offload(() -> {
      volume.create(fileOf(note)).close();
      volume.syncFolder("");
      return Done.DONE;
    });
  }

  private static String fileOf(Withdrawal note) {
    return "withdrawn-" + note.lease() + "-" + note.firstEntry() + "-" + note.endEntry();
  }
}

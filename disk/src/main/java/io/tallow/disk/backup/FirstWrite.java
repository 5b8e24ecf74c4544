package io.tallow.disk.backup;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Lets the first of several writers of a file keep it, also on a store that refuses or ignores
 * conditional writes. The writers agree on the contents before any of them writes the file, so a
 * write that arrives late changes nothing.
 *
 * <p>They vote in rounds, with <em>ballots</em>: files that hold the contents, and are named by
 * them and by the round. A writer votes for what leads, in the round after it. It has won if nobody
 * has voted otherwise in that round or the one before, since all later voters then follow it.
 */
final class FirstWrite {
  private static final Pattern BALLOT = Pattern.compile("\\.\\p{XDigit}{36}\\.partial");
  private static final int ROUND_DIGITS = 4;

  private record Ballot(int round, String choice) {}

  private final Store store;
  private final String file;
  private final String folder;
  private final String name;

  FirstWrite(Store store, String file) {
    this.store = store;
    this.file = file;
    folder = file.substring(0, Math.max(0, file.lastIndexOf('/')));
    name = file.substring(file.lastIndexOf('/') + 1);
  }

  void propose(byte[] proposal) throws IOException {
    byte[] contents = proposal;
    Ballot own = new Ballot(0, choiceOf(contents));
    while (true) {
      List<Ballot> ballots = ballots();
      // Ballots go only once the file is there, so this shows that the list lacked none.
      if (store.list(folder).contains(name)) {
        break;
      }
      if (hasWon(own, ballots)) {
        store.writeAgreed(file, contents);
        break;
      }
      Ballot leading = ballots.stream().max(Comparator.comparingInt(Ballot::round)).orElse(own);
      try {
        contents = leading.choice.equals(own.choice) ? contents : store.read(fileOf(leading));
      } catch (NoSuchFileException _) {
        continue;
      }
      own = new Ballot(leading.round + 1, leading.choice);
      store.write(fileOf(own), contents);
    }
    clearBallots();
  }

  private static boolean hasWon(Ballot own, List<Ballot> ballots) {
    return own.round >= 2
        && ballots.stream()
            .allMatch(other -> other.round < own.round - 1 || other.choice.equals(own.choice));
  }

  private void clearBallots() throws IOException {
    for (Ballot ballot : ballots()) {
      try {
        store.deleteFile(fileOf(ballot));
      } catch (IOException _) {
        // A key need not be allowed to delete, and a ballot that stays is harmless.
      }
    }
  }

  private List<Ballot> ballots() throws IOException {
    return store.list(folder).stream()
        .filter(each -> each.startsWith(name))
        .map(each -> each.substring(name.length()))
        .filter(BALLOT.asMatchPredicate())
        .map(suffix ->
            new Ballot(
                Integer.parseInt(suffix, 1, 1 + ROUND_DIGITS, 16),
                suffix.substring(1 + ROUND_DIGITS, suffix.lastIndexOf('.'))))
        .toList();
  }

  /** Every release takes such a name for an unfinished copy of the file. */
  private String fileOf(Ballot ballot) {
    return "%s.%04x%s.partial".formatted(file, ballot.round, ballot.choice);
  }

  private static String choiceOf(byte[] contents) {
    return UUID.nameUUIDFromBytes(contents).toString().replace("-", "");
  }
}

package io.tallow.coordinator.raft;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Orders a leader's appends while it adds the arbiter, so that the others can elect a successor if
 * it dies at any point.
 *
 * <p>A coordinator that has the entry which adds the arbiter needs the arbiter's vote, and the
 * arbiter cannot vote without that entry. So the arbiter gets it first. A coordinator that lacks
 * the entry must not vote for the arbiter (S15), and the arbiter votes for no shorter log. So the
 * arbiter gets nothing further until both followers have it. Nobody waits for a silent member.
 */
final class JoiningOrder {
  private final Supplier<Map<String, Long>> matchIndexes;
  private long term;
  private long changeIndex;
  private boolean allHaveTheChange;

  /** Takes the last index that each follower is known to hold, for those that answer. */
  JoiningOrder(Supplier<Map<String, Long>> matchIndexes) {
    this.matchIndexes = matchIndexes;
  }

  /** Returns the part of an append that may go now. If none may, it throws, and Ratis retries. */
  synchronized AppendEntriesRequestProto allowed(String peer, AppendEntriesRequestProto append)
      throws IOException {
    noteChange(append);
    if (append.getLeaderTerm() != term || allHaveTheChange) {
      return append;
    }
    List<String> lacking =
        matchIndexes.get().entrySet().stream()
            .filter(follower -> follower.getValue() < changeIndex)
            .map(Map.Entry::getKey)
            .toList();
    allHaveTheChange = lacking.isEmpty();
    if (peer.equals(RaftConfig.ARBITER)) {
      // Ratis may still call it initializing, which would keep it from voting.
      return allHaveTheChange
          ? append
          : upTo(changeIndex, append).toBuilder().setInitializing(false).build();
    }
    return lacking.contains(RaftConfig.ARBITER) ? upTo(changeIndex - 1, append) : append;
  }

  private void noteChange(AppendEntriesRequestProto append) {
    for (LogEntryProto entry : append.getEntriesList()) {
      if (entry.getConfigurationEntry().getOldPeersCount() > 0 && entry.getTerm() > term) {
        term = entry.getTerm();
        changeIndex = entry.getIndex();
        allHaveTheChange = false;
      }
    }
  }

  private static AppendEntriesRequestProto upTo(long lastIndex, AppendEntriesRequestProto append)
      throws IOException {
    List<LogEntryProto> entries =
        append.getEntriesList().stream().filter(entry -> entry.getIndex() <= lastIndex).toList();
    if (entries.isEmpty() && append.getEntriesCount() > 0) {
      throw new IOException("another member must first learn that the arbiter is a voter");
    }
    return append.toBuilder().clearEntries().addAllEntries(entries).build();
  }
}

package io.tallow.coordinator.raft;

import java.io.IOException;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Orders a leader's appends while it removes the arbiter, so that the others can elect a successor
 * if it dies at any point.
 *
 * <p>The followers need the arbiter's vote until the removal is over. An arbiter whose log has the
 * removal cannot stand, and votes for no shorter log. So it gets only entries that a follower has.
 */
final class LeavingOrder {
  private final Supplier<Map<String, Long>> matchIndexes;

  /** Each term begins with a list of voters, so every leader sends one. */
  private TermIndex latestList = TermIndex.INITIAL_VALUE;

  private boolean isArbiterLeftOut;

  /** Takes the last index that each follower is known to hold, for those that answer. */
  LeavingOrder(Supplier<Map<String, Long>> matchIndexes) {
    this.matchIndexes = matchIndexes;
  }

  /** Returns the part of an append that may go now. If none may, it throws, and Ratis retries. */
  synchronized AppendEntriesRequestProto allowed(String peer, AppendEntriesRequestProto append)
      throws IOException {
    append.getEntriesList().forEach(this::noteList);
    if (!isArbiterLeftOut || !peer.equals(RaftConfig.ARBITER)) {
      return append;
    }
    long held =
        matchIndexes.get().entrySet().stream()
            .filter(follower -> !follower.getKey().equals(peer))
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElse(RaftLog.INVALID_LOG_INDEX);
    return JoiningOrder.upTo(held, append);
  }

  private void noteList(LogEntryProto entry) {
    if (entry.hasConfigurationEntry() && TermIndex.valueOf(entry).compareTo(latestList) > 0) {
      latestList = TermIndex.valueOf(entry);
      isArbiterLeftOut =
          entry.getConfigurationEntry().getPeersList().stream()
              .noneMatch(voter -> voter.getId().toStringUtf8().equals(RaftConfig.ARBITER));
    }
  }
}

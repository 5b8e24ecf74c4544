package io.tallow.coordinator.raft;

import static io.tallow.coordinator.raft.RaftGroupFixture.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;

import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Elections that need all three of the voters that are left. */
@Timeout(60)
class ElectionTest {
  private static final int NO_SNAPSHOTS = 1_000_000;

  /** Long enough for what the links let through to arrive. Any other outcome must pass too. */
  private static final long DELIVERY_MILLIS = 200;

  @TempDir Path folder;

  /** One call takes longer than Ratis's first time-out. */
  @Test
  void restartedVotersElectThoughEveryCallIsSlow() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      group.addArbiter();
      group.settle();
      List<String> words = group.commit("word", 3);
      await(() -> group.nodes.stream().allMatch(node -> node.words.equals(words)));
      group.stopAll();

      group.links.delay(Duration.ofMillis(320));
      for (Node node : group.nodes.subList(1, 4)) {
        node.start();
      }

      await(() -> group.leaderNow().isPresent());
      group.links.heal();
      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  /** Each vote takes longer than Ratis's longest usual time-out. */
  @Test
  void followersElectThoughEveryVoteIsSlow() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node leader = group.settle();
      List<String> words = group.commit("word", 3);
      group.links.delayVotes(Duration.ofMillis(1_100));
      leader.stop();

      await(() -> group.leaderNow().isPresent());
      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  @Test
  void votersThatAreASecondApartKeepALeaderAndReplaceIt() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      group.settle();
      group.nodes.forEach(node -> group.links.moveAway(node.address(), Duration.ofMillis(500)));
      group.commit("far", 4);
      group.settle().stop();

      group.commit("after", 2);
      assertThat(group.settle().words).contains("far0", "far3", "after1");
    }
  }

  @Test
  void aDeposedLeaderSendsNoSnapshotInItsSuccessorsTerm() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, 2)) {
      Node former = group.settle();
      group.commit("word", 20);
      LocalMember sender = former.member();
      await(() -> sender.feed().snapshotIndex() > 0);
      Node heir = group.followersOf(former).getFirst();
      LocalMember third = group.followersOf(former).getLast().member();
      group.links.lose(
          heir.address(),
          (to, request) ->
              !to.equals(former.address())
                  && request instanceof RaftRequest.Deliver delivery
                  && delivery.kind() == RaftRequest.Kind.APPEND);
      sender.passLeadershipTo(heir.member().server().getId().toString());
      await(() -> heir.leading);

      // Ratis stamps each chunk with the term that the sender has at that moment.
      var chunk =
          InstallSnapshotRequestProto.newBuilder()
              .setLeaderTerm(sender.term())
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder()
                      .setRequestorId(sender.server().getId().toByteString())
                      .setReplyId(third.server().getId().toByteString())
                      .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP)))
              .setSnapshotChunk(
                  SnapshotChunkProto.newBuilder()
                      .setTermIndex(sender.feed().getLatestSnapshot().getTermIndex().toProto()));
      var _ = catchException(() -> sender.server().getServerRpc().installSnapshot(chunk.build()));

      assertThat(third.leader()).isNotEqualTo(Optional.of(sender.server().getId().toString()));
    }
  }

  /** How much a member gets of the leader's log. */
  enum Gets {
    NO_CHANGE,
    THE_CHANGE,
    MORE
  }

  @ParameterizedTest(name = "the followers get {0} and {1}, and the arbiter {2}")
  @CsvSource({
    "THE_CHANGE, NO_CHANGE, MORE",
    "THE_CHANGE, THE_CHANGE, NO_CHANGE",
    "THE_CHANGE, THE_CHANGE, THE_CHANGE",
    "THE_CHANGE, THE_CHANGE, MORE",
    "MORE, NO_CHANGE, MORE",
    "NO_CHANGE, NO_CHANGE, MORE"
  })
  void theLeaderDiesWhileItAddsTheArbiter(Gets one, Gets other, Gets ofArbiter) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node leader = group.settle();
      List<Node> followers = group.followersOf(leader);
      Map<Address, Gets> limits =
          Map.of(followers.getFirst().address(), one, followers.getLast().address(), other);
      var changing = new AtomicBoolean();
      group.links.lose(
          leader.address(),
          (to, request) -> {
            List<LogEntryProto> entries = entriesOf(request);
            if (entries.stream().anyMatch(e -> e.getConfigurationEntry().getOldPeersCount() > 0)) {
              changing.set(true);
            }
            return changing.get()
                && switch (limits.getOrDefault(to, ofArbiter)) {
                  case NO_CHANGE -> request instanceof RaftRequest.Deliver;
                  case THE_CHANGE ->
                      entries.stream().anyMatch(LogEntryProto::hasStateMachineLogEntry);
                  case MORE -> false;
                };
          });

      Node arbiter = group.addArbiter();
      await(() -> changing.get() || !leader.leading);
      leader.proposeWithoutWaiting("more");
      Thread.sleep(DELIVERY_MILLIS);
      leader.stop();

      await(() -> followers.stream().anyMatch(node -> node.leading));
      group.commit("after", 1);
      leader.start();
      group.links.heal();
      await(() -> arbiter.words.contains("after0") && leader.words.contains("after0"));
    }
  }

  private static List<LogEntryProto> entriesOf(Request<?> request) {
    return request instanceof RaftRequest.Deliver append && append.kind() == RaftRequest.Kind.APPEND
        ? JavaUtils.callAsUnchecked(() -> AppendEntriesRequestProto.parseFrom(append.message()))
            .getEntriesList()
        : List.of();
  }
}

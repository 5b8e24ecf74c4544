package io.tallow.coordinator.raft;

import static io.tallow.coordinator.raft.RaftGroupFixture.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three coordinators go on from older folders, and the arbiter has the history that they lost. */
@Timeout(180)
class ErasTest {
  @TempDir Path folder;
  private final List<String> kept = new ArrayList<>();
  private final List<String> lost = new ArrayList<>();
  private RaftGroupFixture group;
  private List<Node> coordinators;
  private Node arbiter;

  @BeforeEach
  void loseAHistory() throws Exception {
    group = RaftGroupFixture.inNodesFolders(folder, 20);
    coordinators = List.copyOf(group.nodes);
    arbiter = group.addArbiter();
    kept.addAll(group.commit("kept", 30));
    group.settle();
    group.stopAll();
    List<Path> older = new ArrayList<>();
    for (Node coordinator : coordinators) {
      older.add(coordinator.backUp());
    }
    for (int term = 0; term < 2; term++) {
      start(group.nodes);
      lost.addAll(group.commit("lost" + term + "-", 25));
      await(() -> arbiter.words.containsAll(lost));
      group.stopAll();
    }
    for (int i = 0; i < older.size(); i++) {
      coordinators.get(i).rollBackTo(older.get(i));
    }
  }

  @AfterEach
  void close() {
    group.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theVotersMayReturnInAnyOrder(int seed) throws Exception {
    accept(coordinators);
    List<Node> order = new ArrayList<>(coordinators);
    Collections.shuffle(order, new Random(seed));
    order.add(seed, arbiter);
    start(order);

    assertThatAllGoOnFromTheOlderFolders();
  }

  @Test
  void aLateArbiterUndoesNothing() throws Exception {
    acceptWithoutTheArbiter();
    arbiter.start();

    assertThatAllGoOnFromTheOlderFolders();
  }

  @Test
  void nothingOfAnEarlierAcceptanceOutlivesTheNext() throws Exception {
    List<Path> older = new ArrayList<>();
    for (Node coordinator : coordinators) {
      older.add(coordinator.backUp());
    }
    accept(coordinators);
    start(group.nodes);
    List<String> given = group.commit("given up", 30);
    endAcceptance();
    await(() -> arbiter.words.containsAll(given));
    group.stopAll();
    for (int i = 0; i < older.size(); i++) {
      coordinators.get(i).rollBackTo(older.get(i));
    }

    acceptWithoutTheArbiter();
    arbiter.start();

    assertThatAllGoOnFromTheOlderFolders();
  }

  @Test
  void aCoordinatorThatReturnsWithTheLostHistoryStopsAndThenCatchesUp() throws Exception {
    Path abandoned = arbiter.backUp();
    acceptWithoutTheArbiter();
    arbiter.start();
    group.settle();
    Node late = coordinators.getFirst();
    late.stop();
    late.rollBackTo(abandoned);

    late.start();
    await(() -> !group.failures().isEmpty());
    assertThat(group.failures()).singleElement().asString().contains("have accepted a loss");
    late.stop();
    group.takeFailure();
    late.start();

    assertThatAllGoOnFromTheOlderFolders();
  }

  @Test
  void theLongestLogWinsAlsoIfItWasTheArbiters() throws Exception {
    coordinators.getFirst().rollBackTo(arbiter.backUp());
    kept.addAll(lost);
    accept(coordinators);
    start(group.nodes);

    assertThatAllGoOnFromTheOlderFolders();
  }

  @Test
  void oneFolderIsEnough() throws Exception {
    Node source = coordinators.getFirst();
    accept(List.of(source));
    source.start();
    await(source::offersItsLog);
    for (Node empty : coordinators.subList(1, 3)) {
      empty.wipe();
      empty.start();
    }
    arbiter.start();

    assertThatAllGoOnFromTheOlderFolders();
  }

  @Test
  void anEmptyMemberGoesOnOnceTheAcceptanceIsTakenBack() throws Exception {
    Node mistaken = coordinators.getFirst();
    Node empty = coordinators.getLast();
    accept(List.of(mistaken));
    mistaken.start();
    await(mistaken::offersItsLog);
    coordinators.get(1).start();
    empty.wipe();
    empty.start();
    await(empty::offersItsLog);

    mistaken.stop();
    Files.delete(mistaken.folder().resolveSibling(Consensus.ACCEPT_LOSS));
    mistaken.start();

    assertThat(empty.member().isRefilling()).isTrue();
    assertThat(empty.era()).isZero();
  }

  @Test
  void noCoordinatorGoesBackToAnEarlierEra() throws Exception {
    acceptWithoutTheArbiter();
    group.stopAll();
    List<Node> two = coordinators.subList(1, 3);
    List<Path> between = List.of(two.getFirst().backUp(), two.getLast().backUp());
    accept(coordinators);
    start(coordinators);
    kept.addAll(group.commit("current", 5));
    await(() -> coordinators.getFirst().words.equals(kept));
    endAcceptance();
    long current = coordinators.getFirst().era();

    for (int i = 0; i < two.size(); i++) {
      two.get(i).stop();
      two.get(i).rollBackTo(between.get(i));
    }
    start(two);
    await(() -> group.failures().size() >= 2);

    two.forEach(Node::stop);
    group.takeFailure();
    start(two);
    await(() -> two.stream().allMatch(each -> each.era() == current));
    assertThat(coordinators.getFirst().words).isEqualTo(kept);
  }

  @Test
  void aTryThatCameToNothingBindsNoLongerLog() throws Exception {
    accept(coordinators);
    start(group.nodes);
    group.commit("refused", 70);
    group.stopAll();

    coordinators.getFirst().rollBackTo(arbiter.backUp());
    kept.addAll(lost);
    start(group.nodes);

    assertThatAllGoOnFromTheOlderFolders();
  }

  private void acceptWithoutTheArbiter() throws Exception {
    accept(coordinators);
    start(coordinators);
    kept.addAll(group.commit("fresh", 5));
    await(() -> coordinators.stream().allMatch(each -> each.words.equals(kept)));
    endAcceptance();
  }

  private void assertThatAllGoOnFromTheOlderFolders() throws Exception {
    kept.addAll(group.commit("later", 5));
    endAcceptance();
    assertThat(group.settle().words).isEqualTo(kept);
    await(() -> group.nodes.stream().allMatch(each -> each.words.equals(kept)));
    assertThat(group.nodes.stream().map(Node::era).distinct()).singleElement().isNotEqualTo(0L);
  }

  private static void accept(List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      Files.createFile(node.folder().resolveSibling(Consensus.ACCEPT_LOSS));
    }
  }

  private void endAcceptance() throws IOException {
    for (Node node : coordinators) {
      Files.deleteIfExists(node.folder().resolveSibling(Consensus.ACCEPT_LOSS));
      Files.deleteIfExists(node.folder().resolveSibling(Consensus.ERA_BEGUN));
    }
  }

  private static void start(List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      node.start();
    }
  }
}

package io.tallow.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Six hosts, h1 to h6, each with a storage node s and a disk node d. s1 stands for the leader. */
class HealthTest {
  private static final int STEP_MILLIS = 50;

  private final Health health = new Health(Duration.ofMillis(700));
  private final Set<String> silent = new HashSet<>();
  private final Set<String> busy = new HashSet<>();
  private final Set<String> diskless = new HashSet<>();
  private final Map<String, Probe.Cores> cores = new HashMap<>();
  private final Map<String, List<Probe.Complaint>> complaints = new HashMap<>();
  private final List<String> names =
      IntStream.rangeClosed(1, 6).boxed().flatMap(i -> Stream.of("s" + i, "d" + i)).toList();
  private boolean observersAnswer = true;

  HealthTest() {
    for (String name : names) {
      Role role = name.startsWith("s") ? Role.STORAGE : Role.DISK;
      health.expect(new NodeIdentity(name, role, "h" + name.charAt(1), address(name), 1), 0);
    }
    run(1000);
  }

  @Test
  void aSilentHostIsGivenUpSoonerThanASilentProcess() {
    silent.addAll(List.of("s2", "d2", "s3"));

    assertThat(millisUntil("s2", HealthState.DEAD)).isBetween(500, 600);
    assertThat(verdict("s3")).isEqualTo(HealthState.SUSPECT);
    assertThat(millisUntil("s3", HealthState.DEAD)).isBetween(150, 250);
    assertThat(verdict("d3")).isEqualTo(HealthState.HEALTHY);
  }

  @Test
  void aProcessWithAShareOfACoreMayPauseForLongerButItsHostMayNot() {
    Stream.of("s2", "d2", "s3", "d3").forEach(n -> cores.put(n, new Probe.Cores(20, 40, 20, 0)));
    run(1000);
    silent.addAll(List.of("s2", "s3", "d3"));

    assertThat(millisUntil("s3", HealthState.DEAD)).isBetween(500, 600);
    assertThat(millisUntil("s2", HealthState.DEAD)).isBetween(2000, 2500);
  }

  @Test
  void aSilentNodeIsGivenUpSoonWhenTwoOfItsNeighboursHaveJustEnded() {
    silent.addAll(List.of("s2", "d2", "s3", "d3"));
    endAGatewayOn("h2");
    health.gone("d2");
    health.gone("d3");

    assertThat(millisUntil("s2", HealthState.DEAD)).isBetween(150, 250);
    assertThat(verdict("s3")).isNotEqualTo(HealthState.DEAD);
  }

  @Test
  void neighboursThatEndedEarlierDoNotHastenAVerdict() {
    silent.add("d2");
    endAGatewayOn("h2");
    health.gone("d2");
    run(1000);
    assertThat(verdict("s2")).isEqualTo(HealthState.HEALTHY);

    silent.add("s2");

    assertThat(millisUntil("s2", HealthState.DEAD)).isBetween(500, 600);
  }

  @Test
  void theLeadersOwnEarsAreNotEnoughForAQuickVerdict() {
    observersAnswer = false;
    silent.addAll(List.of("s2", "d2"));

    assertThat(millisUntil("s2", HealthState.DEAD)).isGreaterThan(5000);
  }

  @Test
  void aBusyNodeIsGivenUpOnlyWhenItsLoopSeemsStuckForGood() {
    silent.add("s2");
    busy.add("s2");

    assertThat(millisUntil("s2", HealthState.DEAD)).isGreaterThan(5000);
  }

  @Test
  void earlierVerdictsDelayNoLaterOne() {
    for (int host = 2; host <= 6; host++) {
      silent.addAll(List.of("s" + host, "d" + host));
      assertThat(millisUntil("s" + host, HealthState.DEAD)).isBetween(500, 600);
      run(2000);
      silent.clear();
      run(200);
    }
  }

  @Test
  void whenManyHostsHaveJustBeenLateSilenceCountsForLess() {
    silent.addAll(List.of("s2", "s3", "s4"));
    run(1500);
    assertThat(names).noneMatch(name -> verdict(name) == HealthState.DEAD);

    silent.clear();
    silent.addAll(List.of("s5", "d5"));
    assertThat(millisUntil("s5", HealthState.DEAD)).isBetween(1500, 3000);
  }

  @Test
  void whileManyHostsAreBrieflyLateOneNodeMayBeSilentForLonger() {
    silent.addAll(List.of("s2", "s3", "s4"));
    run(350);

    silent.clear();
    silent.add("s5");

    assertThat(millisUntil("s5", HealthState.DEAD)).isBetween(900, 1600);
  }

  @Test
  void aSilentRackIsGivenUpAsSoonAsOneHost() {
    for (NodeWatch node : health.nodes()) {
      node.identity = node.identity.inRack(node.identity.host().compareTo("h3") > 0 ? "b" : "a");
    }
    silent.addAll(List.of("s4", "d4", "s5", "d5", "s6", "d6"));

    assertThat(millisUntil("s5", HealthState.DEAD)).isBetween(500, 600);
  }

  @Test
  void slownessTakesObserversOnTwoHosts() {
    complain("s1", false, "d2");
    assertThat(verdict("d2")).isEqualTo(HealthState.HEALTHY);

    complain("s4", false, "d2");
    assertThat(verdict("d2")).isEqualTo(HealthState.SLOW);
    assertThat(verdict("s2")).isEqualTo(HealthState.HEALTHY);

    findSlow("s5", "d5");
    assertThat(finding("s5").reason()).isEqualTo("h5 answers h1, h6 late");
  }

  @Test
  void aNodeThatIsLateForWorkOfItsOwnIsNotSlow() {
    busy.add("s2");
    findSlow("s2");

    assertThat(verdict("s2")).isEqualTo(HealthState.HEALTHY);
  }

  @Test
  void aHostWhoseWorkDelaysItsOtherNodesIsNotSlow() {
    busy.add("s2");
    findSlow("s2", "d2");
    assertThat(verdict("s2")).isEqualTo(HealthState.HEALTHY);
  }

  @Test
  void aSlowNodeThatStopsAnsweringTheLeaderGetsLessPatienceThanABusyOne() {
    observersAnswer = false;
    findSlow("s2");
    silent.add("s2");
    assertThat(millisUntil("s2", HealthState.DEAD)).isBetween(1500, 1600);
  }

  @Test
  void loadIsAveragedOverTheSameTimeHoweverSeldomItIsReviewed() {
    NodeWatch node = Objects.requireNonNull(health.find("s2"));
    var full = new Probe.Reply(1, 0, true, List.of()).at(0, new Probe.Cores(100, 0, 100, 0));
    for (int tenth = 1; tenth <= 60; tenth++) {
      health.advance(Health.SECOND / 10);
      health.answered(node, full, Health.SECOND / 10);
      if (tenth % 4 == 0) {
        new Review(health, node.identity).run(_ -> false);
      }
    }

    assertThat(node.load).isBetween(85.0, 90.0);
  }

  @Test
  void hostsThatANewLeaderMeetsOneAfterAnotherAreNotGivenUpMeanwhile() {
    List.copyOf(health.nodes()).forEach(node -> health.expect(node.identity, health.now));
    silent.addAll(names);
    run(6000);

    for (int host = 1; host <= 5; host++) {
      silent.removeAll(List.of("s" + host, "d" + host));
      run(300);
      assertThat(verdict("s6")).isEqualTo(HealthState.SUSPECT);
    }
    assertThat(millisUntil("s6", HealthState.DEAD)).isLessThan(2000);
  }

  @Test
  void whenHalfAreSlowNobodyIs() {
    findSlow("s2", "s3", "s4");

    assertThat(names).allMatch(name -> verdict(name) == HealthState.HEALTHY);
  }

  @Test
  void theHostThatCutsHaveInCommonIsBlamedWhoeverSawThem() {
    complain("s4", true, "d2");
    assertThat(List.of(verdict("s2"), verdict("s4"))).containsOnlyOnce(HealthState.SUSPECT);

    complain("s3", true, "d4");
    assertThat(finding("s4")).isEqualTo(new Finding(HealthState.CUT_OFF, "h4 is cut from h2, h3"));
    assertThat(List.of("s2", "s3")).allMatch(name -> verdict(name) == HealthState.HEALTHY);
  }

  @Test
  void aNodeThatIsInNoneOfItsHostsCutsIsOnlySuspect() {
    complain("s2", true, "d4");
    complain("s3", true, "d4");

    assertThat(verdict("d4")).isEqualTo(HealthState.CUT_OFF);
    assertThat(finding("s4")).isEqualTo(new Finding(HealthState.SUSPECT, "h4 is cut from h2, h3"));
  }

  @Test
  void aNodeThatCannotWriteIsGivenUpUnlessManyCannot() {
    diskless.addAll(List.of("s2", "s3", "s4"));
    run(10_000);
    assertThat(verdict("s2")).isEqualTo(HealthState.SUSPECT);

    diskless.retainAll(List.of("s2"));
    assertThat(millisUntil("s2", HealthState.DEAD)).isBetween(700, 800);
  }

  @Test
  void aNodeWaitsTwiceAsLongAfterEachFailureUntilItIsForgiven() {
    List<Integer> waits = new ArrayList<>();
    for (int failure = 1; failure <= 5; failure++) {
      run(failure == 5 ? (int) Duration.ofMinutes(5).toMillis() : 0);
      health.lostLease("s2", "it was gone");
      run(STEP_MILLIS);
      assertThat(finding("s2"))
          .isEqualTo(new Finding(HealthState.PROBATION, "until lately, it was gone"));
      waits.add(STEP_MILLIS + millisUntil("s2", HealthState.HEALTHY));
    }

    assertThat(waits).containsExactly(1000, 2000, 4000, 8000, 1000);
  }

  @Test
  void eachDeathDuringProbationCountsOnce() {
    NodeIdentity node = Objects.requireNonNull(health.find("s2")).identity;
    for (int death = 1; death <= 3; death++) {
      health.gone("s2");
      health.lostLease("s2", "it was gone");
      run(STEP_MILLIS);
      health.lostLease("s2", "it asked for a new lease");
      health.expect(node, health.now);
    }

    assertThat(millisUntil("s2", HealthState.HEALTHY)).isEqualTo(4000);
  }

  @Test
  void aDiskNodeThatStallsAgainDuringProbationWaitsTwiceAsLong() {
    for (int stall = 1; stall <= 3; stall++) {
      silent.add("d2");
      millisUntil("d2", HealthState.DEAD);
      run(1000);
      silent.clear();
      run(STEP_MILLIS);
    }

    assertThat(millisUntil("d2", HealthState.HEALTHY)).isBetween(3900, 4000);
  }

  @Test
  void aNodeWaitsFourTimesAsLongAfterEachSpellOfSlowness() {
    List<Integer> waits = new ArrayList<>();
    for (int spell = 1; spell <= 3; spell++) {
      findSlow("s2");
      complaints.clear();
      waits.add(millisUntil("s2", HealthState.HEALTHY));
    }

    assertThat(waits).containsExactly(8000, 32_000, 128_000);
  }

  @Test
  void aHostThatPausesIsGivenLongerAndOthersAreNot() {
    for (int millis : new int[] {400, 350, 650, 300, 1000}) {
      silent.addAll(List.of("s2", "d2"));
      run(millis);
      assertThat(verdict("s2")).as("after %d ms", millis).isNotEqualTo(HealthState.DEAD);
      silent.clear();
      run(4000);
    }

    silent.addAll(List.of("s3", "d3"));
    assertThat(millisUntil("s3", HealthState.DEAD)).isBetween(500, 600);
    silent.clear();
    run(120_000);
    silent.addAll(List.of("s2", "d2"));
    assertThat(millisUntil("s2", HealthState.DEAD)).isBetween(500, 600);
  }

  @Test
  void aPauseOfEveryNodeIsNobodysFailureThoughSomeWakeLate() {
    silent.addAll(List.of("s2", "d2"));
    health.advance(Duration.ofSeconds(10).toNanos());
    run(2000);

    assertThat(names).noneMatch(name -> verdict(name) == HealthState.DEAD);
  }

  @Test
  void whileMostNodesAreBehindOneThatStillRunsGetsTwentySeconds() {
    busy.addAll(names);
    run(1000);
    silent.add("s2");

    assertThat(millisUntil("s2", HealthState.DEAD)).isBetween(20_000, 21_000);
  }

  @Test
  void aSilentNodeGetsLongerIfItsNeighbourAnswersLate() {
    silent.addAll(List.of("s2", "d2"));
    run(300);
    silent.remove("d2");

    assertThat(300 + millisUntil("s2", HealthState.DEAD)).isGreaterThan(2000);
  }

  @Test
  void aHostThatWaitsForCoresThatItDoesNotUseIsStarved() {
    names.forEach(name -> cores.put(name, new Probe.Cores(20, 8, 30, 3)));
    cores.put("s2", new Probe.Cores(15, 70, 25, 150));
    cores.put("d2", new Probe.Cores(15, 30, 25, 3));

    assertThat(millisUntil("d2", HealthState.STARVED)).isBetween(3000, 3100);
    assertThat(names).filteredOn(name -> verdict(name) != HealthState.HEALTHY).hasSize(2);
  }

  @Test
  void aHostThatWaitsForCoresAndStillServesPromptlyIsLeftAlone() {
    names.forEach(name -> cores.put(name, new Probe.Cores(10, 3, 10, 0)));
    cores.put("s2", new Probe.Cores(20, 35, 15, 8));
    cores.put("d2", new Probe.Cores(8, 12, 6, 8));
    run(60_000);

    assertThat(names).allMatch(name -> verdict(name) == HealthState.HEALTHY);
  }

  @Test
  void aHostIsNotStarvedWhileItMayBeCompiling() {
    cores.put("s2", new Probe.Cores(15, 70, 25, 150));
    health.expect(new NodeIdentity("d2", Role.DISK, "h2", address("d2"), 2), health.now);

    assertThat(millisUntil("s2", HealthState.STARVED)).isBetween(30_000, 33_000);
  }

  @Test
  void nobodyIsStarvedWhileMostNodesAreBehind() {
    busy.addAll(names);
    cores.put("s2", new Probe.Cores(15, 70, 25, 150));
    run(10_000);

    assertThat(names).allMatch(name -> verdict(name) == HealthState.HEALTHY);
  }

  @Test
  void shortWaitsForACoreDoNotExplainLateAnswers() {
    cores.put("s2", new Probe.Cores(20, 25, 30, 3));
    findSlow("s2", "d2");

    assertThat(verdict("s2")).isEqualTo(HealthState.SLOW);
  }

  @Test
  void aHostIsStarvedAlsoAmongHostsThatWaitForTheirOwnWork() {
    names.forEach(name -> cores.put(name, new Probe.Cores(20, 26, 38, 3)));
    cores.put("s2", new Probe.Cores(15, 70, 25, 150));
    cores.put("d2", new Probe.Cores(15, 50, 25, 20));

    assertThat(millisUntil("d2", HealthState.STARVED)).isBetween(3000, 3100);
  }

  @Test
  void aLeaderThatSeldomGetsACoreStillSeesThatItsHostIsStarved() {
    names.forEach(name -> cores.put(name, new Probe.Cores(20, 8, 30, 3)));
    cores.put("s1", new Probe.Cores(5, 90, 10, 500));
    for (int second = 0; second < 4; second++) {
      health.advance(Health.SECOND);
      run(STEP_MILLIS);
    }

    assertThat(verdict("s1")).isEqualTo(HealthState.STARVED);
  }

  @Test
  void aHostThatWaitsForItsOwnWorkIsNeitherStarvedNorSlowNorCutOff() {
    cores.put("s2", new Probe.Cores(15, 50, 75, 20));
    cores.put("d2", new Probe.Cores(5, 10, 20, 3));
    findSlow("s2", "d2");
    complain("s3", true, "d2");
    complain("s4", true, "d2");
    run(60_000);

    assertThat(names).allMatch(name -> verdict(name) == HealthState.HEALTHY);
  }

  @Test
  void whenAllWaitForCoresNobodyIsStarved() {
    names.forEach(name -> cores.put(name, new Probe.Cores(10, 40, 10, 60)));
    run(60_000);

    assertThat(names).allMatch(name -> verdict(name) == HealthState.HEALTHY);
  }

  @Test
  void whileManyHostsAnswerLateOneThatOnlyTheLeaderMissesGetsLonger() {
    observersAnswer = false;
    int millis = 0;
    for (; verdict("s2") != HealthState.DEAD; millis += 500) {
      silent.addAll(List.of("s2", "s3", "s4", "s5"));
      run(400);
      silent.retainAll(List.of("s2"));
      run(100);
    }

    assertThat(millis).isBetween(20_000, 21_000);
  }

  private void endAGatewayOn(String host) {
    health.expect(new NodeIdentity("g", Role.GATEWAY, host, address("g"), 1), health.now);
    health.gone("g");
  }

  private void findSlow(String... nodes) {
    complain("s1", false, nodes);
    complain("s6", false, nodes);
  }

  private void complain(String observer, boolean cut, String... peers) {
    complaints.put(
        observer, Stream.of(peers).map(peer -> new Probe.Complaint(address(peer), cut)).toList());
    run(STEP_MILLIS);
  }

  private int millisUntil(String node, HealthState verdict) {
    int millis = 0;
    for (; verdict(node) != verdict && millis < 300_000; millis += STEP_MILLIS) {
      run(STEP_MILLIS);
    }
    return millis;
  }

  private void run(int millis) {
    long step = Duration.ofMillis(STEP_MILLIS).toNanos();
    for (int passed = 0; passed < millis; passed += STEP_MILLIS) {
      health.advance(step);
      for (String name : names) {
        if (busy.contains(name)) {
          health.seen(name);
        }
        if (!silent.contains(name)) {
          var found = complaints.getOrDefault(name, List.of());
          var reply =
              new Probe.Reply(1, 0, !diskless.contains(name), List.of())
                  .at(0, cores.getOrDefault(name, Probe.Cores.UNKNOWN));
          health.answered(name, reply.with(found, busy.contains(name)), step);
        } else if (observersAnswer) {
          health.missed(name, health.now - 2 * health.inquiry);
        }
      }
      new Review(health, Objects.requireNonNull(health.find("s1")).identity).run(_ -> false);
    }
  }

  private Finding finding(String node) {
    return Objects.requireNonNull(health.find(node)).finding;
  }

  private HealthState verdict(String node) {
    return finding(node).verdict();
  }

  private static Address address(String node) {
    return new Address(node, 1);
  }
}

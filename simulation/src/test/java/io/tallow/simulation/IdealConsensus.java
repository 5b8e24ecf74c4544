package io.tallow.simulation;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Replica;
import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.coordinator.raft.SimulatedVoters;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * A replicated log that keeps Raft's guarantees and nothing more. A deposed leader may not know,
 * followers lag, and a proposal may commit twice, late, or although it was reported as failed.
 */
final class IdealConsensus {
  private static final Duration TICK = Duration.ofMillis(100);

  private record Snapshot(int index, byte[] bytes) {}

  private final World world;
  private final Invariant.Violations violations;
  private final List<byte[]> entries = new ArrayList<>();
  private final Map<String, Participant> participants = new TreeMap<>();

  /** The ideal log has no arbiter, but its members can say that one votes. */
  BooleanSupplier countsAnArbiter = () -> false;

  private final Map<String, Snapshot> savedSnapshots = new HashMap<>();
  private final Map<Integer, byte[]> expectedSnapshots = new HashMap<>();
  private final List<byte[]> undecided = new ArrayList<>();
  private SimulatedVoters voters;
  private Replica mirror;
  private Runnable afterCommit = () -> {};
  private UnaryOperator<byte[]> rewrite = entry -> entry;
  private Participant leader;
  private Duration commitDelay = Duration.ZERO;
  private boolean respectsCuts;
  private int majority = 2;
  private long term;
  private long era;
  private int leaderlessTicks;

  IdealConsensus(World world, Invariant.Violations violations) {
    this.world = world;
    this.violations = violations;
    tick();
  }

  /** Leaves elections and replication to real voters, and only feeds the mirror. Call it first. */
  SimulatedVoters giveWayToVoters(List<Peer> members) {
    voters = new SimulatedVoters(members, this::commit);
    return voters;
  }

  /** Takes the environment of a process that is starting, and returns its node's. */
  Environment share(String name, Environment process) {
    return voters == null || !voters.isMember(name)
        ? process
        : new Environment(process.loop(), voters.share(name, process.network()), process.volume());
  }

  Consensus join(String name, Machine machine, Loop loop) {
    if (voters != null) {
      return voters.join(name, loop);
    }
    Participant participant = new Participant(name, machine, loop);
    participants.put(name, participant);
    return participant;
  }

  /** Returns a member that never leads, and applies each entry at the moment that it commits. */
  Consensus mirror() {
    return new Participant("mirror", null, null) {
      @Override
      public void start(Replica replica) {
        mirror = replica;
      }
    };
  }

  /** Returns a log that goes its own way from here, for members that start with all of this one. */
  IdealConsensus fork(List<String> members) {
    var fork = new IdealConsensus(world, violations);
    fork.entries.addAll(entries);
    fork.era = era;
    var all = new Snapshot(entries.size(), mirror.snapshot().get());
    members.forEach(member -> fork.savedSnapshots.put(member, all));
    return fork;
  }

  void shrinkToOneMember() {
    majority = 1;
  }

  /** Returns an action that loses all entries from now on. Run it while every member is down. */
  Runnable rollBackLater() {
    int kept = entries.size();
    byte[] state = mirror.snapshot().get();
    return () -> {
      entries.subList(kept, entries.size()).clear();
      undecided.clear();
      savedSnapshots.clear();
      expectedSnapshots.clear();
      mirror.restore(state);
    };
  }

  /** As the coordinators do when they start with the file {@code accept-loss}. */
  void beginEra() {
    era++;
  }

  void delayCommits(Duration delay) {
    commitDelay = delay;
  }

  void rewriteEntries(UnaryOperator<byte[]> change) {
    rewrite = change;
  }

  byte[] lastEntry() {
    return entries.getLast();
  }

  void afterEachCommit(Runnable action) {
    afterCommit = action;
  }

  /**
   * Keeps what a leader proposed behind a cut from reaching its successor, as in Raft. Safety must
   * not depend on that, but a leader that is cut off wrongly finds the others dead.
   */
  void respectCuts() {
    respectsCuts = true;
  }

  /** Has the election that is due now take so much longer. */
  void delayElection(Duration delay) {
    leaderlessTicks -= (int) delay.dividedBy(TICK);
  }

  Optional<String> leaderName() {
    return voters != null
        ? voters.leaders().reversed().stream().findFirst()
        : Optional.ofNullable(leader).map(participant -> participant.name);
  }

  private void tick() {
    world.schedule(TICK, this::tick);
    leaderlessTicks = leader != null && leader.hasMajority() ? 0 : leaderlessTicks + 1;
    if (leaderlessTicks > world.random().nextInt(2, 7)) {
      List<Participant> able =
          participants.values().stream().filter(Participant::hasMajority).toList();
      if (!able.isEmpty()) {
        elect(able.get(world.random().nextInt(able.size())));
      } else if (leader != null && leaderlessTicks > 10) {
        leader = null;
      }
    }
    participants.values().forEach(Participant::inform);
  }

  private void elect(Participant winner) {
    if (respectsCuts
        && leader != null
        && world.links().isCut(leader.machine.address(), winner.machine.address())) {
      undecided.clear();
    }
    leader = winner;
    term++;
    leaderlessTicks = 0;
    List<byte[]> inherited = List.copyOf(undecided);
    undecided.clear();
    inherited.stream().filter(_ -> world.random().nextBoolean()).forEach(this::commit);
    participants.values().forEach(Participant::inform);
  }

  private void commit(byte[] proposed) {
    byte[] entry = rewrite.apply(proposed);
    entries.add(entry);
    if (mirror != null) {
      mirror.apply(entry);
      if (world.random().nextInt(100) == 0) {
        expectedSnapshots.put(entries.size(), mirror.snapshot().get());
      }
    }
    afterCommit.run();
    participants.values().forEach(Participant::inform);
  }

  private class Participant implements Consensus {
    final String name;
    final Machine machine;
    final Loop loop;
    Replica replica;
    int applied;
    int sent;
    long toldTerm = -1;
    boolean toldToLead;

    Participant(String name, Machine machine, Loop loop) {
      this.name = name;
      this.machine = machine;
      this.loop = loop;
    }

    @Override
    public long era() {
      return era;
    }

    boolean isAwake() {
      return replica != null && participants.get(name) == this && machine.isAwake();
    }

    boolean hears(Participant other) {
      return isAwake()
          && other.isAwake()
          && !world.links().isCut(machine.address(), other.machine.address())
          && !world.links().isCut(other.machine.address(), machine.address());
    }

    boolean hasMajority() {
      return participants.values().stream().filter(this::hears).count() >= majority;
    }

    /** Passes on what this member could know by now. */
    void inform() {
      boolean inTouch = leader != null && hears(leader);
      if (toldToLead
          && isAwake()
          && (inTouch ? toldTerm != term : world.random().nextInt(10) == 0 && leader != this)) {
        toldToLead = false;
        toldTerm = -1;
        loop.execute(() -> replica.follow(null));
      }
      if (!inTouch) {
        return;
      }
      if (sent < entries.size() && (leader == this || world.random().nextInt(4) > 0)) {
        int end = entries.size();
        sent = end;
        loop.execute(() -> applyUpTo(end));
      }
      if (toldTerm != term) {
        long current = term;
        String leaderName = leader.name;
        toldTerm = term;
        toldToLead = leader == this;
        loop.execute(toldToLead ? () -> replica.lead(current) : () -> replica.follow(leaderName));
      }
    }

    void applyUpTo(int end) {
      while (applied < end) {
        replica.apply(entries.get(applied++));
        byte[] expected = expectedSnapshots.get(applied);
        if (expected != null) {
          byte[] own = replica.snapshot().get();
          savedSnapshots.put(name, new Snapshot(applied, own));
          violations.check(
              Invariant.REPLICAS_AGREE,
              Arrays.equals(own, expected),
              () -> name + " differs at entry " + applied);
        }
      }
    }

    @Override
    public void start(Replica replica) {
      this.replica = replica;
      Snapshot saved = savedSnapshots.get(name);
      if (saved != null) {
        replica.restore(saved.bytes());
        applied = saved.index();
        sent = applied;
      }
    }

    @Override
    public CompletableFuture<Void> propose(long proposedIn, byte[] entry) {
      CompletableFuture<Void> outcome = new CompletableFuture<>();
      world.schedule(
          Duration.ofNanos(world.random().nextLong(500_000, 5_000_000)).plus(commitDelay),
          () -> {
            boolean current = leader == this && proposedIn == term;
            boolean commits = current && hasMajority();
            if (commits) {
              commit(entry);
            } else if (current) {
              undecided.add(entry);
            }
            if (commits && world.random().nextInt(100) > 0) {
              loop.execute(() -> outcome.complete(null));
            } else {
              loop.schedule(
                  TICK,
                  () ->
                      outcome.completeExceptionally(
                          new TallowException(ErrorCode.NOT_LEADER, "no majority")));
            }
          });
      return outcome;
    }

    @Override
    public void handOver(String member) {
      Participant heir = participants.get(member);
      world.schedule(
          Duration.ofMillis(10),
          () -> {
            if (leader == this && heir != null && hears(heir)) {
              elect(heir);
            }
          });
    }

    @Override
    public List<Member> members() {
      return participants.values().stream()
          .map(other -> new Member(other.name, other.isAwake()))
          .toList();
    }

    @Override
    public boolean arbiterVotes() {
      return countsAnArbiter.getAsBoolean();
    }

    @Override
    public void close() {}
  }
}

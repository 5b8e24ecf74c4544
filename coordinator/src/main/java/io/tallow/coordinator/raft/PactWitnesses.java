package io.tallow.coordinator.raft;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest.PactRecord;
import io.tallow.wire.DiskRequest.WitnessPact;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The disk nodes that record the end of a pact whose holder could not be told (S15). Three record
 * it, and all but one must know of no end for the pact to count. Any two such sets share two
 * witnesses, of which only one can have lost its disk.
 */
final class PactWitnesses {
  static final int TO_VOID = 3;

  /** With one more, a pact can be both used and voided while any one of them is away. */
  static final int MOST = TO_VOID + 1;

  private static final int MOST_ASKED = 2 * MOST;
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** Another disk node at its address would know of no end, so it is asked by name. */
  record Witness(Address address, @Nullable String name) {
    Witness(NodeIdentity disk) {
      this(disk.address(), disk.name());
    }
  }

  private final Network network;

  PactWitnesses(Network network) {
    this.network = network;
  }

  static int toUphold(int witnesses) {
    return Math.max(0, witnesses - 1);
  }

  /** Picks disks that fail apart, those that answer first. Gives none if there are too few. */
  CompletableFuture<List<NodeIdentity>> choose(List<NodeIdentity> disks) {
    Set<String> domains =
        disks.stream().map(PactWitnesses::domain).distinct().limit(MOST_ASKED).collect(toSet());
    if (domains.size() < TO_VOID) {
      return completedFuture(List.of());
    }
    List<NodeIdentity> asked =
        disks.stream().filter(disk -> domains.contains(domain(disk))).toList();
    Set<NodeIdentity> answering = new HashSet<>();
    return CompletableFuture.allOf(
            asked.stream()
                .map(disk -> ask(new Witness(disk), 0, false).thenRun(() -> answering.add(disk)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> {
          List<NodeIdentity> sound = apart(asked.stream().filter(answering::contains)).toList();
          return apart(Stream.concat(sound.stream(), asked.stream()))
              .limit(sound.size() >= toUphold(MOST) ? MOST : TO_VOID)
              .toList();
        });
  }

  CompletableFuture<Boolean> doAllAnswer(List<NodeIdentity> disks) {
    return CompletableFuture.allOf(
            disks.stream()
                .map(disk -> ask(new Witness(disk), 0, false))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> failure == null);
  }

  /** The first disk of each failure domain. */
  private static Stream<NodeIdentity> apart(Stream<NodeIdentity> disks) {
    Set<String> taken = new HashSet<>();
    return disks.filter(disk -> taken.add(domain(disk)));
  }

  private static String domain(NodeIdentity disk) {
    return requireNonNullElse(disk.rack(), disk.host());
  }

  /** Whether there is a pact that vouches, and that nobody had voided before this call. */
  CompletableFuture<Boolean> uphold(@Nullable Pact pact) {
    return pact == null || !pact.vouches()
        ? completedFuture(false)
        : agree(pact, false, false, toUphold(of(pact).size()));
  }

  /** Whether the pact can never be upheld again. One without witnesses cannot be voided. */
  CompletableFuture<Boolean> makeVoid(Pact pact) {
    return agree(pact, true, true, TO_VOID);
  }

  /** Silence is no such word: a witness that is slow now can uphold the pact later. */
  CompletableFuture<Boolean> isVoidAnywhere(Pact pact) {
    return agree(pact, false, true, 1);
  }

  static List<Witness> of(Pact pact) {
    List<Address> addresses = requireNonNullElse(pact.witnesses(), List.of());
    List<String> names = pact.witnessNames();
    return IntStream.range(0, addresses.size())
        .mapToObj(i -> new Witness(addresses.get(i), names == null ? null : names.get(i)))
        .toList();
  }

  static boolean areOf(Pact pact, List<NodeIdentity> disks) {
    return Set.copyOf(of(pact)).equals(disks.stream().map(Witness::new).collect(toSet()));
  }

  /** Ends as soon as enough agree, so that a silent witness delays no election. */
  private CompletableFuture<Boolean> agree(Pact pact, boolean voids, boolean isVoid, int needed) {
    var agreed = new CompletableFuture<Boolean>();
    List<Witness> agreeing = new ArrayList<>();
    CompletableFuture.allOf(
            of(pact).stream()
                .map(witness ->
                    ask(witness, pact.id(), voids)
                        .thenAccept(record -> {
                          if (record.isVoid() == isVoid) {
                            agreeing.add(witness);
                          }
                          if (agreeing.size() >= needed) {
                            agreed.complete(true);
                          }
                        }))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> agreed.complete(agreeing.size() >= needed));
    return agreed;
  }

  private CompletableFuture<PactRecord> ask(Witness witness, long id, boolean voids) {
    return network.call(witness.address(), new WitnessPact(id, voids, witness.name()), PATIENCE);
  }
}

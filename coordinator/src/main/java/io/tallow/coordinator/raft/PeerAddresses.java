package io.tallow.coordinator.raft;

import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest.Sender;
import io.tallow.wire.RaftRequest.Standing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where the other members are. A member that has moved is followed once it calls. */
final class PeerAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAddresses.class);

  private final String self;
  private final Map<String, Address> addresses = new ConcurrentHashMap<>();

  /** Where a member that does not answer here was last seen, until a call of its is accepted. */
  private final Map<String, Address> reported = new ConcurrentHashMap<>();

  private final Map<String, Long> bootIds = new HashMap<>();
  private final Set<Long> replaced = new HashSet<>();

  PeerAddresses(RaftConfig config) {
    self = config.name();
    for (Peer peer : config.others()) {
      addresses.put(peer.name(), peer.address());
    }
  }

  Address of(String peer) {
    return find(peer).orElseThrow();
  }

  /** Any thread may ask. */
  Optional<Address> find(String member) {
    return Optional.ofNullable(reported.getOrDefault(member, addresses.get(member)));
  }

  /** The other coordinators. */
  List<Address> all() {
    return names().stream().filter(name -> !name.equals(RaftConfig.ARBITER)).map(this::of).toList();
  }

  Set<String> names() {
    return addresses.keySet();
  }

  /** Two members that have both moved can only find each other through a third. */
  void learnFrom(Standing third, Predicate<String> isPresent) {
    for (String name : third.reaches()) {
      if (!name.equals(self) && !isPresent.test(name)) {
        third.addressOf(name).ifPresent(address -> seenAt(name, address));
      }
    }
  }

  /**
   * Takes the word of a coordinator that is not served: it is in another era, or this one starts.
   */
  void learnFrom(Sender refused, Predicate<String> isPresent) {
    String name = refused.name();
    if (!name.equals(RaftConfig.ARBITER) && addresses.containsKey(name) && !isPresent.test(name)) {
      seenAt(name, refused.address());
    }
  }

  private void seenAt(String member, Address address) {
    if (member.equals(RaftConfig.ARBITER)) {
      addresses.putIfAbsent(member, address);
    }
    reported.put(member, address);
  }

  /** Returns false for a process whose member has moved on, since it would have a second vote. */
  boolean accept(Sender sender) {
    if (sender.name().equals(RaftConfig.ARBITER)) {
      addresses.putIfAbsent(sender.name(), sender.address());
    }
    if (!addresses.containsKey(sender.name()) || replaced.contains(sender.bootId())) {
      return false;
    }
    reported.remove(sender.name());
    Long earlier = bootIds.put(sender.name(), sender.bootId());
    if (!sender.address().equals(addresses.put(sender.name(), sender.address()))) {
      String advice =
          sender.name().equals(RaftConfig.ARBITER) ? "" : "; put that in --coordinators";
      LOG.warn("{} is now at {}{}", sender.name(), sender.address(), advice);
      if (earlier != null && earlier != sender.bootId()) {
        replaced.add(earlier);
      }
    }
    return true;
  }
}

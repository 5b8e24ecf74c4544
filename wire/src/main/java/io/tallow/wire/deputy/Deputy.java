package io.tallow.wire.deputy;

import io.tallow.wire.DeputyRequest;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Carries messages between the leader and many nodes, so that the leader's link sees one where it
 * would see dozens. It <em>watches</em> its cell, <em>gathers</em> its requests, <em>feeds</em> the
 * catalog's changes to gateways, and <em>spreads</em> a table's marks and versions to its owners.
 *
 * <p>It decides nothing and stores nothing. To the safety rules it is a part of the network, which
 * may lose, delay or repeat a message. Whoever uses it goes the direct way when it fails or is
 * late. Use it on its node's loop.
 */
public final class Deputy {
  private static final Duration UNHURRIED_GAP = Duration.ofMillis(250);

  private final Gatherer unhurried;
  private final Gatherer prompt;
  private final CellWatch cell;
  private final ColumnCache columns;
  private final Feed feed;
  private final Spreader spreader;
  private final Surveyor surveyor;

  public Deputy(Loop loop, Network network, CoordinatorClient coordinator) {
    unhurried = new Gatherer(loop, coordinator, UNHURRIED_GAP);
    prompt = new Gatherer(loop, coordinator, Duration.ZERO);
    cell = new CellWatch(loop, network);
    columns = new ColumnCache(loop, network);
    feed = new Feed(loop, coordinator);
    surveyor = new Surveyor(network);
    spreader = new Spreader(network);
  }

  public CompletableFuture<?> handle(DeputyRequest<?> request) {
    return switch (request) {
      case DeputyRequest.WatchCell r -> cell.watch(r);
      case DeputyRequest.Order r -> columns.deliver(r);
      case DeputyRequest.Forward r -> (r.unhurried() ? unhurried : prompt).add(r.request());
      case DeputyRequest.FollowCatalog r -> feed.follow(r.fetch());
      case DeputyRequest.Survey r -> surveyor.survey(r);
      case DeputyRequest.Spread r -> spreader.spread(r);
    };
  }
}

package io.tallow.bench.fleet;

import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Gateways;
import io.tallow.bench.load.Manners;
import io.tallow.bench.load.Request;
import io.tallow.client.Reply;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One farm's collector. It sends its batches in order, and several in one request when it is
 * behind. How far it has got is all that the check of an answer needs to know.
 */
final class Collector {
  /** About 1.3 MB for a farm of the mean size. Larger farms send fewer. */
  static final int MOST_BATCHES_A_REQUEST = 30;

  // Shared, because a buffer that has held a backlog is too large to keep for every farm.
  private static final Queue<LineBuffer> SPARE_BUFFERS = new ArrayBlockingQueue<>(512);

  private final Farm farm;
  private final Batches batches;
  private final Gateways gateways;
  private final Manners manners;
  private final long origin;
  private final Set<Long> regions = ConcurrentHashMap.newKeySet();
  private volatile long sent;
  private volatile long acknowledged;

  Collector(
      Farm farm,
      List<Table> tables,
      Gateways gateways,
      Manners manners,
      long origin,
      FleetResult.Progress progress) {
    this.manners = manners;
    this.origin = origin;
    this.farm = farm;
    this.batches = new Batches(farm, tables, origin);
    this.gateways = gateways;
    this.sent = progress.sent();
    this.acknowledged = progress.acknowledged();
  }

  Farm farm() {
    return farm;
  }

  /** Its first batch. */
  long origin() {
    return origin;
  }

  FleetResult.Progress progress() {
    return new FleetResult.Progress(acknowledged, sent);
  }

  /** No later batch has left. */
  long sent() {
    return sent;
  }

  /** This batch and all before it are acknowledged. */
  long acknowledged() {
    return acknowledged;
  }

  /** The regions that its history went to. */
  Set<Long> regions() {
    return regions;
  }

  /** The time at which a batch should be sent. */
  long dueTime(long batch) {
    return farm.timeMillis(batch) * 1000;
  }

  long newestDueBatch() {
    return (Clock.now() - dueTime(0)) / Clock.SECOND;
  }

  /** Sends history, as cheaply as it can be sent. */
  void preloadUpTo(long batch) throws IOException {
    for (long last; (last = lastOfRequest(batch)) > acknowledged; ) {
      LineBuffer lines = render(last);
      send(last, traced(Request.post(target(), lines.array(), lines.length())));
      recycle(lines);
    }
  }

  /** Sends one request as the farm's real collector would. */
  void sendUpTo(long batch) throws IOException {
    long last = lastOfRequest(batch);
    if (last > acknowledged) {
      send(last, prepare(last));
    }
  }

  /** Makes the request for the batches after the last acknowledged one, up to {@code last}. */
  Request prepare(long last) throws IOException {
    LineBuffer lines = render(last);
    Request request =
        farm.usesGzip()
            ? Request.post(target(), lines.gzipped()).with("Content-Encoding", "gzip")
            : Request.post(target(), lines.toBytes());
    recycle(lines);
    return request;
  }

  void send(long last, Request request) throws IOException {
    sent = Math.max(sent, last);
    Reply reply = gateways.send(farm.index(), request, manners).orThrow();
    acknowledged = last;
    regions.addAll(tracedRegions(reply));
  }

  private long lastOfRequest(long batch) {
    int fitting = MOST_BATCHES_A_REQUEST * Farm.MEAN_TURBINES / farm.turbines();
    return Math.min(batch, acknowledged + Math.min(fitting, MOST_BATCHES_A_REQUEST));
  }

  private String target() {
    return "/write?db=" + farm.tenant().database();
  }

  private LineBuffer render(long last) {
    LineBuffer spare = SPARE_BUFFERS.poll();
    LineBuffer lines = spare != null ? spare : new LineBuffer();
    for (long next = acknowledged + 1; next <= last; next++) {
      batches.append(lines, next);
    }
    return lines;
  }

  private static void recycle(LineBuffer lines) {
    lines.clear();
    SPARE_BUFFERS.offer(lines);
  }

  static Request traced(Request write) {
    return write.with("Tallow-Trace", "regions");
  }

  static Set<Long> tracedRegions(Reply reply) {
    var regions = new HashSet<Long>();
    for (String entry : reply.header(Endpoint.REGIONS_HEADER).orElse("").split(",", -1)) {
      if (!entry.isBlank()) {
        regions.add(Long.parseLong(entry.substring(0, entry.indexOf(':')).strip()));
      }
    }
    return regions;
  }
}

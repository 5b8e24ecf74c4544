package io.tallow.gateway.routing;

import io.tallow.wire.Metric;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.fair.Window;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The one place where a request is admitted, or refused for overload. It keeps so few requests
 * inside the cluster that they stay quick, and finds that number as TCP finds its window.
 *
 * <p>Small writes and small queries are the live requests, and only their delay is measured. Each
 * kind of request has a lane. Those of backlogs and wide queries narrow whenever live requests are
 * late, but rest between uses only if {@link Lateness} finds that this helps. Use it on its loop.
 */
public final class Door {
  /** A request that is admitted at the last moment still has a second of its patience left. */
  public static final Duration LONGEST_WAIT = Router.PATIENCE.minus(Router.TIME_TO_FINISH);

  static final String SHORTAGE = "the cluster is overloaded";

  /** A request is late if it takes this much longer than the quickest of its kind. */
  private static final long DELAY_NANOS = Duration.ofMillis(40).toNanos();

  /**
   * A live request that takes longer is stuck or large, and says nothing about the others, so it
   * makes room for them. {@link Credit} bounds how many such requests a node gets.
   */
  private static final long LIVE_STAY_NANOS = 6 * DELAY_NANOS;

  private static final long BULK_STAY_NANOS = Router.TIME_TO_FINISH.toNanos();

  private static final int LEAST_LIVE = 8;
  private static final int MOST_LIVE = 512;

  /**
   * A burst is not overload. Its requests share syncs and wake-ups, so holding some back makes it
   * slower and dearer. A live lane that has lately had room therefore takes at least this many.
   */
  private static final int BURST_PLACES = 32;

  private static final long BURST_NANOS = Duration.ofMillis(750).toNanos();

  /**
   * When many tenants are behind, no delay is left to protect, and only a wide door gives each node
   * several requests for one wake-up. So the limit rises with the square of the lines that are
   * behind, up to this. One greedy tenant's lines add nothing.
   */
  private static final int MOST_PLACES_FOR_LINES = 64;

  /**
   * One tenant gets half. Under this limit, a bulk lane keeps its places and rests between uses.
   */
  private static final int BULK_PLACES = 4;

  private static final double LEAST_BULK = 0.25;

  /** While wide queries wait for long, they get this much, however late the live requests are. */
  private static final double LEAST_FOR_STARVING_QUERIES = 1;

  private static final int LIVE_FOR_EACH_BULK = 8;
  private static final int ADMIN_PLACES = 32;

  private static final int RECENT_REQUESTS = 32;

  private final Loop loop;
  private final Lane writes;
  private final Lane queries;
  private final Lane backlogs;
  private final Lane wideQueries;
  private final Lane admin;
  private final SharedLoop turns;
  private final Planning planning;
  private final HeavyQueries heavyQueries;
  private final Lateness lateness;

  /** How many live requests have lately been under way together. */
  private double liveAtOnce;

  private long lastTimelyEntry;

  /** With nothing else to do, each core can parse one backlog while another is being stored. */
  public Door(Loop loop, int cores) {
    this.loop = loop;
    int mostBulk = BULK_PLACES * cores;
    writes = new Lane(LIVE_STAY_NANOS, LEAST_LIVE, LEAST_LIVE, MOST_LIVE);
    queries = new Lane(LIVE_STAY_NANOS, LEAST_LIVE, LEAST_LIVE, MOST_LIVE);
    backlogs = new Lane(BULK_STAY_NANOS, LEAST_BULK, BULK_PLACES, mostBulk);
    wideQueries = new Lane(BULK_STAY_NANOS, LEAST_BULK, BULK_PLACES, mostBulk);
    admin = new Lane(LIVE_STAY_NANOS, ADMIN_PLACES, ADMIN_PLACES, ADMIN_PLACES);
    turns = new SharedLoop(loop);
    planning = new Planning(loop, turns);
    heavyQueries = new HeavyQueries(loop);
    lateness = new Lateness(loop, LIVE_STAY_NANOS);
    lastTimelyEntry = loop.nanoTime() - BULK_STAY_NANOS;
  }

  /** Fails with OVERLOADED after a long wait. The wait counts as {@link Job#heldUp}. */
  public CompletableFuture<Pass> admit(Job job, Kind kind) {
    Lane lane =
        switch (kind) {
          case WRITE -> writes;
          case QUERY, SPREAD_QUERY -> queries;
          case BACKLOG -> backlogs;
          case WIDE_QUERY -> wideQueries;
        };
    if (isLive(lane)) {
      lane.allowBurst();
    }
    return lane.admit(job, kind);
  }

  /** The same for a listing or an operation. Its lane never narrows, so operators can still act. */
  public CompletableFuture<Pass> admitAdmin(Job job) {
    return admin.admit(job, Kind.QUERY);
  }

  /** Where admitted requests take their turns on the loop. */
  public SharedLoop turns() {
    return turns;
  }

  public Planning planning() {
    return planning;
  }

  public HeavyQueries heavyQueries() {
    return heavyQueries;
  }

  public List<Metric> metrics() {
    return Stream.of(
            metrics("live", writes, queries),
            metrics("backlog", backlogs),
            metrics("wide_query", wideQueries),
            metrics("admin", admin),
            List.of(
                Metric.of(
                    "tallow_door_paced_tenants",
                    "Tenants whose heavy queries are spaced out",
                    (double) heavyQueries.pacedTenants())))
        .flatMap(List::stream)
        .toList();
  }

  private List<Metric> metrics(String name, Lane... lanes) {
    Map<String, String> label = Map.of("lane", name);
    double limit = Stream.of(lanes).mapToDouble(lane -> lane.limit).sum();
    int waiting = Stream.of(lanes).mapToInt(this::waitersOf).sum();
    return List.of(
        new Metric("tallow_door_limit", "Requests that may be under way at once", label, limit),
        new Metric("tallow_door_waiting", "Requests that wait to be admitted", label, waiting));
  }

  private int waitersOf(Lane lane) {
    return lane.window.waiters() + (lane.equals(queries) ? planning.waiters() : 0);
  }

  private boolean isLive(Lane lane) {
    return lane.equals(writes) || lane.equals(queries);
  }

  private boolean isBulk(Lane lane) {
    return lane.equals(backlogs) || lane.equals(wideQueries);
  }

  private long liveLinesBehind() {
    return writes.window.linesBehindBy(LIVE_STAY_NANOS)
        + queries.window.linesBehindBy(LIVE_STAY_NANOS);
  }

  private void noteLate(Lane live) {
    long behind = liveLinesBehind();
    long forLines = Math.min(MOST_PLACES_FOR_LINES, 2 * behind * behind);
    live.setLimit(live.limit + (live.limit < forLines ? 1 : -1));
  }

  /** An admitted request's place. Only the first call of either method counts. */
  public final class Pass {
    private final Lane lane;
    private final Job job;
    private final Kind kind;
    private final Window.Place place;
    private final long waitedNanos;
    private final long enteredAt = loop.nanoTime();
    private final boolean isInBurst;
    private final boolean isBesideBulk = lateness.isBulkAtWork();
    private final boolean isBesideHeavy = heavyQueries.isAnyAtWork();
    private boolean ended;

    private Pass(Lane lane, Job job, Kind kind, Window.Place place, long askedAt) {
      this.lane = lane;
      this.job = job;
      this.kind = kind;
      this.place = place;
      this.waitedNanos = enteredAt - askedAt;
      isInBurst = lane.leastPlaces == BURST_PLACES && !lane.hasRoom();
      if (isBulk(lane)) {
        lateness.bulkBegan();
      }
    }

    /** The storage nodes have done its work, so its time tells how busy the cluster is. */
    public void finish() {
      if (job.hasWaitedForOwner()) {
        leave();
      } else if (!ended) {
        end();
        long took = loop.nanoTime() - enteredAt;
        if (isLive(lane)) {
          finishLive(took);
        } else {
          finishBulk(took);
        }
      }
    }

    /** It has failed, or goes on with something that the door does not measure. */
    public void leave() {
      if (!ended) {
        end();
        release();
      }
    }

    private void end() {
      ended = true;
      if (isBulk(lane)) {
        lateness.bulkEnded();
      }
    }

    /** Requests for one lost host would soon hold every place, and then all come back at once. */
    private void standAside() {
      queries.window.expectPassingLines();
      leave();
    }

    private void finishLive(long took) {
      heavyQueries.noteLive(job.tenant(), waitedNanos + took, isBesideHeavy);
      liveAtOnce +=
          ((double) (writes.window.held() + queries.window.held()) - liveAtOnce)
              / (8 * RECENT_REQUESTS);
      long delay = took - lane.quickestAfter(took, isInBurst);
      lateness.note(waitedNanos + delay > DELAY_NANOS, place.hasWaited(), isBesideBulk);

      // These balance when two in three are late, so one slow node does not close the door.
      if (delay > DELAY_NANOS) {
        noteLate(lane);
      } else {
        lastTimelyEntry = enteredAt;
        lane.setLimit(lane.limit + (place.hasWaited() || !lane.hasRoom() ? 2 : 0));
      }
      release();
    }

    private void finishBulk(long took) {
      long now = loop.nanoTime();
      // After an outage every collector has a backlog, and theirs are the rows that operators need.
      boolean allAreBehind = liveLinesBehind() > 0;
      long starving = lane.window.linesBehindBy(allAreBehind ? 0 : BULK_STAY_NANOS);
      double needed =
          starving == 0 ? 0 : kind == Kind.BACKLOG ? starving + 1 : LEAST_FOR_STARVING_QUERIES;
      boolean isBusy = lateness.isStrained() || !writes.hasRoom() || !queries.hasRoom();
      if (lane.limit < needed) {
        lane.setLimit(Math.min(needed, lane.limit + 1));
      } else if (lateness.isHarmed() || (isBusy && lane.limit >= BULK_PLACES)) {
        // A lane that is not full, or is small beside the live one, is not the cause either.
        double harmless =
            lateness.isHarmed()
                ? Math.min(BULK_PLACES, liveAtOnce / LIVE_FOR_EACH_BULK)
                : BULK_PLACES;
        lane.setLimit(
            Math.max(Math.max(needed, harmless), lane.limit * (place.hasWaited() ? 0.75 : 1)));
      } else if (place.hasWaited() || lane.limit < BULK_PLACES) {
        // Beside live requests it widens by a place a second, since they pay for any overshoot.
        boolean alone = now - lastTimelyEntry > BULK_STAY_NANOS;
        lane.setLimit(
            lane.limit
                + (alone ? 1 : Math.min(1, (double) (now - lane.changedAt) / BULK_STAY_NANOS)));
      }
      if (lane.limit < BULK_PLACES && place.hasWaited()) {
        // On full cores most of a query's time is spent in queues, where it harms nobody.
        long cost =
            job.usedElsewhereNanos() == 0
                ? took
                : Math.min(took, job.usedNanos() + job.usedElsewhereNanos());
        long rest = (long) ((double) cost * (BULK_PLACES / lane.limit - 1));
        loop.schedule(Duration.ofNanos(rest), this::release);
      } else {
        release();
      }
    }

    private void overstay() {
      if (!ended && isLive(lane)) {
        ended = true;
        // If a later one was on time, the trouble is this request's own.
        if (lastTimelyEntry - enteredAt <= 0) {
          noteLate(lane);
        }
      }
      release();
    }

    private void release() {
      lane.inside.remove(this);
      place.release();
    }
  }

  private final class Lane {
    final Window window;
    final long stayNanos;
    final double least;
    final double most;
    final SequencedSet<Pass> inside = new LinkedHashSet<>();
    double limit;
    long changedAt = loop.nanoTime();
    boolean watching;
    int leastPlaces = BULK_PLACES;
    long hadRoomAt;

    /** What the network and the disks take for a request that meets no other. */
    long quickest = Long.MAX_VALUE;

    Lane(long stayNanos, double least, int first, double most) {
      this.window = new Window(loop, first, SHORTAGE);
      this.stayNanos = stayNanos;
      this.least = least;
      this.most = most;
      this.limit = first;
    }

    CompletableFuture<Pass> admit(Job job, Kind kind) {
      long askedAt = loop.nanoTime();
      Duration longestWait = LONGEST_WAIT.minusNanos(job.heldUpNanos());
      CompletableFuture<Pass> admitted =
          window
              .enter(job, kind, 1, longestWait)
              .thenApply(place -> {
                Pass pass = new Pass(this, job, kind, place, askedAt);
                job.heldUp(pass.waitedNanos);
                inside.add(pass);
                if (isLive(this)) {
                  job.whenWaitingForOwner(pass::standAside);
                }
                return pass;
              });
      if (!watching) {
        endOverstays();
      }
      return admitted;
    }

    /** Places matter only while someone waits, so a calm door sets no timer. */
    void endOverstays() {
      watching = true;
      long now = loop.nanoTime();
      while (!inside.isEmpty() && now - inside.getFirst().enteredAt >= stayNanos) {
        inside.getFirst().overstay();
      }
      watching = window.hasWaiters();
      if (watching) {
        long oldest = inside.isEmpty() ? now : inside.getFirst().enteredAt;
        loop.schedule(Duration.ofNanos(oldest + stayNanos - now), this::endOverstays);
      }
    }

    void setLimit(double wanted) {
      limit = Math.clamp(wanted, least, most);
      changedAt = loop.nanoTime();
      resize();
    }

    void allowBurst() {
      long now = loop.nanoTime();
      hadRoomAt = hasRoom() ? now : hadRoomAt;
      leastPlaces = now - hadRoomAt < BURST_NANOS ? BURST_PLACES : LEAST_LIVE;
      resize();
    }

    /** Whether its limit alone would admit any tenant's next request. */
    boolean hasRoom() {
      return !window.hasWaiters() && 2.0 * window.held() <= limit;
    }

    void resize() {
      window.resize(Math.max(leastPlaces, (long) limit));
    }

    /**
     * It rises only while the lane is at its narrowest, or it would follow the lane's own queue.
     */
    long quickestAfter(long took, boolean wasInBurst) {
      if (took < quickest) {
        quickest = took;
      } else if (limit <= least && !wasInBurst) {
        quickest += Math.max(0, took - DELAY_NANOS / 2 - quickest) / RECENT_REQUESTS;
      }
      return quickest;
    }
  }
}

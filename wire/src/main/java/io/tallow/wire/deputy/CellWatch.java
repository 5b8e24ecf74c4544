package io.tallow.wire.deputy;

import io.tallow.wire.CellReport;
import io.tallow.wire.DeputyRequest.Member;
import io.tallow.wire.DeputyRequest.WatchCell;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.Probe;
import io.tallow.wire.node.SyncTimer;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A deputy's watch on its cell. It passes the leader's probe on to each member, and tells the
 * leader who is late and whose answer has changed. It judges nobody, and all that it holds may be
 * lost.
 *
 * <p>It speaks only for a leader that it has just heard, so nodes still notice when there is none.
 * Its own wall clock enters neither the probes nor the reports (S24).
 */
final class CellWatch {
  private static final long MILLI = 1_000_000;
  private static final int DISK_HOLD_MILLIS = 250;
  private static final int JITTER_MILLIS = 25;

  /** For how long after its report was due it goes on without new orders. */
  private static final long ORDERS_LAST = 250 * MILLI;

  /** A first probe may need a new connection. */
  private static final long FIRST_ANSWER = 250 * MILLI;

  private static final long BETWEEN_EARLY_REPORTS = 50 * MILLI;
  private static final long NOTABLY_LATE = 50 * MILLI;
  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);
  private static final Duration AFTER_A_FAILURE = Duration.ofMillis(500);

  /** Every member has news about this often, well before the leader drops its clock's reading. */
  private static final long NEWS_PERIOD = 2000 * MILLI;

  private static final class Line {
    final Member member;

    /** Only the answer to the latest counts. */
    int probes;

    boolean isProbed;
    boolean isWithheld;
    boolean hasFailed;
    boolean isUnheard = true;
    boolean isToldLate;
    long dueAt;
    long worstDelay;
    @Nullable Heard latest;
    @Nullable Heard told;
    long newsDueAt;

    Line(Member member) {
      this.member = member;
    }

    void stop() {
      probes++;
      isProbed = false;
    }
  }

  private record Heard(Probe.Reply reply, long at) {}

  private final Loop loop;
  private final Network network;
  private List<Line> lines = List.of();
  private @Nullable WatchCell orders;
  private long orderedAt;
  private @Nullable CompletableFuture<CellReport> owed;
  private long reportDueAt;
  private long earlyReportAt;
  private long lastReport;
  private boolean isStarting;
  private Loop.@Nullable Timer timer;
  private long timerAt;

  CellWatch(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
    earlyReportAt = loop.nanoTime() - BETWEEN_EARLY_REPORTS;
  }

  CompletableFuture<CellReport> watch(WatchCell next) {
    WatchCell last = orders;
    if (next.members() != null) {
      adopt(next.members());
    } else if (last == null || last.roster() != next.roster()) {
      return CompletableFuture.completedFuture(CellReport.NONE);
    }
    CompletableFuture<CellReport> superseded = owed;
    if (superseded != null) {
      // Not at once, or two leaders would take the watch from each other as fast as they can.
      loop.schedule(AFTER_A_FAILURE, () -> superseded.complete(CellReport.NONE));
    }
    var report = new CompletableFuture<CellReport>();
    owed = report;
    orders = next;
    orderedAt = loop.nanoTime();
    reportDueAt = orderedAt + next.probe().holdMillis() * MILLI;
    isStarting = next.lastReport() == 0 || next.lastReport() != lastReport;
    // Nodes turn their waiting calls to a new leader when its probe comes.
    boolean isNewLeader = last == null || !last.probe().leader().equals(next.probe().leader());
    Set<Integer> withheld = new HashSet<>(next.withheld());
    for (int i = 0; i < lines.size(); i++) {
      Line line = lines.get(i);
      line.isWithheld = withheld.contains(i);
      if (isStarting || line.isWithheld) {
        line.told = null;
        line.isToldLate = false;
      }
      if (line.isWithheld) {
        line.stop();
      } else if (!line.isProbed || isNewLeader) {
        start(line);
      }
    }
    review();
    return report;
  }

  private void adopt(List<Member> members) {
    Map<Member, Line> before = new HashMap<>();
    lines.forEach(line -> before.put(line.member, line));
    lines =
        members.stream()
            .map(member ->
                Objects.requireNonNullElseGet(before.remove(member), () -> new Line(member)))
            .toList();
    before.values().forEach(Line::stop);
  }

  private void start(Line line) {
    line.isUnheard = true;
    line.hasFailed = false;
    line.dueAt = loop.nanoTime() + (line.latest == null ? FIRST_ANSWER : 0);
    probe(line, 0);
  }

  private void probe(Line line, int holdMillis) {
    WatchCell given = Objects.requireNonNull(orders);
    long age = loop.nanoTime() - orderedAt;
    line.isProbed = age < given.probe().holdMillis() * MILLI + ORDERS_LAST;
    if (!line.isProbed) {
      return;
    }
    int number = ++line.probes;
    network
        .call(
            line.member.address(),
            given.probe().passedOn(line.member, holdMillis, age),
            CALL_LIMIT.plusMillis(holdMillis))
        .whenComplete((reply, _) -> {
          if (number != line.probes) {
            return;
          }
          if (reply != null && line.member.isAnswering(reply)) {
            answered(line, reply);
          } else {
            failed(line, number);
          }
        });
  }

  private void answered(Line line, Probe.Reply reply) {
    long now = loop.nanoTime();
    Heard before = line.latest;
    // A node says only once that it was busy.
    boolean wasBusy = before != null && !before.equals(line.told) && before.reply().busy();
    line.latest = new Heard(wasBusy ? reply.with(reply.complaints(), true) : reply, now);
    line.worstDelay = Math.max(line.worstDelay, line.hasFailed ? 0 : now - line.dueAt);
    boolean isAwaited = (line.isUnheard && isStarting) || hasTurned(line);
    line.isUnheard = false;
    line.hasFailed = false;
    int hold =
        line.member.isStorage()
            ? Objects.requireNonNull(orders).probe().holdMillis()
            : DISK_HOLD_MILLIS;
    hold -= loop.random().nextInt(JITTER_MILLIS);
    line.dueAt = now + hold * MILLI;
    probe(line, hold);
    if (isAwaited) {
      review();
    } else if (owed != null) {
      reviewBy(lateFrom(line));
    }
  }

  private void failed(Line line, int number) {
    line.hasFailed = true;
    loop.schedule(
        AFTER_A_FAILURE,
        () -> {
          if (number == line.probes) {
            probe(line, 0);
          }
        });
    review();
  }

  /** Reports if that is due or cannot wait, and otherwise looks again when it may be so. */
  private void review() {
    if (owed == null) {
      return;
    }
    long now = loop.nanoTime();
    long next = reportDueAt;
    boolean isUrgent = false;
    boolean anyUnheard = false;
    for (Line line : lines) {
      if (line.isWithheld) {
        continue;
      }
      if (isLate(line, now)) {
        isUrgent |= !line.isToldLate;
      } else {
        next = Math.min(next, lateFrom(line));
        anyUnheard |= line.isUnheard;
        isUrgent |= hasTurned(line);
      }
    }
    if (now >= reportDueAt || (isStarting && !anyUnheard)) {
      report(now);
    } else if (isUrgent && now >= earlyReportAt + BETWEEN_EARLY_REPORTS) {
      earlyReportAt = now;
      report(now);
    } else {
      reviewBy(isUrgent ? Math.min(next, earlyReportAt + BETWEEN_EARLY_REPORTS) : next);
    }
  }

  private void reviewBy(long time) {
    if (timer != null && timerAt <= time) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerAt = time;
    timer =
        loop.schedule(
            Duration.ofNanos(Math.max(0, time - loop.nanoTime())),
            () -> {
              timer = null;
              // After a pause of this node's own, the answers may be waiting to be read.
              loop.afterPoll(this::review);
            });
  }

  private long lateFrom(Line line) {
    return line.dueAt + Objects.requireNonNull(orders).lateMillis() * MILLI;
  }

  private boolean isLate(Line line, long now) {
    return line.hasFailed || now >= lateFrom(line);
  }

  /** Whether the member has begun or ceased to be able to write. */
  private static boolean hasTurned(Line line) {
    return line.told != null
        && line.latest != null
        && line.told.reply().healthy() != line.latest.reply().healthy();
  }

  private void report(long now) {
    List<CellReport.News> news = new ArrayList<>();
    List<CellReport.Late> late = new ArrayList<>();
    List<Integer> unheard = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      Line line = lines.get(i);
      Heard latest = line.latest;
      if (line.isWithheld) {
        continue;
      }
      line.isToldLate = isLate(line, now);
      if (line.isToldLate) {
        line.told = null;
        late.add(new CellReport.Late(i, millis(now - line.dueAt)));
      } else if (line.isUnheard || latest == null) {
        unheard.add(i);
      } else if (line.told == null
          || now >= line.newsDueAt
          || line.worstDelay > NOTABLY_LATE
          || differs(line.told, latest)) {
        news.add(new CellReport.News(i, aged(latest, now), millis(line.worstDelay)));
        line.told = latest;
        line.worstDelay = 0;
        line.newsDueAt = now + NEWS_PERIOD - loop.random().nextLong(NEWS_PERIOD / 4);
      }
    }
    CompletableFuture<CellReport> report = Objects.requireNonNull(owed);
    owed = null;
    // Not a count, which a deputy that has restarted could reach again.
    lastReport = loop.random().nextInt(1, Integer.MAX_VALUE);
    report.complete(new CellReport(lastReport, news, late, unheard));
  }

  private static int millis(long nanos) {
    return Math.clamp(nanos / MILLI, 0, Integer.MAX_VALUE);
  }

  private static Probe.Reply aged(Heard heard, long now) {
    Probe.Reply reply = heard.reply();
    long age = reply.wallNanos() == Probe.UNKNOWN_TIME ? 0 : now - heard.at();
    return reply.at(reply.wallNanos() + age, coresOf(reply)).from(null);
  }

  /** Figures change all the time, but small ones decide nothing that cannot wait. */
  private static boolean differs(Heard told, Heard latest) {
    Probe.Reply old = told.reply();
    Probe.Reply now = latest.reply();
    long clockStep = (now.wallNanos() - old.wallNanos()) - (latest.at() - told.at());
    return old.healthy() != now.healthy()
        || old.busy() != now.busy()
        || !old.complaints().equals(now.complaints())
        || !Objects.equals(old.silentPeers(), now.silentPeers())
        || Math.abs(clockStep) > 1000 * MILLI
        || differs(old.disk(), now.disk())
        || (old.syncMillis() != now.syncMillis()
            && 2 * Math.max(old.syncMillis(), now.syncMillis()) > SyncTimer.SLOW.toMillis())
        || (!coresOf(old).equals(coresOf(now)) && (isPressed(old) || isPressed(now)));
  }

  private static boolean differs(@Nullable DiskHealth old, @Nullable DiskHealth now) {
    if (old == null || now == null) {
      return !Objects.equals(old, now);
    }
    return !old.withFreeBytes(now.freeBytes()).equals(now)
        || Math.abs(old.freeBytes() - now.freeBytes()) > now.freeBytes() / 64;
  }

  private static boolean isPressed(Probe.Reply reply) {
    return coresOf(reply).areScarce() || coresOf(reply).occupied() > 50;
  }

  private static Probe.Cores coresOf(Probe.Reply reply) {
    return Objects.requireNonNullElse(reply.cores(), Probe.Cores.UNKNOWN);
  }
}

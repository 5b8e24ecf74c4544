package io.tallow.storage.write;

import static java.util.Objects.requireNonNull;

import io.tallow.engine.Engine;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.storage.config.HeapShare;
import io.tallow.storage.region.Change;
import io.tallow.storage.region.RecentBatches;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.storage.region.VersionCheck;
import io.tallow.storage.upkeep.Housekeeper;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.ChangeId;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Batch;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Write;
import io.tallow.wire.StorageRequest.Written;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Steps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes a write through its checks, the log and the memtables. */
public final class Writes {
  /** A tenant gets half, so a small write finds at most 8 MiB of its backlog ahead in the log. */
  private static final long WINDOW_BYTES = 16 << 20;

  /** A larger write counts as this much, so that several can be worked on at once. */
  private static final long MOST_BYTES = WINDOW_BYTES / 16;

  private final Services services;
  private final ChangeLog log;
  private final WriteGate gate;
  private final Regions regions;
  private final VersionCheck versions;
  private final Housekeeper housekeeper;

  private final Loop loop;
  private final Engine engine;
  private final Window window;
  private final MemoryBudget memory;
  private final long bootId;

  public Writes(
      Services services,
      ChangeLog log,
      WriteGate gate,
      Regions regions,
      VersionCheck versions,
      Housekeeper housekeeper) {
    this.services = services;
    this.loop = services.loop();
    this.engine = services.engine();
    this.window = new Window(loop, WINDOW_BYTES, "the log is behind");
    this.memory =
        new MemoryBudget(
            "a storage node's memory for writes",
            HeapShare.WRITES.of(services.config().heap()),
            ErrorCode.OVERLOADED);
    this.bootId = services.config().identity().bootId();
    this.log = log;
    this.gate = gate;
    this.regions = regions;
    this.versions = versions;
    this.housekeeper = housekeeper;
  }

  /** Cancelling the future drops the write, unless it has reached the log. */
  public CompletableFuture<Written> write(Write request) {
    PendingWrite write = new PendingWrite(request);
    write.start();
    return write;
  }

  public boolean hasRoomFor(Region region) {
    return !log.lacksRoom() && housekeeper.hasRoomFor(region);
  }

  /**
   * One request, which is also the future of its reply. Each step calls the next directly, unless
   * there is something to wait for.
   */
  private final class PendingWrite extends Steps<Written> {
    private final Write request;
    private final List<Batch> batches;
    private final Outcome[] outcomes;
    private final Job job;
    private long bytes;
    private long displaced;
    private boolean hasPassedPauses;
    private Window.@Nullable Place place;
    private @Nullable List<Long> closed;

    /** By batch. The array is null for the usual write, none of whose batches has any. */
    private @Nullable RowConditions @Nullable [] conditions;

    PendingWrite(Write request) {
      this.request = request;
      batches = request.batches();
      outcomes = new Outcome[batches.size()];
      job = new Job(loop, request.caller().tenant(), request.caller().id(), memory);
    }

    void start() {
      Long arriveBy = request.arriveBy();
      if (arriveBy != null && job.arrival() > arriveBy) {
        refuse(Outcome.NOT_SERVING);
        return;
      }
      long weight = 0;
      List<StorageRequest.Target> unready = new ArrayList<>(0);
      for (Batch batch : batches) {
        bytes += batch.rows().length;
        weight += RowBatchReader.weightOf(batch.rows());
        if (regions.serving(batch.target()) == null) {
          unready.add(batch.target());
        }
      }
      job.received(bytes);
      // It is held as it came and in its log entry, and then swells in memtables.
      if (!reserve(bytes + weight)) {
        refuse(Outcome.BUSY);
      } else if (unready.isEmpty()) {
        enterSoon();
      } else {
        after(regions.opened(unready), _ -> enterSoon());
      }
    }

    /** A write that could never fit runs alone, and takes the rest from the caches. */
    private boolean reserve(long needed) {
      long excess = Math.max(0, needed - memory.largest());
      try {
        job.memory().charge(needed - excess);
      } catch (TallowException _) {
        return false;
      }
      if (excess > 0) {
        displaced = excess;
        engine.displaceCaches(excess);
      }
      return true;
    }

    /** In a later task, since a cancellation that was held up with the write is read first. */
    private void enterSoon() {
      loop.execute(() -> run(this::enter));
    }

    private void enter() {
      Duration longestWait = Duration.ofMillis(request.caller().millisLeft());
      after(
          window.enter(job, Kind.ofWrite(job), Math.min(bytes, MOST_BYTES), longestWait),
          this::checkVersions,
          _ -> refuse(Outcome.BUSY));
    }

    private void checkVersions(Window.Place entered) {
      place = entered;
      List<CompletableFuture<?>> asked = new ArrayList<>(0);
      for (int i = 0; i < outcomes.length; i++) {
        int position = i;
        Batch batch = batches.get(i);
        Region region = regions.serving(batch.target());
        outcomes[i] = Outcome.NOT_SERVING;
        if (region != null) {
          var check = versions.forWrite(region, batch.target().version(), batch.use());
          if (check.isDone()) {
            outcomes[i] = check.join();
          } else {
            asked.add(check.thenAccept(outcome -> outcomes[position] = outcome));
          }
        }
      }
      if (asked.isEmpty()) {
        append();
      } else {
        after(CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new)), _ -> append());
      }
    }

    private void append() {
      long now = loop.nanoTime();
      if (isUnwanted(now)) {
        refuse(Outcome.NOT_SERVING);
        return;
      }
      if (gate.refuses()) {
        gate.noteRefusal(request.notAfter());
        fail(ArchiveState.handedOver());
        return;
      }
      if (gate.mayHaveRefused(request.notAfter())) {
        refuse(Outcome.NOT_SERVING);
        return;
      }
      if (startsToAwaitPauses() || startsToCheckRows()) {
        return;
      }
      List<ChangeLog.Item> admitted = new ArrayList<>(outcomes.length);
      for (int i = 0; i < outcomes.length; i++) {
        outcomes[i] = admit(i, outcomes[i], now, admitted);
      }
      if (admitted.isEmpty()) {
        answer();
      } else {
        after(log.append(admitted), this::logged);
      }
    }

    /**
     * A pause need not hold a write that arrived before it, so pauses in a row cannot starve one.
     */
    private boolean startsToAwaitPauses() {
      CompletableFuture<?> all = null;
      for (int i = 0; i < outcomes.length && !hasPassedPauses; i++) {
        Region region = regions.serving(batches.get(i).target());
        CompletableFuture<?> pause = region == null ? null : region.snapshots().pause();
        if (pause != null) {
          all = all == null ? pause : CompletableFuture.allOf(all, pause);
        }
      }
      hasPassedPauses = true;
      if (all != null) {
        after(all, _ -> checkVersions(requireNonNull(place)));
      }
      return all != null;
    }

    /**
     * Refuses the batches whose conditions have failed. If some are yet to be checked, it does that
     * first. The table can change meanwhile, so the versions are then checked again.
     */
    private boolean startsToCheckRows() {
      CompletableFuture<?> checked = null;
      for (int i = 0; i < outcomes.length; i++) {
        Region region =
            outcomes[i] == Outcome.DONE ? regions.serving(batches.get(i).target()) : null;
        if (region == null) {
          continue;
        }
        RowConditions known = conditions == null ? null : conditions[i];
        RowConditions found = known == null ? RowConditions.of(region, batches.get(i)) : null;
        if (known != null) {
          outcomes[i] = known.outcome();
        } else if (found != null) {
          conditions = conditions == null ? new RowConditions[outcomes.length] : conditions;
          conditions[i] = found;
          CompletableFuture<?> check = found.check(services, job);
          checked = checked == null ? check : CompletableFuture.allOf(checked, check);
        }
      }
      if (checked != null) {
        after(checked, _ -> checkVersions(requireNonNull(place)));
      }
      return checked != null;
    }

    /** Its client may by now have written the same rows again, or corrected them (S9). */
    private boolean isUnwanted(long now) {
      Long notAfter = request.notAfter();
      return job.isStopped()
          || (notAfter != null && now > notAfter)
          || TimeUnit.NANOSECONDS.toMillis(now - job.arrival()) > request.caller().millisLeft();
    }

    /** Looks the region up again, since it may have been released during the check (S8). */
    private Outcome admit(int index, Outcome checked, long now, List<ChangeLog.Item> admitted) {
      Batch batch = batches.get(index);
      Region region = regions.serving(batch.target());
      if (region == null) {
        return Outcome.NOT_SERVING;
      }
      ChangeId id = batch.id();
      RecentBatches recent = region.recentBatches();
      recent.expire(now);
      Outcome dictated =
          id == null
              ? null
              : recent.outcomeOfOtherTries(id, batch.unanswered(), batch.firstInEpoch());
      if (dictated != null) {
        return dictated;
      }
      Outcome ofVersion =
          VersionCheck.again(region, batch.target().version(), batch.use(), checked);
      boolean isTaken = ofVersion == Outcome.DONE;
      if (isTaken && !region.sealedTimes().admits(batch.rows())) {
        if (closed == null) {
          closed = new ArrayList<>(Collections.nCopies(outcomes.length, Long.MIN_VALUE));
        }
        closed.set(index, region.sealedTimes().firstOpen());
        return Outcome.BUSY;
      }
      if (isTaken && !hasRoomFor(region)) {
        return Outcome.BUSY;
      }
      long notAfter = Objects.requireNonNullElse(request.notAfter(), now);
      if (id != null
          && batch.unanswered() != null
          && (isTaken || ofVersion == Outcome.STALE_SCHEMA)) {
        recent.overtake(id, notAfter);
      }
      if (isTaken) {
        admitted.add(
            new ChangeLog.Item(region, new Change(Change.Kind.ROWS, id, notAfter, batch.rows())));
      }
      return ofVersion;
    }

    private void logged(Outcome ofAdmitted) {
      for (int i = 0; i < outcomes.length; i++) {
        outcomes[i] = outcomes[i] == Outcome.DONE ? ofAdmitted : outcomes[i];
        RowConditions met = conditions == null ? null : conditions[i];
        if (met != null && outcomes[i] == Outcome.DONE) {
          met.noteInSnapshots();
        }
      }
      answer();
    }

    private void refuse(Outcome outcome) {
      Arrays.fill(outcomes, outcome);
      answer();
    }

    private void answer() {
      for (int i = 0; i < outcomes.length; i++) {
        // Rows of an old version or for a closed time are refused for what they are.
        boolean isRefused =
            (outcomes[i] == Outcome.BUSY || outcomes[i] == Outcome.NOT_SERVING)
                && (closed == null || closed.get(i) == Long.MIN_VALUE);
        Region region = isRefused ? regions.serving(batches.get(i).target()) : null;
        if (region != null) {
          region.stalls().refused(loop.nanoTime());
        }
      }
      succeed(new Written(Arrays.asList(outcomes), loop.nanoTime(), bootId, closed));
    }

    /**
     * The steps go on, since a write that has reached the log holds its memory until it is applied.
     */
    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      job.stop(MemoryBudget.ended());
      return super.cancel(mayInterruptIfRunning);
    }

    @Override
    protected void release() {
      job.close();
      if (conditions != null) {
        for (RowConditions each : conditions) {
          if (each != null) {
            each.close();
          }
        }
      }
      if (displaced > 0) {
        engine.displaceCaches(-displaced);
      }
      if (place != null) {
        place.release();
      }
    }
  }
}

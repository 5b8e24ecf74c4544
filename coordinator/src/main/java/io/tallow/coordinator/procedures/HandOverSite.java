package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Feature;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.Address;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.ArchiveState.HandOver;
import io.tallow.wire.ArchiveState.Phase;
import io.tallow.wire.Archived;
import io.tallow.wire.Done;
import io.tallow.wire.Operation;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops the cluster's statements and writes, and waits until the archive has all earlier ones
 * (S30). Statements stop first, since a block that has committed must still store its rows.
 *
 * <p>It takes no lock, so that nothing can keep a cancellation waiting. Each step checks instead
 * that its hand-over is still the present one.
 */
public sealed interface HandOverSite extends Task {
  Duration CALL_LIMIT = Duration.ofSeconds(2);

  static Submission<Task> begin() {
    return Submission.system("hand_over", "the cluster", List.of(), new Begin());
  }

  static Submission<Task> of(Operation.CancelHandOver request) {
    return Submission.system(
        "cancel_hand_over",
        "the cluster",
        List.of(),
        new Cancel(request.number(), request.force(), 0, request.newSiteStopped()));
  }

  /** Call it before anything that the next site would have to know of is begun for a client. */
  static void requireNone(ClusterState state) {
    if (present(state) != null) {
      throw ArchiveState.handedOver();
    }
  }

  static boolean refusesWrites(ClusterState state) {
    ArchiveState archive = state.archive();
    return archive != null && archive.refusesWrites();
  }

  static boolean isComplete(ClusterState state) {
    ArchiveState archive = state.archive();
    return archive != null && archive.refusesQueries();
  }

  private static @Nullable HandOver present(ClusterState state) {
    ArchiveState archive = state.archive();
    return archive == null ? null : archive.handOver();
  }

  private static Change set(Context context, @Nullable HandOver handOver) {
    return new Change.ArchiveSet(requireNonNull(context.state().archive()).handingOver(handOver));
  }

  /** Another site can take over from any round that was made while writes were refused. */
  private static boolean mayBeTaken(ClusterState state, long number) {
    ArchiveState archive = state.archive();
    if (archive == null
        || !archive.refusesWrites()
        || requireNonNull(archive.handOver()).number() != number) {
      return false;
    }
    ArchiveState.Head last = archive.head() != null ? archive.head() : archive.origin();
    return last != null && last.stamp() > number + 1;
  }

  /** The number commits before the try writes anything, so that no two tries share it. */
  private static Outcome<Task, Change> beginTry(Context context, IntFunction<Task> step) {
    HandOver tried = requireNonNull(present(context.state())).withAnotherTry();
    return context.next(step.apply(tried.tries()), set(context, tried));
  }

  /** A later hand-over has told its client that the next site need not heed this try. */
  private static boolean isVoid(HandOver present, int attempt) {
    return attempt != 0 && attempt <= present.voidTries();
  }

  private static HandOverOutcome outcomeOf(Context context, long number) {
    var folder =
        new ArchiveFolder(
            context.environment().loop(), requireNonNull(context.state().archive()).folder());
    return new HandOverOutcome(folder, context.config().clusterId(), number);
  }

  /** A lease that is granted from now on learns the same with its grant. */
  private static Outcome<Task, Change> tellLeases(
      Context context, Supplier<Outcome<Task, Change>> then) {
    ClusterState state = context.state();
    List<Function<Environment, CompletableFuture<Done>>> calls = new ArrayList<>();
    for (Lease lease : state.leases().all()) {
      if (lease.isLive()) {
        Address owner = state.addressOf(lease.id());
        var orders =
            new StorageRequest.GateWrites(
                lease.id(), state.index(), refusesWrites(state), isComplete(state));
        calls.add(io -> io.network().call(owner, orders, CALL_LIMIT));
      } else if (lease.phase() == Lease.Phase.REVOKED && refusesWrites(state)) {
        return context.waitForNodes("the log of " + lease.node().name() + " to be sealed");
      }
    }
    return context.callAll("the storage nodes", calls, _ -> then.get());
  }

  /** A second one joins the first. */
  @Since(6)
  record Begin() implements HandOverSite, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      ArchiveState archive = context.state().archive();
      if (archive == null || !archive.isRunning()) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "a hand-over goes through the archive; run tallow archive start first");
      }
      HandOver begun = archive.handOver();
      if (begun != null) {
        return context.next(
            new AwaitStatements(begun.number()), set(context, begun.askedForAgain()));
      }
      if (archive.head() == null && archive.origin() == null) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "writes would stop for as long as the archive's first round takes; wait until"
                + " tallow cluster status shows one");
      }
      long priorRound = archive.head() == null ? 0 : archive.head().round();
      var own =
          new HandOver(
              context.state().index(),
              Phase.REFUSES_STATEMENTS,
              0,
              0,
              priorRound,
              archive.history());
      return context.next(new AwaitStatements(own.number()), set(context, own));
    }
  }

  /** A step of a hand-over that is under way. */
  sealed interface Closing extends HandOverSite, Reversible {
    long number();

    @Override
    default Task rollback() {
      return new GiveUp(number(), 0);
    }

    default HandOver own(Context context) {
      HandOver present = present(context.state());
      if (present == null || present.number() != number()) {
        throw new TallowException(ErrorCode.CANCELLED, "the hand-over was cancelled");
      }
      return present;
    }
  }

  @Since(6)
  record AwaitStatements(long number) implements Closing {
    private static final Set<String> CHANGING_NO_TABLE =
        Set.of("backup", "start_archive", "forget_history");

    @Override
    public Outcome<Task, Change> run(Context context) {
      if (own(context).phase() != Phase.REFUSES_STATEMENTS) {
        return context.next(new StopWrites(number));
      }
      return context.unfinished().stream()
          .filter(each -> each.tenant() != null && !CHANGING_NO_TABLE.contains(each.type()))
          .findFirst()
          .map(each -> context.waitForNodes("procedure " + each.id() + " to end"))
          .orElseGet(() ->
              context.next(
                  new StopWrites(number), set(context, own(context).in(Phase.REFUSES_WRITES_TOO))));
    }
  }

  @Since(6)
  record StopWrites(long number) implements Closing {
    @Override
    public Outcome<Task, Change> run(Context context) {
      var _ = own(context);
      return tellLeases(
          context, () -> context.next(new AwaitRound(number, context.state().index())));
    }
  }

  /** Every acknowledged write has a stamp of at most {@code index}. */
  @Since(6)
  record AwaitRound(long number, long index) implements Closing {
    @Override
    public Outcome<Task, Change> run(Context context) {
      var _ = own(context);
      ArchiveState archive = requireNonNull(context.state().archive());
      ArchiveState.Head head = archive.head();
      if (head == null || head.stamp() <= index) {
        return awaitRound(context);
      }
      if (Feature.READ_BACK.isOn(context.state().version())
          && context.archived().checkedStamp() <= index) {
        return context.waitForNodes(
            "the archive's files to be read back; system.archive shows any error");
      }
      // A round counts only with its marker, so this looks as the next site will.
      var latest = new Archived.Wish(archive.history(), null, 0);
      return context.call(
          "the archive's last round",
          _ ->
              new ArchiveCalls(context)
                  .find(archive.folder(), latest)
                  .exceptionally(failure -> {
                    throw new TallowException(
                        ErrorCode.UNAVAILABLE,
                        String.valueOf(TallowException.of(failure).getMessage()));
                  }),
          point -> {
            HandOver own = own(context);
            // A copy of this cluster may have written the same history.
            return point.stamp() == head.stamp() && point.millis() == head.millis()
                ? context.next(
                    new Report(Archived.Wish.historyThrough(point)),
                    set(context, own.in(Phase.COMPLETE)))
                : awaitRound(context);
          });
    }

    private static Outcome<Task, Change> awaitRound(Context context) {
      return context.waitForNodes("the archive's last round");
    }
  }

  /** Stops the queries, and tells the client which history and round the next site must restore. */
  @Since(6)
  record Report(String history) implements HandOverSite, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return tellLeases(context, context::done);
    }

    @Override
    public String finding() {
      return " (history " + history + ")";
    }
  }

  /** It leaves a hand-over that another procedure has completed, or another site may have taken. */
  @Since(6)
  record GiveUp(long number, @Since(value = 7, hint = true) int attempt)
      implements HandOverSite, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (isComplete(context.state()) || !mayBeTaken(context.state(), number)) {
        return reopen(context);
      }
      if (attempt == 0) {
        return beginTry(context, own -> new GiveUp(number, own));
      }
      return context.call(
          "the archive's folder",
          _ ->
              outcomeOf(context, number)
                  .cancel(attempt, false, false)
                  .handle((_, failure) -> failure == null),
          isCancelled -> isCancelled ? reopen(context) : context.done());
    }

    private Outcome<Task, Change> reopen(Context context) {
      HandOver present = present(context.state());
      return present != null
              && present.number() == number
              && present.phase() != Phase.COMPLETE
              && !isVoid(present, attempt)
          ? context.next(new Reopen(null), set(context, null))
          : context.done();
    }
  }

  /** {@code attempt} is 0 until the try has its number. */
  @Since(6)
  record Cancel(
      long number,
      @Since(value = 7, hint = true) boolean force,
      @Since(value = 7, hint = true) int attempt,
      @Since(value = 7, hint = true) boolean newSiteStopped)
      implements HandOverSite, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (!mayBeTaken(context.state(), number)) {
        return reopen(context, null);
      }
      if (attempt == 0) {
        return beginTry(context, own -> new Cancel(number, force, own, newSiteStopped));
      }
      return context.call(
          "the archive's folder",
          _ -> outcomeOf(context, number).cancel(attempt, force, newSiteStopped),
          recorded -> reopen(context, recorded));
    }

    private Outcome<Task, Change> reopen(Context context, @Nullable String recorded) {
      HandOver present = present(context.state());
      if (present == null) {
        return context.next(new Reopen(recorded));
      }
      if (present.number() != number || isVoid(present, attempt)) {
        throw new TallowException(ErrorCode.CONFLICT, "another hand-over has begun meanwhile");
      }
      return context.next(new Reopen(recorded), set(context, null));
    }
  }

  /** {@code recorded} tells the client what the archive has, if a record was needed. */
  @Since(6)
  record Reopen(@Since(value = 7, hint = true) @Nullable String recorded)
      implements HandOverSite, Final {
    @Override
    public String finding() {
      return recorded == null ? "" : " (" + recorded + ")";
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      return tellLeases(context, context::done);
    }
  }
}

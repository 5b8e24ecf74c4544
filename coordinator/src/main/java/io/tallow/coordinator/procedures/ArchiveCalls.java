package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.state.Node;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Feature;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Archived;
import io.tallow.wire.ArchivistRequest;
import io.tallow.wire.CallFailure;
import io.tallow.wire.Codec;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Has a follower read an archive's catalog, which may be as large as the leader's own. */
public record ArchiveCalls(Context context, boolean isStep) {
  /** The step then asks again, and joins the read that it has begun. */
  private static final Duration LIMIT = Duration.ofSeconds(20);

  /** A gateway waits for 25 s. */
  private static final Duration LONGEST_LISTING = Duration.ofSeconds(23);

  /** Time for four rounds of another site. */
  private static final int MOST_LOOKS = 45;

  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  public ArchiveCalls(Context context) {
    this(context, true);
  }

  /** The followers that are up, in a steady order, and then the leader itself. */
  public List<NodeIdentity> helpers() {
    NodeIdentity self = context.config().self();
    Stream<NodeIdentity> followers =
        context.state().nodes(Role.COORDINATOR).stream()
            .filter(
                node -> !node.name().equals(self.name()) && context.liveness().isUp(node.name()))
            .map(Node::identity)
            .sorted(Comparator.comparing(NodeIdentity::name));
    return Stream.concat(followers, Stream.of(self)).toList();
  }

  /** No step asks again here, so the operator is told to. */
  public CompletableFuture<Archived.Found> describe(String folder, Archived.Wish wish) {
    return new ArchiveCalls(context, false)
        .source(folder, wish)
        .thenApply(
            found -> new Archived.Found(requireNonNull(found.point()), found.header().names()));
  }

  /** A folder that hangs is named before the operator's gateway gives up on the leader. */
  public <R> CompletableFuture<R> inTime(String folder, CompletableFuture<R> listing) {
    return FolderCalls.within(
        LONGEST_LISTING,
        context.environment().loop(),
        () -> unavailable(folder, unread(LONGEST_LISTING)),
        listing);
  }

  /**
   * A step's error is not a temporary one, since {@link FolderPatience} would then end the read of
   * a large catalog. The step asks again all the same.
   */
  private TallowException unanswered(String folder, CallFailure call) {
    String reason =
        call.kind() == CallFailure.Kind.TIMED_OUT
            ? unread(LIMIT)
            : "the coordinator that reads it is out of reach";
    return isStep
        ? new TallowException(ErrorCode.INTERNAL, "backup folder " + folder + ": " + reason)
        : unavailable(folder, reason);
  }

  private static String unread(Duration limit) {
    return "it was not read within " + limit.toSeconds() + " s";
  }

  private static TallowException unavailable(String folder, String reason) {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "backup folder " + folder + ": " + reason + "; try again");
  }

  CompletableFuture<RestoreSource> source(String folder, Archived.Wish wish) {
    return find(folder, wish)
        .thenCompose(point -> source(folder, point, wish.needsHandOver()))
        .thenApply(found -> {
          if (wish.needsHandOver() && isAmidLaterHandOver(found, wish.leastRound())) {
            throw HandOverOutcome.cancelled();
          }
          return found;
        });
  }

  /** Its rounds may still lack acknowledged writes. */
  private static boolean isAmidLaterHandOver(RestoreSource found, long namedRound) {
    ArchiveState.HandOver handOver = requireNonNull(found.header().handOver());
    return requireNonNull(found.point()).history().equals(handOver.priorHistory())
        && namedRound <= handOver.priorRound()
        && handOver.phase() != ArchiveState.Phase.COMPLETE;
  }

  /**
   * A cancelled file does not prove that the old site serves. So a restore that goes on in spite of
   * one still takes over, from the next try.
   */
  CompletableFuture<RestoreSource> source(
      String folder, Archived.Point point, boolean needsHandOver) {
    return header(folder, point)
        .thenCompose(header -> {
          ArchiveState.HandOver handOver = header.handOver();
          if (handOver == null) {
            if (needsHandOver) {
              throw HandOverOutcome.cancelled();
            }
            return completedFuture(new RestoreSource(header, point, null));
          }
          var own = new ArchiveFolder(context.environment().loop(), folder);
          var outcome =
              new HandOverOutcome(own, requireNonNull(header.clusterId()), handOver.number());
          int first = handOver.voidTries() + 1;
          return own.requireAnyHistory()
              .thenCompose(_ -> outcome.firstOpen(first))
              .thenApply(open -> {
                if (needsHandOver && open != first) {
                  throw HandOverOutcome.cancelled();
                }
                return new RestoreSource(header, point, outcome.idOf(open));
              });
        });
  }

  /**
   * A leader at cluster version 6 may cancel a hand-over without a file, and only its later rounds
   * show that. The restore takes the next round that shows a complete hand-over.
   */
  CompletableFuture<RestoreSource> confirmHandOver(String folder, RestoreSource found) {
    return confirmHandOver(folder, found, HandOverOutcome.unconfirmed());
  }

  private CompletableFuture<RestoreSource> confirmHandOver(
      String folder, RestoreSource found, TallowException ifSilent) {
    return found.header().recordsCancellations()
        ? completedFuture(found)
        : awaitLaterRound(folder, requireNonNull(found.point()), MOST_LOOKS, ifSilent);
  }

  /**
   * Fails if the history's last round no longer shows this hand-over. At cluster version 6 the next
   * round must show it too, since the one that {@link #confirmHandOver} took may have been under
   * way at a cancellation.
   */
  CompletableFuture<Done> confirmAgain(
      String folder, String history, long handOver, boolean oldSiteStopped) {
    Function<RestoreSource, RestoreSource> requireSame =
        found -> {
          ArchiveState.HandOver shown = found.header().handOver();
          if (shown == null || shown.number() != handOver) {
            throw HandOverOutcome.cancelled();
          }
          return found;
        };
    return source(folder, new Archived.Wish(history, null, 0))
        .thenApply(requireSame)
        .thenCompose(last ->
            oldSiteStopped
                ? completedFuture(last)
                : confirmHandOver(folder, last, HandOverOutcome.notYetConfirmed()))
        .thenApply(requireSame)
        .thenApply(_ -> Done.DONE);
  }

  private CompletableFuture<RestoreSource> awaitLaterRound(
      String folder, Archived.Point first, int looksLeft, TallowException ifSilent) {
    if (looksLeft == 0) {
      throw ifSilent;
    }
    Supplier<CompletableFuture<RestoreSource>> lookAgain =
        () -> {
          var pause = new CompletableFuture<Done>();
          context.environment().loop().schedule(BETWEEN_LOOKS, () -> pause.complete(Done.DONE));
          return pause.thenCompose(_ -> awaitLaterRound(folder, first, looksLeft - 1, ifSilent));
        };
    return find(folder, new Archived.Wish(first.history(), null, 0))
        .thenCompose(latest ->
            latest.round() <= first.round()
                ? lookAgain.get()
                : source(folder, latest, true)
                    .thenCompose(found ->
                        requireNonNull(found.header().handOver()).phase()
                                == ArchiveState.Phase.COMPLETE
                            ? completedFuture(found)
                            : lookAgain.get()));
  }

  CompletableFuture<Archived.Point> find(String folder, Archived.Wish wish) {
    String own = ChangeArchive.in(context, folder).map(ArchiveState::history).orElse(null);
    return ask(folder, new ArchivistRequest.FindPoint(folder, wish, own));
  }

  private CompletableFuture<BackupIndex.Header> header(String folder, Archived.Point point) {
    return ask(folder, new ArchivistRequest.ReadArchivedHeader(folder, point))
        .thenCompose(bytes ->
            context
                .environment()
                .loop()
                .offload(() -> Codec.decode(bytes, BackupIndex.Header.class)));
  }

  CompletableFuture<List<BackupIndex.TableCopy>> tables(
      String folder, Archived.Point point, int first, int end) {
    return ask(folder, new ArchivistRequest.ReadArchivedTables(folder, point, first, end))
        .thenCompose(bytes ->
            context
                .environment()
                .loop()
                .offload(() -> List.of(Codec.decode(bytes, BackupIndex.TableCopy[].class))));
  }

  private <R> CompletableFuture<R> ask(String folder, ArchivistRequest<R> request) {
    if (!Feature.ARCHIVE.isOn(context.state().version())) {
      throw TallowException.needsLaterVersion("an archive");
    }
    return context
        .environment()
        .network()
        .call(helpers().getFirst().address(), request, LIMIT)
        .exceptionally(failure -> {
          throw TallowException.unwrap(failure) instanceof CallFailure call
              ? unanswered(folder, call)
              : TallowException.of(failure);
        });
  }
}

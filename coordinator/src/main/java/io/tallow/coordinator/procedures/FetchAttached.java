package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveRequest.Unfetched;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/**
 * Holds an archive's claim until no attached region has a remote object (S29). The owners fetch by
 * themselves, so the leader only asks how far they are.
 *
 * <p>The proof comes from the committed manifests, since a dropped table has no owner. No manifest
 * has more remote objects than the one it follows, so one look at all of them is enough.
 */
public sealed interface FetchAttached extends Task {
  String TYPE = "attach";
  Duration PERIOD = Duration.ofSeconds(2);
  int MANIFESTS_A_REQUEST = 16;

  Attachment attachment();

  static Submission<Task> of(Attachment attachment) {
    return Submission.system(TYPE, attachment.folder(), List.of(), new Fetch(attachment));
  }

  /** Whether an unfinished procedure of this cluster relies on the claim. */
  static boolean holds(Context context, String claim) {
    return context.unfinished().stream()
        .anyMatch(each ->
            (each.step() instanceof Fetch(Attachment held) && held.claim().equals(claim))
                || (each.step() instanceof Restore.Filling step
                    && claim.equals(step.job().claim())));
  }

  /** A copy of the cluster (S17) and its original must not give up each other's claim. */
  static Task apartFromOriginal(Context context, Task step) {
    return step instanceof Fetch(Attachment held)
        ? new Fetch(
            new Attachment(
                held.folder(),
                ArchiveFolder.newClaimOfReader(context.random()),
                held.databaseIds()))
        : step;
  }

  @Since(6)
  record Fetch(Attachment attachment) implements FetchAttached, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return regions(context).isEmpty()
          ? context.next(new Unclaim(attachment))
          : ask(context, "the owners' reports");
    }

    private List<Region> regions(Context context) {
      Set<Long> ids = Set.copyOf(attachment.databaseIds());
      return context.regions().all().stream()
          .filter(region -> ids.contains(region.databaseId()))
          .toList();
    }

    /** It writes its claim each time, in case an operator has forgotten it. */
    private Outcome<Task, Change> ask(Context context, String progress) {
      var request = new ArchiveRequest.ReportUnfetched(attachment.databaseIds());
      return context.call(
          progress,
          io ->
              io.loop()
                  .sleep(PERIOD)
                  .thenCompose(_ ->
                      new ArchiveFolder(io.loop(), attachment.folder())
                          .claimToRead(attachment.claim()))
                  .handle((_, failure) ->
                      failure == null
                          ? Unfetched.NONE
                          : new Unfetched(0, TallowException.of(failure).getMessage()))
                  .thenCompose(own ->
                      sum(Parallel.map(
                              io.loop(),
                              workers(context),
                              lease -> context.folders().copy(lease, request).apply(io)))
                          .thenApply(owners -> owners.plus(own))),
          left -> left.bytes() > 0 ? ask(context, describe(left)) : verify(context, true));
    }

    private static String describe(Unfetched left) {
      return "%d MB to be fetched%s"
          .formatted(
              Math.ceilDiv(left.bytes(), 1_000_000),
              left.error() == null ? "" : "; " + left.error());
    }

    /** Dropped tables go first, since they may keep it waiting for a day. */
    private Outcome<Task, Change> verify(Context context, boolean onlyDropped) {
      List<Long> workers = workers(context);
      if (workers.isEmpty()) {
        return context.waitForNodes("a storage node");
      }
      List<List<ArchiveRequest.Manifest>> requests =
          regions(context).stream()
              .filter(region -> !onlyDropped || region.lease() == Tenure.NO_OWNER)
              .filter(region -> region.contents().manifest() != null && !region.isRefused())
              .map(region ->
                  new ArchiveRequest.Manifest(
                      region.id(),
                      region.range(),
                      context.state().placement(region),
                      requireNonNull(region.contents().manifest())))
              .gather(Gatherers.windowFixed(MANIFESTS_A_REQUEST))
              .toList();
      return context.call(
          "a check that nothing is left to fetch",
          io ->
              sum(
                  Parallel.map(
                      io.loop(),
                      requests,
                      some -> {
                        long worker = workers.get(io.loop().random().nextInt(workers.size()));
                        return context
                            .folders()
                            .copy(worker, new ArchiveRequest.ReadUnfetched(some))
                            .apply(io);
                      })),
          left -> {
            if (left.bytes() > 0) {
              return ask(
                  context,
                  onlyDropped
                      ? "dropped tables that were not fetched to be purged or brought back"
                      : describe(left));
            }
            return onlyDropped ? verify(context, false) : context.next(new Unclaim(attachment));
          });
    }

    private static List<Long> workers(Context context) {
      return context.state().leases().all().stream().filter(Lease::isLive).map(Lease::id).toList();
    }

    private static CompletableFuture<Unfetched> sum(CompletableFuture<List<Unfetched>> parts) {
      return parts.thenApply(all -> all.stream().reduce(Unfetched.NONE, Unfetched::plus));
    }
  }

  /** A claim that cannot be removed shows in the status of the cluster that archives there. */
  @Since(6)
  record Unclaim(Attachment attachment) implements FetchAttached, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return new ChangeArchive.Unclaim(attachment.folder(), attachment.claim()).run(context);
    }
  }
}

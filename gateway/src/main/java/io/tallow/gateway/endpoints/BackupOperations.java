package io.tallow.gateway.endpoints;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.version.Feature;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Archived;
import io.tallow.wire.Operation;
import io.tallow.wire.Reports;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the requests about backups, restores and the archive. */
record BackupOperations(Router router) {
  /** Long enough for a store that does not answer to be named as the cause. */
  private static final Duration FOLDER_LIMIT = Duration.ofSeconds(25);

  private static final Duration LONGEST_KEEP = Duration.ofDays(36_500);

  Operation backup(HttpCall call) {
    refuseEmpty(call, "db", "incremental", "keep");
    boolean incremental = flag(call, "incremental");
    int keep = count(call, "keep");
    if (keep > 0 && !incremental) {
      throw invalid("keep is for incremental backups");
    }
    return new Operation.Backup(databaseOrAll(call), call.required("folder"), incremental, keep);
  }

  CompletableFuture<Operation> restore(HttpCall call) {
    refuseEmpty(
        call,
        "db",
        "from",
        "number",
        "at",
        "before",
        "history",
        "ttl",
        "attach",
        "old_site_stopped");
    String database = databaseOrAll(call);
    String folder = call.required("folder");
    int number = count(call, "number");
    Operation.Restore.Ttl ttl = ttlOf(call);
    Archived.Wish wish = wishOf(call);
    boolean attach = flag(call, "attach");

    if (wish != null && number != 0) {
      throw invalid(
          "number is for backups, and at, before, history and old_site_stopped are for an archive");
    }
    if (database != null) {
      var restore =
          new Operation.Restore(
              database, folder, ttl, number, call.parameter("from"), wish, attach);
      return wish == null && !attach ? completedFuture(restore) : onArchives(restore);
    }
    if (wish != null) {
      return restoreAll(folder, wish, ttl, attach);
    }
    return list(folder)
        .thenCompose(all ->
            number == 0 && !requireNonNullElse(all.histories(), List.of()).isEmpty()
                ? restoreAll(folder, Archived.Wish.LATEST, ttl, attach)
                : completedFuture(
                    all.backups().reversed().stream()
                        .filter(backup -> number == 0 || backup.number() == number)
                        .findFirst()
                        .<Operation>map(backup ->
                            new Operation.RestoreAll(
                                backup.databases(), folder, backup.number(), ttl, null, attach))
                        .orElseThrow(() -> invalid("there is no such backup in " + folder))));
  }

  /** Each try looks up the folder's latest moment, so a key is bound to the request for it. */
  String keyTextOfRestore(HttpCall call, Operation restore) {
    Archived.Wish wish = wishOf(call);
    return restore instanceof Operation.RestoreAll all
            && count(call, "number") == 0
            && (wish == null || wish.isLatest())
        ? "All"
            + new Operation.Restore("", all.folder(), all.ttl(), 0, null, wish, all.attach())
                .keyText()
        : restore.keyText();
  }

  private CompletableFuture<Operation> restoreAll(
      String folder, Archived.Wish wish, Operation.Restore.@Nullable Ttl ttl, boolean attach) {
    return requireArchives()
        .thenCompose(_ -> router.ask(new AdminRequest.FindCheckpoint(folder, wish), FOLDER_LIMIT))
        .thenApply(found -> Operation.RestoreAll.of(found, wish, folder, ttl, attach));
  }

  CompletableFuture<Reports.Backups> list(String folder) {
    return router.ask(new AdminRequest.ListBackups(folder), FOLDER_LIMIT);
  }

  CompletableFuture<Operation> startArchive(HttpCall call) {
    refuseEmpty(call, "keep");
    if (call.parameter("keep") == null) {
      return onArchives(new Operation.StartArchive(call.required("folder")));
    }
    long seconds = call.number("keep");
    if (seconds > LONGEST_KEEP.toSeconds()) {
      throw invalid("an archive can be kept for " + LONGEST_KEEP.toDays() + " days at most");
    }
    return onArchives(
        new Operation.StartArchive(call.required("folder"), TimeUnit.SECONDS.toMillis(seconds)));
  }

  CompletableFuture<Operation> stopArchive() {
    return onArchives(new Operation.StopArchive());
  }

  CompletableFuture<Operation> handOver(HttpCall call) {
    refuseEmpty(call, "cancel");
    boolean force = flag(call, "force");
    boolean newSiteStopped = flag(call, "new_site_stopped");
    if (!flag(call, "cancel")) {
      if (force || newSiteStopped) {
        throw invalid((force ? "force" : "new_site_stopped") + " is for a cancellation");
      }
      return onArchives(new Operation.HandOver());
    }
    return router
        .ask(new AdminRequest.ListNodes(true), Router.PATIENCE)
        .thenApply(nodes ->
            Optional.ofNullable(nodes.archive())
                .map(Reports.Archive::handOver)
                .map(ArchiveState.HandOver::number))
        .thenCompose(number ->
            onArchives(new Operation.CancelHandOver(number.orElse(0L), force, newSiteStopped)));
  }

  CompletableFuture<Operation> forgetHistory(HttpCall call) {
    return onArchives(
        new Operation.ForgetHistory(call.required("folder"), call.required("history")));
  }

  private Archived.@Nullable Wish wishOf(HttpCall call) {
    String history = call.parameter("history");
    String at = call.parameter("at");
    long before = call.number("before", 0);
    if (call.parameter("before") != null && (before < 1 || at != null)) {
      throw invalid(
          at != null ? "give either at or before" : "before must be the id of a procedure");
    }
    boolean oldSiteStopped = flag(call, "old_site_stopped");
    if (history == null && at == null && before == 0 && !oldSiteStopped) {
      return null;
    }
    var wish =
        Archived.Wish.of(
            history,
            at == null ? null : TimeUnit.NANOSECONDS.toMillis(Timestamps.parse(at, ZoneOffset.UTC)),
            before);
    return oldSiteStopped ? wish.withOldSiteStopped() : wish;
  }

  private CompletableFuture<Operation> onArchives(Operation operation) {
    return requireArchives().thenApply(_ -> operation);
  }

  /** A leader of an earlier release would pass over what it does not know. */
  private CompletableFuture<?> requireArchives() {
    return router.require(Feature.ARCHIVE, "an archive");
  }

  private static void refuseEmpty(HttpCall call, String... names) {
    List.of(names).forEach(call::refuseIfEmpty);
  }

  private static TallowException invalid(String message) {
    return new TallowException(ErrorCode.INVALID_VALUE, message);
  }

  /** A forgotten parameter must not mean all databases. */
  private static @Nullable String databaseOrAll(HttpCall call) {
    if (!flag(call, "all")) {
      return call.required("db");
    }
    if (call.parameter("db") != null || call.parameter("from") != null) {
      throw new TallowException(ErrorCode.INVALID_VALUE, "all leaves no database to name");
    }
    return null;
  }

  private static boolean flag(HttpCall call, String name) {
    return switch (requireNonNullElse(call.parameter(name), "false")) {
      case "true" -> true;
      case "false" -> false;
      default ->
          throw new TallowException(ErrorCode.INVALID_VALUE, name + " must be true or false");
    };
  }

  /** Gives 0 if it is absent. */
  private static int count(HttpCall call, String name) {
    long value = call.number(name, 0);
    if (call.parameter(name) != null && (value < 1 || value > Integer.MAX_VALUE)) {
      throw new TallowException(ErrorCode.INVALID_VALUE, name + " must be at least 1");
    }
    return (int) value;
  }

  private static Operation.Restore.@Nullable Ttl ttlOf(HttpCall call) {
    return switch (call.parameter("ttl")) {
      case null -> null;
      case "none" -> Operation.Restore.Ttl.NONE;
      case "keep" -> Operation.Restore.Ttl.KEEP;
      default -> throw new TallowException(ErrorCode.INVALID_VALUE, "ttl must be none or keep");
    };
  }
}

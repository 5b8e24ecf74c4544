package io.tallow.gateway.routing;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Correction;
import io.tallow.wire.Address;
import io.tallow.wire.Author;
import io.tallow.wire.Codec;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.Corrected;
import io.tallow.wire.CorrectionOrder;
import io.tallow.wire.GatewayRequest;
import io.tallow.wire.fair.Job;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Takes deletes and updates to the leader, and tells it whether their clients still wait (S20). */
public final class Corrections {
  /** It is held in the coordinators' log and memory, and sent to each region. */
  private static final int MOST_BYTES = 8 << 20;

  private static final int MOST_KEY_RANGES = 1024;

  /** The leader waits a second for an answer. */
  private static final Duration LONGEST_SILENCE = Duration.ofMillis(500);

  private final Router router;
  private final Map<Long, Run> awaited = new HashMap<>();
  private final Map<Long, Job> awaitedBlocks = new HashMap<>();

  /**
   * Who asks, and in which database.
   *
   * @param databaseId the only database that the client may reach, or 0
   * @param key the client's idempotency key
   */
  public record Client(
      Job job, String database, long databaseId, @Nullable String key, @Nullable Author author) {}

  Corrections(Router router) {
    this.router = router;
  }

  /** Gives the rows that an earlier try under the client's key has changed, if one took effect. */
  public CompletableFuture<OptionalLong> earlier(Client client) {
    return new Run(client, null)
        .start(null)
        .thenApply(
            reply -> reply.finished() ? OptionalLong.of(reply.rows()) : OptionalLong.empty());
  }

  /** A correction as it is sent, and the keys that it may change. */
  public record Encoded(
      byte @Nullable [] correction,
      List<KeyRange> keys,
      boolean isWrite,
      @Nullable Long passesOverFrom) {}

  /** A long list of rows takes a while, so call it off the loop. */
  public static Encoded encode(TableSchema table, @Nullable Correction correction) {
    byte[] encoded = correction == null ? null : Codec.encode(correction);
    if (encoded != null && encoded.length > MOST_BYTES) {
      throw new TallowException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement's rows and values take more than "
              + (MOST_BYTES >> 20)
              + " MB; change fewer at a time");
    }
    List<KeyRange> keys =
        correction == null ? List.of(KeyRange.ALL) : correction.keysIn(table, KeyRange.ALL);
    // They only choose the regions, so neighbours can be joined.
    return new Encoded(
        encoded,
        keys.stream()
            .gather(Gatherers.windowFixed(1 + keys.size() / MOST_KEY_RANGES))
            .map(some -> new KeyRange(some.getFirst().first(), some.getLast().last()))
            .toList(),
        correction instanceof Correction.Listed listed && listed.isWrite(),
        correction == null ? null : correction.passesOverFrom(table));
  }

  /** See {@link CorrectionOrder}. The reply is a finished one. */
  public CompletableFuture<Corrected> run(
      Client client,
      TableSchema table,
      Encoded encoded,
      long countedRows,
      @Nullable LastCheck check) {
    Run run = new Run(client, check);
    var sender = new CorrectionOrder.Sender(router.self().address(), run.statement);
    return run.start(
        new CorrectionOrder(
            client.database(),
            table.name(),
            table.id(),
            table.version(),
            encoded.keys(),
            encoded.correction(),
            countedRows,
            sender,
            encoded.isWrite(),
            encoded.passesOverFrom()));
  }

  /** Has a block commit only while its job waits, so that its rows undo no later write (S19). */
  public CompletableFuture<?> whileAwaited(
      Job job, SchemaChange.Block block, Function<SchemaChange, CompletableFuture<?>> send) {
    long statement = router.loop().random().nextLong();
    Address self = router.self().address();
    CompletableFuture<?> sent =
        send.apply(block.from(new SchemaChange.Block.Sender(self.host(), self.port(), statement)));
    awaitedBlocks.put(statement, job);
    return sent.whenComplete((_, _) -> awaitedBlocks.remove(statement));
  }

  /** A client's hang-up may be unread until the next poll. */
  CompletableFuture<GatewayRequest.Awaited> answer(GatewayRequest.IsAwaited question) {
    return CompletableFuture.supplyAsync(() -> question, router.loop()::afterPoll)
        .thenCompose(_ -> {
          Run run = awaited.get(question.statement());
          return run == null || run.check == null || !question.toCommit()
              ? CompletableFuture.completedFuture(answerNow(question))
              : answerAfter(question.isRepeat() ? run.check.latest() : run.check.start(), question);
        });
  }

  private CompletableFuture<GatewayRequest.Awaited> answerAfter(
      CompletableFuture<?> check, GatewayRequest.IsAwaited question) {
    return CompletableFuture.anyOf(check, router.loop().sleep(LONGEST_SILENCE))
        .handleAsync(
            (_, _) ->
                check.isDone() && !check.isCompletedExceptionally()
                    ? answerNow(question)
                    : new GatewayRequest.Awaited(false, !check.isDone()),
            router.loop()::afterPoll);
  }

  private GatewayRequest.Awaited answerNow(GatewayRequest.IsAwaited question) {
    Job ofBlock = awaitedBlocks.get(question.statement());
    if (ofBlock != null) {
      return new GatewayRequest.Awaited(!ofBlock.isStopped(), false);
    }
    Run run = awaited.get(question.statement());
    if (run == null || run.client.job().isStopped()) {
      return new GatewayRequest.Awaited(false, false);
    }
    run.mayTakeEffect |= question.toCommit();
    return new GatewayRequest.Awaited(true, false);
  }

  private final class Run {
    final long statement = router.loop().random().nextLong();
    final Client client;
    final String key;
    final @Nullable LastCheck check;
    final CompletableFuture<Corrected> outcome = new CompletableFuture<>();
    boolean mayTakeEffect;

    Run(Client client, @Nullable LastCheck check) {
      this.check = check;
      this.client = client;
      key = client.key() == null ? router.randomKey() : client.key();
    }

    CompletableFuture<Corrected> start(@Nullable CorrectionOrder order) {

      awaited.put(statement, this);
      client
          .job()
          .failOnStop(outcome.copy())
          .whenComplete((_, stop) -> {
            // Past its commit, the next reply will most likely say that it is done.
            if (stop != null && !mayTakeEffect) {
              fail(stop);
            }
          });
      ask(order, order != null);
      return check == null ? outcome : check.explain(outcome);
    }

    private void ask(@Nullable CorrectionOrder order, boolean mustExist) {
      router
          .ask(
              new CoordinatorRequest.CorrectRows(
                  client.database(),
                  client.databaseId(),
                  key,
                  order,
                  client.author(),
                  client.key() != null),
              Router.PATIENCE)
          .whenComplete((reply, failure) -> {
            if (failure != null) {
              fail(failure);
            } else if (reply.finished() || (!reply.wasKnown() && !mustExist)) {
              awaited.remove(statement);
              // The procedure was this try's own exactly if it asked this try for leave to commit.
              outcome.complete(new Corrected(!mayTakeEffect, reply.finished(), reply.rows()));
            } else if (!reply.wasKnown() && order == null) {
              fail(
                  new TallowException(
                      ErrorCode.SERIALIZATION_FAILURE, "the statement was rolled back"));
            } else if (client.job().isStopped()) {
              fail(requireNonNull(client.job().reason()));
            } else {
              ask(null, mustExist);
            }
          });
    }

    private void fail(Throwable failure) {
      boolean wasAwaited = awaited.remove(statement) != null;
      TallowException error = TallowException.of(failure);
      if (wasAwaited && mayTakeEffect && error.code() == ErrorCode.SERIALIZATION_FAILURE) {
        // A delayed copy of the order may have begun another procedure since. None can from now on.
        ask(null, true);
        return;
      }
      outcome.completeExceptionally(
          mayTakeEffect && error.code() != ErrorCode.SERIALIZATION_FAILURE
              ? new TallowException(
                  ErrorCode.UNAVAILABLE,
                  "the statement may still take effect, and system.procedures shows whether it has: "
                      + error.getMessage())
              : error.withoutEffect());
    }
  }
}

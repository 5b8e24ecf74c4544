package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.routing.Corrections;
import io.tallow.gateway.routing.LastCheck;
import io.tallow.gateway.routing.Router;
import io.tallow.model.TableSchema;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.RowChanges;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.wire.Author;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One statement's deletes and updates.
 *
 * @param databaseId the only database that the client may reach, or 0
 */
record ClusterRowChanges(Router router, RunningStatement statement, long databaseId, Author author)
    implements RowChanges {

  @Override
  public CompletableFuture<OptionalLong> earlier(String database, String idempotencyKey) {
    return statement.counted(
        inTurn(
            statement.undecidedIfCancelled(
                router
                    .corrections()
                    .earlier(
                        new Corrections.Client(
                            statement.job(), database, databaseId, idempotencyKey, author)))));
  }

  @Override
  public CompletableFuture<RowChanges.Count> correct(
      TableSchema table,
      Correction correction,
      long earlierRows,
      @Nullable String idempotencyKey,
      @Nullable Supplier<CompletableFuture<?>> lastCheck) {
    LastCheck check =
        lastCheck == null
            ? null
            : new LastCheck(() -> inTurn(completedFuture(lastCheck)).thenCompose(Supplier::get));
    return run(table, correction, earlierRows, idempotencyKey, check);
  }

  @Override
  public void setReadsToChange(boolean reads) {
    statement.setReadsToChange(reads);
  }

  @Override
  public void expectSeveralScans() {
    statement.readPoints().beginReading(true);
  }

  @Override
  public boolean hasNeededPages() {
    return statement.readPoints().hasNeededPages();
  }

  @Override
  public CompletableFuture<Optional<RowChanges.Snapshot>> snapshot(
      @Nullable TableSchema corrected, List<TableSchema> read) {
    return TableSnapshot.take(router, statement, corrected, read);
  }

  @Override
  public CompletableFuture<RowChanges.Count> empty(
      TableSchema table, long rows, @Nullable String idempotencyKey) {
    return run(table, null, rows, idempotencyKey, null);
  }

  private CompletableFuture<RowChanges.Count> run(
      TableSchema table,
      @Nullable Correction correction,
      long rows,
      @Nullable String key,
      @Nullable LastCheck check) {
    return correction instanceof Correction.Listed
        ? statement
            .compute(() -> Corrections.encode(table, correction))
            .thenCompose(encoded -> send(table, encoded, rows, key, check))
        : send(table, Corrections.encode(table, correction), rows, key, check);
  }

  private CompletableFuture<RowChanges.Count> send(
      TableSchema table,
      Corrections.Encoded correction,
      long rows,
      @Nullable String key,
      @Nullable LastCheck check) {
    String database = router.mirror().current().databaseNames().get(table.databaseId());
    if (database == null) {
      throw new StaleSchemaException();
    }
    statement.keepCancellable();
    var client =
        new Corrections.Client(
            statement.changing(Latencies.Kind.SCHEMA_CHANGE), database, databaseId, key, author);
    return inTurn(router.corrections().run(client, table, correction, rows, check))
        .thenApply(reply -> new RowChanges.Count(reply.rows(), reply.wasKnown()));
  }

  /** A statement that was stopped too late must still report what became of it. */
  private <T> CompletableFuture<T> inTurn(CompletableFuture<T> outcome) {
    return outcome
        .handle((_, _) -> {
          statement.noteWork();
          return statement.resume(outcome).handle((_, _) -> outcome);
        })
        .thenCompose(resumed -> resumed)
        .thenCompose(ended -> ended);
  }
}

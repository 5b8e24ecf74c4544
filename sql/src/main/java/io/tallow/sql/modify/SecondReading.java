package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Backend;
import io.tallow.sql.catalog.Replanning;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an UPDATE or a DELETE from changing a row because of what a subquery or a join read before
 * that row was written (S20).
 *
 * <p>A <em>reading</em> is one run of the statement's query. The statement changes all rows that
 * one reading chose, and never just some. Once they are staged, its last check requires that the
 * table has had no write since that reading began, or that another reading chooses them too.
 * Otherwise it starts again, so the price is that it may time out.
 *
 * <p>A list is first repeated until its rows are known to be older than its values. Those values
 * need not then stay the same, so that an UPDATE can assign the sums of a table that keeps growing.
 */
final class SecondReading {
  /** After that the rows are listed, since the fields of a rule's staged rows are unknown. */
  private static final int MOST_FAILED_CHECKS = 2;

  /** See {@link #comparesOnlyValues}. */
  private static final int MOST_COMPARISONS = 8;

  private int checks;
  private int comparedLists;
  private boolean isTooLargeToList;

  /** Says whether the table has surely not been written to since a reading began. */
  private interface Watch {
    Watch NONE = () -> completedFuture(false);

    CompletableFuture<Boolean> isUnwritten();
  }

  CompletableFuture<Effect> effectOf(Updates first) {
    if (!first.readsOtherRows()) {
      return first.effect();
    }
    return checks == 0
        ? effectOf(first, Watch.NONE)
        : watch(first).thenCompose(watch -> again(first, next -> effectOf(next, watch)));
  }

  private CompletableFuture<Effect> effectOf(Updates first, Watch watch) {
    return firstEffect(first)
        .thenCompose(effect ->
            effect.correction() instanceof Correction.ByRule rule
                ? completedFuture(
                    checked(
                        effect,
                        watch,
                        () -> again(first, later -> new StagedRule(rule, later).isConfirmed())))
                : confirmed(null, new Listing(first, effect), watch));
  }

  /** A watch only saves readings, so one whose owners do not all answer is no error. */
  private static CompletableFuture<Watch> watch(Updates reading) {
    Backend backend = reading.context().session().backend();
    // An owner that has been replaced would still give its old count.
    Supplier<CompletableFuture<List<Long>>> counts =
        () ->
            backend.refreshCatalog().thenCompose(_ -> backend.writeCounts(reading.bound().table()));
    return counts
        .get()
        .handle((before, failure) ->
            failure != null
                ? Watch.NONE
                : () -> counts.get().handle((now, _) -> before.equals(now)));
  }

  private CompletableFuture<Effect> firstEffect(Updates first) {
    if (checks < MOST_FAILED_CHECKS || isTooLargeToList) {
      return first.effect();
    }
    return first
        .listed()
        .exceptionallyCompose(failure -> {
          isTooLargeToList =
              !Replanning.isStale(failure)
                  && TallowException.of(failure).code() == ErrorCode.LIMIT_EXCEEDED;
          return isTooLargeToList ? first.effect() : CompletableFuture.failedFuture(failure);
        });
  }

  private static <T> CompletableFuture<T> again(
      Updates first, Function<Updates, CompletableFuture<T>> read) {
    return Replanning.run(
        first.context().session(),
        tables -> {
          Updates second =
              Updates.bind(first.context().again(), first.limits(), tables, first.update());
          return () -> {
            if (second.bound().table().id() != first.bound().table().id()) {
              throw overtaken();
            }
            return read.apply(second);
          };
        });
  }

  private static TallowException overtaken() {
    return new TallowException(
            ErrorCode.SERIALIZATION_FAILURE,
            "rows that the statement had read changed while it ran")
        .withoutEffect();
  }

  private Effect checked(
      Effect effect, Watch watch, Supplier<CompletableFuture<Boolean>> isStillChosen) {
    return effect.checkedBy(() -> {
      checks++;
      return watch
          .isUnwritten()
          .thenCompose(isUnwritten -> isUnwritten ? completedFuture(true) : isStillChosen.get())
          .thenAccept(passes -> {
            if (!passes) {
              throw overtaken();
            }
          });
    });
  }

  private CompletableFuture<Effect> confirmed(
      @Nullable Listing earlier, Listing found, Watch watch) {
    if (found.isEmpty()) {
      return completedFuture(found.effect());
    }
    return watch
        .isUnwritten()
        .thenCompose(isUnwritten ->
            isUnwritten ? completedFuture(checkedList(found, watch)) : listAgain(earlier, found));
  }

  private CompletableFuture<Effect> listAgain(@Nullable Listing earlier, Listing found) {
    comparedLists++;
    return watch(found.reading())
        .thenCompose(watch ->
            listingAfter(found)
                .thenCompose(next -> {
                  Listing agreed = agreed(found, next);
                  if (agreed != null) {
                    return completedFuture(checkedList(agreed, watch));
                  }
                  return earlier != null
                          && comparesOnlyValues(found)
                          && found.all(row -> earlier.has(row, found) || next.repeats(row))
                      ? completedFuture(found.effect())
                      : confirmed(/* earlier= */ found, /* found= */ next, watch);
                }));
  }

  /**
   * An UPDATE of each series' latest row would never pass a last check beside a collector. So an
   * UPDATE that reads its own table finally goes without: each row must only have had its present
   * values before the reading that chose it, or be chosen by the next reading too.
   */
  private boolean comparesOnlyValues(Listing found) {
    return comparedLists > MOST_COMPARISONS && found.updatesWhatItReads();
  }

  private Effect checkedList(Listing found, Watch watch) {
    return comparesOnlyValues(found)
        ? found.effect()
        : checked(found.effect(), watch, () -> listingAfter(found).thenApply(found::isPartOf));
  }

  private static CompletableFuture<Listing> listingAfter(Listing found) {
    Effect before = found.effect();
    return again(
        found.reading(),
        next ->
            next.listed()
                .thenApply(effect -> {
                  if (!effect.table().uniqueIndexes().equals(before.table().uniqueIndexes())) {
                    throw overtaken();
                  }
                  return new Listing(next, effect.followedBy(before.afterwards()));
                }));
  }

  /** The rows that were found, with the values of the next listing. Null if that lacks one. */
  private static @Nullable Listing agreed(Listing found, Listing next) {
    if (!found.isPartOf(next)) {
      return null;
    }
    if (next.isPartOf(found)) {
      return next;
    }
    // Rows that were chosen before a block must not get values from after it,
    // and the edits that move rows to other keys cannot be parted.
    return versionsOf(found.reading()).equals(versionsOf(next.reading()))
            && !next.reading().changesKey()
        ? next.limitedTo(found)
        : null;
  }

  private static Set<List<Long>> versionsOf(Updates reading) {
    return reading.tables().named().stream()
        .map(table -> List.of(table.id(), table.version()))
        .collect(Collectors.toSet());
  }
}

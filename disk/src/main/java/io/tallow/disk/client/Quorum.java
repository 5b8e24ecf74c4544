package io.tallow.disk.client;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Majorities of a few replicas. */
final class Quorum {
  private Quorum() {}

  /** The fewest that ever make a quorum: two, except where a cluster keeps only one. */
  static int of(int replicas) {
    return replicas == 1 ? 1 : 2;
  }

  /** Succeeds as soon as enough of the calls have, and fails as soon as it no longer can. */
  static CompletableFuture<Done> await(
      List<CompletableFuture<Done>> calls, int needed, String what) {
    CompletableFuture<Done> result = new CompletableFuture<>();

    List<Done> successes = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (CompletableFuture<Done> call : calls) {
      call.whenComplete((_, failure) -> {
        if (failure == null) {
          successes.add(Done.DONE);
        } else {
          failures.add(TallowException.unwrap(failure).getMessage() + "");
        }
        if (successes.size() >= needed) {
          result.complete(Done.DONE);
        } else if (calls.size() - failures.size() < needed) {
          result.completeExceptionally(
              new TallowException(
                  ErrorCode.UNAVAILABLE, "too few disk nodes could " + what + ": " + failures));
        }
      });
    }
    return result;
  }
}

package io.tallow.sql.modify;

import io.tallow.model.ColumnRole;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.run.ClashSearch;
import io.tallow.sql.run.KeyHash;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The keys that a load with ON CONFLICT DO UPDATE has met. It may meet each only once. */
public final class UpsertedKeys {
  private final KeyHash key;
  private final ClashSearch search;
  private long rows;

  public UpsertedKeys(Backend backend, Targets targets) {
    key =
        new KeyHash(
            IntStream.range(0, targets.columns().size())
                .filter(position -> targets.columns().get(position).role() != ColumnRole.FIELD),
            _ -> 1);
    search = new ClashSearch(backend, Targets::repeatedKey);
  }

  public CompletableFuture<?> add(Page page, Reservation memory) {
    long before = search.bytes();
    for (int row = 0; row < page.size(); row++) {
      search.add(key, page, row, rows++);
    }
    memory.charge(search.bytes() - before);
    return search.makeRoom();
  }

  public CompletableFuture<?> requireDistinct() {
    return search.finish();
  }
}

package io.tallow.engine.object;

import io.tallow.model.ObjectName;
import io.tallow.model.ObjectPart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads some pages of one object, and those that lie close together in one call. */
final class PageReads {
  private record Wanted(ObjectPart part, CompletableFuture<byte[]> bytes) {}

  private final RegionObjects folder;
  private List<Wanted> gathered = new ArrayList<>();

  PageReads(RegionObjects folder) {
    this.folder = folder;
  }

  /** Takes the pages in ascending order. The last ones wait for {@link #send}. */
  CompletableFuture<byte[]> add(ObjectPart part) {
    var bytes = new CompletableFuture<byte[]>();
    byte[] held = folder.held(part);
    if (held != null) {
      bytes.complete(held);
    } else {
      if (!gathered.isEmpty() && !part.joins(gathered.getFirst().part, gathered.getLast().part)) {
        send();
      }
      gathered.add(new Wanted(part, bytes));
    }
    return bytes.thenApply(
        frame -> Frames.checked(frame, part.name(), folder, ObjectBuilder.VERSION_WITH_SUMMARIES));
  }

  void send() {
    if (gathered.isEmpty()) {
      return;
    }
    List<Wanted> pages = gathered;
    gathered = new ArrayList<>();
    ObjectName name = pages.getFirst().part.name();
    int start = pages.getFirst().part.offset();
    CompletableFuture.completedFuture(name)
        .thenCompose(_ -> folder.read(name, start, pages.getLast().part.end() - start))
        .thenAccept(all -> {
          for (Wanted page : pages) {
            page.bytes.complete(
                pages.size() == 1
                    ? all
                    : Arrays.copyOfRange(all, page.part.offset() - start, page.part.end() - start));
          }
        })
        .exceptionally(failure -> {
          pages.forEach(page -> page.bytes.completeExceptionally(failure));
          return null;
        });
  }
}

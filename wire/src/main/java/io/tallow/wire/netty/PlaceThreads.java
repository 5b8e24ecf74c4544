package io.tallow.wire.netty;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Executor;

/**
 * Shares threads between places outside the node, such as backups' folders. A place can hang, and
 * then keeps the threads that it has. So only a few threads give places more than one each, and
 * many more are kept for their first. It is thread-safe.
 */
final class PlaceThreads {
  static final int MOST_FOR_A_PLACE = 16;
  static final int MOST_BEYOND_FIRST = 96;
  static final int MOST_PLACES = 512;

  private static final class Place {
    final String name;
    final Deque<Runnable> waiting = new ArrayDeque<>();
    int running;

    Place(String name) {
      this.name = name;
    }
  }

  private final Executor threads;

  /** Those with a task that runs or waits. */
  private final Map<String, Place> places = new HashMap<>();

  /** In the order of their turns. */
  private final SequencedSet<Place> withWaitingTasks = new LinkedHashSet<>();

  private int runningPlaces;
  private int runningTasks;

  /** Takes an executor that never makes a task wait. */
  PlaceThreads(Executor threads) {
    this.threads = threads;
  }

  synchronized void execute(String name, Runnable task) {
    Place place = places.computeIfAbsent(name, Place::new);
    place.waiting.add(task);
    withWaitingTasks.add(place);
    if (mayStart(place)) {
      start(place);
    }
  }

  private boolean mayStart(Place place) {
    return place.running == 0
        ? runningPlaces < MOST_PLACES
        : place.running < MOST_FOR_A_PLACE && runningTasks - runningPlaces < MOST_BEYOND_FIRST;
  }

  private void start(Place place) {
    Runnable task = place.waiting.remove();
    withWaitingTasks.remove(place);
    if (!place.waiting.isEmpty()) {
      withWaitingTasks.add(place);
    }
    runningPlaces += place.running++ == 0 ? 1 : 0;
    runningTasks++;
    threads.execute(() -> {
      try {
        task.run();
      } finally {
        ended(place);
      }
    });
  }

  private synchronized void ended(Place place) {
    runningPlaces -= --place.running == 0 ? 1 : 0;
    runningTasks--;
    if (place.running == 0 && place.waiting.isEmpty()) {
      places.remove(place.name);
    }
    for (Place next : List.copyOf(withWaitingTasks)) {
      if (mayStart(next)) {
        start(next);
      }
    }
  }
}

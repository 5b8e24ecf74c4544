package io.tallow.coordinator.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Values in the order of their ids. They are kept in short sorted arrays, since a tree would take
 * four times the memory, and a cache miss for each value that is listed.
 */
final class IdMap<V> {
  private static final int LONGEST_RUN = 256;

  private static final class Run<V> {
    long[] ids;
    final List<V> values;

    Run(long[] ids, List<V> values) {
      this.ids = ids;
      this.values = new ArrayList<>(values);
    }

    int search(long id) {
      int size = values.size();
      // Ids mostly come in rising order.
      return id > ids[size - 1] ? -size - 1 : Arrays.binarySearch(ids, 0, size, id);
    }

    void insert(int at, long id, V value) {
      int size = values.size();
      if (size == ids.length) {
        ids = Arrays.copyOf(ids, size + 1 + size / 2);
      }
      System.arraycopy(ids, at, ids, at + 1, size - at);
      ids[at] = id;
      values.add(at, value);
    }

    void remove(int at) {
      values.remove(at);
      System.arraycopy(ids, at + 1, ids, at, values.size() - at);
    }

    Run<V> takeUpperHalf() {
      List<V> upper = values.subList(values.size() / 2, values.size());
      var run = new Run<>(Arrays.copyOfRange(ids, values.size() / 2, values.size()), upper);
      upper.clear();
      return run;
    }
  }

  /** None is empty. */
  private final List<Run<V>> runs = new ArrayList<>(1);

  private int size;

  void put(long id, V value) {
    if (runs.isEmpty()) {
      runs.add(new Run<>(new long[] {id}, List.of(value)));
      size++;
      return;
    }
    int number = runOf(id);
    Run<V> run = runs.get(number);
    int at = run.search(id);
    if (at >= 0) {
      run.values.set(at, value);
      return;
    }
    run.insert(-at - 1, id, value);
    size++;
    if (run.values.size() > LONGEST_RUN) {
      runs.add(number + 1, run.takeUpperHalf());
    }
  }

  void remove(long id) {
    int number = runOf(id);
    int at = runs.isEmpty() ? -1 : runs.get(number).search(id);
    if (at >= 0) {
      runs.get(number).remove(at);
      size--;
      if (runs.get(number).values.isEmpty()) {
        runs.remove(number);
      }
    }
  }

  int size() {
    return size;
  }

  /** A copy, so that the caller may change the state as it iterates. */
  <T> List<T> list(Function<V, T> view) {
    List<T> all = new ArrayList<>(size);
    for (Run<V> run : runs) {
      for (V value : run.values) {
        all.add(view.apply(value));
      }
    }
    return Collections.unmodifiableList(all);
  }

  long[] ids() {
    return runs.stream()
        .flatMapToLong(run -> Arrays.stream(run.ids, 0, run.values.size()))
        .toArray();
  }

  Stream<V> stream() {
    return runs.stream().flatMap(run -> run.values.stream());
  }

  /** The last run that begins at or before the id, or else the first. */
  private int runOf(long id) {
    int high = runs.size() - 1;
    int low = high > 0 && runs.get(high).ids[0] <= id ? high : 0;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (runs.get(middle).ids[0] <= id) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}

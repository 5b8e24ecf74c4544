package io.tallow.bench.load;

import io.tallow.client.Programs;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cores that servers may use, and the words that keep a command on them. */
public record Cores(int count, List<String> prefix) {
  public static Cores all() {
    return new Cores(Runtime.getRuntime().availableProcessors(), List.of());
  }

  /** Takes a list such as {@code 0-3,8}. */
  public static Cores parse(String list) throws IOException {
    List<String> prefix = List.of("taskset", "-c", list);
    String counted = Programs.run(Stream.concat(prefix.stream(), Stream.of("nproc")).toList());
    return new Cores(Integer.parseInt(counted.strip()), prefix);
  }

  /** Divides a list such as {@code 0-3,8-11} into equal parts, in its order. */
  public static List<Cores> divide(String list, int parts) {
    if (!list.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
      throw new IllegalArgumentException("give the cores as a list such as 0-3,8-11");
    }
    List<String> all =
        Stream.of(list.split(",", -1))
            .map(range -> range.split("-", -1))
            .flatMapToInt(ends ->
                IntStream.rangeClosed(
                    Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
            .distinct()
            .mapToObj(Integer::toString)
            .toList();
    if (all.isEmpty() || all.size() % parts != 0) {
      throw new IllegalArgumentException(
          "%d cores cannot be divided equally among %d hosts".formatted(all.size(), parts));
    }
    int each = all.size() / parts;
    return IntStream.range(0, parts)
        .mapToObj(part -> String.join(",", all.subList(part * each, (part + 1) * each)))
        .map(own -> new Cores(each, List.of("taskset", "-c", own)))
        .toList();
  }
}

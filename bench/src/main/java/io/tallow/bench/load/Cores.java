package io.tallow.bench.load;

import io.tallow.client.Programs;
import java.io.IOException;
import java.util.List;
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
}

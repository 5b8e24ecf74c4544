package io.tallow.bench.fleet;

import io.tallow.bench.load.Clock;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Writes when each request was due and when it was answered, for bin/where-time-goes. */
final class Trace {
  private static final PrintWriter OUT = open();

  private Trace() {}

  static void add(String kind, long due, long answered) {
    OUT.println(kind + "," + due + "," + answered);
  }

  static <T> Future<T> of(String kind, Future<T> reply) {
    long start = Clock.now();
    Thread.startVirtualThread(() -> {
      try {
        reply.get();
        add(kind, start, Clock.now());
      } catch (InterruptedException | ExecutionException failure) {
        add("failed " + kind, start, Clock.now());
      }
    });
    return reply;
  }

  private static PrintWriter open() {
    try {
      var out = new PrintWriter(System.getenv().getOrDefault("TRACE", "/dev/null"), "UTF-8");
      Runtime.getRuntime().addShutdownHook(new Thread(out::flush));
      return out;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

package io.tallow.bench.tsbs;

import java.util.List;
import java.util.function.Consumer;

/**
 * One query in two dialects, and how to work out its answer from the generator.
 *
 * @param keys the columns that tell rows apart
 * @param values the columns of numbers
 */
public record Query(
    String tallow,
    String questDb,
    List<String> keys,
    List<String> values,
    Consumer<Answer> answering) {
  public Answer expected() {
    var answer = new Answer();
    answering.accept(answer);
    return answer;
  }
}

package io.tallow.bench.data;

/** Line protocol in numbered requests, each of which can be rendered on its own. */
public interface Feed {
  /** How many requests it takes until every series has one more row. */
  int requestsPerTick();

  long samplesPerTick();

  void render(LineBuffer lines, int request);
}

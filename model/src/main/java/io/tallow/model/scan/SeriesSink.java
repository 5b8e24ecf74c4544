package io.tallow.model.scan;

/** Takes one series' samples for a list of aggregates, a stretch of rows at a time. */
public interface SeriesSink {
  /** Starts a stretch of at least one row, whose times are ascending. */
  void startRows(Samples rows);

  /** Adds the inputs of one aggregate, whose times are among those of the started rows. */
  void addInputs(int aggregate, Samples inputs);
}

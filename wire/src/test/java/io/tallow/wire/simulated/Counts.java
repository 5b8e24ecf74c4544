package io.tallow.wire.simulated;

/**
 * What a machine's processes have done so far.
 *
 * @param calls requests sent to other nodes, each of which has a reply and a time-out
 * @param timers those set besides the calls' time-outs
 * @param handOvers tasks given to workers and to blocking threads
 */
public record Counts(long calls, long timers, long handOvers) {
  public static final Counts NONE = new Counts(0, 0, 0);

  public Counts plus(Counts more) {
    return new Counts(calls + more.calls, timers + more.timers, handOvers + more.handOvers);
  }

  public Counts minus(Counts fewer) {
    return new Counts(calls - fewer.calls, timers - fewer.timers, handOvers - fewer.handOvers);
  }
}

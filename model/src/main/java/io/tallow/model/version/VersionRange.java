package io.tallow.model.version;

/** The cluster versions that a build can run at. Both ends are included. */
public record VersionRange(int oldest, int newest) {
  public static final VersionRange OF_THIS_BUILD = new VersionRange(5, 7);

  public boolean contains(int version) {
    return oldest <= version && version <= newest;
  }

  public boolean overlaps(VersionRange other) {
    return oldest <= other.newest && other.oldest <= newest;
  }

  @Override
  public String toString() {
    return oldest == newest ? "version " + newest : "versions " + oldest + " to " + newest;
  }
}

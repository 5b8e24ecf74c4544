package io.tallow.model.version;

/** The versions of a region's manifest, which its first byte gives. */
public final class ManifestVersions {
  public static final int VERSION_WITH_DIGEST = 2;
  public static final int VERSION_WITH_MINUTES = 3;
  public static final int VERSION_WITH_SECTIONS = 4;

  private ManifestVersions() {}

  /** The lowest cluster version at which every node can read a manifest. */
  public static int clusterVersionFor(byte[] manifest) {
    return switch (manifest[0]) {
      case 1, VERSION_WITH_DIGEST -> VersionRange.OF_THIS_BUILD.oldest();
      case VERSION_WITH_MINUTES -> 3;
      case VERSION_WITH_SECTIONS -> 5;
      default -> VersionRange.OF_THIS_BUILD.newest() + 1;
    };
  }
}

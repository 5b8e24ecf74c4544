package io.tallow.wire;

import io.tallow.model.version.VersionRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The version that a cluster runs at, and what its nodes speak. */
public record VersionReport(int version, List<Node> nodes) {
  /** {@code versions} is null until the node's present life has said. */
  public record Node(String name, @Nullable VersionRange versions) {
    public boolean speaks(int version) {
      return versions != null && versions.contains(version);
    }
  }
}

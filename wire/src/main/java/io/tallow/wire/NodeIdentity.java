package io.tallow.wire;

import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/**
 * One life of a node's process.
 *
 * @param host the failure domain; copies are spread over hosts
 * @param bootId random at each start, so that restarts can be told apart (S12)
 * @param rack a wider failure domain. Older nodes drop it, so equality leaves it out.
 */
public record NodeIdentity(
    String name,
    Role role,
    String host,
    Address address,
    long bootId,
    @Since(value = 3, hint = true) @Nullable String rack) {

  public NodeIdentity(String name, Role role, String host, Address address, long bootId) {
    this(name, role, host, address, bootId, null);
  }

  public NodeIdentity inRack(@Nullable String label) {
    return new NodeIdentity(name, role, host, address, bootId, label);
  }

  /** For a node whose address another has taken. Nothing can listen on port 0. */
  public NodeIdentity withoutPort() {
    return new NodeIdentity(name, role, host, new Address(address.host(), 0), bootId, rack);
  }

  public NodeIdentity withBootId(long id) {
    return new NodeIdentity(name, role, host, address, id, rack);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof NodeIdentity other
        && bootId == other.bootId
        && name.equals(other.name)
        && role == other.role
        && host.equals(other.host)
        && address.equals(other.address);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + Long.hashCode(bootId);
  }
}

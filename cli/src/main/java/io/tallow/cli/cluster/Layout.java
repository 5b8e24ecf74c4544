package io.tallow.cli.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tallow.cli.server.NodeKind;
import io.tallow.cli.server.SharedOptions;
import io.tallow.wire.Address;
import java.util.List;

/**
 * The contents of {@code cluster.json}: the nodes of one folder, and what they have in common.
 *
 * @param memoryMegabytes what all of the nodes may use together
 * @param options the flags of {@link SharedOptions}
 */
@JsonPropertyOrder({"http", "postgres", "nodes"})
record Layout(
    List<Member> nodes,
    String address,
    String listen,
    List<Address> coordinators,
    long memoryMegabytes,
    List<String> options) {

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  List<String> http() {
    String scheme = shared().clientsUseTls() ? "https://" : "http://";
    return withRole(NodeKind.GATEWAY).stream()
        .map(node -> scheme + address + ":" + node.port())
        .toList();
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  List<String> postgres() {
    return withRole(NodeKind.GATEWAY).stream()
        .map(node -> address + ":" + (node.port() + 1))
        .toList();
  }

  SharedOptions shared() {
    return SharedOptions.parse(options);
  }

  List<Member> withRole(NodeKind kind) {
    return nodes.stream().filter(node -> node.kind() == kind).toList();
  }

  Member node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "there is no node "
                    + name
                    + "; there are "
                    + String.join(", ", nodes.stream().map(Member::name).toList())));
  }

  Layout withNodes(List<Member> changed) {
    return new Layout(changed, address, listen, coordinators, memoryMegabytes, options);
  }
}

package io.tallow.client;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The contents of a cluster folder's {@code cluster.json}. */
public record ClusterFile(List<URI> http, List<String> postgres, List<Node> nodes) {
  public static final String NAME = "cluster.json";

  public record Node(String name, String role, String host, long pid, String dir) {}

  public static ClusterFile read(Path folder) throws IOException {
    return Json.MAPPER.readValue(Files.readAllBytes(folder.resolve(NAME)), ClusterFile.class);
  }

  public Node node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node " + name));
  }

  public List<Node> withRole(String role) {
    return nodes.stream().filter(node -> node.role().equals(role)).toList();
  }

  public List<Node> onHost(String host) {
    return nodes.stream().filter(node -> node.host().equals(host)).toList();
  }
}

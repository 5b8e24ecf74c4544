package io.tallow.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.tallow.cli.server.NodeKind;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The images of warm JVMs from which a folder's nodes start, with their code already compiled. The
 * separate tool {@code warmstart} saves and restores them, and falls back to an ordinary start.
 *
 * <p>They are off until an operator makes some, because they need C and share their addresses. They
 * cut the time of a blackout to about a third, so make them where that matters more. See
 * journal/starting-from-images.md.
 */
record Images(ClusterFolder cluster, Layout layout, Release release) {
  static final String OPTION = "--images";

  /** Voters go without, since a fault that they shared would stop the whole cluster. */
  private static final List<NodeKind> KINDS =
      List.of(NodeKind.STORAGE, NodeKind.DISK, NodeKind.GATEWAY);

  private static final String PROGRAM = "target/warmstart";

  static Path folderOf(ClusterFolder cluster) {
    return cluster.path().resolve("images");
  }

  /** Adds the tool to a command, which the node's ordinary command line must then follow. */
  void useIfKept(ProcessBuilder builder, Member node, List<String> jvm) {
    Path note = note(cluster, node);
    if (!KINDS.contains(node.kind()) || !Files.isDirectory(folderOf(cluster))) {
      note.toFile().delete();
    } else if (!Files.isExecutable(folderOf(cluster))) {
      noteOrdinaryStart(node, "no permission for " + folderOf(cluster));
    } else if (!Files.isExecutable(tool())) {
      noteOrdinaryStart(node, "there is no " + tool());
    } else {
      asForImages(builder)
          .command()
          .addAll(
              List.of(
                  tool().toString(), "run", image(node.kind(), jvm).toString(), note.toString()));
    }
  }

  /** The tool words its notes alike. */
  private void noteOrdinaryStart(Member node, String reason) {
    String line = "started without an image: " + reason + "\n";
    try {
      Files.writeString(note(cluster, node), line);
      Files.writeString(cluster.log(node), line, CREATE, APPEND);
    } catch (IOException _) {
      // A node must start on a full disk too.
    }
  }

  /** Gives a line for each way in which running nodes have started, if the folder has images. */
  static List<String> describeStarts(ClusterFolder cluster, Layout layout) {
    Map<String, List<String>> nodes = new LinkedHashMap<>();
    for (Member node : layout.nodes()) {
      if (KINDS.contains(node.kind()) && node.running()) {
        String how = "";
        try {
          how = new String(Files.readAllBytes(note(cluster, node)), UTF_8).strip();
        } catch (IOException _) {
          if (Files.isDirectory(folderOf(cluster))) {
            how = "started before there were images";
          }
        }
        if (!how.isEmpty()) {
          nodes.computeIfAbsent(how, _ -> new ArrayList<>()).add(node.name());
        }
      }
    }
    return nodes.entrySet().stream()
        .map(entry -> "Images: " + abridge(entry.getValue()) + " " + entry.getKey())
        .toList();
  }

  private static String abridge(List<String> names) {
    return names.size() <= 5
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, 3)) + " and " + (names.size() - 3) + " more";
  }

  /** Links the folder's images to a place that several clusters may share, and fills that. */
  void keepIn(Path shared) throws IOException {
    requireTool(release);
    Path link = folderOf(cluster);
    Path target = Files.createDirectories(shared).toRealPath();
    if (!Files.exists(link) || !Files.isSameFile(link, target)) {
      if (Files.isSymbolicLink(link)) {
        Files.delete(link);
      }
      Files.createSymbolicLink(link, target);
    }
    make(false);
  }

  /** Replaces the images, and deletes those of other options unless other clusters may use them. */
  void makeAgain() throws IOException {
    requireTool(release);
    List<Path> used = make(true);
    if (!Files.isSymbolicLink(folderOf(cluster))) {
      try (var files = Files.newDirectoryStream(folderOf(cluster), "*.{image,draft}")) {
        for (Path file : files) {
          if (!used.contains(file)) {
            Files.delete(file);
          }
        }
      }
    }
  }

  /** Returns the images that the nodes may use. */
  private List<Path> make(boolean again) throws IOException {
    // An image names its start-up cache, so a cache that came later would make it useless.
    boolean forZgc = NodeLauncher.mostUseZgc(layout);
    StartCache cache = HostCache.choose(cluster, release, forZgc);
    if (!cache.isCurrent()) {
      StartCache.installedWith(release, forZgc).buildIfPossible();
      cache = HostCache.choose(cluster, release, forZgc);
      Files.createDirectories(cache.folder());
      cache.buildIfPossible();
    }
    boolean isNew = !Files.isDirectory(folderOf(cluster));
    Files.createDirectories(folderOf(cluster));
    List<Path> used = new ArrayList<>();
    for (Map<NodeKind, List<String>> jvms : List.of(ownJvms(), supervisorsJvms())) {
      Map<NodeKind, ProcessBuilder> savers = new EnumMap<>(NodeKind.class);
      for (var entry : jvms.entrySet()) {
        NodeKind kind = entry.getKey();
        List<String> jvm = entry.getValue();
        if (!layout.withRole(kind).isEmpty() && !used.contains(image(kind, jvm))) {
          used.add(image(kind, jvm));
          if (again || !succeeds(command("check", kind, jvm))) {
            savers.put(kind, command("save", kind, jvm));
          }
        }
      }
      if (!savers.isEmpty()) {
        train(savers, isNew);
      }
    }
    return used;
  }

  private void train(Map<NodeKind, ProcessBuilder> savers, boolean isNew) throws IOException {
    System.err.println("Training images of warm JVMs, which takes a minute or more...");
    try {
      ImageTraining.run(release, savers, usesTls());
    } catch (IOException failure) {
      if (isNew) {
        folderOf(cluster).toFile().delete();
      }
      throw failure;
    }
  }

  private Map<NodeKind, List<String>> ownJvms() {
    Map<NodeKind, List<String>> jvms = new EnumMap<>(NodeKind.class);
    KINDS.forEach(kind -> jvms.put(kind, jvm(kind)));
    return jvms;
  }

  /** A supervisor of another release starts the nodes until its service restarts. */
  private Map<NodeKind, List<String>> supervisorsJvms() throws IOException {
    var supervisor = new Supervisor(cluster);
    if (!supervisor.runs()) {
      return Map.of();
    }
    Optional<Release> other = supervisor.release();
    try {
      if (other.isPresent()) {
        return OtherLauncher.jvms(other.get(), cluster, release, KINDS);
      }
    } catch (ReflectiveOperationException _) {
      // It is older than images.
    }
    System.err.println(
        "If `tallow host` runs another release, restart its service before it can use the images.");
    return Map.of();
  }

  /** Makes those that are missing for {@code tallow server}, with this process's variables. */
  static void makeForServers(Path folder) throws IOException {
    Release own = Release.own();
    requireTool(own);
    Files.createDirectories(folder);
    Map<NodeKind, ProcessBuilder> savers = new EnumMap<>(NodeKind.class);
    for (NodeKind kind : KINDS) {
      Path image = folder.resolve(kind + ".image");
      ProcessBuilder check = throughLauncher("check", image);
      check.command().addAll(Trainee.ARGUMENTS);
      if (!succeeds(check)) {
        savers.put(kind, throughLauncher("save", image));
      }
    }
    if (!savers.isEmpty()) {
      ImageTraining.run(own, savers, false);
    }
  }

  private static ProcessBuilder throughLauncher(String verb, Path image) {
    var builder = new ProcessBuilder(Release.own().launcher().toString());
    builder.environment().put("TALLOW_WARMSTART", verb + "\n" + image);
    return builder;
  }

  private static boolean succeeds(ProcessBuilder check) throws IOException {
    return check.redirectError(Redirect.DISCARD).start().onExit().join().exitValue() == 0;
  }

  private ProcessBuilder command(String verb, NodeKind kind, List<String> jvm) {
    var builder = new ProcessBuilder(tool().toString(), verb, image(kind, jvm).toString());
    builder.command().addAll(jvm);
    NodeLauncher.limitArenas(builder);
    return asForImages(builder);
  }

  /** Other releases call it: see {@link OtherLauncher}. */
  List<String> jvm(NodeKind kind) {
    return NodeLauncher.jvm(layout, kind, release, cluster);
  }

  /** An image keeps its locale and working folder, and a service's differ from an operator's. */
  private ProcessBuilder asForImages(ProcessBuilder builder) {
    builder.environment().keySet().removeAll(List.of("LANG", "LC_CTYPE", "TZ"));
    builder.environment().put("LC_ALL", "C.UTF-8");
    return builder.directory(folderOf(cluster).toFile());
  }

  private Path image(NodeKind kind, List<String> jvm) {
    int key = Objects.hash(jvm, usesTls());
    return folderOf(cluster).resolve(kind + "-" + HexFormat.of().toHexDigits(key) + ".image");
  }

  private boolean usesTls() {
    return layout.options().stream().anyMatch(option -> option.startsWith("--credentials"));
  }

  private static Path note(ClusterFolder cluster, Member node) {
    return cluster.log(node).resolveSibling(node.name() + ".start");
  }

  private static Path ofTool(Release release, String file) {
    return release.launcher().resolve("../../warmstart").resolve(file).normalize();
  }

  private Path tool() {
    return ofTool(release, PROGRAM);
  }

  private static void requireTool(Release release) throws IOException {
    if (!Files.isExecutable(ofTool(release, PROGRAM))) {
      throw new IOException(
          "images need the tool warmstart; compile it with " + ofTool(release, "build"));
    }
  }
}

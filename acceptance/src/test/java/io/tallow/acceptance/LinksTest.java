package io.tallow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The repository's Markdown leads only to files and headings that exist. */
class LinksTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final Pattern CODE_BLOCK = Pattern.compile("(?sm)^ *```.*?^ *```");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  /** A link with a colon has a scheme, and leaves the repository. */
  private static final Pattern RELATIVE_LINK = Pattern.compile("\\]\\(([^):\\s]+)\\)");

  @Test
  void everyRelativeLinkHasItsTarget() throws IOException {
    List<Path> pages = new ArrayList<>(pagesIn(ROOT, 1));
    pages.addAll(pagesIn(ROOT.resolve("docs"), Integer.MAX_VALUE));
    pages.addAll(pagesIn(ROOT.resolve("journal"), Integer.MAX_VALUE));
    List<String> broken = new ArrayList<>();
    for (Path page : pages) {
      for (String link : find(RELATIVE_LINK, page)) {
        if (!resolves(page, link)) {
          broken.add(ROOT.relativize(page) + ": " + link);
        }
      }
    }

    assertThat(broken).isEmpty();
  }

  @Test
  void theManualsIndexListsEveryPage() throws IOException {
    Path docs = ROOT.resolve("docs");
    Path index = docs.resolve("README.md");
    List<Path> pages = pagesIn(docs, Integer.MAX_VALUE);

    assertThat(find(RELATIVE_LINK, index).stream().map(docs::resolve))
        .containsAll(pages.stream().filter(page -> !page.equals(index)).toList());
  }

  private static boolean resolves(Path page, String link) throws IOException {
    String[] parts = link.split("#", -1);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
    if (!Files.exists(target)) {
      return false;
    }
    return parts.length == 1
        || find(HEADING, target).stream().map(LinksTest::anchorOf).anyMatch(parts[1]::equals);
  }

  /** As GitHub derives it. */
  private static String anchorOf(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}_ -]", "").replace(' ', '-');
  }

  private static List<String> find(Pattern pattern, Path page) throws IOException {
    String prose = CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    return pattern.matcher(prose).results().map(match -> match.group(1)).toList();
  }

  private static List<Path> pagesIn(Path folder, int depth) throws IOException {
    try (Stream<Path> files = Files.walk(folder, depth)) {
      return files.filter(file -> file.toString().endsWith(".md")).toList();
    }
  }
}

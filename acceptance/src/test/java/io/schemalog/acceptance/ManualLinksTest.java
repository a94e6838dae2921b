package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the relative links of the README, the changelog and the pages under docs/. */
final class ManualLinksTest {
  private static final Path HOME = Path.of(System.getProperty("schemalog.home"));
  private static final Pattern LINK = Pattern.compile("]\\(([^:#)\\s]*)(?:#([^)\\s]+))?\\)");

  @Test
  void everyLinkHasATarget() throws IOException {
    List<Path> pages = new ArrayList<>(listPages());
    pages.addAll(List.of(HOME.resolve("README.md"), HOME.resolve("CHANGELOG.md")));
    for (Path page : pages) {
      assertThat(findBrokenLinks(page)).as(page.toString()).isEmpty();
    }
  }

  @Test
  void readmeLinksEveryPage() throws IOException {
    assertThat(Files.readString(HOME.resolve("README.md")))
        .contains(listPages().stream().map(page -> "(" + HOME.relativize(page) + ")").toList());
  }

  @Test
  void missingFileAndMissingHeadingAreFound(@TempDir Path directory) throws IOException {
    Path page =
        Files.writeString(
            directory.resolve("page.md"),
            "## A `SET`, in files\n[a](#a-set-in-files) [b](page.md#other) [c](other.md)");
    assertThat(findBrokenLinks(page)).containsExactly("](page.md#other)", "](other.md)");
  }

  private static List<Path> listPages() throws IOException {
    try (Stream<Path> files = Files.list(HOME.resolve("docs"))) {
      return files.filter(file -> file.toString().endsWith(".md")).toList();
    }
  }

  private static List<String> findBrokenLinks(Path page) throws IOException {
    List<String> broken = new ArrayList<>();
    for (MatchResult link : LINK.matcher(Files.readString(page)).results().toList()) {
      Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
      if (!Files.exists(target)
          || (link.group(2) != null && !readAnchors(target).contains(link.group(2)))) {
        broken.add(link.group());
      }
    }
    return broken;
  }

  /** Returns the anchors that GitHub gives the headings of {@code page}. */
  private static List<String> readAnchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(line -> line.replaceAll("[^\\w -]", "").strip().replace(' ', '-'))
        .map(anchor -> anchor.toLowerCase(Locale.ROOT))
        .toList();
  }
}

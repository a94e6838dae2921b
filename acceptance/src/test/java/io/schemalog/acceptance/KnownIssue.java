package io.schemalog.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

/**
 * A script that shows an open bug, with its YAML file, which docs/benchmarking.md describes.
 *
 * @param issue the README's line
 * @param failure occurs in the script's output if it fails for the stated reason
 */
record KnownIssue(Path script, String issue, Pattern failure, boolean isRacy) {
  /** The tool that a script needs if its source, or that of a module it imports, has the key. */
  private static final Map<String, ExternalTool> TOOLS =
      Map.of(
          "pymysql",
          ExternalTool.PYMYSQL,
          "\"mysqld\"",
          ExternalTool.MYSQL_SERVER,
          "\"php\"",
          ExternalTool.PHP,
          "\"perl\"",
          ExternalTool.DBD_MARIADB,
          "\"cc\"",
          ExternalTool.C_COMPILER,
          "faketime",
          ExternalTool.FAKETIME,
          "LEGACY_SCHEMALOG",
          ExternalTool.RELEASE_0_1_0,
          "OLD_SCHEMALOG",
          ExternalTool.RELEASE_0_3_0,
          "PREVIOUS_SCHEMALOG",
          ExternalTool.RELEASE_0_4_0);

  private static final Pattern IMPORT = Pattern.compile("(?m)^(?:from|import) (\\w+)");

  static List<KnownIssue> readAll(Path directory) throws IOException {
    List<KnownIssue> issues = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".yaml")).sorted().toList()) {
        var fields =
            (Map<?, ?>)
                new Load(LoadSettings.builder().build()).loadFromString(Files.readString(file));
        issues.add(
            new KnownIssue(
                Path.of(file.toString().replaceFirst("yaml$", "py")),
                (String) fields.get("issue"),
                Pattern.compile((String) fields.get("failure")),
                Objects.equals(fields.get("racy"), true)));
      }
    }
    return issues;
  }

  /** Skips or fails the calling test unless the script's tools are installed. */
  void requireTools() throws IOException {
    requireTools(script);
  }

  private static void requireTools(Path module) throws IOException {
    String source = Files.exists(module) ? Files.readString(module) : "";
    TOOLS.keySet().stream().filter(source::contains).map(TOOLS::get).forEach(ExternalTool::require);
    for (MatchResult imported : IMPORT.matcher(source).results().toList()) {
      requireTools(module.resolveSibling(imported.group(1) + ".py"));
    }
  }

  @Override
  public String toString() {
    return script.getParent().getFileName() + "/" + script.getFileName();
  }
}

package io.schemalog.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The part of a log file that one process writes, from {@code startOffset}. */
record NodeLog(Path file, long startOffset) {
  private static final int MAX_READ_BYTES = 64 << 10;
  private static final Pattern LOG_LINE =
      Pattern.compile("\\d\\S* (?:\\[.*?] )?(TRACE|DEBUG|INFO|WARN|ERROR) \\S+ - (.*)");
  private static final Pattern EXCEPTION_PREFIX = Pattern.compile("^(?:[\\w.$]+Exception: )+");

  /** Returns the end of an error message: the process's last error, if it has one, and the file. */
  String describeFailure() {
    String cause = "";
    boolean followsError = true;
    for (String line : readLastLines()) {
      Matcher logged = LOG_LINE.matcher(line);
      if (logged.matches()) {
        followsError = logged.group(1).equals("ERROR");
        cause = followsError ? logged.group(2) : cause;
      } else if (line.startsWith("Terminating due to")
          || (followsError
              && line.matches(
                  "(?!Caused by: |Error: Could not create|Error: A fatal|WARNING: |.* VM warning: )\\S.*"))) {
        // The exception of the preceding line, or a message of the JVM.
        cause = EXCEPTION_PREFIX.matcher(line).replaceFirst("");
      }
    }
    return (cause.isEmpty() ? "" : ": " + cause) + "; see " + file;
  }

  private List<String> readLastLines() {
    try (InputStream input = Files.newInputStream(file)) {
      long offset = Math.max(startOffset, Files.size(file) - MAX_READ_BYTES);
      input.skipNBytes(offset);
      return new String(input.readNBytes(MAX_READ_BYTES), UTF_8)
          .lines()
          .skip(offset > startOffset ? 1 : 0)
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }
}

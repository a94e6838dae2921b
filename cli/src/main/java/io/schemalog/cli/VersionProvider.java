package io.schemalog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import picocli.CommandLine.IVersionProvider;

/** The text of {@code --version}, into which the build writes the project's version. */
final class VersionProvider implements IVersionProvider {
  @Override
  public String[] getVersion() throws IOException {
    try (InputStream input = requireNonNull(getClass().getResourceAsStream("version.txt"))) {
      return new String[] {new String(input.readAllBytes(), UTF_8).strip()};
    }
  }
}

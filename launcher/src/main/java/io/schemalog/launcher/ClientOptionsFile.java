package io.schemalog.launcher;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code client.cnf}, a MySQL option file for the first router. */
final class ClientOptionsFile {
  private static final String FILE_NAME = "client.cnf";
  private static final Pattern PASSWORD =
      Pattern.compile("(?m)(?<=^user=" + ClusterDirectory.APPLICATION_USER + "\npassword=).*");

  private static final Pattern ROUTER = Pattern.compile("(?m)^host=.*\nport=\\d+");

  private ClientOptionsFile() {}

  static void writeOptions(Path directory, ClusterConfig config, String password)
      throws IOException {
    Address router = config.routers().getFirst().address();
    PrivateFiles.write(
        directory.resolve(FILE_NAME),
        """
        [client]
        host=%s
        port=%d
        user=%s
        password=%s
        default-character-set=utf8mb4
        """
            .formatted(
                router.host(),
                router.port(),
                ClusterDirectory.APPLICATION_USER,
                quoteValue(password)));
  }

  /** Applies a changed application secret. A failure must not keep the router from starting. */
  static void updatePassword(Path directory) {
    Path secretFile = ClusterDirectory.getSecretFile(directory, Credential.APPLICATION);
    replaceText(directory, PASSWORD, () -> quoteValue(Files.readString(secretFile).strip()));
  }

  /** Names the first router, since the previous one may have been removed. */
  static void updateRouter(Path directory, ClusterConfig config) {
    Address router = config.routers().getFirst().address();
    replaceText(directory, ROUTER, () -> "host=" + router.host() + "\nport=" + router.port());
  }

  private interface TextSource {
    String readText() throws IOException;
  }

  private static void replaceText(Path directory, Pattern pattern, TextSource replacement) {
    Path file = directory.resolve(FILE_NAME);
    try {
      String options = Files.readString(file);
      String updated =
          pattern.matcher(options).replaceFirst(Matcher.quoteReplacement(replacement.readText()));
      if (!updated.equals(options)) {
        PrivateFiles.write(file, updated);
      }
    } catch (NoSuchFileException _) {
      // A machine need not have the file.
    } catch (IOException e) {
      System.err.println("warning: cannot update " + file + ": " + e);
    }
  }

  private static String quoteValue(String value) {
    return value.matches("[^\\s#'\"\\\\]*")
        ? value
        : '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}

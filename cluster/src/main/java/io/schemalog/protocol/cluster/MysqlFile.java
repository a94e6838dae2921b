package io.schemalog.protocol.cluster;

import static io.schemalog.protocol.cluster.YamlDocument.getText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;

/** Parses the file of the option {@code --mysql}, and the same section of the cluster file. */
public final class MysqlFile {
  /**
   * The file with those that it names.
   *
   * @param authority the PEM certificates that have signed the servers', or null if there are none
   */
  public record Content(
      MysqlSources sources, String password, @Nullable String authority, MysqlSslMode sslMode) {
    @Override
    public String toString() {
      return sources.toString();
    }
  }

  private static final Pattern CERTIFICATE =
      Pattern.compile("(?s)-----BEGIN CERTIFICATE-----.*?(-----END CERTIFICATE-----|\\z)");

  private final YamlDocument document;
  private final Map<String, String> values = new HashMap<>();
  private final List<List<Address>> shards = new ArrayList<>();
  private final Set<Address> addresses = new HashSet<>();

  MysqlFile(YamlDocument document) {
    this.document = document;
  }

  /** Reads {@code file}, relative to which its other files are named. */
  public static Content read(Path file) {
    MysqlFile parser = new MysqlFile(new YamlDocument(file.toString()));
    try {
      return parser.document.parse(Files.readAllBytes(file), root -> parser.parseFile(root, file));
    } catch (IOException e) {
      throw new ClusterConfigException("cannot read " + file + ": " + e, e);
    }
  }

  static String formatSection(MysqlSources sources) {
    StringBuilder text = new StringBuilder("# Written by the option --mysql.\nmysql:\n");
    text.append("  database: " + quote(sources.database()) + "\n");
    text.append("  user: " + quote(sources.user()) + "\n  shards:\n");
    for (List<Address> servers : sources.shards()) {
      text.append(
          servers.stream()
              .map(server -> quote(server.toString()))
              .collect(Collectors.joining(", ", "    - [", "]\n")));
    }
    return text.toString();
  }

  MysqlSources parseSection(Node section) {
    return parseSources(section, List.of("database", "user", "shards"));
  }

  private Content parseFile(Node root, Path file) {
    MysqlSources sources =
        parseSources(
            root, List.of("database", "user", "password_file", "ca_file", "ssl_mode", "shards"));
    // Spaces can be part of a password; an editor's byte order mark and line ending cannot.
    String password =
        readNamedFile(file, "password_file", UTF_8).replaceAll("\\A\uFEFF|[\r\n]+\\z", "");
    return new Content(
        sources,
        password,
        values.containsKey("ca_file") ? readAuthority(file) : null,
        values.containsKey("ssl_mode")
            ? MysqlSslMode.parse(getValue("ssl_mode"))
            : MysqlSslMode.VERIFY_IDENTITY);
  }

  /** Returns only the certificates. The driver takes text that starts otherwise for a file name. */
  private String readAuthority(Path file) {
    String certificates =
        CERTIFICATE
            .matcher(readNamedFile(file, "ca_file", ISO_8859_1))
            .results()
            .map(match -> match.group() + "\n")
            .collect(Collectors.joining());
    String name = "the ca_file " + file.resolveSibling(getValue("ca_file"));
    try {
      if (CertificateFactory.getInstance("X.509")
          .generateCertificates(new ByteArrayInputStream(certificates.getBytes(ISO_8859_1)))
          .isEmpty()) {
        throw new IllegalArgumentException(name + " has no PEM certificate");
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException(
          name + " has an invalid certificate: " + e.getMessage(), e);
    }
    return certificates;
  }

  private MysqlSources parseSources(Node node, List<String> keys) {
    document.forEachEntry(
        node,
        (key, value) -> {
          if (!keys.contains(key)) {
            throw new IllegalArgumentException(
                "unknown key '" + key + "'; expected one of " + keys);
          } else if (key.equals("shards")) {
            document.forEachItem(value, this::parseShard);
          } else if (getText(value).chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException(key + " has a control character");
          } else {
            values.put(key, getText(value));
          }
        });
    if (shards.isEmpty()) {
      throw new IllegalArgumentException("shards is missing or empty");
    }
    return new MysqlSources(getValue("database"), getValue("user"), List.copyOf(shards));
  }

  private void parseShard(Node shard) {
    List<Address> servers = new ArrayList<>();
    document.forEachItem(
        shard,
        server -> {
          Address address = Address.parse(getText(server));
          if (!addresses.add(address)) {
            throw new IllegalArgumentException(address + " appears twice");
          }
          servers.add(address);
        });
    if (servers.size() != MysqlSources.SERVER_COUNT) {
      throw new IllegalArgumentException(
          "shard %d lists %d server(s); expected its primary and exactly two replicas"
              .formatted(shards.size(), servers.size()));
    }
    shards.add(List.copyOf(servers));
  }

  private String getValue(String key) {
    if (values.getOrDefault(key, "").isEmpty()) {
      throw new IllegalArgumentException(key + " is missing");
    }
    return requireNonNull(values.get(key));
  }

  private String readNamedFile(Path file, String key, Charset charset) {
    Path named = file.resolveSibling(getValue(key));
    try {
      return Files.readString(named, charset);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read the " + key + " " + named + ": " + e, e);
    }
  }

  private static String quote(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}

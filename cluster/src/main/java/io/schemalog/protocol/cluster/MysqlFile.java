package io.schemalog.protocol.cluster;

import static io.schemalog.protocol.cluster.YamlDocument.getText;
import static io.schemalog.protocol.cluster.YamlDocument.quote;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.placement.Placement;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;

/** Parses the file of the option {@code --mysql}, and the same section of the cluster file. */
public final class MysqlFile {
  /**
   * The file with those that it names.
   *
   * @param authority the PEM certificates that have signed the servers', or null if there are none
   * @param accountPasswords by the names of {@link MysqlSources#accounts}
   * @param formerPasswords those that routers accept too, during a rotation
   */
  public record Content(
      MysqlSources sources,
      String password,
      @Nullable String authority,
      MysqlSslMode sslMode,
      Map<String, String> accountPasswords,
      Map<String, String> formerPasswords) {
    /** Creates the content of a file without accounts. */
    public Content(
        MysqlSources sources, String password, @Nullable String authority, MysqlSslMode sslMode) {
      this(sources, password, authority, sslMode, Map.of());
    }

    /** Creates the content of a file whose accounts have one password each. */
    public Content(
        MysqlSources sources,
        String password,
        @Nullable String authority,
        MysqlSslMode sslMode,
        Map<String, String> accountPasswords) {
      this(sources, password, authority, sslMode, accountPasswords, Map.of());
    }

    @Override
    public String toString() {
      return sources.toString();
    }
  }

  private static final Pattern CERTIFICATE =
      Pattern.compile("(?s)-----BEGIN CERTIFICATE-----.*?(-----END CERTIFICATE-----|\\z)");

  private static final int MAX_ACCOUNT_NAME_LENGTH = 32;

  private final YamlDocument document;
  private final Map<String, Node> sections = new HashMap<>();
  private final Map<String, String> formerPasswords = new HashMap<>();
  private final Map<String, String> accountPasswords = new LinkedHashMap<>();
  private final Map<String, String> values = new HashMap<>();
  private final List<MysqlSources.Shard> shards = new ArrayList<>();
  private final Map<Address, List<Integer>> shardsByServer = new HashMap<>();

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
    for (MysqlSources.Shard shard : sources.shards()) {
      String servers = formatServers(shard.servers());
      text.append(
          shard.database().equals(sources.database())
              ? "    - " + servers + "\n"
              : "    - {servers: " + servers + ", database: " + quote(shard.database()) + "}\n");
    }
    if (sources.placement().shardCount() < sources.shards().size()) {
      text.append("  routed_shard_count: " + sources.placement().shardCount() + "\n");
    }
    if (!sources.placement().entries().isEmpty()) {
      text.append("  placement:\n");
      for (Placement.Entry entry : sources.placement().entries()) {
        text.append("    - " + PlacementSection.formatEntry(entry) + "\n");
      }
    }
    if (!sources.accounts().isEmpty()) {
      text.append("  accounts:\n");
      sources.accounts().forEach(name -> text.append("    - {name: " + quote(name) + "}\n"));
    }
    if (!sources.ignoredServers().isEmpty()) {
      text.append("  ignored_servers: " + formatServers(sources.ignoredServers()) + "\n");
    }
    text.append(sources.zones().format("  "));
    return text + "  confirmations: " + sources.confirmationCount() + "\n";
  }

  private static String formatServers(List<Address> servers) {
    return servers.stream()
        .map(server -> quote(server.toString()))
        .collect(Collectors.joining(", ", "[", "]"));
  }

  MysqlSources parseSection(Node section) {
    return parseSources(section, List.of("database", "user"), null);
  }

  private Content parseFile(Node root, Path file) {
    MysqlSources sources =
        parseSources(
            root, List.of("database", "user", "password_file", "ca_file", "ssl_mode"), file);
    if (values.containsKey("ssl_mode")
        && MysqlSslMode.parse(getValue("ssl_mode")) != MysqlSslMode.REQUIRED
        && !values.containsKey("ca_file")) {
      throw new IllegalArgumentException("ssl_mode " + getValue("ssl_mode") + " needs a ca_file");
    }
    return new Content(
        sources,
        readPassword(file, getValue("password_file")),
        values.containsKey("ca_file") ? readAuthority(file) : null,
        values.containsKey("ssl_mode")
            ? MysqlSslMode.parse(getValue("ssl_mode"))
            : MysqlSslMode.VERIFY_IDENTITY,
        Map.copyOf(accountPasswords),
        Map.copyOf(formerPasswords));
  }

  /** Spaces can be part of a password; an editor's byte order mark and line ending cannot. */
  private static String readPassword(Path file, String name) {
    return readNamedFile(file, "password_file", name, UTF_8).replaceAll("\\A\uFEFF|[\r\n]+\\z", "");
  }

  /** Returns only the certificates. The driver takes text that starts otherwise for a file name. */
  private String readAuthority(Path file) {
    String certificates =
        CERTIFICATE
            .matcher(readNamedFile(file, "ca_file", getValue("ca_file"), ISO_8859_1))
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

  /** {@code file} is null for the section of a cluster file, which names no other file. */
  private MysqlSources parseSources(Node node, List<String> textKeys, @Nullable Path file) {
    List<String> keys = new ArrayList<>(textKeys);
    keys.addAll(
        List.of("shards", "placement", "accounts", "confirmations", "ignored_servers", "zones"));
    if (file == null) {
      keys.add("routed_shard_count");
    }
    document.forEachEntry(
        node,
        (key, value) -> {
          if (!keys.contains(key)) {
            throw new IllegalArgumentException(
                "unknown key '" + key + "'; expected one of " + keys);
          } else if (key.equals("accounts")) {
            document.forEachItem(value, account -> parseAccount(account, file));
          } else if (!textKeys.contains(key)) {
            sections.put(key, value);
          } else {
            values.put(key, getPlainText(value, key));
          }
        });
    if (sections.containsKey("shards")) {
      String database = getValue("database");
      document.forEachItem(sections.get("shards"), shard -> addShard(parseShard(shard, database)));
    }
    if (shards.isEmpty()) {
      throw new IllegalArgumentException("shards is missing or empty");
    }
    Node placement = sections.get("placement");
    Node routed = sections.get("routed_shard_count");
    int routedCount =
        routed == null
            ? shards.size()
            : YamlDocument.getInteger(routed, "routed_shard_count", 1, shards.size());
    Node confirmations = sections.get("confirmations");
    Node ignored = sections.get("ignored_servers");
    List<Address> ignoredServers = ignored == null ? List.of() : parseServers(ignored);
    for (Address server : ignoredServers) {
      if (shardsByServer.containsKey(server)) {
        throw new IllegalArgumentException(server + " is in both shards and ignored_servers");
      }
    }
    int minReplicaCount =
        shards.stream().mapToInt(shard -> shard.servers().size()).min().orElseThrow() - 1;
    if (minReplicaCount == 1 && confirmations == null) {
      throw new IllegalArgumentException(
          "a shard of two servers cannot both confirm queries and survive the loss of one; set confirmations to 1 or 0");
    }
    return new MysqlSources(
        getValue("database"),
        getValue("user"),
        List.copyOf(shards),
        placement == null
            ? new Placement(List.of(), routedCount)
            : PlacementSection.parse(document, placement, routedCount),
        List.copyOf(accountPasswords.keySet()),
        confirmations == null
            ? MysqlSources.DEFAULT_CONFIRMATION_COUNT
            : YamlDocument.getInteger(confirmations, "confirmations", 0, minReplicaCount),
        ignoredServers,
        sections.containsKey("zones") ? Zones.parse(document, sections.get("zones")) : Zones.NONE);
  }

  private void parseAccount(Node account, @Nullable Path file) {
    List<String> keys = file == null ? List.of("name") : List.of("name", "password_file");
    Map<String, String> fields = new HashMap<>();
    document.forEachEntry(account, (key, value) -> fields.put(key, getText(value)));
    String formerFile = file == null ? null : fields.remove("former_password_file");
    if (!fields.keySet().equals(Set.copyOf(keys))) {
      throw new IllegalArgumentException(
          "an account has exactly the keys "
              + keys
              + (file == null ? "" : ", and may have former_password_file"));
    }
    String name = requireNonNull(fields.get("name"));
    if (name.isEmpty()
        || name.length() > MAX_ACCOUNT_NAME_LENGTH
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "an account's name has 1 to %d characters, and no control character"
              .formatted(MAX_ACCOUNT_NAME_LENGTH));
    }
    String password =
        file == null ? "" : readPassword(file, requireNonNull(fields.get("password_file")));
    if (file != null && password.isEmpty()) {
      throw new IllegalArgumentException("the password_file of account '" + name + "' is empty");
    }
    if (file != null && formerFile != null) {
      String former = readPassword(file, formerFile);
      if (former.isEmpty()) {
        throw new IllegalArgumentException(
            "the former_password_file of account '" + name + "' is empty");
      }
      formerPasswords.put(name, former);
    }
    if (accountPasswords.put(name, password) != null) {
      throw new IllegalArgumentException("the account '" + name + "' appears twice");
    }
  }

  private MysqlSources.Shard parseShard(Node shard, String defaultDatabase) {
    if (!(shard instanceof MappingNode)) {
      return new MysqlSources.Shard(parseServers(shard), defaultDatabase);
    }
    Map<String, Node> fields = new HashMap<>();
    document.forEachEntry(shard, fields::put);
    Node servers = fields.remove("servers");
    Node databaseNode = fields.remove("database");
    if (servers == null || !fields.isEmpty()) {
      throw new IllegalArgumentException(
          "a shard is a list of servers, or has the key 'servers' and optionally 'database'");
    }
    String database =
        databaseNode == null ? defaultDatabase : getPlainText(databaseNode, "database");
    if (database.isEmpty()) {
      throw new IllegalArgumentException("the database of shard " + shards.size() + " is empty");
    } else if (!database.equals(defaultDatabase)
        && !(database + defaultDatabase).matches("[\\w$-]+")) {
      throw new IllegalArgumentException(
          "shard %d has the database '%s' in place of '%s', so both names may only have ASCII letters, digits, '_', '$' and '-'"
              .formatted(shards.size(), database, defaultDatabase));
    }
    return new MysqlSources.Shard(parseServers(servers), database);
  }

  private List<Address> parseServers(Node list) {
    Set<Address> servers = new LinkedHashSet<>();
    document.forEachItem(
        list,
        server -> {
          if (!servers.add(Address.parse(getText(server)))) {
            throw new IllegalArgumentException(getText(server) + " appears twice");
          }
        });
    return List.copyOf(servers);
  }

  private void addShard(MysqlSources.Shard shard) {
    if (shard.servers().size() < 2) {
      throw new IllegalArgumentException(
          "shard %d lists %d server(s); expected its primary and at least one replica"
              .formatted(shards.size(), shard.servers().size()));
    }
    for (Address server : shard.servers()) {
      List<Integer> sharers = shardsByServer.computeIfAbsent(server, _ -> new ArrayList<>());
      for (int other : sharers) {
        // With lower_case_table_names, names that differ in case are one database.
        if (shards.get(other).database().equalsIgnoreCase(shard.database())) {
          throw new IllegalArgumentException(
              "%s appears twice with database '%s', in shards %d and %d; give each {servers: [...], database: NAME}"
                  .formatted(server, shard.database(), other, shards.size()));
        }
        if (!Set.copyOf(shards.get(other).servers()).equals(Set.copyOf(shard.servers()))) {
          throw new IllegalArgumentException(
              "shards %d and %d share %s, so they must list the same servers"
                  .formatted(other, shards.size(), server));
        }
      }
      sharers.add(shards.size());
    }
    shards.add(shard);
  }

  private static String getPlainText(Node value, String key) {
    if (getText(value).chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(key + " has a control character");
    }
    return getText(value);
  }

  private String getValue(String key) {
    if (values.getOrDefault(key, "").isEmpty()) {
      throw new IllegalArgumentException(key + " is missing");
    }
    return requireNonNull(values.get(key));
  }

  private static String readNamedFile(Path file, String key, String name, Charset charset) {
    Path named = file.resolveSibling(name);
    try {
      return Files.readString(named, charset);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read the " + key + " " + named + ": " + e, e);
    }
  }
}

package io.schemalog.protocol.cluster;

import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/**
 * The optional file {@code routes.properties}, which sends one source's traffic for a node or a
 * MySQL server to another address. Fault tests use it to put a relay on each link.
 */
public final class Routes {
  private static final String FILE_NAME = "routes.properties";

  private final Properties addresses = new Properties();
  private volatile String processName = "";

  static Routes read(Path directory) throws IOException {
    Routes routes = new Routes();
    if (Files.exists(directory.resolve(FILE_NAME))) {
      try (Reader reader = Files.newBufferedReader(directory.resolve(FILE_NAME))) {
        routes.addresses.load(reader);
      }
    }
    return routes;
  }

  /** {@code source} is a node's name, or the label of a reader or command. */
  public void add(String source, NodeName target, Address address) {
    addresses.setProperty(createKey(source, target), address.toString());
  }

  /** Like {@link #add}, from the process of node {@code source} to a MySQL server. */
  public void addMysql(String source, Address server, Address address) {
    addresses.setProperty(createKey(source, server), address.toString());
  }

  /** Names the source of this process's connections to MySQL. */
  public void setProcessName(NodeName node) {
    processName = node.toString();
  }

  /** Returns the address at which this process reaches the MySQL {@code server}. */
  public Address getMysqlAddress(Address server) {
    String address = addresses.getProperty(createKey(processName, server));
    return address == null ? server : Address.parse(address);
  }

  /** Takes effect in the processes that open {@code directory} afterwards. */
  public void write(Path directory) throws IOException {
    try (Writer writer = Files.newBufferedWriter(directory.resolve(FILE_NAME))) {
      addresses.store(writer, null);
    }
  }

  /** Returns the address at which {@code source} reaches the node protocol of {@code target}. */
  public Address getAddress(String source, NodeConfig target) {
    String address = addresses.getProperty(createKey(source, target.name()));
    return address == null ? target.transportAddress() : Address.parse(address);
  }

  private static String createKey(String source, Object target) {
    return source + ">" + target;
  }
}

package io.schemalog.protocol.cluster;

/**
 * One node of the cluster file. A node uses consecutive ports from {@code address}: a server two
 * (node protocol, HTTP) and a router three (MySQL, HTTP, node protocol).
 *
 * @param generation rises when the server is replaced; its peers fence earlier generations
 */
public record NodeConfig(NodeName name, Address address, int generation) {
  public NodeConfig {
    if (address.port() + getPortCount(name) - 1 > 65535) {
      throw new IllegalArgumentException(
          name + " needs " + getPortCount(name) + " ports from " + address.port());
    }
  }

  public static int getPortCount(NodeName name) {
    return name.isServer() ? 2 : 3;
  }

  public Address httpAddress() {
    return new Address(address.host(), address.port() + 1);
  }

  /** Returns the address at which the node speaks the node protocol. */
  public Address transportAddress() {
    return name.isServer() ? address : new Address(address.host(), address.port() + 2);
  }
}

package io.schemalog.protocol.cluster;

import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a server ({@code shard17-a}) or a router ({@code router3}).
 *
 * @param number the shard of a server, or the number of a router
 * @param member 0 to 2 for a server, -1 for a router
 */
public record NodeName(int number, int member) implements Comparable<NodeName> {
  public static final int MEMBER_COUNT = 3;

  private static final int ROUTER_MEMBER = -1;
  private static final Pattern FORMAT =
      Pattern.compile("shard(0|[1-9]\\d{0,5})-([abc])|router(0|[1-9]\\d{0,5})");

  public NodeName {
    if (number < 0 || member < ROUTER_MEMBER || member >= MEMBER_COUNT) {
      throw new IllegalArgumentException("invalid node: number " + number + ", member " + member);
    }
  }

  public static NodeName server(int shard, int member) {
    return new NodeName(shard, Objects.checkIndex(member, MEMBER_COUNT));
  }

  public static NodeName router(int number) {
    return new NodeName(number, ROUTER_MEMBER);
  }

  /** Returns the three servers of {@code shard}, in member order. */
  public static List<NodeName> serversOf(int shard) {
    return List.of(server(shard, 0), server(shard, 1), server(shard, 2));
  }

  public static NodeName parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a node name such as shard17-a or router3");
    }
    return matcher.group(3) != null
        ? router(Integer.parseInt(matcher.group(3)))
        : server(Integer.parseInt(matcher.group(1)), matcher.group(2).charAt(0) - 'a');
  }

  /**
   * Returns the member that serves change streams while {@code leaderMember} leads. Routers prefer
   * the other replica.
   */
  public static int getStreamMember(int leaderMember) {
    return (leaderMember + 2) % MEMBER_COUNT;
  }

  public boolean isServer() {
    return member != ROUTER_MEMBER;
  }

  public int shard() {
    if (!isServer()) {
      throw new IllegalStateException(this + " is not a server");
    }
    return number;
  }

  /** Orders routers before servers, then by number and member. */
  @Override
  public int compareTo(NodeName other) {
    if (isServer() != other.isServer()) {
      return isServer() ? 1 : -1;
    }
    return number != other.number
        ? Integer.compare(number, other.number)
        : Integer.compare(member, other.member);
  }

  @Override
  public String toString() {
    return isServer() ? "shard" + number + "-" + (char) ('a' + member) : "router" + number;
  }
}

package io.schemalog.mysql.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The session state that a statement needs, which is a request's {@code plan}. A pooled connection
 * has one value of it for life, so no client sees the state of another.
 *
 * @param countsFoundRows the client's {@code CLIENT_FOUND_ROWS}
 * @param assignments the elements of one {@code SET}, such as {@code time_zone = '+01:00'}, in
 *     utf8mb4 and without backslashes or double quotes, whose meaning depends on the server's mode
 * @param syntaxModes those of {@link #SYNTAX_MODES} under which the router has read the statement
 */
public record ConnectionSettings(
    String account, boolean countsFoundRows, List<String> assignments, Set<String> syntaxModes) {
  /** The values of {@code sql_mode} that change which tables and rows a text names. */
  public static final Set<String> SYNTAX_MODES =
      Set.of("ANSI_QUOTES", "HIGH_NOT_PRECEDENCE", "NO_BACKSLASH_ESCAPES", "PIPES_AS_CONCAT");

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeString(account);
    writer.writeBoolean(countsFoundRows);
    writer.writeList(assignments, (text, target) -> target.writeString(text));
    writer.writeList(
        List.copyOf(new TreeSet<>(syntaxModes)), (text, target) -> target.writeString(text));
    return writer.toByteArray();
  }

  public static ConnectionSettings decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new ConnectionSettings(
        reader.readString(),
        reader.readBoolean(),
        reader.readList(ByteReader::readString),
        Set.copyOf(reader.readList(ByteReader::readString)));
  }
}

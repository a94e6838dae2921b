package io.schemalog.mysqlquery.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives a shard's database the name that clients use, in MySQL's replies. Both names are ASCII, and
 * so are equal in every character set of a client. Immutable.
 */
public final class DatabaseAlias {
  /** The catalog, the database, the table's alias and name, and the column's label and name. */
  private static final int DEFINITION_STRING_COUNT = 6;

  private final String name;
  private final String clientName;
  private final Pattern mention;
  private final Pattern replacedCall;

  public DatabaseAlias(String name, String clientName) {
    this.name = name;
    this.clientName = clientName;
    String quoted = Pattern.quote(name);
    this.mention =
        Pattern.compile(
            "(?i)(?<![\\w$-])%1$s(?=[`'\"]?\\.)|(?<=database |database ['`\"]|^Tables_in_)%1$s(?![\\w$-])"
                .formatted(quoted));
    this.replacedCall = Pattern.compile(Pattern.quote(formatCallPrefix()) + "([^)]*\\))\\)");
  }

  /**
   * Returns the expression for {@code call}, which is {@code DATABASE()} in any spelling. It has
   * that call's collation, and its label is changed back.
   */
  public String replaceCall(String call) {
    return formatCallPrefix() + call + ")";
  }

  byte[] translateDefinition(byte[] payload) {
    PacketReader definition = new PacketReader(payload, payload.length);
    PacketWriter writer = new PacketWriter(payload.length + clientName.length());
    for (int field = 0; field < DEFINITION_STRING_COUNT; field++) {
      String text = new String(definition.readLengthEncodedBytes(), ISO_8859_1);
      text = field == 1 ? translateValue(text) : field >= 4 ? translateLabel(text) : text;
      writer.writeLengthEncodedBytes(text.getBytes(ISO_8859_1));
    }
    return writer.writeBytes(payload, definition.position(), definition.remaining()).toByteArray();
  }

  byte[] translateError(byte[] payload) {
    // The marker and the number precede the text.
    String text = translateText(new String(payload, 3, payload.length - 3, ISO_8859_1));
    return new PacketWriter(payload.length)
        .writeBytes(payload, 0, 3)
        .writeBytes(text.getBytes(ISO_8859_1))
        .toByteArray();
  }

  byte[] translateTextRow(byte[] payload) {
    PacketReader row = new PacketReader(payload, payload.length);
    PacketWriter writer = new PacketWriter(payload.length);
    while (row.remaining() > 0) {
      if (row.peekInt1() == Marker.NULL) {
        writer.writeInt1(row.readInt1());
      } else {
        String text = translateValue(new String(row.readLengthEncodedBytes(), ISO_8859_1));
        writer.writeLengthEncodedBytes(text.getBytes(ISO_8859_1));
      }
    }
    return writer.toByteArray();
  }

  private String translateValue(String text) {
    return text.equalsIgnoreCase(name) ? clientName : translateText(text);
  }

  /** Most labels are columns' names, which need no search. */
  private String translateLabel(String label) {
    String text = label.indexOf('(') < 0 ? label : replacedCall.matcher(label).replaceAll("$1");
    return text.indexOf('.') >= 0 || text.startsWith("Tables_in_") ? translateText(text) : text;
  }

  private String translateText(String text) {
    return mention.matcher(text).replaceAll(Matcher.quoteReplacement(clientName));
  }

  private String formatCallPrefix() {
    return "IF(1,'" + clientName + "',";
  }
}

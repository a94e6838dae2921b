package io.schemalog.cli.adoption;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class GeneralLogReaderTest {
  private static final String TIME = "2027-01-10T05:44:19.023254Z\t";
  private static final String HEADER =
      "/usr/sbin/mysqld, Version: 8.4.2 (MySQL Community Server - GPL). started with:\nTcp port: 3306  Unix socket: /tmp/mysql.sock\nTime                 Id Command    Argument\n";

  @Test
  void joinsLinesAndSkipsHeaders() throws IOException {
    String log =
        HEADER
            + (TIME + "    7 Init DB\torders\n")
            + (TIME + "    7 Query\tSELECT 'a\n\n\u00FF\0'\n")
            + HEADER
            + "2027-01-10T06:44:19.023254+01:00\t1234567 Quit\t";
    String[] expected = {
      "4 7 Init DB|orders", "5 7 Query|SELECT 'a\n\n\u00FF\0'", "11 1234567 Quit|"
    };

    assertThat(readEntries(log)).containsExactly(expected);
    assertThat(readEntries("\u00EF\u00BB\u00BF" + log.replace("\n", "\r\n")))
        .containsExactly(expected);
  }

  @Test
  void readsAFileThatWasCutOrTruncated() throws IOException {
    String entry = TIME + "    7 Query\tDO 1\n";

    assertThat(readEntries("FROM item\n" + entry)).containsExactly("2 7 Query|DO 1");
    assertThat(readEntries("\0".repeat(200_000) + entry)).containsExactly("1 7 Query|DO 1");
    assertThat(readEntries("\u00EF\u00BB\u00BF" + entry)).containsExactly("1 7 Query|DO 1");
    assertThat(readEntries("")).isEmpty();
  }

  @Test
  void continuesAfterAStatementAboveTheLimit() throws IOException {
    String half = "x".repeat(GeneralLogReader.MAX_ARGUMENT_BYTES / 2);

    assertThat(readEntries(TIME + "1 Query\t" + half + "\n" + half + "\n" + TIME + "2 Query\tDO 1"))
        .containsExactly("1 1 Query|(too long)", "3 2 Query|DO 1");
  }

  @Test
  void namesTheEncodingOfAConvertedFile() {
    assertThatThrownBy(() -> readEntries(new String(HEADER.getBytes(UTF_16), ISO_8859_1)))
        .hasMessageContaining("UTF-16");
  }

  private static List<String> readEntries(String log) throws IOException {
    List<String> entries = new ArrayList<>();
    try (GeneralLogReader reader =
        new GeneralLogReader(new ByteArrayInputStream(log.getBytes(ISO_8859_1)))) {
      for (GeneralLogReader.Entry entry; (entry = reader.readEntry()) != null; ) {
        String argument =
            entry.argument() == null ? "(too long)" : new String(entry.argument(), ISO_8859_1);
        entries.add(
            entry.lineNumber()
                + " "
                + entry.connectionId()
                + " "
                + entry.command()
                + "|"
                + argument);
      }
    }
    return entries;
  }
}

package io.schemalog.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.LogPosition;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointTest {
  /** Written by releases 0.1.0 and 0.2.0; later releases must read it. */
  private static final String VERSION_1 =
      """
      {"version":1,"cluster_id":"c1","shards":{"0":"0:3:902","1":"earliest","2":"snapshot",\
      "3":"interrupted-snapshot","4":"2027-01-07T12:00:00Z"},\
      "pending_changes":{"r42.0":{"rollout":"r42","shard_mask":"11"}}}\
      """;

  private static final String VERSION_2 =
      """
      {"version":2,"cluster_id":"c1","shards":{"0":"0:3:902","1":"now/b7/-5",\
      "2":"now/b7/5/2027-01-07T12:00:00Z"},"checksums":{"0":"ffffffffffffff85"},\
      "not_before":{"0":"2027-01-07T12:00:00Z"},"pending_changes":{}}\
      """;

  private static final Checkpoint CHECKPOINT =
      new Checkpoint(
          "c1",
          new TreeMap<>(
              Map.of(
                  0,
                  new StartPoint.After(new LogPosition(0, 3, 902)),
                  1,
                  StartPoint.EARLIEST,
                  2,
                  StartPoint.SNAPSHOT,
                  3,
                  new StartPoint.Snapshot(true),
                  4,
                  new StartPoint.Time(Instant.parse("2027-01-07T12:00:00Z")))),
          Map.of("r42.0", new PartlyPassedChange("r42", BigInteger.valueOf(17))));

  @Test
  void readsVersion1() {
    assertThat(Checkpoint.parse(VERSION_1)).isEqualTo(CHECKPOINT);
  }

  @Test
  void readsAndWritesVersion2() {
    Instant time = Instant.parse("2027-01-07T12:00:00Z");
    Checkpoint checkpoint = Checkpoint.parse(VERSION_2);

    assertThat(checkpoint.shards().values())
        .containsExactly(
            new StartPoint.After(new LogPosition(0, 3, 902), -123, time),
            new StartPoint.Now("b7", -5, null),
            new StartPoint.Now("b7", 5, time));
    assertThat(checkpoint.toJson()).isEqualTo(VERSION_2);
  }

  @Test
  void distinguishesAMissingFileFromADamagedOne(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("checkpoint.json");
    assertThat(Checkpoint.readIfExists(file)).isNull();
    CHECKPOINT.write(file);
    assertThat(Checkpoint.readIfExists(file)).isEqualTo(CHECKPOINT);

    for (int length = 0; length < VERSION_1.length(); length++) {
      Files.writeString(file, VERSION_1.substring(0, length));
      assertThatThrownBy(() -> Checkpoint.readIfExists(file))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(file + ": invalid checkpoint");
    }
  }

  @Test
  void namesTheCauseOfARefusal() {
    assertThatThrownBy(() -> Checkpoint.parse(VERSION_1.replace(":1,", ":4,")))
        .hasMessageContaining("unsupported version 4");
    assertThatThrownBy(() -> Checkpoint.parse(VERSION_1.replace("0:3:902", "1:3:902")))
        .hasMessageContaining("1:3:902 is not of shard 0");
    assertThatThrownBy(() -> Checkpoint.parse(VERSION_1.replace("\"1\":", "\"0\":")))
        .hasMessageContaining("Duplicate field '0'");
  }

  @Property
  void parsesOrRefusesAnyMutation(
      @ForAll boolean isVersion1,
      @ForAll @IntRange(max = 220) int offset,
      @ForAll @IntRange(max = 127) int character) {
    char[] text = (isVersion1 ? VERSION_1 : VERSION_2).toCharArray();
    text[offset % text.length] = (char) character;
    Checkpoint parsed;
    try {
      parsed = Checkpoint.parse(new String(text));
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageStartingWith("invalid checkpoint: ");
      return;
    }
    assertThat(Checkpoint.parse(parsed.toJson())).isEqualTo(parsed);
  }
}

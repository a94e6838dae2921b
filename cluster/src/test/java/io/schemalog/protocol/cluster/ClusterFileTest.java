package io.schemalog.protocol.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

final class ClusterFileTest {
  private static final String VALID =
      """
      version: 1
      cluster_id: test
      settings:
        log_retention: 6h
      nodes:
        router0: 127.0.0.1:13300
        shard0-a: 127.0.0.1:13303
        shard0-b: 127.0.0.1:13305
        shard0-c: 127.0.0.1:13307
      generations:
        shard0-b: 2
      """;

  @Test
  void formatIsParsedBack() {
    ClusterConfig config = parse(ClusterFile.format(parse(VALID)));
    assertThat(config.settings().get(Settings.LOG_RETENTION)).isEqualTo(Duration.ofHours(6));
    assertThat(config.getNode(NodeName.parse("shard0-b")))
        .isEqualTo(new NodeConfig(NodeName.server(0, 1), new Address("127.0.0.1", 13305), 2));
    assertThat(config.usesTls()).isFalse();
  }

  @Test
  void fileSavedOnWindowsGivesTheSameConfig() {
    assertThat(ClusterFile.format(parse("\uFEFF" + VALID.replace("\n", "\r\n"))))
        .isEqualTo(ClusterFile.format(parse(VALID)));
  }

  @Test
  void deletedSettingIsIgnored() {
    for (String key : Settings.IGNORED_KEYS) {
      assertThat(ClusterFile.format(parse(VALID.replace("6h", "6h\n  " + key + ": 0ms"))))
          .isEqualTo(ClusterFile.format(parse(VALID)));
    }
  }

  @Test
  void oneNodeOffLoopbackTurnsTlsOn() {
    assertThat(parse(VALID.replace("127.0.0.1:13307", "db3:13307")).usesTls()).isTrue();
  }

  @Test
  void mistakeNamesItsLine() {
    assertRefused("version: 1", "version: 2", "line 1: version 2 is not supported");
    assertRefused("6h", "6 hours", "line 4: log_retention: '6 hours' is not a duration");
    assertRefused("log_retention", "retention", "line 4: unknown setting 'retention'");
    assertRefused("shard0-a", "shard0-d", "line 7: 'shard0-d' is not a node name");
    assertRefused("13305", "13304", "line 8: shard0-b and shard0-a both use 127.0.0.1:13304");
    assertRefused("shard0-c", "shard0-a", "line 9: 'shard0-a' appears twice");
    assertRefused("  shard0-c", "\tshard0-c", "line 9");
    assertRefused("shard0-c", "shard1-c", "does not list shard0-c");
  }

  @Property(tries = 300)
  void anyDamagedByteIsAcceptedOrRefusedCleanly(
      @ForAll @IntRange(min = 0, max = 190) int offset, @ForAll byte replacement) {
    byte[] content = VALID.getBytes(UTF_8);
    content[offset] = replacement;
    try {
      assertThat(ClusterFile.parse("cluster.yaml", content).shardCount()).isEqualTo(1);
    } catch (ClusterConfigException e) {
      assertThat(e).hasMessageStartingWith("cluster.yaml");
    }
  }

  private static void assertRefused(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> parse(VALID.replace(original, replacement)))
        .isInstanceOf(ClusterConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static ClusterConfig parse(String text) {
    return ClusterFile.parse("cluster.yaml", text.getBytes(UTF_8));
  }

  @Test
  void namesTheEncodingAsTheCauseForLatin1() {
    byte[] content = "# Zürich\nversion: 1\n".getBytes(ISO_8859_1);
    assertThatThrownBy(() -> ClusterFile.parse("cluster.yaml", content))
        .hasMessage("cluster.yaml: the file is not valid UTF-8; save it as UTF-8");
  }
}

package io.schemalog.protocol.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterFile;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.RecordUpdate;
import io.schemalog.protocol.control.SystemRecord;
import java.util.List;

/** The system records in which each shard stores the cluster's configuration. */
public final class ConfigRecords {
  public static final String KEY_PREFIX = "config/";

  /** Holds the cluster file. */
  public static final String CONTENT_KEY = KEY_PREFIX + "content";

  /**
   * Holds its version and rule epoch, so that routers can poll it cheaply. Both are written
   * together.
   */
  public static final String VERSION_KEY = KEY_PREFIX + "version";

  private ConfigRecords() {}

  public static ClusterConfig parseContent(SystemRecord record) {
    return ClusterFile.parse("the stored configuration", record.value());
  }

  /** The content of {@link #VERSION_KEY}. */
  public record Version(int number, int ruleEpoch) {}

  public static Version parseVersion(SystemRecord record) {
    ByteReader reader = new ByteReader(record.value());
    return new Version(reader.readVarInt(), reader.readVarInt());
  }

  /** {@code expectedVersion} is the {@link SystemRecord#version} of the content. */
  static ControlRequest createWrite(ClusterConfig config, long expectedVersion) {
    ByteWriter version = new ByteWriter();
    version.writeVarInt(config.revision().version());
    version.writeVarInt(config.revision().ruleEpoch());
    return new ControlRequest.WriteRecords(
        new ControlRequest.WriteRecord(
            CONTENT_KEY, expectedVersion, ClusterFile.format(config).getBytes(UTF_8)),
        List.of(new RecordUpdate(VERSION_KEY, version.toByteArray())));
  }
}

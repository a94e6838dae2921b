package io.schemalog.protocol.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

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

  /** Holds its version, so that routers can poll it cheaply. Both are written together. */
  public static final String VERSION_KEY = KEY_PREFIX + "version";

  private ConfigRecords() {}

  public static ClusterConfig parseContent(SystemRecord record) {
    return ClusterFile.parse("the stored configuration", record.value());
  }

  public static int parseVersion(SystemRecord record) {
    return Integer.parseInt(new String(record.value(), UTF_8));
  }

  /** {@code expectedVersion} is the {@link SystemRecord#version} of the content. */
  static ControlRequest createWrite(ClusterConfig config, long expectedVersion) {
    return new ControlRequest.WriteRecords(
        new ControlRequest.WriteRecord(
            CONTENT_KEY, expectedVersion, ClusterFile.format(config).getBytes(UTF_8)),
        List.of(
            new RecordUpdate(
                VERSION_KEY, Integer.toString(config.revision().version()).getBytes(UTF_8))));
  }
}

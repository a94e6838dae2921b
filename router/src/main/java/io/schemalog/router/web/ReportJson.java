package io.schemalog.router.web;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.NodeName;
import java.io.UncheckedIOException;

/** Encodes records by their components, and enum constants in lower case. */
final class ReportJson {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .addModule(
              new SimpleModule()
                  .addSerializer(NodeName.class, ToStringSerializer.instance)
                  .addSerializer(LogPosition.class, ToStringSerializer.instance)
                  .addSerializer(Fingerprint.class, ToStringSerializer.instance))
          .build();

  private ReportJson() {}

  static byte[] encodeReport(StatusReport report) {
    try {
      return MAPPER.writeValueAsBytes(report);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}

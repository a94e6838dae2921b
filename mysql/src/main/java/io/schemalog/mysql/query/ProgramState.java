package io.schemalog.mysql.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * What the triggers, views and routines of one statement have left on its connection.
 *
 * @param variables the user variables that they name, except {@link ProgramUse#copiedVariables}
 * @param values MySQL's reply to {@link VariableSql#formatQuery} of those; empty if there are none
 * @param settings the system variables that MySQL has reported as assigned
 */
public record ProgramState(List<String> variables, byte[] values, List<Setting> settings) {
  /** {@code value} is as in {@code SHOW VARIABLES}. */
  public record Setting(String name, String value) {}

  void writeTo(ByteWriter writer) {
    ProgramUse.writeNames(variables, writer);
    writer.writeBytes(values);
    writer.writeList(
        settings,
        (setting, target) -> {
          target.writeString(setting.name);
          target.writeString(setting.value);
        });
  }

  static ProgramState readFrom(ByteReader reader) {
    return new ProgramState(
        ProgramUse.readNames(reader),
        reader.readBytes(),
        reader.readList(source -> new Setting(source.readString(), source.readString())));
  }
}

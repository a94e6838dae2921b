package io.schemalog.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import picocli.CommandLine.Option;

/** The option that selects JSON output. */
public final class JsonOutput {
  @Option(names = "--json", description = "Prints JSON.")
  private boolean enabled;

  public static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  public boolean isEnabled() {
    return enabled;
  }
}

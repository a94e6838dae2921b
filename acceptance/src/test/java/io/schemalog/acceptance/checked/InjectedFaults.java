package io.schemalog.acceptance.checked;

import io.schemalog.agent.fault.FaultHooks;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Gives node processes a provider of {@link FaultHooks}. */
final class InjectedFaults {
  private InjectedFaults() {}

  public static final class MissingQueryGuard implements FaultHooks {
    @Override
    public boolean skipsQueryGuard() {
      return true;
    }
  }

  public static final class CurrentDefinitions implements FaultHooks {
    @Override
    public boolean streamsCurrentDefinitions() {
      return true;
    }
  }

  /** Returns this JVM's class path, preceded by {@code directory}, which declares {@code hooks}. */
  static String createClassPath(Path directory, Class<? extends FaultHooks> hooks)
      throws IOException {
    Path services = Files.createDirectories(directory.resolve("META-INF/services"));
    Files.writeString(services.resolve(FaultHooks.class.getName()), hooks.getName());
    return directory + File.pathSeparator + System.getProperty("java.class.path");
  }
}

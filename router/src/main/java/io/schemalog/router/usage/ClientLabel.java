package io.schemalog.router.usage;

import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The description of a client, shared by its connections on one event loop. */
public final class ClientLabel {
  private static final int MAX_LENGTH = 200;
  private static final int MAX_VALUE_LENGTH = 64;

  /** Of the drivers' own attributes, the others differ by process or say nothing about it. */
  private static final Set<String> DRIVER_ATTRIBUTES = Set.of("_client_name", "_client_version");

  final String text;

  /** The number of {@link RecentClients} that hold this label. */
  int referenceCount;

  ClientLabel(String text) {
    this.text = text;
  }

  /** Returns one printable line, with the application's attributes before the driver's. */
  public static String formatText(String address, Map<String, String> attributes) {
    String text =
        attributes.entrySet().stream()
            .filter(entry ->
                !entry.getKey().startsWith("_") || DRIVER_ATTRIBUTES.contains(entry.getKey()))
            .sorted(
                Comparator.comparing(
                        (Map.Entry<String, String> entry) -> entry.getKey().startsWith("_"))
                    .thenComparing(Map.Entry::getKey))
            .limit(MAX_LENGTH)
            .map(entry ->
                truncateText(entry.getKey(), MAX_VALUE_LENGTH)
                    + "="
                    + truncateText(entry.getValue(), MAX_VALUE_LENGTH))
            .collect(Collectors.joining(", "));
    return text.isEmpty()
        ? address
        : address
            + " ("
            + truncateText(text, MAX_LENGTH).replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", "?")
            + ")";
  }

  private static String truncateText(String text, int maxLength) {
    return text.length() <= maxLength ? text : text.substring(0, maxLength) + "...";
  }
}

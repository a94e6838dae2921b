package io.schemalog.protocol.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;

/** The zone of each labelled host, whether it runs nodes or MySQL. Immutable. */
public final class Zones {
  public static final Zones NONE = new Zones(Map.of());

  private final Map<String, String> zonesByHost;

  private Zones(Map<String, String> zonesByHost) {
    this.zonesByHost = zonesByHost;
  }

  /** Parses the value of a key {@code zones}. */
  static Zones parse(YamlDocument document, Node section) {
    AtomicReference<Zones> zones = new AtomicReference<>(NONE);
    document.forEachEntry(
        section,
        (zone, hosts) ->
            document.forEachItem(
                hosts,
                host ->
                    zones.updateAndGet(known -> known.withHost(zone, YamlDocument.getText(host)))));
    return requireNonNull(zones.get());
  }

  /** Returns the key {@code zones} with its value, or nothing if there is no label. */
  String format(String indentation) {
    StringBuilder text = new StringBuilder(isEmpty() ? "" : indentation + "zones:\n");
    groupHosts()
        .forEach((zone, hosts) ->
            text.append(
                "%s  %s: [\"%s\"]\n".formatted(indentation, zone, String.join("\", \"", hosts))));
    return text.toString();
  }

  /** Throws if {@code host} already has another zone. */
  public Zones withHost(String zone, String host) {
    if (!zone.matches("[\\w.-]{1,64}")) {
      throw new IllegalArgumentException(
          "zone '" + zone + "' must be 1 to 64 letters, digits, dots or hyphens");
    }
    // One colon separates a port; an IPv6 address has more.
    if (!host.matches("[\\w.:%-]+") || host.matches("[^:]*:[^:]*")) {
      throw new IllegalArgumentException("'" + host + "' in zone " + zone + " is not a host");
    }
    Map<String, String> extended = new LinkedHashMap<>(zonesByHost);
    String previous = extended.put(host, zone);
    if (previous != null && !previous.equals(zone)) {
      throw new IllegalArgumentException(host + " is in both zone " + previous + " and " + zone);
    }
    return new Zones(extended);
  }

  /** Returns these labels with those of {@code overrides}, which win for a host that has both. */
  Zones withLabels(Zones overrides) {
    Map<String, String> merged = new LinkedHashMap<>(zonesByHost);
    merged.putAll(overrides.zonesByHost);
    return new Zones(merged);
  }

  public boolean isEmpty() {
    return zonesByHost.isEmpty();
  }

  public @Nullable String findZone(String host) {
    return zonesByHost.get(host);
  }

  /** Returns false if either host has no label. */
  public boolean shareZone(String firstHost, String secondHost) {
    String zone = findZone(firstHost);
    return zone != null && zone.equals(findZone(secondHost));
  }

  /** Returns the hosts of each zone, both in the order in which they were added. */
  public Map<String, List<String>> groupHosts() {
    Map<String, List<String>> groups = new LinkedHashMap<>();
    zonesByHost.forEach(
        (host, zone) -> groups.computeIfAbsent(zone, _ -> new ArrayList<>()).add(host));
    return Collections.unmodifiableMap(groups);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Zones zones && zonesByHost.equals(zones.zonesByHost);
  }

  @Override
  public int hashCode() {
    return zonesByHost.hashCode();
  }
}

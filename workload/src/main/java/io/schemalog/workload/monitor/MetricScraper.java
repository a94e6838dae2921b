package io.schemalog.workload.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.tracker.SchemaTimestamps;
import io.schemalog.workload.result.SchemaObservation;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** Reads a node's counters and schema timestamps from its HTTP port. */
public final class MetricScraper {
  static final String PROCESS_ID = "process_id";
  static final String LAG_SECONDS = "server_lag_seconds";

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Pattern SAMPLE =
      Pattern.compile(
          "schemalog_(\\w+_total(?:\\{.*})?|" + PROCESS_ID + "|" + LAG_SECONDS + ") (\\S+)");

  private final ClusterDirectory cluster;
  private final HttpClient client;

  public MetricScraper(ClusterDirectory cluster) {
    this.cluster = cluster;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (cluster.usesTls()) {
      builder.sslContext(createSslContext(cluster));
    }
    this.client = builder.build();
  }

  /** The JDK's HTTP client cannot use the cluster's native TLS context. */
  private static SSLContext createSslContext(ClusterDirectory cluster) {
    File authority = ClusterDirectory.getAuthorityCertificateFile(cluster.path()).toFile();
    try {
      return ((JdkSslContext)
              SslContextBuilder.forClient()
                  .sslProvider(SslProvider.JDK)
                  .trustManager(authority)
                  .build())
          .context();
    } catch (SSLException exception) {
      throw new UncheckedIOException("cannot load " + authority, exception);
    }
  }

  /** Returns each counter, {@link #PROCESS_ID} and {@link #LAG_SECONDS}, by name and labels. */
  Map<String, Double> readCounters(NodeName node) {
    return readLines(node, "/metrics")
        .map(SAMPLE::matcher)
        .filter(Matcher::matches)
        .collect(
            Collectors.toMap(
                sample -> sample.group(1), sample -> Double.parseDouble(sample.group(2))));
  }

  /** Returns all of the node's {@link SchemaTimestamps}. */
  Stream<SchemaObservation> readObservations(NodeName node) {
    return node.isServer()
        ? Stream.concat(
            readObservations(node, SchemaTimestamps.HTTP_PATH, SchemaObservation.COMMIT),
            readObservations(
                node, SchemaTimestamps.ACKNOWLEDGED_HTTP_PATH, SchemaObservation.ACKNOWLEDGEMENT))
        : readObservations(node, SchemaTimestamps.HTTP_PATH, node.toString());
  }

  private Stream<SchemaObservation> readObservations(NodeName node, String path, String observer) {
    return readLines(node, path)
        .filter(line -> !line.isEmpty())
        .map(line -> line.split(" ", 3))
        .map(fields ->
            new SchemaObservation(
                observer,
                Integer.parseInt(fields[0]),
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2])));
  }

  public Stream<String> readLines(NodeName node, String path) {
    URI uri =
        URI.create(
            (cluster.usesTls() ? "https://" : "http://")
                + cluster.config().getNode(node).httpAddress()
                + path);
    String login = "monitor:" + cluster.getSecret(Credential.MONITOR);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .timeout(TIMEOUT)
            .header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
            .build();
    HttpResponse<String> response =
        Futures.await(client.sendAsync(request, HttpResponse.BodyHandlers.ofString()));
    if (response.statusCode() != 200) {
      throw new UncheckedIOException(
          new IOException(uri + " answered with status " + response.statusCode()));
    }
    return response.body().lines();
  }
}

package io.schemalog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Indexes the words of one text column, and answers each word on standard input with the keys of
 * the rows that contain it. The index is in memory, so it needs no checkpoint: it starts from a
 * snapshot, and takes a new one whenever it cannot continue. It follows a rename of the column, and
 * exits at one of the table.
 *
 * <p>Usage: {@code SearchIndex CLUSTER_DIRECTORY TABLE COLUMN}.
 */
public final class SearchIndex {
  private SearchIndex() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 3) {
      System.err.println("usage: SearchIndex CLUSTER_DIRECTORY TABLE COLUMN");
      System.exit(2);
    }
    Path clusterDirectory = Path.of(arguments[0]);
    InvertedIndex index = new InvertedIndex(arguments[2]);
    ReaderOptions options =
        new ReaderOptions("search-index").from(StartPoint.SNAPSHOT).tables(List.of(arguments[1]));
    Thread queries = Thread.ofPlatform().daemon().start(() -> answerQueries(index));
    while (queries.isAlive()) {
      try (ChangeStreamReader reader = ChangeStreamReader.open(clusterDirectory, options)) {
        while (queries.isAlive()) {
          index.apply(reader.poll(Duration.ofMillis(200)));
        }
      } catch (StreamRefusedException | SnapshotRequiredException e) {
        System.err.println("rebuilding from a snapshot: " + e.getMessage());
      }
    }
  }

  private static void answerQueries(InvertedIndex index) {
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(word ->
            System.out.println(word + ": " + String.join(" ", index.findKeys(word.strip()))));
  }
}

package io.schemalog.launcher;

import static io.schemalog.protocol.cluster.ClusterDirectory.getAuthorityCertificateFile;
import static io.schemalog.protocol.cluster.ClusterDirectory.getNodeCertificateFile;
import static io.schemalog.protocol.cluster.ClusterDirectory.getNodeKeyFile;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Replaces a cluster's authority and its nodes' certificate. After each step, machines with the
 * files of that step and of the one before trust each other. A step that failed can be repeated.
 */
public final class CertificateRenewal {
  /** The steps, in order. */
  public enum Step {
    /** Creates the new files, and adds their authority to {@code ca.pem}. */
    PREPARE,
    /** Makes them the nodes' certificate and key. */
    ACTIVATE,
    /** Removes the former authority. */
    FINISH
  }

  private final ClusterDirectory cluster;
  private final Path current;

  /** Holds the new files from the first step to the last, laid out like the cluster directory. */
  private final Path next;

  public CertificateRenewal(ClusterDirectory cluster) {
    this.cluster = cluster;
    this.current = cluster.path();
    this.next = current.resolve("secrets/renewal");
  }

  /** The new certificate names {@code extraHosts} besides the nodes' hosts. */
  public void runStep(Step step, List<String> extraHosts) {
    extraHosts.forEach(Address::requireValidHost);
    try {
      switch (step) {
        case PREPARE -> prepareFiles(extraHosts);
        case ACTIVATE -> {
          requirePrepared();
          copyFile(getNodeKeyFile(next), getNodeKeyFile(current));
          copyFile(getNodeCertificateFile(next), getNodeCertificateFile(current));
        }
        case FINISH -> {
          requirePrepared();
          if (Files.mismatch(getNodeCertificateFile(next), getNodeCertificateFile(current)) >= 0) {
            throw new LaunchException("the new certificate is not in use; run --step activate");
          }
          copyFile(getAuthorityCertificateFile(next), getAuthorityCertificateFile(current));
          FileTrees.delete(next);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write certificates in " + current + ": " + e, e);
    }
  }

  private void prepareFiles(List<String> extraHosts) throws IOException {
    Certificates.generate(next, cluster.config(), extraHosts);
    // Every authority stays, since nodes may use the certificate of an unfinished renewal.
    PrivateFiles.write(
        getAuthorityCertificateFile(current),
        readAuthorities(current) + "\n" + readAuthorities(next));
  }

  private void requirePrepared() throws IOException {
    if (Files.notExists(getAuthorityCertificateFile(next))
        || !readAuthorities(current).contains(readAuthorities(next))) {
      throw new LaunchException(
          "no renewal is prepared in " + current + "; run --step prepare, and all steps, there");
    }
  }

  private static String readAuthorities(Path directory) throws IOException {
    Path file = getAuthorityCertificateFile(directory);
    return Files.exists(file) ? Files.readString(file) : "";
  }

  private static void copyFile(Path source, Path target) throws IOException {
    PrivateFiles.write(target, Files.readString(source));
  }
}

package io.schemalog.cli.cluster;

import io.schemalog.cli.ClusterOption;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster reissue-certificates}: replaces the authority and the nodes' certificate. */
@Command(
    name = "reissue-certificates",
    description = {
      "Replaces the certificate authority and the nodes' certificate of a stopped cluster.",
      "Run it on one machine, and copy the files to the others."
    },
    footer = "%nExample:%n  schemalog cluster reissue-certificates --extra-hosts db.example.com")
final class ReissueCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--extra-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "Names to certify besides the nodes' hosts, such as a load balancer's.")
  private List<String> extraHosts = new ArrayList<>();

  @Override
  public void run() {
    ClusterDirectory directory = cluster.open();
    if (!directory.usesTls()) {
      throw new LaunchException(
          "the cluster does not use TLS; 'cluster up --set tls=always' creates its certificates");
    }
    if (new LocalCluster(directory).hasProcesses()) {
      throw new LaunchException(
          "running nodes would not trust the new authority; run 'cluster down' first");
    }
    ClusterInitializer.reissueCertificates(directory, extraHosts);
    System.out.println(
        "Wrote ca.pem, secrets/node.pem and secrets/node.key in "
            + directory.path()
            + ". Copy all three to every node's machine, and ca.pem to every client.");
  }
}

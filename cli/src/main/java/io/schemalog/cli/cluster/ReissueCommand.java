package io.schemalog.cli.cluster;

import io.schemalog.cli.ClusterOption;
import io.schemalog.launcher.CertificateRenewal;
import io.schemalog.launcher.CertificateRenewal.Step;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster reissue-certificates}: replaces the authority and the nodes' certificate. */
@Command(
    name = "reissue-certificates",
    description = {
      "Replaces the certificate authority and the nodes' certificate.",
      "Run it on one machine, and copy the files to the others. Without --step, the cluster must be stopped."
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

  @Option(
      names = "--step",
      paramLabel = "prepare|activate|finish",
      description = "Renews a running cluster in these three steps. Each prints what to do next.")
  private @Nullable Step step;

  @Override
  public void run() {
    ClusterDirectory directory = cluster.open();
    if (!directory.usesTls()) {
      throw new LaunchException(
          "the cluster does not use TLS; 'cluster up --set tls=always' creates its certificates");
    }
    CertificateRenewal renewal = new CertificateRenewal(directory);
    if (step != null) {
      if (step != Step.PREPARE && !extraHosts.isEmpty()) {
        throw new LaunchException("--extra-hosts belongs to --step prepare");
      }
      renewal.runStep(step, extraHosts);
      System.out.println(describeNextAction(step));
      return;
    }
    if (new LocalCluster(directory).hasProcesses()) {
      throw new LaunchException(
          "running nodes would not trust the new authority; run 'cluster down' first, or renew them node by node with --step prepare");
    }
    List.of(Step.values()).forEach(each -> renewal.runStep(each, extraHosts));
    System.out.println(
        "Wrote ca.pem, secrets/node.pem and secrets/node.key in "
            + directory.path()
            + ". Copy all three to every node's machine, and ca.pem to every client.");
  }

  private static String describeNextAction(Step completed) {
    return switch (completed) {
      case PREPARE ->
          "ca.pem now holds the new authority too. Copy it to every node's machine and every client, and then run --step activate here.";
      case ACTIVATE ->
          "Copy secrets/node.pem and secrets/node.key to every node's machine, and restart the nodes one at a time. Then run --step finish here.";
      case FINISH ->
          "ca.pem now holds only the new authority. Copy it to every node's machine and every client.";
    };
  }
}

package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Settings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates under strict verification, which Python enables by default from version 3.13. */
@RequiresTool({ExternalTool.OPENSSL, ExternalTool.PYMYSQL})
final class CertificateTest {
  private static final String STRICT_CLIENT =
      """
      import ssl, sys, pymysql
      context = ssl.create_default_context(cafile=sys.argv[1])
      context.verify_flags |= ssl.VERIFY_X509_STRICT
      pymysql.connect(host="127.0.0.1", port=int(sys.argv[2]), user="app", password=sys.argv[3], ssl=context)
      """;

  @Test
  void newAndReissuedCertificatesPassStrictVerification(@TempDir Path parent) throws Exception {
    Path path = parent.resolve("cluster");
    ClusterDirectory directory =
        ClusterInitializer.create(
            path, FreePorts.createLayout(1, 1, Settings.DEFAULTS.with("tls", "always")));
    Path authority = ClusterDirectory.getAuthorityCertificateFile(path);
    Path formerAuthority = Files.copy(authority, parent.resolve("former.pem"));
    verifyStrictly(path, authority, "-verify_ip", "127.0.0.1").requireSuccess();

    assertThat(reissue(path, "not a host").errors()).contains("not a host name");
    assertThat(authority).hasSameTextualContentAs(formerAuthority);
    reissue(path, "db.example.com").requireSuccess();
    verifyStrictly(path, authority, "-verify_hostname", "db.example.com").requireSuccess();
    assertThat(verifyStrictly(path, formerAuthority, "-verify_ip", "127.0.0.1").exitStatus())
        .isNotZero();

    try (TestCluster cluster =
        TestCluster.start(directory, System.getProperty("java.class.path"))) {
      String port = Integer.toString(directory.config().routers().getFirst().address().port());
      CommandResult.run(
              List.of(
                  "python3",
                  "-c",
                  STRICT_CLIENT,
                  authority.toString(),
                  port,
                  cluster.getPassword()))
          .requireSuccess();
      assertThat(reissue(path, "db.example.com").errors()).contains("run 'cluster down' first");
    }
  }

  private static CommandResult reissue(Path path, String extraHost) {
    return CommandResult.runSchemalog(
        "cluster",
        "reissue-certificates",
        "--extra-hosts",
        extraHost,
        "--cluster",
        path.toString());
  }

  private static CommandResult verifyStrictly(
      Path path, Path authority, String option, String host) {
    String certificate = ClusterDirectory.getNodeCertificateFile(path).toString();
    return CommandResult.run(
        List.of(
            "openssl",
            "verify",
            "-x509_strict",
            "-purpose",
            "sslserver",
            option,
            host,
            "-CAfile",
            authority.toString(),
            certificate));
  }
}

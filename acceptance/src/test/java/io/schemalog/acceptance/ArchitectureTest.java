package io.schemalog.acceptance;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.schemalog.cli.Main;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The dependency rules of docs/architecture.md. */
final class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.schemalog");

  @Test
  void modulesDependOnlyOnTheirAllowedModules() {
    Map<String, String> allowed =
        Map.ofEntries(
            Map.entry("codec", ""),
            Map.entry("catalog", "codec"),
            Map.entry("plan", "codec catalog"),
            Map.entry("replication", "codec"),
            Map.entry("protocol", "codec catalog"),
            Map.entry("monitoring", "protocol"),
            Map.entry("tracker", "codec catalog protocol"),
            Map.entry("sql", "codec catalog plan"),
            Map.entry("innodb", "catalog sql"),
            Map.entry("rollout", "codec catalog plan protocol monitoring tracker sql innodb"),
            Map.entry("agent", "codec catalog plan replication protocol monitoring tracker"),
            Map.entry("server", "codec catalog plan replication protocol monitoring agent"),
            Map.entry(
                "binlog",
                "codec catalog replication protocol monitoring sql innodb agent mysqlquery"),
            Map.entry("mysqlquery", "codec catalog protocol sql agent mysql"),
            Map.entry("stream", "codec catalog protocol"),
            Map.entry("mysql", "codec catalog"),
            Map.entry("client", "codec catalog protocol mysql"),
            Map.entry(
                "router",
                "codec catalog plan protocol monitoring tracker sql rollout agent mysql mysqlquery binlog client"),
            Map.entry("launcher", "codec protocol"),
            Map.entry("kafka", "codec catalog protocol stream"),
            Map.entry("examples", "catalog protocol stream"));
    allowed.forEach((module, dependencies) -> {
      String names = (module + " " + dependencies).strip().replace(' ', '|');
      noClasses()
          .that()
          .resideInAPackage("io.schemalog." + module + "..")
          .should()
          .dependOnClassesThat()
          .haveNameMatching("io\\.schemalog\\.(?!(" + names + ")\\.).*")
          .check(CLASSES);
    });
    slices().matching("io.schemalog.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  /** The modules {@code cluster}, {@code transport} and {@code admin} share one package prefix. */
  @Test
  void protocolPackagesDependOnlyOnLowerModules() {
    List<String> packagesByModule =
        List.of(
            "cluster",
            "transport|datagram|rpc",
            "change|control|query|stream",
            "admin|backup|statistics");
    for (int index = 1; index < packagesByModule.size(); index++) {
      noClasses()
          .that()
          .haveNameMatching(createProtocolPattern(packagesByModule.subList(0, index)))
          .should()
          .dependOnClassesThat()
          .haveNameMatching(createProtocolPattern(List.of(packagesByModule.get(index))))
          .check(CLASSES);
    }
    noClasses()
        .that()
        .resideInAnyPackage("io.schemalog.stream..", "io.schemalog.tracker..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.schemalog.protocol.admin")
        .check(CLASSES);
  }

  private static String createProtocolPattern(List<String> packages) {
    return "io\\.schemalog\\.protocol\\.(" + String.join("|", packages) + ")\\..*";
  }

  /** The command packages use the options beside {@code Main}, which lists the commands. */
  @Test
  void packagesAreFreeOfCycles() {
    slices()
        .matching("io.schemalog.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(equivalentTo(Main.class), alwaysTrue())
        .check(CLASSES);
  }

  /** The test class path, which is also that of the nodes that tests start, includes the CLI's. */
  @Test
  void kafkaIsNotOnTheClassPath() {
    assertThat(ClassLoader.getSystemResource("org/apache/kafka")).isNull();
  }

  @Test
  void modelAndTrackerDoNoIoOfTheirOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.schemalog.catalog..", "io.schemalog.plan..", "io.schemalog.tracker..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "java.net..", "java.nio.file..", "java.nio.channels..")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }
}

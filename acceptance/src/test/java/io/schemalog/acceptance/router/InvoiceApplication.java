package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.router.RouterFixtures.findScript;
import static io.schemalog.acceptance.router.RouterFixtures.getOptionFile;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.rpc.Futures;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.hibernate.SessionFactory;
import org.hibernate.boot.model.naming.Identifier;
import org.hibernate.boot.model.naming.PhysicalNamingStrategyStandardImpl;
import org.hibernate.cfg.Configuration;
import org.hibernate.engine.jdbc.env.spi.JdbcEnvironment;

/** An application that writes and reads the table invoice through an ORM until it is closed. */
final class InvoiceApplication implements AutoCloseable {
  @Entity(name = "Invoice")
  @Table(name = "invoice")
  static class Invoice {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    String customer = "draft";
  }

  private interface Body {
    void run(InvoiceApplication application) throws Exception;
  }

  private final AtomicInteger invoiceCount = new AtomicInteger();
  private final CompletableFuture<Void> stop = new CompletableFuture<>();
  private final FutureTask<Void> task;

  private InvoiceApplication(Body body) {
    task =
        new FutureTask<>(() -> {
          body.run(this);
          return null;
        });
    Thread.ofPlatform().daemon().start(task);
  }

  /** Starts an application that keeps the customer in {@code column}. */
  static InvoiceApplication startHibernate(TestCluster cluster, String column) {
    return new InvoiceApplication(application -> application.runHibernate(cluster, column));
  }

  /** Likewise for a script, which prints a line for each invoice and ends with its input. */
  static InvoiceApplication startScript(
      TestCluster cluster, String interpreter, String script, String column) {
    return new InvoiceApplication(application -> {
      Process process =
          new ProcessBuilder(interpreter, findScript(script), getOptionFile(cluster), column)
              .start();
      application.stop.thenRun(() -> closeInput(process));
      process.inputReader().lines().forEach(_ -> application.invoiceCount.incrementAndGet());
      assertThat(process.waitFor())
          .as(process.errorReader().lines().collect(Collectors.joining("\n")))
          .isZero();
    });
  }

  int getInvoiceCount() {
    return invoiceCount.get();
  }

  /**
   * Waits until the application has finished two more invoices; throws its failure if it has one.
   */
  void awaitProgress() {
    int expectedCount = invoiceCount.get() + 2;
    TestCluster.waitUntil(
        "the application makes progress",
        () -> task.isDone() || invoiceCount.get() >= expectedCount);
    if (task.isDone()) {
      Futures.await(task);
    }
  }

  @Override
  public void close() {
    stop.complete(null);
    Futures.await(task);
  }

  private void runHibernate(TestCluster cluster, String column) {
    try (SessionFactory factory =
        new Configuration()
            .addAnnotatedClass(Invoice.class)
            .setPhysicalNamingStrategy(
                new PhysicalNamingStrategyStandardImpl() {
                  @Override
                  public Identifier toPhysicalColumnName(
                      Identifier name, JdbcEnvironment environment) {
                    return name.getText().equals("customer")
                        ? Identifier.toIdentifier(column)
                        : name;
                  }
                })
            .setJdbcUrl(
                cluster.getJdbcUrl(1, "orders", "useServerPrepStmts=true", "cachePrepStmts=true"))
            .setCredentials(ClusterDirectory.APPLICATION_USER, cluster.getPassword())
            .setProperty("hibernate.connection.autocommit", "true")
            .buildSessionFactory()) {
      while (!Futures.awaitCompletion(stop, Duration.ofMillis(10))) {
        String customer = "hibernate " + column + " " + invoiceCount.get();
        Invoice invoice = new Invoice();
        factory.inTransaction(session -> {
          session.persist(invoice);
          session.refresh(invoice);
          invoice.customer = customer;
        });
        factory.inSession(session ->
            assertThat(
                    session
                        .createSelectionQuery("from Invoice where customer = ?1", Invoice.class)
                        .setParameter(1, customer)
                        .getSingleResult())
                .usingRecursiveComparison()
                .isEqualTo(invoice));
        invoiceCount.incrementAndGet();
      }
    }
  }

  private static void closeInput(Process process) {
    try {
      process.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

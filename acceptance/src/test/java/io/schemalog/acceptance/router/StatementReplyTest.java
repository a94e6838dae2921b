package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static io.schemalog.acceptance.router.RouterFixtures.runMysqlClient;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import io.schemalog.mysql.wire.Command;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts of replies that drivers interpret, and the session settings that change replies. */
class StatementReplyTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void updateReportsMatchedAndChangedRows() throws SQLException {
    createLines("counted");
    String update = "UPDATE counted SET amount = 5 WHERE id = 1;";
    assertThat(
            runMysqlClient(
                    cluster, "-vv", "--execute", "BEGIN;" + update + "ROLLBACK;" + update + update)
                .requireSuccess())
        .containsSubsequence(
            "Rows matched: 2  Changed: 1",
            "Rows matched: 2  Changed: 1",
            "Rows matched: 2  Changed: 0");
  }

  /** The replies exceed the sockets' buffers, so that some are written in parts and others wait. */
  @Test
  void pipelinedRepliesReachASlowClientWholeAndInOrder() throws Exception {
    String note = "n".repeat(9000);
    cluster.execute(
        "orders",
        "CREATE TABLE wide (id INT PRIMARY KEY, note TEXT)",
        "INSERT INTO wide VALUES (1, '" + note + "')");
    String url =
        cluster
            .getJdbcUrl(0, "orders", InterceptingSocketFactory.URL_OPTION)
            .replace(":mysql:", ":mariadb:");
    PacketWriter queries = new PacketWriter();
    for (int number = 1000; number < 3000; number++) {
      queries.setSequence(0).beginPacket().writeInt1(Command.QUERY);
      queries.writeString("SELECT note, id + " + number + " FROM wide WHERE id = 1").endPacket();
    }
    try (Connection _ =
            DriverManager.getConnection(
                url, ClusterDirectory.APPLICATION_USER, cluster.getPassword());
        ExecutorService sender = Executors.newSingleThreadExecutor()) {
      Socket socket = InterceptingSocketFactory.LATEST_SOCKET.get();
      Future<?> sent =
          sender.submit(() -> {
            socket.getOutputStream().write(queries.toByteArray());
            return null;
          });
      InputStream replies = socket.getInputStream();
      for (int number = 1000; number < 3000; ) {
        byte[] header = replies.readNBytes(4);
        byte[] payload = new byte[(header[0] & 0xFF) | (header[1] & 0xFF) << 8];
        // Small reads keep the client slower than the router.
        for (int offset = 0; offset < payload.length; offset += 16) {
          replies.readNBytes(payload, offset, Math.min(16, payload.length - offset));
        }
        if (payload.length > note.length()) {
          assertThat(new String(payload, StandardCharsets.ISO_8859_1))
              .endsWith(note + (char) 4 + ++number);
        }
      }
      sent.get();
    }
  }

  @Test
  void resultColumnsHaveTheTableAlias() throws SQLException {
    createLines("aliased");
    try (Connection connection = cluster.connect("orders");
        Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT a.amount FROM aliased a WHERE line = 1")) {
      row.next();
      assertThat(row.getInt("a.amount")).isEqualTo(5);
      assertThat(row.getMetaData().getTableName(1)).isEqualTo("aliased");
    }
  }

  @Test
  void writesThatImplyOneShardingValueUseOneShard() throws SQLException {
    createLines("implied");
    try (Connection connection = cluster.connect("orders");
        Statement statement =
            connection.createStatement(
                ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_UPDATABLE);
        ResultSet row = statement.executeQuery("SELECT * FROM implied WHERE id = 1 AND line = 1")) {
      row.next();
      row.updateInt("amount", 9);
      row.updateRow();
      execute(
          connection, "DELETE FROM implied WHERE (id = 1 AND line = 2) OR (id = 1 AND line = 3)");
      assertThat(queryRows(connection, "SELECT amount FROM implied")).containsExactly("9");
    }
  }

  @Test
  void latin1StatementIsRefusedOnlyIfItUsesABinaryColumn() throws SQLException {
    createLines("encoded");
    cluster.execute("orders:1", "ALTER TABLE encoded ADD photo BLOB");
    try (Connection connection = cluster.connect("orders", "characterEncoding=Cp1252")) {
      assertFails(
          SqlError.NOT_SUPPORTED,
          () -> execute(connection, "SELECT id FROM encoded WHERE photo = 'é'"));
      cluster.execute("orders:0", "ALTER TABLE encoded ADD photo BLOB");
      cluster.execute("orders", "CREATE TABLE flagged (id INT PRIMARY KEY, flags BIT(16))");
      assertFails(
          SqlError.NOT_SUPPORTED, () -> execute(connection, "INSERT INTO flagged VALUES (1, 'é')"));
      execute(connection, "UPDATE encoded SET name = 'é' WHERE id = 1 AND line = 2");
      assertFails(
          SqlError.NOT_SUPPORTED,
          () -> execute(connection, "INSERT INTO encoded VALUES (1, 3, 0, '', 'é')"));
    }
    assertThat(cluster.queryRows("orders", "SELECT name FROM encoded WHERE line = 2"))
        .containsExactly("é");
  }

  @Test
  void asciiConnectionStoresNoOtherBytes() throws SQLException {
    createLines("plain");
    try (Connection connection = cluster.connect("orders")) {
      execute(connection, "SET NAMES ascii", "UPDATE plain SET name = 'e' WHERE id = 1");
      assertFails(
          SqlError.INCORRECT_VALUE,
          () -> execute(connection, "UPDATE plain SET name = 'é' WHERE id = 1"));
      assertThat(queryRows(connection, "SELECT DISTINCT name FROM plain")).containsExactly("e");
    }
  }

  @Test
  void divisionByZeroFollowsTheSqlMode() throws SQLException {
    createLines("divided");
    String update = "UPDATE divided SET amount = amount / 0 WHERE id = 1";
    String insert = "INSERT INTO divided VALUES (2, 1, 1 DIV 0, '')";
    try (Connection connection = cluster.connect("orders")) {
      execute(connection, "SET sql_mode = 'TRADITIONAL'");
      assertThatThrownBy(() -> execute(connection, update)).hasMessageContaining("Division by 0");
      assertThatThrownBy(() -> execute(connection, insert)).hasMessageContaining("Division by 0");
      execute(connection, "SET sql_mode = 'STRICT_TRANS_TABLES'", update, insert);
      assertThat(queryRows(connection, "SELECT COUNT(*) FROM divided WHERE amount IS NULL"))
          .containsExactly("3");
    }
  }

  @Test
  @RequiresTool(ExternalTool.NODE_MYSQL2)
  void mysql2SendsIntegersExactlyAndReadsChangedRows() throws SQLException {
    createLines("scripted");
    String source =
        """
        (async () => {
          const connection = await require("mysql2/promise").createConnection(
            {uri: process.argv[1], user: "app", password: process.argv[2]});
          const [result] = await connection.execute("UPDATE scripted SET amount = ? / ? WHERE id = 1", [11, 2]);
          console.log(`matched=${result.affectedRows} changed=${result.changedRows}`);
          await connection.query("CREATE TABLE priced (id INT PRIMARY KEY, price DECIMAL(12,2) DEFAULT 30000000)");
          await connection.query("INSERT INTO priced (id) VALUES (1)");
          await connection.execute("UPDATE priced SET price = price * (? / ?) WHERE id = 1", [2, 3]);
          console.log((await connection.query("SELECT price FROM priced"))[0][0].price);
          await connection.end();
        })();
        """;
    assertThat(runNodeScript(source)).contains("matched=2 changed=1", "20000000.00");
  }

  @Test
  void shortenedVarcharThatOlderReleasesCannotConvertIsRefused() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE padded (id INT PRIMARY KEY, country VARCHAR(100))",
        "INSERT INTO padded VALUES (1, 'DE ')");
    assertThatThrownBy(
            () -> cluster.execute("orders", "ALTER TABLE padded MODIFY country VARCHAR(2)"))
        .hasMessageContaining("Data truncated");
  }

  @Test
  @RequiresTool(ExternalTool.PHP)
  void emulatedPdoStatementNeverMislabelsAColumn() {
    String source =
        """
        $options = parse_ini_file($argv[1], false, INI_SCANNER_RAW);
        $connect = fn($database) => new PDO(
            "mysql:host={$options['host']};port={$options['port']};dbname=$database", $options['user'], $options['password']);
        function printRows($select) {
            try {
                $lines = [];
                foreach (range(1, 8) as $id) {
                    $select->execute([$id]);
                    $row = $select->fetch(PDO::FETCH_ASSOC);
                    $lines[] = "{$row['sender']} {$row['receiver']}";
                }
                echo implode(',', array_unique($lines)), PHP_EOL;
            } catch (PDOException $error) {
                echo $error->getCode(), PHP_EOL;
            }
        }
        $admin = $connect('orders');
        $admin->exec('CREATE TABLE parcel (id INT PRIMARY KEY, sender TEXT, receiver TEXT)');
        foreach (range(1, 8) as $id) $admin->exec("INSERT INTO parcel VALUES ($id, 'ann', 'bob')");
        $sql = 'SELECT * FROM parcel WHERE id = ?';
        printRows($select = $connect('orders')->prepare($sql));
        foreach ([0, 1] as $shard) {
            $connect("orders:$shard")->exec('ALTER TABLE parcel MODIFY sender TEXT AFTER receiver');
            printRows($select);
        }
        printRows($select);
        printRows($select = $connect('orders')->prepare($sql));
        foreach (['ADD note TEXT', 'RENAME COLUMN note TO remark', 'DROP receiver, ADD weight INT'] as $clause) {
            $admin->exec("ALTER TABLE parcel $clause");
            printRows($select);
        }
        """;
    assertThat(runPhpScript(source).lines())
        .containsExactly(
            "ann bob", "ann bob", "40001", "HY000", "ann bob", "ann bob", "ann bob", "40001");
  }

  @Test
  @RequiresTool(ExternalTool.NODE_MYSQL2)
  void queuedMysql2WritesDoNotRunOutsideTheirTransaction() throws SQLException {
    createLines("queued");
    String source =
        """
        (async () => {
          const connect = () => require("mysql2/promise").createConnection(
            {uri: process.argv[1], user: "app", password: process.argv[2]});
          const [writer, admin] = [await connect(), await connect()];
          const increment = () => writer.query("UPDATE queued SET amount = amount + 1 WHERE id = 1");
          await writer.beginTransaction();
          await increment();
          await admin.query("ALTER TABLE queued ADD UNIQUE (id, line, amount)");
          await Promise.allSettled([increment(), increment(), increment()]);
          await writer.rollback();
          await increment();
          await Promise.all([writer.end(), admin.end()]);
        })();
        """;
    runNodeScript(source);
    assertThat(cluster.queryRows("orders", "SELECT amount FROM queued ORDER BY line"))
        .containsExactly("6", "7");
  }

  @Test
  void ddlCommitsButIsRefusedIfTheSessionHasBecomeReadOnly() throws SQLException {
    createLines("retained");
    try (Connection connection = cluster.connect("orders", "useLocalSessionState=true");
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN");
      statement.execute("UPDATE retained SET amount = amount + 1 WHERE id = 1");
      statement.execute("SET SESSION TRANSACTION READ ONLY");
      assertThatThrownBy(() -> statement.execute("DROP TABLE retained"))
          .hasMessageContaining("Cannot execute statement in a READ ONLY transaction");
    }
    assertThat(cluster.queryRows("orders", "SELECT amount FROM retained ORDER BY line"))
        .containsExactly("6", "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"connectAttributes: {_client_name: 'other'}", "flags: '-CONNECT_ATTRS'"})
  @RequiresTool(ExternalTool.NODE_MYSQL2)
  void queuedWritesOfAnUnknownDriverDoNotRunOutsideTheirTransaction(String option)
      throws SQLException {
    cluster.execute("orders", "DROP TABLE IF EXISTS pipelined");
    createLines("pipelined");
    String source =
        """
        (async () => {
          const connect = () => require("mysql2/promise").createConnection(
            {uri: process.argv[1], user: "app", password: process.argv[2], %s});
          const [writer, admin] = [await connect(), await connect()];
          const increment = () => writer.query("UPDATE pipelined SET amount = amount + 1 WHERE id = 1");
          await writer.beginTransaction();
          await increment();
          await admin.query("ALTER TABLE pipelined ADD UNIQUE (id, line, amount)");
          await Promise.allSettled([increment(), increment(), increment()]);
          await writer.rollback();
          await increment();
          await Promise.all([writer.end(), admin.end()]);
        })();
        """
            .formatted(option);
    runNodeScript(source);
    assertThat(cluster.queryRows("orders", "SELECT amount FROM pipelined ORDER BY line"))
        .containsExactly("6", "7");
  }

  @Test
  void resultOfSeveralShardsIsUpdatable() throws SQLException {
    createLines("merged");
    try (Connection connection = cluster.connect("orders");
        Statement statement =
            connection.createStatement(
                ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_UPDATABLE);
        ResultSet row = statement.executeQuery("SELECT * FROM merged WHERE amount = 5")) {
      row.next();
      row.updateInt("amount", 9);
      row.updateRow();
      assertThat(queryRows(connection, "SELECT amount FROM merged ORDER BY line"))
          .containsExactly("9", "6");
    }
  }

  @Test
  void functionsDoNotPadAZerofillColumn() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE coded (id INT PRIMARY KEY, code INT(5) ZEROFILL)",
        "INSERT INTO coded VALUES (1, 7)");
    for (String item : List.of("MAX(code)", "COALESCE(code, code)")) {
      assertThat(cluster.queryRows("orders", "SELECT " + item + " FROM coded"))
          .containsExactly("7");
    }
  }

  @Test
  void showVariablesPrintsFlagsAsWords() throws SQLException {
    assertThat(cluster.queryRows("orders", "SHOW VARIABLES LIKE 'autocommit'").getFirst())
        .endsWith("ON");
    assertThat(cluster.queryRows("orders", "SHOW VARIABLES LIKE 'read_only'").getFirst())
        .endsWith("OFF");
  }

  @Test
  @RequiresTool(ExternalTool.PHP)
  void phpGetsTheCommonColumnsWhileOneIsReplaced() throws SQLException {
    cluster.execute(
        "orders", "CREATE TABLE replaced (id INT PRIMARY KEY, fax INT, price INT DEFAULT 10)");
    cluster.execute("orders:0", "ALTER TABLE replaced DROP fax, ADD note INT");
    String source =
        """
        $options = parse_ini_file($argv[1], false, INI_SCANNER_RAW);
        $pdo = new PDO("mysql:host={$options['host']};port={$options['port']}", $options['user'], $options['password']);
        $select = $pdo->prepare('SELECT *, ? FROM replaced WHERE id = ?');
        foreach (range(1, 8) as $id) {
            $pdo->exec("INSERT INTO replaced (id) VALUES ($id)");
            $select->execute([$id, $id]);
            echo $select->fetch()['price'], PHP_EOL;
        }
        """;
    assertThat(runPhpScript(source).lines()).hasSize(8).containsOnly("10");
  }

  private static String runPhpScript(String script) {
    return runPhpScript(cluster, script);
  }

  private static String runPhpScript(TestCluster target, String script) {
    return CommandResult.run(
            List.of("php", "-r", script, "--", RouterFixtures.getOptionFile(target)))
        .requireSuccess();
  }

  @Test
  void changeThatItsOnlyShardRejectsKeepsItsError() throws Exception {
    try (TestCluster single = TestCluster.start(1, 1)) {
      single.execute(
          "orders",
          "CREATE TABLE tag (id INT PRIMARY KEY, code INT)",
          "INSERT INTO tag VALUES (1, 1000)");
      assertThatThrownBy(() -> single.execute("orders", "ALTER TABLE tag MODIFY code TINYINT"))
          .hasMessageContaining("Out of range");
    }
  }

  @Test
  @RequiresTool(ExternalTool.PHP)
  void pdoStatementThatFirstRanAfterARenameIsProtected() throws SQLException {
    cluster.execute(
        "orders", "CREATE TABLE payment (id INT PRIMARY KEY, sender INT, receiver INT)");
    String source =
        """
        $options = parse_ini_file($argv[1], false, INI_SCANNER_RAW);
        $pdo = new PDO("mysql:host={$options['host']};port={$options['port']}", $options['user'], $options['password']);
        $pdo->query('SELECT * FROM payment');
        $pdo->exec('ALTER TABLE payment RENAME COLUMN sender TO payer');
        $select = $pdo->query('SELECT * FROM payment');
        $pdo->exec('ALTER TABLE payment RENAME COLUMN payer TO sender, RENAME COLUMN receiver TO payer');
        try {
            $select->execute();
        } catch (PDOException $error) {
            echo $error->getCode();
        }
        """;
    assertThat(runPhpScript(source)).contains("40001");
  }

  @Test
  @RequiresTool(ExternalTool.PHP)
  void pdoStatementIsProtectedAfterManyOthers() throws SQLException {
    cluster.execute("orders", "CREATE TABLE letter (id INT PRIMARY KEY, sender INT, receiver INT)");
    String source =
        """
        $options = parse_ini_file($argv[1], false, INI_SCANNER_RAW);
        $pdo = new PDO("mysql:host={$options['host']};port={$options['port']}", $options['user'], $options['password']);
        $select = $pdo->query('SELECT * FROM letter');
        foreach (range(1, 600) as $index) {
            $pdo->query("SELECT *, $index FROM letter");
            $pdo->query("SELECT *, $index" . str_repeat(', 0', 1 + $index % 300) . ' FROM letter');
        }
        $pdo->exec('ALTER TABLE letter MODIFY sender INT AFTER receiver');
        try {
            $select->execute();
        } catch (PDOException $error) {
            echo $error->getCode();
        }
        """;
    assertThat(runPhpScript(source)).contains("40001");
  }

  @Test
  @RequiresTool(ExternalTool.NODE_MYSQL2)
  void queuedMysql2WritesAreRefusedAfterAPauseOfTheClient() throws SQLException {
    createLines("delayed_queue");
    String source =
        """
        (async () => {
          const pool = require("mysql2/promise").createPool(
            {uri: process.argv[1], user: "app", password: process.argv[2]});
          const writer = await pool.getConnection();
          const sql = "UPDATE delayed_queue SET amount = amount + 1 WHERE id = 1";
          await writer.beginTransaction();
          await writer.query(sql);
          await pool.query("ALTER TABLE delayed_queue ADD UNIQUE (id, line, amount)");
          writer.connection.query(sql, () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 4500));
          await Promise.allSettled([writer.query(sql), writer.query(sql), writer.rollback()]);
          writer.release();
          await pool.query(sql);
          await pool.end();
        })();
        """;
    runNodeScript(source);
    assertThat(cluster.queryRows("orders", "SELECT amount FROM delayed_queue ORDER BY line"))
        .containsExactly("6", "7");
  }

  @Test
  @RequiresTool(ExternalTool.DBD_MARIADB)
  void reusedPerlStatementNeverTruncatesAWidenedColumn() throws SQLException {
    createLines("balance");
    String source =
        """
        use DBI;
        my $connection = DBI->connect("dbi:MariaDB:orders;mariadb_read_default_file=$ARGV[0];mariadb_server_prepare=1",
                                      'app', $ARGV[1], {RaiseError => 1, PrintError => 0});
        my $select = $connection->prepare('SELECT amount FROM balance WHERE line = ?');
        sub print_amount { print eval { $connection->selectall_arrayref($select, undef, 1)->[0][0] } // $DBI::err, ' ' }
        print_amount();
        $connection->do('ALTER TABLE balance MODIFY amount BIGINT');
        print_amount();
        $connection->do('UPDATE balance SET amount = 5000000000 WHERE id = 1');
        print_amount();
        $select = $connection->prepare($select->{Statement});
        print_amount();
        """;
    assertThat(
            CommandResult.run(
                    List.of(
                        "perl",
                        "-e",
                        source,
                        RouterFixtures.getOptionFile(cluster),
                        cluster.getPassword()))
                .requireSuccess())
        .isEqualToIgnoringWhitespace("5 5 9001 5000000000");
  }

  @Test
  @RequiresTool(ExternalTool.PHP)
  void phpConnectionsNeedNoBudgetForTheirSelectLists() throws Exception {
    String source =
        """
        $options = parse_ini_file($argv[1], false, INI_SCANNER_RAW);
        $pdo = new PDO("mysql:host={$options['host']};port={$options['port']}", $options['user'], $options['password']);
        $pdo->exec('CREATE TABLE item (id INT PRIMARY KEY)');
        $pdo->setAttribute(PDO::ATTR_EMULATE_PREPARES, false);
        $statements = [];
        foreach ([100000, 1000, 1] as $length) {
            try {
                while (true) {
                    $suffix = $length > 1 ? count($statements) : '';
                    $statements[] = $pdo->prepare("SELECT id FROM item WHERE id = '" . str_repeat('0', $length) . "$suffix'");
                }
            } catch (PDOException $error) {
                echo $error->errorInfo[1], ' ';
            }
        }
        $pdo->setAttribute(PDO::ATTR_EMULATE_PREPARES, true);
        foreach (range(1, 400) as $count) $pdo->query('SELECT *' . str_repeat(', 0', $count) . ' FROM item');
        """;
    try (TestCluster small = TestCluster.start(1, 1, "router_heap=64MB")) {
      assertThat(runPhpScript(small, source)).contains("1461 1461 1461");
    }
  }

  /** Charged for each connection, the statements would need four times the router's limit. */
  @Test
  void connectionsShareTheMemoryOfEqualPreparedStatements() throws Exception {
    try (TestCluster small = TestCluster.start(1, 1, "router_heap=64MB")) {
      List<Connection> connections = new ArrayList<>();
      for (int index = 0; index < 64; index++) {
        Connection connection =
            small.connect("orders", "useServerPrepStmts=true", "emulateUnsupportedPstmts=false");
        connections.add(connection);
        connection
            .createStatement()
            .execute("CREATE TABLE IF NOT EXISTS item (id INT PRIMARY KEY)");
        for (int length = 20_000; length < 20_003; length++) {
          PreparedStatement statement =
              connection.prepareStatement(
                  "SELECT COUNT(*) FROM item WHERE id = '" + "0".repeat(length) + "'");
          assertThat(statement.executeQuery().next()).isTrue();
        }
      }
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  private static String runNodeScript(String source) {
    String uri = cluster.getJdbcUrl(0, "orders").replaceAll("^jdbc:|\\?.*", "");
    return CommandResult.run(List.of("node", "-e", source, uri, cluster.getPassword()))
        .requireSuccess();
  }

  private static void createLines(String table) throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE "
            + table
            + " (id INT, line INT, amount INT, name VARCHAR(9), PRIMARY KEY (id, line))",
        "INSERT INTO " + table + " VALUES (1, 1, 5, ''), (1, 2, 6, '')");
  }
}

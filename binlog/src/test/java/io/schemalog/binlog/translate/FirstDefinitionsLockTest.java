package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.binlog.schema.FirstDefinitions;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(MysqlExtension.class)
final class FirstDefinitionsLockTest {
  @Test
  void silentLeaderLosesItsLockAndItsDefinitions(FollowedDatabase database) throws Exception {
    database.execute("CREATE TABLE item (id INT)", "SET lock_wait_timeout = 60");
    try (Connection connection = database.mysql.connect()) {
      // The connection is silent until the ALTER TABLE, which waits for its lock, has ended.
      InvocationHandler handler =
          (_, method, arguments) -> {
            if (Arrays.toString(arguments).contains("SHOW CREATE TABLE")) {
              database.execute("ALTER TABLE item ADD note INT");
            }
            return method.invoke(connection, arguments);
          };
      Connection paused =
          (Connection)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {Connection.class}, handler);

      assertThatThrownBy(() -> FirstDefinitions.read(() -> paused, "orders", database.history))
          .isInstanceOf(SQLException.class);
    }
    assertThat(database.session.queryRows("SHOW COLUMNS FROM item")).hasSize(2);
  }
}

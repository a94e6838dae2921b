package io.schemalog.router.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ConnectionSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayedSettingsTest {
  private static final ReplayedSettings INITIAL =
      ReplayedSettings.create(
          new ReplayedSettings.Login("orders", "shop", false, Collation.SERVER_DEFAULT),
          new ServerDefaults("STRICT_TRANS_TABLES", false));

  @Test
  void modeDecidesWhichTablesATextNames() {
    String sql = "SELECT 'a\\', (SELECT 1 FROM hidden) -- ' FROM item";
    assertThat(((ForwardedSql) parse(INITIAL, sql)).getTables()).containsExactly("item");
    ReplayedSettings changed = apply("SET sql_mode = 'ansi,no_backslash_escapes'");
    assertThat(((ForwardedSql) parse(changed, sql)).getTables()).containsExactly("hidden");
    assertThat(ConnectionSettings.decode(changed.getEncoding()).syntaxModes())
        .containsExactlyInAnyOrder("ANSI_QUOTES", "PIPES_AS_CONCAT", "NO_BACKSLASH_ESCAPES");
  }

  @Test
  void equalStatesHaveEqualEncodings() {
    ReplayedSettings applied =
        apply("SET NAMES utf8mb4, wait_timeout = 5, sql_select_limit = DEFAULT");
    List<String> names = applied.listUnconfirmed(INITIAL);
    assertThat(names).containsExactly("collation_connection");
    assertThat(
            applied
                .withConfirmedValues(names, List.of(Collation.SERVER_DEFAULT.name()))
                .getEncoding())
        .isEqualTo(INITIAL.getEncoding());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SET time_zone = 'a'', sql_log_bin = ''0' | 1231
          SET transaction_isolation = 'SNAPSHOT'   | 1231
          SET NAMES gbk                            | 1115
          SET character_set_client = 28            | 1235
          SET sql_mode = HIGH_NOT_PRECEDENCE       | 1235
          SET sql_mode = 4                         | 1235
          SET sql_auto_is_null = 1                 | 1235
          SET GLOBAL time_zone = 'UTC'             | 1235
          SET insert_id = 5                        | 1235
          """)
  void refusesWhatCouldChangeAnotherSessionOrTheRouting(String sql, int expectedNumber) {
    assertThatThrownBy(() -> apply(sql))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.error().number()).isEqualTo(expectedNumber));
  }

  private static ReplayedSettings apply(String sql) {
    return INITIAL.apply(((SetStatement) parse(INITIAL, sql)).assignments());
  }

  private static ClientStatement parse(ReplayedSettings settings, String sql) {
    return settings.getParser().parseStatement(sql.getBytes(UTF_8));
  }
}

package io.schemalog.protocol.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.placement.PlacementRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MysqlFileTest {
  private static final String VALID =
      """
      database: "shop's #1"
      user: schemalog
      password_file: mysql.secret
      shards:
        - [127.0.0.1:3310, 127.0.0.1:3311, 127.0.0.1:3312]
        - [127.0.0.1:3320, 127.0.0.1:3321, 127.0.0.1:3322]
      placement:
        - {tables: [currency, "it's"], reference: true}
        - {tables: ["django_*"], shard: 1}
        - {tables: [parcel], column: depot_id, function: range, bounds: [100]}
        - {tables: [post], column: id, function: bits, shift: 46, width: 16}
        - {tables: [login], column: email, function: hash, collation: utf8mb4_bin}
        - {tables: ["*"], column: seller_id, function: modulo}
      accounts:
        - {name: shop, password_file: ./mysql.secret}
      confirmations: 2
      zones: {east: [127.0.0.1, app1], west: ["::1"]}
      """;

  @TempDir Path directory;

  @Test
  void sourcesSurviveTheClusterFile() throws IOException {
    MysqlFile.Content content = read(VALID);
    assertThat(content.password()).isEqualTo(" two words ");
    assertThat(content.sources().database()).isEqualTo("shop's #1");
    assertThat(content.accountPasswords()).containsExactly(Map.entry("shop", " two words "));
    assertThat(content.sources().confirmationCount()).isEqualTo(2);
    assertThat(content.sources().zones().findZone("::1")).isEqualTo("west");
    assertThat(content.sources().placement().findRule("django_session"))
        .isEqualTo(new PlacementRule.OnShard(1));
    String text =
        "version: 1\ncluster_id: a\nnodes: {router0: 'a:1', shard0-a: 'b:1', shard0-b: 'c:1', shard0-c: 'd:1', shard1-a: 'e:1', shard1-b: 'f:1', shard1-c: 'g:1'}\n"
            + MysqlFile.formatSection(content.sources());
    assertThat(ClusterFile.parse("cluster.yaml", text.getBytes(UTF_8)).findMysql())
        .isEqualTo(content.sources());
  }

  @Test
  void mistakeIsNamed() {
    assertRefused(", 127.0.0.1:3311, 127.0.0.1:3312", "", "line 5: shard 0 lists 1 server(s)");
    assertRefused(", 127.0.0.1:3312", "", "expected an integer from 0 to 1");
    assertRefused("3312", "3311", "line 5: 127.0.0.1:3311 appears twice");
    assertRefused(":3312", "", "line 5: '127.0.0.1' is not of the form HOST:PORT");
    assertRefused("\npassword_file", "\npassword", "line 3: unknown key 'password'");
    assertRefused("shards:", "ssl_mode: VERIFY_CA\nshards:", "ssl_mode VERIFY_CA needs a ca_file");
    assertRefused("user: schemalog", "", "user is missing");
    assertRefused("\"::1\"", "app1", "app1 is in both zone east and west");
    assertRefused("app1", "db1:3306", "'db1:3306' in zone east is not a host");
    assertRefused("mysql.secret", "other.secret", "cannot read the password_file");
    assertRefused(
        "  - [127.0.0.1:3310, 127.0.0.1:3311, 127.0.0.1:3312]\n  - [",
        "  [",
        "line 5: expected a list");
  }

  @Test
  void shardsOnOneReplicaSetListItsServersAndDifferInTheirDatabases() throws IOException {
    String shared =
        """
        database: shop
        user: schemalog
        password_file: mysql.secret
        ignored_servers: [d:1]
        shards:
          - [a:1, b:1, c:1]
          - {servers: [c:1, b:1, a:1], database: shop_1}
        """;
    MysqlSources sources = read(shared).sources();
    assertThat(sources.listServers()).hasSize(3);
    assertThat(sources.shards())
        .extracting(MysqlSources.Shard::database)
        .containsExactly("shop", "shop_1");
    assertThat(
            new YamlDocument("cluster.yaml")
                .<MysqlSources>parse(
                    MysqlFile.formatSection(sources).replace("mysql:", "").getBytes(UTF_8),
                    new MysqlFile(new YamlDocument("cluster.yaml"))::parseSection))
        .isEqualTo(sources);
    Map<String, String> mistakes =
        Map.of(
            shared.replace("shop_1", "SHOP"), "line 7: c:1 appears twice with database",
            shared.replace("b:1, a:1", "e:1"), "line 7: shards 0 and 1 share c:1, so they must",
            shared.replace("{servers:", "{hosts:"), "line 7: a shard is a list of servers, or has",
            shared.replace("shop_1", "''"), "line 7: the database of shard 1 is empty",
            shared.replace("shop_1", "a.b"), "both names may only have ASCII letters",
            shared.replace("d:1", "a:1"), "a:1 is in both shards and ignored_servers");
    mistakes.forEach(
        (text, expected) -> assertThatThrownBy(() -> read(text)).hasMessageContaining(expected));
  }

  @Test
  void invalidPlacementOrAccountIsNamed() {
    assertRefused("reference: true", "reference: false", "line 8: a placement rule needs");
    assertRefused("shard: 1", "shard: 2", "line 9: shard is '2'; expected an integer from 0 to 1");
    assertRefused("shard: 1", "shard: 1, function: hash", "line 9: the key 'function' is unknown");
    assertRefused("[100]", "[100, 200]", "line 10: bounds has 2 value(s); 2 shards need 1");
    assertRefused("[100]", "[100, 100]", "line 10: bounds must ascend");
    assertRefused("[100]", "[1e3]", "line 10: the bound '1e3' is not a decimal integer");
    assertRefused("shift: 46", "shift: 49", "line 11: shift is '49'");
    assertRefused(", function: hash", "", "line 12: the placement rule lacks 'function'");
    assertRefused("utf8mb4_bin", "sjis_bin", "line 12: hash does not support the collation");
    assertRefused("modulo", "lookup", "line 13: the placement rule lacks 'lookup_table'");
    assertRefused(
        "modulo",
        "lookup, lookup_table: home, key_column: id, shard_column: shard, version_column: version, move_table: currency",
        "the lookup_table 'home' needs a rule with 'shard'");
    assertRefused(
        "modulo",
        "lookup, lookup_table: django_home, key_column: id, shard_column: shard, version_column: version, move_table: currency",
        "the move_table 'currency' must be on the shard of the lookup_table");
    assertRefused("modulo", "mod", "line 13: unknown function 'mod'");
    assertRefused("./mysql.secret", "absent", "line 15: cannot read the password_file");
    assertRefused("name: shop", "user: shop", "line 15: an account has exactly the keys");
    assertRefused("confirmations: 2", "confirmations: 3", "expected an integer from 0 to 2");
  }

  private void assertRefused(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> read(VALID.replace(original, replacement)))
        .isInstanceOf(ClusterConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  private MysqlFile.Content read(String text) throws IOException {
    Files.writeString(directory.resolve("mysql.secret"), "\uFEFF two words \r\n");
    return MysqlFile.read(Files.writeString(directory.resolve("mysql.yaml"), text));
  }
}

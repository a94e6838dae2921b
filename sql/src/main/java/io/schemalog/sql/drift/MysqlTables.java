package io.schemalog.sql.drift;

import io.schemalog.sql.ddl.text.TableText;
import java.util.List;

/**
 * What a repair asks of the shards' MySQL primaries. Each method throws an {@link
 * io.schemalog.catalog.SqlException} with the reason if it has no answer.
 */
public interface MysqlTables {
  TableText getText(int shard, String table);

  /** Returns the text that MySQL gives {@code table} of the {@link IntendedSchema}. */
  TableText replayTable(String table);

  /**
   * Returns the text of {@code table} after {@code statements} have run in a scratch database.
   *
   * @param copiesTables whether they start from an empty copy of the shard's table, or from nothing
   */
  TableText tryStatements(int shard, List<String> statements, String table, boolean copiesTables);
}

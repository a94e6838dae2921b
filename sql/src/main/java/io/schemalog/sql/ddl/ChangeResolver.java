package io.schemalog.sql.ddl;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** A schema change that can be resolved against the tables of any shard. Thread-safe. */
public interface ChangeResolver {
  /** The tables whose versions {@link #resolve} needs, whether or not they exist. */
  List<String> listTableNames();

  /**
   * Returns the net change of each table name, or an empty list if the change has no effect.
   *
   * @param tables holds at least the existing tables among {@link #listTableNames}
   * @param now the value for existing rows of an added column that defaults to the current time
   * @throws SqlException with MySQL's error number, or naming what a cluster cannot enforce
   */
  List<TableChange> resolve(Map<String, TableVersion> tables, Instant now);
}

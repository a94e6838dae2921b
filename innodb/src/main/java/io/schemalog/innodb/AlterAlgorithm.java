package io.schemalog.innodb;

/** The ways in which MySQL executes an {@code ALTER TABLE}, in order of cost. */
public enum AlterAlgorithm {
  /** Changes only metadata. */
  INSTANT,
  /** Keeps the rows where they are, and may read them to build an index. */
  IN_PLACE,
  /** Rewrites the table inside InnoDB. */
  REBUILD,
  /** Inserts each row into a new table. */
  COPY
}

package io.schemalog.router.metadata;

import static io.schemalog.router.metadata.MetadataTable.Type.DATETIME;
import static io.schemalog.router.metadata.MetadataTable.Type.INTEGER;

import java.util.List;

/** The tables of {@code information_schema} about objects that a cluster cannot have. */
final class EmptyTables {
  private static final MetadataTable.Type TEXT = MetadataTable.Type.CASE_SENSITIVE_TEXT;

  static final List<MetadataTable<?>> ALL =
      List.of(
          MetadataTable.ofNoRows("CHECK_CONSTRAINTS")
              .withNulls(TEXT, "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME CHECK_CLAUSE"),
          MetadataTable.ofNoRows("COLUMN_PRIVILEGES")
              .withNulls(TEXT, "GRANTEE TABLE_CATALOG TABLE_SCHEMA TABLE_NAME COLUMN_NAME")
              .withNulls(TEXT, "PRIVILEGE_TYPE IS_GRANTABLE"),
          MetadataTable.ofNoRows("EVENTS")
              .withNulls(TEXT, "EVENT_CATALOG EVENT_SCHEMA EVENT_NAME DEFINER TIME_ZONE EVENT_BODY")
              .withNulls(TEXT, "EVENT_DEFINITION EVENT_TYPE")
              .withNulls(DATETIME, "EXECUTE_AT")
              .withNulls(TEXT, "INTERVAL_VALUE INTERVAL_FIELD SQL_MODE")
              .withNulls(DATETIME, "STARTS ENDS")
              .withNulls(TEXT, "STATUS ON_COMPLETION")
              .withNulls(DATETIME, "CREATED LAST_ALTERED LAST_EXECUTED")
              .withNulls(TEXT, "EVENT_COMMENT")
              .withNulls(INTEGER, "ORIGINATOR")
              .withNulls(TEXT, "CHARACTER_SET_CLIENT COLLATION_CONNECTION DATABASE_COLLATION"),
          MetadataTable.ofNoRows("PARAMETERS")
              .withNulls(TEXT, "SPECIFIC_CATALOG SPECIFIC_SCHEMA SPECIFIC_NAME")
              .withNulls(INTEGER, "ORDINAL_POSITION")
              .withNulls(TEXT, "PARAMETER_MODE PARAMETER_NAME DATA_TYPE")
              .withNulls(
                  INTEGER, "CHARACTER_MAXIMUM_LENGTH CHARACTER_OCTET_LENGTH NUMERIC_PRECISION")
              .withNulls(INTEGER, "NUMERIC_SCALE DATETIME_PRECISION")
              .withNulls(TEXT, "CHARACTER_SET_NAME COLLATION_NAME DTD_IDENTIFIER ROUTINE_TYPE"),
          MetadataTable.ofNoRows("REFERENTIAL_CONSTRAINTS")
              .withNulls(TEXT, "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME")
              .withNulls(TEXT, "UNIQUE_CONSTRAINT_CATALOG UNIQUE_CONSTRAINT_SCHEMA")
              .withNulls(TEXT, "UNIQUE_CONSTRAINT_NAME MATCH_OPTION UPDATE_RULE DELETE_RULE")
              .withNulls(TEXT, "TABLE_NAME REFERENCED_TABLE_NAME"),
          MetadataTable.ofNoRows("ROUTINES")
              .withNulls(TEXT, "SPECIFIC_NAME ROUTINE_CATALOG ROUTINE_SCHEMA ROUTINE_NAME")
              .withNulls(TEXT, "ROUTINE_TYPE DATA_TYPE")
              .withNulls(
                  INTEGER, "CHARACTER_MAXIMUM_LENGTH CHARACTER_OCTET_LENGTH NUMERIC_PRECISION")
              .withNulls(INTEGER, "NUMERIC_SCALE DATETIME_PRECISION")
              .withNulls(TEXT, "CHARACTER_SET_NAME COLLATION_NAME DTD_IDENTIFIER ROUTINE_BODY")
              .withNulls(TEXT, "ROUTINE_DEFINITION EXTERNAL_NAME EXTERNAL_LANGUAGE PARAMETER_STYLE")
              .withNulls(TEXT, "IS_DETERMINISTIC SQL_DATA_ACCESS SQL_PATH SECURITY_TYPE")
              .withNulls(DATETIME, "CREATED LAST_ALTERED")
              .withNulls(TEXT, "SQL_MODE ROUTINE_COMMENT DEFINER CHARACTER_SET_CLIENT")
              .withNulls(TEXT, "COLLATION_CONNECTION DATABASE_COLLATION"),
          MetadataTable.ofNoRows("TABLE_PRIVILEGES")
              .withNulls(TEXT, "GRANTEE TABLE_CATALOG TABLE_SCHEMA TABLE_NAME PRIVILEGE_TYPE")
              .withNulls(TEXT, "IS_GRANTABLE"),
          MetadataTable.ofNoRows("TRIGGERS")
              .withNulls(TEXT, "TRIGGER_CATALOG TRIGGER_SCHEMA TRIGGER_NAME EVENT_MANIPULATION")
              .withNulls(TEXT, "EVENT_OBJECT_CATALOG EVENT_OBJECT_SCHEMA EVENT_OBJECT_TABLE")
              .withNulls(INTEGER, "ACTION_ORDER")
              .withNulls(TEXT, "ACTION_CONDITION ACTION_STATEMENT ACTION_ORIENTATION ACTION_TIMING")
              .withNulls(TEXT, "ACTION_REFERENCE_OLD_TABLE ACTION_REFERENCE_NEW_TABLE")
              .withNulls(TEXT, "ACTION_REFERENCE_OLD_ROW ACTION_REFERENCE_NEW_ROW")
              .withNulls(DATETIME, "CREATED")
              .withNulls(TEXT, "SQL_MODE DEFINER CHARACTER_SET_CLIENT COLLATION_CONNECTION")
              .withNulls(TEXT, "DATABASE_COLLATION"),
          MetadataTable.ofNoRows("VIEWS")
              .withNulls(TEXT, "TABLE_CATALOG TABLE_SCHEMA TABLE_NAME VIEW_DEFINITION CHECK_OPTION")
              .withNulls(TEXT, "IS_UPDATABLE DEFINER SECURITY_TYPE CHARACTER_SET_CLIENT")
              .withNulls(TEXT, "COLLATION_CONNECTION"));

  private EmptyTables() {}
}

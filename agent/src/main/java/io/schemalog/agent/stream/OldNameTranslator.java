package io.schemalog.agent.stream;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.protocol.stream.StreamRecord.Ddl;
import io.schemalog.protocol.stream.StreamRecord.Rows;
import io.schemalog.protocol.stream.StreamRecord.TableEffect;
import io.schemalog.protocol.stream.StreamRecord.TableRows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a reader of release 0.3.0 the old name of each column that has two, which later readers
 * select by themselves. Owned by the event loop.
 */
final class OldNameTranslator {
  private final StreamSource source;
  private final Map<Fingerprint, Fingerprint> translatedFingerprints = new HashMap<>();
  private final Map<Fingerprint, TableDefinition> translatedDefinitions = new HashMap<>();

  OldNameTranslator(StreamSource source) {
    this.source = source;
  }

  /** Returns the definition that a translated or an unchanged record names, or null. */
  @Nullable TableDefinition findDefinition(Fingerprint fingerprint) {
    return translatedDefinitions.getOrDefault(
        fingerprint, source.getHistory().findDefinition(fingerprint));
  }

  byte[] translateRecords(byte[] records) {
    Set<Fingerprint> named = new HashSet<>();
    StreamRecord.forEachFingerprint(records, named::add, _ -> {});
    if (named.stream().allMatch(logged -> logged.equals(translateFingerprint(logged)))) {
      return records;
    }
    ByteWriter writer = new ByteWriter(records.length);
    for (StreamRecord record : StreamRecord.decodeAll(records)) {
      StreamRecord.CODEC.encode(
          switch (record) {
            case Rows rows -> translateRows(rows);
            case Ddl ddl -> translateDdl(ddl);
            default -> record;
          },
          writer);
    }
    return writer.finish();
  }

  private Rows translateRows(Rows rows) {
    List<TableRows> tables =
        rows.tables().stream()
            .map(table ->
                new TableRows(
                    translateFingerprint(table.fingerprint()),
                    table.firstRowNumber(),
                    table.rows()))
            .toList();
    return new Rows(rows.position(), rows.timestampMillis(), tables);
  }

  /** Without its rollout, a rename is not reported as passed while the old name is delivered. */
  private Ddl translateDdl(Ddl ddl) {
    boolean keepsOldName =
        ddl.tables().stream()
            .map(table -> table.after() == null ? null : findDefinition(table.after()))
            .anyMatch(after ->
                after != null
                    && after.columns().stream()
                        .anyMatch(column ->
                            column.alias() != null
                                && ddl.rolloutId() != null
                                && ddl.rolloutId().equals(column.alias().rolloutId())));
    return new Ddl(
        ddl.position(),
        ddl.timestampMillis(),
        ddl.changeId(),
        ddl.sql(),
        keepsOldName ? null : ddl.rolloutId(),
        ddl.tables().stream().map(this::translateEffect).toList());
  }

  private TableEffect translateEffect(TableEffect table) {
    return new TableEffect(
        table.name(),
        table.before() == null ? null : translateFingerprint(table.before()),
        table.after() == null ? null : translateFingerprint(table.after()),
        table.rowSource(),
        table.fillValues());
  }

  private Fingerprint translateFingerprint(Fingerprint fingerprint) {
    TableDefinition logged = source.getHistory().findDefinition(fingerprint);
    if (logged == null || !logged.hasAliases()) {
      return fingerprint;
    }
    return translatedFingerprints.computeIfAbsent(
        fingerprint,
        _ -> {
          TableDefinition translated = logged.withColumns(logged.selectNames(false).columns());
          translatedDefinitions.put(translated.fingerprint(), translated);
          return translated.fingerprint();
        });
  }
}

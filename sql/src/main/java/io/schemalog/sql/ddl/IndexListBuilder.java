package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.IndexDefinition.Kind;
import io.schemalog.catalog.IndexDefinition.Origin;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.ddl.syntax.IndexSpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.syntax.TableClause.AddForeignKey;
import io.schemalog.sql.ddl.syntax.TableClause.AddIndex;
import io.schemalog.sql.ddl.syntax.TableClause.DropColumn;
import io.schemalog.sql.ddl.syntax.TableClause.DropConstraint;
import io.schemalog.sql.ddl.syntax.TableClause.DropIndex;
import io.schemalog.sql.ddl.syntax.TableClause.RenameIndex;
import io.schemalog.sql.ddl.syntax.TableClause.SetIndexVisible;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the index clauses of one statement, given its new columns. As in MySQL, the old indexes
 * that remain are restated in terms of the new columns, the added ones are appended, and then all
 * are named and checked alike. Confined to one thread.
 */
final class IndexListBuilder {

  private final String table;
  private final DdlRules rules;
  private final PendingClauses clauses;
  private final TableDefinition old;
  private final List<Column> columns;
  private final List<IndexSpec> specs = new ArrayList<>();

  IndexListBuilder(
      String table,
      DdlRules rules,
      PendingClauses clauses,
      TableDefinition old,
      List<Column> columns) {
    this.table = table;
    this.rules = rules;
    this.clauses = clauses;
    this.old = old;
    this.columns = columns;
  }

  /** The indexes of the new table, of which the added ones may still lack a name. */
  List<IndexSpec> buildSpecs() {
    old.indexes().forEach(this::carryOverIndex);

    for (TableClause clause : clauses.getAll()) {
      if (clause instanceof AddIndex add) {
        checkIndexName(add.index().name());
        specs.add(add.index());
      } else if (clause instanceof AddForeignKey key) {
        rules.refuseOnCluster("a foreign key");
        List<IndexSpec.Part> parts = key.key().columns().stream().map(IndexSpec.Part::of).toList();
        specs.add(
            new IndexSpec(key.indexName(), Kind.NON_UNIQUE, parts, "", true, Origin.FOREIGN_KEY));
      }
    }
    checkAllClausesMatched();
    for (int index = specs.size() - 1; index >= 0; index--) {
      if (isRedundantForeignKeyIndex(index)) {
        specs.remove(index);
      }
    }
    return specs;
  }

  private void carryOverIndex(IndexDefinition index) {
    String name = index.name();
    if (clauses.takeByName(DropIndex.class, DropIndex::name, name) != null
        || (index.isUnique()
            && clauses.takeByName(
                    DropConstraint.class, drop -> drop.kind() == null ? drop.name() : "", name)
                != null)) {
      return;
    }
    List<IndexSpec.Part> parts = new ArrayList<>();
    for (KeyPart part : index.parts()) {
      IndexSpec.Part restated = restatePart(part);
      if (restated != null) {
        parts.add(restated);
      }
    }
    if (parts.isEmpty() || isNameReused(index)) {
      return;
    }
    Origin origin = index.origin();
    SetIndexVisible visibility =
        clauses.takeByName(SetIndexVisible.class, SetIndexVisible::name, name);
    RenameIndex rename = clauses.takeByName(RenameIndex.class, RenameIndex::oldName, name);
    if (rename != null) {
      checkIndexName(name);
      checkIndexName(rename.newName());
      name = rename.newName();
      origin = Origin.USER;
    }
    specs.add(
        new IndexSpec(
            name,
            index.kind(),
            parts,
            index.comment(),
            visibility == null ? index.visible() : visibility.visible(),
            origin,
            index.parser()));
  }

  /**
   * MySQL has accepted a new index of this name, so it has removed a foreign key's {@code index}.
   */
  private boolean isNameReused(IndexDefinition index) {
    return rules.session() != null
        && index.kind() == Kind.NON_UNIQUE
        && clauses.getAll().stream()
            .anyMatch(clause ->
                clause instanceof AddIndex add && index.name().equalsIgnoreCase(add.index().name()))
        && clauses.getAll().stream()
            .noneMatch(clause ->
                clause instanceof RenameIndex rename
                    && index.name().equalsIgnoreCase(rename.oldName()));
  }

  /**
   * As in MySQL, a column that is dropped and added again stays in its indexes, at its old key
   * length.
   */
  private IndexSpec.@Nullable Part restatePart(KeyPart part) {
    Column oldColumn = old.findColumnById(part.columnId());
    if (oldColumn == null) {
      return new IndexSpec.Part(null, 0, part.descending(), part.expression());
    }
    for (Column column : columns) {
      if (column.name().equalsIgnoreCase(oldColumn.name())
          && old.findColumnById(column.id()) == null) {
        int length =
            part.prefixLength() > 0
                ? part.prefixLength()
                : IndexResolver.getFullLength(oldColumn.type());
        return new IndexSpec.Part(column.name(), length, part.descending(), null);
      }
      if (column.id() == oldColumn.id()) {
        int prefixLength =
            restatePrefix(
                part.prefixLength() + getLabelPrefix(oldColumn.type()),
                oldColumn.type(),
                column.type());
        return new IndexSpec.Part(column.name(), prefixLength, part.descending(), null);
      }
    }
    return null;
  }

  /**
   * MySQL takes the key of an ENUM or SET for a prefix, unless it has as many bytes as the longest
   * value.
   */
  private static int getLabelPrefix(ColumnType type) {
    if (type.kind() != TypeKind.ENUM && type.kind() != TypeKind.SET) {
      return 0;
    }
    List<String> values =
        type.kind() == TypeKind.SET ? List.of(String.join(",", type.labels())) : type.labels();
    long maxLength = values.stream().mapToLong(value -> value.codePoints().count()).max().orElse(0);
    return maxLength * StorageSize.getBytesPerCharacter(type) == StorageSize.countValueBytes(type)
        ? 0
        : IndexResolver.getFullLength(type);
  }

  private static int restatePrefix(int prefixLength, ColumnType oldType, ColumnType newType) {
    long prefixBytes = (long) prefixLength * StorageSize.getBytesPerCharacter(oldType);
    boolean fits =
        IndexResolver.acceptsPrefix(newType)
            && (newType.kind().isLargeObject()
                ? prefixBytes <= newType.maxByteLength()
                : prefixLength <= newType.length());
    return fits ? prefixLength : 0;
  }

  private void checkAllClausesMatched() {
    for (DropColumn drop : clauses.takeAll(DropColumn.class)) {
      throw DdlErrors.createCannotDrop(drop.name());
    }
    // Release 0.4.0 could remove a foreign key's index from the history although MySQL kept it.
    for (DropIndex drop : clauses.takeAll(DropIndex.class)) {
      if (rules.session() == null) {
        throw DdlErrors.createCannotDrop(drop.name());
      }
    }
    for (RenameIndex rename : clauses.takeAll(RenameIndex.class)) {
      if (rules.session() == null) {
        throw DdlErrors.create(
            SqlError.KEY_DOES_NOT_EXIST,
            "Key '%s' doesn't exist in table '%s'",
            rename.oldName(),
            table);
      }
    }
    // Offline, the name may be that of a foreign key or a check.
    for (DropConstraint drop : clauses.takeAll(DropConstraint.class)) {
      if (!rules.isOffline()) {
        throw DdlErrors.create(
            SqlError.CONSTRAINT_NOT_FOUND, "Constraint '%s' does not exist", drop.name());
      }
    }
  }

  /**
   * Of two implicit indexes on the same columns, the later one stays. One of unknown origin stays
   * too.
   */
  private boolean isRedundantForeignKeyIndex(int index) {
    IndexSpec spec = specs.get(index);
    if (spec.origin() != Origin.FOREIGN_KEY) {
      return false;
    }
    for (int otherIndex = 0; otherIndex < specs.size(); otherIndex++) {
      IndexSpec other = specs.get(otherIndex);
      boolean isEarlierEquivalent =
          otherIndex <= index
              && other.origin() == Origin.FOREIGN_KEY
              && other.parts().size() == spec.parts().size();
      if (otherIndex != index
          && !isEarlierEquivalent
          && other.kind() != Kind.FULLTEXT
          && startsWith(other, spec)) {
        return true;
      }
    }
    return false;
  }

  private static boolean startsWith(IndexSpec index, IndexSpec prefix) {
    return index.parts().size() >= prefix.parts().size()
        && IntStream.range(0, prefix.parts().size())
            .allMatch(ordinal -> {
              IndexSpec.Part part = index.parts().get(ordinal);
              String column = part.column();
              return column != null
                  && part.prefixLength() == 0
                  && column.equalsIgnoreCase(prefix.parts().get(ordinal).column());
            });
  }

  private static void checkIndexName(@Nullable String name) {
    if (name == null) {
      return;
    }
    DdlLimits.checkName(name, "index", SqlError.WRONG_INDEX_NAME);
    if (name.equalsIgnoreCase(IndexDefinition.PRIMARY_NAME)) {
      throw DdlErrors.create(SqlError.WRONG_INDEX_NAME, "Incorrect index name '%s'", name);
    }
  }
}

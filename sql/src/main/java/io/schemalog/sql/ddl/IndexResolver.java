package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.IndexDefinition.Kind;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.ddl.syntax.IndexSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Names and checks the indexes of one table against its columns. Confined to one thread. */
final class IndexResolver {
  private static final String FUNCTIONAL_INDEX_NAME = "functional_index";

  private final Map<String, Column> columnsByName;
  private final DdlRules rules;
  private final int maxPartBytes;
  private final Set<String> usedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** {@code columnsByName} must ignore case. */
  IndexResolver(Map<String, Column> columnsByName, DdlRules rules, int maxPartBytes) {
    this.maxPartBytes = maxPartBytes;
    this.columnsByName = columnsByName;
    this.rules = rules;
  }

  static boolean acceptsPrefix(ColumnType type) {
    return type.family() == TypeKind.Family.STRING || type.family() == TypeKind.Family.BYTES;
  }

  /** The length of a key part without a prefix: characters for a string, otherwise bytes. */
  static int getFullLength(ColumnType type) {
    return (int) StorageSize.countValueBytes(type) / StorageSize.getBytesPerCharacter(type);
  }

  List<IndexDefinition> resolveIndexes(List<IndexSpec> specs) {
    if (specs.size() > DdlLimits.MAX_INDEX_COUNT) {
      throw DdlErrors.create(
          SqlError.TOO_MANY_KEYS,
          "Too many keys specified; max %d keys allowed",
          DdlLimits.MAX_INDEX_COUNT);
    }
    return specs.stream().map(this::resolveIndex).toList();
  }

  private IndexDefinition resolveIndex(IndexSpec spec) {
    if (spec.parts().size() > DdlLimits.MAX_KEY_PART_COUNT) {
      throw DdlErrors.create(
          SqlError.TOO_MANY_KEY_PARTS,
          "Too many key parts specified; max %d parts allowed",
          DdlLimits.MAX_KEY_PART_COUNT);
    }
    String name = claimName(spec);
    String comment =
        rules.resolveComment(
            spec.comment(), name, DdlLimits.MAX_COMMENT_LENGTH, SqlError.INDEX_COMMENT_TOO_LONG);
    boolean isOrdered = spec.kind() != Kind.FULLTEXT && spec.kind() != Kind.SPATIAL;
    if (!isOrdered) {
      rules.refuseOnCluster("the " + spec.kind() + " index '" + name + "'");
    }
    List<KeyPart> parts = new ArrayList<>();
    long keyBytes = 0;
    for (IndexSpec.Part part : spec.parts()) {
      if (part.column() == null) {
        rules.refuseOnCluster("the functional index '" + name + "'");
        parts.add(new KeyPart(0, 0, part.descending(), part.expression()));
        continue;
      }
      Column column = getColumn(part.column());
      if (parts.stream().anyMatch(earlier -> earlier.columnId() == column.id())) {
        throw DdlErrors.createDuplicateColumn(part.column());
      }
      ColumnType type = column.type();
      int prefixLength = 0;
      if (isOrdered && type.kind() != TypeKind.SPATIAL) {
        prefixLength = resolvePrefix(column, truncatePrefix(type, part.prefixLength()));
        keyBytes += StorageSize.countKeyBytes(type, prefixLength);
        checkKeyBytes(keyBytes, DdlLimits.MAX_KEY_BYTES);
      }
      parts.add(new KeyPart(column.id(), prefixLength, part.descending(), null));
    }
    // MySQL makes any index on one spatial column a spatial index.
    String firstColumn = spec.parts().getFirst().column();
    boolean isSpatial =
        firstColumn != null && getColumn(firstColumn).type().kind() == TypeKind.SPATIAL;
    return new IndexDefinition(
        name,
        isSpatial ? Kind.SPATIAL : spec.kind(),
        parts,
        comment,
        spec.visible(),
        spec.origin(),
        spec.parser());
  }

  private int truncatePrefix(ColumnType type, int prefixLength) {
    if (!rules.truncates() || !acceptsPrefix(type)) {
      return prefixLength;
    }
    long maxBytes =
        type.kind().isLargeObject() ? Math.min(type.maxByteLength(), maxPartBytes) : maxPartBytes;
    int maxLength = (int) maxBytes / StorageSize.getBytesPerCharacter(type);
    return (prefixLength == 0 ? type.length() : prefixLength) > maxLength
        ? maxLength
        : prefixLength;
  }

  private String claimName(IndexSpec spec) {
    if (spec.kind() == Kind.PRIMARY) {
      if (!usedNames.add(IndexDefinition.PRIMARY_NAME)) {
        throw new SqlException(SqlError.MULTIPLE_PRIMARY_KEYS, "Multiple primary key defined");
      }
      return IndexDefinition.PRIMARY_NAME;
    }
    String name = spec.name() == null ? generateName(spec.parts().getFirst()) : spec.name();
    if (!usedNames.add(name)) {
      throw DdlErrors.create(SqlError.DUPLICATE_KEY_NAME, "Duplicate key name '%s'", name);
    }
    return name;
  }

  private String generateName(IndexSpec.Part firstPart) {
    String base =
        firstPart.column() == null ? FUNCTIONAL_INDEX_NAME : getColumn(firstPart.column()).name();
    String stem = base.substring(0, Math.min(base.length(), DdlLimits.MAX_NAME_LENGTH - 3));
    String name = base;
    for (int suffix = 2;
        usedNames.contains(name) || name.equalsIgnoreCase(IndexDefinition.PRIMARY_NAME);
        suffix++) {
      name = stem + "_" + suffix;
    }
    return name;
  }

  /** A prefix that covers the whole column is recorded as no prefix. */
  private static int resolvePrefix(Column column, int prefixLength) {
    ColumnType type = column.type();
    if (type.kind() == TypeKind.JSON) {
      throw DdlErrors.create(
          SqlError.JSON_USED_AS_KEY, "JSON column '%s' cannot be indexed", column.name());
    }
    if (type.kind().isLargeObject()) {
      if (prefixLength == 0) {
        throw DdlErrors.create(
            SqlError.BLOB_KEY_WITHOUT_LENGTH,
            "BLOB/TEXT column '%s' used in key specification without a key length",
            column.name());
      }
      checkKeyBytes(
          (long) prefixLength * StorageSize.getBytesPerCharacter(type),
          Math.min(type.maxByteLength(), DdlLimits.MAX_KEY_BYTES));
      return prefixLength;
    }
    int fullLength = getFullLength(type);
    if (prefixLength > fullLength
        || (prefixLength > 0 && prefixLength < fullLength && !acceptsPrefix(type))) {
      throw DdlErrors.create(
          SqlError.WRONG_PREFIX_KEY,
          "Incorrect prefix key: '%s' is not a string, or is shorter than the prefix",
          column.name());
    }
    if (acceptsPrefix(type) && type.length() == 0) {
      throw DdlErrors.create(
          SqlError.WRONG_KEY_COLUMN,
          "Column '%s' has length 0 and cannot be indexed",
          column.name());
    }
    return prefixLength == fullLength ? 0 : prefixLength;
  }

  private static void checkKeyBytes(long keyBytes, long maxBytes) {
    if (keyBytes > maxBytes) {
      throw DdlErrors.create(
          SqlError.KEY_TOO_LONG,
          "Specified key was too long; max key length is %d bytes",
          maxBytes);
    }
  }

  private Column getColumn(String name) {
    Column column = columnsByName.get(name);
    if (column == null) {
      throw DdlErrors.create(
          SqlError.KEY_COLUMN_DOES_NOT_EXIST, "Key column '%s' doesn't exist in table", name);
    }
    return column;
  }
}

package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.sql.ddl.syntax.ShownLabels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The rules that tie string, ENUM and SET types to their character set. */
final class StringTypes {
  private static final int MAX_FIXED_LENGTH = 255;
  private static final int MAX_VARIABLE_BYTES = 65_535;
  private static final int MAX_LABEL_LENGTH = 255;
  private static final int MAX_ENUM_LABEL_COUNT = 65_535;

  private static final List<TypeKind> TEXT_KINDS =
      List.of(TypeKind.TINYTEXT, TypeKind.TEXT, TypeKind.MEDIUMTEXT, TypeKind.LONGTEXT);
  private static final Map<TypeKind, TypeKind> BINARY_KINDS =
      Map.of(
          TypeKind.CHAR, TypeKind.BINARY,
          TypeKind.VARCHAR, TypeKind.VARBINARY,
          TypeKind.TINYTEXT, TypeKind.TINYBLOB,
          TypeKind.TEXT, TypeKind.BLOB,
          TypeKind.MEDIUMTEXT, TypeKind.MEDIUMBLOB,
          TypeKind.LONGTEXT, TypeKind.LONGBLOB);

  private StringTypes() {}

  static ColumnType createStringType(
      TypeKind kind, long length, Collation collation, String column, DdlRules rules) {
    int maxLength =
        kind == TypeKind.CHAR || kind == TypeKind.BINARY
            ? MAX_FIXED_LENGTH
            : MAX_VARIABLE_BYTES / collation.maxBytesPerCharacter();
    if (length > maxLength) {
      if (rules.session() != null) {
        return createLargeObjectType(length, collation);
      }
      throw DdlErrors.create(
          SqlError.COLUMN_LENGTH_TOO_BIG,
          "Column length too big for column '%s' (max = %d); use BLOB or TEXT instead",
          column,
          maxLength);
    }
    return applyCollation(kind, (int) length, collation);
  }

  /** The smallest TEXT or BLOB type that holds {@code characterCount} characters. */
  static ColumnType createLargeObjectType(long characterCount, Collation collation) {
    long byteCount = characterCount * collation.maxBytesPerCharacter();
    TypeKind kind =
        TEXT_KINDS.stream()
            .filter(candidate -> ColumnType.of(candidate).maxByteLength() >= byteCount)
            .findFirst()
            .orElse(TypeKind.LONGTEXT);
    return applyCollation(kind, 0, collation);
  }

  static ColumnType createLabeledType(
      TypeKind kind,
      List<String> writtenLabels,
      Collation collation,
      String column,
      DdlRules rules) {
    if (writtenLabels.size() > (kind == TypeKind.SET ? Long.SIZE : MAX_ENUM_LABEL_COUNT)) {
      throw DdlErrors.create(
          SqlError.TOO_BIG_SET, "Too many strings for column %s and %s", column, kind);
    }
    Set<String> distinctLabels = new TreeSet<>(collation.getLabelOrder());
    List<String> labels = new ArrayList<>();
    for (String written : writtenLabels) {
      String label =
          collation.equals(Collations.BINARY) ? written : ValueText.stripTrailingSpaces(written);
      checkLabel(kind, label, column);
      if (!distinctLabels.add(label) && rules.session() == null) {
        throw DdlErrors.create(
            SqlError.DUPLICATE_VALUE_IN_TYPE,
            "Column '%s' has duplicated value '%s' in %s",
            column,
            label,
            kind);
      }
      labels.add(label);
    }
    return new ColumnType(kind, 0, 0, false, false, collation, labels);
  }

  /** Applies {@code CONVERT TO CHARACTER SET}, which keeps a column's capacity in characters. */
  static ColumnType convertType(
      ColumnType type, Collation collation, String column, DdlRules rules) {
    if (type.collation() == null || type.collation().equals(Collations.BINARY)) {
      return type;
    }
    if (type.family() != TypeKind.Family.STRING) {
      // A "?" is a reason to refuse a rollout, but not to stop a shard.
      boolean mayHideCharacters =
          rules.session() == null
              && ShownLabels.mayBeLossy(type)
              && !type.collation().charset().equals(collation.charset());
      List<String> labels = type.labels();
      if (rules.isOffline()
          && (mayHideCharacters
              || !keepsLabels(type, type.collation().charset(), collation.charset()))) {
        labels =
            rereadLabels(labels, type.collation().charset(), collation.charset(), rules.session());
      }
      if (labels.isEmpty()) {
        throw DdlErrors.create(
            SqlError.NOT_SUPPORTED,
            "MySQL reads the bytes of the labels of column '%s' in the new character set, which changes them; use MODIFY for that column first",
            column);
      }
      return createLabeledType(type.kind(), labels, collation, column, rules);
    }
    if (rules.session() != null
        && type.collation().maxBytesPerCharacter() > 1
        && (long) type.length() * collation.maxBytesPerCharacter() > MAX_VARIABLE_BYTES) {
      // MySQL gives a VARCHAR of a multi-byte character set less than its capacity.
      return applyCollation(TypeKind.TEXT, 0, collation);
    }
    return type.kind().isLargeObject()
        ? createLargeObjectType(countCharacters(type), collation)
        : createStringType(type.kind(), type.length(), collation, column, rules);
  }

  /**
   * Returns the text that the bytes of {@code labels} are in {@code to}; none if one is invalid, or
   * MySQL has yet to run the statement.
   */
  private static List<String> rereadLabels(
      List<String> labels, String from, String to, @Nullable LoggedSession session) {
    if (session == null) {
      return List.of();
    }
    List<String> texts = new ArrayList<>();
    for (String label : labels) {
      byte[] bytes = session.server().encodeText(label, from);
      texts.add(session.server().decodeText(bytes, to));
      if (!Arrays.equals(session.server().encodeText(texts.getLast(), to), bytes)) {
        return List.of();
      }
    }
    return texts;
  }

  private static boolean keepsLabels(ColumnType type, String from, String to) {
    String text = String.join("", type.labels());
    return from.equals(to)
        || (from.startsWith("utf8") && to.startsWith("utf8"))
        || (text.chars().allMatch(unit -> unit < 0x80)
            && Arrays.equals(CharacterSets.encode(text, from), CharacterSets.encode(text, to)));
  }

  /** Returns the capacity that CONVERT TO keeps. MySQL takes a declared length for bytes here. */
  static long countCharacters(ColumnType type) {
    return (type.kind().isLargeObject() ? type.maxByteLength() : type.length())
        / StorageSize.getBytesPerCharacter(type);
  }

  private static ColumnType applyCollation(TypeKind kind, int length, Collation collation) {
    return collation.equals(Collations.BINARY)
        ? ColumnType.of(BINARY_KINDS.getOrDefault(kind, kind), length, 0)
        : ColumnType.of(kind, length, 0).withCollation(collation);
  }

  private static void checkLabel(TypeKind kind, String label, String column) {
    if (label.codePointCount(0, label.length()) > MAX_LABEL_LENGTH) {
      throw DdlErrors.create(
          SqlError.LABEL_TOO_LONG, "Too long enumeration/set value for column %s", column);
    }
    if (kind == TypeKind.SET && label.contains(",")) {
      throw DdlErrors.create(
          SqlError.ILLEGAL_VALUE_FOR_TYPE, "Illegal set '%s' value found during parsing", label);
    }
  }
}

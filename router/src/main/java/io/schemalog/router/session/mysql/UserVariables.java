package io.schemalog.router.session.mysql;

import static io.schemalog.mysql.query.VariableSql.MAX_COUNT;
import static io.schemalog.mysql.query.VariableSql.MAX_TOTAL_BYTES;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The user variables of one session, by lower-case name. Owned by its event loop. */
final class UserVariables {
  private final Map<String, UserValue> values = new HashMap<>(0);

  /** The variables whose values MySQL has assigned, but did not fit. */
  private final Set<String> lostNames = new HashSet<>(0);

  private int totalBytes;
  private boolean hasHiddenAssignment;

  boolean isEmpty() {
    return values.isEmpty();
  }

  Set<String> getNames() {
    return values.keySet();
  }

  /** Throws error 9008 if the value was lost, and then lets the variable be assigned again. */
  UserValue getValue(String name) {
    if (lostNames.remove(name)) {
      values.remove(name);
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "The value of @%s was discarded, since a session's user variables can have %d bytes in all; it is now NULL"
              .formatted(name, MAX_TOTAL_BYTES));
    }
    return values.getOrDefault(name, UserValue.UNSET);
  }

  /** Records that MySQL has reported a change of state that no known program explains. */
  void onHiddenAssignment() {
    hasHiddenAssignment = true;
  }

  /** Throws error 1235 if one of {@code names} may have had a value that is lost. */
  void checkKnown(Collection<String> names) {
    for (String name : names) {
      if (hasHiddenAssignment && !values.containsKey(name)) {
        throw new SqlException(
            SqlError.NOT_SUPPORTED,
            "A stored program may have assigned @%s while it was being created or changed; set the variable again"
                .formatted(name));
      }
    }
  }

  /** Throws error 9008 unless all of {@code names} can exist. */
  void checkCapacity(Collection<String> names) {
    if (values.size() + names.stream().filter(name -> !values.containsKey(name)).count()
        > MAX_COUNT) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED, "A session can have " + MAX_COUNT + " user variables");
    }
  }

  void putAll(Map<String, UserValue> changes) {
    for (String name : changes.keySet()) {
      UserValue former = values.put(name, UserValue.UNSET);
      totalBytes -= former == null ? 0 : former.getLength();
    }
    changes.forEach((name, value) -> {
      if (totalBytes + value.getLength() > MAX_TOTAL_BYTES) {
        lostNames.add(name);
      } else {
        totalBytes += value.getLength();
        values.put(name, value);
      }
    });
  }
}

package io.schemalog.plan;

/** What a plan does. Ordinals are encoded: only append constants. */
public enum PlanKind {
  SELECT,
  SELECT_FOR_UPDATE,
  INSERT,
  UPDATE,
  DELETE;

  public boolean isWrite() {
    return this != SELECT && this != SELECT_FOR_UPDATE;
  }
}

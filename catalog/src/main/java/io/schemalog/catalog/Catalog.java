package io.schemalog.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from table name to definition, stored as a Merkle trie over the names' hashes.
 *
 * <p>The trie's shape depends only on its content, so equal catalogs have equal {@link #hash}es
 * whatever their history, and similar catalogs have mostly equal subtrees. A change rebuilds one
 * path and shares the rest. Every subtree is itself a {@code Catalog}, but only a root can be
 * searched or changed.
 */
public final class Catalog {
  /** The name under which clients see every shard's tables. A cluster has one database. */
  public static final String DATABASE_NAME = "orders";

  /** The number of children of a branch. */
  public static final int FANOUT = 16;

  /** The depth at which the 32 bits of a name's hash are used up. */
  public static final int MAX_DEPTH = 8;

  private static final int MAX_LEAF_SIZE = 32;
  private static final int[] NO_HASHES = {};

  public static final Catalog EMPTY = createLeaf(new TreeMap<>());

  private final List<Catalog> children;
  private final List<String> names;
  private final int[] nameHashes;
  private final List<TableDefinition> definitions;
  private final int size;

  /** Computed on demand, so that consecutive changes hash each node once. A race repeats that. */
  private @Nullable Fingerprint hash;

  private Catalog(
      List<Catalog> children,
      List<String> names,
      List<TableDefinition> definitions,
      @Nullable Fingerprint knownHash) {
    this.children = List.copyOf(children);
    this.names = List.copyOf(names);
    this.definitions = List.copyOf(definitions);
    this.nameHashes = names.isEmpty() ? NO_HASHES : new int[names.size()];
    Arrays.setAll(nameHashes, index -> names.get(index).hashCode());
    int tableCount = names.size();
    for (Catalog child : children) {
      tableCount += child.size;
    }
    this.size = tableCount;
    this.hash = knownHash;
  }

  /** Returns the subtree that {@code manifest} describes, given everything that it refers to. */
  public static Catalog assemble(
      CatalogManifest manifest,
      Function<Fingerprint, Catalog> subtrees,
      Function<Fingerprint, TableDefinition> definitions) {
    List<Fingerprint> references = manifest.references();
    return manifest.isBranch()
        ? new Catalog(references.stream().map(subtrees).toList(), List.of(), List.of(), null)
        : new Catalog(
            List.of(), manifest.names(), references.stream().map(definitions).toList(), null);
  }

  public Fingerprint hash() {
    Fingerprint known = hash;
    if (known == null) {
      known = toManifest().computeHash();
      hash = known;
    }
    return known;
  }

  public int size() {
    return size;
  }

  /** Returns the definition of the table {@code name}, without allocating. */
  public @Nullable TableDefinition find(String name) {
    int nameHash = name.hashCode();
    Catalog node = findLeaf(nameHash);
    for (int index = 0; index < node.nameHashes.length; index++) {
      if (node.nameHashes[index] == nameHash && node.names.get(index).equals(name)) {
        return node.definitions.get(index);
      }
    }
    return null;
  }

  /** Returns the table whose name has this {@code hashCode}, unless none or several have it. */
  public @Nullable String findName(int nameHash) {
    Catalog leaf = findLeaf(nameHash);
    String found = null;
    for (int index = 0; index < leaf.nameHashes.length; index++) {
      if (leaf.nameHashes[index] == nameHash) {
        if (found != null) {
          return null;
        }
        found = leaf.names.get(index);
      }
    }
    return found;
  }

  private Catalog findLeaf(int nameHash) {
    Catalog node = this;
    for (int depth = 0; !node.children.isEmpty(); depth++) {
      node = node.children.get(selectChild(nameHash, depth));
    }
    return node;
  }

  /**
   * Returns a catalog in which {@code name} has {@code definition}, or is absent if that is null.
   */
  public Catalog with(String name, @Nullable TableDefinition definition) {
    return update(name, definition, 0);
  }

  /** Visits every table, in no useful order. */
  public void forEach(BiConsumer<String, TableDefinition> action) {
    for (Catalog child : children) {
      child.forEach(action);
    }
    for (int index = 0; index < names.size(); index++) {
      action.accept(names.get(index), definitions.get(index));
    }
  }

  /** Returns a new map of all tables, ordered by name. */
  public NavigableMap<String, TableDefinition> toSortedMap() {
    NavigableMap<String, TableDefinition> tables = new TreeMap<>();
    forEach(tables::put);
    return tables;
  }

  /** Returns the names whose definitions differ from {@code other}'s, skipping equal subtrees. */
  public Set<String> findDifferences(Catalog other) {
    Set<String> differences = new TreeSet<>();
    collectDifferences(other, differences);
    return differences;
  }

  /** Returns the subtrees of a branch, or nothing for a leaf. */
  public List<Catalog> children() {
    return children;
  }

  /** Returns the definitions of a leaf, or nothing for a branch. */
  public List<TableDefinition> leafDefinitions() {
    return definitions;
  }

  public CatalogManifest toManifest() {
    List<Fingerprint> references = new ArrayList<>(children.size() + definitions.size());
    children.forEach(child -> references.add(child.hash()));
    definitions.forEach(definition -> references.add(definition.fingerprint()));
    return new CatalogManifest(names, references);
  }

  /** Returns an equal catalog made of the subtrees in {@code pool}, adding those that it lacks. */
  public Catalog share(Map<Fingerprint, Catalog> pool) {
    Catalog shared = pool.get(hash());
    if (shared == null) {
      shared =
          children.isEmpty()
              ? this
              : new Catalog(
                  children.stream().map(child -> child.share(pool)).toList(),
                  names,
                  definitions,
                  hash());
      pool.put(hash(), shared);
    }
    return shared;
  }

  private Catalog update(String name, @Nullable TableDefinition definition, int depth) {
    if (children.isEmpty()) {
      Catalog leaf = updateLeaf(name, definition);
      return leaf.size > MAX_LEAF_SIZE ? build(leaf.toSortedMap(), depth) : leaf;
    }
    List<Catalog> newChildren = new ArrayList<>(children);
    int childIndex = selectChild(name.hashCode(), depth);
    newChildren.set(childIndex, children.get(childIndex).update(name, definition, depth + 1));
    Catalog branch = new Catalog(newChildren, List.of(), List.of(), null);
    return branch.size > MAX_LEAF_SIZE ? branch : createLeaf(branch.toSortedMap());
  }

  private Catalog updateLeaf(String name, @Nullable TableDefinition definition) {
    int index = Collections.binarySearch(names, name);
    List<TableDefinition> newDefinitions = new ArrayList<>(definitions);
    if (index >= 0 && definition != null) {
      newDefinitions.set(index, definition);
      return new Catalog(List.of(), names, newDefinitions, null);
    }
    List<String> newNames = new ArrayList<>(names);
    if (definition != null) {
      newNames.add(-index - 1, name);
      newDefinitions.add(-index - 1, definition);
    } else if (index >= 0) {
      newNames.remove(index);
      newDefinitions.remove(index);
    }
    return new Catalog(List.of(), newNames, newDefinitions, null);
  }

  private static Catalog build(NavigableMap<String, TableDefinition> tables, int depth) {
    if (tables.size() <= MAX_LEAF_SIZE || depth == MAX_DEPTH) {
      return createLeaf(tables);
    }
    List<NavigableMap<String, TableDefinition>> groups =
        Stream.<NavigableMap<String, TableDefinition>>generate(TreeMap::new).limit(FANOUT).toList();
    tables.forEach((name, definition) ->
        groups.get(selectChild(name.hashCode(), depth)).put(name, definition));
    return new Catalog(
        groups.stream().map(group -> build(group, depth + 1)).toList(), List.of(), List.of(), null);
  }

  private static Catalog createLeaf(NavigableMap<String, TableDefinition> tables) {
    return new Catalog(List.of(), List.copyOf(tables.keySet()), List.copyOf(tables.values()), null);
  }

  /** Uses the high bits of a multiplicative hash first. The language fixes {@code hashCode}. */
  private static int selectChild(int nameHash, int depth) {
    return (nameHash * 0x9E3779B9) << (4 * depth) >>> 28;
  }

  private void collectDifferences(Catalog other, Set<String> differences) {
    if (equals(other)) {
      return;
    }
    if (!children.isEmpty() && !other.children.isEmpty()) {
      for (int index = 0; index < FANOUT; index++) {
        children.get(index).collectDifferences(other.children.get(index), differences);
      }
      return;
    }
    Map<String, TableDefinition> unmatched = other.toSortedMap();
    forEach((name, definition) -> {
      if (!definition.equals(unmatched.remove(name))) {
        differences.add(name);
      }
    });
    differences.addAll(unmatched.keySet());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Catalog catalog && hash().equals(catalog.hash());
  }

  @Override
  public int hashCode() {
    return hash().hashCode();
  }

  @Override
  public String toString() {
    return "catalog " + hash() + " of " + size + " tables";
  }
}

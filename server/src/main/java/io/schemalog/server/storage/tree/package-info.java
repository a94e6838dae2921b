/** The B+ tree of byte strings, its snapshots, and the scheduler that slices long work on it. */
@NullMarked
package io.schemalog.server.storage.tree;

import org.jspecify.annotations.NullMarked;

/** Finds what other DDL has undone of a rollout's changes. */
@NullMarked
package io.schemalog.rollout.audit;

import org.jspecify.annotations.NullMarked;

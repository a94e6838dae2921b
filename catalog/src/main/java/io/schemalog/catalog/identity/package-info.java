/**
 * Column identity across shards: how a change derives each column's lineage, and which columns of
 * two definitions are the same. Everything here is a pure function of definitions.
 */
@NullMarked
package io.schemalog.catalog.identity;

import org.jspecify.annotations.NullMarked;

/** Runnable consumers of the change stream: a billing ledger and a search index. */
@NullMarked
package io.schemalog.examples;

import org.jspecify.annotations.NullMarked;

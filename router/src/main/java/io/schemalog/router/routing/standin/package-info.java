/** Statements and commits on stand-in shards, which run plans. */
@NullMarked
package io.schemalog.router.routing.standin;

import org.jspecify.annotations.NullMarked;

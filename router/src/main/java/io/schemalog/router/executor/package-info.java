/** Executors of statements on MySQL that run in the router itself, with no hop to a server. */
@NullMarked
package io.schemalog.router.executor;

import org.jspecify.annotations.NullMarked;

/**
 * Serves control requests: schema changes, system records, history, pruning and leadership
 * transfer.
 */
@NullMarked
package io.schemalog.server.control;

import org.jspecify.annotations.NullMarked;

/**
 * The record of what clients, routers and readers saw during a run, and the checks of that record
 * against each guarantee. No I/O.
 */
@NullMarked
package io.schemalog.workload.history;

import org.jspecify.annotations.NullMarked;

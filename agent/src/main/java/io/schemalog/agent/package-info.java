/**
 * One member of a shard, and the process that runs it: its log, history, publisher and stream
 * service.
 */
@NullMarked
package io.schemalog.agent;

import org.jspecify.annotations.NullMarked;

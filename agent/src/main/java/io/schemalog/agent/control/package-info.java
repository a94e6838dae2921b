/** The control service: system records, history look-ups, readers and pruning. */
@NullMarked
package io.schemalog.agent.control;

import org.jspecify.annotations.NullMarked;

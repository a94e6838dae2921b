/** Executes the statements of rollouts on MySQL, each exactly once. */
@NullMarked
package io.schemalog.binlog.change;

import org.jspecify.annotations.NullMarked;

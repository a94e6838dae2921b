/** Predicts how MySQL 8.4 executes an {@code ALTER TABLE}, without a server. */
@NullMarked
package io.schemalog.innodb;

import org.jspecify.annotations.NullMarked;

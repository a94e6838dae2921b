/** Table definitions from MySQL: the first ones, and those that logged statements give. */
@NullMarked
package io.schemalog.binlog.schema;

import org.jspecify.annotations.NullMarked;

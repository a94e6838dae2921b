/** The messages between the members of one log, and their encoding. */
@NullMarked
package io.schemalog.replication.message;

import org.jspecify.annotations.NullMarked;

/** Creates cluster directories, and starts and stops the node processes of one machine. */
@NullMarked
package io.schemalog.launcher;

import org.jspecify.annotations.NullMarked;

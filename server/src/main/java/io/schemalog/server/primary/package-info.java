/** What the stand-in's services share. */
@NullMarked
package io.schemalog.server.primary;

import org.jspecify.annotations.NullMarked;

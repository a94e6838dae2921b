/** The query service of a member, and the interface behind which a database runs statements. */
@NullMarked
package io.schemalog.agent.query;

import org.jspecify.annotations.NullMarked;

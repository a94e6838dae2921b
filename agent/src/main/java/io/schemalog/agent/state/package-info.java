/** The replicated state of a shard: what applying the committed log yields on every server. */
@NullMarked
package io.schemalog.agent.state;

import org.jspecify.annotations.NullMarked;

/** Change-stream consumers that check every event and measure their lag. */
@NullMarked
package io.schemalog.workload.consume;

import org.jspecify.annotations.NullMarked;

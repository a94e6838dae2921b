/** What routers report about the statements of their clients. No text in it has a literal. */
@NullMarked
package io.schemalog.protocol.statistics;

import org.jspecify.annotations.NullMarked;

/** The tokens, shapes and syntax trees of the stand-in's queries. */
@NullMarked
package io.schemalog.sql.query.syntax;

import org.jspecify.annotations.NullMarked;

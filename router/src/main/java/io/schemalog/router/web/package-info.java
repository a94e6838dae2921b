/** The read-only status page that routers serve. */
@NullMarked
package io.schemalog.router.web;

import org.jspecify.annotations.NullMarked;

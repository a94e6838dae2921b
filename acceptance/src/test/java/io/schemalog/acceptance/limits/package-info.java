/** Real servers and routers under statements at and beyond the documented limits. */
@NullMarked
package io.schemalog.acceptance.limits;

import org.jspecify.annotations.NullMarked;

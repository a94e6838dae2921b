/** MySQL's rules for single values: strict-mode coercion, ALTER conversion and text form. */
@NullMarked
package io.schemalog.catalog.value;

import org.jspecify.annotations.NullMarked;

/** The sessions of MySQL accounts, and their state on shared MySQL connections. */
@NullMarked
package io.schemalog.router.session.mysql;

import org.jspecify.annotations.NullMarked;

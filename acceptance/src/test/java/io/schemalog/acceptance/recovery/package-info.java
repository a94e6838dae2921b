/** Recovery of real server processes from damaged, old, empty and full disks. */
@NullMarked
package io.schemalog.acceptance.recovery;

import org.jspecify.annotations.NullMarked;

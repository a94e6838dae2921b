/** Durable changes to directories, shared by every module that writes files. */
@NullMarked
package io.schemalog.codec.file;

import org.jspecify.annotations.NullMarked;

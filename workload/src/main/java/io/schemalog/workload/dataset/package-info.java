/**
 * The marketplace tables that benchmarks run on. Every value is a function of its table, key and
 * column name, so any process can check any row without stored expectations.
 */
@NullMarked
package io.schemalog.workload.dataset;

import org.jspecify.annotations.NullMarked;

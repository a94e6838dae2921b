/** Statement statistics and the automatic pause of rollouts, on both backends. */
package io.schemalog.acceptance.statistics;

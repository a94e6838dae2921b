package io.schemalog.workload.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class GeneratorSpreadTest {
  @Test
  void comparesGeneratorsWithinTheSelectedSeconds() {
    GeneratorSpread spread = new GeneratorSpread(1, 2);
    for (long micros : new long[] {200, 10, 50}) {
      Measurements generator = new Measurements();
      generator.getHistogram(Metric.READS, 1000).recordValue(9000);
      generator.getHistogram(Metric.READS, 1001).recordValue(micros);
      generator.getHistogram(Metric.READS, 1002).recordValue(9000);
      spread.addProcess(generator);
    }
    spread.addProcess(new Measurements());

    StringWriter text = new StringWriter();
    spread.print(new PrintWriter(text));

    assertThat(text.toString()).containsIgnoringWhitespaces("p99 of reads 0.20 0.01 0.05 0.20");
  }
}

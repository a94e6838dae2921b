package io.schemalog.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PackedProcessTest {
  @ParameterizedTest
  @CsvSource({"6, 2", "6, 3", "6, 4", "9, 3", "12, 6"})
  void everyThirdServerHasAnotherLoop(int serverCount, int loopCount) {
    for (int firstIndex = 0; firstIndex < 3; firstIndex++) {
      assertThat(
              IntStream.iterate(firstIndex, index -> index < serverCount, index -> index + 3)
                  .map(index -> PackedProcess.chooseLoop(index, serverCount, loopCount)))
          .doesNotHaveDuplicates();
    }
  }
}

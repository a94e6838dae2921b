package io.schemalog.router.web.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.router.web.monitor.Sampler.Sample;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class SamplerTest {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final AtomicLong nanos = new AtomicLong();
  private final AtomicInteger readCount = new AtomicInteger();
  private volatile CompletableFuture<String> answer = CompletableFuture.completedFuture("first");
  private final Sampler<String> sampler = new Sampler<>(this::readAnswer, INTERVAL, nanos::get);

  @Test
  void readsOncePerIntervalAndOnlyOnRequest() {
    assertThat(readCount).hasValue(0);
    sampler.startRead().join();
    advanceClock(Duration.ofSeconds(1));
    assertThat(sampler.getSample()).isEqualTo(new Sample<>("first", 1_000, true, null));
    assertThat(readCount).hasValue(1);
    advanceClock(Duration.ofSeconds(1));
    sampler.startRead().join();
    assertThat(readCount).hasValue(2);
  }

  @Test
  void hungReadBlocksNoRequestAndMakesValueOutdated() {
    sampler.startRead().join();
    answer = new CompletableFuture<>();
    advanceClock(INTERVAL);
    CompletableFuture<Void> read = sampler.startRead();
    assertThat(sampler.getSample().isCurrent()).isTrue();
    advanceClock(Duration.ofSeconds(30));
    assertThat(sampler.getSample())
        .isEqualTo(new Sample<>("first", 32_000, false, "no answer within 5 s"));
    assertThat(sampler.startRead()).isSameAs(read);
    answer.complete("late");
    read.join();

    // The late answer may describe the time of its request.
    answer = new CompletableFuture<>();
    assertThat(sampler.getSample()).isEqualTo(new Sample<>("late", 30_000, false, null));
    answer.complete("last");
  }

  @Test
  void failedReadKeepsValueAsOutdatedUntilNextSuccess() {
    sampler.startRead().join();
    answer = CompletableFuture.failedFuture(new IllegalStateException("refused"));
    advanceClock(INTERVAL);
    sampler.startRead().join();
    assertThat(sampler.getSample().value()).isEqualTo("first");
    assertThat(sampler.getSample().findCurrentValue()).isNull();
    assertThat(sampler.getSample().error()).contains("refused");
    answer = CompletableFuture.completedFuture("second");
    advanceClock(INTERVAL);
    sampler.startRead().join();
    assertThat(sampler.getSample()).isEqualTo(new Sample<>("second", 0, true, null));
  }

  private String readAnswer() {
    readCount.incrementAndGet();
    return answer.join();
  }

  private void advanceClock(Duration duration) {
    nanos.addAndGet(duration.toNanos());
  }
}

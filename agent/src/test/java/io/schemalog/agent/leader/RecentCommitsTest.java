package io.schemalog.agent.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentCommitsTest {
  private final RecentCommits commits = new RecentCommits();

  @Test
  void findsNoLaterCommitAndForgetsTheOldest() {
    long lastMillis = 3L * RecentCommits.MAX_SAMPLE_COUNT * RecentCommits.SAMPLE_INTERVAL_MILLIS;
    for (long millis = 1; millis <= lastMillis; millis++) {
      commits.addCommit(millis, millis);
    }

    for (long millis = lastMillis - 1000; millis <= lastMillis; millis++) {
      assertThat(commits.findCommitIndex(millis).orElseThrow())
          .isBetween(millis - RecentCommits.SAMPLE_INTERVAL_MILLIS, millis - 1);
    }
    assertThat(commits.findCommitIndex(lastMillis + 60_000)).hasValue(lastMillis);
    assertThat(commits.findCommitIndex(lastMillis / 2)).isEmpty();
  }
}

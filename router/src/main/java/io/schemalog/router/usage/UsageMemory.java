package io.schemalog.router.usage;

/** The estimated heap of one {@link UsageRecorder}. A shared client label counts once. */
final class UsageMemory {
  private static final int LABEL_BYTES = 160;

  private long usedBytes;

  long getUsedBytes() {
    return usedBytes;
  }

  void addBytes(long byteCount) {
    usedBytes += byteCount;
  }

  void retainLabel(ClientLabel label) {
    if (label.referenceCount++ == 0) {
      usedBytes += LABEL_BYTES + 2L * label.text.length();
    }
  }

  void releaseLabel(ClientLabel label) {
    if (--label.referenceCount == 0) {
      usedBytes -= LABEL_BYTES + 2L * label.text.length();
    }
  }
}

package io.schemalog.replication.simulation;

import java.util.PriorityQueue;

/** Simulated time. Events of equal time run in the order in which they were scheduled. */
public final class Scheduler {
  private record Event(long timeMillis, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMillis != other.timeMillis
          ? Long.compare(timeMillis, other.timeMillis)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMillis;
  private long scheduledCount;

  public long nowMillis() {
    return nowMillis;
  }

  public long scheduledCount() {
    return scheduledCount;
  }

  public void schedule(long delayMillis, Runnable task) {
    events.add(new Event(nowMillis + delayMillis, scheduledCount++, task));
  }

  void runNextEvent() {
    Event event = events.remove();
    nowMillis = event.timeMillis();
    event.task().run();
  }
}

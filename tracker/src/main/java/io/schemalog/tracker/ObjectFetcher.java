package io.schemalog.tracker;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.tracker.TrackerMessage.Fetch;
import io.schemalog.tracker.TrackerMessage.Fetched;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Fills the {@link ObjectStore}, requesting each object once for all shards. A job that needs an
 * object which another shard is fetching waits for that request. If it fails, one waiter takes
 * over.
 *
 * <p>Only small jobs then stop waiting altogether, so that stalled shards cannot delay a change one
 * after another. Were large ones to do so, an overloaded server would make a cold router request
 * the whole catalog from every shard.
 */
final class ObjectFetcher {
  static final int TIMEOUT_TICKS = 4;

  private static final class Job {
    final HeartbeatLink link;
    final Predicate<MissingObjects> attempt;
    final Runnable onFailure;
    final boolean small;
    boolean waitsForOthers = true;

    Job(HeartbeatLink link, boolean small, Predicate<MissingObjects> attempt, Runnable onFailure) {
      this.link = link;
      this.small = small;
      this.attempt = attempt;
      this.onFailure = onFailure;
    }
  }

  private record Request(
      long id, List<Fingerprint> hashes, long deadlineTick, Job owner, List<Job> waiters) {}

  private final ObjectStore store;
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private final Map<Fingerprint, Request> requestsByHash = new HashMap<>();
  private long nextRequestId;
  private long tick;
  private int jobCount;

  ObjectFetcher(ObjectStore store) {
    this.store = store;
  }

  /**
   * Runs {@code attempt} until it returns true, fetching what it reports missing from {@code link}
   * in between, or runs {@code onFailure} once a fetch fails.
   *
   * @param small whether the job needs a few definitions at most
   */
  void run(
      HeartbeatLink link, boolean small, Predicate<MissingObjects> attempt, Runnable onFailure) {
    jobCount++;
    advance(new Job(link, small, attempt, onFailure));
  }

  boolean isFetching() {
    return jobCount > 0;
  }

  void onFetched(Fetched reply) {
    store.add(reply);
    Request request = requests.get(reply.requestId());
    if (request != null) {
      finish(request, request.hashes().stream().anyMatch(store::contains));
    }
  }

  void onDisconnected(HeartbeatLink link) {
    failRequests(request -> request.owner().link.equals(link));
  }

  void onTick() {
    tick++;
    failRequests(request -> request.deadlineTick() < tick);
  }

  private void advance(Job job) {
    MissingObjects missing =
        new MissingObjects(hash -> job.waitsForOthers && requestsByHash.containsKey(hash));
    if (job.attempt.test(missing)) {
      jobCount--;
      return;
    }
    Fingerprint requestedHash = missing.findRequestedHash();
    if (requestedHash != null) {
      requireNonNull(requestsByHash.get(requestedHash)).waiters().add(job);
    } else if (job.link.getStatus().reachable()) {
      send(job, missing.toFetch(nextRequestId++));
    } else {
      fail(job);
    }
  }

  private void send(Job job, Fetch fetch) {
    List<Fingerprint> hashes =
        Stream.concat(fetch.subtrees().stream(), fetch.definitions().stream()).toList();
    Request request =
        new Request(fetch.requestId(), hashes, tick + TIMEOUT_TICKS, job, new ArrayList<>());
    requests.put(request.id(), request);
    hashes.forEach(hash -> requestsByHash.putIfAbsent(hash, request));
    job.link.send(fetch);
  }

  private void failRequests(Predicate<Request> condition) {
    requests.values().stream()
        .filter(condition)
        .toList()
        .forEach(request -> finish(request, false));
  }

  private void finish(Request request, boolean progressed) {
    requests.remove(request.id());
    for (Fingerprint hash : request.hashes()) {
      requestsByHash.computeIfPresent(
          hash, (_, holder) -> holder.id() == request.id() ? null : holder);
    }
    if (progressed) {
      advance(request.owner());
    } else {
      fail(request.owner());
    }
    for (Job waiter : request.waiters()) {
      waiter.waitsForOthers = progressed || !waiter.small;
      advance(waiter);
    }
  }

  private void fail(Job job) {
    jobCount--;
    job.onFailure.run();
  }
}

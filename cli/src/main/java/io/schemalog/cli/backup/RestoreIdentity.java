package io.schemalog.cli.backup;

import static io.schemalog.launcher.ServerDirectories.STAGING_NAME;

import io.schemalog.agent.RestoreIdMarker;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.RestoreIds;
import io.schemalog.replication.storage.LocalDisk;
import io.schemalog.replication.storage.MemberFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the id of a restore. All its machines must get the same one, however often each repeats
 * the command, and no data that has served may have had it.
 */
final class RestoreIdentity {
  private static final int ID_LENGTH = 16;

  /** What this machine's data shows about the restore that its cluster file names. */
  private enum Evidence {
    NONE,
    /** It is complete or interrupted here, and no primary was elected since. */
    UNUSED,
    USED
  }

  private final Manifest manifest;
  private final String previousId;
  private final Evidence evidence;
  private final SortedSet<String> formerIds = new TreeSet<>();

  /** {@code servers} are those of this machine. */
  RestoreIdentity(
      Manifest manifest, RestoreIds backupIds, ClusterDirectory target, List<NodeName> servers) {
    this.manifest = manifest;
    RestoreIds targetIds = target.config().restoreIds();
    previousId = targetIds.current();
    evidence =
        servers.stream()
            .flatMap(server ->
                listDirectories(target, server)
                    .map(path ->
                        readEvidence(
                            path,
                            targetIds.current(),
                            manifest.positions().get(server.shard()).term())))
            .max(Evidence::compareTo)
            .orElse(Evidence.NONE);
    formerIds.addAll(backupIds.former());
    formerIds.add(backupIds.current());
    formerIds.addAll(targetIds.former());
    if (evidence == Evidence.USED) {
      formerIds.add(targetIds.current());
    }
    formerIds.remove(RestoreIds.NO_ID);
  }

  /**
   * Returns the ids for the cluster file.
   *
   * @param isPartial whether other machines hold servers too
   */
  RestoreIds chooseIds(@Nullable String requestedId, boolean isPartial) {
    String id = requestedId != null ? requestedId : isPartial ? deriveId() : createRandomId();
    if (formerIds.contains(id)) {
      throw new CommandException(
          ExitStatus.FAILURE,
          "restore %s has already served, so nothing was changed; for another restore, pass a new id on every machine, such as --id %s"
              .formatted(id, createRandomId()));
    }
    // Without data, the previous id may be this restore's own, as in a copied cluster file.
    return RestoreIds.of(
        id,
        evidence == Evidence.NONE
            ? Stream.concat(formerIds.stream(), Stream.of(previousId)).toList()
            : formerIds);
  }

  /** Machines whose data has taken part in the same restores derive the same id. */
  private String deriveId() {
    if (evidence == Evidence.NONE) {
      throw new CommandException(
          ExitStatus.FAILURE,
          "this machine has no data that shows which restore it follows, so nothing was changed; add --id with the id that this restore has printed on another machine or, on its first machine, a new one such as --id "
              + createRandomId());
    }
    return Manifest.computeChecksum(manifest.time() + " " + manifest.checksums() + " " + formerIds)
        .substring(0, ID_LENGTH);
  }

  private static String createRandomId() {
    return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  }

  /** Includes the directories that an interrupted restore has prepared. */
  private static Stream<Path> listDirectories(ClusterDirectory target, NodeName server) {
    Path directory = target.getDataDirectory(server);
    return Stream.of(
            directory,
            directory.resolve(STAGING_NAME),
            directory.resolveSibling(STAGING_NAME).resolve(server.toString()))
        .filter(Files::isDirectory);
  }

  private static Evidence readEvidence(Path directory, String currentId, long backupTerm) {
    try (LocalDisk disk = new LocalDisk(directory)) {
      OptionalLong term = MemberFile.readTerm(disk);
      if (term.isEmpty() || !RestoreIdMarker.readId(disk).equals(currentId)) {
        return Evidence.NONE;
      } else if (currentId.equals(RestoreIds.NO_ID)) {
        return term.getAsLong() > 0 ? Evidence.USED : Evidence.NONE;
      }
      // A restored server has term 0 until it meets a peer, and the backup's until an election.
      return term.getAsLong() == 0 || term.getAsLong() == backupTerm
          ? Evidence.UNUSED
          : Evidence.USED;
    } catch (UncheckedIOException _) {
      return Evidence.NONE; // A damaged disk is a reason to restore.
    }
  }
}

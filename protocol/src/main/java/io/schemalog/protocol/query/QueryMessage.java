package io.schemalog.protocol.query;

import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.query.QueryRequest.Cancel;
import io.schemalog.protocol.query.QueryRequest.CheckPrimary;
import io.schemalog.protocol.query.QueryRequest.Commit;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryRequest.GetClock;
import io.schemalog.protocol.query.QueryRequest.GetTerm;
import io.schemalog.protocol.query.QueryRequest.Identify;
import io.schemalog.protocol.query.QueryRequest.Relay;
import io.schemalog.protocol.query.QueryRequest.Rollback;
import io.schemalog.protocol.query.QueryRequest.Witnessed;
import io.schemalog.protocol.query.QueryResponse.Clock;
import io.schemalog.protocol.query.QueryResponse.Failed;
import io.schemalog.protocol.query.QueryResponse.NotPrimary;
import io.schemalog.protocol.query.QueryResponse.Overloaded;
import io.schemalog.protocol.query.QueryResponse.RequestTooOld;
import io.schemalog.protocol.query.QueryResponse.RolledBack;
import io.schemalog.protocol.query.QueryResponse.RouterBehind;
import io.schemalog.protocol.query.QueryResponse.Rows;
import io.schemalog.protocol.query.QueryResponse.ServerBehind;
import io.schemalog.protocol.query.QueryResponse.Term;
import io.schemalog.protocol.query.QueryResponse.Written;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;

/** A message of the query service: routers send requests and servers send responses. */
public sealed interface QueryMessage permits QueryRequest, QueryResponse {
  Codec<QueryMessage> CODEC =
      TaggedCodec.builder(QueryMessage.class)
          .add(1, Execute.class, Execute::encode, Execute::decode)
          .add(2, Commit.class, Commit::encode, Commit::decode)
          .add(3, Rollback.class, Rollback::encode, Rollback::decode)
          .add(4, GetTerm.class, GetTerm::encode, GetTerm::decode)
          .add(5, Identify.class, Identify::encode, Identify::decode)
          .add(6, Relay.class, Relay::encode, Relay::decode)
          .add(7, Witnessed.class, Witnessed::encode, Witnessed::decode)
          .add(8, CheckPrimary.class, (_, _) -> {}, _ -> new CheckPrimary())
          .add(9, Cancel.class, Cancel::encode, Cancel::decode)
          .add(10, GetClock.class, GetClock::encode, GetClock::decode)
          .add(
              11,
              QueryRequest.Credit.class,
              QueryRequest.Credit::encode,
              QueryRequest.Credit::decode)
          .add(
              20,
              QueryRequest.CommitLease.class,
              QueryRequest.CommitLease::encode,
              QueryRequest.CommitLease::decode)
          .add(
              21,
              QueryRequest.ResolveVersion.class,
              QueryRequest.ResolveVersion::encode,
              QueryRequest.ResolveVersion::decode)
          .add(
              22,
              QueryResponse.Version.class,
              QueryResponse.Version::encode,
              QueryResponse.Version::decode)
          .add(
              23,
              QueryRequest.GetSavedSet.class,
              QueryRequest.GetSavedSet::encode,
              QueryRequest.GetSavedSet::decode)
          .add(
              24,
              QueryResponse.Saved.class,
              QueryResponse.Saved::encode,
              QueryResponse.Saved::decode)
          .add(
              25,
              QueryResponse.VersionRequired.class,
              QueryResponse.VersionRequired::encode,
              QueryResponse.VersionRequired::decode)
          .add(
              26,
              QueryRequest.OfferSavedSet.class,
              QueryRequest.OfferSavedSet::encode,
              QueryRequest.OfferSavedSet::decode)
          .add(
              27,
              QueryRequest.AllowCommits.class,
              (_, _) -> {},
              _ -> new QueryRequest.AllowCommits())
          .add(
              28,
              QueryResponse.CommitConnections.class,
              QueryResponse.CommitConnections::encode,
              QueryResponse.CommitConnections::decode)
          .add(
              29,
              QueryRequest.CheckConnections.class,
              QueryRequest.CheckConnections::encode,
              QueryRequest.CheckConnections::decode)
          .add(
              30,
              QueryResponse.ConnectionsChecked.class,
              QueryResponse.ConnectionsChecked::encode,
              QueryResponse.ConnectionsChecked::decode)
          .add(32, Rows.class, Rows::encode, Rows::decode)
          .add(33, Written.class, Written::encode, Written::decode)
          .add(34, Failed.class, Failed::encode, Failed::decode)
          .add(35, RolledBack.class, RolledBack::encode, RolledBack::decode)
          .add(36, RouterBehind.class, RouterBehind::encode, RouterBehind::decode)
          .add(37, ServerBehind.class, ServerBehind::encode, ServerBehind::decode)
          .add(38, NotPrimary.class, NotPrimary::encode, NotPrimary::decode)
          .add(39, Overloaded.class, Overloaded::encode, Overloaded::decode)
          .add(40, RequestTooOld.class, RequestTooOld::encode, RequestTooOld::decode)
          .add(41, Term.class, Term::encode, Term::decode)
          .add(42, Clock.class, Clock::encode, Clock::decode)
          .add(
              43,
              QueryResponse.Chunk.class,
              QueryResponse.Chunk::encode,
              QueryResponse.Chunk::decode)
          .add(
              44,
              QueryResponse.LastChunk.class,
              QueryResponse.LastChunk::encode,
              QueryResponse.LastChunk::decode)
          .add(
              45,
              QueryResponse.DefinitionDiffers.class,
              QueryResponse.DefinitionDiffers::encode,
              QueryResponse.DefinitionDiffers::decode)
          .add(
              46,
              QueryResponse.Unavailable.class,
              QueryResponse.Unavailable::encode,
              QueryResponse.Unavailable::decode)
          .add(
              47,
              QueryResponse.Colocation.class,
              QueryResponse.Colocation::encode,
              QueryResponse.Colocation::decode)
          .add(
              70,
              QueryRequest.GetTableState.class,
              QueryRequest.GetTableState::encode,
              QueryRequest.GetTableState::decode)
          .add(
              71,
              QueryResponse.TableState.class,
              QueryResponse.TableState::encode,
              QueryResponse.TableState::decode)
          .add(72, QueryRequest.KeepAlive.class, (_, _) -> {}, _ -> new QueryRequest.KeepAlive())
          .add(
              73,
              QueryResponse.UnconfirmedKeys.class,
              QueryResponse.UnconfirmedKeys::encode,
              QueryResponse.UnconfirmedKeys::decode)
          .add(
              74,
              QueryRequest.ResultLost.class,
              QueryRequest.ResultLost::encode,
              QueryRequest.ResultLost::decode)
          .build();

  Protocol<QueryMessage> PROTOCOL = new Protocol<>(Service.QUERY, CODEC);
}

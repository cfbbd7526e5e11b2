// Each entry has a type, the numbers of its members in feature versions 1, 2 and 3, and its members
// of version 4 in the order of their introduction. docs/wire-protocol.md says how to extend it.

PIN_STRUCT(AcceptLossRequest, kNew, kNew, 2, value.is_confirmed, value.origin)
PIN_STRUCT(Acceptance, kNew, kNew, 4, value.last_write, value.write_count, value.recent_ids,
    value.has_stored_base, value.aborted_upload, value.void_writes)
PIN_STRUCT(AccessKey, 4, 4, 4, value.secret, value.description, value.creation_time, value.scope,
    value.user, value.expiry_time, value.session_secret)
PIN_STRUCT(AddMonitorRequest, 5, 5, 5, value.id, value.name, value.rack, value.address,
    value.origin)
PIN_STRUCT(Address, 2, 2, 2, value.host, value.port)
PIN_STRUCT(ArchivedNodeRecord, kNew, kNew, 5, value.is_draining, value.is_refilling,
    value.may_share_rack, value.former_racks, value.has_returned_under_lease)
PIN_STRUCT(AuditRequest, 3, 4, 4, value.header, value.cursor, value.allows_missing_sources,
    value.lists_objects)
PIN_STRUCT(AuditResponse, 6, 7, 7, value.record_count, value.verified_bytes, value.damaged_keys,
    value.next_cursor, value.lost_keys, value.has_missing_sources, value.object_records)
PIN_STRUCT(AuditedRecord, kNew, 2, 3, value.record, value.is_intact, value.missing_row_ranges)
PIN_STRUCT(Barrier, 2, 2, 2, value.epoch, value.slots_by_group)
PIN_STRUCT(BatchResult, 2, 2, 2, value.epoch, value.error)
PIN_STRUCT(BlobReference, 3, 3, 3, value.id, value.size, value.layout, value.manifest)
PIN_STRUCT(BlobRows, 3, 3, 4, value.blob, value.first_row, value.row_count, value.skips_renewal)
PIN_STRUCT(Block, 3, 3, 3, value.row, value.checksums, value.data)
PIN_STRUCT(BlockBatch, kNew, kNew, kNew, value.shard, value.ranges, value.work_class,
    value.is_rebuild, value.requires_write_quorum, value.skips_renewal)
PIN_STRUCT(BlockRange, kNew, kNew, kNew, value.blob, value.first_row, value.row_count,
    value.is_staged)
PIN_STRUCT(BlockedGroupCounts, kNew, kNew, kNew, value.unreadable_count, value.unwritable_count)
PIN_STRUCT(Blocker, 6, 6, 6, value.name, value.state, value.group_count, value.action,
    value.transition, value.lease_reason)
PIN_STRUCT(Bucket, 3, 3, 3, value.id, value.creation_time, value.cors_rules,
    value.configuration_revision, value.owner)
PIN_STRUCT(BucketUsage, kNew, kNew, kNew, value.object_count, value.size_bytes)
PIN_STRUCT(BucketVersioning, kNew, kNew, kNew, value.is_enabled, value.has_object_lock,
    value.default_retention)
PIN_STRUCT(ByteRange, 2, 2, 2, value.offset, value.length)
PIN_STRUCT(CertificateValidity, kNew, 3, 3, value.start_time, value.expiry_time,
    value.serves_clients)
PIN_STRUCT(ChangeBucketRequest, kNew, kNew, kNew, value.change, value.arrival)
PIN_STRUCT(ChangeIdentityRequest, kNew, kNew, kNew, value.change, value.origin, value.arrival)
PIN_STRUCT(ChangeNodeRequest, 4, 5, 6, value.action, value.name, value.may_share_rack, value.origin,
    value.rack, value.trusts_monitors)
PIN_STRUCT(ChangeOrigin, 2, 2, 2, value.actor, value.reason)
PIN_STRUCT(ChangeResponse, 3, 3, 3, value.epoch, value.refusal, value.message)
PIN_STRUCT(CheckAnchorRequest, kNew, kNew, kNew, value.header, value.anchor)
PIN_STRUCT(CheckAnchorResponse, kNew, kNew, kNew, value.is_synced, value.is_in_use)
PIN_STRUCT(CheckMaintenanceRequest, 3, 3, 4, value.selector, value.duration, value.min_piece_count,
    value.lease_owner)
PIN_STRUCT(CheckSealRequest, kNew, 1, 1, value.header)
PIN_STRUCT(CheckSealResponse, kNew, 2, 2, value.is_synced, value.is_sealed)
PIN_STRUCT(CheckpointAttempt, 2, 2, 2, value.group, value.epoch)
PIN_STRUCT(ClientLoad, 3, 3, 3, value.reads, value.writes, value.others)
PIN_STRUCT(ClientTraffic, 1, 1, 1, value.by_class)
PIN_STRUCT(ClusterEvent, 7, 7, 7, value.epoch, value.time, value.code, value.origin, value.detail,
    value.subjects, value.slot_count)
PIN_STRUCT(ClusterMap, 8, 8, 8, value.epoch, value.header, value.nodes, value.groups, value.barrier,
    value.buckets, value.access_keys, value.deleted_buckets, value.identities,
    value.versioned_buckets)
PIN_STRUCT(ClusterOverview, 5, 6, 6, value.status, value.leases, value.racks, value.client_history,
    value.events, value.queue, value.usage)
PIN_STRUCT(ClusterStatus, 19, 20, 24, value.epoch, value.time, value.health, value.summary,
    value.health_checks, value.placement_state, value.monitors, value.nodes, value.raw_used_bytes,
    value.raw_capacity_bytes, value.group_count, value.group_count_by_available_pieces,
    value.rebalance, value.rebuilding_slot_count, value.traffic, value.clients,
    value.client_latency_target, value.rebuild_rate_percent, value.gateways, value.feature_version,
    value.raw_reclaimable_bytes, value.usable, value.lost_object_count, value.monitor_reservation)
PIN_STRUCT(CommandBatch, 3, 4, 5, value.time, value.commands, value.origin,
    value.initial_feature_version, value.segment_id)
PIN_STRUCT(ConfigurationId, kNew, kNew, kNew, value.revision, value.bucket)
PIN_STRUCT(ControlRebalanceRequest, 2, 2, 2, value.action, value.origin)
PIN_STRUCT(CorsRule, 6, 6, 6, value.id, value.origins, value.methods, value.request_headers,
    value.exposed_headers, value.max_age_s)
PIN_STRUCT(CountBucketUsageRequest, kNew, kNew, kNew, value.groups)
PIN_STRUCT(CreateBucketRequest, 2, 3, 3, value.name, value.request_id, value.origin, value.owner)
PIN_STRUCT(CreateKeyRequest, 4, 4, 4, value.request_id, value.description, value.scope,
    value.origin, value.user, value.expiry_time)
PIN_STRUCT(CreateKeyRequest::Response, 3, 3, 3, value.epoch, value.access_key, value.secret_key)
PIN_STRUCT(DecodePiecesRequest, kNew, kNew, kNew, value.header, value.batch)
PIN_STRUCT(DefaultRetention, kNew, kNew, kNew, value.mode, value.period, value.is_in_years)
PIN_STRUCT(DeleteBucketRequest, 3, 4, 4, value.bucket, value.step, value.mark_epoch, value.origin)
PIN_STRUCT(DeleteBucketResponse, 2, 2, 2, value.epoch, value.mark_epoch)
PIN_STRUCT(DigestClass, 2, 2, 2, value.hash, value.slots)
PIN_STRUCT(EmptyResponse, 0, 0, 0)
PIN_STRUCT(Encryption, kNew, kNew, kNew, value.mode, value.key_id, value.wrapped_data_key,
    value.customer_key_digest)
PIN_STRUCT(EpochAge, 2, 2, 2, value.epoch, value.age)
PIN_STRUCT(EpochResponse, 1, 1, 1, value.epoch)
PIN_STRUCT(Error, 2, 2, 2, value.code, value.message)
PIN_STRUCT(ExchangeDigestsRequest, 3, 3, 3, value.round, value.sender, value.digests)
PIN_STRUCT(ExchangeRound, 2, 2, 2, value.kind, value.number)
PIN_STRUCT(ExtendMaintenanceRequest, 3, 3, 3, value.selector, value.duration, value.origin)
PIN_STRUCT(FeedCursor, kNew, 2, 2, value.process_id, value.position)
PIN_STRUCT(ForwardToLeaderRequest, kNew, kNew, 4, value.caller_map, value.method, value.payload,
    value.timeout)
PIN_STRUCT(ForwardToLeaderRequest::Response, kNew, kNew, 1, value.payload)
PIN_STRUCT(GarbageReport, 4, 4, 6, value.needs_horizon, value.checkpoint_groups,
    value.marked_attempts, value.item_count, value.is_out_of_space, value.early_horizon_groups)
PIN_STRUCT(GarbageSummary, 3, 3, 3, value.count, value.min_epoch, value.max_epoch)
PIN_STRUCT(GatewayPingRequest, kNew, kNew, kNew, value.padding)
PIN_STRUCT(GatewayPingRequest::Response, kNew, kNew, kNew, value.padding)
PIN_STRUCT(GatewayStatus, 2, 2, 3, value.name, value.version, value.secret_fingerprint)
PIN_STRUCT(GetBackupRequest, 0, 0, 0)
PIN_STRUCT(GetBackupRequest::Response, 2, 2, 2, value.epoch, value.content)
PIN_STRUCT(GetBlocksRequest, 5, 5, 5, value.header, value.blob, value.first_row, value.row_count,
    value.accepts_stored_runs, value.prefetch_row_count)
PIN_STRUCT(GetBlocksResponse, 2, 2, 2, value.blocks, value.stored_runs)
PIN_STRUCT(GetBucketUsageRequest, kNew, kNew, kNew, value.bucket)
PIN_STRUCT(GetCopyRequest, kNew, kNew, kNew, value.key_hash, value.known_tag,
    value.max_content_size)
PIN_STRUCT(GetCopyResponse, kNew, kNew, kNew, value.is_persistent, value.admits_copy,
    value.has_content, value.tag, value.mark, value.copy)
PIN_STRUCT(GetEpochRequest, 0, 0, 2, value.needs_node_confirmation, value.starting_node)
PIN_STRUCT(GetFeatureSupportRequest, kNew, 1, 1, value.directory_version)
PIN_STRUCT(GetFeatureSupportRequest::Response, kNew, 3, 3, value.max_version,
    value.outdated_client_hosts, value.secret_fingerprint, value.lacks_free_space)
PIN_STRUCT(GetLeaderTimeRequest, kNew, kNew, kNew)
PIN_STRUCT(GetMapRequest, 2, 2, 2, value.known_epoch, value.max_wait)
PIN_STRUCT(GetNodeProgressRequest, 1, 1, 1, value.nodes)
PIN_STRUCT(GetNodeProgressRequest::Response, 1, 1, 1, value.progress_by_node)
PIN_STRUCT(GetOverviewRequest, 0, 0, 0)
PIN_STRUCT(GetPiecesRequest, 3, 4, 4, value.header, value.ranges, value.rebuild_bytes,
    value.work_class)
PIN_STRUCT(GetPiecesResponse, 1, 1, 1, value.blocks)
PIN_STRUCT(GetRebalanceStatusRequest, 0, 0, 0)
PIN_STRUCT(GetSettingsRequest, 1, 1, 1, value.name)
PIN_STRUCT(GetStateHashRequest, kNew, 0, 0)
PIN_STRUCT(GetStateHashRequest::Response, kNew, 3, 3, value.applied_index, value.release_version,
    value.hash)
PIN_STRUCT(GetStatusRequest, 0, 0, 0)
PIN_STRUCT(GetSuccessorsRequest, 2, 2, 2, value.header, value.interval)
PIN_STRUCT(GetSuccessorsResponse, 2, 2, 2, value.records, value.remaining_interval)
PIN_STRUCT(GetSummaryRequest, 3, 3, 3, value.header, value.offer, value.checkpoint_epoch)
PIN_STRUCT(GetTagRequest, 2, 2, 2, value.header, value.key, value.history_query)
PIN_STRUCT(GetTagResponse, 3, 3, 3, value.is_synced, value.highest_tag, value.has_staged_writes,
    value.history)
PIN_STRUCT(GetWallTimeRequest, kNew, kNew, kNew)
PIN_STRUCT(GetWallTimeRequest::Response, kNew, kNew, kNew, value.time)
PIN_STRUCT(GetWritesRequest, 2, 2, 2, value.header, value.ids)
PIN_STRUCT(GetWritesResponse, 2, 2, 2, value.processed_count, value.records)
PIN_STRUCT(GroupCheckpoint, 2, 2, 2, value.epoch, value.horizon)
PIN_STRUCT(GroupDelta, 3, 3, 5, value.slots, value.min_changed_epoch, value.checkpoint,
    value.retained_holders, value.early_write_horizon)
PIN_STRUCT(HandshakeMessage, 4, 4, 4, value.wire_versions, value.cluster_id, value.nonce,
    value.proof)
PIN_STRUCT(HealthCheck, 6, 6, 6, value.code, value.severity, value.message, value.remedy,
    value.next_action, value.next_action_time)
PIN_STRUCT(HeartbeatRequest, 21, 22, 30, value.node, value.boot_id, value.sequence_number,
    value.map_epoch, value.is_serving, value.used_bytes, value.piece_bytes, value.backlog_pieces,
    value.traffic, value.incomplete_groups, value.completed_barrier_epoch, value.copied_shards,
    value.runnable_copy_count, value.verified_shards, value.garbage, value.unreachable_nodes,
    value.lost_keys, value.is_disk_full, value.is_disk_stalled, value.disk_failure, value.version,
    value.write_probe_age, value.space, value.lost_count_by_group, value.stalled_groups,
    value.durable_map_epoch, value.needed_holders, value.stalled_copies,
    value.excess_bytes_by_group, value.groups_with_void_proofs)
PIN_STRUCT(HeartbeatResponse, 5, 6, 7, value.epoch, value.move_bytes_per_second,
    value.rebuild_bytes_per_second, value.checkpoint_attempts, value.suspected_nodes,
    value.should_probe_writes, value.required_durable_epoch)
PIN_STRUCT(HistoryQuery, kNew, kNew, kNew, value.write_id, value.request_age, value.is_ordered,
    value.ignores_tag_revisions, value.has_failed)
PIN_STRUCT(HistorySegment, kNew, kNew, 2, value.first_epoch, value.id)
PIN_STRUCT(Identity, kNew, kNew, kNew, value.id, value.creation_time, value.revision,
    value.policies, value.trust_policy, value.limits)
PIN_STRUCT(IdentityChange, kNew, kNew, kNew, value.name, value.id, value.base_revision, value.value,
    value.adopted_buckets)
PIN_STRUCT(ImportKeyRequest, kNew, 5, 5, value.access_key, value.secret_key, value.description,
    value.scope, value.origin, value.user, value.expiry_time)
PIN_STRUCT(InitializePlacementRequest, 2, 2, 2, value.group_count, value.origin)
PIN_STRUCT(InitializePlacementRequest::Response, 2, 2, 2, value.epoch, value.group_count)
PIN_STRUCT(InstallMapRequest, 1, 1, 1, value.update)
PIN_STRUCT(KeyHistory, kNew, kNew, kNew, value.version_delay, value.unconditional_version_delay,
    value.pending_write_delay, value.predecessor_count)
PIN_STRUCT(KeyScope, 2, 3, 4, value.is_read_only, value.buckets, value.prefix, value.is_append_only)
PIN_STRUCT(KeyStatus, 4, 4, 4, value.access_key, value.description, value.creation_time,
    value.scope, value.user, value.expiry_time)
PIN_STRUCT(LatencyHistogram, 2, 2, 2, value.counts, value.total_microseconds)
PIN_STRUCT(LeaderArrival, kNew, kNew, kNew, value.leadership_id, value.min_time, value.max_time)
PIN_STRUCT(LeaderTime, kNew, kNew, kNew, value.leadership_id, value.since_election)
PIN_STRUCT(Lease, 6, 8, 8, value.state, value.epoch, value.duration, value.expiry_time,
    value.reason, value.covers_rack, value.is_process_only, value.holder)
PIN_STRUCT(LeaseListResponse, 3, 3, 4, value.epoch, value.leases, value.queue,
    value.monitor_reservation)
PIN_STRUCT(LeaseStatus, 10, 12, 12, value.node, value.rack, value.state, value.reason,
    value.covers_rack, value.is_up, value.is_overrun, value.duration, value.expiry_time,
    value.rebuild_time, value.holder, value.is_process_only)
PIN_STRUCT(Lifecycle, kNew, kNew, kNew, value.rules, value.transition_min_size)
PIN_STRUCT(LifecycleFilter, kNew, kNew, kNew, value.form, value.prefix, value.tags,
    value.size_greater_than, value.size_less_than)
PIN_STRUCT(LifecycleRule, kNew, kNew, kNew, value.id, value.is_enabled, value.filter, value.days,
    value.date, value.removes_expired_markers, value.noncurrent_days, value.kept_noncurrent_count,
    value.upload_days)
PIN_STRUCT(ListChildrenRequest, 2, 2, 2, value.header, value.parent)
PIN_STRUCT(ListChildrenResponse, 2, 2, 2, value.children, value.log_position)
PIN_STRUCT(ListEventsRequest, 3, 3, 3, value.max_count, value.subject, value.code_prefix)
PIN_STRUCT(ListEventsRequest::Response, 3, 3, 4, value.epoch, value.events, value.is_truncated,
    value.is_unconfirmed)
PIN_STRUCT(ListKeysRequest, 0, 0, 0)
PIN_STRUCT(ListKeysRequest::Response, 1, 1, 1, value.keys)
PIN_STRUCT(ListMaintenanceRequest, 0, 0, 0)
PIN_STRUCT(ListPartsRequest, 3, 3, 3, value.header, value.upload_key, value.range)
PIN_STRUCT(ListPartsResponse, 2, 2, 2, value.is_synced, value.parts)
PIN_STRUCT(ListRequest, 7, 7, 7, value.epoch, value.bucket, value.prefix, value.delimiter,
    value.first_name, value.max_version_count, value.kind)
PIN_STRUCT(ListResponse, 4, 4, 4, value.epoch, value.groups, value.versions, value.next_name)
PIN_STRUCT(ListSupersededBlobsRequest, kNew, kNew, 2, value.header, value.includes_unrenewed)
PIN_STRUCT(ListUnlinkedBlobsRequest, kNew, kNew, 2, value.header, value.first)
PIN_STRUCT(ListWritesRequest, 3, 3, 3, value.header, value.first_id, value.last_timestamp_us)
PIN_STRUCT(ListedVersion, 6, 6, 6, value.name, value.tag, value.is_tombstone, value.size,
    value.etag, value.modification_time, value.extension)
PIN_STRUCT(LocateRequest, 2, 2, 2, value.header, value.key)
PIN_STRUCT(LocateResponse, 3, 3, 3, value.is_synced, value.record, value.has_verified_pieces)
PIN_STRUCT(LogInterval, 2, 2, 2, value.first_position, value.end_position)
PIN_STRUCT(MaintenanceResponse, 8, 8, 8, value.epoch, value.refusal, value.nodes,
    value.affected_group_count, value.min_available_pieces, value.warnings,
    value.was_already_granted, value.leases)
PIN_STRUCT(MapDelta, 8, 8, 8, value.epoch, value.header, value.nodes, value.groups, value.barrier,
    value.buckets, value.access_keys, value.deleted_buckets, value.identities,
    value.versioned_buckets)
PIN_STRUCT(MapHeader, 10, 12, 16, value.placement_state, value.monitors, value.rebalance_state,
    value.settings, value.write_horizon, value.next_write_horizon, value.deleting_buckets,
    value.fence_epoch, value.placement_id, value.epoch_ages, value.feature_version,
    value.witness_epoch, value.history_segments, value.reopening_groups, value.archived_records,
    value.version_3_epoch)
PIN_STRUCT(MapIdentity, kNew, kNew, 3, value.placement_id, value.epoch, value.segment_id)
PIN_STRUCT(MapUpdate, 3, 4, 5, value.snapshot, value.deltas, value.placement_id,
    value.lacks_access_keys, value.history_segments, value.configurations)
PIN_STRUCT(MemberDelays, kNew, kNew, kNew, value.sync, value.pause_per_second, value.round_trip)
PIN_STRUCT(MonitorChange, 2, 2, 2, value.time, value.origin)
PIN_STRUCT(MonitorIdentity, 2, 2, 2, value.cluster_id, value.id)
PIN_STRUCT(MonitorInfo, 5, 5, 5, value.id, value.name, value.rack, value.address, value.is_voter)
PIN_STRUCT(MonitorReservationStatus, kNew, kNew, 2, value.monitor, value.expiry_time)
PIN_STRUCT(MonitorState, 8, 9, 10, value.map, value.node_records, value.traffic, value.rebalance,
    value.throttle_bytes_per_second, value.used_monitor_ids, value.events, value.monitor_change,
    value.renamed_monitor_racks, value.reserved_monitor, value.bucket_configurations)
PIN_STRUCT(MonitorStatus, 8, 8, 8, value.name, value.rack, value.address, value.is_leader,
    value.is_in_quorum, value.is_voter, value.id, value.version)
PIN_STRUCT(NodeInfo, 15, 15, 16, value.name, value.rack, value.address, value.capacity_bytes,
    value.disk_id, value.boot_id, value.is_up, value.membership, value.start_epoch,
    value.fence_epoch, value.catch_up_epoch, value.has_reported, value.incomplete_groups,
    value.lease, value.is_disk_full, value.is_declared_lost)
PIN_STRUCT(NodeProcess, 2, 2, 2, value.node, value.boot_id)
PIN_STRUCT(NodeProgress, 8, 8, 8, value.info, value.is_serving, value.is_refilling,
    value.heartbeat_sequence_number, value.backlog_pieces, value.slot_count, value.piece_bytes,
    value.expected_piece_bytes)
PIN_STRUCT(NodeRecord, 7, 8, 9, value.usage, value.down_time, value.lease_time,
    value.lease_end_epoch, value.is_draining, value.is_refilling, value.may_share_rack,
    value.former_racks, value.has_returned_under_lease)
PIN_STRUCT(NodeSelector, 2, 3, 3, value.nodes, value.racks, value.is_process_only)
PIN_STRUCT(NodeSpace, kNew, kNew, 5, value.reclaimable_bytes, value.capacity_bytes,
    value.writable_capacity_bytes, value.file_system_free_bytes, value.file_system_id)
PIN_STRUCT(NodeStatus, 16, 16, 18, value.name, value.rack, value.address, value.state, value.is_up,
    value.is_in, value.is_leased, value.is_catching_up, value.used_bytes, value.capacity_bytes,
    value.slot_count, value.backlog_pieces, value.state_time, value.transitions,
    value.garbage_items, value.version, value.reclaimable_bytes, value.awaits_admission)
PIN_STRUCT(NodeUsage, 3, 3, 3, value.used_bytes, value.piece_bytes, value.traffic)
PIN_STRUCT(NodeVersion, 2, 2, 2, value.node, value.fence_epoch)
PIN_STRUCT(ObjectAttributes, 4, 4, 4, value.etag, value.modification_time, value.metadata,
    value.upload_id, value.superseded_date, value.lock)
PIN_STRUCT(ObjectKey, 5, 5, 5, value.bucket, value.name, value.kind, value.upload_id,
    value.part_number, value.version_id)
PIN_STRUCT(ObjectLock, kNew, kNew, kNew, value.retention, value.has_legal_hold)
PIN_STRUCT(PartRange, 2, 2, 2, value.first, value.last)
PIN_STRUCT(PartRun, kNew, kNew, kNew, value.part_size, value.part_count)
PIN_STRUCT(PartVersion, 5, 5, 5, value.number, value.tag, value.is_saved, value.blob,
    value.attributes)
PIN_STRUCT(PingRequest, 0, 0, 0)
PIN_STRUCT(PlacementGroup, 3, 3, 5, value.slots, value.min_changed_epoch, value.checkpoint,
    value.retained_holders, value.early_write_horizon)
PIN_STRUCT(PlanRebalanceRequest, 1, 1, 1, value.throttle_bytes_per_second)
PIN_STRUCT(PlannedMove, 3, 3, 3, value.shard, value.source, value.destination)
PIN_STRUCT(PollFeedRequest, kNew, 5, 5, value.cursor, value.placement_id, value.witness_epoch,
    value.group, value.ownership_epoch, value.initial_backlog_count)
PIN_STRUCT(PollFeedResponse, kNew, 5, 5, value.monitor, value.is_recovered, value.confirms_map,
    value.cursor, value.key_hashes)
PIN_STRUCT(ProbeRequest, 0, 1, 4, value.announcements, value.caller_map, value.forwards_heartbeat,
    value.attempts)
PIN_STRUCT(ProbeResponse, 7, 8, 12, value.monitor, value.is_recovered, value.epoch, value.leader,
    value.placement_id, value.has_unapplied_entries, value.version, value.start_time,
    value.history_conflict, value.is_history_accepted, value.later_attempts, value.uptime,
    value.feed_end)
PIN_STRUCT(PutBlocksRequest, 4, 4, 5, value.header, value.blob, value.begin_epoch, value.blocks,
    value.is_superseded, value.placement_hash)
PIN_STRUCT(PutCopyRequest, kNew, kNew, kNew, value.key_hash, value.invalid_tag, value.tag,
    value.mark, value.second_home, value.copy, value.is_passed_on)
PIN_STRUCT(PutCopyResponse, kNew, kNew, kNew, value.is_persistent)
PIN_STRUCT(PutWriteRequest, 6, 6, 7, value.header, value.record, value.blocks, value.should_repair,
    value.is_write_back, value.is_repeated, value.proposal, value.is_key_stored, value.request_age)
PIN_STRUCT(PutWriteResponse, 5, 5, 6, value.is_synced, value.has_pieces, value.highest_tag,
    value.has_other_versions, value.repair_outcome, value.concurrent_proposal,
    value.is_free_of_stages, value.has_earlier_write)
PIN_STRUCT(QueuedRequestStatus, 3, 4, 4, value.nodes, value.reason, value.arrival_time,
    value.holder)
PIN_STRUCT(RackPlan, 7, 7, 7, value.rack, value.slot_count, value.planned_slot_count,
    value.capacity_bytes, value.used_bytes, value.planned_used_bytes, value.node_count)
PIN_STRUCT(RackSafety, 6, 7, 7, value.rack, value.is_leased, value.has_enough_pieces,
    value.keeps_monitor_majority, value.leaves_spare_piece, value.safe_nodes, value.refusal)
PIN_STRUCT(RaftMember, 5, 5, 5, value.id, value.name, value.rack, value.address, value.is_voter)
PIN_STRUCT(RaiseFeatureVersionRequest, kNew, 1, 1, value.origin)
PIN_STRUCT(RangeSummary, 2, 2, 2, value.range, value.hash)
PIN_STRUCT(ReadCopy, kNew, kNew, kNew, value.record, value.record_checksum, value.content_checksum,
    value.content)
PIN_STRUCT(ReadMark, kNew, kNew, kNew, value.witness_epoch, value.cursors)
PIN_STRUCT(ReadRequest, 6, 6, 6, value.header, value.key, value.range, value.max_row_count,
    value.max_blob_count, value.accepts_stored_runs)
PIN_STRUCT(ReadResponse, 6, 6, 6, value.is_synced, value.record, value.has_pieces, value.blocks,
    value.omits_blob_list, value.stored_runs)
PIN_STRUCT(RebalancePlan, 6, 6, 6, value.epoch, value.move_count, value.total_bytes,
    value.throttle_bytes_per_second, value.estimated_duration, value.racks)
PIN_STRUCT(RebalanceProgress, 6, 6, 6, value.start_epoch, value.moved_bytes, value.total_bytes,
    value.total_move_count, value.planned_capacities, value.interrupted_shards)
PIN_STRUCT(RebalanceStatus, 11, 11, 12, value.state, value.moved_bytes, value.total_bytes,
    value.total_move_count, value.remaining_move_count, value.waiting_move_count,
    value.throttle_bytes_per_second, value.measured_bytes_per_second, value.remaining_duration,
    value.destination_racks, value.rate_percent, value.was_cancelled)
PIN_STRUCT(Refusal, 7, 7, 7, value.code, value.message, value.unsafe_group_count,
    value.unsafe_groups, value.blockers, value.safe_nodes, value.unsafe_nodes)
PIN_STRUCT(RegisterNodeRequest, 8, 8, 8, value.name, value.rack, value.address,
    value.capacity_bytes, value.disk_id, value.boot_id, value.previous_start_epoch,
    value.placement_id)
PIN_STRUCT(ReleaseMaintenanceRequest, 2, 2, 3, value.selector, value.origin, value.lease_owners)
PIN_STRUCT(RemoveMonitorRequest, 2, 2, 2, value.name, value.origin)
PIN_STRUCT(RenameRackRequest, kNew, 3, 3, value.name, value.new_name, value.origin)
PIN_STRUCT(RenewMaintenanceRequest, 1, 1, 6, value.renewal_id, value.reserved_monitor,
    value.reservation_duration, value.previous_start_time, value.is_withdrawal,
    value.reserves_machine)
PIN_STRUCT(ReportHealthRequest, kNew, 6, 6, value.process, value.clock_offset, value.certificates,
    value.monitor_free_bytes, value.read_error_count, value.read_error_age, value.delays)
PIN_STRUCT(ReportHealthRequest::Response, kNew, 1, 1, value.time, value.is_slow_monitor)
PIN_STRUCT(ReportReachabilityRequest, kNew, kNew, kNew, value.process_id, value.gateway_name,
    value.probe_id, value.unconfirmed_nodes, value.silence_by_unreachable_node,
    value.blocked_groups, value.is_excluded)
PIN_STRUCT(ReportReachabilityRequest::Response, kNew, kNew, kNew, value.probe_id, value.is_excluded)
PIN_STRUCT(ReportTrafficRequest, 3, 4, 5, value.traffic, value.gateway_name, value.version,
    value.slow_nodes, value.secret_fingerprint)
PIN_STRUCT(ReportTrafficRequest::Response, kNew, kNew, kNew, value.slow_nodes)
PIN_STRUCT(RequestAttempt, kNew, kNew, 4, value.invocation_hash, value.number, value.signing_time,
    value.age)
PIN_STRUCT(RequestLoad, 5, 5, 5, value.request_count, value.server_error_count, value.body_bytes,
    value.median_latency, value.p99_latency)
PIN_STRUCT(RequestMaintenanceRequest, 8, 8, 8, value.selector, value.duration, value.reason,
    value.should_wait, value.timeout, value.renewal_id, value.origin, value.min_piece_count)
PIN_STRUCT(RequestStatistics, 4, 4, 4, value.latency, value.client_error_count,
    value.server_error_count, value.body_bytes)
PIN_STRUCT(ReservedMonitor, kNew, kNew, 5, value.id, value.renewal_id, value.duration,
    value.previous_start_time, value.reserves_machine)
PIN_STRUCT(RetainedHolder, kNew, kNew, 2, value.slot, value.node)
PIN_STRUCT(Retention, kNew, kNew, kNew, value.mode, value.retain_until)
PIN_STRUCT(Revision, 2, 2, 2, value.counter, value.write_id)
PIN_STRUCT(RevokeKeyRequest, 2, 2, 2, value.access_key, value.origin)
PIN_STRUCT(SectionChange, kNew, kNew, kNew, value.bucket_name, value.bucket_id, value.section_name,
    value.document)
PIN_STRUCT(SetBucketConfiguration, kNew, kNew, kNew, value.change, value.origin,
    value.is_revocation)
PIN_STRUCT(SetBucketCorsRequest, 3, 4, 4, value.name, value.bucket_id, value.rules, value.origin)
PIN_STRUCT(SetBucketVersioning, kNew, kNew, kNew, value.bucket, value.is_enabled, value.object_lock,
    value.origin)
PIN_STRUCT(SetSettingRequest, 3, 3, 3, value.name, value.value, value.origin)
PIN_STRUCT(SettingStatus, 4, 4, 4, value.name, value.value, value.default_value, value.description)
PIN_STRUCT(SettingsResponse, 2, 2, 2, value.epoch, value.settings)
PIN_STRUCT(ShardDigest, 3, 3, 3, value.shard, value.changed_epoch, value.hash)
PIN_STRUCT(ShardHeader, 2, 2, 2, value.shard, value.changed_epoch)
PIN_STRUCT(ShardId, 2, 2, 2, value.group, value.slot)
PIN_STRUCT(ShardMarks, 4, 4, 4, value.synced_ownership_epoch, value.filled_ownership_epoch,
    value.checkpoint_epoch, value.unverified_checkpoint_epoch)
PIN_STRUCT(ShardOwnership, 2, 2, 2, value.shard, value.ownership_epoch)
PIN_STRUCT(ShardStatus, 9, 9, 9, value.id, value.marks, value.root_hash, value.write_count,
    value.incomplete_write_count, value.piece_bytes, value.is_being_removed, value.garbage_records,
    value.unlinked_blobs)
PIN_STRUCT(ShardSummary, 3, 3, 6, value.is_synced, value.has_synced_as_owner, value.root_hash,
    value.write_count, value.omitted_stage_epoch, value.fenced_hash)
PIN_STRUCT(SlotAssignment, 5, 5, 5, value.owner, value.previous_holder, value.destination,
    value.is_rebuild, value.ownership_epoch)
PIN_STRUCT(SlotDelta, 2, 2, 2, value.index, value.assignment)
PIN_STRUCT(SlotSet, 1, 1, 1, value.bits)
PIN_STRUCT(StoredCopy, kNew, kNew, kNew, value.key_hash, value.tag, value.copy)
PIN_STRUCT(StoredRun, 3, 3, 3, value.first_row, value.block_size, value.bytes)
PIN_STRUCT(SummaryOffer, 2, 2, 2, value.slot, value.root_hash)
PIN_STRUCT(SummaryRange, 2, 2, 2, value.level, value.prefix)
PIN_STRUCT(SupersededBlob, kNew, kNew, 2, value.blob, value.first_row)
PIN_STRUCT(SurveyNodeRequest, 2, 2, 2, value.placement_id, value.seal_epoch)
PIN_STRUCT(SurveyResponse, 5, 5, 6, value.name, value.disk_id, value.placement_id, value.epoch,
    value.seal_epoch, value.segment_id)
PIN_STRUCT(Tag, 4, 4, 4, value.epoch, value.counter, value.write_id, value.revisions)
PIN_STRUCT(TagProposal, kNew, kNew, 3, value.epoch, value.time_ms, value.min_unconditional_time_ms)
PIN_STRUCT(TailManifest, kNew, kNew, kNew, value.tails, value.part_runs, value.has_long_runs)
PIN_STRUCT(TailReference, kNew, kNew, kNew, value.placement_hash, value.size)
PIN_STRUCT(ThrottleRebalanceRequest, 2, 2, 2, value.bytes_per_second, value.origin)
PIN_STRUCT(TrafficCounters, 4, 4, 4, value.rebuilt_bytes, value.catch_up_bytes, value.moved_bytes,
    value.scrub_repaired_bytes)
PIN_STRUCT(Transition, 2, 2, 2, value.description, value.time)
PIN_STRUCT(UnlinkedBlob, kNew, kNew, 3, value.begin_epoch, value.id, value.end_row,
    value.placement_hash)
PIN_STRUCT(UploadId, 2, 2, 2, value.write_id, value.begin_epoch)
PIN_STRUCT(UsableCapacity, kNew, kNew, 3, value.used_bytes, value.capacity_bytes,
    value.limiting_node)
PIN_STRUCT(UsageReport, kNew, kNew, kNew, value.buckets, value.users)
PIN_STRUCT(Version, 3, 3, 3, value.tag, value.is_tombstone, value.attributes, value.kind,
    value.extension)
PIN_STRUCT(VersionExtension, kNew, kNew, kNew, value.history_id, value.is_null_version,
    value.is_delete_marker, value.is_link, value.encryption, value.replication_state)
PIN_STRUCT(VersionId, kNew, kNew, kNew, value.epoch, value.counter, value.write_id)
PIN_STRUCT(VoidWrite, kNew, kNew, kNew, value.id, value.begin_epoch)
PIN_STRUCT(WireVersionRange, 2, 2, 2, value.min_version, value.max_version)
PIN_STRUCT(WriteId, 2, 2, 2, value.timestamp_us, value.random)
PIN_STRUCT(WriteRecord, 7, 7, 7, value.id, value.begin_epoch, value.key, value.blobs, value.version,
    value.is_saved, value.is_staged_deletion, value.origin)
PIN_STRUCT(WriteSummary, 2, 2, 2, value.id, value.state, value.superseded_date)
PIN_STRUCT(command::AcceptLoss, kNew, kNew, 1, value.groups)
PIN_STRUCT(command::AdvanceEarlyHorizon, kNew, kNew, 2, value.group, value.horizon)
PIN_STRUCT(command::AdvanceEpochAges, 2, 2, 2, value.last_epoch, value.elapsed_time)
PIN_STRUCT(command::AdvanceWriteHorizon, 1, 1, 1, value.horizon)
PIN_STRUCT(command::AnnounceMonitorChange, 1, 1, 1, value.origin)
PIN_STRUCT(command::BeginLease, 5, 7, 7, value.nodes, value.racks, value.duration, value.reason,
    value.down_monitors, value.is_process_only, value.holder)
PIN_STRUCT(command::ChangeIdentity, kNew, kNew, kNew, value.change)
PIN_STRUCT(command::ChangeNode, 3, 3, 3, value.node, value.action, value.may_share_rack)
PIN_STRUCT(command::CommitCheckpoint, 2, 2, 2, value.group, value.checkpoint)
PIN_STRUCT(command::CreateBucket, 2, 2, 2, value.name, value.id, value.owner)
PIN_STRUCT(command::CreateKey, 4, 4, 4, value.access_key, value.secret, value.description,
    value.scope, value.user, value.expiry_time, value.session_secret)
PIN_STRUCT(command::DeleteBucket, 1, 1, 1, value.request)
PIN_STRUCT(command::ExpireLease, 1, 1, 1, value.version)
PIN_STRUCT(command::ExtendLeases, 2, 2, 2, value.nodes, value.duration)
PIN_STRUCT(command::FinishBarrier, 2, 2, 2, value.barrier_epoch, value.outcome)
PIN_STRUCT(command::InitializePlacement, 2, 2, 2, value.owners_by_group, value.placement_id)
PIN_STRUCT(command::MarkOut, 1, 1, 1, value.version)
PIN_STRUCT(command::PlanMoves, 2, 2, 2, value.moves, value.total_bytes)
PIN_STRUCT(command::RaiseFeatureVersion, kNew, 1, 1, value.version)
PIN_STRUCT(command::RebuildSlot, 3, 3, 4, value.ownership, value.owner, value.destination,
    value.stalled_slots)
PIN_STRUCT(command::RegisterNode, 1, 1, 1, value.request)
PIN_STRUCT(command::ReleaseLeases, 1, 1, 1, value.nodes)
PIN_STRUCT(command::ReleaseSlot, 3, 3, 4, value.owner, value.map_epoch, value.ownership,
    value.needed_holders)
PIN_STRUCT(command::RenameRack, kNew, 2, 2, value.name, value.new_name)
PIN_STRUCT(command::ReportGroups, 4, 4, 4, value.process, value.map_epoch, value.incomplete_groups,
    value.is_disk_full)
PIN_STRUCT(command::ReportUsage, 2, 2, 2, value.process, value.usage)
PIN_STRUCT(command::RevokeKey, 1, 1, 1, value.access_key)
PIN_STRUCT(command::SetBucketConfiguration, kNew, kNew, kNew, value.change)
PIN_STRUCT(command::SetBucketCors, 3, 3, 3, value.name, value.id, value.rules)
PIN_STRUCT(command::SetBucketVersioning, kNew, kNew, kNew, value.bucket, value.is_enabled,
    value.object_lock)
PIN_STRUCT(command::SetLiveness, 3, 3, 3, value.process, value.is_up, value.reason)
PIN_STRUCT(command::SetRebalanceState, 1, 1, 1, value.state)
PIN_STRUCT(command::SetReservedMonitor, kNew, kNew, 1, value.monitor)
PIN_STRUCT(command::SetSetting, 2, 3, 3, value.name, value.value, value.is_default)
PIN_STRUCT(command::SetThrottle, 1, 1, 1, value.bytes_per_second)
PIN_STRUCT(command::SwitchBack, 1, 1, 1, value.ownership)
PIN_STRUCT(command::SwitchSlot, 2, 2, 2, value.destination, value.ownership)
PIN_STRUCT(raft::AppendReply, 3, 3, 3, value.is_accepted, value.index, value.round)
PIN_STRUCT(raft::AppendRequest, 4, 4, 4, value.previous, value.entries, value.commit_index,
    value.round)
PIN_STRUCT(raft::HardState, 2, 2, 3, value.term, value.voted_boot_id, value.founding_id)
PIN_STRUCT(raft::LogEntry, 2, 2, 2, value.term, value.payload)
PIN_STRUCT(raft::LogPosition, 2, 2, 2, value.term, value.index)
PIN_STRUCT(raft::LogUpdate, 3, 3, 3, value.hard_state, value.first_index, value.entries)
PIN_STRUCT(raft::Message, 6, 6, 8, value.source, value.destination, value.term, value.boot_id,
    value.is_recovering, value.body, value.founding_id, value.is_founding_committed)
PIN_STRUCT(raft::PersistentState, 3, 3, 3, value.hard_state, value.snapshot, value.entries)
PIN_STRUCT(raft::Snapshot, 3, 3, 3, value.last, value.members, value.state)
PIN_STRUCT(raft::StartEntry, 1, 1, 2, value.boot_id, value.founding_id)
PIN_STRUCT(raft::TermNotice, 0, 0, 0)
PIN_STRUCT(raft::Vote, 2, 2, 2, value.is_pre_vote, value.candidate_boot_id)
PIN_STRUCT(raft::VoteRequest, 2, 2, 2, value.is_pre_vote, value.last)
PIN_STRUCT(store::BlobEntry, 5, 5, 5, value.extents, value.links, value.begin_epoch,
    value.was_released, value.has_discarded_rows, value.placement_hash)
PIN_STRUCT(store::BlobLink, 2, 2, 2, value.write, value.row_count)
PIN_STRUCT(store::BlocksMutation, 3, 3, 3, value.blob, value.begin_epoch, value.requires_link,
    value.placement_hash, value.purpose, value.is_retained_copy)
PIN_STRUCT(store::Extent, 3, 3, 3, value.rows, value.segment, value.offset, value.is_quarantined)
PIN_STRUCT(store::GroupEntry, 3, 3, 3, value.generation, value.shard, value.location)
PIN_STRUCT(store::IdEntry, 2, 2, 2, value.write, value.blob)
PIN_STRUCT(store::IndexHeader, 5, 7, 9, value.format_version, value.disk_id, value.position,
    value.is_rebuilding, value.max_entry_timestamp_us, value.is_migrated, value.migration_cursor,
    value.flush_count, value.suspended_quarantines, value.is_usage_counted, value.usage_cursor)
PIN_STRUCT(store::KeyVersion, 2, 2, 2, value.tag, value.id)
PIN_STRUCT(store::LogPosition, 2, 2, 2, value.segment, value.offset)
PIN_STRUCT(store::LogRecord, 5, 5, 5, value.shard, value.generation, value.is_relocation,
    value.mutation, value.runs)
PIN_STRUCT(store::ObjectKeyEntry, 3, 3, 5, value.versions, value.is_lowest_saved,
    value.staged_write_count, value.is_highest_tombstone, value.highest_attributes,
    value.has_history)
PIN_STRUCT(store::RecordLocation, 3, 3, 3, value.segment, value.offset, value.size)
PIN_STRUCT(store::RowRun, 3, 3, 3, value.first_row, value.row_count, value.block_size)
PIN_STRUCT(store::SegmentEntry, 3, 3, 3, value.size, value.live_bytes, value.is_damaged)
PIN_STRUCT(store::ShardMutation, 1, 1, 1, value.marks)
PIN_STRUCT(store::SummaryEntry, 2, 2, 2, value.hash, value.write_count)
PIN_STRUCT(store::SuspendedQuarantine, kNew, kNew, 3, value.group, value.blob, value.extent)
PIN_STRUCT(store::WriteEntry, 7, 7, 7, value.encoded_record, value.begin_epoch, value.state,
    value.is_tombstone, value.incomplete_blob_count, value.location, value.garbage_epoch)
PIN_STRUCT(store::WriteMutation, 1, 1, 1, value.write)

PIN_ENUM(BlobCodec, 1, 1, 1, kReedSolomon8Plus4)
PIN_ENUM(BlobPurpose, kNew, kNew, kNew, kWrite, kDownload)
PIN_ENUM(BucketDeletionStep, 3, 3, 3, kMark, kDelete, kUnmark)
PIN_ENUM(EncryptionMode, kNew, kNew, kNew, kNone, kClusterKey, kCustomerKey)
PIN_ENUM(ErrorCode, 17, 18, 19, kInternal, kInvalidArgument, kNotFound, kAlreadyExists,
    kPermissionDenied, kFailedPrecondition, kTimeout, kUnavailable, kOverloaded, kNoSpace,
    kCorruption, kIoError, kNotLeader, kNoMajority, kStaleEpoch, kUnsafe, kInvalidRange,
    kConnectionLost, kConditionFailed, kSuperseded)
PIN_ENUM(ExchangeKind, 2, 2, 2, kAntiEntropy, kBarrier)
PIN_ENUM(Health, 3, 3, 3, kOk, kWarning, kCritical)
PIN_ENUM(KeyKind, 3, 3, 3, kObject, kUpload, kPart, kVersion, kPromise, kAcceptance)
PIN_ENUM(LeaseState, 2, 2, 2, kPending, kGranted)
PIN_ENUM(LifecycleFilter::Form, kNew, kNew, kNew, kRule, kFilter, kAnd)
PIN_ENUM(MethodId, 53, 61, 65, kDeliverMessage, kGetMap, kProbe, kGetEpoch, kRegisterNode,
    kHeartbeat, kCreateBucket, kDeleteBucket, kReportTraffic, kSetBucketCors, kGetStatus,
    kInitializePlacement, kCheckMaintenance, kRequestMaintenance, kExtendMaintenance,
    kReleaseMaintenance, kListMaintenance, kPlanRebalance, kControlRebalance, kThrottleRebalance,
    kGetRebalanceStatus, kChangeNode, kAddMonitor, kRemoveMonitor, kGetSettings, kSetSetting,
    kCreateKey, kListKeys, kRevokeKey, kListEvents, kGetOverview, kGetBackup, kGetNodeProgress,
    kRenewMaintenance, kPutBlocks, kPutWrite, kGetTag, kRead, kGetBlocks, kLocate, kAudit, kList,
    kListParts, kGetSummary, kListChildren, kListWrites, kGetWrites, kGetPieces, kExchangeDigests,
    kGetSuccessors, kSurveyNode, kInstallMap, kPing, kRaiseFeatureVersion, kGetFeatureSupport,
    kGetStateHash, kImportKey, kReportHealth, kRenameRack, kPollFeed, kCheckSeal, kForwardToLeader,
    kListUnlinkedBlobs, kAcceptLoss, kListSupersededBlobs, kDecodePieces, kCheckAnchor, kGetCopy,
    kPutCopy, kChangeBucket, kGetLeaderTime, kReportReachability, kGetWallTime, kChangeIdentity,
    kCountBucketUsage, kGetBucketUsage)
PIN_ENUM(NodeAction, 4, 4, 4, kDrain, kRemove, kDeclareLost, kUndrain)
PIN_ENUM(NodeMembership, 4, 4, 4, kIn, kDraining, kOut, kRemoved)
PIN_ENUM(NodeState, 6, 6, 6, kMaintenance, kOut, kDown, kCatchingUp, kDraining, kUp)
PIN_ENUM(PlacementState, 3, 3, 3, kNone, kInitializing, kActive)
PIN_ENUM(RebalanceAction, 4, 4, 4, kStart, kPause, kResume, kCancel)
PIN_ENUM(RebalanceState, 3, 3, 3, kIdle, kRunning, kPaused)
PIN_ENUM(RepairOutcome, 3, 3, 3, kNoProgress, kProgress, kBlobLost)
PIN_ENUM(ReplicationState, kNew, kNew, kNew, kNone, kPending, kCompleted, kFailed, kReplica)
PIN_ENUM(RetentionMode, kNew, kNew, kNew, kNone, kGovernance, kCompliance)
PIN_ENUM(StallReason, kNew, kNew, 3, kMissingSources, kNoSpace, kHoldersOut)
PIN_ENUM(WorkClass, kNew, 4, 4, kUrgent, kRepair, kMove, kMaintenance)
PIN_ENUM(WriteKind, kNew, kNew, kNew, kUnconditional, kConditional, kMetadataRevision, kTagRevision,
    kCopy, kGuard, kWithdrawal, kReencoding)
PIN_ENUM(WriteState, 3, 3, 3, kStaged, kCommitted, kSaved)
PIN_ENUM(command::BarrierOutcome, 3, 3, 3, kGrant, kRetry, kWithdraw)
PIN_ENUM(raft::FoundingId, kNew, kNew, 2, kUnknown, kUnspecified)

PIN_VARIANT(Command, 29, 31, 34, command::RegisterNode, command::SetLiveness, command::ReportGroups,
    command::ReportUsage, command::MarkOut, command::ChangeNode, command::BeginLease,
    command::FinishBarrier, command::ExtendLeases, command::ReleaseLeases, command::ExpireLease,
    command::InitializePlacement, command::PlanMoves, command::SetRebalanceState,
    command::SetThrottle, command::SwitchSlot, command::SwitchBack, command::RebuildSlot,
    command::ReleaseSlot, command::CreateBucket, command::CreateKey, command::RevokeKey,
    command::SetSetting, command::AdvanceWriteHorizon, command::CommitCheckpoint,
    command::DeleteBucket, command::SetBucketCors, command::AdvanceEpochAges,
    command::AnnounceMonitorChange, command::RaiseFeatureVersion, command::RenameRack,
    command::AcceptLoss, command::AdvanceEarlyHorizon, command::SetReservedMonitor,
    command::SetBucketConfiguration, command::SetBucketVersioning, command::ChangeIdentity)
PIN_VARIANT(decltype(store::LogRecord::mutation), 3, 3, 3, store::WriteMutation,
    store::BlocksMutation, store::ShardMutation)
PIN_VARIANT(raft::LogEntry::Payload, 3, 3, 3, raft::StartEntry, Buffer, raft::Membership)
PIN_VARIANT(raft::Message::Body, 6, 6, 6, raft::TermNotice, raft::VoteRequest, raft::Vote,
    raft::AppendRequest, raft::Snapshot, raft::AppendReply)
PIN_VARIANT(raft::Write, 2, 2, 2, raft::LogUpdate, raft::PersistentState)
PIN_VARIANT(ChangeBucketRequest::Change, kNew, kNew, kNew, CreateBucketRequest, DeleteBucketRequest,
    SetBucketConfiguration, SetBucketVersioning)

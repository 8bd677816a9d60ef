# Design decisions

- [A client's change of address](address_change.md)
- [Where a feed's audio comes from](audio_feed.md)
- [Lost audio packets in mixes](audio_loss_concealment.md)
- [Mixing audio without a mixer clock](audio_mixing.md)
- [Calls on bad networks: method and results](bad_networks.md)
- [Bandwidth estimation for unpaced, layered video](bandwidth_estimation.md)
- [Baseline](baseline.md)
- [Comparison with the baseline](baseline_comparison.md)
- [Rights in a breakout that no move has given](breakout_links.md)
- [A main call's changes in its breakouts](breakout_updates.md)
- [The browser client, and what Chromium exposed](browser_client.md)
- [The SDK: subscriptions, the participant list, and what real browsers exposed](browser_sdk.md)
- [Calls on one media thread](call_affinity.md)
- [Why was this participant's call bad?](call_history.md)
- [One home per call](call_homes.md)
- [Listing calls without a table of calls](call_listing.md)
- [Which node a participant joins](call_placement.md)
- [Making a removal and an end durable](call_settings.md)
- [One committed state machine per call](call_state.md)
- [Tests that the call state and the track ledgers replaced](call_state_changed_tests.md)
- [One checker for joins, API answers, webhooks and recordings](call_state_checker.md)
- [What etcd commits for the call state](call_state_on_etcd.md)
- [Bounding what one call costs etcd and the control channel](call_write_cost.md)
- [`peak_mix` at full size: where the time goes, and what does not remove it](capacity_profile.md)
- [Shortening the takeover of a lost cell](cell_fence_time.md)
- [Moving the calls of a lost cell](cell_takeover.md)
- [Tests and checks that changed since 0.2.0](changed_tests.md)
- [Review of the changed checks](check_review.md)
- [Leads about clients](client_leads.md)
- [Limits per client address](client_limits.md)
- [Cluster clock](cluster_clock.md)
- [The compositor's clock and its late tiles](compositor_clock.md)
- [Contradictions between documents](contradictions.md)
- [Hand the call state from controller to controller through the edges](controller_handover.md)
- [What the fixes of 0.2.1 cost together](cost_of_correctness_fixes.md)
- [The dashboard and the page of `--html`](dashboard.md)
- [A log of recent data messages](data_log.md)
- [Limits on the memory and pixel rate of one source](decoder_limits.md)
- [A delayed stop stopped a later recording](delayed_stop_of_later_recording.md)
- [Following the deployment guide](deployment_guide.md)
- [Streams that browsers never send](device_streams.md)
- [Dialling out without ringing twice](dial_out.md)
- [Detecting the loss of the directory's last writes](directory_tail_loss.md)
- [Frames that the sender discards](discarded_frames.md)
- [Every accepted packet is saved or marked](discarded_speech.md)
- [Drain and decommission](drain.md)
- [The entry screen and short PINs](entry_screen.md)
- [gRPC to etcd](etcd_grpc.md)
- [Mutual TLS for etcd](etcd_tls.md)
- [Refusals of a large event, and of the planned load](event_refusals.md)
- [Webhook events of a cell that is lost](events_of_a_lost_cell.md)
- [The export has a segment index](export_seek_index.md)
- [Failover time](failover_time.md)
- [The delay of large calls, and a node's cores](fan_out_delay.md)
- [What a fault excuses](fault_excuses.md)
- [Fault scenarios and mutation tests](fault_scenarios.md)
- [Forwarding when the encoder slots have run out](forwarded_fallback.md)
- [Where `peak_mix` spends its time, and what 0.3 added](forwarding_regression.md)
- [An H.264 encoder for composites](h264_encoder.md)
- [H.264 as devices send it](h264_from_devices.md)
- [Derive demand from the workload, and check a complete history afterwards](history_checker.md)
- [A node that leaves hands over its call history](history_handover.md)
- [Where permissions and admissions live](host_permissions.md)
- [ICE-TCP, and leaving an unusable UDP path](ice_tcp_and_fallback.md)
- [What idle control hosts cost](idle_cost.md)
- [Independent check of the promises](independent_check.md)
- [Issues that need more than the promised faults](issues_beyond_the_fault_model.md)
- [The round trips of a join](join_round_trips.md)
- [Rotating keys without dropping calls](key_rotation.md)
- [Keyframe bursts on a slow link](keyframe_bursts.md)
- [Join and switch time](keyframe_cache.md)
- [An encoder's keyframe rate after a failover](keyframe_rate_of_encoders.md)
- [When a tile is late](late_tiles.md)
- [A cell's lease from the votes of its partner's monitors](lease_votes.md)
- [Leases, revocation and the control-plane exception](leases_and_revocation.md)
- [Lip sync from sender reports](lip_sync.md)
- [A listing just after a restore claimed to be complete](listing_during_restore.md)
- [Live streams to RTMP servers](live_streams.md)
- [One load generator for real and simulated runs](load_generator.md)
- [The lobby stopped refreshing after a failed admission](lobby_after_failed_admission.md)
- [The local cluster, and the time that CI takes](local_cluster_and_ci.md)
- [Checks that changed for 0.3.0](loosened_checks_0_3_0.md)
- [Loss between regions](loss_between_regions.md)
- [A lost manifest did not prevent the drop of replicas](lost_manifest_before_drop.md)
- [The measurements of release 0.1.0](measurements_0_1_0.md)
- [Simulating a large cluster with a media sample](media_sampling.md)
- [Eight cores for one node](media_thread_scaling.md)
- [Threads of a node, and the tail of the forwarding delay](media_threads.md)
- [One rule for who is in a meeting](meeting_rule.md)
- [Memory lead: a retransmission reads a freed frame](memory_discarded_history.md)
- [Memory per participant, and CPU outside the packet path](memory_per_participant.md)
- [Keeping etcd out of congestion collapse](metadata_overload.md)
- [A caching, batching proxy before etcd](metadata_proxy.md)
- [A dip and a click when a second speaker starts](mix_onset.md)
- [When a removal may answer 200](moderation_confirmation.md)
- [Moving a participant to another call](moves.md)
- [A range request to the object store can be answered with other bytes](object_range_responses.md)
- [Offers that were accepted although their media could not flow](offers_without_media.md)
- [One rule for a call's copy](one_rule_for_copies.md)
- [Serving the admitted calls under overload](overload_shedding.md)
- [What a node measures to know that it is full](overload_signals.md)
- [Own decoders for VP8 and H.264](own_decoders.md)
- [A room's own tile, and participants without a camera](own_tile.md)
- [The package test, metrics and logs](package_and_metrics.md)
- [CPU per forwarded packet](packet_cost.md)
- [Packet loss recovery](packet_loss_recovery.md)
- [Running one simulation on many threads](parallel_simulation.md)
- [Fitting 1,200 simulated nodes into 32 GiB](peak_memory.md)
- [Routing around a broken link](peer_detours.md)
- [Path MTU between nodes](peer_path_mtu.md)
- [Cost of the transport between nodes](peer_transport.md)
- [The cost of decoding, drawing and encoding](pixel_cost.md)
- [The cores that `ronde plan` asks for](planned_cores.md)
- [Limits on playback and on unread responses](playback_limits.md)
- [Presentation to and from rooms](presentation.md)
- [Forward or transcode: what production systems do](production_systems.md)
- [Disk images returned a recording that 0.2.0 kept deleted](purged_recording_returns.md)
- [Random fault simulation](random_faults.md)
- [The mix with real pixels](real_pixels.md)
- [Real processes at scale](real_scale_runs.md)
- [Archive of stopped recordings](recording_archive.md)
- [The disks and the catalog converge](recording_convergence.md)
- [Recording: fences, recovery and repair](recording_ledger.md)
- [A recording starts and ends from durable state](recording_lifecycle.md)
- [Audio in recordings, and MP4 without transcoding](recording_playback.md)
- [The speed of export, repair, listings and start-up](recording_speed.md)
- [Recordings in object storage](recording_upload.md)
- [A room that dials again sees no older tile (2.3)](redial_tile_order.md)
- [Simulating and checking several cells](regional_checker.md)
- [What the random seeds with regions found](regional_seeds.md)
- [A relay tree that the subscribers build and repair](relay_tree.md)
- [Comparison with the last release](release_comparison.md)
- [Moving work off a saturated node](relocation.md)
- [Edges outside a call's home](remote_edges.md)
- [A removal covers the credentials that were used (4.3)](removal_covers_credentials.md)
- [Rendition ownership when a transaction's outcome is unknown](rendition_ownership.md)
- [The failover reserve counted slots without CPU time](reserve_without_cpu_time.md)
- [One cutoff for all credentials and all cells](restore_cutoff.md)
- [A restore of etcd fails closed](restore_fails_closed.md)
- [After a restore, a deleted old recording was served for long](restore_returns_deleted_recording.md)
- [Restored checks](restored_checks.md)
- [Overload of 600 nodes did not end by itself](retry_storm.md)
- [A room ignores keyframe requests for seconds](room_keyframe_requests.md)
- [The rung of a room on a changing link](room_rung.md)
- [The time of a takeover of rooms and composites](room_takeover_time.md)
- [Scoped keys and tenants](scoped_keys.md)
- [What a screen's keyframe delays](screen_keyframes.md)
- [Late resumes and composite deadlines in random faults](second_freezes.md)
- [Phones, screens and rooms after a failover](second_interruption.md)
- [2.18, AUDIO-2, 5.6 and 5.7: what 20,000 new seeds show](seeds_with_restored_checker.md)
- [Faults on separate machines](separate_machines.md)
- [Waiting for a shared message](shared_messages.md)
- [A burst of keyframes made an admitted node shed video](shedding_after_keyframes.md)
- [Recover a lost frame before a pause, and do not wait for an absent layer](silent_losses.md)
- [Modelling CPU time, bandwidth and etcd in the simulator](simulated_resources.md)
- [Capture times across simulcast layers](simulcast_capture_times.md)
- [Deviations from the SIP, SDP and BFCP specifications](sip_deviations.md)
- [SIP dialogs belong to the call state](sip_dialogs_in_call_state.md)
- [Time to set up a SIP call](sip_setup.md)
- [SIP rooms and their takeover](sip_takeover.md)
- [Slides and speech on a 300 kbps link](slides_on_slow_links.md)
- [Default slots with real pixels](slots_per_core.md)
- [A slow etcd must not become an unavailable one](slow_etcd.md)
- [Software encoder: structure and cost](software_encoder.md)
- [The layout of the tree](source_layout.md)
- [Publish each spatial layer as its own stream](spatial_layers.md)
- [Completeness needs proof](speech_coverage.md)
- [SRTP through takeovers, transfers and drains](srtp_continuity.md)
- [A node with a stale view, or without etcd](stale_views.md)
- [Standby connections](standby_transport.md)
- [Why the survivors of a zone's loss shed video](survivor_headroom.md)
- [Formats that can change](tagged_formats.md)
- [Telephone callers](telephone_trunks.md)
- [Limits per tenant without a hot key](tenant_limits.md)
- [A receiver per tenant, and the quality in `participant.left`](tenant_webhooks.md)
- [Tile order after a reconnect](tile_order_after_reconnect.md)
- [Speech is saved before it is mixed](track_ledgers.md)
- [Cost of SRTP and DTLS](transport_cryptography.md)
- [A multipart upload without a claim was never aborted](unclaimed_multipart_upload.md)
- [Sources that a node cannot decode](undecodable_sources.md)
- [Tests that failed only sometimes](unreliable_tests.md)
- [The upgrade from 0.2.1](upgrade_to_call_state.md)
- [Repair of a speaker's lost audio](uplink_audio_repair.md)
- [Telling an outage from a failover in the usage](usage_heartbeat.md)
- [Usage that counts nothing twice](usage_meters.md)
- [Video on lossy links](video_on_lossy_links.md)
- [Decline video orientation by default](video_orientation.md)
- [The size of the lease's quorum is committed before it is used](voter_count.md)
- [Webhooks across failovers](webhook_delivery.md)
- [Webhook delivery from the outbox](webhook_outbox.md)
- [Where the time goes](where_the_time_goes.md)
- [WHIP and WHEP as signalling connections](whip_adapter.md)
- [Route whole frames, not RTP packets](whole_frame_routing.md)
- [When a worker thread wakes up](worker_wake_ups.md)
- [A reserve that survives a zone's loss](zone_reserve.md)

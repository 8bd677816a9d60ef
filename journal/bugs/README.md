# Bugs

## Calls

- [CORE-11: a recovered backlog kept only its last 60 s of audio](calls/core_11_backlog_audio.md)
- [CORE-12: a muted or removed speaker was played after the 200](calls/core_12_speech_after_mute.md)
- [CORE-13: a drain of the writer cut seconds of speech](calls/core_13_backlog_at_drain.md)
- [CORE-14: a second change of writer lost the first writer's backlog](calls/core_14_second_writer_change.md)
- [CORE-15: a recording that lost its node was denied the reserve](calls/core_15_recording_denied_reserve.md)
- [CORE-16: the removal of the last participant counted as a lost connection](calls/core_16_removal_counts_as_lost.md)
- [CORE-17: a writer without a lease stopped silently](calls/core_17_writer_without_lease.md)
- [CORE-18: a call without cameras was not told of its failed writer](calls/core_18_failed_writer_without_cameras.md)
- [CORE-19: speech after an unmute without a controller was not recorded](calls/core_19_unmute_without_controller.md)
- [CORE-1: a refused composite was reported as `no_video`](calls/core_1_reload_without_etcd.md)
- [CORE-20: a meeting without cameras lost its start with `health: ok`](calls/core_20_start_without_cameras.md)
- [CORE-21: a drain repeats a few packets of speech](calls/core_21_repeated_speech_at_drain.md)
- [CORE-2, CORE-3 and CORE-5: faults of recordings were missed](calls/core_2_3_5_calls_without_cameras.md)
- [CORE-31: a start that was retried inside a node created a recording after a later stop](calls/core_31_start_retried_after_stop.md)
- [CORE-32: a participant's start just before its leave recorded the next meeting](calls/core_32_start_before_leave.md)
- [CORE-33: two `recording` requests of one connection took effect in either order](calls/core_33_recording_request_order.md)
- [CORE-34, CORE-35, CORE-37, OP-24: a backlog had no second holder](calls/core_34_35_37_backlog_without_holder.md)
- [CORE-36: a late takeover extends a lost meeting](calls/core_36_late_takeover_extends_meeting.md)
- [CORE-38: whoever joined during an end could resume into the recreated call](calls/core_38_join_during_end.md)
- [CORE-39: a meeting that continued without etcd left no gap if its controller failed](calls/core_39_continued_meeting_without_etcd.md)
- [CORE-40: a removal answered 200 for a node that was cut off and not revoked](calls/core_40_unreported_edge.md)
- [CORE-41: a newcomer's speech was saved into the previous meeting's recording](calls/core_41_newcomer_under_controller_without_lease.md)
- [CORE-51: a removed participant's last picture stayed in the recording](calls/core_51_removed_tile_without_controller.md)
- [CORE-52: 10 s of silence stopped a recording's writer in an outage](calls/core_52_silent_writer_stopped.md)
- [CORE-53: a successor excludes a reload after an earlier loss](calls/core_53_reload_after_earlier_loss.md)
- [CORE-54: the deadline of an outdated pending stop](calls/core_54_deadline_of_outdated_pending_stop.md)
- [CORE-55: webhook events that waited for a failed node were reordered](calls/core_55_waiting_webhooks_reordered.md)
- [CORE-56: a recording had no webhook events if they waited for over a minute](calls/core_56_recording_events_after_long_wait.md)
- [CORE-57: a loss in an earlier meeting delays a stop](calls/core_57_loss_in_earlier_meeting.md)
- [CORE-58: the controller moves in the last grace period](calls/core_58_controller_moves_in_grace_period.md)
- [CORE-59, CORE-60: a loss that no controller saw](calls/core_59_loss_that_no_controller_saw.md)
- [CORE-61: one stall of a replica kept a writer behind for 30 s while etcd was down](calls/core_61_writer_behind_after_stall.md)
- [CORE-62: a writer saved its backlog after the deletion](calls/core_62_backlog_after_deletion.md)
- [CORE-63: a recording that saved nothing was `ok` while etcd was full](calls/core_63_health_at_etcd_quota.md)
- [CORE-64: `timeout` comes 5 s late](calls/core_64_late_timeout_webhook.md)
- [CORE-65: a failed-over recording was refused a free slot](calls/core_65_refused_failover_loses_priority.md)
- [CORE-71: after a backward step of the cluster clock, a recording covered the next meeting](calls/core_71_clock_step_records_next_meeting.md)
- [CORE-72: after a backward step of the cluster clock, a successor discarded a backlog](calls/core_72_clock_step_discards_backlog.md)
- [CORE-73: after a backward step of the cluster clock, removed sessions resumed](calls/core_73_clock_step_reorders_sessions.md)
- [CORE-74: after a backward step of the cluster clock, a participant's start recorded nothing](calls/core_74_clock_step_misses_meeting.md)
- [CORE-75: a drain gave the last slot to a viewer's composite](calls/core_75_handover_ignores_recordings.md)
- [CORE-76: a full etcd and a short disk fault stopped a writer](calls/core_76_refused_write_set.md)
- [CORE-77: the listing answered `ok` for an active recording with a gap](calls/core_77_open_ledger_health.md)
- [CORE-78: a recording that lost its controller gets no slot](calls/core_78_recording_loses_slot.md)
- [CONN-2: a stream that was live most of the time failed](calls/conn_2_live_stream_fails.md)
- [GATE-15: a WHEP request that got 400 ended the session of its identity](calls/gate_15_refused_whep_replaces_session.md)
- [LOAD-1: one call filled etcd](calls/load_1_one_call_fills_etcd.md)
- [LOAD-2: leaves during an outage became timeouts](calls/load_2_leaves_become_timeouts.md)
- [LOAD-3: concurrent admissions stalled other calls](calls/load_3_host_changes_stall_other_calls.md)
- [LOAD-7: 2,048 changes in 10 s blocked a removal](calls/load_7_change_rate_blocks_removal.md)
- [READ-10: a refused join ended the connection of its identity](calls/read_10_refused_join_replaces_session.md)
- [READ-13: after `ttl_s`, reads forgot a lock and a removal that joins enforced](calls/read_13_expired_settings.md)
- [WEB-10, WEB-11, WEB-12: people who may return were locked out](calls/web_10_11_12_locked_out.md)
- [WEB-8: the size of the overrides blocked a removal](calls/web_8_size_limit_blocks_removal.md)
- [DATA-1: a repeated server message was delivered twice after a resume](calls/data_1_repeated_server_message.md)
- [EVENT-1: the write budget of a call limited the joins of a large event](calls/event_1_write_budget_limits_large_events.md)
- [OPEN-13: a confirmed data message misses a recipient who reconnects (partly fixed)](calls/open_13_data_during_reconnect.md)
- [LAST-1: a short outage after a takeover ends a live stream (open)](calls/last_1_short_outage_ends_stream.md)
- [FIELD-3: a stream never tried its destination's second address](calls/field_3_stream_tries_one_address.md)
- [GATE-7: a stream with a low bitrate stayed `live` long after its destination was gone](calls/gate_7_stalled_stream.md)
- [SPEC-18, OPEN-65: deviations from RTMP](calls/spec_18_rtmp_deviations.md)
- [MEDIA-4: a network outage of 8 s stopped a stream to nginx for over 75 s](calls/media_4_outage_locks_stream_out.md)
- [TAIL-4: after a pause of all processes, a running call answers 404 (open)](calls/tail_4_pause_hides_running_call.md)

## Cells

- [Losses and wrong answers of cells](cells/losses_and_wrong_answers.md)
- [SYNC-1: recorded speech played before its picture](cells/sync_1_queued_picture.md)
- [READ-11: a join or leave whose controller failed was never copied to the partner](cells/read_11_commit_never_copied.md)
- [READ-12: a takeover forgot a confirmed dial, whose repetition rang the room again](cells/read_12_dial_rings_twice.md)
- [REGION-15: a host in a cell whose clock was behind could not stop the recording](cells/region_15_clock_offset_refuses_stop.md)
- [REGION-17: after a late takeover, the next meeting was recorded](cells/region_17_late_takeover_records_next_meeting.md)
- [REGION-18: a reload whose first join preceded a takeover was not recorded](cells/region_18_reload_before_takeover.md)
- [REGION-1: a call's next meeting in a new home had no composite](cells/region_1_epoch_of_earlier_home.md)
- [REGION-2: a takeover undid a recording's confirmed stop](cells/region_2_repeated_stop.md)
- [REGION-6: after a takeover or a move between cells, clients dropped all data messages](cells/region_6_sequencer_of_two_cells.md)
- [LATE-3: after a rolling upgrade, a lost cell never returned](cells/late_3_old_monitors_truncate_table.md)
- [ADMIN-9: `retire-lost` lost usage that had long been final](cells/admin_9_usage_of_lost_cell.md)
- [CELL-12: a move back to a region extended that region's recovery](cells/cell_12_return_extends_recovery.md)
- [AFTER-5: a healthy cell stopped when its partner and one member of a distant directory went silent (partly fixed)](cells/after_5_silent_directory_member.md)
- [ADMIN-11, DASH-1, DASH-3 and DASH-5: alerts and the dashboard missed faults, or showed old states](cells/admin_11_faults_of_one_cell.md)
- [ADMIN-18: the directory's rebuild and a restored cell waited for each other](cells/admin_18_rebuild_deadlock.md)
- [CELL-20: a cell stops its calls and recordings while it reaches neither its partner nor the directory (partly fixed)](cells/cell_20_partner_and_directory.md)
- [CELL-36: a join was refused without a fault, and still reported](cells/cell_36_refused_join_is_reported.md)
- [CELL-37: a takeover undid a confirmed join or leave](cells/cell_37_uncopied_join.md)
- [The remaining comparisons of two cells' clocks](cells/clocks_of_other_cells.md)
- [A call answered 404 just after its first join in another region](cells/first_join_reads_as_absent.md)
- [LEAD-11: one undecodable copy kept a lost cell from returning (partly fixed)](cells/lead_11_undecodable_copy.md)
- [LEAD-12: after a takeover, a pending dial ended with "etcd was restored from a backup"](cells/lead_12_dial_reason_after_takeover.md)
- [LEAD-4: a call of thousands of sessions ended its cell's protection](cells/lead_4_large_call_ends_protection.md)
- [OPEN-29: a directory that lost only its last writes gave a call two homes](cells/open_29_lost_claim.md)
- [OPEN-33, LEAD-7: a takeover could find half a commit](cells/open_33_split_copy.md)
- [OPEN-38: a tenant's limit can be exceeded across cells](cells/open_38_limits_across_cells.md)
- [OPEN-44: a cell that was lost without protection seemed impossible to retire](cells/open_44_unprotected_cell_lost.md)
- [CELL-3, HOST-3, CELL-31 and CELL-14 stay open](cells/open_outages.md)
- [A room that dialled again after its cell's loss was no longer the main view](cells/redial_loses_speaker_rank.md)
- [REGION-12: two regions that were cut apart lost each other's media, although both reached the home](cells/region_12_cut_between_remote_regions.md)
- [REGION-13: after a route had become much longer, the API refused the other region's calls for 45 s](cells/region_13_stale_round_trip.md)
- [REGION-19, CELL-21, OPEN-37: the events of a former home arrived after later ones](cells/region_19_event_order.md)
- [REGION-3: a stop during a takeover made a node answer 404 for the lost cell's recording](cells/region_3_stop_hides_recording.md)
- [REGION-4: a preview said that a recorded call was empty and not recorded](cells/region_4_preview_at_former_home.md)
- [REGION-5: a node that restarted in a released cell never got a lease](cells/region_5_release_only_in_memory.md)
- [REGION-7: a cell that received nothing stopped its calls, and was never taken over](cells/region_7_one_way_cut.md)
- [SKEW-1: after a resume, a viewer got no video from a cell with an earlier clock](cells/skew_1_resumed_viewer_waits_for_another_clock.md)
- [SKEW-2: after a takeover, a composite could start with a lower epoch](cells/skew_2_composite_before_inherited_head.md)
- [A change took over 5 s to be refused without etcd](cells/slow_refusal_across_cells.md)
- [SPEC-10: a transaction with only conditions was not linearizable](cells/spec_10_condition_without_operation.md)
- [A start or stop that a takeover had undone stayed in the lost cell's catalog](cells/undone_recording_change.md)
- [ZONE-1: in a drained region, a move to a new call answered 200, and left the participant in no call](cells/zone_1_move_without_home.md)
- [ZONE-2: the restore of a lost cell extended its recordings over the whole outage](cells/zone_2_restore_extends_lost_recording.md)
- [ZONE-2c: a partner that was restored from before its takeover lost the inherited calls' settings](cells/zone_2c_restore_undoes_takeover.md)
- [ZONE-5: while a cluster became the first cell, its restarted nodes refused most calls](cells/zone_5_conversion_refuses_calls.md)
- [ZONE-6: a new cell without nodes blocked its region, and could not be removed](cells/zone_6_cell_without_nodes.md)
- [ZONE-7, ZONE-8: two waits after a retirement and a restore](cells/zone_7_8_retired_and_restored_cell.md)
- [PARTNER-3: a cell refused all joins without its partner's nodes and the directory](cells/partner_3_joins_without_partner_nodes.md)
- [PARTNER-4: a returning cell deleted a recording with saved segments](cells/partner_4_return_deletes_recording.md)
- [PARTNER-6: a released cell stayed listed as `protected`](cells/partner_6_released_cell_stays_protected.md)
- [SKEW-4: after a takeover, a recording's speech played before its picture](cells/skew_4_composite_ahead_after_takeover.md)
- [FINAL-1: a takeover by a partner with a slower clock silences an audio feed (open)](cells/final_1_takeover_silences_feed.md)
- [FINAL-2: after a fast restart of the home, moderation does not wait for remote leases (open)](cells/final_2_restart_forgets_remote_leases.md)
- [FINAL-3: a long pause of a speaker's cell leaves no gap in the audio feed (open)](cells/final_3_paused_cell_leaves_no_feed_gap.md)
- [FINAL-4: speech that a lost cell delivers to a restarted home is recorded late (open)](cells/final_4_lost_cell_speech_is_late.md)

## Clients

- [CLIENT-11: a room that had hung up got a second stay in the webhooks](clients/client_11_hung_up_room_rejoins.md)
- [CLIENT-12: after an abandoned join, the webhooks reported a connected participant as left](clients/client_12_abandoned_join_events.md)
- [CLIENT-13: a removed identity was admitted after the 200](clients/client_13_edge_with_replaced_room.md)
- [CLIENT-14: the API ignored query parameters, and acted on the defaults](clients/client_14_ignored_query_parameters.md)
- [CLIENT-15: a leave during a controller's failover counted as a lost connection](clients/client_15_leave_during_failover.md)
- [CLIENT-16: a removal that overlapped a readmission disconnected nobody](clients/client_16_removal_overlaps_readmission.md)
- [CLIENT-17: the takeover of an unanswered INVITE ended the identity's established call](clients/client_17_takeover_before_ack.md)
- [CLIENT-1: an end just after the last leave was not reported](clients/client_1_end_after_last_leave.md)
- [CLIENT-21: a slide that was drawn while its layers were paused was never sent](clients/client_21_slide_drawn_during_pause.md)
- [CLIENT-22: a viewer who had seen a static screen did not get it again](clients/client_22_static_screen_for_returning_viewer.md)
- [CLIENT-23: a static screen was black in a receive slot that had shown another source](clients/client_23_static_screen_in_reused_slot.md)
- [CLIENT-24: a hidden tab took 4.3 s to detect a silent node](clients/client_24_silence_detection_in_hidden_tab.md)
- [CLIENT-25: with a round trip of 600 ms, the SDK kept reconnecting and no handover succeeded](clients/client_25_fixed_timeouts_on_slow_link.md)
- [CLIENT-26: after a presenter's reconnection, new viewers got no picture of its static screen](clients/client_26_static_screen_after_reconnection.md)
- [CLIENT-2: data messages changed their order when the controller moved](clients/client_2_data_order_in_drain.md)
- [CLIENT-31: a static screen from a hidden tab resumed up to 3.9 s after its node's failure](clients/client_31_hidden_tab_timers.md)
- [CLIENT-32: a SIP request on a stale TCP connection was never sent again](clients/client_32_request_on_stale_connection.md)
- [CLIENT-33: a room whose status INFO failed was never told its rung](clients/client_33_refused_status_info.md)
- [CLIENT-34: a node closed an active room's TCP or TLS connection after an hour](clients/client_34_idle_sip_connection.md)
- [CLIENT-35: a room that changed its codec right after the ACK joined with `is_resumed: true`](clients/client_35_codec_change_after_ack.md)
- [CLIENT-36: a resized share kept the old scale of its small layer](clients/client_36_resized_share.md)
- [CLIENT-3: events preceded the end of `connect`](clients/client_3_events_before_connect.md)
- [CLIENT-41: a client lost its position in a source after 6.6 hours](clients/client_41_position_after_six_hours.md)
- [CLIENT-4: the meeting page started no call while etcd was down](clients/client_4_lobby_without_etcd.md)
- [CLIENT-5: a backlog delayed the copies of new events](clients/client_5_backlog_delays_copies.md)
- [CLIENT-6: a refused INVITE ended the identity's call, and counted as a meeting](clients/client_6_refused_invite.md)
- [CLIENT-7: a room that had just dialled was reported as resumed](clients/client_7_new_room_as_resumed.md)
- [CLIENT-8: the API answered wrongly while a controller moved](clients/client_8_api_during_controller_move.md)
- [CLIENT-9: an earlier client replaced a newer join of its identity](clients/client_9_abandoned_join.md)
- [A speaker who received no media left its node on a lossy uplink](clients/lost_ping_without_media.md)
- [PAGE-1: the dashboard showed a call's first 100 recordings](clients/page_1_first_page_of_recordings.md)
- [PAGE-2: the dashboard omitted nodes while etcd was down](clients/page_2_nodes_without_etcd.md)
- [PAGE-3: a link that was opened in the first 6 s failed until a reload](clients/page_3_early_playback_link.md)
- [PAGE-4: lost chat messages were shown as sent](clients/page_4_lost_chat_message.md)
- [PAGE-5: the lobby knew only its own node](clients/page_5_lobby_after_drain.md)
- [PAGE-6: an emoji in a name covered the name](clients/page_6_emoji_size.md)
- [PAGE-7: a device stayed on after two clicks](clients/page_7_double_click.md)
- [A viewer never reached a screen's large layer, and a phone lost its camera](clients/screen_layer_never_reached.md)
- [SDK-1: a cancelled or abandoned join replaced the live connection](clients/sdk_1_late_join.md)
- [SDK-2: data messages repeated in a handover](clients/sdk_2_repeated_data.md)
- [SDK-3: a new controller answered before it knew the call](clients/sdk_3_new_controller.md)
- [SDK-4: a mute outlasted a new join](clients/sdk_4_stale_mute.md)
- [SDK-5: the SDK dropped a participant who resumed in time](clients/sdk_5_slow_resume.md)
- [`isMediaConnected` stayed true with media blocked](clients/sdk_6_blocked_media.md)
- [CONN-12: the server package gave up on a stop just before the node answered](clients/conn_12_package_timeout.md)
- [CONN-9: a disconnected room opened the camera, and never released it](clients/conn_9_device_after_disconnect.md)
- [GATE-16: a guest who was sent to wait during a handover got the roster back](clients/gate_16_roster_after_handover.md)
- [LOAD-5: the roster omitted participants who never left](clients/load_5_roster_omits_participants.md)
- [LOAD-6: participant lists filled a phone's link](clients/load_6_lists_fill_phone_link.md)
- [PAGE-6, PAGE-7, PAGE-9 to 12: faults of the meeting page](clients/page_6_meeting_page.md)
- [READ-8: a client that got another's released address lost its uplink](clients/read_8_reused_client_address.md)
- [USE-4, USE-5, USE-7, HOST-3: a moderator or a moved participant was not told what had happened](clients/use_4_outcomes_of_moderation.md)
- [RELOC-2: a move to a breakout that crossed a switch ended the SDK's call](clients/reloc_2_move_crosses_switch.md)
- [RELOC-5: relocated clients returned to the node that had been slow](clients/reloc_5_return_to_recovered_node.md)
- [DASH-6 to DASH-10: faults of the dashboard and the report](clients/dash_6_dashboard.md)
- [GATE-10: after an outage of the network, the SDK's failovers took 5 s](clients/gate_10_throttled_websockets.md)
- [GATE-11: a moderator's request never settled](clients/gate_11_unsettled_requests.md)
- [LINK-4: a generated camera arrived in half its size, while `delivery` reported the full one](clients/link_4_generated_camera.md)
- [LINK-8: `readAudio` threw when its failover reached one full node](clients/link_8_full_node_ends_reader.md)
- [OPEN-35: a large static screen had no still picture](clients/open_35_still_picture_limits.md)
- [OPEN-49: Chromium failed to start a live playlist](clients/open_49_live_playback_start.md)
- [OPEN-60, OPEN-65: WHIP and WHEP in a failover, and a test of video on lossy links](clients/open_60_whip_and_failover.md)
- [OPEN-69: a static screen kept an outdated slide without a flag](clients/open_69_outdated_last_slide.md)
- [OPEN-70: a discarded AV1 picture went unnoticed without dependency descriptors (partly fixed)](clients/open_70_av1_without_descriptors.md)

## Crashes

- [CRASH-1: one SIP datagram aborted a node](crashes/crash_1_multipart_body.md)
- [CRASH-2: a tall picture crashed the encoder's node and each successor](crashes/crash_2_picture_dimensions.md)
- [CRASH-3: a display name corrupted the heap](crashes/crash_3_label_text.md)
- [CRASH-4: the playlist of a gap of a year stopped the node](crashes/crash_4_playlist_of_long_gap.md)
- [CRASH-5: a stored enum value of a later release aborted the node](crashes/crash_5_unknown_enum_value.md)
- [CRASH-6: a monitor kept a dead node for good](crashes/crash_6_compacted_deletion.md)
- [CRASH-7: a decommission and a drain never ended](crashes/crash_7_maintenance_never_ends.md)
- [BOUND-3: one moderator filled etcd through invented breakouts](crashes/bound_3_invented_breakouts.md)
- [LOAD-8: the holder of a playback link exhausted a node's memory](crashes/load_8_unread_responses.md)
- [OPEN-50: a media thread without CPU time for 1.2 s aborts the node](crashes/open_50_stalled_media_thread.md)
- [READ-1: one signalling message with `1e999` aborted a node](crashes/read_1_infinite_number.md)
- [READ-2: a sender of a few kbit/s took 1 GiB of the encoder's node](crashes/read_2_decoder_memory.md)
- [SPEC-1: a static screen of 3840 x 2456 aborted its node](crashes/spec_1_still_picture_size.md)
- [BUDGET-1: many senders of large pictures could exhaust a node's memory](crashes/budget_1_node_picture_memory.md)

## Known issues

- [7.9: a tile stayed at 180p for 60 s](known_issues/7_9_silent_main_tile.md)
- [1.1: a listed segment was unreadable after a power loss](known_issues/known_1_1_unsynced_confirmation.md)
- [Known issue 1.2: a gap stays `recovering`](known_issues/known_1_2_provisional_ledger.md)
- [1.3: a restore undid removals, mutes and ends](known_issues/known_1_3_restore_undoes_moderation.md)
- [Known issue 1.4: the only copy can be unsynced](known_issues/known_1_4_unsynced_upload.md)
- [1.5: a writer that was behind lost its backlog in a crash](known_issues/known_1_5_backlog_lost_in_crash.md)
- [Known issue 1.6: lost webhook events (partly fixed)](known_issues/known_1_6_lost_webhook_events.md)
- [1.7: call history was lost with two nodes](known_issues/known_1_7_lost_call_history.md)
- [2.10: outdated slide](known_issues/known_2_10_outdated_slide.md)
- [2.12: discarded picture](known_issues/known_2_12_discarded_picture.md)
- [2.13: a backward step of the cluster clock reorders a resume](known_issues/known_2_13_cluster_clock_steps_back.md)
- [Known issue 2.14: wrong cluster clock](known_issues/known_2_14_wrong_cluster_clock.md)
- [2.15: rooms were not told that saving has failed](known_issues/known_2_15_rooms_and_save_faults.md)
- [2.16: `connect()` resolved for a removed identity](known_issues/known_2_16_connect_before_admission.md)
- [2.17: rooms remained after all clients had left](known_issues/known_2_17_lost_bye.md)
- [2.18: the start of a recording had no marker after a loss of all nodes](known_issues/known_2_18_unmarked_start.md)
- [2.1: a meeting that no surviving node knows of (fixed for up to two failures)](known_issues/known_2_1_meeting_without_note.md)
- [2.2: a paused owner could send old video after its lease](known_issues/known_2_2_send_after_pause.md)
- [Known issue 2.3: older tile after redial (partly fixed)](known_issues/known_2_3_older_tile_after_redial.md)
- [2.4: rendition encoded twice](known_issues/known_2_4_rendition_encoded_twice.md)
- [2.6: the first gap marker omitted a noted meeting](known_issues/known_2_6_first_gap.md)
- [Holes of up to 150 ms, and recordings that were too long](known_issues/known_2_7_short_holes.md)
- [2.7: short holes in a recording have no marker](known_issues/known_2_7_unmarked_holes.md)
- [2.8: a recording stopped silently while its segments were unreachable](known_issues/known_2_8_unreachable_segments.md)
- [Known issue 2.9: lost speaker order](known_issues/known_2_9_lost_speaker_order.md)
- [3.10: video fails with NAT on the node's own machine](known_issues/known_3_10_nat_without_checksum_offload.md)
- [Known issue 3.11: late viewer without keyframe](known_issues/known_3_11_late_viewer_without_keyframe.md)
- [Known issue 3.12: the resident set grows (partly fixed)](known_issues/known_3_12_resident_set.md)
- [3.1: Chromium's live player stopped at very short entries](known_issues/known_3_1_short_playlist_entries.md)
- [Known issue 3.2: slow control hosts](known_issues/known_3_2_slow_control_hosts.md)
- [Known issue 3.3: node without lease or revocation](known_issues/known_3_3_node_without_lease_or_revocation.md)
- [Known issue 3.4: calls stop without leases](known_issues/known_3_4_calls_stop_without_leases.md)
- [Known issue 3.5: no admission without settings](known_issues/known_3_5_no_admission_without_settings.md)
- [3.6: a node cannot register while etcd is full](known_issues/known_3_6_full_etcd.md)
- [Known issue 3.7: after a zone's return](known_issues/known_3_7_after_a_zones_return.md)
- [Known issues 3.8 and 3.9: congestion collapse and false failovers](known_issues/known_3_8_congestion_collapse.md)
- [4.1: wrong PINs of others locked rooms out](known_issues/known_4_1_wrong_pins_block_rooms.md)
- [4.2: guesses of short PINs were limited per node](known_issues/known_4_2_guessable_short_pins.md)
- [4.3: a removed room returned by dialling again](known_issues/known_4_3_removed_room_returns.md)
- [Known issues 5.7 and 5.10: reconnects to failed nodes](known_issues/known_5_10_reconnects_to_failed_nodes.md)
- [Known issue 5.11: resume after cluster failure](known_issues/known_5_11_resume_after_cluster_failure.md)
- [Known issue 5.12: long composite interval](known_issues/known_5_12_long_composite_interval.md)
- [Known issue 5.13: slow composite in control outages](known_issues/known_5_13_slow_composite_in_control_outages.md)
- [Known issues 5.3 and 5.14: faults on cores that other processes saturate](known_issues/known_5_14_contended_cores.md)
- [Known issue 5.15: late phone tile](known_issues/known_5_15_late_phone_tile.md)
- [Known issue 5.16: lost speech on phone](known_issues/known_5_16_lost_speech_on_phone.md)
- [Known issue 5.17: room stays at low rung](known_issues/known_5_17_room_stays_at_low_rung.md)
- [Known issue 5.18: a room's camera froze after a drain or failover](known_issues/known_5_18_frozen_room_camera.md)
- [Known issue 5.19: room without etcd](known_issues/known_5_19_room_without_etcd.md)
- [Known issue 5.20: drain freeze](known_issues/known_5_20_drain_freeze.md)
- [Known issue 5.21: keyframe bursts overflow a node's link](known_issues/known_5_21_keyframe_bursts.md)
- [Known issue 5.22: keyframe requests after move](known_issues/known_5_22_keyframe_requests_after_move.md)
- [5.23: the SDK's back-off doubled when nodes failed under 3 s apart](known_issues/known_5_23_backoff_after_lost_sessions.md)
- [Known issue 5.24: probes harm slow links](known_issues/known_5_24_probes_on_slow_links.md)
- [Known issue 5.5: a call gathers at the resume deadline](known_issues/known_5_5_gathering_at_deadline.md)
- [Known issue 5.6: a room without a slot resumes late](known_issues/known_5_6_room_without_slot.md)
- [Known issue 5.8: late room resume](known_issues/known_5_8_late_room_resume.md)
- [Known issue 5.9: kill during drain](known_issues/known_5_9_kill_during_drain.md)
- [Known issue 6.5: a viewer waits for a periodic keyframe](known_issues/known_6_5_viewer_waits_for_keyframe.md)
- [Known issue 6.8: a queue was taken for a slow clock (partly fixed)](known_issues/known_6_8_queue_taken_for_slow_clock.md)
- [OPEN-18 and OPEN-21 to 24: removals and restrictions that do not hold](known_issues/open_18_21_24_access.md)
- [OPEN-47: a node has no lease and is not revoked (open)](known_issues/open_47_no_lease_and_no_revocation.md)

## Operations

- [DOC-10: two replicas stayed in one zone](operations/doc_10_replicas_in_one_zone.md)
- [DOC-1: admitted viewers are shed after a failure](operations/doc_1_shedding_after_failure.md)
- [DOC-4: a node forgot an unused stream's epoch after 5 s](operations/doc_4_forgotten_epoch.md)
- [DOC-5: without an encoder slot, the first room of a call got 486](operations/doc_5_room_refused_without_slot.md)
- [Five finds of the last check of 0.3.0](operations/late_finds_of_0_3_0.md)
- [OP-11: after a restore, an outdated node deletes the only copy](operations/op_11_restore_destroys_upload.md)
- [OP-12: a new address of the object store hides recordings](operations/op_12_store_address_change.md)
- [OP-13: `verify` trusts a cached index](operations/op_13_verify_uses_cached_index.md)
- [OP-14: a restore of etcd discarded the webhook state](operations/op_14_restore_loses_webhooks.md)
- [OP-15: repair confirms a stale record after a restore](operations/op_15_repair_confirms_stale_record.md)
- [OP-16: one absent node made a recording answer 503 after a stop of all nodes](operations/op_16_empty_ledger_hides_recording.md)
- [OP-1: a restore made the earlier ledgers of an uploaded recording unreadable](operations/op_1_restore_of_uploaded_ledgers.md)
- [OP-21: a restore of etcd left rooms in dead calls](operations/op_21_rooms_after_restore.md)
- [OP-22: a restore of etcd returned a revoked short PIN](operations/op_22_pins_after_restore.md)
- [OP-23: after a restore, a running recording waited behind all old ones](operations/op_23_restore_order.md)
- [OP-25: no alert fired while etcd was down](operations/op_25_alert_for_etcd.md)
- [OP-26: decommissions deleted the call history after a restart of all nodes](operations/op_26_history_after_restart.md)
- [OP-2: with one node down, nothing was recorded for 20 s after a restore](operations/op_2_pause_after_restore.md)
- [OP-31: the copies of a record without segment files were never repaired](operations/op_31_record_copy_repair.md)
- [OP-32: a decommission did not copy the log of PIN changes](operations/op_32_decommission_loses_pin_log.md)
- [OP-33: a stop that was repeated through a restore deleted segments that were never uploaded](operations/op_33_drop_after_restore.md)
- [OP-34: the last ready node could be drained](operations/op_34_drain_of_last_ready_node.md)
- [OP-35: a restore undid the removals and ends that 0.2.0 had stored](operations/op_35_settings_of_previous_release.md)
- [OP-35: after an upgrade, a restore lost a waiting recording that 0.2.0 had started](operations/op_35_waiting_recording_of_0_2_0.md)
- [OP-36: a mute during a restore applied the backup's removal or end again](operations/op_36_mute_during_restore.md)
- [OP-37: just after a restore, a stop or a deletion answered 404](operations/op_37_not_found_after_restore.md)
- [OP-38: nodes of the old generation wrote to the restored etcd](operations/op_38_old_generation_writes.md)
- [OP-39: after a restore, a `no_encoder` marker hid a saved ledger](operations/op_39_marker_hides_ledger.md)
- [OP-3: a restore applied a cancelled pending stop](operations/op_3_restored_pending_stop.md)
- [OP-40: a restore prepended a recording's wait for its meeting as a gap](operations/op_40_false_gap_after_restore.md)
- [OP-41: after a repair, two nodes counted the same pending upload](operations/op_41_pending_upload_counted_twice.md)
- [OP-42: beside nodes of 0.2.0, a decommission did not finish](operations/op_42_decommission_beside_0_2_0.md)
- [OP-43: after a restore, a stopped node with needed segments was listed as `decommissioned`](operations/op_43_decommissioned_after_restore.md)
- [OP-4: an old disk image brought back a recording that was deleted 40 days ago](operations/op_4_old_disk_image.md)
- [OP-51: just after a restore, an intact recording was `damaged` and had no segments](operations/op_51_stopped_recording_after_restore.md)
- [OP-52: just after a restore, a stop answered `done` and the recording continued](operations/op_52_requests_by_call_after_restore.md)
- [OP-53 and OP-56: the backup's settings applied during a long write-back](operations/op_53_56_settings_during_write_back.md)
- [OP-54: an uploader whose large requests hang keeps its uploads](operations/op_54_stalled_uploader_keeps_claim.md)
- [OP-57: the backup's short PINs applied during a long write-back](operations/op_57_pins_during_write_back.md)
- [OP-58: a listing after a restore gave a complete recording a `writer_failed` gap](operations/op_58_recovery_of_finished_ledger.md)
- [OP-59: a `damaged` recording became `ok` when its nodes restarted together](operations/op_59_loss_forgotten_at_restart.md)
- [STATUS-1: the status omitted lost recordings](operations/status_1_unreadable_recordings.md)
- [STATUS-2: full disks raised no alert](operations/status_2_full_disks.md)
- [STATUS-3: `verify` failed while replicas were dropped](operations/status_3_verify_during_drop.md)
- [STATUS-4: a clean drain was listed as `node_failed`](operations/status_4_drain_as_failure.md)
- [STATUS-5: `config validate` passed a file with which the node did not start](operations/status_5_authority_file.md)
- [STATUS-6: the health ignored failed nodes that were not revoked](operations/status_6_unrevoked_nodes.md)
- [STATUS-7: a corrupt copy was logged without end](operations/status_7_corruption_log.md)
- [UPGRADE-1 and UPGRADE-2: two losses beside nodes of 0.2.0 (partly fixed)](operations/upgrade_1_2_losses_beside_0_2_0.md)
- [ADMIN-12 and OPS-7: `restore_times_us` omitted restores](operations/admin_12_ops_7_restore_times.md)
- [ADMIN-13: a byte order mark became part of a secret](operations/admin_13_secret_with_byte_order_mark.md)
- [ADMIN-1: one full disk made the cluster fill the others](operations/admin_1_full_disk_fills_others.md)
- [ADMIN-5: after a restore, a scoped key's tokens without `iat` were refused permanently](operations/admin_5_scoped_tokens_after_restore.md)
- [GATE-13: chunked requests got 429 from 8 per second on](operations/gate_13_chunked_requests.md)
- [OPS-2: one node's restart made retention count a step of the clocks](operations/ops_2_restart_forgets_clock_step.md)
- [OPS-5, CORE-102: a hung disk was never reported, and its node's decommission never ended](operations/ops_5_hung_disk.md)
- [OPS-6: one full disk kept another node's decommission from ending](operations/ops_6_full_disk_blocks_decommission.md)
- [READ-9: usage counted an outage of all nodes](operations/read_9_usage_counts_outage.md)
- [SPEC-8: batches ignored etcd's quota](operations/spec_8_batches_ignore_quota.md)
- [LATE-2: a node of 0.3.0 cannot take over a call with patched settings](operations/late_2_patched_settings_in_an_upgrade.md)
- [ADMIN-15: the upgrade of a restored 0.1.0 cluster was taken for a new restore](operations/admin_15_upgrade_taken_for_restore.md)
- [ADMIN-16: `ronde cluster restore --lost` never ended if the lost nodes had an archive page](operations/admin_16_restore_without_archive_page.md)
- [ADMIN-6: `ronde cluster restore` answered for the cell that received it](operations/admin_6_restore_in_another_cell.md)
- [ADMIN-7: the upgrade from 0.2.1 dated a running recording's stop at its start](operations/admin_7_upgrade_misdates_stop.md)
- [A partly copied key file, and a refused retirement](operations/partial_key_file_and_refused_retirement.md)
- [SPEC-3: the manual could not replace two control hosts](operations/spec_3_two_control_hosts.md)
- [USE-6: a key rotation revoked all short PINs, unannounced](operations/use_6_rotation_revokes_short_pins.md)
- [USE-8 to USE-11, OPEN-42: the command line and the package](operations/use_8_to_11_command_line.md)
- [ZONE-3, ZONE-4: usage still counted two kinds of outage](operations/zone_3_4_usage_counts_outage.md)
- [TRUNK-3: usage lost the minutes of a meeting whose controller was paused](operations/trunk_3_paused_controller_loses_usage.md)

## Privacy

- [LEAK-10: a room that was removed during a drain was still heard](privacy/leak_10_removal_during_handover.md)
- [LEAK-11: a cut-off node ignored a removal](privacy/leak_11_cut_off_node.md)
- [LEAK-12: a removed identity received data and audio](privacy/leak_12_delivery_before_admission.md)
- [LEAK-13: a resume token outlived a leave and a removal](privacy/leak_13_resume_after_leave.md)
- [LEAK-14: one resume token was served on three nodes](privacy/leak_14_one_token_on_several_nodes.md)
- [LEAK-15 (2.5): a revoked node keeps its lease](privacy/leak_15_revoked_node_keeps_lease.md)
- [LEAK-16: "not recorded" before a recorded join](privacy/leak_16_preview.md)
- [LEAK-17: a deleted recording stayed readable in object storage](privacy/leak_17_objects_after_deletion.md)
- [LEAK-18: a share that was turned off stayed in the composite](privacy/leak_18_tile_without_controller.md)
- [LEAK-19: a device stayed open](privacy/leak_19_device_stays_open.md)
- [LEAK-1: a start after the last leave reused the old recording](privacy/leak_1_start_after_leave.md)
- [LEAK-20: a reload turned devices back on](privacy/leak_20_devices_return_after_reload.md)
- [LEAK-2: a failed end left the recording active](privacy/leak_2_failed_end.md)
- [LEAK-3: a delayed start created a recording after the stop](privacy/leak_3_delayed_start.md)
- [LEAK-4: a resume of the next meeting continued the recording](privacy/leak_4_resume_of_next_meeting.md)
- [LEAK-5: a room that dialled by short PIN was taken for a resume](privacy/leak_5_short_pin.md)
- [LEAK-6: a restore undid the start, stop or deletion of a recording without segments](privacy/leak_6_restore_of_waiting_recording.md)
- [LEAK-7: a participant listened on after leaving](privacy/leak_7_unlisted_listener.md)
- [LEAK-8: two calls heard each other through a reused RTP port](privacy/leak_8_reused_rtp_port.md)
- [LEAK-9: an ended screen share was replayed](privacy/leak_9_ended_share_replayed.md)
- [ADMIN-10: a cell was retired before it had deleted a recording's objects](privacy/admin_10_retired_cell_keeps_objects.md)
- [ADMIN-14: a restore of the directory and all cells brought a revoked short PIN back](privacy/admin_14_restore_revives_short_pin.md)
- [ADMIN-17: a node without `cell` confirmed a revocation that had no effect](privacy/admin_17_node_without_cell.md)
- [ADMIN-4: after a restore, a removed participant joined through another cell](privacy/admin_4_token_through_other_cell.md)
- [ADMIN-8: concurrent commands lost each other's changes to the key file](privacy/admin_8_concurrent_key_edits.md)
- [An admission reached the edge before the end of the recording](privacy/admission_precedes_end_of_recording.md)
- [CONN-3: a telephone that presses `*6` while its node is cut off stays audible (open)](privacy/conn_3_mute_during_takeover.md)
- [CONN-4: a removed room returned with its PIN after 24 hours](privacy/conn_4_removal_expires_before_pin.md)
- [CORE-103: a minute after a meeting, a removal no longer covered the tokens and PINs that were used](privacy/core_103_removal_after_the_meeting.md)
- [GATE-12: a participant could derive a caller's withheld number](privacy/gate_12_withheld_number.md)
- [GATE-3, MEET-4: a waiting guest carried a stream or a recording into the next meeting](privacy/gate_3_meet_4_waiting_guest_continues_meeting.md)
- [GATE-4: allowing a source turned a telephone's microphone on](privacy/gate_4_permission_opens_microphone.md)
- [GATE-5, GATE-14: a telephone missed the notice of a stream or an audio feed](privacy/gate_5_14_notice_not_heard.md)
- [GATE-8: a NUL in a dialled URI passed the destination list, and injected SIP requests](privacy/gate_8_nul_in_dialled_uri.md)
- [GATE-9: with over 16 PINs in a call, a removal left some valid](privacy/gate_9_many_pins.md)
- [OPEN-16: a restore left a removed room's long PIN and credentials valid](privacy/open_16_sip_secrets_after_restore.md)
- [OPEN-17: a restore of etcd ended the quarantine of RTP ports](privacy/open_17_port_quarantine_after_restore.md)
- [OPEN-20: a new viewer got video and slides from before its admission](privacy/open_20_video_from_before_admission.md)
- [OPEN-25: the lobby of an empty call did not show its audio feed](privacy/open_25_lobby_omits_feed.md)
- [OPEN-26: a callee that named the trunk's realm got a digest of its password](privacy/open_26_trunk_digest.md)
- [READ-6, STREAM-1: a live stream broadcast the next meeting](privacy/read_6_stream_1_next_meeting_streamed.md)
- [READ-7: a stream went on after its stop had answered 200](privacy/read_7_stopped_stream_continues.md)
- [SPEC-2: a `sips:` dial sent plain media if the answer had no SRTP](privacy/spec_2_answer_without_srtp.md)
- [SPEC-4: objects in a former bucket of another region were never deleted](privacy/spec_4_former_bucket_in_other_region.md)
- [USE-2, USE-3, PAGE-1, PAGE-3, PAGE-8, WEB-3, WEB-7, WEB-9: a host's change stopped at the breakout](privacy/use_2_changes_across_breakouts.md)
- [WEB-1: an abandoned request undid a later change](privacy/web_1_abandoned_request_undoes_change.md)
- [WEB-2: a resume token from before a move outlived the leave](privacy/web_2_resume_token_after_move.md)
- [WEB-4, PAGE-4: what was written in a breakout arrived in the main call](privacy/web_4_requests_cross_move.md)
- [WEB-5, PAGE-2, PAGE-5: the lobby and the waiting room described another entry than the real one](privacy/web_5_lobby_and_waiting_room_notices.md)
- [WEB-6: "admit all" admitted an absent identity](privacy/web_6_admit_all_admits_absent_identity.md)
- [HOSTING-2: a late join that was forwarded to a breakout made the old recording record the next meeting](privacy/hosting_2_late_breakout_join.md)
- [LATE-1: a restore did not revoke the tokens of a recent scoped key](privacy/late_1_stale_key_list.md)
- [AFTER-1: a removal in a main call refused the PINs of an unrelated breakout](privacy/after_1_removal_refuses_other_pins.md)
- [AFTER-4: a withdrawal missed a breakout that was joined later, and a link prolonged its main call's end](privacy/after_4_link_withdrawal_and_expiry.md)
- [BREAKOUT-1, WEB-7: a removal missed a breakout's own token, a prepared grant and a move in flight](privacy/breakout_1_web_7_rights_without_a_move.md)
- [MEETING-2: a guest who was admitted after a meeting's loss could enter its recording or stream](privacy/meeting_2_admission_after_loss.md)
- [OPEN-18: after a restore, a removal was confirmed while cut-off nodes served the participant](privacy/open_18_removal_after_restore.md)
- [OPEN-21: the PINs, SIP credentials and playback links of a removed key stayed valid](privacy/open_21_removed_key.md)
- [PROMISE-1: a stall across an unmute released what was said during the mute](privacy/promise_1_muted_speech_released.md)
- [MEDIA-1: RTP that follows a client's own mute is heard and saved if its node pauses (open)](privacy/media_1_speech_after_own_mute.md)

## Recordings

- [AUDIO-3: a writer's crash lost the backlog of a lasting delay (partly fixed)](recordings/audio_3_backlog_in_crash.md)
- [AUDIO-4: stalled speech that arrived during a writer's failover was lost (partly fixed)](recordings/audio_4_stall_during_failover.md)
- [AUDIO-5: a live player misses stalled speech (open)](recordings/audio_5_live_player.md)
- [LOSS-10: a waiting recording of 0.1.0 saved nothing](recordings/loss_10_waiting_record_of_0_1_0.md)
- [LOSS-11: a change of writer discarded the buffer of a storage fault](recordings/loss_11_fenced_buffer.md)
- [LOSS-12: a stop just after the writer's crash lost 1.8 s](recordings/loss_12_tail_without_successor.md)
- [LOSS-13: a drain left unmarked silence and a false gap picture](recordings/loss_13_handover_silence.md)
- [LOSS-14: failing uploads starved new ones](recordings/loss_14_starved_uploads.md)
- [LOSS-15: a returned segment was not uploaded](recordings/loss_15_returned_segment.md)
- [LOSS-16: one unreadable record stopped the listing and retention](recordings/loss_16_unreadable_record.md)
- [LOSS-1: a restore made nodes delete recordings that nobody had deleted](recordings/loss_1_restore_deletes_recordings.md)
- [LOSS-2: a restore hid saved segments, and their indexes returned other bytes](recordings/loss_2_reused_ledger.md)
- [LOSS-3: a decommission after a restore copied nothing](recordings/loss_3_decommission_after_restore.md)
- [LOSS-4: replicas were dropped for a copy in another bucket](recordings/loss_4_changed_bucket.md)
- [LOSS-5: saved segments were hidden while etcd was full](recordings/loss_5_full_metadata_store.md)
- [LOSS-6: an export omitted an unsealed ledger](recordings/loss_6_unsealed_ledger.md)
- [LOSS-7: `health: ok` with one copy](recordings/loss_7_empty_disks.md)
- [LOSS-8: the mix played speakers in turns](recordings/loss_8_mix_serializes_speakers.md)
- [LOSS-9: a silent phone counted as lost](recordings/loss_9_silent_room.md)
- [Speech that an interrupted edge dropped had no marker](recordings/speech_dropped_while_interrupted.md)
- [ADMIN-2: a restore without a backup lost old uploaded recordings](recordings/admin_2_restore_loses_uploads.md)
- [ADMIN-3: a partial export of tracks exited with 0](recordings/admin_3_partial_tracks.md)
- [CONN-5 to CONN-8, CONN-10, CONN-11: a mute shifted the later speech](recordings/conn_5_paused_clock_in_mute.md)
- [CORE-101, OPS-1: a slow disk let unsaved speech grow without bound](recordings/core_101_slow_disk_backlog.md)
- [CORE-104: an abandoned join gave a complete recording a false gap](recordings/core_104_cancelled_join_backdates_recording.md)
- [CORE-105: a stop during an uplink stall loses speech without a marker (open)](recordings/core_105_stop_during_stall.md)
- [DASH-2: the dashboard showed no speech gaps](recordings/dash_2_speech_gaps.md)
- [DASH-4: the dashboard called a damaged recording degraded](recordings/dash_4_damaged_recording.md)
- [FIELD-11: a phone with a fast RTP clock was not recorded](recordings/field_11_fast_audio_clock.md)
- [FIELD-12: a camera with a constant RTP clock was a still picture](recordings/field_12_stalled_video_clock.md)
- [FIELD-1: an invalid SEI message made a camera undecodable](recordings/field_1_invalid_sei.md)
- [FIELD-2: a valid reference reset froze H.264](recordings/field_2_reference_reset.md)
- [GATE-1: a drain dropped a room's speech](recordings/gate_1_drain_dropped_room_speech.md)
- [CORE-101: speech that was not being saved left `health` at `ok`](recordings/late_track_ledger_is_not_reported.md)
- [LOAD-10: stops failed when all calls ended at once](recordings/load_10_stops_behind_leaves.md)
- [LOAD-9: speakers who entered and left exhausted etcd's memory](recordings/load_9_ledger_per_entry.md)
- [MEET-10, MEET-11: a stop, a reload or a restart cancelled the marker of a failed node's speech](recordings/meet_10_stop_cancels_speech_marker.md)
- [MEET-1: an edge discarded speech until it heard of the start](recordings/meet_1_late_notice_of_start.md)
- [MEET-2: speech before a resume's admission was discarded](recordings/meet_2_pending_resume.md)
- [MEET-3: a delayed end stopped a later recording](recordings/meet_3_delayed_end.md)
- [MEET-5, GATE-2, MEET-6: a waiting guest used up a recording and a stream, or caused `not_saving`](recordings/meet_5_6_gate_2_waiting_guest_starts_meeting.md)
- [MEET-7: a stop answered `stopped` while a node still held unsaved speech](recordings/meet_7_stop_precedes_track_ledger.md)
- [MEET-8: a track omitted overlapping speech](recordings/meet_8_track_dropped_overlap.md)
- [MEET-9: a stop after an outage of etcd discarded all buffered video](recordings/meet_9_stop_discards_buffered_video.md)
- [OPEN-11, OPEN-12, OPEN-30, OPEN-36: what playback still omits or shifts (open)](recordings/open_11_speech_before_first_frame.md)
- [OPEN-32, OPEN-34 and OPEN-8 (not fixed)](recordings/open_32_34_8_not_fixed.md)
- [OPEN-39: a recording is `incomplete` although nothing is missing (not fixable)](recordings/open_39_false_speech_gap.md)
- [OPEN-3: a resume that no node could commit or hand over (partly fixed)](recordings/open_3_resume_within_four_seconds.md)
- [OPEN-40: the 32nd undecodable interval never ended](recordings/open_40_undecodable_intervals.md)
- [OPEN-6: a start with two live nodes was accepted](recordings/open_6_start_with_two_nodes.md)
- [OPS-3: after one start without their volumes, nodes deleted all three intact copies](recordings/ops_3_start_without_volumes.md)
- [READ-3: a reload during an outage of etcd ended the recording](recordings/read_3_reload_during_outage.md)
- [READ-4: speech after an unreported unmute was lost without a marker](recordings/read_4_unreported_unmute.md)
- [READ-5: a clock that is 0.3% fast lost single packets](recordings/read_5_fast_clock_deleted_speech.md)
- [REGION-10, OPEN-5: only the first 3 s of a cut between cells were marked](recordings/region_10_long_cut.md)
- [REGION-11: a takeover removed saved speech](recordings/region_11_estimated_stop_cut_speech.md)
- [REGION-14: an audio feed omitted a cell whose clock is behind](recordings/region_14_feed_clock_skew.md)
- [REGION-16: speech that waited in the transport was recorded late](recordings/region_16_delayed_batch.md)
- [REGION-8: a short link loss at a stop deleted remote speech](recordings/region_8_stop_drops_remote_speech.md)
- [REGION-9: a remote edge saved nothing until it heard of the start](recordings/region_9_remote_notice_of_start.md)
- [SPEECH-3: a drain that reaches its timeout makes a complete recording `incomplete` (open)](recordings/speech_3_drain_timeout.md)
- [USE-1: a host's visit to a breakout ended the recording and the stream](recordings/use_1_breakout_ends_recording.md)
- [HOSTING-5: a recall during a lost connection ended the recording and the stream](recordings/hosting_5_recall_during_loss.md)
- [HOSTING-8: while everybody was in breakouts, a start replaced the recording, and the call showed none](recordings/hosting_8_start_during_breakouts.md)
- [SPEECH-1: speech that overtook a handover's `commit` was discarded unmarked](recordings/speech_1_delayed_commit.md)
- [SPEECH-2: a stall at an unmute was taken for a paused clock](recordings/speech_2_stall_at_unmute.md)
- [SPEECH-4: a forbidden microphone on a standby caused a speech gap](recordings/speech_4_muted_standby.md)
- [AFTER-2: a live playlist replaced its last entry](recordings/after_2_live_playlist_tail.md)
- [AFTER-3: a recording from a rolling upgrade had two timelines](recordings/after_3_upgrade_shifts_tracks.md)
- [FIELD-10: a marker bit on each H.264 slice stopped the video](recordings/field_10_marker_on_each_slice.md)
- [MEETING-1: an overload ended the recording of a participant who reloaded](recordings/meeting_1_overloaded_reload.md)
- [OPEN-7, OPEN-71: replicas were dropped although the bucket lacked a good copy](recordings/open_7_71_drop_without_good_copy.md)
- [RELOC-4 (SPEECH-5): a saturated node dropped recorded speech without a marker](recordings/reloc_4_stale_speech.md)
- [A handover from a slow node lost speech without a marker](recordings/slow_node_handover_speech.md)
- [LINK-1: one malformed Opus packet ended a browser's playback of a recording](recordings/link_1_malformed_opus.md)
- [LINK-6: turning on a camera that is not 1280×720 cut the speaker's speech](recordings/link_6_camera_start_drops_speech.md)
- [LINK-7: after a step of an uplink's delay, a crash lost 5 s of speech](recordings/link_7_delay_step_and_crash.md)
- [LINK-9: of a microphone that runs 6 to 25% fast, only the last 30 s were recorded](recordings/link_9_fast_sender.md)
- [OPEN-23: a deleted recording is listed after a restore without its disks (no fix is possible)](recordings/open_23_deletion_after_restore.md)
- [OPEN-8: repair waited 15 minutes after a zone's failure](recordings/open_8_repair_waits_for_a_zone.md)
- [PROMISE-2: on slow disks, one node's failure stopped saving and repair](recordings/promise_2_slow_disks.md)
- [PROMISE-3: a speech segment of over 8 MiB blocked its ledger for good](recordings/promise_3_oversized_speech_segment.md)
- [PROMISE-4: a mute, a leave or a resume discarded the speech in a slow node's queue](recordings/promise_4_signalling_overtakes_speech.md)
- [SKEW-3: a recording that directly followed another one lacked its first speech](recordings/skew_3_start_after_stop_loses_speech.md)
- [SPEC-5, FIELD-13 and SPEC-11 to 14: uploads broke the rules of some S3 stores](recordings/spec_5_rules_of_object_stores.md)
- [SPEC-9: a live playlist changed its target duration](recordings/spec_9_target_duration.md)
- [MEDIA-2: a draining uplink queue was taken for a fast clock](recordings/media_2_draining_queue.md)
- [PARTNER-1: a feed that was read in a cell with a slower clock lacked its first seconds](recordings/partner_1_feed_reader_clock_skew.md)
- [PARTNER-2: speech after an unmute has no gap while the speaker's region is cut off (open)](recordings/partner_2_unmute_during_cut.md)
- [REPAIR-1: a retransmission that followed its concealment was neither saved nor marked](recordings/repair_1_late_retransmission.md)
- [STOP-1: a recording went from `stopped` back to `stopping`](recordings/stop_1_stopping_after_stopped.md)
- [PARTNER-5: a takeover by a partner with a slower clock shifted the recorded video](recordings/partner_5_takeover_shifts_video.md)
- [TAIL-1: late repairs put speech from before the start into a recording (open)](recordings/tail_1_repair_from_before_the_start.md)
- [TAIL-2: a host's mute inside an uplink's stall shifts all later speech (open)](recordings/tail_2_host_mute_in_a_stall.md)
- [TAIL-3: a host's mute drops the stalled speech from before it (open)](recordings/tail_3_host_mute_drops_stalled_speech.md)

## Regressions

- [FIX-101: a rejoin is not recorded if the controller fails at the last leave](regressions/fix_101_rejoin_after_controller_failure.md)
- [FIX-102: a BYE at the end of a pause is dated at its start](regressions/fix_102_bye_at_end_of_pause.md)
- [FIX-103: a connection that was resumed elsewhere was announced again (partly fixed)](regressions/fix_103_late_loss_repeats_stay.md)
- [FIX-104: beside 0.2.0, deferred webhook reports had no copy](regressions/fix_104_uncopied_deferral.md)
- [FIX-11: an extended last frame shortened later holes](regressions/fix_11_extension_shortens_holes.md)
- [FIX-121: the upgrade of a cluster that 0.2.0 restored counts as a new restore (open)](regressions/fix_121_upgrade_counts_as_restore.md)
- [FIX-122: clock errors of single control hosts accumulated in the cluster clock](regressions/fix_122_single_clock_errors_accumulate.md)
- [FIX-123: while the cluster clock slews, a failover's gap is too short](regressions/fix_123_slew_shortens_gaps.md)
- [FIX-124: after a restore, one stalled disk disables all short PINs (open)](regressions/fix_124_stalled_pin_log_after_restore.md)
- [FIX-12: replacements of a failed majority revoke nobody](regressions/fix_12_replaced_majority.md)
- [FIX-13: idle nodes were reserved whole](regressions/fix_13_idle_nodes_reserved.md)
- [FIX-141: a hidden tab without WebAssembly detects a silent node late](regressions/fix_141_hidden_tab_without_web_assembly.md)
- [FIX-142: a repeated status kept a firewalled room's re-INVITE pending](regressions/fix_142_pending_reinvite.md)
- [FIX-143: a request on a short-lived connection replaced a room's open one](regressions/fix_143_second_connection.md)
- [FIX-14: a rolling restart during a storage fault lost the backlog](regressions/fix_14_holder_restart.md)
- [FIX-151: `ronde recording list` failed for 20 s after every restore](regressions/fix_151_list_fails_after_restore.md)
- [FIX-15: with etcd and one of three nodes down, a call starts after 1.9 s](regressions/fix_15_slow_start_in_outage.md)
- [FIX-16, AUDIO-1 and AUDIO-2: a stall of a speaker's audio became delay](regressions/fix_16_crash_after_stall.md)
- [FIX-17: an extended last frame hid an absence](regressions/fix_17_extension_hides_absence.md)
- [FIX-1: a stop discarded the speech that followed a stall](regressions/fix_1_audio_backlog_at_stop.md)
- [FIX-21: a refused INVITE ended the resume token of its identity](regressions/fix_21_refused_invite_ends_token.md)
- [FIX-22: a quick rejoin gave events out of order, or a false reason](regressions/fix_22_rejoin_events.md)
- [FIX-23: each change of the settings cut the speech of phones from the mixes](regressions/fix_23_settings_cut_mix.md)
- [FIX-24: removing `sip-101` also refused `sip-0101`](regressions/fix_24_pin_identity_prefix.md)
- [FIX-25: an outdated webhook queue replaced a newer one](regressions/fix_25_outdated_webhook_queue.md)
- [FIX-26: concurrent wrong short PINs were not counted](regressions/fix_26_concurrent_pin_guesses.md)
- [FIX-27: an abandoned join ended the resume token of the join that stayed](regressions/fix_27_abandoned_join_ends_token.md)
- [FIX-2: a refused join used up a waiting recording](regressions/fix_2_refused_join.md)
- [FIX-31: speech that stalled during an upgrade stayed missing](regressions/fix_31_late_audio_beside_old_replica.md)
- [FIX-32: a restore returned a PIN that was revoked before the backup](regressions/fix_32_revoked_pin_issued_again.md)
- [FIX-33: the rebalancer gave up an intact copy for a corrupt one](regressions/fix_33_move_to_corrupt_copy.md)
- [FIX-34: a stall that ended in two steps was recorded as delay](regressions/fix_34_stall_in_two_steps.md)
- [FIX-35: a rolling restart evicted call history](regressions/fix_35_surplus_history_copies.md)
- [FIX-41: a participant's start answered `done`, and its meeting was not recorded](regressions/fix_41_start_bound_to_lost_meeting.md)
- [FIX-42: a queued start ran after the call's end, and recorded the next meeting](regressions/fix_42_queued_start_after_end.md)
- [FIX-43: a queued stop stopped a recording that the backend started later](regressions/fix_43_queued_stop_of_later_recording.md)
- [FIX-44: during an upgrade, a removed session stayed connected but unlisted](regressions/fix_44_eviction_on_previous_release.md)
- [FIX-45: during an upgrade, a restarted node ended sessions a second time](regressions/fix_45_recovered_events_during_upgrade.md)
- [FIX-46: a repeated creation during a restore ended the meeting](regressions/fix_46_repeated_request_during_restore.md)
- [FIX-47: a participant's start that was concurrent with an end recorded the next meeting](regressions/fix_47_start_between_end_and_eviction.md)
- [FIX-61: a resumed meeting is not saved under a controller without a lease](regressions/fix_61_resumed_meeting_without_lease.md)
- [FIX-62: while etcd was down, a writer sent its backlog to a crashed holder](regressions/fix_62_crashed_holder_without_etcd.md)
- [FIX-63: a meeting without a composite had no fault under a controller without a lease](regressions/fix_63_unreported_composite_without_lease.md)
- [FIX-64: a restarted controller's outdated note ended a continued meeting early](regressions/fix_64_outdated_note_of_restarted_controller.md)
- [FIX-71: the link of a stopped recording played as live](regressions/fix_71_stopped_link_plays_as_live.md)
- [FIX-72: uploads alternated between two buckets](regressions/fix_72_uploads_alternate_between_buckets.md)
- [FIX-73: a reload saved delayed speech twice](regressions/fix_73_backlog_saved_twice.md)
- [FIX-74: input buffered during a pause extended a meeting (partly fixed)](regressions/fix_74_input_buffered_during_pause.md)
- [FIX-74: a pause of under 5 s extends a meeting](regressions/fix_74_short_pause.md)
- [FIX-91: a scene cut counted as a keyframe](regressions/fix_91_scene_cut_as_keyframe.md)
- [FIX-92: a scene cut counted as a keyframe](regressions/fix_92_scene_cut_as_keyframe.md)
- [FIX-93: waiting webhook events were lost when their owner changed](regressions/fix_93_waiting_webhooks_at_owner_change.md)
- [FIX-94: a crash lost the webhook events that waited for a failed node](regressions/fix_94_waiting_webhooks_in_memory.md)
- [FIX-95: a stay got `joined` and `left` twice](regressions/fix_95_repeated_stay.md)
- [FIX-96: a replaced stay was announced after its successor had left (partly fixed)](regressions/fix_96_lost_stay_after_successor.md)
- [FIX-97: monitors with an outdated cluster size revoke nobody](regressions/fix_97_outdated_cluster_size.md)
- [BOUND-1: long playback queries stalled a node's main thread](regressions/bound_1_long_playback_queries.md)
- [HOSTING-1, 4, 6 and 7: gaps in the first version of the breakout updates](regressions/hosting_1_prepared_moderators_and_rounds.md)
- [FLOOR-1: after a drain, a room was no longer told that another one presents](regressions/floor_1_revocation_hides_presenter.md)
- [TRUNK-1: one lost INVITE datagram ended a ringing dial](regressions/trunk_1_tcp_copy_ends_dial.md)
- [TRUNK-2: a room behind a NAT got another call's media](regressions/trunk_2_mirror_reaches_other_room.md)
- [TRUNK-4: `a=framerate` shrank a shared screen to 360p](regressions/trunk_4_framerate_shrinks_slides.md)

## Rooms

- [C1: two calls heard each other after a large takeover](rooms/c1_takeover_with_unobserved_ports.md)
- [C2 and C3: a re-INVITE blocked a stream](rooms/c2_c3_latch_after_reinvite.md)
- [C6: a room that was replaced during its handover was heard](rooms/c6_replaced_room.md)
- [C7: a drain turned `replaced` into `timeout`](rooms/c7_replacement_through_drain.md)
- [ROOM-10: the second viewer of a static screen's transcode had no picture](rooms/room_10_second_viewer.md)
- [ROOM-1: a second drain left a firewalled room in a dead call](rooms/room_1_second_drain.md)
- [ROOM-2 (and C5): a drained node exited before it could repeat an ACK or a BYE](rooms/room_2_lost_ack.md)
- [ROOM-3: a takeover repeated an SDP version](rooms/room_3_repeated_sdp_version.md)
- [ROOM-4: no media after a re-INVITE from a new address](rooms/room_4_changed_address.md)
- [ROOM-5: the manual's proxy did not reach a room behind NAT](rooms/room_5_proxy_with_nat.md)
- [ROOM-6: a dead room behind a proxy kept its slot](rooms/room_6_dead_room_behind_proxy.md)
- [ROOM-7: Opus without its negotiated audio level was silent](rooms/room_7_absent_audio_level.md)
- [ROOM-8: speech was lost when audio timestamps stepped back](rooms/room_8_audio_timestamp_step.md)
- [ROOM-9: keys of a PIN were lost or doubled](rooms/room_9_pin_keys.md)
- [OPEN-48: repeated crashes quarantine all RTP ports](rooms/open_48_quarantined_ports.md)
- [RELOC-1: a relocation during an outage of etcd hung up rooms](rooms/reloc_1_relocation_without_etcd.md)
- [RELOC-3: a relocated room's previous node answered 481](rooms/reloc_3_previous_node_answers_481.md)
- [FIELD-14: a phone that sends RTP from another port heard nothing](rooms/field_14_asymmetric_rtp.md)
- [FIELD-4: a request in the early dialog of a dial got 481](rooms/field_4_early_dialog.md)
- [FIELD-5: a redirect with a URI parameter was not followed](rooms/field_5_redirect.md)
- [FIELD-6: a path without IP fragments lost every dial's INVITE](rooms/field_6_fragmented_invite.md)
- [FIELD-7: the ACK and the BYE went to a load balancer that had left the path](rooms/field_7_contact_host.md)
- [FIELD-8: a repeated INVITE reused its nonce count](rooms/field_8_nonce_count.md)
- [FIELD-9: a dial hid its connection error for 32 s](rooms/field_9_connection_error.md)
- [GATE-6: a standby with an outdated copy hung up a room that had moved](rooms/gate_6_outdated_standby.md)
- [LINK-2: `*6` was ignored after a transfer changed how keys are sent](rooms/link_2_key_path_after_transfer.md)
- [LINK-3: an RTP restart within a stream's first 5 s dropped up to 5 s of speech](rooms/link_3_early_rtp_restart.md)
- [OPEN-65: the node ignored limits in a peer's SDP](rooms/open_65_sdp_limits.md)
- [OPEN-66: a crash left a callee in a silent call, or a room presenting to nobody](rooms/open_66_unreplicated_answer_and_grant.md)
- [SPEC-15, SPEC-16: a second path, a BYE before the ACK, and glare](rooms/spec_15_16_transactions.md)
- [SPEC-6: one failed session refresh ended a call](rooms/spec_6_failed_refresh.md)
- [SPEC-7, SPEC-17: a room and its node disagreed about the floor](rooms/spec_7_floor_release.md)
- [SIP-1: a PBX that had called challenged the takeover, which ended the call](rooms/sip_1_challenged_takeover.md)
- [SIP-2: the node exceeded limits of a room's SDP with a warning](rooms/sip_2_exceeded_limits.md)

## Simulation

- [SIM-10: a phone's video resumes after 3,031 ms](simulation/sim_10_phone_after_overlapping_faults.md)
- [SIM-1: a meeting was not recorded after all nodes failed at its start](simulation/sim_1_noted_meeting_without_grace_period.md)
- [SIM-2: the start of a recording had no marker if its first room left before the next publisher joined](simulation/sim_2_departure_before_video_start.md)
- [SIM-4: a refusal for load can take longer than 1 s](simulation/sim_4_late_refusal.md)
- [SIM-5: restarted monitors did not revoke two nodes of a view that had just shrunk](simulation/sim_5_assumed_size_blocks_revocation.md)
- [SIM-6: a room's composite resumed late under packet loss](simulation/sim_6_late_resume_under_packet_loss.md)
- [SIM-7: a waiting recording outlasts a meeting that nobody joined](simulation/sim_7_crash_during_first_joins.md)
- [SIM-8: a recording ends before its stop without a marker](simulation/sim_8_leave_during_pause_of_all_nodes.md)
- [SIM-9: a phone's view of a room does not resume without a slot](simulation/sim_9_phone_without_slot.md)
- [CHECK-5, CHECK-6, CHECK-10: the recording checks skipped too much](simulation/check_5_6_10_speech_check.md)
- [OPEN-58: shed clients, recording gaps and a second copy in `global_peak`](simulation/open_58_global_peak.md)
- [A tile was 420 ms late without a flag](simulation/seed_7181_queue_taken_for_slow_clock.md)
- [CELL-11: simulated clients left a healthy region when one of its cells was down](simulation/cell_11_region_probes.md)

## Timing

- [TIME-10: a dip of a link refused clients a minute later](timing/time_10_link_dip.md)
- [TIME-11 (5.1): renditions lost frames unreported](timing/time_11_unreported_frame_rate.md)
- [Known issue TIME-12: slow resume at admission limit](timing/time_12_slow_resume_at_admission_limit.md)
- [TIME-1: new requests took the failover reserve](timing/time_1_failover_reserve.md)
- [TIME-2: running composites were refused after a crash](timing/time_2_running_rendition_refused.md)
- [TIME-3: a burst of renditions overloaded the encoders](timing/time_3_rendition_burst.md)
- [TIME-4: a tile stepped back through old slides](timing/time_4_replayed_slides.md)
- [TIME-5 (2.11): a dead screen share was frozen without a flag](timing/time_5_dead_screen.md)
- [TIME-6: a refused upgrade stopped the running composite](timing/time_6_refused_upgrade.md)
- [TIME-7: rooms and ICE-TCP did not count towards the link](timing/time_7_uncounted_sockets.md)
- [TIME-8: a standby without ports claimed rooms and hung them up](timing/time_8_standby_without_ports.md)
- [TIME-9: placement chose nodes that refuse](timing/time_9_unpublished_loads.md)
- [BOUND-2: four requests with one link delayed another recording's playback](timing/bound_2_link_delays_other_playback.md)
- [LOAD-4: HLS viewers put gaps in another call's recording](timing/load_4_playback_stalls_composites.md)
- [OPEN-55: a preempted rendition stopped without a notice](timing/open_55_preemption_without_notice.md)
- [Steps of RTP timestamps shifted audio feeds, and froze tiles](timing/rtp_timestamp_steps.md)
- [MEDIA-3: the end of an uplink's delay shifted an audio feed's times](timing/media_3_delay_taken_for_clock_step.md)

## Webhooks

- [HOOK-1: a large webhook backlog was lost in a takeover](webhooks/hook_1_large_backlog.md)
- [HOOK-2: `call.ended` was late, or missing](webhooks/hook_2_late_call_end.md)
- [HOOK-3: the next meeting had no `call.started`](webhooks/hook_3_stale_copy.md)
- [HOOK-4: leaves were reported as `timeout`](webhooks/hook_4_two_drains.md)
- [HOOK-5: a brief or deleted recording lacked events](webhooks/hook_5_brief_recording.md)
- [CONN-1, OPS-4: after an outage, a timeout got the time of somebody's later leave](webhooks/conn_1_ops_4_order_of_departures.md)
- [LEAD-9: an unreadable page stopped the webhooks of other tenants](webhooks/lead_9_unreadable_page_blocks_tenants.md)
- [OPEN-51: the outbox grew in etcd while no page could be written](webhooks/open_51_outbox_fills_etcd.md)
- [OPEN-10: the events of a page are lost with its three disks (open)](webhooks/open_10_lost_page.md)
- [CELL-38: a recording that began after the backup got no `recording.stopped`](webhooks/cell_38_stop_after_restore.md)
- [LINK-5: a 200 whose body did not end was no acknowledgement](webhooks/link_5_body_without_end.md)
- [OPS-4: a new controller reported and billed departures late](webhooks/ops_4_late_departures.md)

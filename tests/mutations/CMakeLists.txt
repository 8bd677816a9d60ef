# Mutation tests: a copy of one source file loses a safeguard, and a named test must then fail.
# A mutant is a separate executable that only the target `mutants` builds, so `ronde` has no switch for this.
add_custom_target(mutants)

# Writes <name>.cc, a copy of src/<file> in which `original` is replaced.
function(add_mutated_source name file original replacement)
  set(prefix ${CMAKE_CURRENT_BINARY_DIR}/${name})
  set(input ${PROJECT_SOURCE_DIR}/src/${file})
  file(GENERATE OUTPUT ${prefix}.cmake
       CONTENT "set(original [=[${original}]=])\nset(replacement [=[${replacement}]=])\n")
  add_custom_command(
    OUTPUT ${name}.cc DEPENDS ${input} ${prefix}.cmake ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/mutate.cmake
    COMMAND ${CMAKE_COMMAND} -DINPUT=${input} -DOUTPUT=${prefix}.cc -DMUTATION=${prefix}.cmake -P
            ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/mutate.cmake)
endfunction()

# Links the objects of the executable `target` with the mutated sources that follow it. Those define every symbol of
# their originals, so the linker leaves the originals in their static libraries.
function(add_mutant name target)
  add_executable(mutant_${name} EXCLUDE_FROM_ALL ${ARGN} $<TARGET_OBJECTS:${target}>)
  get_target_property(libraries ${target} LINK_LIBRARIES)
  target_link_libraries(mutant_${name} PRIVATE ${libraries})
  target_compile_options(mutant_${name} PRIVATE -Wno-unused)
  set_target_properties(mutant_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
                                                  EXPORT_COMPILE_COMMANDS OFF)
  add_dependencies(mutants mutant_${name} ${target})
endfunction()

# `test` must pass in `target` and fail an assertion in the mutant. A crash or a timeout does not count.
function(add_mutation_test name target test file original replacement)
  add_mutated_source(${name} ${file} "${original}" "${replacement}")
  add_mutant(${name} ${target} ${name}.cc)
  add_test(NAME mutation.${name}.original_passes COMMAND ${target} --gtest_filter=${test})
  add_test(NAME mutation.${name}.mutant_fails COMMAND mutant_${name} --gtest_filter=${test})
  set_tests_properties(mutation.${name}.original_passes PROPERTIES LABELS mutation PASS_REGULAR_EXPRESSION
                                                                   "PASSED  . 1 test")
  set_tests_properties(mutation.${name}.mutant_fails PROPERTIES LABELS mutation PASS_REGULAR_EXPRESSION
                                                                " 1 FAILED TEST")
endfunction()

add_mutation_test(edge_epoch_check relay_test StreamRouterTest.RejectsDelayedFramesOfOlderEpoch
                  pipeline/relay/relay_stream.cc "location.epoch < location_->epoch" "false")
add_mutation_test(
  head_revision call_state_test CallStoreTest.OutdatedStoreNeitherAdmitsNorRefusesFromItsCopy
  call/state/call_store.cc "head_key, *head_revision_"
  "head_key, -1, MetadataCondition::Comparison::kNotEqual")
add_mutation_test(
  registered_controller call_state_test CallStoreTest.RevokedNodeCommitsNothing call/state/call_store.cc
  "MakeRegisteredCondition(context_.membership.GetSelf().identity)}}" "MetadataCondition{\"absent\"}}}")
add_mutation_test(
  settings_before_state integration_test ServerApiTest.RemovalSurvivesFailoverAndRestartOfEveryNode
  call/controller/call_controller.cc "ApplySettings(record->settings)" "static_cast<void>(record)")
add_mutation_test(
  binding_in_join integration_test FirstAdmissionTest.MeetingCountsIfItsOnlyNodeCrashes
  call/state/meeting_commands.cc "AddRecordedEntry(transition, session, has_media)" "static_cast<void>(0)")
add_mutation_test(
  webhook_acknowledgement integration_test WebhookTest.SuccessorDeliversQueueAndEndOfCallThatHadOneNode
  gateway/webhook/outbox_shard.cc "if (status) deleter.AddKeys" "deleter.AddKeys")
add_mutation_test(
  store_epoch_check recording_service_test
  RecordingFaultTest.StoresRejectAppendsFromStaleWriterThatKeepsItsLease recording/store/segment_store.cc
  "!ledger->second.is_fenced && !is_superseded" "true")
add_mutation_test(
  third_acknowledgement recording_service_test RecordingFaultTest.SavesNothingWhileOnlyTwoDisksAcceptWrites
  recording/writer/recording_writer.cc "if (!result) co_return result"
  "if (acknowledging_nodes_.size() < 2) co_return result")
add_mutation_test(
  segment_sync recording_service_test RecordingFaultTest.KeepsSavedSegmentsWhenAllNodesLosePower
  recording/store/ledger_files.cc "disk_.SyncFile(file_name, completions.CreateCallback())"
  "completions.CreateCallback()(kOk)")
add_mutation_test(fdatasync platform_test DirectoryDiskTest.ReportsFailureOfFdatasync platform/file_syncer.cc
                  "fdatasync(file.GetValue()) != 0" "false")
add_mutation_test(
  old_disk_answer recording_service_test RecordingFaultTest.OldAndEmptyDisksDoNotEndLedgerEarly
  recording/store/segment_store.cc "FenceLedgerResponse response{false, *end_index"
  "FenceLedgerResponse response{true, *end_index")
add_mutation_test(
  old_disk_append recording_service_test
  RecordingFaultTest.RestartedStoreRejectsAppendToItsEarlierIncarnation recording/store/segment_store.cc
  "count(request.write_set, context_.membership.GetSelf().identity) == 0" "empty(request.write_set)")
add_mutation_test(
  failed_sync recording_service_test FailedSyncTest.CopyIsNotDurableUntilItIsWrittenAgain
  recording/store/ledger_files.cc "unsynced_segments_.contains({ledger_id, info.index})" "false")
add_mutation_test(concurrent_sync recording_service_test FailedSyncTest.WriteFailsWhenAnotherSyncGetsItsError
                  recording/store/ledger_files.cc "GetSyncFailureCount(file_name) == failure_count" "true")
add_mutation_test(
  listed_tail recording_service_test StorageFaultTest.ListedTailStaysReadableWithoutThirdWritableNode
  recording/repair/ledger_recovery.cc "end.confirmed_end_index >= end.end_index" "false")
add_mutation_test(unlisted_tail recording_service_test StorageFaultTest.TailThatOnlyTwoNodesStoredIsNotListed
                  recording/repair/ledger_recovery.cc "end.confirmed_end_index >= end.end_index" "true")
add_mutation_test(
  trim_count recording_service_test StorageFaultTest.RepairDoesNotCountOnCopiesThatWereTrimmedMeanwhile
  recording/repair/fragment_repair.cc "record.trim_count != trim_count_" "false")
add_mutation_test(
  tombstone_copy recording_service_test StorageFaultTest.OldDiskDoesNotRestoreRecordingWhoseTombstoneIsGone
  recording/repair/disk_merge.cc "MergeRecord(entry.second, *record);" "")
add_mutation_test(
  upload_verification recording_service_test UploadTest.KeepsReplicasWhileStoreCorruptsUploads
  recording/upload/upload_attempt.cc "ComputeHash(*data) == range.hash" "true")
add_mutation_test(
  next_meeting integration_test RecordingLifecycleTest.ContinuesWhenParticipantResumesAfter100Seconds
  call/controller/recorded_meeting.cc "!recording->exclusion || HasContinued(*recording)" "true")
add_mutation_test(
  call_waker integration_test RecordingLifecycleTest.RecordingOfCallThatNobodyJoinsEndsAfterADay
  call/controller/call_waker.cc "kWatcherCount = 2" "kWatcherCount = 0")
add_mutation_test(
  catalog_completion recording_service_test RestoreTest.RequestsAreUnavailableUntilTheCatalogIsCompleted
  recording/catalog/recording_catalog.cc "if (!completeness) co_return completeness.GetError();" "")
add_mutation_test(
  token_cutoff integration_test ClusterRestoreTest.RefusesEarlierTokensOnEveryNodeAndAfterRestarts
  base/auth/tokens.cc "issue_time && *issue_time >= cutoff_time" "issue_time.has_value()")
add_mutation_test(
  pin_suspension integration_test SipRestoreTest.SuspendsEachPinOfTheBackupUntilItIsConfirmed
  gateway/sip/short_pin_store.cc "std::max(entry.revision, confirmation_revision) < min_revision_" "false")
add_mutation_test(
  restored_recording_stop recording_service_test RestoreTest.StopsRecordingWhoseNodesAreAllDeclaredLost
  recording/repair/catalog_rebuild.cc "status = co_await StopActiveRecordings(request.takeover_time);"
  "status = kOk;")
add_mutation_test(
  order_filter forwarding_test StreamSwitcherTest.SkipsFramesThatConsumerReceivedElsewhere
  pipeline/forwarding/stream_switcher.cc "!last_position_ || position > AddMargin(*last_position_, margin)"
  "true")
add_mutation_test(
  tile_silence_deadline encoding_test CompositorTest.FlagsTileOfPausedNodeAndOmitsTileWithoutFrames
  pipeline/encoding/tile_state.cc "now - arrival_time_ > *source_frame_interval + kDeadline" "false")
add_mutation_test(
  tile_transit_deadline encoding_test CompositorTest.KeepsFrameRateAndFlagsOnlyTheTileWithJitter
  media/model/transit_window.cc "return GetExcess() > kMaxExcess" "return false")
add_mutation_test(
  slot_limit encoding_test RenditionHostTest.RefusesBeyondSlotCountUntilSlotIsFreed
  pipeline/encoding/rendition_host.cc "GetUsedSlotCount() >= membership.GetSelf().encoder_slots" "false")
add_mutation_test(
  writer_lease_check encoding_test CompositorTest.WritesNothingWithoutLeaseAndResumesWithKeyframe
  pipeline/encoding/rendition_output.cc "if (environment_.membership.HasLease())" "if (true)")
add_mutation_test(
  batch_write_skew metadata_test MetadataProxyTest.OnlyOneOfTwoExclusiveWritesSucceeds
  cluster/metadata/transaction_batcher.cc "is_too_large || HasConflict(transaction)" "is_too_large")
set(linearizability_test MetadataProxyTest.IsLinearizableWhileProxiesPauseAndResponsesAreLost)
add_mutation_test(
  batch_compared_key metadata_test ${linearizability_test} cluster/metadata/transaction_batcher.cc
  "return written_keys_.contains(condition.key)" "return false")
add_mutation_test(batch_read_key metadata_test ${linearizability_test}
                  cluster/metadata/transaction_batcher.cc "read_keys_.contains(write.key)" "false")
add_mutation_test(
  barrier_after_read metadata_test ${linearizability_test} cluster/metadata/synchronized_cache.cc
  "barrier_number = last_sent_barrier_.number + 1" "barrier_number = last_sent_barrier_.number")
add_mutation_test(
  barrier_revision metadata_test MetadataProxyTest.ReadFailsInsteadOfUsingStaleCache
  cluster/metadata/synchronized_cache.cc "answered_barriers_.front().revision <= cache_.GetRevision()" "true")
add_mutation_test(
  barrier_generation metadata_test MetadataProxyTest.DiscardsCacheOfEarlierGeneration
  cluster/metadata/synchronized_cache.cc "if (cluster_generation != cache_.GetGeneration())" "if (false)")
add_mutation_test(barrier_regression metadata_test MetadataProxyTest.DiscardsCacheThatIsAheadOfStore
                  cluster/metadata/synchronized_cache.cc "response->revision < barrier.revision" "false")

add_mutation_test(
  view_relay membership_test MetadataAccessTest.MonitorsRelayChangesThatWatchDoesNotDeliver
  cluster/membership/view_follower.cc "fetch_timer_.StartAfter(kFetchDelay)" "fetch_timer_.Stop()")
add_mutation_test(
  healthy_store_before_detachment membership_test
  MetadataAccessTest.DetachesNobodyForOutageOrOverloadOfWholeStore cluster/membership/view_server.cc
  "if (!is_healthy)" "if (false)")
add_mutation_test(
  superseded_controller encoding_test RenditionHostTest.RejectsControllerThatItsOwnViewHasSuperseded
  cluster/membership/membership.cc "sender_version < GetViewVersion()" "false")
add_mutation_test(
  newer_requester encoding_test RenditionHostTest.RejectsControllerWithOlderViewThanLastRequester
  pipeline/encoding/rendition_host.cc "entry->second->request.view_version > view_version" "false")
add_mutation_test(
  unknown_edges integration_test UnreportedEdgeTest.RemovalWaitsForEdgeThatNewControllerDoesNotKnow
  gateway/api/settings_publisher.cc "response->may_have_unknown_edges" "false")
add_mutation_test(
  unknown_outcome call_state_test CallStoreTest.LearnsOfACommitWhoseResponseWasLost call/state/call_store.cc
  "needs_fence_ |= !response && batch.needs_write" "needs_read_ = response.IsOk()")
add_mutation_test(
  maintenance_sequence integration_test StaleViewTest.ConcurrentDecommissionsLeaveThreeNodes
  server/node/maintenance_routes.cc "transaction.writes.push_back({std::string(kSequenceKey), \"\"})"
  "static_cast<void>(0)")

add_mutation_test(
  slot_preemption integration_test ForwardedFallbackTest.RecordingsTakeFreeSlotsFirstAfterZoneLoss
  call/controller/rendition_supervisor.cc "request.may_preempt = may_preempt_" "request.may_preempt = false")

# Stale writes in a whole cluster. Each workload expects that edges and stores rejected some, and no violation.
add_mutated_source(recorder_lease_check recording/writer/recording_writer.cc "context_.membership.HasLease()"
                   "true")
add_mutant(no_lease_check ronde writer_lease_check.cc recorder_lease_check.cc)
add_test(NAME mutation.stale_writes.delayed COMMAND ronde simulate
                                                    ${CMAKE_CURRENT_SOURCE_DIR}/delayed_writer.toml)
add_test(NAME mutation.stale_writes.no_lease_check COMMAND mutant_no_lease_check simulate
                                                           ${CMAKE_CURRENT_SOURCE_DIR}/revoked_writer.toml)
set_tests_properties(mutation.stale_writes.delayed mutation.stale_writes.no_lease_check PROPERTIES LABELS
                                                                                                   mutation)

# Faults that only a whole run shows. `ronde simulate <name>.toml` must pass, and violate `promise` in the mutant.
function(add_checker_test name promise file original replacement)
  add_mutated_source(${name} ${file} "${original}" "${replacement}")
  add_mutant(${name} ronde ${name}.cc)
  set(arguments simulate ${CMAKE_CURRENT_SOURCE_DIR}/${name}.toml)
  add_test(NAME mutation.${name}.original_passes COMMAND ronde ${arguments})
  add_test(NAME mutation.${name}.mutant_fails COMMAND mutant_${name} ${arguments})
  set_tests_properties(mutation.${name}.original_passes PROPERTIES LABELS mutation)
  set_tests_properties(mutation.${name}.mutant_fails PROPERTIES LABELS mutation PASS_REGULAR_EXPRESSION
                                                                "VIOLATED: ${promise} ")
endfunction()

add_checker_test(
  recording_failover recording pipeline/encoding/rendition_host.cc "output->SetRecording(request"
  "if (request.admission_class != AdmissionClass::kFailover) output->SetRecording(request")
add_checker_test(speech_gap recording recording/model/track_timeline.cc "!ledger.HasFailed()" "true")
add_checker_test(failover_admission resume media/policy/placement.cc "if (surpluses[index] > deficit)"
                 "if (priority != AdmissionPriority::kFailover && surpluses[index] > deficit)")
add_checker_test(composite_stall composite_deadline pipeline/encoding/compositor.cc "!output_.CheckLease()"
                 "!output_.CheckLease() || environment_.scheduler.GetNow().time_since_epoch() % 2s < 400ms")

# Wrong answers of the call state. The first random seeds, which the faults suite passes, must violate `promise`.
function(add_random_faults_test name promise file original replacement)
  add_mutated_source(${name} ${file} "${original}" "${replacement}")
  add_mutant(${name} ronde ${name}.cc)
  add_test(NAME mutation.${name}.mutant_fails COMMAND mutant_${name} simulate --random-faults --seeds 1..30
                                                      --jobs 2)
  set_tests_properties(mutation.${name}.mutant_fails PROPERTIES LABELS mutation PASS_REGULAR_EXPRESSION
                                                                "seed [0-9]+: ${promise}=")
endfunction()

add_random_faults_test(
  replaced_event webhooks call/state/session_commands.cc "if (!session.timeout) ReportDeparture"
  "if (reason != DepartureReason::kReplaced && !session.timeout) ReportDeparture")
add_random_faults_test(refused_join webhooks call/state/session_commands.cc
                       "if (result.eviction) return result" "if (false) return result")
add_random_faults_test(committed_leave webhooks call/protocol/session_link.cc "leaves_.size() >= "
                       "SIZE_MAX > ")
add_random_faults_test(
  ended_session admission call/controller/call_coordinator.cc
  "if (presence_.HasLeft(participant.id)) return Verdict::kEnded;" "return Verdict::kAccepted;")
add_random_faults_test(end_stops_recording recording call/state/settings_commands.cc
                       "EndCallRecording(transition);" "")
add_random_faults_test(stored_mute moderation call/state/settings_commands.cc "if (command.is_muted)"
                       "if (false)")
add_random_faults_test(
  stored_readmission admission call/state/settings_commands.cc "settings.removals.erase(command.identity)"
  "settings.removals.count(command.identity)")
add_random_faults_test(
  commit_before_answer api call/state/call_store.cc "if (!is_committed) co_return is_committed;"
  "for (const auto& [number, result] : batch.results) {
     if (const auto request = requests_.extract(number)) request.mapped().callback(result);
   }
   if (!is_committed) co_return is_committed;")

add_mutation_test(
  unannounced_recording integration_test ClusterRestoreTest.KeepsLaterStartsWhoseTransactionsHadNoResponse
  call/state/call_store.cc "unannounced_recording_ids_.insert(recording.id)" "static_cast<void>(0)")

# A host's controls. `host_controls.toml` has each of them, with resumes and reloads.
function(add_hosting_test name file original replacement)
  add_mutated_source(${name} ${file} "${original}" "${replacement}")
  add_mutant(${name} ronde ${name}.cc)
  add_test(NAME mutation.${name}.mutant_fails COMMAND mutant_${name} simulate
                                                      ${PROJECT_SOURCE_DIR}/tests/faults/host_controls.toml)
  set_tests_properties(mutation.${name}.mutant_fails PROPERTIES LABELS mutation PASS_REGULAR_EXPRESSION
                                                                "VIOLATED: hosting ")
endfunction()

add_hosting_test(waiting_in_token call/edge/client_connection.cc "outcome->ApplyTo(admission_.participant);"
                 "admission_.participant.session_number = outcome->session_number;")
add_hosting_test(blocked_egress call/edge/participant_session.cc "egress_->SetBlocked(!can_subscribe);"
                 "egress_->SetBlocked(false);")
add_hosting_test(forwarded_join call/state/entry_rules.cc "return has_ended && participant.move_number == 0"
                 "return participant.move_number == 0")
add_hosting_test(lock call/state/entry_rules.cc "policy.is_locked && is_new" "false")
add_hosting_test(participant_limit call/state/entry_rules.cc "record.GetOpenSessionCount() >= "
                 "record.GetOpenSessionCount() > ")
add_random_faults_test(stored_permissions hosting call/state/host_commands.cc
                       "entry.permissions.AppendChange(change.permissions);" "")

"""Safety checks, each with the edit that takes it out and the tests that must then fail."""

from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).parents[2]


class Mutation(NamedTuple):
    file: str  # Under src/kestrel.
    old: str
    new: str
    caught_by: str  # Under tests/: a file and a test function.

    def applied(self) -> str:
        text = (ROOT / "src/kestrel" / self.file).read_text()
        if (count := text.count(self.old)) != 1:
            raise LookupError(f"{self.file} has {self.old!r} {count} times. Bring tests/mutations/table.py up to date.")
        return text.replace(self.old, self.new)


def skipping(file: str, condition: str, caught_by: str) -> Mutation:
    return Mutation(file, condition, "False", caught_by)


DOOMING = "decisions/deletion/dooming.py"
TEMPORARY = "decisions/deletion/temporary.py"
ON_RECALL = "transfers/test_carousels.py::test_the_recall_counts_only_if_nothing_has_come_between"
IN_PLACE_OF_TAPE = "transfers/test_carousels.py::test_a_carousels_copy_does_not_stay_in_place_of_the_one_on_tape"
OF_COMPLETION = "cells/test_completion.py::test_"
OF_DOOMING = "unit/test_dooming.py::test_"
OF_DIRECTORY = "cells/test_directory.py::test_"
CLAIMS = "catalogue/migrations/4401_packed_claims.sql"
PACKED_PATHS = "catalogue/migrations/5500_packed_paths.expand.sql"
OF_PACKED_PATHS = "catalogue/test_packed_paths.py::test_"
ERASED_IN_PACKS = "catalogue/migrations/4900_erased_in_packs.expand.sql"
NEW_PACKS = "catalogue/migrations/9000_new_packs.final.sql"
PACKS, OF_PACKS = "catalogue/migrations/4400_packs.sql", "catalogue/test_packs.py::test_"
STARTS, OF_VOUCHING = "catalogue/migrations/2500_vouched_starts.sql", "cells/test_vouching.py::test_"
PUT_BACK = f"{OF_VOUCHING}a_directory_that_went_back_gives_no_name_out_twice_so_no_upload_joins_a_hidden_dataset"
NO_PATH = f"{OF_VOUCHING}no_path_is_given_out_and_the_directorys_cells_are_not_fixed_meanwhile"
ACROSS, OF_ACROSS = "catalogue/db/across.py", "cells/test_across.py::test_"
OF_PARTS, OF_RACES = "cells/test_parts.py::test_", "cells/test_parts_races.py::test_"
OF_PATHS, OF_AUDITS = "cells/test_paths.py::test_", "cells/test_audits.py::test_"
OF_SOURCES = "transfers/test_early_sources.py::test_"
OF_RULE_ROUTES = "cells/test_rule_routes.py::test_"
OF_NAMES, OF_READING = "cells/test_names_api.py::test_", "cells/test_reading_parts.py::test_"
ALLOWANCES, OF_QUOTA = "catalogue/migrations/0730_allowances.sql", "cells/test_quota.py::test_"
LACKING = "catalogue/migrations/1663_allowances_for_more_stores.sql"
OF_PLACING = "cells/test_placing_parts.py::test_"
CONNECTIONS, DATABASE = "catalogue/db/connections.py", "catalogue/db/database.py"
STANDBY = "catalogue/test_standby_away.py::test_an_answer_waits_for_the_standby_even_if_the_wait_is_cancelled"
CANCELLED = "catalogue/test_standby_away.py::test_a_cancelled_write_is_not_acknowledged_however_the_server_is_set"
ENDING, KEEPS = "decisions/deletion/ending.py", "unit/test_ending.py::test_what_keeps_a_file"
GRID_CHANGES, FOLLOWER = "catalogue/migrations/0610_grid_changes.sql", "catalogue/cells/following.py"
OF_FOLLOWING, OF_JOINING = "cells/test_following.py::test_", "cells/test_joining.py::test_"
RIGHT = "unit/test_ending.py::test_no_order_outlives_the_right_to_give_it"
OF_RESTORE = "launcher/test_after_restore.py::test_"
DISK_CHECK = "launcher/ha/disk_check.py"
STEPPED_BACK = (
    "launcher/test_returning_disks.py::"
    "test_a_disk_that_stepped_back_unnoticed_does_not_lead_while_the_other_holder_is_down"
)

MUTATIONS = {
    "migration-turns-away": Mutation(
        "catalogue/db/migrate.py",
        "ALTER TABLE grid_version ALTER version TYPE bigint USING",
        "LOCK grid_version; UPDATE grid_version SET version =",
        "catalogue/test_migrating.py::test_a_transaction_that_waited_for_a_migration_does_not_go_on",
    ),
    # Ending a file.
    "giver-suspended": skipping(ENDING, "not giver.active", RIGHT),
    "giver-without-right": skipping(ENDING, "not giver.admin and giver.account not in owners", RIGHT),
    "owner-changed": skipping(ENDING, "order.account not in owners", RIGHT),
    "owned-since-the-order": Mutation(
        ENDING,
        " if tenure.since <= as_of",
        "",
        "unit/test_ending.py::test_only_an_ownership_that_is_older_than_the_order_counts",
    ),
    "released-late": skipping(
        "catalogue/erasure/erasing.py",
        "file.id in released",
        "catalogue/test_orders.py::test_a_file_that_is_released_late_in_its_datasets_window_gets_its_own",
    ),
    "former-locks-noted": skipping(
        "catalogue/policy/former_locks.py",
        "rule in self._was",
        "catalogue/test_undo_model.py::test_an_undo_puts_each_rule_back_with_every_tape_copy_that_it_had",
    ),
    "clashing-lock-refused": Mutation(
        "catalogue/policy/apartness.py",
        "refused |= clashing",
        "pass",
        "catalogue/test_heirs.py::test_a_rule_gives_way_when_its_file_joins_an_older_rule_at_its_heir",
    ),
    "heirs-keep-apart": Mutation(
        "decisions/placing/company.py",
        "if common == heir.stands_for or len(common) >= fewer:",
        "if True:",
        "catalogue/test_later_data_stays_apart.py::test_later_datasets_get_both_copies",
    ),
    "ended-rules-avoided": Mutation(
        "catalogue/policy/apartness.py",
        "seats += [Seat(-n, None, stores) for n, stores in enumerate(ended, 1)]",
        "pass",
        "catalogue/test_undo_model.py::test_a_drain_between_an_erasure_and_its_undo_leaves_as_many_tape_copies",
    ),
    "exclusions-tell-clauses-apart": Mutation(
        "decisions/placing/company.py",
        "grid.named_by(expression), grid.index.excluded(expression)",
        "grid.named_by(expression), Ids()",
        "catalogue/test_excluded_heirs.py::test_clauses_that_differ_only_in_an_exclusion_have_different_heirs",
    ),
    "leavers-take-turns": Mutation(
        "catalogue/policy/moves.py",
        "await tx.lock(Gate.SINGLETON, [TURN])",
        "pass",
        "catalogue/test_copies_stay_apart.py::test_two_rules_that_have_yet_to_choose_take_turns",
    ),
    "older-choice-is-separate": Mutation(
        "decisions/placing/company.py",
        "made and move.since and made >= move.since",
        "True",
        "catalogue/test_later_data_stays_apart.py"
        "::test_an_empty_datasets_rule_that_chose_the_destination_keeps_it_to_itself",
    ),
    "later-rule-gets-no-old-heirs": Mutation(
        "model/grid.py",
        "self.heirs.keys() - later - earlier",
        "self.heirs.keys() - later",
        "catalogue/test_heirs_in_time.py::test_a_later_rule_gets_no_second_copy_outside_its_words",
    ),
    "excluded-store-is-no-heir": Mutation(
        "model/grid.py",
        " - self.index.excluded(clause.expression)",
        "",
        "catalogue/test_excluded_heirs.py::test_a_rule_goes_to_no_heir_that_it_excludes",
    ),
    "locked-rule-gets-no-heirs": Mutation(
        "decisions/placing/placement.py",
        "if grid.heirs and clause.expression in self._heirless:",
        "if False:",
        "transfers/test_leaving_copies.py::test_a_drain_does_not_move_a_locked_rule",
    ),
    "disk-takes-tapes-seat": Mutation(
        "decisions/placing/placement.py",
        "self._seated(unit, self.terms.copies - (self.tapes_for(unit) or 0))",
        "self._seated(unit, self.terms.copies)",
        "catalogue/test_number_of_tapes.py::test_a_stopgap_never_meets_its_rule",
    ),
    "rule-without-number-keeps-tapes": Mutation(
        "decisions/placing/placement.py",
        "if self.terms.tapes is not None or not (unit.current or unit.placed):",
        "if True:",
        "catalogue/test_number_of_tapes.py::test_older_files_that_are_too_many_to_count_keep_their_tapes",
    ),
    "short-choice-notes-its-tape": Mutation(
        "catalogue/policy/tape_counts.py",
        "rule = replace(rule, moves=moving.begun(rule.moves, Reason.DRIFT, tape, await tx.now()))",
        "pass",
        "catalogue/test_number_of_tapes.py::test_an_older_rule_on_both_media_keeps_each_datasets_medium_without_a_sweep",
    ),
    "undo-knows-each-sort-of-choice": Mutation(
        "catalogue/erasure/ended_rules.py",
        "if unnumbered and tapes:",
        "if False:",
        "catalogue/test_number_of_tapes.py::test_an_undo_costs_no_tape_copy_of_the_datasets_beyond_those_on_record",
    ),
    "staying-clause-may-lack-its-tape": Mutation(
        "catalogue/policy/tape_counts.py",
        " - dropped) + lacking",
        " - dropped)",
        "catalogue/test_number_of_tapes.py::test_it_takes_no_tape_copy_from_a_clause_whose_tape_has_just_changed",
    ),
    "return-merges-no-copies": Mutation(
        "decisions/placing/placement.py",
        "*set(unit.present).difference(unit.current, self._sources)}",
        "}",
        "catalogue/test_number_of_tapes.py::test_it_stays_on_tape_while_the_disk_is_of_no_use",
    ),
    "earlier-record-kept": skipping(
        "catalogue/policy/former_locks.py",
        "rule in self._had_come_back",
        "catalogue/test_undo_model.py::test_a_moving_rule_keeps_its_old_copy_however_often_it_is_erased_and_comes_back",
    ),
    "tape-beside-carousel": skipping(DOOMING, "store.tape and wants.passing", IN_PLACE_OF_TAPE),
    "carousel-gives-way": Mutation(
        "decisions/deletion/passing.py", "for store in released:", "for store in ():", IN_PLACE_OF_TAPE
    ),
    "campaign-passes-over": skipping(
        "catalogue/erasure/campaigns.py",
        "in_force.get(id_)",
        "catalogue/test_what_keeps_and_takes.py::"
        "test_a_campaign_passes_over_a_dataset_whose_owner_has_said_delete_after",
    ),
    "kept-until-met-again": skipping(
        DOOMING,
        "replica.store in wants.leaving",
        "catalogue/test_undo_model.py::test_a_copy_that_its_rule_no_longer_allows_is_kept_until_the_rule_is_met_again",
    ),
    "wanted-again": skipping(
        ENDING,
        "order.serial in subject.withdrawn",
        "catalogue/test_standing_orders.py::test_a_file_that_is_confirmed_again_outlives_an_earlier_order",
    ),
    "order-keeps-its-age": Mutation(
        "catalogue/erasure/recording.sql",
        "coalesce(serial, next_serial())",
        "next_serial()",
        "catalogue/test_standing_orders.py::test_delete_after_takes_no_file_that_was_inherited_since",
    ),
    "grace-from-arrival": Mutation(
        "catalogue/audit/dumps.sql",
        "received_at + $2::interval <= catalogue_now()",
        "latest + $2::interval <= wall_now()",
        "audit/test_dark.py::test_grace_runs_from_a_dumps_arrival_whatever_number_is_in_its_name",
    ),
    "reported-witness-is-read-again": Mutation(
        "decisions/deletion/dooming.py",
        "if at_stake and any(",
        "if False and any(",
        "transfers/test_reported_witness.py::test_no_copy_goes_on_a_reading_of_a_witness_that_has_been_reported_since",
    ),
    "every-proof-heeds-doubts": Mutation(
        "decisions/deletion/dooming.py",
        "intent.earlier or intent.read_from or was_good(file, replica)",
        "intent.earlier",
        "transfers/test_witness_proofs.py::test_no_copy_goes_on_a_proof_that_a_doubt_or_a_pause_has_followed",
    ),
    "pause-is-no-long-reading": Mutation(
        "verification/long_readings.py",
        " or self._db.grid.timeline.age(file.seen_at, later.seen_at) > longest",
        "",
        "transfers/test_witness_proofs.py::test_no_copy_goes_on_a_proof_that_a_doubt_or_a_pause_has_followed",
    ),
    "date-needs-both-clocks": Mutation(
        "catalogue/policy/rules.sql",
        "coalesce(expires_at + wall_ahead <= wall_now(), true)",
        "true",
        "catalogue/test_clock.py::test_a_date_that_was_typed_needs_both_clocks",
    ),
    "outage-ages-evidence": Mutation(
        "model/timeline.py",
        "for index in crossed)",
        "for index in ())",
        "catalogue/test_clock.py::test_an_outage_moves_the_dates_to_come_and_not_those_that_are_past",
    ),
    "idle-stores-pinged": Mutation(
        "runner/breakers.py",
        "        self._rouse(stores)\n",
        "",
        "transfers/test_idle_stores.py::test_a_thousand_idle_stores_share_a_few_pings_a_second_and_each_gets_one",
    ),
    "restore-moves-only-stand-ins": Mutation(
        "launcher/processes/standins.py",
        "store.url in stand_in_urls",
        "store.url.endswith(PREFIX)",
        "launcher/test_operators_slips.py::test_no_stand_in_takes_the_place_of_a_real_store",
    ),
    "event-ids-go-on": Mutation(
        "launcher/restoring/restore.py",
        "feed.restart(tx, last_event)",
        "feed.restart(tx)",
        "launcher/test_restoring_again.py::test_two_restores_in_one_second_keep_both_catalogues_and_repeat_no_event_id",
    ),
    "restore-keeps-time": Mutation(
        "launcher/restoring/restore.py",
        "await database.run(past.hand_on_clock, long=True)",
        "pass",
        "launcher/test_restoring_again.py::test_the_time_that_had_passed_is_not_given_back_by_a_restore",
    ),
    "backup-keeps-later-time": Mutation(
        "catalogue/restoring/stamps.py",
        "if not (behind and had_clock):",
        "if True:",
        "launcher/test_restoring_again.py::test_a_backup_that_is_further_than_the_live_catalogue_keeps_its_own_time",
    ),
    "manifest-md5-checked": Mutation(
        "verification/adoption.py",
        "not await _has_md5(context, store, path, wanted)",
        "False",
        "audit/test_adoption.py::test_a_wrong_md5_is_refused_where_it_can_be_checked_and_else_spoils_no_download",
    ),
    "unwatched-time": Mutation(
        "catalogue/migrations/0420_one_clock.sql",
        "least(greatest(step, '0'), '10 seconds')",
        "step",
        "catalogue/test_windows.py::test_unwatched_time_does_not_count_for_a_file_that_was_released_late",
    ),
    "upgrade-begins-beside-a-backup": Mutation(
        "catalogue/db/releases.py",
        "await migrate.reserve(connections)",
        "pass",
        "cells/test_expanding.py::test_no_cell_is_migrated_while_one_cannot_be",
    ),
    "start-migrates-in-a-lull": Mutation(
        "catalogue/db/releases.py",
        'silent_since = float("inf")',
        "pass",
        "catalogue/test_migrating.py::test_a_start_takes_no_lull_for_the_end_of_older_processes",
    ),
    "receipt-without-room": Mutation(
        "catalogue/grid/receipts.py",
        "bool(await tx.value(SQL.spill))",
        "True",
        "cells/test_receipts.py::test_a_window_stands_still_while_no_undo_could_commit",
    ),
    "window-ends-without-receipt": skipping(
        "catalogue/grid/hearing.py",
        "dids and not (await _read(tx)).reached",
        "cells/test_receipts.py::test_a_cell_without_receipts_ends_nothing_although_cell_0_has_them",
    ),
    "undo-needs-every-cell": Mutation(
        "catalogue/policy/stating/reading.py",
        "quotas.budgets_within_reach if",
        "quotas.budgets if",
        "cells/test_receipts.py::test_an_undo_needs_no_cell_that_has_nothing_of_the_data",
    ),
    "tape-for-undo": Mutation(
        "decisions/deletion/sparing.py",
        "elif wanting:",
        "elif False:",
        "catalogue/test_tape_for_undo.py::test_delete_after_keeps_its_tape_copies_while_it_waits",
    ),
    "kept-by-rule": Mutation(ENDING, "return not rule.draining", "return False", KEEPS),
    "right-given-back": Mutation(
        "catalogue/erasure/orders.sql",
        "AND serial > e.serial",
        "AND false",
        "catalogue/test_orders.py::test_a_right_that_is_given_back_before_the_expirer_looks_revives_no_order",
    ),
    "kept-by-monotonic": skipping(ENDING, "parent.monotonic", KEEPS),
    "kept-by-other-account": skipping(ENDING, "order.account not in parent.owners", KEEPS),
    "last-copy-outside-caches": Mutation(
        "decisions/deletion/sparing.py",
        " if r is not kept]",
        "]",
        "transfers/test_last_copy_and_caches.py::test_the_cache_gives_its_copy_up_and_the_other_stays",
    ),
    "written-off-copies-stay": Mutation(
        "decisions/deletion/sparing.py",
        " or file.written_off:",
        ":",
        "audit/test_write_offs.py::test_an_upload_brings_it_back_and_no_copy_goes_before_its_rules_have_had_their_say",
    ),
    "write-off-frees-erasure": Mutation(
        "decisions/deletion/ending.py",
        "order.serial < subject.written_off or ",
        "",
        "audit/test_write_offs.py::test_a_write_off_lets_no_earlier_order_erase_the_file",
    ),
    "written-off-file-returns": skipping(
        "catalogue/copies/files.py",
        "before.lost and not file.lost",
        "audit/test_write_offs.py::test_good_bytes_survive_a_write_off_and_bring_the_file_back",
    ),
    "remains-forgotten-in-doubt": skipping(
        "daemons/verifier.py",
        "not sound and file.written_off and not fault_in(file, facts)",
        "audit/test_write_offs.py::"
        "test_a_drain_forgets_the_remains_only_once_a_passing_trouble_has_lasted_and_deletes_nothing",
    ),
    # Deleting a replica.
    "witness-age": Mutation(DOOMING, " or stale", "", f"{OF_DOOMING}each_deletion_rests_on_recent_witnesses_that_stay"),
    "recall-no-longer-counts": skipping(DOOMING, "intent.on_recall", ON_RECALL),
    "temporary-copy-locked": Mutation(
        TEMPORARY, "disks.intersection(lock.store for lock in file.locks - before.locks)", "set()", ON_RECALL
    ),
    "temporary-copy-bore-witness": skipping(TEMPORARY, "file.replicas is not before.replicas", ON_RECALL),
    "witness-changed": skipping(
        DOOMING, "not vouched", f"{OF_DOOMING}each_deletion_rests_on_recent_witnesses_that_stay"
    ),
    "witness-doomed-in-same-batch": skipping(
        DOOMING,
        "(file.id, replica.incarnation) in witnessing",
        f"{OF_DOOMING}each_deletion_rests_on_recent_witnesses_that_stay",
    ),
    "store-closed-to-deletion": skipping(
        DOOMING, "not store.open_for_deletion(file.seen_at)", f"{OF_DOOMING}a_copy_that_something_keeps_stays"
    ),
    "keep-until-at-commit": skipping(
        DOOMING,
        "replica.keep_until and replica.keep_until > file.seen_at",
        f"{OF_DOOMING}a_copy_that_something_keeps_stays",
    ),
    "pending-work": skipping(DOOMING, "wants.pending", f"{OF_DOOMING}a_copy_that_something_keeps_stays"),
    "needed-source": skipping(
        DOOMING,
        "is_needed_source(file, replica, expression, grid)",
        "catalogue/test_last_look.py::test_the_only_source_that_an_unfinished_copy_may_use_stays",
    ),
    "locked-replica": Mutation(
        "decisions/deletion/sparing.py", "r.store not in locked and ", "", f"{OF_DOOMING}rules_keep_what_they_are_owed"
    ),
    "owed-to-stuck-rules": skipping(
        "decisions/deletion/sparing.py",
        "len(available) <= _owed_to_stuck_rules(file)",
        f"{OF_DOOMING}rules_keep_what_they_are_owed",
    ),
    "pause-at-commit": skipping(
        "catalogue/lifecycle/deletion.py",
        "tx.grid[DELETION_PAUSED]",
        "catalogue/test_pausing.py::test_no_deletion_can_land_after_the_time_that_a_pause_names",
    ),
    "parted-grids": skipping(
        "catalogue/cells/following.py",
        "ours.mark != page[0].follows",
        "cells/test_mending.py::test_a_cell_0_that_has_lost_a_change_to_the_grid_shows_though_it_has_made_others",
    ),
    "packed-key-stays": skipping(
        "catalogue/names/metadata.py",
        "entry.kind is DidKind.FILE",
        "catalogue/test_packed_metadata.py::test_files_answer_as_their_twins_after_any_history",
    ),
    "named-attribute-is-swept": Mutation(
        "catalogue/migrations/4520_rule_lists.sql",
        "strpos(words, lower(key)) > 0",
        "false",
        "catalogue/test_rule_search.py::test_only_an_attribute_that_a_rule_names_begins_a_sweep",
    ),
    "fill-protects": skipping(
        "catalogue/lifecycle/deletion.py",
        "tx.grid.protected",
        "catalogue/test_fills.py::test_nothing_is_deleted_or_expires_while_a_fill_protects_data",
    ),
    "settling": Mutation(
        "verification/proofs.py",
        "self._age(file, witness)) > 0:",
        "self._age(file, witness)) > 1e9:",
        "catalogue/test_settling.py::test_a_spare_copy_goes_once_its_witness_has_settled",
    ),
    "witness-copy-checked": Mutation(
        "verification/scratch.py",
        "not await fault_of(self._context, file, scratch)",
        "True",
        "audit/test_lone_witness.py::test_a_rotten_one_is_copied_once_and_then_left_to_the_verifier",
    ),
    "witness-read-since-queued": Mutation(
        "decisions/deletion/sparing.py",
        "grid.stores[witness.store], was_good(file, doomed)",
        "grid.stores[witness.store], False,",
        "audit/test_lone_witness.py::test_one_copy_within_the_store_proves_it_and_goes_with_the_spare_one",
    ),
    "reading-after-dispute": Mutation(
        "verification/proofs.py",
        "self._read_despite(witness, fault)",
        "True",
        "audit/test_lone_witness.py::test_a_reading_does_not_excuse_a_checksum_that_went_wrong_after_it",
    ),
    "scratch-without-witness": Mutation(
        DOOMING, "if vouched and grid", "if grid", f"{OF_DOOMING}a_scratch_copy_is_doomed_only_with_a_witness"
    ),
    "only-absent-copies-forgotten": Mutation(
        "daemons/mover/copier.py",
        "Ending.ABSENT if node is None",
        "Ending.ABSENT if True",
        "transfers/test_failed_copies.py::test_partial_copies_do_not_pile_up_while_they_cannot_be_deleted",
    ),
    "adopted-copy-is-unread": Mutation(
        "daemons/mover/copier.py",
        "Ending.ADOPTED",
        "Ending.VERIFIED",
        "transfers/test_unchecked_copies.py::test_a_copy_that_is_found_later_is_read_before_another_goes_on_its_word",
    ),
    "s3-relay-unchecked": skipping(
        "storage/s3/writes.py",
        "(flow.size, flow.adler32) != (sums.size, sums.adler32)",
        "drivers/test_s3.py::test_a_wrong_source_makes_no_object",
    ),
    "s3-label-outweighs-etag": skipping(
        "storage/s3/labels.py",
        "etag != etag_of([bytes.fromhex(found[3])])",
        "drivers/test_s3.py::test_a_label_counts_only_beside_the_stores_own_md5",
    ),
    "s3-upload-is-unread": skipping(
        "verification/sealing.py",
        "is_s3(store) and not checked.read",
        "drivers/test_s3_main_job.py::test_an_upload_that_is_not_as_stated_is_never_listed",
    ),
    "s3-unsealed-upload-is-missing": skipping(
        "verification/uploads.py",
        "await self._awaits_completion(file, upload)",
        "drivers/test_s3_main_job.py::test_an_upload_that_has_arrived_outlasts_the_closing_of_its_store",
    ),
    "witness-on-tape": skipping(
        "verification/witnesses.py",
        "locality is not Locality.DISK_AND_TAPE",
        "catalogue/test_last_look.py::test_a_copy_that_is_only_in_a_tape_buffer_is_no_witness",
    ),
    "tape-witness-read": Mutation(
        "decisions/deletion/sparing.py",
        "store.fresh_sums or not was_good(file, doomed)",
        "True",
        "transfers/test_witnesses.py::test_a_tape_copy_that_has_rotted_lets_no_copy_go_and_is_written_again",
    ),
    "listing-on-tape-is-no-reading": Mutation(
        "decisions/deletion/sparing.py",
        "not was_read(witness, store)",
        "False",
        "transfers/test_witnesses.py::test_listing_a_tape_copy_is_no_reading_of_it",
    ),
    "fresh-sum-shown": Mutation(
        "verification/witnesses.py",
        "not checked.read",
        "False",
        "transfers/test_witnesses.py::test_a_store_whose_program_has_gone_is_not_believed",
    ),
    "witness-older-than-marker": Mutation(
        "decisions/deletion/sparing.py",
        "witness.verified_at > store.marker_since",
        "True",
        "audit/test_looks.py::test_a_bare_mount_point_bears_no_witness",
    ),
    "look-of-this-connection": Mutation(
        "storage/webdav/mounts.py",
        " or not connection or connection != line.connection",
        "",
        "transfers/test_witnesses.py::test_checks_at_a_store_with_several_doors_share_their_looks",
    ),
    "scratch-slots-shared": Mutation(
        "runner/shares.py",
        "min(granted, self.own()) if",
        "self.own() if",
        "transfers/test_witnesses.py::test_the_copies_that_read_replicas_keep_to_one_limit_together",
    ),
    "move-only-if-open-files-are-held": Mutation(
        "storage/webdav/abilities.py",
        "if passed:",
        "if False:",
        "drivers/test_sealing.py::test_a_store_that_serves_an_open_file_may_not_move",
    ),
    # Listing an upload.
    "clients-path-rescued-in-place": Mutation(
        "daemons/verifier.py",
        "unsafe = replica.state is ReplicaState.DELETING or replica.signed",
        "unsafe = replica.state is ReplicaState.DELETING",
        "transfers/test_upload_copies.py::test_a_lost_file_is_rescued_from_the_clients_path_by_a_copy",
    ),
    "upload-settles": Mutation(
        "decisions/files/transitions.py",
        "bool(file.available) or not store.settling",
        "True",
        "transfers/test_upload_copies.py::test_a_sole_upload_is_listed_only_once_it_has_settled_and_been_read",
    ),
    "upload-saved-at-a-second-site": Mutation(
        "decisions/uploads/saving.py",
        "one.site == other.site",
        "one.id == other.id",
        "transfers/test_saving.py::test_a_copy_at_the_same_site_saves_nothing",
    ),
    "only-a-copy-and-its-source-are-saved": Mutation(
        "decisions/uploads/saving.py",
        "one.incarnation in (source.incarnation, copy.incarnation)",
        "True",
        "transfers/test_second_sites.py::test_a_copy_that_a_cut_has_destroyed_is_no_second_site_for_a_repeat_elsewhere",
    ),
    "adopted-guard-is-made-again": skipping(
        "decisions/uploads/saving.py",
        "bool(file.unsaved) and not file.available",
        "transfers/test_second_sites.py::test_a_guard_copy_that_a_dead_mover_left_saves_nothing_until_it_is_made_again",
    ),
    "full-cluster-is-not-passed-by": Mutation(
        "storage/webdav/redirectors.py",
        "or cluster.turned_away or",
        "or",
        "drivers/test_redirector_waits.py::test_a_redirector_that_has_turned_a_writer_away_is_not_passed_by",
    ),
    "witness-is-read-after-settling": Mutation(
        "decisions/deletion/sparing.py",
        "not was_read(witness, store)",
        "False",
        "transfers/test_second_sites.py::test_a_reading_from_before_a_witness_had_settled_lets_no_guard_copy_go",
    ),
    "each-staging-is-released": skipping(
        "storage/webdav/tape.py",
        "(store.url, request) not in self._pinned",
        "transfers/test_troubled_sites.py::test_each_staging_is_released_there_however_its_request_ends",
    ),
    "sync-keeps-the-size": Mutation(
        "storage/webdav/syncing.py",
        "== size and await allowed()",
        ">= 0 and await allowed()",
        "drivers/test_syncing.py::test_a_file_of_another_size_or_one_that_is_no_longer_ours_is_not_touched",
    ),
    "synced-name-lies-with-its-bytes": Mutation(
        "storage/webdav/syncing.py",
        "[0] != device:",
        "[0] < 0:",
        "drivers/test_syncing.py::test_a_file_whose_name_lies_on_another_file_system_is_not_synced",
    ),
    "syncer-makes-sure-of-its-turn": Mutation(
        "verification/syncing.py",
        "bool(latest and (now := self._has_turn(latest, upload, begun)) and self._is_wanted(latest, now))",
        "True",
        "transfers/test_synced_uploads.py::test_a_syncer_that_has_lost_its_turn_does_not_touch_the_file_that_it_opens",
    ),
    "only-the-syncers-check-counts": Mutation(
        "decisions/uploads/attempts.py",
        "tape) if not attempt.syncer:",
        "tape):",
        "transfers/test_synced_uploads.py::test_a_check_from_before_another_took_the_turn_lists_nothing",
    ),
    "refused-sync-spoils-its-path": Mutation(
        "storage/webdav/syncing.py",
        "_failure(store, error, Spoilt)",
        "_failure(store, error)",
        "transfers/test_failed_syncs.py::test_a_path_whose_sync_has_failed_is_never_listed",
    ),
    "unfinished-copy-may-have-failed-its-sync": Mutation(
        "decisions/uploads/saving.py",
        " or copy.read_at is not None",
        "",
        "transfers/test_failed_syncs.py::test_a_copy_whose_mover_died_in_its_sync_is_not_adopted_once_the_file_is_saved",
    ),
    "sync-off-holds-for-the-program": Mutation(
        "storage/webdav/sealing.py",
        " and store.sync is not Sync.OFF",
        "",
        "transfers/test_failed_syncs.py::test_no_sync_is_believed_at_a_store_where_it_is_off",
    ),
    "restored-upload-is-not-synced": Mutation(
        "verification/syncing.py",
        " and not record_of(upload).restored",
        "",
        "transfers/test_synced_uploads.py::test_without_a_sync_it_settles",
    ),
    "mover-syncs-only-the-unsaved": Mutation(
        "daemons/mover/copier.py",
        "bool(now and now.still(replica) and saving.needs_new_copy(now))",
        "True",
        "transfers/test_synced_uploads.py::test_a_mover_that_wakes_after_the_file_was_saved_does_not_touch_its_copy",
    ),
    "verified-path-is-the-final-one": Mutation(
        "decisions/uploads/attempts.py",
        "Verified(attempt.final,",
        "Verified(_,",
        "unit/test_attempts.py::test_no_history_breaks_an_attempts_promises",
    ),
    "final-path-is-not-dark": Mutation(
        "model/files.py",
        "(*self.replicas, *sealed)",
        "self.replicas",
        "transfers/test_saving.py::test_whoever_dies_after_any_step_leaves_an_upload_that_is_finished",
    ),
    "moved-upload-md5": skipping(
        "verification/sealing.py",
        "md5 and checked.md5 != md5",
        "transfers/test_saving.py::test_moved_bytes_with_another_md5_are_neither_listed_nor_rescued",
    ),
    "late-move-is-watched": skipping(
        "decisions/uploads/uploading.py",
        "attempts.may_be_sealed(record_of(upload)) and not recorded",
        "transfers/test_saving.py::test_a_move_that_lands_after_its_upload_was_given_up_is_deleted",
    ),
    "undone-move-is-found": skipping(
        "daemons/verifier.py",
        "gone and moved_from",
        "transfers/test_saving.py::test_a_power_cut_before_the_second_copy_is_never_confirmed",
    ),
    "closed-dataset-keeps-its-lost-file": skipping(
        "catalogue/lifecycle/upload_steps.py",
        "await uploads.is_in_a_shut_dataset(tx, file)",
        "transfers/test_saving.py::test_the_owner_may_replace_a_lost_file_that_no_store_has_ever_shown",
    ),
    "settled-upload-is-read": Mutation(
        "daemons/verifier.py",
        "await self._fault_in_bytes(file, replica) if worth_reading(file, facts) else ",
        "",
        "transfers/test_upload_copies.py::test_a_sole_upload_is_listed_only_once_it_has_settled_and_been_read",
    ),
    "rucios-claim-waits": Mutation(
        "decisions/files/transitions.py",
        "return bool(file.available) or any(",
        "return bool(file.replicas) or any(",
        "transfers/test_upload_troubles.py::test_rucios_client_is_answered_only_once_its_upload_has_settled",
    ),
    "tape-buffer-is-read": Mutation(
        "decisions/files/transitions.py",
        "if file.available or not store.settling or not copy.read_at:",
        "if True:",
        "transfers/test_upload_troubles.py::"
        "test_an_upload_in_a_tapes_buffer_is_safe_only_once_it_has_been_read_after_its_settling",
    ),
    "upload-on-tape-is-read-back": skipping(
        "daemons/verifier.py",
        "not fault and unread",
        "transfers/test_upload_safety.py::test_an_upload_that_reaches_tape_early_is_read_back_after_its_settling",
    ),
    "failed-write-is-not-kept": Mutation(
        "decisions/uploads/uploading.py",
        "if attempt.source or not attempt.by_name:",
        "if True:",
        OF_SOURCES + "other_bytes_under_a_known_name_outlast_their_upload_and_can_be_registered",
    ),
    "failed-source-is-deleted": Mutation(
        "catalogue/lifecycle/early_paths.py",
        "if not kept and not uploading.record_of(upload).source:",
        "if not kept:",
        OF_SOURCES + "a_wrong_figure_that_was_pending_leaves_the_write_and_frees_its_name",
    ),
    "wrong-figure-makes-a-lost-file": skipping(
        "decisions/uploads/attempts.py",
        "(attempt.stated or attempt.source) and not attempt.restored",
        OF_SOURCES + "a_wrong_figure_that_was_pending_leaves_the_write_and_frees_its_name",
    ),
    "source-goes-without-a-witness": Mutation(
        "verification/early_bytes.py",
        "if not fault:",
        "if True:",
        OF_SOURCES + "a_source_stays_while_its_copy_is_in_doubt",
    ),
    "source-goes-on-a-cached-checksum": Mutation(
        "verification/early_bytes.py",
        "witness, read=read)",
        "witness)",
        OF_SOURCES + "a_source_stays_if_its_copy_has_rotted_behind_a_cached_checksum",
    ),
    "source-goes-on-an-unlisted-witness": Mutation(
        "catalogue/lifecycle/spent_writes.py",
        "held[file].still(witness)",
        "True",
        OF_SOURCES + "a_source_stays_if_a_doubt_arises_while_its_witness_is_checked",
    ),
    "source-goes-in-a-cell-that-is-cut-off": skipping(
        "catalogue/lifecycle/spent_writes.py",
        "not await hearing.is_current(tx)",
        OF_SOURCES + "no_write_goes_in_a_cell_that_may_have_missed_a_pause",
    ),
    "late-bytes-go-in-a-cell-that-is-cut-off": Mutation(
        "catalogue/lifecycle/late_bytes.py",
        " and await hearing.is_current(tx)",
        "",
        OF_SOURCES + "no_write_goes_in_a_cell_that_may_have_missed_a_pause",
    ),
    "kept-write-stays-loose": Mutation(
        "catalogue/lifecycle/early_paths.py",
        "loose_paths.spare(tx, at.store, path)",
        "pass",
        OF_SOURCES + "other_bytes_under_a_known_name_outlast_a_restore_and_the_mending_of_that_file",
    ),
    "write-goes-as-a-bad-replica": skipping(
        "verification/last_look.py",
        "replica.is_unregistered_write",
        OF_SOURCES + "other_bytes_under_a_known_name_outlast_a_restore_and_the_mending_of_that_file",
    ),
    "edit-passes-for-an-equal-write": Mutation(
        "verification/early_bytes.py",
        " and read.md5 == md5",
        "",
        OF_SOURCES + "only_the_writes_that_equal_the_saved_file_go",
    ),
    "upload-without-a-marker": skipping(
        "api/uploads/new_files.py",
        "store.awaits_marker",
        "drivers/test_real_storage.py::test_a_store_gets_no_marker_and_no_upload_until_its_site_has_shown_its_disk",
    ),
    "rucios-command-waits-in-its-claim": Mutation(
        "api/routes/copies/rucio_uploads.py",
        "await _await_safety(call, store, *claimed)",
        "pass",
        "rucio/test_repeats.py::test_the_command_attaches_its_file_and_ends_only_when_that_is_safe",
    ),
    "upload-once-seen-right": Mutation(
        "decisions/uploads/attempts.py",
        "not fault.sure or attempt.evidence is Evidence.SEEN",
        "not fault.sure",
        "transfers/test_upload_troubles.py::test_other_bytes_in_an_upload_that_was_once_seen_right_make_a_lost_file",
    ),
    "upload-open-at-a-restore": skipping(
        "decisions/uploads/attempts.py",
        "attempt.stage is Stage.PENDING or attempt.restored",
        "transfers/test_upload_troubles.py::test_an_upload_that_was_open_at_a_restore_is_never_given_up",
    ),
    "attempt-names-its-file": skipping(
        "api/routes/copies/uploads.py",
        "digest != _digest(file)",
        "transfers/test_upload_troubles.py::test_an_attempt_is_not_confirmed_by_another_file_with_its_id",
    ),
    "rescued-copy-settles": Mutation(
        "catalogue/lifecycle/replicas.py",
        "transitions.had_settled(replica, store, observation.began)",
        "True",
        "transfers/test_upload_troubles.py::test_a_rescued_copy_settles_before_it_is_listed",
    ),
    "pending-upload-stops-write-off": skipping(
        "decisions/deletion/ending.py",
        "any(replica.pending for replica in file.replicas)",
        "transfers/test_upload_troubles.py::test_a_lost_file_is_not_written_off_while_its_new_upload_is_pending",
    ),
    "repeat-waits-for-a-live-job": skipping(
        "catalogue/lifecycle/uploads.py",
        "last and crowded and attempts.is_held(uploading.record_of(last), file.seen_at, against=call)",
        "transfers/test_upload_copies.py::test_a_try_is_replaced_only_once_its_job_has_gone_silent",
    ),
    "upload-md5": skipping(
        "verification/sealing.py",
        "md5 and (edited := await self._other_md5(file, upload))",
        "transfers/test_upload_copies.py::test_other_bytes_with_the_same_adler32_are_never_listed",
    ),
    "loose-path-outlasts-its-token": Mutation(
        "catalogue/copies/loose_paths.sql",
        "until - seen_at <= '0'",
        "true",
        "transfers/test_loose_paths.py::test_a_clients_path_is_watched_until_its_token_has_ended",
    ),
    # Answering only what a standby has.
    "cancelled-commit": Mutation(CONNECTIONS, "connection.add_log_listener(drop_if_unreplicated)", "pass", CANCELLED),
    "cancelled-commit-returns": Mutation(
        "catalogue/db/fences.py", 'raise ConnectionError("no standby confirmed the commit")', "pass", CANCELLED
    ),
    "fence-of-refusals": Mutation(DATABASE, "ROLLBACK; EXECUTE fence{reset}", "ROLLBACK{reset}", STANDBY),
    "fence-of-commits": Mutation(DATABASE, "EXECUTE fence; COMMIT{reset}", "COMMIT{reset}", STANDBY),
    "fence-of-reads": Mutation(
        DATABASE, '(connection, "EXECUTE fence", tx.grid)', '(connection, "", tx.grid)', STANDBY
    ),
    # The directory.
    "name-of-another-cell": skipping(
        "catalogue/names/claims.py",
        "cell != tx.grid.cell",
        f"{OF_DIRECTORY}two_cells_claim_one_name_as_file_and_as_dataset",
    ),
    "name-from-before-the-join": skipping(
        PACKS,
        "unwon IS NOT NULL",
        f"{OF_DIRECTORY}a_transaction_from_before_the_join_cannot_make_a_name_that_another_cell_has_won",
    ),
    "name-of-a-packed-file": skipping(
        PACKS, "taken IS NOT NULL", f"{OF_PACKS}a_name_is_not_free_while_its_file_is_being_packed_or_afterwards"
    ),
    "packing-a-held-file": Mutation(
        NEW_PACKS, " WHERE pg_try_advisory_xact_lock(id));", ");", f"{OF_PACKS}a_held_file_is_passed_over"
    ),
    "packing-under-a-reservation": Mutation(
        NEW_PACKS,
        "NOT near && reserved.dids",
        "true",
        f"{OF_PACKS}a_file_that_waits_for_a_copy_or_for_its_rules_reservation_stays_loose",
    ),
    "leaving-a-rewritten-run": Mutation(
        PACKS,
        "PERFORM pg_advisory_xact_lock_shared(64, 0);",
        "",
        f"{OF_PACKS}a_file_leaves_a_run_that_the_packer_is_rewriting",
    ),
    "loosening-without-the-hold": Mutation(
        ERASED_IN_PACKS,
        "pg_advisory_xact_lock(id)) FROM (SELECT id",
        "id) FROM (SELECT id",
        f"{OF_PACKS}a_guid_is_given_to_a_file_that_is_being_packed",
    ),
    "path-whose-claim-is-being-packed": skipping(
        PACKED_PATHS,
        "EXISTS (SELECT key, store FROM packed_claims_on(ARRAY(SELECT key FROM born)) "
        "INTERSECT SELECT key, store FROM born)",
        f"{OF_PACKED_PATHS}a_path_is_not_free_while_its_claim_is_being_packed_or_once_its_replica_has_gone",
    ),
    "claim-loosened-under-the-packer": Mutation(
        PACKED_PATHS,
        "PERFORM pg_advisory_xact_lock_shared(64, 0);",
        "",
        f"{OF_PACKED_PATHS}a_claim_that_is_being_packed_is_dropped",
    ),
    "second-claim-of-a-packed-key": skipping(
        CLAIMS,
        "p.cell IS NOT NULL",
        f"{OF_PACKS}a_claim_that_waits_for_the_packer_does_not_win",
    ),
    "vacant-name": Mutation(
        PACKS,
        "name = of_scope || ':' || own_name",
        "false",
        f"{OF_DIRECTORY}an_old_name_whose_row_goes_while_cell_0_relies_on_it_stays_cell_0s",
    ),
    "fence-of-the-directory": Mutation(
        "catalogue/db/directory.py",
        ", ({fence})",
        "",
        f"{OF_DIRECTORY}a_deposed_directory_or_cell_cannot_say_that_there_is_no_such_name",
    ),
    "unvouched-denies": skipping("catalogue/db/directory.py", "awaited is not None and None in homes", PUT_BACK),
    "unvouched-grants": Mutation(CLAIMS, "'{}' AND (SELECT awaited IS NULL FROM this_start)", "'{}'", PUT_BACK),
    "unvouched-fixes-cells": Mutation(STARTS, "cells) AND (SELECT awaited IS NULL FROM this_start)", "cells)", NO_PATH),
    "content-without-a-row": Mutation(
        "catalogue/copies/paths.py",
        "if path is None))",
        "if False))",
        "cells/test_paths.py::test_a_spare_copy_stays_if_another_cells_replica_may_be_a_link_to_it",
    ),
    "content-only-prepared": Mutation(
        "catalogue/copies/content_cells.py",
        "if prepared or awaited",
        "if awaited",
        "cells/test_paths.py::test_a_content_counts_while_its_row_is_only_prepared",
    ),
    "content-of-another-era": Mutation(
        "catalogue/copies/path_cells.sql",
        "WHERE era = $1",
        "WHERE $1 <> ''",
        "cells/test_paths.py::test_every_cell_is_asked_until_it_has_entered_its_contents_again",
    ),
    "unvouched-gives-paths": Mutation(
        "catalogue/copies/path_cells.py",
        "await require_vouched(register := await at(tx, cell))",
        "register = await at(tx, cell)",
        NO_PATH,
    ),
    "vouched-though-behind": skipping(
        "catalogue/cells/vouching.py",
        "await setbacks.lacks(tx, theirs)",
        f"{OF_VOUCHING}whatever_directory_goes_back_no_name_is_denied_or_made_twice",
    ),
    "vouched-without-a-cell": Mutation(
        "catalogue/cells/vouching.py",
        "min(absent, default=None)",
        "None",
        f"{OF_VOUCHING}new_names_wait_for_a_cell_that_is_away_and_others_do_not",
    ),
    "vouched-without-a-path": Mutation(
        "catalogue/cells/setbacks.py",
        "return bool(unlisted)",
        "return False",
        f"{OF_VOUCHING}a_directory_that_lacks_only_a_path_gives_it_to_no_second_file",
    ),
    "closed-for-a-prepared-path": Mutation(
        "catalogue/cells/setbacks.py",
        " and undecided:",
        " and False:",
        f"{OF_VOUCHING}a_path_whose_row_is_still_prepared_does_not_close_the_directory",
    ),
    "vouched-by-an-older-reading": skipping(
        "catalogue/cells/vouching.py",
        "await tx.value(SQL.this_start) != start",
        f"{OF_VOUCHING}a_start_is_not_vouched_for_by_what_was_read_before_it",
    ),
    "claim-of-an-earlier-start": Mutation(
        STARTS, "start <> origin", "false", f"{OF_VOUCHING}a_claim_from_before_the_start_makes_no_second_name"
    ),
    "vouching-passes-a-maker": Mutation(
        STARTS,
        "PERFORM pg_advisory_xact_lock_shared(29, 0);",
        "",
        f"{OF_VOUCHING}a_name_that_is_being_made_is_waited_for",
    ),
    "cells-that-the-server-names": Mutation(
        "catalogue/db/connections.py",
        ", *seen.split()",
        "",
        "launcher/test_vouched_starts.py::test_a_process_with_no_folder_does_not_answer_from_a_cell_0_from_before_the_others",
    ),
    "missing-on-a-hint": Mutation(
        "catalogue/names/homes.py",
        "if name not in found",
        "if name not in hinted",
        f"{OF_DIRECTORY}a_cached_claim_that_was_lost_neither_hides_a_name_nor_makes_one",
    ),
    "rule-id-in-two-cells": Mutation(
        "catalogue/policy/rule_homes.py",
        'raise Retry("a rule\'s id was taken meanwhile")',
        "pass",
        f"{OF_DIRECTORY}two_cells_state_rules_under_one_id_at_once",
    ),
    "bulletin-without-commit": Mutation(
        "catalogue/cells/bulletins.py",
        "if not await db.commits_promptly():",
        "if False:",
        "cells/test_visits.py::test_a_cell_that_cannot_commit_has_no_bulletin",
    ),
    "visitors-take-all-connections": Mutation(
        CONNECTIONS,
        "if taken <= FULL:",
        "if True:",
        "cells/test_visits.py::test_a_crowded_cell_keeps_no_idle_visitor_and_a_full_one_only_admits_its_own",
    ),
    # Crossing cells.
    "verdict-before-prepare": Mutation(
        ACROSS,
        "await self.leader.execute(verdicts.WRITE, self._id, list(self.others), list(self.subjects))",
        "pass",
        f"{OF_ACROSS}a_steward_waits_for_a_leader_that_is_only_slow",
    ),
    "unreplicated-prepare": Mutation(
        ACROSS,
        "require_replicated(tx.connection)",
        "pass",
        f"{OF_ACROSS}a_step_that_no_standby_has_confirmed_is_not_built_on",
    ),
    "unreplicated-verdict": Mutation(
        DATABASE,
        "require_replicated(connection)",
        "pass",
        f"{OF_ACROSS}a_step_that_no_standby_has_confirmed_is_not_built_on",
    ),
    "deadlock-between-cells": Mutation(
        ACROSS,
        "lock_timeout = '{:.3f}s'",
        "lock_timeout = '15s' /* {} */",
        f"{OF_ACROSS}two_crossings_that_wait_for_each_other_both_finish",
    ),
    "convoy-behind-prepared": Mutation(
        "catalogue/db/transaction.py",
        "'200ms'",
        "'15s'",
        f"{OF_ACROSS}nobody_queues_behind_one_that_waits_for_a_prepared_share",
    ),
    "guard-takes-gate": Mutation(
        "catalogue/migrations/0630_parts.sql",
        "PERFORM pg_advisory_xact_lock_shared(24, (subject & 2147483647)::int);",
        "",
        OF_RACES + "no_change_slips_past_a_spreading",
    ),
    "guard-of-placing": Mutation(
        "catalogue/migrations/0630_parts.sql",
        "PERFORM pg_advisory_xact_lock_shared(25, (subject & 255)::int);",
        "",
        OF_RACES + "a_placing_does_not_slip_past_a_spreading",
    ),
    "parts-behind-gate": Mutation(
        "catalogue/names/parts.py",
        "await there.lock(Gate.PARTS, own, shared=True)",
        "pass",
        OF_RACES + "a_spreading_that_is_only_prepared_at_the_home_hides_no_part",
    ),
    "parts-at-rest": Mutation(
        "catalogue/names/parts.py", "len(found) > 1", "False", OF_RACES + "a_rule_is_not_ok_between_two_parts_commits"
    ),
    "sendings-take-turns": Mutation(
        "catalogue/parts/following.py",
        "await home.lock(Gate.FOLLOWING, own)",
        "pass",
        OF_RACES + "two_changes_at_once_both_reach_every_part",
    ),
    "part-shut-until-commit": Mutation(
        "catalogue/parts/following.py",
        "await part.lock_alone(Gate.COLLECTION, shut)",
        "pass",
        OF_RACES + "no_file_joins_unnoted_a_part_that_has_yet_to_commit_the_windows_opening",
    ),
    "part-objects-to-erasure": Mutation(
        "catalogue/erasure/erasing.py",
        "await _hear_parts(tx, collections)",
        "pass",
        OF_PARTS + "a_file_that_joins_a_part_late_gets_a_whole_window",
    ),
    "final-step-gates-parts": Mutation(
        "catalogue/erasure/erasing.py",
        "await part.lock_alone(Gate.COLLECTION, ids)",
        "pass",
        OF_RACES + "a_file_that_is_joining_a_part_holds_back_the_final_step",
    ),
    "close-gates-parts": Mutation(
        "catalogue/lifecycle/collections.py",
        "await part.lock_alone(Gate.COLLECTION, [id_])",
        "pass",
        OF_RACES + "a_close_meets_an_upload_that_is_starting_in_another_part",
    ),
    "links-in-all-parts": Mutation(
        "catalogue/parts/spreading.py",
        "await there.lock(Gate.LINKS, [NESTING])",
        "pass",
        OF_RACES + "links_in_three_cells_close_no_cycle",
    ),
    "close-is-impatient": Mutation(
        "catalogue/names/dids.py",
        "tx.impatient() if exclusive else nullcontext()",
        "nullcontext()",
        OF_RACES + "a_close_that_waits_for_a_prepared_rule_keeps_no_upload_waiting",
    ),
    "repeat-finishes-crossings": Mutation(
        "catalogue/lifecycle/spread_collections.py",
        "not isinstance(refusal, ServiceUnavailable)",
        "False",
        OF_RACES + "a_repeat_is_not_answered_before_every_part_has_the_first_try",
    ),
    "rule-taken-in-parts": Mutation(
        "catalogue/policy/placements.py",
        "await part.execute(SQL.take_rule, rule.id)",
        "pass",
        OF_PLACING + "a_revision_that_has_read_its_datasets_meets_a_placing_in_another_cell",
    ),
    "part-asks-for-placement": Mutation(
        "catalogue/policy/arrivals.py",
        "await self._ask_homes(tx, met)",
        "pass",
        OF_PLACING + "a_dataset_that_spread_while_out_of_a_container_comes_back_whole",
    ),
    "former-locks-in-parts": Mutation(
        "catalogue/parts/following.py",
        "in endings if by_erasure]",
        "in endings if False]",
        OF_PARTS + "an_undo_brings_back_the_locks_of_every_part",
    ),
    "migration-settles-first": Mutation(
        "catalogue/db/migrate.py",
        "await settle_crossings(url, connection)",
        "pass",
        f"{OF_ACROSS}a_migration_settles_what_is_prepared",
    ),
    # Reading several cells.
    "complete-is-told-once": Mutation(
        "catalogue/policy/progress.py",
        ' and not row["completed"]',
        "",
        OF_COMPLETION + "each_home_announces_its_rule_once_all_beneath_is_closed_and_never_again",
    ),
    "complete-needs-every-part": Mutation(
        "catalogue/policy/progress.py",
        "all(one.complete",
        "any(one.complete",
        OF_COMPLETION + "a_copy_that_one_part_lacks_holds_it_up",
    ),
    "complete-needs-closed-members": Mutation(
        "catalogue/policy/progress.sql",
        " AND all_closed(did)",
        "",
        OF_COMPLETION + "a_container_is_complete_when_its_last_open_member_has_gone",
    ),
    "webhook-needs-acknowledgement": Mutation(
        "runner/webhooks.py",
        "200 <= reply.status < 300",
        "reply.status < 400",
        "catalogue/test_webhooks.py::test_a_backlog_goes_on_from_the_body_that_was_refused",
    ),
    "webhook-follows-its-change": Mutation(
        "runner/webhooks.py",
        "now != stretch.webhook",
        "False",
        "catalogue/test_webhooks.py::test_a_change_holds_from_the_next_request_of_a_backlog",
    ),
    "trimming-waits-for-webhooks": Mutation(
        "catalogue/views/feed.sql",
        "(after_tx, after_id) < (tx, last_id)",
        "false",
        "catalogue/test_webhooks.py::test_no_event_is_trimmed_before_it_is_sent",
    ),
    "webhooks-are-renumbered": Mutation(
        "catalogue/views/feed.sql",
        "after_tx = '1', ",
        "",
        "catalogue/test_webhooks.py::test_its_place_holds_in_a_backup_from_a_server_with_later_transactions",
    ),
    "trial-sends-to-no-webhook": Mutation(
        "catalogue/views/webhooks.sql",
        "NOT paused AND due",
        "due",
        "operations/test_workflows.py::test_a_restore_that_may_be_a_trial_sends_nothing_to_the_real_receiver",
    ),
    "grant-spares-others-files": Mutation(
        "catalogue/lifecycle/adoption.py",
        "upload.author.account not in owners",
        "False",
        "operations/test_workflows.py::test_a_grant_gives_no_hold_on_anothers_file",
    ),
    "right-to-register-is-rechecked": Mutation(
        "catalogue/lifecycle/adoption.py",
        "if upload.by_grant",
        "if False",
        "cells/test_paths.py::test_the_right_to_register_is_checked_again_as_the_file_is_listed",
    ),
    "group-is-needed-each-time": Mutation(
        "api/access/oidc.py",
        "account, by_group))",
        "account))",
        "cli/test_browser_login.py::test_an_account_is_open_only_to_a_token_that_has_its_group",
    ),
    "group-is-of-one-issuer": Mutation(
        "api/access/oidc.py",
        ' and (one.issuer or first) == claims["iss"]',
        "",
        "cli/test_browser_login.py::test_an_account_is_open_only_to_a_token_that_has_its_group",
    ),
    "take-over-keeps-roots-password": Mutation(
        "catalogue/restoring/taking_over.py",
        "await access.enter_root(tx, passwords.WITHDRAWN)",
        "pass",
        "launcher/test_roots_password.py::test_a_password_whose_change_the_survivor_lacks_stays_out",
    ),
    "owner-unlocks": skipping(
        "api/routes/policy/rule_changes.py",
        "not call.author.admin",
        "rucio/test_rule_changes.py::test_a_rule_that_an_administrator_has_locked_is_not_unlocked_by_its_owner",
    ),
    "revocation-stays-lifted": Mutation(
        "catalogue/migrations/2600_lifted_revocations.sql",
        ", lifted = false;",
        ";",
        "api/test_ways_back_in.py::test_no_undated_sign_in_that_was_refused_works_again_without_a_lift",
    ),
    "group-makes-no-administrator": Mutation(
        "catalogue/people/access.sql",
        "a.admin AND NOT m.by_group",
        "a.admin",
        "cli/test_browser_login.py::test_a_chosen_name_gives_no_account_that_exists_and_no_administrators_right",
    ),
    "poll-passes-homes-gates": Mutation(
        "catalogue/policy/readings.py",
        "rule.did not in shut",
        "True",
        OF_RULE_ROUTES + "a_poll_misses_no_part_whose_spreading_is_only_prepared_at_the_home",
    ),
    "poll-passes-parts-gates": skipping(
        "catalogue/policy/readings.py",
        "rule.did in shut",
        OF_RULE_ROUTES + "a_poll_finds_no_rule_ok_between_two_parts_commits",
    ),
    "poll-compares-terms": Mutation(
        "catalogue/policy/readings.py",
        " and wish_of(own[rule.uuid]) == wish_of(rule)",
        "",
        OF_RULE_ROUTES + "a_part_that_has_met_other_terms_does_not_make_a_rule_ok",
    ),
    "duplicate-finishes-crossing": Mutation(
        "api/routes/policy/rules.py",
        "repeated + twins",
        "repeated",
        OF_RULE_ROUTES + "a_duplicate_is_refused_only_once_every_part_has_the_rule",
    ),
    "paused-in-every-cell": Mutation(
        "api/routes/policy/deletion.py",
        "paused=all",
        "paused=any",
        OF_RULE_ROUTES + "a_pause_holds_only_once_every_cell_has_it",
    ),
    "quiet-in-every-cell": skipping(
        "api/routes/policy/deletion.py",
        "call.grid.cells",
        OF_RULE_ROUTES + "a_pause_names_the_time_at_which_the_last_cell_is_quiet",
    ),
    "new-cells-feed-is-whole": skipping(
        "catalogue/views/feed.py",
        "bool(given)",
        "cells/test_views.py::test_a_reader_is_told_of_events_that_one_cell_has_trimmed",
    ),
    # Setting work aside.
    "grid-copied-elsewhere": Mutation(
        "catalogue/migrations/4500_marks_of_revisions.sql",
        "ELSIF (SELECT id FROM this_cell) <> 0",
        "ELSIF false",
        f"{OF_FOLLOWING}only_cell_0_writes_what_is_copied",
    ),
    "right-first-in-revision": Mutation(
        GRID_CHANGES,
        "coalesce(nullif(revision << 32, 0), next_serial())",
        "next_serial()",
        f"{OF_FOLLOWING}an_order_and_a_right_compare_alike_however_many_serials_each_cell_has_drawn",
    ),
    "revision-after-old-serials": Mutation(
        "catalogue/migrations/4500_marks_of_revisions.sql",
        "nextval('orders_and_rights') >> 32",
        "0",
        f"{OF_JOINING}a_catalogue_with_data_gains_a_cell_and_its_serials_still_compare",
    ),
    "serials-levelled": Mutation(
        "catalogue/db/across.py",
        "if serial < highest}",
        "if False}",
        f"{OF_FOLLOWING}what_a_cell_numbers_after_a_crossing_is_later_than_the_order_that_it_brought",
    ),
    "moments-by-own-clock": Mutation(
        "catalogue/cells/sides.py",
        "extract(epoch FROM catalogue_now()) - extract(epoch FROM c.at)",
        "0",
        f"{OF_FOLLOWING}a_copied_moment_is_as_far_off_by_each_cells_clock",
    ),
    "followers-take-turns": Mutation(
        FOLLOWER,
        "not ours.revision == tx.grid.revision == page[0].revision - 1",
        "False",
        f"{OF_FOLLOWING}a_follower_with_an_old_page_changes_nothing",
    ),
    "follower-is-impatient": Mutation(
        FOLLOWER,
        "async with tx.impatient():",
        "if True:",
        f"{OF_FOLLOWING}no_queue_forms_behind_a_prepared_share_of_the_drift_lock",
    ),
    "grid-change-is-impatient": Mutation(
        "catalogue/cells/grid_changes.py",
        "async with tx.impatient():",
        "if True:",
        f"{OF_FOLLOWING}no_queue_forms_behind_a_prepared_share_of_the_drift_lock",
    ),
    "followed-limit-waits": Mutation(
        FOLLOWER,
        'case "limits":',
        'case "":',
        f"{OF_FOLLOWING}a_new_limit_waits_for_a_charge_that_was_judged_without_it",
    ),
    "removal-outlasts-all-cells": Mutation(
        "catalogue/grid/store_removal.py",
        "list(map(db.cell, db.grid.cells)) or [db]",
        "[db]",
        f"{OF_FOLLOWING}a_store_stays_if_an_upload_that_saw_it_open_commits_late",
    ),
    "removal-holds-all-cells": Mutation(
        "catalogue/grid/store_removal.py",
        "await each.lock(Gate.STORE",
        "await tx.lock(Gate.STORE",
        f"{OF_FOLLOWING}a_store_stays_if_a_cell_registers_there_as_it_is_removed",
    ),
    "no-audit-alone": Mutation(
        "daemons/auditor/judging.py",
        "self._db.everywhere(partial(self._export, folder))",
        "self._export(folder, self._db)",
        f"{OF_AUDITS}only_what_no_cell_lists_is_dark",
    ),
    "cells-claim-apart": Mutation(
        "catalogue/copies/path_cells.py",
        "cells |= dict.fromkeys(taken, there.grid.cell)",
        "pass",
        f"{OF_PATHS}two_cells_cannot_both_adopt_one_path",
    ),
    "cells-prepared-claim": Mutation(
        "catalogue/copies/path_cells.py",
        "(_claimed_long_ago if cell is None else _claimed)",
        "_claimed_long_ago",
        f"{OF_PATHS}a_claim_that_is_still_prepared_in_its_cell_has_won",
    ),
    "cells-old-claim": Mutation(
        "catalogue/copies/path_cells.py",
        "if (cell or 0) != wishes[key]:",
        "if cell not in (None, wishes[key]):",
        f"{OF_PATHS}a_claim_from_before_there_were_cells_stands",
    ),
    "cells-writer-unasked": Mutation(
        "catalogue/copies/paths.py",
        "if not cell or cell in tx.grid.cells}",
        "if cell == tx.grid.cell}",
        f"{OF_PATHS}a_path_that_another_cell_wrote_cannot_be_adopted",
    ),
    "cells-unknown-writer": Mutation(
        "catalogue/copies/paths.py",
        " | of_unknown_cells(tx.grid, paths).keys()",
        "",
        f"{OF_AUDITS}a_path_of_an_unknown_cell_is_never_dark",
    ),
    "cells-own-twins": Mutation(
        "runner/batcher.py",
        "await first.cell(cell).read(",
        "await db.read(",
        f"{OF_PATHS}a_spare_copy_stays_if_another_cells_replica_may_be_a_link_to_it",
    ),
    "cells-verdict-alone": Mutation(
        "catalogue/audit/dark_verdicts.py",
        "await tx.everywhere()",
        "[tx]",
        f"{OF_AUDITS}a_dark_file_that_is_the_only_copy_of_another_cells_file_brings_it_back",
    ),
    "cells-probes-unawaited": Mutation(
        "catalogue/audit/dark.py",
        "(await tx.everywhere())[1:]",
        "[]",
        f"{OF_AUDITS}what_a_dump_lacks_is_probed_in_its_cell_and_dark_files_wait_for_that",
    ),
    "cells-stale-marker": Mutation(
        "runner/new_markers.py",
        "if self._db.grid.cell:",
        "if False:",
        "cells/test_chores.py::test_a_cell_that_is_behind_makes_no_marker_on_a_bare_mount_point",
    ),
    "cells-drained-alone": Mutation(
        "catalogue/admin/drain_reports.py",
        "done=all",
        "done=any",
        "cells/test_chores.py::test_a_drain_is_done_and_announced_once_the_last_cell_has_finished",
    ),
    "cells-early-inheritance": Mutation(
        "catalogue/admin/handover.py",
        "if not (tx.crossing and ids):",
        "if True:",
        "cells/test_chores.py::test_an_inheritance_is_later_than_what_any_cell_has_ordered_meanwhile",
    ),
    "aside-in-an-outage": Mutation(
        "catalogue/queues/steps.py",
        "await db.commits_promptly() and lookout.outages == outages",
        "True",
        "catalogue/test_set_aside.py::test_work_that_overruns_is_set_aside_but_not_in_an_outage",
    ),
    "aside-wanted-again": Mutation(
        "catalogue/queues/aside.sql",
        "UPDATE set_aside SET asked = asked + 1",
        "UPDATE set_aside SET asked = asked",
        "catalogue/test_set_aside.py::test_an_item_that_is_wanted_again_during_its_try_gets_another",
    ),
    "aside-is-not-ok": skipping(
        "catalogue/policy/progress.py",
        'row["unfollowed"] is not None',
        "catalogue/test_set_aside.py::test_a_rule_that_could_not_leave_a_store_is_not_ok_and_its_drain_is_not_done",
    ),
    # Which disk may lead, and which catalogue is served.
    "fence-from-the-start": Mutation(
        "launcher/ha/naming.py",
        'NOBODY = "nobody"',
        'NOBODY = ""',
        "launcher/test_stuck_processes.py::test_a_node_promoted_with_a_busy_checkpointer_waits_for_a_standby",
    ),
    "confirmed-past-the-fork": Mutation(
        "launcher/ha/naming.py",
        'NOBODY = "nobody"',
        'NOBODY = "*"',
        "launcher/test_failover.py::test_a_spare_that_is_past_the_fork_confirms_nothing",
    ),
    "survivor-trusts-its-stale-member": Mutation(
        "launcher/ha/last_contact.py",
        'each.revisions.get("sync", 0)',
        "0",
        "launcher/test_last_contact.py::test_the_later_word_counts_of_its_watchdog_and_its_own_etcd_member",
    ),
    "paused-survivor-is-complete": Mutation(
        "launcher/database/take_over.py",
        "elif contact.paused:",
        "elif False:",
        "launcher/test_last_contact.py::test_a_standby_that_stood_still_while_it_was_replaced_is_not_called_complete",
    ),
    "cut-off-survivor-is-complete": Mutation(
        "launcher/database/take_over.py",
        "elif not stopped_first:",
        "elif False:",
        "launcher/test_last_contact.py::test_a_survivor_that_was_cut_off_first_erases_nothing_that_the_others_spared",
    ),
    "stranger-confirms": Mutation(
        "launcher/ha/naming.py",
        "a.application_name IN {NODE_NAMES} AND ",
        "",
        "launcher/test_confirming.py::test_a_follower_that_is_no_catalogue_node_is_never_named",
    ),
    "named-behind-etcds-back": Mutation(
        "launcher/ha/naming.py",
        "self._name(named)  #",
        "self._enforce(_waiting_for(named))  #",
        "launcher/test_confirming.py::test_a_move_is_called_off_only_once_its_request_can_no_longer_arrive",
    ),
    "either-confirms-during-a-move": Mutation(
        "launcher/ha/naming.py",
        'f"2 ({quoted})"',
        'f"ANY 1 ({quoted})"',
        "launcher/test_confirming.py::test_while_etcd_may_name_either_neither_confirms_alone",
    ),
    "named-while-behind": Mutation(
        "launcher/ha/naming.py",
        "follower.flushed >= due",
        "due",
        "launcher/test_confirming.py::test_a_standby_that_lacks_an_acknowledged_commit_is_not_named",
    ),
    "named-across-a-start": Mutation(
        "launcher/ha/naming.py",
        "self._name(chosen, probe.starts.get(chosen, 0))",
        "self._name(chosen)",
        "launcher/test_confirming.py::test_a_standby_that_starts_again_while_it_is_being_named_must_first_confirm_anew",
    ),
    "cloned-beneath-a-hand-over": Mutation(
        "launcher/ha/consensus.py",
        "also=[_CLONING + name for name in NODE_NAMES],",
        "",
        "launcher/test_sick_node.py::test_no_disk_is_removed_beneath_a_hand_over_whichever_is_decided_first",
    ),
    "take-over-believes-deaths": Mutation(
        "catalogue/restoring/taking_over.py",
        "await draining.doubt_deaths(tx)",
        "()",
        "launcher/test_take_over.py::test_a_survivor_that_may_lack_writes_believes_no_store_dead",
    ),
    "named-before-the-reload": Mutation(
        "launcher/ha/naming.py",
        "range(3)",
        "range(1)",
        "launcher/test_confirming.py::test_no_name_moves_before_the_server_has_taken_the_setting",
    ),
    "named-again-on-an-old-disk": Mutation(
        "launcher/ha/naming.py",
        ' and (said["xlog"].get("replayed_location") or 0) >= position',
        "",
        "launcher/test_confirming.py::test_a_standby_that_is_not_fed_is_named_only_with_all_that_it_confirmed",
    ),
    "deposed-primary-leads": Mutation(
        "launcher/ha/patient_patroni.py",
        "ha.cluster.sync.is_empty or",
        "ha.state_handler.is_primary() or ha.cluster.sync.is_empty or",
        "launcher/test_failover.py::test_a_deposed_primary_does_not_take_over_from_a_successor_that_has_just_died",
    ),
    "promoted-unnamed": Mutation(
        "launcher/ha/patient_patroni.py",
        "if _is_named(ha):",
        "if True:",
        "launcher/test_failover.py::test_a_standby_that_gets_the_lease_is_not_promoted_unless_it_is_named",
    ),
    "other-holder-silent": skipping(DISK_CHECK, "silent := sorted(others - answers.keys())", STEPPED_BACK),
    "primary-behind": skipping(DISK_CHECK, "ahead and node.name == view.last_primary", STEPPED_BACK),
    "founding-by-two": Mutation(
        DISK_CHECK,
        "        if missing:",
        "        if False:",
        "launcher/test_deploy.py::test_two_replacements_found_no_catalogue_and_the_third_does_not_guess",
    ),
    "another-catalogue": skipping(
        "launcher/database/belonging.py",
        "own != system",
        "launcher/test_belonging.py::test_a_single_server_starts_only_on_its_own_folder_until_that_is_given_up",
    ),
    "founded-anew": Mutation(
        "launcher/database/group.py",
        "raise belonging.gone(directory)",
        "pass",
        "launcher/test_belonging.py::test_a_database_that_was_dropped_is_not_founded_anew_unasked",
    ),
    "founding-noted-in-folder": Mutation(
        "launcher/database/group.py",
        "belonging.note_founded(self.directory)",
        "pass",
        "launcher/test_belonging.py::test_an_empty_database_at_another_url_is_not_founded",
    ),
    "founding-noted-at-server": Mutation(
        "launcher/database/group.py",
        "await founding.note_founded(self.admin_url)",
        "pass",
        "launcher/test_belonging.py::test_a_new_machine_folder_founds_nothing_over_a_dropped_database",
    ),
    "old-disk-kept-while-needed": Mutation(
        "launcher/ha/clone.py",
        "if source.redundant and aside",
        "if aside",
        "launcher/test_clone.py::test_a_disk_that_was_set_aside_makes_room_only_if_it_must_and_two_nodes_hold_all",
    ),
    # Restoring and migrating.
    "restore-seal": Mutation(
        "launcher/restoring/swap.py",
        "; LOCK grid_version",
        "",
        f"{OF_RESTORE}what_is_acknowledged_while_a_restore_runs_is_not_taken_back",
    ),
    "restore-saved-files": skipping(
        "catalogue/restoring/reprieves.py",
        "was_saved(file, one.subject, threats)",
        f"{OF_RESTORE}files_that_were_saved_from_an_erasure_outlive_a_restore",
    ),
    "restore-locked-dates": Mutation(
        "catalogue/restoring/reprieves.sql",
        "did = ANY($1) AND erases",
        "did = ANY($1) AND NOT locked AND erases",
        f"{OF_RESTORE}dates_that_were_cancelled_or_put_off_stay_so",
    ),
    "restore-unfinished": skipping(
        "catalogue/grid/settings.py",
        "await _is_uncompared(tx)",
        f"{OF_RESTORE}deletion_stays_paused_until_a_restore_that_was_cut_short_is_finished",
    ),
    "restore-earlier-catalogues": Mutation(
        "launcher/restoring/past.py",
        "earlier = list(self._earlier.values())",
        "earlier = []",
        "launcher/test_restoring_again.py::test_a_second_restore_knows_all_that_the_first_replaced",
    ),
    "restore-unconfirmed-orders": Mutation(
        "catalogue/restoring/reprieves.py",
        "elif _in_doubt(witnesses, name, answers):",
        "elif False:",
        "launcher/test_restoring_blind.py::test_what_no_catalogue_can_confirm_does_not_come_back",
    ),
    "restore-later-orders": Mutation(
        "catalogue/restoring/reprieves.py",
        "return not restore.first_serial or",
        "return True or",
        "launcher/test_restoring_cells.py::test_an_erasure_that_is_asked_for_once_the_cell_is_open_again_stands",
    ),
    "restore-orders-from-parts": Mutation(
        "catalogue/restoring/mending.sql",
        "first_serial = revision << 32",
        "first_serial = 1",
        "launcher/test_restoring_cells.py::test_trust_in_a_backup_does_not_give_its_files_to_a_later_erasure",
    ),
    "restore-unconfirmed-access": Mutation(
        "launcher/restoring/past.py",
        "if not self._trusted and (missing or not self._live_is_read):",
        "if False:",
        "launcher/test_restoring_blind.py::test_what_no_catalogue_can_confirm_does_not_come_back",
    ),
    "restore-takes-the-lax-setting": Mutation(
        "catalogue/grid/careful.py",
        "changes[key] = text",
        "pass",
        "catalogue/test_careful_sides.py::test_each_setting_stays_careful_and_none_becomes_laxer",
    ),
    "restore-takes-the-lax-store": Mutation(
        "catalogue/grid/careful.py",
        "return ours and theirs",
        "return ours",
        "catalogue/test_careful_sides.py::test_each_term_of_a_store_stays_careful",
    ),
    "blind-restore-trusts-stores": Mutation(
        "catalogue/grid/careful.py",
        "[_distrusted(store) for store in held.values()]",
        "[]",
        "catalogue/test_careful_sides.py::test_with_no_catalogue_to_ask_all_that_grants_trust_is_switched_off_and_named",
    ),
    "old-etcd-disk-votes": Mutation(
        "launcher/ha/odometer.py",
        "return read(self.beside_log) < read(self.on_disk)",
        "return False",
        "launcher/test_trusting_disks.py::test_a_log_does_not_vote_if_it_is_put_back_or_from_before_a_take_over",
    ),
    "older-task-dates-a-deletion": skipping(
        DOOMING,
        "queued_at and any(one.read_at and one.read_at < queued_at for one in intent.witnesses)",
        "transfers/test_dated_deletions.py::test_no_copy_goes_on_a_reading_from_before_it_was_spare",
    ),
    "uncounted-name-confirms": skipping(
        "launcher/ha/naming.py",
        "setting != NOBODY",
        "launcher/test_confirming.py::test_a_new_name_confirms_nothing_until_two_counts_have_passed_it",
    ),
    "doubtful-commit-is-done-twice": Mutation(
        "catalogue/db/last_commits.py",
        "== commit.number",
        "< 0",
        "catalogue/test_standby_away.py::test_a_callers_write_whose_commit_was_in_doubt_is_answered_once_a_standby_has_it",
    ),
    "late-commit-takes-effect": Mutation(
        "catalogue/db/last_commits.py",
        "WHEN NOT c.closed",
        "WHEN true",
        "catalogue/test_standby_away.py::"
        "test_a_callers_write_whose_commit_never_arrived_is_done_again_and_a_late_commit_fails",
    ),
    "standby-answers-without-a-witness": Mutation(
        "decisions/nodes/marks.py",
        " and self.mark == holder.mark",
        "",
        "unit/test_marks_model.py::test_no_answer_is_stale_and_nothing_that_was_shown_is_lost",
    ),
    "mark-outlasts-its-standby": Mutation(
        "launcher/ha/naming.py",
        "self._marking.remove(unless_own=setting == NOBODY)",
        "pass",
        "launcher/test_callers.py::test_a_standby_that_was_replaced_unawares_answers_no_look_up",
    ),
    "standby-answers-before-its-replay": skipping(
        "catalogue/db/standbys.py",
        "row := await connection.fetchrow(_REPLAYED)",
        "launcher/test_callers.py::test_look_ups_go_on_without_the_primary_and_show_the_last_write",
    ),
    "standby-answers-for-a-paused-primary": skipping(
        "catalogue/db/standbys.py",
        "not await node.has_stopped_leading()",
        "launcher/test_callers.py::test_no_standby_answers_for_a_primary_that_is_only_paused",
    ),
    "node-with-a-hole-serves": Mutation(
        "launcher/ha/holes.py",
        "elif primary.name not in alike:",
        "elif False:",
        "launcher/test_holes.py::"
        "test_an_upgrade_stays_closed_if_the_node_that_leads_has_a_hole_and_goes_on_from_a_sound_one",
    ),
    "old-folder-votes-with-empty-disk": Mutation(
        "launcher/ha/odometer.py",
        " and (os.path.exists(self.on_disk) or not self.beside_log.exists())",
        "",
        "launcher/test_trusting_disks.py::test_a_log_does_not_vote_if_it_is_put_back_or_from_before_a_take_over",
    ),
    "old-etcd-log-is-moved": Mutation(
        "launcher/ha/etcd_log.py",
        "if not _former_is_latest(node):",
        "if False:",
        "unit/test_etcd_member.py::test_a_log_of_an_earlier_release_is_moved_only_if_it_is_the_latest",
    ),
    "etcd-log-is-moved-again": Mutation(
        "launcher/ha/etcd_log.py",
        " or node.odometer.beside_log.exists()",
        "",
        "unit/test_etcd_member.py::test_no_snapshot_of_the_nodes_disk_takes_a_vote_back",
    ),
    "uncounted-etcd-disk-votes": Mutation(
        "launcher/ha/odometer.py",
        "tether.command(*member)",
        "member",
        "unit/test_etcd_member.py::test_a_member_ends_with_its_odometer",
    ),
    "restore-unmarked-dump": Mutation(
        "launcher/restoring/backup.py",
        "if live:",
        "if False:",
        "launcher/test_restoring_further.py::test_a_newer_dump_with_no_new_name_or_account_is_not_taken_for_seen",
    ),
    "restore-how-far-seen": Mutation(
        "launcher/restoring/restore_source.py",
        "await source.has_seen(series, ends[series])",
        "await source.has_seen(series, [])",
        "launcher/test_restoring_further.py::test_an_older_copy_that_was_restored_first_hides_nothing",
    ),
    "recover-goes-by-name": Mutation(
        "catalogue/restoring/successors.py",
        "beside if was in found else was",
        "was",
        "cells/test_mending.py::test_the_files_of_a_lost_dataset_do_not_go_into_its_twin",
    ),
    "erased-twin-claims-first": Mutation(
        "catalogue/restoring/made_twice.sql",
        "WHEN state = 'erased' THEN",
        "WHEN false THEN",
        "cells/test_mending.py::test_a_live_dataset_wins_its_name_over_an_erased_one",
    ),
    "claims-end-with-a-restore": Mutation(
        "catalogue/names/claims.py",
        " and claimed.era == era_of(tx.grid)",
        "",
        "cells/test_mending.py::test_a_claim_that_the_directory_has_lost_makes_no_second_name",
    ),
    "torn-crossing-is-mended": Mutation(
        "catalogue/restoring/mending.py",
        "counts[branch.verdict] < branch.among",
        "False",
        "cells/test_mending.py::test_a_crossing_that_one_cell_had_committed_when_its_leader_was_lost_is_in_all",
    ),
    "recover-once": Mutation(
        "catalogue/restoring/refilling.py",
        "set(files) - await detached(tx, dataset, files)",
        "files",
        "launcher/test_restoring_again.py::test_recover_takes_back_nothing_that_owners_have_done_since",
    ),
    "backup-heir-read-back": Mutation(
        "launcher/archive/archiver.py",
        "await checking.read_back(series, heir, heir.base.end)",
        "pass",
        "launcher/test_backup_faults.py::test_no_base_is_removed_in_favour_of_a_damaged_one",
    ),
    "backup-lives": Mutation(
        "launcher/archive/source.py",
        "lives.get(cut.life, 0)",
        "counted",
        "launcher/test_continuous_backup.py::test_a_disk_that_was_put_back_does_not_spoil_the_backup",
    ),
    "restore-tablespace": Mutation(
        "launcher/archive/fetching.py",
        "if found := _NEW_TABLESPACE.search(scan.stdout):",
        "if found := None:",
        "launcher/test_backup_faults.py::test_a_restore_never_enters_a_tablespace_and_a_base_with_one_restores",
    ),
    "restore-long-history": Mutation(
        DATABASE,
        "self._reaching(math.inf)",
        "self._reaching(LONG_DEADLINE)",
        f"{OF_RESTORE}renumbering_a_long_history_has_no_time_limit",
    ),
    "dark-then-lost": Mutation(
        "catalogue/audit/dark.py",
        "await tx.rows(SQL.names_and_sizes, lost)",
        "[]",
        "audit/test_dark_then_lost.py::test_a_dark_file_is_looked_at_again_when_its_original_is_lost",
    ),
    "upload-confirmed-under-lock": Mutation(
        "catalogue/lifecycle/uploads.py",
        "room.charged, with_held=True)\n    return [outcomes",
        "())\n    return [outcomes",
        "catalogue/test_payers.py::test_an_upload_is_refused_if_its_room_went_between_its_plan_and_its_commit",
    ),
    "allowance-at-commit": skipping(
        ALLOWANCES,
        "EXISTS (SELECT FROM lacking_allowances(grown, claims, sharing, parts))",
        f"{OF_QUOTA}one_cell_can_use_the_whole_limit_and_no_more",
    ),
    "allowance-lapses-with-limit": Mutation(
        LACKING, " AND a.whole <= c.whole", "", f"{OF_QUOTA}a_lowered_limit_makes_allowances_lapse"
    ),
    "allowance-lapses-with-stores": Mutation(
        LACKING,
        "AND coalesce(a.stores @> c.stores, a.stores IS NULL)",
        "",
        f"{OF_QUOTA}a_store_that_comes_under_a_limit_makes_allowances_lapse",
    ),
    "unasked-bytes-need-allowance": Mutation(
        "model/funds.py",
        "{*gained, *self.limits}",
        "self.limits",
        f"{OF_QUOTA}bytes_that_fall_to_an_account_unasked_count_in_the_other_cells_at_once",
    ),
    "room-of-all-cells": Mutation(
        "catalogue/copies/space.py",
        "tx.spending.claims[fund] = claim",
        "pass",
        "cells/test_room.py::test_room_that_another_cell_takes_meanwhile_is_not_taken_twice",
    ),
    "serials-stop-at-the-highest": Mutation(
        "catalogue/db/across.py",
        "FROM this_cell) LIMIT 1",
        "FROM this_cell)",
        "cells/test_across.py::test_crossings_at_once_level_serials_without_passing_the_highest",
    ),
    "share-still-in-use": Mutation(
        "catalogue/queues/shares.py",
        ", told.get(key, 0))",
        ")",
        "cells/test_shares.py::test_a_share_goes_to_another_only_once_it_is_given_up",
    ),
    "slots-of-all-cells": skipping(
        "decisions/scheduling/links.py",
        "self._grid.cells",
        "cells/test_shares.py::test_movers_of_three_cells_keep_to_fewer_slots_than_that",
    ),
    "limits-at-commit": Mutation(
        "catalogue/policy/quotas.py",
        "tx.charges += relied_on.values()",
        "pass",
        "catalogue/test_races.py::test_a_charge_is_judged_by_the_limits_as_they_are_when_it_commits",
    ),
    "account-held-until-commit": Mutation(
        "catalogue/migrations/0600_cells.sql",
        "pg_advisory_xact_lock(",
        "pg_advisory_xact_lock_shared(",
        "catalogue/test_races.py::test_a_charge_waits_for_one_that_has_passed_its_last_check_and_has_yet_to_commit",
    ),
    "no-room-for-sharers": Mutation(
        "catalogue/migrations/0600_cells.sql",
        "THEN most / 8",
        "THEN 0",
        "catalogue/test_races.py::test_charges_that_share_a_lock_leave_room_for_those_that_they_cannot_see",
    ),
    "undo-without-quota": Mutation(
        "catalogue/policy/twins.py",
        "anyhow=returning",
        "anyhow=False",
        "catalogue/test_endings_and_stores.py::test_an_erasure_that_lapses_gives_back_a_rule_that_no_longer_fits",
    ),
    "number-falls-straight-to-fewest": Mutation(
        "decisions/placing/planner.py",
        "range(wish, least, -1)",
        "range(wish, least, -99)",
        "catalogue/test_number_of_tapes.py::test_a_move_that_is_short_of_one_tape_keeps_the_other",
    ),
    "added-tape-takes-another": Mutation(
        "decisions/placing/media.py",
        "max(by_words, by_stores)",
        "0",
        "catalogue/test_number_of_tapes.py::test_a_change_keeps_each_copy_whose_clause_stays",
    ),
    "tape-for-stuck-rule": skipping(
        "decisions/deletion/dooming.py",
        "would_meet(file, replica, clauses, grid)",
        "catalogue/test_endings_and_stores.py::test_a_stuck_rule_spares_the_tape_copies_that_would_meet_it",
    ),
    "new-file-patience": skipping(
        "verification/looks.py",
        "hidden or not trust_in(store).knows_absence",
        "catalogue/test_endings_and_stores.py::test_an_unverified_upload_outlasts_a_data_server_that_is_away",
    ),
    "no-marker-no-trust": Mutation(
        "storage/webdav/driver.py",
        "if not store.awaits_marker:",
        "if True:",
        "audit/test_overlap.py::test_one_copy_does_not_count_as_two_where_neither_name_has_a_marker",
    ),
    "overlapping-stores-are-one-place": skipping(
        "decisions/placing/placement.py",
        "any(map(store.may_overlap, self._chosen if store.entangled else showing))",
        "audit/test_overlap.py::test_a_store_within_another_does_not_share_a_rules_copies_with_it",
    ),
    "listed-reading-is-summed": Mutation(
        "storage/webdav/lists.py",
        "(len(body), zlib.adler32(body)) != one.facts",
        "False",
        "drivers/test_lists.py::test_each_unusual_file_is_judged_alone_and_spoils_no_other",
    ),
    "listed-copy-is-compared": Mutation(
        "storage/webdav/lists.py",
        "reply.header) == one.facts",
        "reply.header) is not None",
        "drivers/test_lists.py::test_each_unusual_file_is_judged_alone_and_spoils_no_other",
    ),
    "listed-deletion-is-cleared": Mutation(
        "storage/webdav/lists.py",
        "store = await self._driver.cleared(store, expires)",
        "pass",
        "drivers/test_lists.py::test_nothing_passes_or_goes_at_a_store_without_its_marker",
    ),
    "listed-deletion-is-late": skipping(
        "storage/webdav/lists.py",
        "clock.seconds() >= self._not_after",
        "drivers/test_lists.py::test_a_list_keeps_the_stores_limit_and_sends_no_deletion_late_or_unwanted",
    ),
    "list-stays-at-its-door": Mutation(
        "storage/webdav/lists.py",
        "may_connect=not self._pinned",
        "may_connect=True",
        "drivers/test_lists.py::test_nor_is_another_opened_when_that_has_closed",
    ),
    "marker-before-deletion": Mutation(
        "storage/webdav/driver.py",
        "await self.mounts.require_lately(store := await self._marked(store))",
        "pass",
        "audit/test_renewed_markers.py::test_the_backups_cluster_can_no_longer_delete",
    ),
    "notice-before-deletion": Mutation(
        "storage/webdav/driver.py",
        "await self._may_delete(store, expires)",
        "pass",
        "audit/test_renewed_markers.py::test_nor_at_a_store_that_the_backup_lacks",
    ),
    "notice-needs-a-discerning-store": Mutation(
        "runner/successors.py",
        'if await find(f"{marker}-never-made"):',
        "if False:",
        "audit/test_renewed_markers.py::test_nor_one_that_finds_every_name",
    ),
    "slow-claim-is-awaited": Mutation(
        "runner/successors.py",
        "PATIENCE = 10.0",
        "PATIENCE = 2.0",
        "audit/test_renewed_markers.py::test_nor_while_the_claimed_store_is_slow_and_counts_as_down",
    ),
    "dry-run-fits-its-allowance": Mutation(
        "catalogue/policy/rules.py",
        "await quotas.confirm_tried(tx, ((request.account, plan) for request, _, plan in judge.accepted))",
        "pass",
        "cells/test_rule_routes.py::test_a_dry_run_needs_a_silent_cell_only_beyond_its_own_allowance",
    ),
    "batch-asks-for-the-version": Mutation(
        "api/access/authentication.py",
        " and (await access.version(tx), self._issuer.terms()) == self._version:",
        ":",
        "api/test_batched_revocations.py::test_one_revoked_token_among_several_stops_the_commit",
    ),
    "batch-trusts-only-remembered-tokens": Mutation(
        "api/access/authentication.py",
        "self.remembered(request, now) is began",
        "True",
        "api/test_batched_revocations.py::test_one_revoked_token_among_several_stops_the_commit",
    ),
    "replaced-host-stays-out": Mutation(
        "launcher/ha/interim.py",
        "{one.hosts for one in ours} - {self._hosts}",
        "set()",
        "launcher/test_take_over.py::test_replacements_may_have_new_hosts_and_the_machines_that_they_replace_stay_out",
    ),
    "heir-commits-alone": Mutation(
        "launcher/ha/interim.py",
        'else "nobody"',
        'else ""',
        "launcher/test_take_over.py::test_at_no_step_of_a_take_over_is_a_write_acknowledged_from_one_disk",
    ),
    "forged-era-sign": Mutation(
        "runner/era_signs.py",
        " and sign[0] in signs_of(self._context.db.grid, system, era)",
        "",
        "catalogue/test_era_signs.py::test_no_sign_of_another_catalogue_or_key_or_of_its_own_era_stops_it",
    ),
    "heirs-namesake-does-not-lead": Mutation(
        "launcher/ha/eras.py",
        " and not self.heard",
        "",
        "launcher/test_take_over.py::test_the_machine_that_took_over_can_be_replaced_and_another_take_over",
    ),
    "replacement-founds-etcd": Mutation(
        "launcher/ha/etcd.py",
        "not silent or await words.are_blank(node, silent)",
        "True",
        "launcher/test_trusting_disks.py::test_a_new_machine_votes_as_a_founder_only_on_the_word_of_both_others",
    ),
    "old-primary-catches-up": Mutation(
        "launcher/ha/disk_check.py",
        'if not (node.data / "standby.signal").exists():',
        "if False:",
        "launcher/test_trusting_disks.py::test_a_former_primarys_disk_rejoins_only_if_it_has_all_that_it_wrote",
    ),
    "wal-of-another-history": Mutation(
        "launcher/ha/catch_up.py",
        "not ours or ours != theirs",
        "False",
        "launcher/test_trusting_disks.py::test_a_standby_takes_the_others_wal_only_if_that_continues_its_own",
    ),
    "nobody-is-ahead": Mutation(
        "launcher/ha/words.py",
        "word.has_copy and is_ahead(word)",
        "False",
        "launcher/test_trusting_disks.py::test_a_node_takes_over_only_if_none_that_waits_is_ahead_of_it",
    ),
    "era-is-forgotten": Mutation(
        "catalogue/db/primary.py",
        "seen_eras.latest(system)",
        "0",
        "launcher/test_trusting_disks.py::test_a_machine_that_restarts_goes_back_to_no_earlier_era_or_interim",
    ),
    "no-earlier-era": Mutation(
        "catalogue/db/primary.py",
        "if timeline and era == self._era:",
        "if timeline:",
        "launcher/test_take_over.py::test_no_process_goes_back_to_an_earlier_era",
    ),
    "trial-claims-nothing": Mutation(
        "verification/markers.py",
        "if not grid[DELETION_PAUSED] or",
        "if True or",
        "audit/test_renewed_markers.py::test_a_restore_claims_nothing_until_it_may_delete",
    ),
    "no-deletion-beside-former-marker": Mutation(
        "decisions/deletion/sparing.py",
        "if grid.stores[doomed.store].former_markers:",
        "if False:",
        "audit/test_renewed_markers.py::test_no_copy_goes_where_the_backups_cluster_may_take_it_for_a_witness",
    ),
    "no-witness-beside-former-marker": Mutation(
        "model/stores.py",
        " and not self.contested",
        "",
        "audit/test_renewed_markers.py::test_a_store_bears_no_witness_until_its_former_marker_has_been_gone_for_long",
    ),
    "marker-before-check": Mutation(
        "storage/webdav/mounts.py",
        "if not store.marker:",
        "if True:",
        "audit/test_looks.py::test_a_bare_mount_point_confirms_no_upload",
    ),
    "foreign-path-stays": Mutation(
        "decisions/stores/store_kinds.py",
        "if store.exclusive or is_named_for(",
        "if True or is_named_for(",
        "audit/test_exclusive_stores.py::test_a_hostile_site_loses_no_bytes_and_every_listed_replica_can_be_read",
    ),
    "form-alone-is-no-proof": Mutation(
        "decisions/stores/store_kinds.py",
        "(approved and is_own_path(path))",
        "is_own_path(path)",
        "audit/test_exclusive_stores.py::test_a_sites_path_that_has_the_form_of_kestrels_stays",
    ),
    "unfinished-deletion-keeps-its-path-spent": Mutation(
        "catalogue/copies/files.py",
        "if one.state is not ReplicaState.DELETING and (before",
        "if (before",
        "audit/test_exclusive_stores.py::test_a_path_for_which_a_delete_may_have_been_sent_stays_spent",
    ),
    "link-needs-the-mark": Mutation(
        "decisions/stores/store_kinds.py",
        "other.exclusive and not may_share_a_site",
        "not may_share_a_site",
        "audit/test_exclusive_stores.py::test_a_hostile_site_loses_no_bytes_and_every_listed_replica_can_be_read",
    ),
    "link-needs-two-sites": Mutation(
        "decisions/stores/store_kinds.py",
        "not may_share_a_site(target, other)",
        "target.site != other.site",
        "audit/test_exclusive_stores.py::test_a_link_is_sought_at_an_exclusive_store_that_may_be_at_the_same_site",
    ),
    "only-running-stand-ins-are-marked": Mutation(
        "catalogue/grid/stores.py",
        "one.exclusive is None and one.url in by_url",
        "one.exclusive is None",
        "audit/test_exclusive_stores.py::test_a_stand_in_that_was_pointed_at_real_storage_is_not_marked_at_the_next_start",
    ),
    "new-store-in-doubt": Mutation(
        "model/stores.py",
        " or other.id in self.unsearched or self.id in other.unsearched",
        "",
        "audit/test_overlap.py::test_two_stores_are_not_two_places_before_the_search_has_ended",
    ),
    "hindered-search": Mutation(
        "verification/nesting.py",
        "or walk.unread or walk.failed or",
        "or walk.unread or",
        "audit/test_overlap.py::test_a_search_that_was_hindered_tells_nothing_apart",
    ),
    "denied-folder": Mutation(
        "verification/nesting.py",
        "elif thorough and not",
        "elif False and not",
        "audit/test_overlap.py::test_a_new_store_beneath_a_folder_that_is_denied_is_no_second_place",
    ),
    "unsaved-find": Mutation(
        "verification/nesting.py",
        " and inner.marker not in walk.found",
        "",
        "audit/test_overlap.py::test_a_search_that_was_hindered_tells_nothing_apart",
    ),
    "twin-is-read": Mutation(
        "catalogue/grid/stores.sql",
        "SET can_write = false,",
        "SET can_read = false, can_write = false,",
        "audit/test_overlap.py::test_a_second_name_is_read_and_can_be_drained",
    ),
    "no-url-at-plain-store": Mutation(
        "api/reads/sources.py",
        "store.redirects_plain or ",
        "",
        "transfers/test_plain_http.py::test_no_url_is_signed_at_a_store_that_was_seen_to_redirect_so",
    ),
    "site-in-any-case": Mutation(
        "model/stores.py",
        ".casefold()",
        "",
        "catalogue/test_site_spellings.py::test_two_spellings_are_one_place",
    ),
    "respelt-site-is-swept": Mutation(
        "catalogue/policy/drift.py",
        "clause.distinct_sites and self._has_two_spellings(clause)",
        "False",
        "catalogue/test_site_spellings.py::test_the_upgrade_places_a_rule_again_that_has_taken_both",
    ),
    "dark-twin": Mutation(
        "verification/last_look.py",
        "if (here and doomed.unapproved) or not await known_apart(self._context.driver, *pair):",
        "if False:",
        "audit/test_dark_evidence.py::test_a_replica_that_shows_through_a_linked_folder_stays",
    ),
    "leftover-twin": Mutation(
        "verification/last_look.py",
        "or not await known_apart",
        "or False and not await known_apart",
        "audit/test_dark_evidence.py::test_the_reaper_deletes_no_leftover_that_may_be_its_own_witness",
    ),
    "one-list-twice": Mutation(
        "catalogue/audit/dark.sql",
        "too_many OR one_list",
        "too_many",
        "audit/test_dark_evidence.py::test_one_list_under_a_later_time_deletes_nothing_unasked",
    ),
    "reading-of-a-day": Mutation(
        "decisions/deletion/sparing.py",
        "witness.read_at >= queued_at and age <= LATELY",
        "True",
        "audit/test_lone_witness.py::test_a_good_copy_does_not_go_on_a_reading_of_an_hour_ago",
    ),
    "reading-of-minutes": Mutation(
        "decisions/deletion/sparing.py",
        " and age <= LATELY",
        "",
        "audit/test_lone_witness.py::test_a_reading_since_the_deletion_was_queued_counts_for_three_minutes",
    ),
    "reader-is-tried": Mutation(
        "model/stores.py",
        'if self.reader_tests.get(url) == ""',
        "",
        "transfers/test_readers.py::test_a_reader_is_used_only_while_it_passes_its_trial",
    ),
    "sum-at-the-last-look": Mutation(
        "verification/last_look.py",
        " and await self._has_its_sum(store, doomed)",
        "",
        "audit/test_last_look.py::test_the_reaper_leaves_what_has_taken_an_adopted_files_place",
    ),
    "look-begins-after-the-question": Mutation(
        "verification/overlaps.py",
        "    if (key := (driver, ways)) not in _next_looks:",
        "    if (key := (driver, ways)) in _looks:\n        return await _looks[key]\n    if key not in _next_looks:",
        "audit/test_imported_deletions.py::test_nobody_is_answered_by_a_look_that_began_before_they_asked",
    ),
    "readers-nonce": Mutation(
        "runner/readers.py",
        "found.nonce != order.nonce",
        "False",
        "transfers/test_readers.py::test_an_answer_to_another_order_proves_nothing",
    ),
    "readers-callers": Mutation(
        "daemons/reader.py",
        "ssl.CERT_REQUIRED",
        "ssl.CERT_NONE",
        "transfers/test_readers.py::test_a_reader_obeys_only_its_cluster_and_reads_only_its_stores",
    ),
    "readers-marker": Mutation(
        "daemons/reader.py",
        "reply.status != 207",
        "False",
        "transfers/test_readers.py::test_a_sites_file_on_a_bare_mount_point_is_no_witness",
    ),
    "access-after-turn": Mutation(
        "api/gate/loans.py",
        "await call.confirm_access()",
        "pass",
        "api/test_taking_access_away.py::test_a_read_whose_turn_comes_after_the_right_was_taken_is_not_answered",
    ),
    "rules-ignore-held": Mutation(
        "decisions/placing/planner.py",
        "if not snapshot.weighs_held or made.budget.bears_held(charged):",
        "if True:",
        "catalogue/test_what_is_paid.py::test_held_bytes_make_room_once_for_the_rules_that_take_them_over",
    ),
    "held-unchecked-at-commit": Mutation(
        "catalogue/policy/quotas.py",
        '"with_held": with_held or beside_held,',
        '"with_held": with_held,',
        "catalogue/test_what_is_paid.py::test_a_rule_is_planned_again_if_an_upload_takes_its_room_first",
    ),
    "newcomers-ignore-held": Mutation(
        "decisions/files/locking.py",
        "self._purse.weigh(rule.account, files)",
        "pass",
        "catalogue/test_what_is_paid.py::test_a_move_and_a_file_that_joins_must_fit_beside_what_is_held_there",
    ),
    "handover-moves-copies": Mutation(
        "decisions/placing/placement.py",
        "if self.stays and self.keeps(unit):",
        "if False:",
        "catalogue/test_what_is_paid.py::test_a_retirement_moves_no_copy",
    ),
    "site-link-taken-for-ours": Mutation(
        "catalogue/copies/twins.py",
        "    if not own or not other or own == other:\n        return True",
        "    if not own or not other or own == other:\n        return False",
        "audit/test_sites_files.py::test_a_spare_copy_stays_if_another_files_replica_may_be_a_link_to_it",
    ),
    "moves-to-closed-store": Mutation(
        "decisions/placing/placement.py",
        "return id_ not in unit.current\n",
        "return False\n",
        "transfers/test_leaving_stores.py::test_a_rule_leaves_a_full_store_only_for_one_that_can_be_written_now",
    ),
    "downtime-counts-as-sickness": Mutation(
        "decisions/placing/leaving.py",
        "store.last_reopened(now) or failing_since",
        "failing_since",
        "unit/test_leaving.py::test_a_sick_stores_time_runs_from_the_end_of_its_last_downtime",
    ),
    "stop-deleted-too-soon": Mutation(
        "decisions/deletion/sparing.py",
        "(not as_good or any(cut_off))",
        "not as_good",
        "unit/test_detours.py::test_the_copy_at_a_stop_stays_until_it_has_been_passed_on",
    ),
    "drain-merges-at-heir": Mutation(
        "decisions/placing/company.py",
        "barred = separate if left & self._grid.closed else separate & inherited",
        "barred = set()",
        "catalogue/test_later_data_stays_apart.py"
        "::test_a_moved_rule_with_no_files_is_not_drained_onto_a_newer_rules_store",
    ),
    "first-limit": Mutation(
        "catalogue/policy/quotas.py",
        "await planning.keep_grid(tx)",
        "pass",
        "catalogue/test_payers.py::test_locks_that_were_planned_under_no_limit_do_not_pass_a_change_of_it",
    ),
    "handed-over-match-stands": Mutation(
        "catalogue/policy/matching.py",
        "by_owner=did not in inherited",
        "by_owner=True",
        "catalogue/test_nothing_missed.py::test_a_waiting_match_stands_if_its_collection_was_handed_over_since",
    ),
    "report-taken-once": Mutation(
        "catalogue/grid/space_reports.py",
        "free.stamp != store.report_stamp",
        "True",
        "transfers/test_space_reports.py::test_a_report_that_is_dated_ahead_is_taken_once_and_shown",
    ),
    "write-once-proof": Mutation(
        "storage/webdav/uploading.py",
        "await prove_write_once(self._driver, store, path)",
        "pass",
        "drivers/test_dialects.py::test_an_eos_where_writers_can_overwrite_fails_and_is_readied_for_no_upload",
    ),
    "late-copy": skipping(
        "storage/webdav/third_party.py",
        "clock.seconds() > self.not_after",
        "transfers/test_loose_paths.py::test_a_mover_sends_no_copy_whose_token_would_outlast_the_record_of_its_path",
    ),
    "late-relay": skipping(
        "storage/webdav/driver.py",
        "clock.seconds() > not_after",
        "transfers/test_loose_paths.py::test_no_copy_of_an_upload_is_sent_whose_token_would_outlast_the_record_of_its_path",
    ),
    "token-without-tls": Mutation(
        "net/client.py",
        'if name != "Authorization"',
        "if name",
        "drivers/test_dialects.py::test_a_redirect_without_tls_is_followed_without_the_token_and_only_for_such_kinds",
    ),
    "file-on-unmarked-server": skipping(
        "storage/webdav/server_markers.py",
        "incarnation_of(path)",
        "drivers/test_new_data_server.py::test_only_the_sites_own_files_pass_at_a_server_that_was_never_marked",
    ),
    "missing-beside-bare-server": Mutation(
        "verification/looks.py",
        "self._context.db.grid.stores[replica.store].lost_markers",
        "set()",
        "audit/test_write_offs.py::test_a_drain_never_forgets_the_remains_at_a_store_that_cannot_tell",
    ),
    "write-to-unmarked-server": Mutation(
        "storage/webdav/driver.py",
        "await self.server_markers.require(store, root)",
        "pass",
        "drivers/test_new_data_server.py::test_no_write_goes_to_a_server_that_lost_its_marker_after_it_was_chosen",
    ),
    "import-without-record": Mutation(
        "client/importing/accounts.py",
        "self._job.taken.presume(thing, in_words)",
        "pass",
        "audit/test_import_again.py::test_nothing_is_undone_for_an_account_that_the_first_repeat_could_not_read",
    ),
    "import-other-stores": skipping(
        "client/importing/expressions.py",
        "others := [name for name in self.compare(theirs, ours).only_kestrel if name in self._in_rucio]",
        "audit/test_import_whole.py::test_nothing_is_imported_whose_expression_would_choose_another_store",
    ),
    "marks-in-doubt": Mutation(
        "catalogue/migrations/2700_marks_in_doubt.sql",
        "NOT EXISTS (SELECT FROM cells) AND ",
        "",
        "cells/test_uploads_rule.py::test_an_upgrade_frees_every_rule_in_every_part_for_good",
    ),
    "delete-after-in-doubt": Mutation(
        "catalogue/migrations/2700_marks_in_doubt.sql",
        "THEN 0 ELSE giver",
        "THEN giver ELSE giver",
        "cells/test_uploads_rule.py::test_no_delete_after_erases_what_a_rule_in_doubt_keeps",
    ),
    "import-takes-earlier-end": Mutation(
        "client/importing/dates.py",
        "max(one, other,",
        "min(one, other,",
        "audit/test_import_whole.py::test_of_two_ends_that_were_both_changed_the_later_holds_and_is_listed",
    ),
    "refused-recall-is-untried": Mutation(
        "storage/trial.py",
        "in gone if path in self._staging]",
        "in gone]",
        "drivers/test_tape_selftest.py::test_a_tape_that_refuses_to_recall_still_fails",
    ),
    "stalled-recall-keeps-its-room": Mutation(
        "catalogue/lifecycle/recall_lines.py",
        "row.stalled and files >= row.files",
        "False",
        "transfers/test_lines_hold_nothing_up.py::test_one_that_does_not_fit_is_passed_over_behind_one_that_has_stalled",
    ),
    "silent-cells-recall-loses-its-room": skipping(
        "catalogue/lifecycle/recall_lines.py",
        "not each.keys() >= set(row.cells)",
        "cells/test_room.py::test_a_silent_cell_keeps_room_only_for_recalls_of_its_own_files",
    ),
    "slow-mount-fails": Mutation(
        "storage/trial.py",
        "self._staging.add(path)",
        "pass",
        "drivers/test_tape_selftest.py::test_a_slow_mount_leaves_steps_untried_and_fails_none",
    ),
    "failing-source-keeps-its-link": Mutation(
        "daemons/mover/link_breakers.py",
        "if source in blamed:",
        "if False:",
        "transfers/test_links.py::test_files_go_round_although_a_source_that_serves_nothing_has_a_link",
    ),
    "strangers-wait-is-the-owners": Mutation(
        "decisions/quota/payers.py",
        "return stranger_waiting(file) or (",
        "return (",
        "catalogue/test_waiting_copies.py::test_a_copy_that_a_stranger_made_and_keeps_takes_his_quota_and_none_of_the_owners",
    ),
    "any-account-registers-by-name": Mutation(
        "api/routes/copies/rucio_uploads.py",
        "if plain and await may_register(call, store):",
        "if plain:",
        "rucio/test_workflow_systems.py::test_a_name_is_its_path_only_for_an_account_that_may_register_there",
    ),
    "scratch-takes-other-stores-copies": Mutation(
        "model/scratch_marks.py",
        "if at and None not in at else None",
        "if any(at) else None",
        "catalogue/test_scratch.py::test_a_file_that_an_unmarked_store_has_too_is_left_alone",
    ),
    "scratch-order-final-without-its-mark": Mutation(
        "catalogue/erasure/erasing.py",
        "clear & by_marks",
        "()",
        "catalogue/test_scratch.py::test_a_mark_that_is_removed_saves_its_files_before_any_sweep",
    ),
    "owed-rule-keeps-nothing": Mutation(
        "catalogue/erasure/subjects.py",
        "covers[did].append(awaited)",
        "pass",
        "catalogue/test_what_keeps_and_takes.py::test_a_rule_that_a_subscription_owes_keeps_the_data_as_if_it_were_made",
    ),
    "undo-drops-rule-that-ran-out": Mutation(
        "catalogue/erasure/ended_rules.py",
        "one.expires_at = one.order = None",
        "pass",
        "catalogue/test_what_keeps_and_takes.py::test_a_delete_after_that_is_taken_back_leaves_its_rule_with_its_copies_and_no_end",
    ),
    "mark-takes-what-was-not-sent": Mutation(
        "catalogue/erasure/marked.py",
        "places if id_ in sent else ()",
        "places",
        "catalogue/test_scratch.py::test_a_stores_mark_erases_only_what_the_owner_sent_there",
    ),
    "shorter-mark-takes-what-was-sent-to-a-longer": Mutation(
        "catalogue/copies/scratch_origins.py",
        "elif hastened:",
        "elif False:",
        "catalogue/test_scratch.py::test_only_its_owner_can_move_a_file_to_a_mark_with_a_shorter_time",
    ),
    "mark-takes-what-came-before-it": Mutation(
        "catalogue/copies/scratch_origins.py",
        "shown = await _by_owners_rules(tx, unknown)",
        "shown = {one.id for one in unknown}",
        "catalogue/test_scratch.py::test_a_file_with_no_record_goes_only_if_it_is_shown_to_have_been_sent",
    ),
    "short-rule-renews-no-scratch-time": Mutation(
        "catalogue/copies/scratch_origins.py",
        "bool(before.locks) != bool(file.locks)",
        "False",
        "catalogue/test_scratch.py::test_a_rule_that_comes_and_goes_between_two_sweeps_starts_the_time_anew",
    ),
    "scratch-orders-outlive-their-mark": Mutation(
        "catalogue/erasure/scratch.py",
        "orders.keys() - due",
        "set[int]()",
        "catalogue/test_scratch.py::test_whatever_saves_it_gives_it_the_whole_time_again",
    ),
    "waiting-copies-are-free": Mutation(
        "decisions/quota/payers.py",
        "kept_waiting(file) - fresh",
        "set[int]()",
        "catalogue/test_waiting_copies.py::test_a_rule_that_never_gets_its_copy_passes_no_limit_at_its_sources",
    ),
    "token-outgrows-its-header": skipping(
        "decisions/stores/read_scopes.py",
        "self.paths and length > ROOM",
        "unit/test_read_scopes.py::test_files_that_do_not_fit_are_refused_and_no_folder_is_opened",
    ),
    "mixed-bytes-blame-the-last-store": Mutation(
        "client/reading.py",
        "if len(piece.senders) > 1:",
        "if False:",
        "cli/test_resuming.py::test_only_a_store_that_sent_all_the_wrong_bytes_is_reported",
    ),
    "certificates-are-never-revoked": Mutation(
        "api/access/certificates.py",
        " | ssl.VERIFY_CRL_CHECK_CHAIN",
        "",
        "rucio/test_certificates.py::test_a_chain_that_does_not_hold_gets_no_connection",
    ),
    "signing-policies-are-ignored": skipping(
        "api/access/authorities.py",
        "authority not in may and (may or authority in self._patterns)",
        "unit/test_subjects.py::test_an_authority_vouches_only_for_what_the_policies_give_it",
    ),
    "second-authority-vouches-for-a-namesake": skipping(
        "catalogue/people/certificates.py",
        "(first := await tx.value(SQL.authority, identity)) != authority",
        "rucio/test_certificates.py::test_a_second_authority_needs_a_signing_policy_for_a_known_subject",
    ),
    "any-proxy-inherits": Mutation(
        "api/access/certificates.py",
        "if not _INHERITING.fullmatch(proxy.hex()):",
        "if False:",
        "rucio/test_certificates.py::test_each_other_refusal_says_why",
    ),
    "uncounted-copies-are-refunded": Mutation(
        "decisions/quota/payers.py",
        "file.locks and file.counted",
        "file.locks",
        "catalogue/test_waiting_copies.py::test_what_05_kept_for_free_is_charged_once_by_a_change_or_by_the_walk",
    ),
    "waiting-copies-are-erased": Mutation(
        "catalogue/erasure/held.py",
        "if id_ in waiting else",
        "if False else",
        "catalogue/test_waiting_copies.py::test_such_copies_are_listed_as_held_and_never_erased_as_that",
    ),
    "import-anothers-lifetime": Mutation(
        "client/importing/descriptions.py",
        "_follow_lifetimes(job, own, ours)",
        "_follow_lifetimes(job, theirs, ours)",
        "audit/test_import_whole.py::test_no_lifetime_is_given_to_a_file_that_is_anothers_here",
    ),
    "cell-opens-without-daemons": skipping(
        "catalogue/cells/opening.py",
        '(first | {STEWARD}) - there - {"api"}',
        "launcher/test_cells.py::test_a_cell_is_closed_and_opened_but_the_last_stays_open",
    ),
    "start-reopens-cell": Mutation(
        "catalogue/cells/opening.py",
        "births IS NULL",
        "births IS NOT TRUE",
        "launcher/test_adding_cells.py::test_a_killed_command_is_repeated_for_the_same_cell_which_stays_as_it_is_left",
    ),
    "repeat-adds-another-cell": skipping(
        "launcher/across_cells/adding.py",
        "note.exists()",
        "launcher/test_adding_cells.py::test_a_killed_command_is_repeated_for_the_same_cell_which_stays_as_it_is_left",
    ),
    "cycle-through-two-cells": Mutation(
        "catalogue/lifecycle/spread_collections.py",
        "await following.send(tx)",
        "pass",
        OF_NAMES + "one_call_cannot_close_a_cycle_through_two_cells",
    ),
    "half-an-attachment": Mutation(
        "catalogue/lifecycle/spread_collections.py",
        "await there.lock(Gate.FOLLOWING, ids)",
        "pass",
        OF_READING + "no_reader_sees_half_of_an_attachment_while_its_cells_commit",
    ),
    "totals-of-half-a-commit": Mutation(
        "catalogue/names/regrouping.py",
        "await tx.lock(Gate.REGROUPING, ids, shared=True)",
        "pass",
        "cells/test_totals.py::test_no_figure_is_given_while_a_change_beneath_is_committed_in_some_cells_only",
    ),
    "change-overtakes-totals": Mutation(
        "catalogue/names/regrouping.py",
        "SAVEPOINT passing; {passing};",
        "SAVEPOINT passing;",
        "cells/test_totals.py::test_a_spread_containers_totals_have_all_of_a_change_or_none",
    ),
    "container-counted-again-by-halves": Mutation(
        "api/routes/names/contents.py",
        "parts.read_at_rest(",
        "parts.read_each(",
        "cells/test_totals.py::test_a_container_is_not_shown_with_half_of_a_change_that_begins_after_its_first_sum",
    ),
    "late-try-of-unknown-name": Mutation(
        "api/cells/name_cells.py",
        "call.refused_early |= leader not in cells",
        "pass",
        OF_NAMES + "a_late_try_is_shut_out_of_a_cell_that_its_name_did_not_have_yet",
    ),
    "leading-name-made-meanwhile": skipping(
        "api/cells/name_cells.py",
        "await claims.ask(tx, [leader], claiming=False)",
        OF_NAMES + "tries_meet_although_the_leading_name_was_made_during_the_first",
    ),
    "write-before-hearing-of-cells": skipping(
        "catalogue/names/claims.py",
        "not isinstance(located, Answer)",
        OF_NAMES + "a_process_that_has_not_heard_of_the_cells_finds_them_within_the_call",
    ),
    "pooled-read-of-newer-grid": Mutation(
        "api/batching/pooling.py",
        " and answer[0] <= call.context.db.cell(cell).grid.version",
        "",
        "unit/test_pooling.py::test_an_answer_that_may_name_a_store_which_we_do_not_know_is_read_again",
    ),
    "relayed-hang-up-unseen": skipping(
        "net/siblings.py",
        "not is_established(self._client)",
        "unit/test_siblings.py::test_a_hang_up_is_seen_although_the_reading_process_is_frozen",
    ),
    "stranger-finishes-in-list": Mutation(
        "api/routes/copies/uploads.py",
        "file.owner == call.caller.id and named[call]",
        "named[call]",
        "api/test_lists.py::test_only_a_writer_finishes_an_upload_and_only_that_of_the_file_that_it_names",
    ),
    "other-file-finished-in-list": Mutation(
        "api/routes/copies/uploads.py",
        "named[call].digest == _digest(file)",
        "True",
        "api/test_lists.py::test_only_a_writer_finishes_an_upload_and_only_that_of_the_file_that_it_names",
    ),
    "head-recognised-with-any-length": Mutation(
        "net/heads.py",
        "_GAP in key and ",
        "",
        "drivers/test_ticks.py::test_a_head_is_recognised_only_with_the_true_length_of_its_body",
    ),
    "repeat-with-an-answer-acts-again": Mutation(
        "catalogue/db/tries.py",
        "if done or (answer and this.whole):",
        "if done:",
        "api/test_repeated_calls.py::test_a_repeat_brings_back_nothing_of_an_operators_that_was_taken_back",
    ),
    "registering-again-saves-nothing": Mutation(
        "catalogue/lifecycle/uploads.py",
        "confirmed.append((upload, file.id))\n            elif",
        "pass\n            elif",
        "rucio/test_registering_alike.py::test_each_way_gives_the_keys_and_the_guid_and_calls_off_an_erasure",
    ),
    "registration-sets-removed-keys": Mutation(
        "catalogue/names/descriptions.py",
        "if (entry.id, key) not in removed",
        "if True",
        "rucio/test_registering_alike.py::test_a_registration_brings_back_no_key_that_was_removed",
    ),
    "packed-keys-removal-is-forgotten": Mutation(
        "catalogue/names/metadata.py",
        "if (entry.id, key) in packed",
        "if False",
        "catalogue/test_packed_metadata.py::test_a_registration_brings_back_no_key_that_was_packed_when_it_was_removed",
    ),
    "outdated-preview-acts": Mutation(
        "api/rules/previews.py",
        "if seen not in (None, now):",
        "if False:",
        "cli/test_asking_first.py::test_a_removal_is_refused_once_it_would_let_an_erasure_go_on",
    ),
    "claim-passes-beside-an-unread-path": Mutation(
        "decisions/uploads/claiming.py",
        "if unread and not any(",
        "if False and not any(",
        "rucio/test_own_bytes.py::test_an_edit_that_never_arrived_does_not_pass_on_another_jobs_write",
    ),
    "repeat-draws-new-ids": Mutation(
        "api/call.py",
        "if this_try else draw_id()",
        "if False else draw_id()",
        "api/test_repeated_calls.py::test_a_repeat_brings_back_nothing_of_an_owners_that_was_taken_back",
    ),
    "list-trusts-old-tokens": Mutation(
        "api/lists.py",
        "call.signed_in and authenticator.vouches_for(call.request, call.signed_in)",
        "True",
        "api/test_lists.py::test_a_token_that_is_revoked_while_the_api_is_paused_gets_no_answer",
    ),
    "list-misses-a-catching-up": Mutation(
        "api/access/authentication.py",
        "self._forgot_at < since and ",
        "",
        "api/test_listed_revocations.py::test_a_revoked_token_gets_no_answer_if_another_list_catches_up_first",
    ),
    "stale-relayed-call": Mutation(
        "net/siblings.py",
        "time.monotonic() - message.read_at >= STALE_AFTER",
        "False",
        "unit/test_siblings.py::test_a_request_that_was_read_long_ago_is_not_begun",
    ),
    "complete-in-one-part": Mutation(
        "catalogue/names/completeness.py",
        "count == sums.complete[0, spread] if",
        "count > 0 if",
        OF_READING + "a_store_that_has_one_part_whole_does_not_have_the_dataset_whole",
    ),
    "import-undoes-metadata": skipping(
        "catalogue/admin/imported.py",
        "ours != taken",
        "audit/test_import_whole.py::test_metadata_follows_rucio_unless_it_was_changed_here",
    ),
    "switch-moves-data": Mutation(
        "model/expressions.py",
        "return self._possible(expression)",
        "return self.at_present(expression)",
        "rucio/test_switches.py::test_a_rule_chooses_by_the_switches_and_stays_when_they_change",
    ),
    "switch-releases-source": Mutation(
        "decisions/deletion/sparing.py",
        "grid.possible_sources(",
        "grid.sources_for(",
        "unit/test_switch_flips.py::test_a_rules_only_source_is_kept_while_it_is_switched_out",
    ),
    "earlier-catalogue-not-asked-of-uploads": Mutation(
        "launcher/restoring/past.py",
        "self._earlier if ids else ()",
        "()",
        "launcher/test_restore_keeps.py::test_an_upload_that_nobody_was_ever_told_of_is_given_up_and_not_lost",
    ),
    "pronoun-erases": Mutation(
        "model/sentences/__init__.py",
        "span.erases and not copies",
        "span.erases",
        "unit/test_typed_sentences.py::test_a_plain_sentence_is_understood",
    ),
    "figures-count-twice": Mutation(
        "catalogue/db/outbox.py",
        "r.batch < excluded.batch",
        "true",
        "cells/test_accounting.py::test_figures_count_once_after_an_outage",
    ),
    "uncounted-cell-is-empty": Mutation(
        "catalogue/accounting/reports.py",
        "if not one.from_empty",
        "if False",
        "cells/test_accounting.py::test_days_before_the_last_upgraded_cell_counted_are_left_out",
    ),
    "import-offers-seen": Mutation(
        "api/routes/grid/importing.py",
        "offered=False",
        "offered=True",
        "audit/test_import_whole.py::test_a_subscription_gets_only_what_rucios_has_not_seen_and_that_once",
    ),
    "mending-repeats-the-same-order": Mutation(
        "catalogue/parts/mending.sql",
        "coalesce(account, owner), coalesce(giver, 0)",
        "owner, owner",
        "cells/test_mending.py::test_a_cell_that_missed_an_erasure_takes_only_what_that_could",
    ),
    "repeated-retirement-spares-newer-data": Mutation(
        "catalogue/restoring/retirements.sql",
        "collection = d.id",
        "false",
        "cells/test_mending.py::test_a_cell_that_missed_retirements_gives_the_last_heir_just_what_those_gave",
    ),
    "confirmed-upload-is-not-given-up": Mutation(
        "catalogue/copies/open_uploads.py",
        "{*ids} - others",
        "{*ids}",
        "launcher/test_restore_keeps.py::test_an_upload_that_nobody_was_ever_told_of_is_given_up_and_not_lost",
    ),
    "trust-covers-later-erasure": Mutation(
        "catalogue/parts/mending.sql",
        "SET trusted = false",
        "SET trusted = trusted",
        "launcher/test_restoring_cells.py::test_trust_in_a_backup_does_not_give_its_files_to_a_later_erasure",
    ),
    "folder-deleted-at-any-store": Mutation(
        "storage/webdav/driver.py",
        "if not trust_in(store).spares_full_folders:",
        "if False:",
        "transfers/test_tape_folders.py::test_no_folder_is_deleted_where_that_could_take_a_file_along",
    ),
    "rebalance-merges-copies": Mutation(
        "decisions/placing/rebalancing.py",
        "one.id not in bundle.locked_at and ",
        "",
        "transfers/test_steering.py::test_rules_that_share_files_move_together_to_a_store_that_has_no_copy_yet",
    ),
    "racing-rebalances-merge-copies": Mutation(
        "catalogue/admin/rebalancing/starting.py",
        "    await _keep_apart(tx, chosen)\n",
        "",
        "transfers/test_steering_crossed.py::test_two_rebalances_at_once_do_not_merge_two_copies",
    ),
    "reservation-outlives-its-walk": Mutation(
        "catalogue/policy/revision.py",
        "if any(plan.cost.values()):",
        "if False:",
        "catalogue/test_refunds.py::test_a_reservation_that_is_carried_over_during_its_refund_is_refunded",
    ),
    "stop-is-unlocked-early": Mutation(
        "decisions/files/consequences.py",
        "return bool(there and wanted.difference(file.holders))",
        "return False",
        "transfers/test_links.py::test_a_stops_copy_is_locked_until_its_rule_needs_it_no_more",
    ),
    "stale-call-is-relayed": Mutation(
        "net/siblings.py",
        "< read_at <= time.monotonic()",
        "< time.monotonic()",
        "unit/test_siblings.py::test_what_was_read_just_after_a_pause_is_not_relayed_however_long_it_has_waited",
    ),
    "stuck-account-starves-others": skipping(
        "api/gate/lines.py",
        "(held + 1) * len(self._held) <= self.width",
        "unit/test_lines.py::test_a_party_whose_calls_are_stuck_leaves_each_other_party_a_share",
    ),
    "patient-call-is-refused": Mutation(
        "api/gate/lines.py",
        "not key[1] and ",
        "",
        "unit/test_lines.py::test_a_swamped_line_refuses_at_once_but_not_a_newcomer_or_a_patient_call_and_not_for_ever",
    ),
    "look-ups-are-refused": Mutation(
        "api/routes/copies/lookups.py",
        "[FileReplicas]], looks_up=True",
        "[FileReplicas]]",
        "api/test_heavy_calls.py::test_a_crowd_of_small_look_ups_outwaits_what_gets_other_calls_refused",
    ),
    "busy-denies-a-change": skipping(
        "api/gate/intake.py",
        "call.route.writes and bool(call.lined_up)",
        "cells/test_api_frame.py::test_a_call_that_one_cell_refuses_does_nothing_there_and_denies_no_change",
    ),
    "container-is-read-once": Mutation(
        "catalogue/policy/progress.py",
        'if one.complete and row["of_container"]',
        "if False",
        "cells/test_completion.py::test_a_last_file_and_a_close_between_the_readings_of_two_parts_hold_it_up",
    ),
    "container-is-polled-once": Mutation(
        "api/cells/rule_cells.py",
        "elif one.nested and",
        "elif False and",
        "cells/test_completion.py::test_a_last_file_and_a_close_during_a_poll_do_not_make_it_seem_complete",
    ),
    "settled-replica-is-not-checked": Mutation(
        "catalogue/copies/files.py",
        "to_recheck(*alike[0], tx.grid)",
        "()",
        "transfers/test_returning_stores.py::test_each_loss_that_no_sample_sees_is_unlisted_once_it_would_have_settled",
    ),
    "undo-forgets-division": Mutation(
        "model/erasure.py",
        "(Reason.DRAIN, Reason.DIVIDED, Reason.DRIFT)",
        "(Reason.DRAIN, Reason.DRIFT)",
        "transfers/test_full_stores.py::test_an_undo_leaves_a_divided_rules_files_where_they_were",
    ),
    "doubt-pauses-nothing": skipping(
        "model/grid.py",
        "self.settings[DELETION_DOUBT.key]",
        "launcher/test_own_server.py::test_the_servers_own_backup_pauses_deletion_and_an_undone_erasure_stays_undone",
    ),
    "commits-are-not-remembered": Mutation(
        "catalogue/db/database.py",
        "await remember()",
        "pass",
        "launcher/test_own_server.py::test_a_process_notices_the_loss_of_a_write_that_no_heartbeat_followed",
    ),
    "commits-are-not-recorded": Mutation(
        "catalogue/db/acknowledged.py",
        "_write(record, slot, seen)",
        "pass",
        "launcher/test_own_server.py::test_the_folder_knows_a_write_without_events_once_it_is_answered",
    ),
    "commits-are-dated-by-no-clock": Mutation(
        "catalogue/db/acknowledged.py",
        "commit.number, self.moment",
        "commit.number, 0",
        "launcher/test_own_server.py::test_a_process_that_has_not_connected_for_a_day_notices_a_lost_write",
    ),
    "branches-are-not-remembered": Mutation(
        "catalogue/db/database.py",
        "await branch()",
        "pass",
        "launcher/test_old_disks.py::test_a_cell_that_lacks_only_its_part_of_a_crossing_is_closed_until_it_is_restored",
    ),
    "behind-lets-people-in": Mutation(
        "catalogue/people/access.py",
        "tx.grid[DELETION_DOUBT] is Doubt.BEHIND",
        "False",
        "launcher/test_old_disks.py::test_one_that_lacks_a_commit_deletes_nothing_and_lets_only_a_new_root_password_in",
    ),
    "containers-trust-an-unwatched-backup": Mutation(
        "launcher/database/own_server.py",
        " or not own_server.has_folder()",
        "",
        "launcher/test_own_server.py::test_a_backup_from_before_the_watch_is_doubted_and_watched",
    ),
    "silent-predecessor-counts-as-stopped": Mutation(
        "runner/notices.py",
        "if not (url := grid[FORMER_API]):",
        'if not (url := grid[FORMER_API]) or not await _ask(url, "/ping"):',
        "audit/test_renewed_markers.py::test_no_claim_is_made_while_a_release_answers_that_would_not_heed_it",
    ),
    "restore-trusts-a-doubted-catalogue": Mutation(
        "launcher/restoring/past.py",
        "bool(await attempt(live, in_place.may_have_gone_back))",
        "False",
        "launcher/test_own_server.py::test_a_restore_of_a_dump_takes_no_word_from_a_catalogue_that_has_gone_back",
    ),
    "restore-in-place-believes-deaths": Mutation(
        "launcher/database/own_server.py",
        " + await draining.doubt_deaths(tx)",
        "",
        "launcher/test_own_server.py::test_a_restore_in_place_believes_no_store_dead_and_sends_to_no_webhook_yet",
    ),
    "restore-gives-ids-out-again": Mutation(
        "launcher/restoring/past.py",
        "await tx.execute(_PASS_NAME_IDS, self._name_ids)",
        "pass",
        "launcher/test_after_restore.py::test_the_first_dataset_after_a_restore_is_not_taken_for_the_first_that_it_lost",
    ),
    "ids-in-the-future-are-kept": Mutation(
        "launcher/database/own_server.py",
        "await feed.renumber(tx)",
        "pass",
        "launcher/test_own_server.py::test_webhooks_and_the_feed_go_on_after_pg_dump_into_a_younger_server",
    ),
    "safeguards-can-be-set": skipping(
        "model/settings.py",
        "key in SAFEGUARDS",
        "api/test_safeguards.py::test_no_administrator_and_no_grid_file_sets_a_safeguard",
    ),
    "migration-during-backup": Mutation(
        "catalogue/db/migrate.py",
        "pg_advisory_lock_shared({_SCHEMA_LOCK})",
        "1",
        "catalogue/test_migrating.py::test_a_migration_waits_for_a_backup_and_stops_neither_it_nor_other_work",
    ),
}

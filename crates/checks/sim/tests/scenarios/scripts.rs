//! The scripts. Each is a way to lose a write, count one twice or bring a removed one back, but for one rule.

use crate::stage::{LONG_HORIZON, MOMENT, Shape, Stage};
use crate::steps::steps_of;

pub struct Script {
    pub shape: Shape,
    pub steps: &'static str,
    /// The amounts that the first number has in doubt at the end. The write with index `i` adds `4^i`.
    doubted: &'static [i64],
}

/// Homes alone, with a horizon so short that every backup is older.
const fn homes(homes: usize) -> Shape {
    Shape { homes, fields: 0, holders: 0, spares: 0, keeper: 0, horizon: MOMENT }
}

impl Shape {
    const fn holders(self, holders: usize) -> Self {
        Self { fields: holders, holders, ..self }
    }

    /// One more field cell, which holds nothing yet.
    const fn newcomer(self) -> Self {
        Self { fields: self.fields + 1, ..self }
    }

    const fn spare(self) -> Self {
        Self { spares: 1, ..self }
    }

    const fn kept_by(self, keeper: usize) -> Self {
        Self { keeper, ..self }
    }

    const fn patient(self) -> Self {
        Self { horizon: LONG_HORIZON, ..self }
    }
}

impl Script {
    fn play(&self) {
        let mut stage = Stage::new(self.shape);
        steps_of(self.steps).for_each(|step| assert!(stage.step(step), "`{step}` cannot be taken, or does not hold"));
        assert_eq!(stage.finish(), self.doubted);
    }
}

macro_rules! scripts {
    ($($name:ident: $shape:expr, $doubted:expr, $steps:expr;)*) => {
        pub const ALL: &[Script] = &[$(Script { shape: $shape, steps: $steps, doubted: &$doubted }),*];
        $(
            #[test]
            fn $name() {
                Script { shape: $shape, steps: $steps, doubted: &$doubted }.play();
            }
        )*
    };
}

scripts! {
    // Frames.
    a_frame_that_leaves_out_an_echo_is_no_use_to_a_third_cell: homes(3), [],
        "dial 1 0; incr 0; back 0 1; incr 1; push 1 0; stray 1 0 2";
    nor_is_one_whose_echo_came_last: homes(3), [],
        "dial 1 0; incr 1; incr 0; back 0 1; push 1 0; stray 1 0 2";
    an_echo_of_a_sweep_does_not_remove_what_it_brought: homes(2), [],
        "dial 1 0; incr 0; forget 0; back 0 1; incr 1; flow 1 0";
    a_cell_that_dropped_a_range_is_sent_its_own_writes: homes(2).holders(1), [],
        "incr 2; leave 2 0 1; hear 2; refuses 2; hold 2; join 2 0; serves 2";
    a_leaver_that_heard_of_a_split_first_hands_over_both_halves: homes(2).holders(1), [],
        "incr 2; release 2; hear 2 0 1; split; hear 2; talk 2 0";
    a_scan_spares_the_other_versions_of_an_item: homes(3), [],
        "set 0; sync 0 2; del 0; set 1; sync 1 2; sweep 0 1; sync 1 2";
    a_swept_record_shares_no_window: homes(3), [],
        "dial 2 0; set 0; sync 0 1; del 1; sweep 1 2; incr 0; sync 0 2; flow 2 0";
    no_window_reaches_back_across_a_drop: homes(1).holders(3), [],
        "dial 1 2; incr 1; incr 3; leave 1 0; hear 1; hold 1; hear 1; sync 3 1; flow 1 2";
    a_sweep_rests_on_all_that_its_receiver_knew: homes(3), [],
        "set 0; sync 0 1; sync 0 2; del 0; del 1; forget 0; dial 0 1; stray 0 1 2";
    a_sweep_keeps_to_the_senders_snapshot: homes(3), [],
        "incr2 0; set 1; forget 0; hail 0 1; push 0 1; sync 1 0; del 0; land 0 1; flow 0 1";
    a_sweep_keeps_to_the_receivers_snapshot: homes(3), [],
        "set 0; sync 0 1; sync 0 2; del 0; forget 0; hail 0 1; del 1; flow 0 1; stray 0 1 2";

    // Moves.
    a_confirmation_counts_only_for_the_leaving_that_it_was_given_for: homes(1).holders(1), [],
        "release 1; confirm 1 0; hold 1; hear 0 1; talk 1 0; sync 0 1; talk 1 0; incr 1; release 1; commit 0; listed 1";
    a_joiner_serves_a_whole_range_or_none_of_it: homes(2).newcomer(), [],
        "incr 0; incr2 0; hold 2; hear 2 0; talk 2 0; half 0 2; talk 2 0; refuses 2; restart 2; refuses 2";
    a_leaver_hands_over_a_whole_range_or_none_of_it: homes(2).holders(1).spare(), [],
        "incr 2; incr2 2; release 2; hear 2 0 1; half 2 0; half 2 1; talk 2 0; talk 2 1; talk 2 0; talk 2 1; commit 0;
         commit 1; listed 2; hear 2; move 1 3; incr2 1; incr 1";
    a_cell_takes_a_new_actor_after_a_drop: homes(2).holders(1), [],
        "backup 0; incr 2; leave 2 0 1; hear 2; restore 0; hold 2; hear 2 0; dark 1; join 2 0; incr 2";
    a_cell_drops_only_what_it_handed_over_itself: homes(1).holders(1), [],
        "backup 1; leave 1 0; restore 1; incr 1; hear 1";
    every_home_confirms_all_that_the_leaver_knows: homes(2).holders(1), [],
        "backup 0; incr 0; sync 0 2; release 2; hear 2 1; talk 2 1; hear 0; talk 2 0; restore 0; commit 0; commit 1;
         hear 2";
    a_handover_outlasts_the_restore_of_one_home: homes(2).holders(1), [],
        "backup 0; incr 2; release 2; confirm 2 0 1; commit 0; commit 1; restore 0; hear 2";
    a_leaver_refills_homes_that_were_all_restored: homes(2).holders(1), [],
        "backup 0; backup 1; incr 2; release 2; confirm 2 0 1; restore 0; restore 1";

    // Rounds, with no disk from beyond the horizon.
    a_round_folds_the_runs_of_all_writers: homes(2).holders(1), [],
        "incr 0; incr 1; incr 2; round 0 1 2; folded 0; incr 2; round 0 1 2; folded 0";
    a_round_waits_for_a_dark_cell: homes(2).holders(1), [],
        "incr 0; incr 1; incr 2; open 0; poll 0 1; close 0; work 0; unfolded 0; incr 2";
    a_round_waits_for_the_horizon_across_a_restart: homes(2).patient(), [],
        "incr 0; incr 1; round 0 1; unfolded 0; restart 0; horizon; poll 0 1; close 0; work 0; folded 0";
    a_round_goes_on_in_both_halves_of_a_split: homes(2), [],
        "incr 0; incr 1; incr2 0; incr2 1; open 0; call 0 1; split; poll 0 1; close 0; work 0; work 0; folded 0";
    a_delete_that_meets_a_fold_voids_it: homes(3), [],
        "incr 0; incr 1; open 0; poll 0 1 2; del 2; incr 1; close 0; work 0; folded 0";
    a_cut_on_a_run_of_this_round_stays: homes(2), [],
        "open 0; sync 0 1; incr 1; poll 0 1; del 0; incr 1; close 0; work 0";
    a_cell_reports_only_once_it_has_the_anchors: homes(3), [],
        "incr 0; incr 1; open 0; call 0 1 2; call 0 1; talk 0 2; work 0; call 0 1; talk 0 2; close 0; work 0; unfolded 0";
    a_home_vouches_only_once_it_has_heard_of_the_joining: homes(2).newcomer().patient(), [],
        "incr 0; incr 1; hold 2; hear 2; sync 1 2; refuses 2; round 0 1; horizon; backup 2; hear 0 1; poll 0 1 2;
         restore 2; close 0; work 0";
    a_report_from_under_a_newer_map_does_not_count: homes(2).newcomer().patient(), [],
        "incr 0; incr 1; open 0; commit 0; hear 0; hold 2; join 2 1; backup 2; poll 0 1; horizon; poll 0 1; close 0;
         work 0; unfolded 0; del 2";
    a_replica_filled_from_an_old_disk_is_as_old: homes(2).newcomer().patient(), [],
        "incr 0; incr 1; backup 1; round 0 1; restore 1; hold 2; join 2 1; del 2; hear 0; horizon; poll 0 1 2; close 0;
         work 0";
    the_keeper_covers_the_reports_before_it_closes: homes(3), [],
        "incr 0; incr 1; sync 0 2; open 0; call 0 1 2; call 0 1 2; commit 0; hear 0; talk 0 1; sync 0 1; talk 0 1;
         del 2; talk 0 2; sync 0 2; talk 0 2; close 0; work 0; unfolded 0";
    a_cell_that_joins_again_after_its_report_has_the_anchor: homes(3).holders(1), [],
        "incr 0; incr 2; open 0; call 0 1 2 3; call 0 1 2 3; call 0 2 3; leave 3 0 1 2; hear 3; hold 3; join 3 1; del 3;
         hear 0; poll 0 1 2; close 0; work 0";
    a_cell_that_never_heard_of_its_removal_reports_again: homes(2).holders(1), [],
        "incr 0; incr 1; open 0; commit 0; hear 0; talk 0 2; sync 0 2; talk 0 2; leave 2 0 1; hear 0; hold 2";
    only_the_open_round_closes: homes(2).spare(), [],
        "incr 0; incr 1; open 0; poll 0 1; move 0 2; join 2 1; open 1; close 0; work 0; unfolded 0";
    a_keeper_stops_folding_when_a_later_round_opens: homes(2).spare(), [],
        "incr 0; incr 1; open 0; poll 0 1; close 0; move 0 2; join 2 1; open 1; sync 1 0; work 0; unfolded 0";
    a_round_is_folded_once: homes(3), [],
        "incr 0; incr 1; open 0; poll 0 1 2; close 0; backup 0; work 0; folded 0; sync 0 1; restore 0; work 0; unfolded 0";
    an_empty_disk_voids_earlier_reports: homes(2).holders(2), [],
        "incr 0; incr 1; sync 0 3; open 0; call 0 1 2 3; call 0 1 2 3; call 0 1 2; del 3; sync 3 2; wipe 3; hear 0 1;
         poll 0 1 3; close 0; work 0; unfolded 0";
    frames_from_a_replaced_disk_are_refused: homes(2).holders(1), [],
        "incr 0; sync 0 2; incr 1; talk 2 1; del 2; hail 2 1; push 2 1; wipe 2; hear 0 1; round 0 1 2; folded 0; land 2 1";
    a_backup_inside_the_horizon_merges_exactly: homes(2).holders(1).patient(), [],
        "incr 0; sync 0 2; backup 2; incr 1; round 0 1 2; restore 2; del 2; poll 0 1 2";
    a_run_revived_inside_the_horizon_counts: homes(2).holders(1).patient(), [],
        "incr 0; incr 2; sync 2 0; incr 2; backup 2; wipe 2; hear 0 1; round 0 1 2; restore 2; sync 2 0; hear 2; horizon;
         poll 0 1 2; close 0; work 0";
    an_unlisted_backup_inside_the_horizon_merges_exactly: homes(2).holders(1).patient(), [],
        "incr 0; backup 2; leave 2 0 1; hear 0 1; restore 2; incr 2; sync 2 0; round 0 1; incr 2; hear 2; sync 2 0;
         horizon; poll 0 1; close 0; work 0";
    a_round_closes_only_under_the_latest_replica_list: homes(2).holders(1).patient(), [],
        "incr 0; backup 2; leave 2 0 1; hear 0 1; restore 2; incr 2; sync 2 0; round 0 1; incr 2; hear 2; horizon;
         poll 0 1; talk 2 1; commit 1; close 0; work 0; unfolded 0";
    reports_from_before_the_wait_do_not_close_a_round: homes(2).holders(1).patient(), [],
        "incr 0; sync 0 2; backup 2; incr 1; round 0 1 2; poll 0 1 2; restore 2; del 2; hear 2; horizon; close 0;
         work 0; unfolded 0";
    a_summary_stands_in_for_earlier_closings: homes(2).holders(1), [],
        "incr 0; incr 1; round 0 1 2; round 0 1 2; round 0 1 2; round 0 1 2; work 0; work 0; closings 0 2; sync 0 2;
         closings 2 2; restart 2; closings 2 2; wipe 1; hear 0 1; join 1 0; closings 1 2; folded 1";

    // Disks from beyond the horizon.
    a_run_that_went_on_past_its_fold_is_set_aside_by_a_summary: homes(2).holders(1), [4 + 16],
        "incr 0; incr 2; sync 2 0; incr 2; backup 2; wipe 2; hear 0 1; round 0 1 2; round 0 1 2; round 0 1 2; work 0;
         work 0; closings 0 2; restore 2";
    new_increments_on_a_disk_older_than_a_summary_count: homes(2).holders(1), [],
        "backup 2; incr 0; incr 1; round 0 1 2; round 0 1 2; work 0; work 0; closings 0 2; restore 2; incr 2";
    a_conflict_keeps_the_closings_that_it_rests_on: homes(2).holders(1), [1 + 4],
        "incr 2; sync 2 0; incr 2; backup 2; wipe 2; hear 0 1; round 0 1 2; restore 2; sync 2 0; hear 2; talk 2 0;
         commit 0; hear 0 1 2; round 0 1 2; round 0 1 2; work 0; work 0; closings 0 3";
    a_fold_takes_only_what_every_replica_saw: homes(3), [],
        "backup 1; incr 0; incr 2; open 0; poll 0 1 2; restore 1; incr 1; sync 1 0; close 0; work 0; unfolded 0; del 2";
    a_cut_on_a_run_that_not_all_saw_stays: homes(3), [],
        "backup 1; incr 0; del 0; open 0; poll 0 1 2; close 0; restore 1; incr 1; sync 1 0; del 0; work 0; incr 1";
    a_run_that_went_on_past_its_fold_is_set_aside: homes(2).holders(1), [4 + 16],
        "incr 0; incr 2; sync 2 0; incr 2; backup 2; wipe 2; hear 0 1; round 0 1 2; restore 2";
    so_is_the_run_of_a_cell_that_was_not_listed: homes(2).holders(1), [4 + 16],
        "incr 0; backup 2; leave 2 0 1; hear 0 1; restore 2; incr 2; sync 2 0; round 0 1; incr 2";
    a_deleted_run_that_comes_back_is_a_conflict: homes(2).holders(1), [1 + 4],
        "incr 2; sync 2 0; incr 2; del 0; backup 2; wipe 2; hear 0 1; round 0 1 2; restore 2";
    a_lone_run_that_went_on_is_a_conflict: homes(2).holders(1), [1 + 4],
        "incr 2; sync 2 0; incr 2; backup 2; wipe 2; hear 0 1; round 0 1 2; restore 2";
    new_increments_on_an_old_disk_count: homes(2).holders(1), [],
        "backup 2; incr 0; incr 1; round 0 1 2; restore 2; incr 2";
    a_delete_on_an_old_disk_puts_the_fold_in_doubt: homes(2).holders(1), [1 + 4],
        "incr 0; sync 0 2; backup 2; incr 1; round 0 1 2; restore 2; del 2";
    so_does_a_delete_that_was_lost_with_its_disk: homes(2).holders(1), [1 + 4],
        "incr 0; incr 2; sync 2 0; del 2; backup 2; wipe 2; hear 0 1; round 0 1 2; restore 2";
    a_write_over_a_stub_leaves_a_stub: homes(2).holders(1), [1 + 4],
        "incr 0; sync 0 2; backup 2; incr 1; round 0 1 2; restore 2; del 2; set 2";
    a_delete_of_a_fold_leaves_a_stub: homes(2).holders(1), [1 + 4 + 16],
        "incr 0; incr 1; round 0 1 2; sync 0 2; backup 2; incr 1; round 0 1 2; restore 2; del 2";
    a_fold_that_a_later_closing_missed_counts_nothing: homes(3).kept_by(2), [1 + 4],
        "backup 1; incr 0; incr 1; round 2 0 1; backup 2; wipe 2; hear 0 1; open 0; poll 0 1 2; restore 1; incr 1;
         sync 1 0; close 0; work 0; unfolded 0; restore 2";
    two_folds_of_the_same_runs_count_once: homes(3).kept_by(2), [1 + 4, 1 + 4],
        "incr 0; incr 1; round 2 0 1; backup 2; wipe 2; hear 0 1; join 2 0; round 0 1 2; restore 2";
    a_stub_that_not_all_saw_stays: homes(3).kept_by(2), [1 + 4],
        "incr 0; incr 1; open 2; poll 2 0 1; close 2; sync 2 0; del 2; work 2; backup 2; wipe 2; hear 0 1; round 0 1 2;
         restore 2";
    a_fold_whose_closing_missed_an_earlier_one_is_in_doubt: homes(3).kept_by(2), [1 + 4],
        "incr 0; incr 1; sync 0 1; sync 1 2; backup 0; backup 1; del 2; round 2 0 1; restore 0; restore 1; backup 2;
         wipe 2; hear 0 1; round 0 1 2; restore 2";
    a_former_home_that_is_restored_after_a_round_counts_nothing_twice: homes(1).spare(), [],
        "incr 0; backup 0; move 0 1; join 1 0; confirm 0 1; commit 0; hear 1; incr 1; round 1; folded 1; restore 0; incr 0";
    a_round_leaves_a_conflict_alone: homes(2).holders(1), [4 + 16],
        "incr 0; incr 2; sync 2 0; incr 2; backup 2; wipe 2; hear 0 1; round 0 1 2; restore 2; sync 2 0; hear 2;
         talk 2 0; commit 0; hear 0 1 2; round 0 1 2";
    a_map_that_forgot_a_round_does_not_run_it_again: homes(1).holders(1), [],
        "backup 0; incr 0; incr 1; round 0 1; sync 0 1; folded 1; rewind; hear 0; incr 0; open 0; poll 0 1; close 0; work 0";
    a_loser_that_a_round_took_stays_gone: homes(2).holders(1), [],
        "set 0; set 2; backup 2; month; round 0 1 2; restore 2; del 2";
}

//! Short records that keep or break each promise.

use std::time::Duration;

use super::Promise::*;
use super::*;
use crate::keys::Action::{Add, Clear, Read, Remove, Reset};
use crate::keys::Tag;

const CORE: Source = session(0, 0);
const CORE_AGAIN: Source = session(0, 1);
const FIELD: Source = session(1, 0);
const FIELD_AGAIN: Source = session(1, 1);
const ALL: Source = Source::AllReplicas;
const SAVED: Outcome = Outcome::Saved { is_copied: false };

const fn session(cell: usize, opened_ns: u64) -> Source {
    Source::Session { cell, opened: Duration::from_nanos(opened_ns), reads: Reads::Merged }
}

fn shows(elements: Elements) -> Outcome {
    Outcome::Read(Shown { elements, repeated: 0 })
}

type Step = (Source, Action, Outcome);

/// The steps, one in each second from the first.
fn events(steps: &[Step]) -> Vec<Event> {
    let event = |(second, (source, action, outcome))| {
        let sent = Duration::from_secs(second);
        Event::new(source, action, sent..sent + Duration::from_millis(1), outcome)
    };
    (1..).zip(steps.iter().cloned()).map(event).collect()
}

fn with_checker<T>(conditions: &Conditions, model: Model, steps: &[Step], check: impl Fn(Checker<'_>) -> T) -> T {
    let cells = [vec![], vec![Tag::Stock]].map(|holds| Cell { name: String::new(), address: String::new(), holds });
    check(Checker { key: Key { tag: Tag::Stock, model, number: 0 }, events: &events(steps), cells: &cells, conditions })
}

fn broken_under(conditions: &Conditions, model: Model, steps: &[Step]) -> Option<Promise> {
    with_checker(conditions, model, steps, |checker| checker.check().err().map(|violation| violation.promise))
}

fn lost_core_disk() -> Conditions {
    Conditions { lost_disks: vec![(0, Duration::ZERO..Duration::MAX)], ..Conditions::default() }
}

fn broken(steps: &[Step]) -> Option<Promise> {
    broken_under(&Conditions::default(), Model::Set, steps)
}

#[test]
fn a_saved_write_must_arrive_and_an_uncertain_one_may() {
    assert_eq!(broken(&[(CORE, Add(0), SAVED), (FIELD, Read, shows(0)), (ALL, Read, shows(1))]), None);
    assert_eq!(broken(&[(CORE, Add(0), SAVED), (ALL, Read, shows(0))]), Some(SavedWritesSurvive));
    assert_eq!(broken(&[(CORE, Add(0), Outcome::Uncertain), (ALL, Read, shows(0)), (ALL, Read, shows(1))]), None);
    let forgotten = [(CORE, Add(0), Outcome::Uncertain), (ALL, Read, shows(1)), (FIELD, Read, shows(0))];
    assert_eq!(broken(&forgotten), Some(SavedWritesSurvive));
}

#[test]
fn a_lost_disk_excuses_only_writes_that_it_alone_may_have_had() {
    let conditions = lost_core_disk();
    let lose =
        |source, outcome| broken_under(&conditions, Model::Set, &[(source, Add(0), outcome), (ALL, Read, shows(0))]);
    assert_eq!(lose(CORE, SAVED), None);
    assert_eq!(lose(CORE, Outcome::Saved { is_copied: true }), Some(SavedWritesSurvive));
    assert_eq!(lose(FIELD, SAVED), Some(SavedWritesSurvive));
}

#[test]
fn a_removal_takes_what_it_saw_and_nothing_later() {
    assert_eq!(broken(&[(CORE, Add(0), SAVED), (CORE, Remove(0), SAVED), (ALL, Read, shows(1))]), Some(RemovalsStay));
    assert_eq!(broken(&[(CORE, Add(0), SAVED), (FIELD, Clear, SAVED), (ALL, Read, shows(1))]), None);
    assert_eq!(broken(&[(CORE, Add(0), SAVED), (FIELD, Clear, SAVED), (ALL, Read, shows(0))]), None);
    assert_eq!(
        broken(&[(FIELD, Clear, SAVED), (CORE, Add(0), SAVED), (ALL, Read, shows(0))]),
        Some(SavedWritesSurvive)
    );
}

#[test]
fn an_expiry_is_a_removal_once_its_time_has_surely_come() {
    let (add, expire, read) = ((CORE, Add(0), SAVED), (CORE, Action::Expire, SAVED), (CORE, Read, shows(1)));
    assert_eq!(broken(&[add.clone(), expire.clone(), read.clone()]), None);
    assert_eq!(broken(&[add, expire, read.clone(), read]), Some(SessionsSeeTheirPast));
}

#[test]
fn sessions_and_pools_never_go_back() {
    assert_eq!(broken(&[(CORE, Add(0), SAVED), (CORE, Read, shows(0))]), Some(SessionsSeeTheirPast));
    let went_back = [(FIELD, Add(0), SAVED), (CORE, Read, shows(1)), (CORE, Read, shows(0))];
    assert_eq!(broken(&went_back), Some(SessionsSeeTheirPast));
    assert_eq!(broken(&[(FIELD, Add(0), SAVED), (FIELD_AGAIN, Read, shows(0))]), Some(PoolsSeeAnsweredWrites));
    let forwarded = [(CORE, Add(0), SAVED), (CORE_AGAIN, Read, shows(0))];
    assert_eq!(broken(&forwarded), None);
    let calm = Conditions { calm: vec![Duration::ZERO..Duration::MAX; 1], ..Conditions::default() };
    assert_eq!(broken_under(&calm, Model::Set, &forwarded), Some(PoolsSeeAnsweredWrites));
}

#[test]
fn an_uncertain_assignment_never_beats_a_later_one_of_its_session() {
    let ends_with_first = |source| {
        let steps = [(CORE, Add(0), Outcome::Uncertain), (source, Add(1), SAVED), (ALL, Read, shows(1))];
        broken_under(&Conditions::default(), Model::Text, &steps)
    };
    assert_eq!([CORE, FIELD].map(ends_with_first), [Some(SavedWritesSurvive), None]);
}

#[test]
fn assignments_rank_in_one_order() {
    let broken = |steps| broken_under(&Conditions::default(), Model::Text, steps);
    let concurrent = [(CORE, Add(0), SAVED), (FIELD, Add(1), SAVED), (FIELD, Read, shows(1)), (ALL, Read, shows(1))];
    assert_eq!(broken(&concurrent), None);
    let both_ways = [(CORE, Add(0), SAVED), (FIELD, Add(1), SAVED), (FIELD, Read, shows(1)), (CORE, Read, shows(2))];
    assert_eq!(broken(&both_ways), Some(SessionsSeeTheirPast));
    let replaced = [(CORE, Add(0), SAVED), (CORE, Add(1), SAVED), (ALL, Read, shows(1))];
    assert_eq!(broken(&replaced), Some(SavedWritesSurvive));
}

#[test]
fn refusals_and_repeats_show() {
    let refused = Outcome::Refused("BEHIND".into());
    assert_eq!(broken(&[(CORE, Add(0), refused.clone()), (ALL, Read, shows(1))]), Some(RefusedMeansNotApplied));
    assert_eq!(broken(&[(FIELD, Add(0), refused)]), Some(HeldKeysAreServed));
    let twice = Outcome::Read(Shown { elements: 1, repeated: 1 });
    assert_eq!(broken(&[(CORE, Add(0), SAVED), (ALL, Read, twice)]), Some(IncrementsCountOnce));
}

#[test]
fn a_reset_takes_what_it_saw_and_stays() {
    let broken = |steps: &[Step]| broken_under(&Conditions::default(), Model::Counter, steps);
    let ending = |elements| {
        broken(&[(CORE, Add(1), SAVED), (CORE, Reset, SAVED), (CORE, Add(2), SAVED), (ALL, Read, shows(elements))])
    };
    assert_eq!(ending(0b101), None);
    assert_eq!(ending(0b111), Some(RemovalsStay));
    assert_eq!(ending(0b100), Some(SavedWritesSurvive));
    assert_eq!(ending(0b001), Some(SavedWritesSurvive));
}

#[test]
fn every_request_is_answered_and_a_repeat_as_at_first() {
    assert_eq!(broken(&[(CORE, Add(0), Outcome::Silence)]), Some(RequestsAreAnswered));
    let repeat = |is_same| [(CORE, Add(0), SAVED), (CORE_AGAIN, Add(0), Outcome::Repeated { is_same })];
    assert_eq!(broken(&repeat(true)), None);
    assert_eq!(broken(&repeat(false)), Some(RepeatsGetTheFirstReply));
    assert_eq!(broken_under(&lost_core_disk(), Model::Counter, &repeat(false)), None);
}

#[test]
fn a_read_shows_what_has_been_in_reach_for_as_long_as_its_mode_allows() {
    let at = Duration::from_secs;
    let mut conditions = Conditions::default();
    conditions.note_backlog(at(0), at(100)..at(1000));
    let check = |written, reads, read, outcome| {
        let reader = Source::Session { cell: 1, opened: Duration::ZERO, reads };
        let events = [
            Event::new(CORE, Add(0), at(written)..at(written), SAVED),
            Event::new(reader, Read, at(read)..at(read), outcome),
        ];
        let check = |checker: Checker<'_>| Checker { events: &events, ..checker }.check().err();
        with_checker(&conditions, Model::Set, &[], check).map(|violation| violation.promise)
    };
    for (written, reads, owed) in
        [(1, Reads::Merged, 160), (200, Reads::Merged, 260), (1, Reads::Strict, 110), (200, Reads::Strict, 215)]
    {
        assert_eq!(check(written, reads, owed - 1, shows(0)), None);
        assert_eq!(check(written, reads, owed, shows(0)), Some(ReadsAreFresh));
        assert_eq!(check(written, reads, owed, shows(1)), None);
        assert_eq!(check(written, reads, owed, Outcome::Refused("BEHIND".into())), None);
    }
    assert_eq!(check(1, Reads::Local, 900, shows(0)), None);
    assert_eq!(check(1, Reads::Merged, 30, Outcome::Refused("BEHIND".into())), Some(HeldKeysAreServed));
    let strict = Source::Session { cell: 1, opened: Duration::ZERO, reads: Reads::Strict };
    assert_eq!(broken(&[(strict, Add(0), Outcome::Refused("BEHIND".into()))]), Some(HeldKeysAreServed));
}

#[test]
fn a_home_that_stops_or_is_slow_excuses_only_its_own_clients() {
    let at = Duration::from_secs;
    let check = |avoided, sent, outcome| {
        let conditions = Conditions { avoided_homes: vec![(avoided, at(10)..at(20))], ..Conditions::default() };
        let event = Event::new(CORE, Add(0), at(sent)..at(sent), outcome);
        with_checker(&conditions, Model::Set, &[], |checker| checker.check_service(&event, at(0)))
    };
    let refused = || Outcome::Refused("BEHIND".into());
    assert_eq!([check(2, 10, refused()), check(2, 19, Outcome::Uncertain)], [Some(StoppingAndSlowHomesFailNothing); 2]);
    assert_eq!([check(0, 10, refused()), check(2, 20, refused()), check(2, 10, shows(0))], [None; 3]);
}

#[test]
fn a_running_cell_answers_in_time_and_outlives_a_home() {
    let at = Duration::from_secs;
    let conditions = Conditions {
        stops: vec![(0, at(20)..at(30))],
        dead_homes: vec![(2, at(100)..at(200))],
        calm: vec![at(300)..at(400); 1],
        ..Conditions::default()
    };
    let check =
        |event: Event| with_checker(&conditions, Model::Set, &[], |checker| checker.check_service(&event, at(0)));
    let slow =
        |sent, waited| Event { waited: at(waited), ..Event::new(CORE, Read, at(sent)..at(sent + waited), shows(0)) };
    assert_eq!([slow(1, 4), slow(1, 5), slow(19, 5)].map(check), [None, Some(RepliesComeInTime), None]);
    let refused = |sent| Event::new(CORE, Read, at(sent)..at(sent), Outcome::Refused("BEHIND".into()));
    assert_eq!(
        [101, 102, 250, 350].map(refused).map(check),
        [None, Some(PoolsOutliveAHome), None, Some(MovesRefuseNothing)]
    );
    let uncertain = |is_broken| Event { is_broken, outcome: Outcome::Uncertain, ..refused(150) };
    assert_eq!([false, true].map(uncertain).map(check), [Some(PoolsOutliveAHome), None]);
    let told = |text: &str, follows_uncertain| Event {
        follows_uncertain,
        outcome: Outcome::Refused(text.into()),
        ..refused(150)
    };
    let (closing, fenced) =
        ("BEHIND this session's uncertain write", "BEHIND an earlier write to this key was given up");
    assert_eq!(
        [told(closing, true), told(closing, false), told(fenced, true)].map(check),
        [None, Some(PoolsOutliveAHome), Some(PoolsOutliveAHome)]
    );
    let left_open = with_checker(&conditions, Model::Set, &[], |checker| {
        Checker { events: &[slow(160, 0)], ..checker }.check_service(&told(closing, true), at(0))
    });
    assert_eq!(left_open, Some(PoolsOutliveAHome));
    let lost = told("BEHIND no cell in reach has all that this session has seen", false);
    let left_open = with_checker(&conditions, Model::Set, &[], |checker| {
        Checker { events: &[slow(160, 0)], ..checker }.check_service(&lost, at(0))
    });
    assert_eq!([check(lost), left_open], [None, Some(PoolsOutliveAHome)]);
}

#[test]
fn a_transaction_is_whole_where_it_ran_and_in_the_end() {
    let is_torn = |conditions: &Conditions, writer, reader| {
        let steps = |elements| [(writer, Add(0), Outcome::Uncertain), (reader, Read, shows(elements))];
        with_checker(conditions, Model::Debit, &steps(1), |checker| checker.check_pair(&events(&steps(0))).is_err())
    };
    let plain = Conditions::default();
    assert!(is_torn(&plain, FIELD, FIELD_AGAIN) && is_torn(&plain, CORE, ALL));
    assert!(!is_torn(&plain, CORE, FIELD) && !is_torn(&lost_core_disk(), CORE, ALL));
}

#[test]
fn a_read_shows_no_later_write_of_its_pipeline() {
    let broken = |steps: &[Step]| {
        let at_once = |event| Event { sent: Duration::ZERO, answered: Duration::ZERO, ..event };
        let events = events(steps).into_iter().map(at_once).collect_vec();
        let check = |checker: Checker<'_>| Checker { events: &events, ..checker }.check().err();
        with_checker(&Conditions::default(), Model::Set, steps, check).map(|violation| violation.promise)
    };
    assert_eq!(broken(&[(CORE, Read, shows(1)), (CORE, Add(0), SAVED)]), Some(PipelinesRunInOrder));
    assert_eq!(broken(&[(CORE, Read, shows(1)), (CORE_AGAIN, Add(0), SAVED)]), None);
    let removed_by = |source| broken(&[(CORE, Add(0), SAVED), (CORE, Read, shows(0)), (source, Remove(0), SAVED)]);
    assert_eq!((removed_by(CORE), removed_by(CORE_AGAIN)), (Some(PipelinesRunInOrder), None));
}

#[test]
fn a_cell_that_reaches_all_others_does_not_blame_a_link() {
    let calm = Conditions { calm: vec![Duration::ZERO..Duration::MAX; 1], ..Conditions::default() };
    for outcome in [Outcome::Uncertain, Outcome::Refused("NOREPLICA".into())] {
        let steps = vec![(CORE, Add(0), outcome); 5];
        assert_eq!(broken_under(&calm, Model::Set, &steps[..4]), None);
        assert_eq!(broken_under(&calm, Model::Set, &steps), Some(ErrorsAreTruthful));
        assert_eq!(broken(&steps), None);
    }
}

#[test]
fn a_stale_read_does_not_hide_that_its_write_was_lost() {
    let (at, mut conditions) = (Duration::from_secs, Conditions::default());
    conditions.note_backlog(at(0), at(100)..at(1000));
    for (in_the_end, broken) in [(1, ReadsAreFresh), (0, SavedWritesSurvive)] {
        let events = [
            Event::new(CORE, Add(0), at(1)..at(1), SAVED),
            Event::new(FIELD, Read, at(200)..at(200), shows(0)),
            Event::new(ALL, Read, at(1100)..at(1100), shows(in_the_end)),
        ];
        let check = |checker: Checker<'_>| Checker { events: &events, ..checker }.check().err();
        assert_eq!(with_checker(&conditions, Model::Set, &[], check).map(|it| it.promise), Some(broken));
    }
}

//! Short records that keep or break each promise.

use std::time::Duration;

use super::Promise::*;
use super::*;
use crate::keys::Action::{Add, Clear, Read, Remove};
use crate::keys::{Model, Tag};

const CORE: Source = session(0, 0);
const CORE_AGAIN: Source = session(0, 1);
const FIELD: Source = session(1, 0);
const FIELD_AGAIN: Source = session(1, 1);
const ALL: Source = Source::AllReplicas;
const SAVED: Outcome = Outcome::Saved { is_copied: false };

const fn session(cell: usize, opened_ns: u64) -> Source {
    Source::Session { cell, opened: Duration::from_nanos(opened_ns) }
}

fn shows(elements: Elements) -> Outcome {
    Outcome::Read(Shown { elements, repeated: 0 })
}

fn broken_under(conditions: &Conditions, model: Model, steps: &[(Source, Action, Outcome)]) -> Option<Promise> {
    let event = |(second, (source, action, outcome))| {
        let sent = Duration::from_secs(second);
        Event { source, action, sent, answered: sent + Duration::from_millis(1), outcome }
    };
    let events: Vec<_> = (1..).zip(steps.iter().cloned()).map(event).collect();
    let cells = [vec![], vec![Tag::Stock]].map(|holds| Cell { name: String::new(), address: String::new(), holds });
    let key = Key { tag: Tag::Stock, model, number: 0 };
    Checker { key, events: &events, cells: &cells, conditions }.check().err().map(|violation| violation.promise)
}

fn broken(steps: &[(Source, Action, Outcome)]) -> Option<Promise> {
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
    let conditions = Conditions { lost_disks: vec![(0, Duration::ZERO..Duration::MAX)], ..Conditions::default() };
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
    let refused = Outcome::Refused("TRYAGAIN".into());
    assert_eq!(broken(&[(CORE, Add(0), refused.clone()), (ALL, Read, shows(1))]), Some(RefusedMeansNotApplied));
    assert_eq!(broken(&[(FIELD, Add(0), refused)]), Some(HeldKeysAreServed));
    let twice = Outcome::Read(Shown { elements: 1, repeated: 1 });
    assert_eq!(broken(&[(CORE, Add(0), SAVED), (ALL, Read, twice)]), Some(IncrementsCountOnce));
}

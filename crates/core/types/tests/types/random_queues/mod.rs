//! Random histories of streams and lists at three cells, with deadlines, restarts, restores and any order of merges.
//!
//! The models keep every deed with all that its cell had seen, and share no code with the types. They hold each cell to the
//! tables of `docs/queues.md`. When a write ends is left to `random_lives`, unless no deadline can have taken it.

mod lists;
mod streams;

use std::collections::BTreeSet;

use cellmesh_crdt::Actor;
use cellmesh_resp::Reply;
use cellmesh_types::delete_expired;
use cellmesh_types::testing::{Cell, show};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::queues::sites;

/// Deeds, by their numbers.
type Seen = BTreeSet<usize>;

/// A cell, and what the model knows it to have seen.
struct Site {
    cell: Cell,
    seen: Seen,
}

impl Site {
    fn ask(&mut self, line: &str) -> Reply {
        self.cell.call(&Vec::from_iter(line.split(' ').map(str::as_bytes)))
    }

    /// The same for a write, which a failure prints.
    fn tell(&mut self, line: &str) -> Reply {
        let reply = self.ask(line);
        STORY.with_borrow_mut(|story| story.push(format!("  {line}: {}", show(&reply))));
        reply
    }

    fn hear(&mut self, other: &Self) {
        self.cell.hear(&other.cell);
        self.seen.extend(&other.seen);
    }

    /// It has nothing cached.
    fn copy(&self, actor: Actor) -> Self {
        let mut copy = Self { cell: Cell::new(actor), seen: Seen::new() };
        copy.cell.clock_ms = self.cell.clock_ms;
        copy.hear(self);
        copy
    }
}

/// Each deed with what its cell had seen. `None` is an `EXPIRE`.
struct History<D>(Vec<(Option<D>, Seen)>);

impl<D> History<D> {
    fn note(&mut self, site: &mut Site, deed: impl Into<Option<D>>) -> usize {
        self.0.push((deed.into(), site.seen.clone()));
        site.seen.insert(self.0.len() - 1);
        self.0.len() - 1
    }

    fn known<'a>(&'a self, seen: &'a Seen) -> impl Iterator<Item = (usize, &'a D)> + Clone {
        seen.iter().filter_map(|number| Some((*number, self.0[*number].0.as_ref()?)))
    }

    fn saw(&self, later: usize, earlier: usize) -> bool {
        self.0[later].1.contains(&earlier)
    }

    fn deadlines<'a>(&'a self, seen: &'a Seen) -> impl Iterator<Item = usize> {
        seen.iter().copied().filter(|number| self.0[*number].0.is_none())
    }

    fn may_expire(&self, seen: &Seen, deed: usize) -> bool {
        self.deadlines(seen).any(|deadline| self.saw(deadline, deed) || self.saw(deed, deadline))
    }

    fn check_shown(&self, seen: &Seen, shown: &[usize], live: &Seen) {
        assert!(shown.iter().all(|it| live.contains(it)), "{shown:?} show, and only {live:?} are left");
        assert!(
            live.iter().all(|it| shown.contains(it) || self.may_expire(seen, *it)),
            "{shown:?} lack some of {live:?}"
        );
    }
}

trait Model: Sized {
    const KEYS: &[&str];
    /// Runs one command, and judges the cell before it.
    fn step(history: &mut History<Self>, site: &mut Site, random: &mut StdRng);
    /// Judges the cell, and returns all that it shows.
    fn check(history: &History<Self>, site: &mut Site) -> String;
}

thread_local! {
    static STORY: std::cell::RefCell<Vec<String>> = const { std::cell::RefCell::new(Vec::new()) };
}

/// Prints the history that has failed.
struct Teller(u64);

impl Drop for Teller {
    fn drop(&mut self) {
        let story = STORY.take();
        if std::thread::panicking() {
            eprintln!("seed {}\n{}", self.0, story.join("\n"));
        }
    }
}

fn run<M: Model>(seed: u64) {
    let (_teller, mut random, mut history) = (Teller(seed), StdRng::seed_from_u64(seed), History::<M>(Vec::new()));
    let mut sites =
        sites::<3>().map(|cell| Site { cell: Cell::new(cell.actor.successor(random.random())), seen: Seen::new() });
    let mut backups = sites.each_ref().map(|site| site.copy(site.cell.actor));
    let (hearing, has_deadlines) = (random.random_range(4..30), seed.is_multiple_of(2));
    for _ in 0..random.random_range(10..120) {
        let [here, other] = [(); 2].map(|()| random.random_range(0..sites.len()));
        let say = |what: &str| STORY.with_borrow_mut(|story| story.push(format!("{here} {what}")));
        let (site, draw) = (&mut sites[here], random.random_range(0..100));
        let successor = site.cell.actor.successor(random.random());
        match draw {
            0..4 => {
                say("restarts");
                *site = site.copy(successor);
            }
            4 => {
                say("swaps its disk for its backup");
                *site = std::mem::replace(&mut backups[here], site.copy(successor)).copy(successor);
            }
            5..15 => {
                let time_ms = if draw < 7 { 6000 } else { 3 };
                say(&format!("waits {time_ms} ms"));
                sites.iter_mut().chain(&mut backups).for_each(|site| site.cell.clock_ms += time_ms);
            }
            15..20 if has_deadlines => {
                say("sets a life");
                let key = M::KEYS[other % M::KEYS.len()];
                if draw < 17 {
                    site.tell(&format!("PERSIST {key}"));
                } else {
                    site.tell(&format!("EXPIRE {key} {}", random.random_range(1..9)));
                    history.note(site, None);
                }
            }
            _ if draw >= 100 - hearing => {
                say(&format!("hears {other}"));
                _ = sites.get_disjoint_mut([here, other]).map(|[site, other]| site.hear(other));
            }
            _ => {
                say("runs");
                M::step(&mut history, site, &mut random);
            }
        }
    }
    let [first, others @ ..] = &mut sites;
    others.iter().for_each(|other| first.hear(other));
    others.iter_mut().for_each(|other| other.hear(first));
    let agreed = M::check(&history, first);
    others.iter_mut().for_each(|other| assert_eq!(M::check(&history, other), agreed));
    M::KEYS.iter().for_each(|name| _ = first.cell.with_key(name, |key| delete_expired(key, u64::MAX)));
    M::check(&history, first);
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("PROPTEST_CASES").map_or(1500, |count| count.parse().unwrap())
}

fn items(reply: &Reply) -> &[Reply] {
    match reply {
        Reply::NestedMap(streams) => items(&streams[0].1),
        _ => reply.as_list().unwrap_or_default(),
    }
}

#[test]
fn a_stream_and_its_group_merge_as_the_manual_says() {
    seeds().for_each(run::<streams::Deed>);
}

#[test]
fn the_seeds_that_once_failed_pass() {
    [2985, 6675, 9460, 11_840, 13_908, 16_406, 17_896, 27_219, 30_802, 38_464, 51_213]
        .into_iter()
        .for_each(run::<streams::Deed>);
}

/// See `journal/bugs/queues-6-a-dropped-read-passes-for-an-acknowledgement.md`.
#[test]
fn a_read_that_a_new_group_has_dropped_acknowledges_nothing() {
    run::<streams::Deed>(14_846);
}

/// The same.
#[test]
fn a_read_stays_pending_if_a_third_cell_keeps_its_group() {
    run::<streams::Deed>(4095);
}

/// The same.
#[test]
fn an_entry_comes_once_if_a_third_cell_keeps_its_group() {
    run::<streams::Deed>(11_342);
}

/// The same.
#[test]
fn an_entry_that_a_new_group_has_delivered_stays_pending_though_the_old_one_had_finished_it() {
    run::<streams::Deed>(26_085);
}

/// The same.
#[test]
fn a_replayed_entry_stays_pending_whatever_becomes_of_its_rewind() {
    [24_877, 31_818, 38_087].into_iter().for_each(run::<streams::Deed>);
}

#[test]
fn lists_merge_as_the_manual_says() {
    seeds().for_each(run::<lists::Deed>);
}

//! The oracle of streams and lists. It works a stream with one group, and a list, and judges each reply by the writes that the
//! cell had seen. It shares no code with those types.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Dot, Vector};
use cellmesh_resp::Reply;
use itertools::Itertools;

use super::show;

/// What a cell made of a command.
pub struct Answer {
    /// Its reply.
    pub reply: Reply,
    /// What it had seen of the key.
    pub seen: Vector,
    /// The command's dot, if it wrote.
    pub dot: Option<Dot>,
}

/// Runs a command at one cell, unless that refuses.
pub type Runner<'a> = &'a mut dyn FnMut(&str) -> Option<Answer>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Deed {
    Added,
    Deleted,
    Given,
    Acknowledged,
    Pushed,
    Popped,
}

/// Nothing may be lost or skipped, and nothing that was given, acknowledged or popped may come again.
pub struct Queues {
    stream: String,
    list: String,
    /// Each with the number of its entry or element.
    deeds: Vec<(Deed, usize, Dot)>,
    ids: BTreeMap<usize, String>,
}

fn items(reply: &Reply) -> &[Reply] {
    match reply {
        Reply::NestedMap(streams) => items(&streams[0].1),
        _ => reply.as_list().unwrap_or_default(),
    }
}

fn number(reply: &Reply) -> usize {
    show(reply).parse().expect("each value is a number")
}

impl Queues {
    /// For the keys with these names.
    pub fn new(stream: String, list: String) -> Self {
        Self { stream, list, deeds: Vec::new(), ids: BTreeMap::new() }
    }

    /// Those to which the first deed was done as far as the cell has seen, and none of the others.
    fn left(&self, seen: &Vector, deed: Deed, but: &[Deed]) -> BTreeSet<usize> {
        let known = || self.deeds.iter().filter(|(.., dot)| seen.has(*dot));
        let gone = BTreeSet::from_iter(known().filter(|it| but.contains(&it.0)).map(|it| it.1));
        known().filter(|it| it.0 == deed && !gone.contains(&it.1)).map(|it| it.1).collect()
    }

    fn note(&mut self, deed: Deed, number: usize, answer: &Answer) {
        self.deeds.push((
            deed,
            number,
            answer.dot.unwrap_or_else(|| panic!("{deed:?} wrote nothing: {:?}", answer.reply)),
        ));
    }

    /// A number is the index of the deed that made it, so one writer's numbers rise.
    fn check_order(&self, numbers: &[usize]) {
        let by_writer = numbers.iter().into_group_map_by(|number| self.deeds[**number].2.actor);
        assert!(by_writer.values().all(|own| own.is_sorted()), "a writer's order is lost in {numbers:?}");
    }

    /// Runs and judges the command that the number chooses. It gives nothing if the cell refused.
    pub fn step(&mut self, which: usize, run: Runner) -> Option<()> {
        let (stream, list, new) = (self.stream.clone(), self.list.clone(), self.deeds.len());
        let choice = which / 12;
        match which % 12 {
            0..=2 => {
                let answer = run(&format!("XADD {stream} * n {new}"))?;
                self.note(Deed::Added, new, &answer);
                assert!(!self.ids.values().contains(&show(&answer.reply)), "{:?} was made twice", answer.reply);
                self.ids.insert(new, show(&answer.reply));
            }
            3..=5 => self.read(1 + choice % 3, run)?,
            which @ 6..=8 => {
                let pending = self.pending(run)?;
                let number = *pending.iter().nth(choice % pending.len().max(1))?;
                let id = self.ids[&number].clone();
                if which == 8 {
                    let answer = run(&format!("XCLAIM {stream} g other 0 {id} JUSTID"))?;
                    let is_deleted = self.left(&answer.seen, Deed::Deleted, &[]).contains(&number);
                    assert!(!is_deleted && items(&answer.reply).len() == 1, "{id} was not claimed");
                    return Some(());
                }
                let answer = run(&format!("XACK {stream} g {id}"))?;
                assert_eq!(answer.reply, Reply::Integer(1), "{id} was pending");
                self.note(Deed::Acknowledged, number, &answer);
                if which == 7 {
                    let answer = run(&format!("XDEL {stream} {id}"))?;
                    self.note(Deed::Deleted, number, &answer);
                }
            }
            9 | 10 => {
                let answer = run(&format!("RPUSH {list} {new}"))?;
                self.note(Deed::Pushed, new, &answer);
            }
            _ => {
                let first = self.elements(run)?.first().copied();
                let answer = run(&format!("LPOP {list}"))?;
                assert_eq!(answer.reply.as_bytes().map(|_| number(&answer.reply)), first);
                self.note(Deed::Popped, first?, &answer);
            }
        }
        Some(())
    }

    fn read(&mut self, count: usize, run: Runner) -> Option<()> {
        run(&format!("XGROUP CREATE {} g 0 MKSTREAM", self.stream))?;
        let answer = run(&format!("XREADGROUP GROUP g reader COUNT {count} STREAMS {} >", self.stream))?;
        let given = items(&answer.reply).iter().map(|entry| number(&items(&items(entry)[1])[1])).collect_vec();
        let due = self.left(&answer.seen, Deed::Added, &[Deed::Given, Deed::Deleted]);
        let is_right = given.iter().all(|it| due.contains(it)) && given.iter().unique().count() == count.min(due.len());
        assert!(is_right, "the group was given {given:?} of {due:?}: {:?}", answer.reply);
        self.check_order(&given.iter().chain(due.iter().filter(|it| !given.contains(it))).copied().collect_vec());
        given.into_iter().for_each(|number| self.note(Deed::Given, number, &answer));
        Some(())
    }

    fn pending(&self, run: Runner) -> Option<BTreeSet<usize>> {
        let answer = run(&format!("XPENDING {} g - + {}", self.stream, self.deeds.len()))?;
        let due = self.left(&answer.seen, Deed::Given, &[Deed::Acknowledged]);
        let listed = BTreeSet::from_iter(items(&answer.reply).iter().map(|row| show(&items(row)[0])));
        assert_eq!(listed, due.iter().map(|number| self.ids[number].clone()).collect(), "what is pending is wrong");
        Some(due)
    }

    fn elements(&self, run: Runner) -> Option<Vec<usize>> {
        let answer = run(&format!("LRANGE {} 0 -1", self.list))?;
        let listed = items(&answer.reply).iter().map(number).collect_vec();
        let due = self.left(&answer.seen, Deed::Pushed, &[Deed::Popped]);
        assert!(listed.iter().sorted().eq(&due), "the list has {listed:?} in place of {due:?}");
        self.check_order(&listed);
        Some(listed)
    }

    /// Judges all that a cell has, and has the group read to the end.
    pub fn check(&mut self, run: Runner) -> Option<()> {
        self.elements(run)?;
        self.pending(run)?;
        self.read(self.deeds.len() + 1, run)?;
        self.pending(run).map(drop)
    }
}

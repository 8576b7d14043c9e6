//! Chooses the [precedents](Precedent) of the elements that some work pushes, and judges those of the elements that it pops.
//!
//! A pop gives an element only once this replica has them, where it holds their keys. They then become
//! [causes](cellmesh_forward::Causes) at the client's cell, whose reads may go to another replica.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Dot, Key, Knowledge, Now, Position, Vector, probe};
use cellmesh_forward::Handout;
use cellmesh_map::Cell;
use cellmesh_mesh::View;
use cellmesh_resp::Reply;
use cellmesh_types::{Command, Precedence, Precedent, Verdict};
use itertools::Itertools;
use parking_lot::Mutex;

use super::executor::Locked;
use super::listed::Listed;
use super::{Caller, Executor, Script, Step, Stop};

/// An element has at most this many.
pub(crate) const PRECEDENTS_MAX: usize = 4;
/// A longer key is no precedent, and a longer element names none.
pub(crate) const NAME_BYTES_MAX: usize = u8::MAX as usize;
/// How many keys that share its rarest word an element is compared with.
const CANDIDATES_MAX: usize = 64;
/// A pop at the core waits this long for a precedent that may be out of reach, and then passes over its element.
const PATIENCE: Duration = Duration::from_secs(2);
const WAITS_MAX: usize = 4096;

/// Whether the command's keys can be precedents.
#[inline]
pub(crate) fn saves(command: &Command) -> bool {
    command.is_write && !command.only_removes && !matches!(command.group(), "list" | "stream")
}

/// Whether its arguments after the key become elements.
#[inline]
pub(crate) fn pushes(command: &Command) -> bool {
    matches!(command.name, "lpush" | "rpush" | "lpushx" | "rpushx")
}

/// Its runs of letters and digits.
pub(crate) fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric()).filter(|word| !word.is_empty())
}

/// The same for a key, and the digits that end a word, as in `job17`.
pub(super) fn words_of_key(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    words(key).flat_map(|word| {
        let digits = word.rsplit(|byte| !byte.is_ascii_digit()).next();
        [word].into_iter().chain(digits.filter(|digits| (1..word.len()).contains(&digits.len())))
    })
}

/// Whether each word of the element is one of the key's, as with `17` and `job:17`.
pub(crate) fn names(element: &[u8], key: &[u8]) -> bool {
    words(element).all(|word| words_of_key(key).contains(&word))
}

/// What a cell's pops, and the reads after them, wait for.
#[derive(Default)]
pub(crate) struct Waits {
    /// When the first began to wait for each write.
    began_at: Mutex<BTreeMap<Dot, Duration>>,
    listed: Listed,
}

impl Waits {
    fn since(&self, dot: Dot, now: Duration) -> Duration {
        let mut waits = self.began_at.lock();
        if waits.len() >= WAITS_MAX {
            waits.clear();
        }
        *waits.entry(dot).or_insert(now)
    }
}

/// The precedents of one command or script, over all its tries.
#[derive(Default)]
pub(crate) struct Precedents {
    /// Whether its reads may wait, as under any mode but `LOCAL`.
    pub follows_listed: std::cell::Cell<bool>,
    /// Most work needs none.
    state: RefCell<Option<Box<State>>>,
}

#[derive(Default)]
struct State {
    /// Whether each write that the replica's knowledge lacks has been fetched.
    are_fetched: BTreeMap<(Blob, Dot), bool>,
    this_try: Try,
}

#[derive(Default)]
struct Try {
    /// The keys that an element may name, by each of their words.
    by_word: BTreeMap<Blob, Vec<Precedent>>,
    /// Those that have been added since the last push.
    unindexed: Vec<Precedent>,
    /// The key that the script has changed last, unless it has pushed since.
    last: Option<Blob>,
    /// The script's own keys that have become precedents.
    promised: Vec<Blob>,
    may_push: bool,
    /// The writes that pops lack, and those that reads of [listed](super::listed) keys do, each with whether it may come unannounced.
    unknown: Vec<(Blob, Dot)>,
    unread: Vec<((Blob, Dot), bool)>,
    handout: Handout,
}

/// The same, for the data types to ask.
pub(super) struct Judge<'a>(&'a Precedents, &'a Executor);

impl Precedents {
    #[inline]
    pub(super) fn at<'a>(&'a self, executor: &'a Executor) -> Judge<'a> {
        Judge(self, executor)
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        change(self.state.borrow_mut().get_or_insert_default())
    }

    /// Adds a write that an element may name.
    pub fn offer(&self, precedent: Precedent) {
        if precedent.key.len() <= NAME_BYTES_MAX {
            self.change(|state| state.this_try.unindexed.push(precedent));
        }
    }

    /// Adds the earlier writes of a script's connection. It must be one that the client may have made.
    pub(super) fn offer_earlier(&self, script: &Script, (executor, caller): (&Executor, Caller)) {
        self.change(|state| state.this_try.may_push = true);
        for step in &script.steps {
            if let Step::After(it) = step
                && executor
                    .permit(caller, Some(&mut [Position::of(&it.key)].into_iter()), |user| {
                        user.check_key(&it.key, false, true)
                    })
                    .is_ok()
            {
                self.offer((**it).clone());
            }
        }
    }

    /// Says that a command of the script has run, and that this is a key of it which the script has changed.
    pub fn note_change(&self, command: &Command, key: &[u8]) {
        if !self.state.borrow().as_ref().is_some_and(|state| state.this_try.may_push) {
            return;
        }
        if pushes(command) {
            self.change(|state| state.this_try.last = None);
        } else if saves(command) && key.len() <= NAME_BYTES_MAX {
            let key = Blob::new(key);
            self.change(|state| state.this_try.last = Some(key.clone()));
            self.offer(Precedent { key, dot: None });
        }
    }

    /// Gives the script's dot to the precedents that it has not changed after all, so that none is waited for in vain.
    pub(super) fn keep_promises(&self, locked: &mut Locked) {
        for key in self.state.borrow().iter().flat_map(|state| &state.this_try.promised) {
            if let Some((recorder, set)) =
                locked.get_mut(&**key).filter(|it| !it.has_changed()).zip(Command::find(b"set"))
            {
                recorder.touch(set);
            }
        }
    }

    /// Whether a pop or a read has found no verdict. The try must then keep nothing.
    #[inline]
    pub fn is_unknown(&self) -> bool {
        self.state.borrow().as_ref().is_some_and(|state| state.this_try.unknown.len() + state.this_try.unread.len() > 0)
    }

    /// Tries a command until it has all its verdicts.
    #[inline]
    pub(super) fn settle<T>(
        &self,
        executor: &Executor,
        asker: (u64, bool),
        now: Now,
        run: impl Fn() -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        loop {
            let result = run()?;
            if !self.is_unknown() {
                return Ok(result);
            }
            self.find_out(executor, asker, now)?;
        }
    }

    /// Fetches what the last try lacked, with no key locked. It is [`Stop::Busy`] while the next is to wait, as of pops only a leader's does.
    #[cold]
    pub(super) fn find_out(
        &self,
        executor: &Executor,
        (reader, is_decided): (u64, bool),
        now: Now,
    ) -> Result<(), Stop> {
        let (view, mut must_wait) = (executor.view.load(), false);
        let Try { unknown, unread, .. } = self.change(|state| std::mem::take(&mut state.this_try));
        let lacks = |key: &Blob, dot: Dot| {
            let is_fetched = executor.poll_cover(key, &write_at(key, dot), reader, Waker::noop(), now);
            self.change(|state| state.are_fetched.insert((key.clone(), dot), is_fetched));
            !is_fetched
        };
        for (key, dot) in unknown {
            if lacks(&key, dot) && is_decided && !executor.is_field() {
                let is_coming = writer(&view, dot).is_some_and(|it| it.is_core() && view.linked.contains(it.name()));
                must_wait |= is_coming || now.uptime < executor.waits_of_pops.since(dot, now.uptime) + PATIENCE;
            }
        }
        for ((key, dot), is_new) in unread {
            let in_reach = executor.ahead.goal(&Border::around_key(Position::of(&key), &key));
            must_wait |= lacks(&key, dot) && (is_new || in_reach.covers_all(&write_at(&key, dot)));
        }
        if must_wait { Err(Stop::Busy) } else { Ok(()) }
    }

    /// Ends a try, and gives what its client's cell must learn with the reply.
    #[inline]
    pub fn end_try(&self) -> Option<Box<Handout>> {
        let Try { handout, .. } = std::mem::take(&mut self.state.borrow_mut().as_mut()?.this_try);
        (!handout.is_empty()).then(|| handout.into())
    }
}

impl Precedence for Judge<'_> {
    fn of_push(&self, element: &[u8]) -> Vec<Precedent> {
        let mut state = self.0.state.borrow_mut();
        let Some(Try { by_word, unindexed, last, promised, .. }) = state.as_mut().map(|it| &mut it.this_try) else {
            return Vec::new();
        };
        for precedent in unindexed.drain(..) {
            words_of_key(&precedent.key)
                .for_each(|word| by_word.entry(word.into()).or_default().push(precedent.clone()));
        }
        let words = words(if element.len() <= NAME_BYTES_MAX { element } else { b"" });
        let sharing = words.map(|word| by_word.get(&Blob::new(word)).map_or(&[][..], Vec::as_slice));
        let candidates = sharing.min_by_key(|it| it.len()).unwrap_or_default().iter().rev().take(CANDIDATES_MAX);
        let named = candidates.filter(|it| names(element, &it.key)).unique_by(|it| &it.key);
        let mut chosen = named.take(PRECEDENTS_MAX).cloned().collect_vec();
        if chosen.is_empty() {
            chosen.extend(last.clone().map(|key| Precedent { key, dot: None }));
        }
        promised.extend(chosen.iter().filter(|it| it.dot.is_none()).map(|it| it.key.clone()));
        chosen
    }

    #[inline]
    fn review(&self, command: &Command, args: &[&[u8]], keys: &mut [&mut dyn Key], reply: &Reply) {
        let listed = &self.1.waits_of_pops.listed;
        let may_list = matches!(command.group(), "sortedset" | "set" | "list") && !matches!(reply, Reply::Integer(_));
        let may_lack = !command.is_write && keys.first().is_some_and(|key| listed.has_any(key.clock_ms()));
        if !may_list && !may_lack {
            return;
        }
        for (name, key) in command.keys(args).into_iter().zip(keys) {
            if may_lack && self.0.follows_listed.get() {
                let (lacked, is_new) = listed.lacked_by(name, *key);
                for write in lacked.dots().map(|dot| (Blob::new(name), dot)) {
                    self.0.change(|State { are_fetched, this_try }| {
                        this_try.unread.extend((!are_fetched.contains_key(&write)).then_some((write, is_new)));
                    });
                }
            }
            may_list.then(|| listed.note(self.1, (name, *key), reply));
        }
    }

    fn judge(&self, push: Dot, age_ms: u64, precedents: Vec<Precedent>) -> Verdict {
        let (executor, view) = (self.1, self.1.view.load());
        if Duration::from_millis(age_ms) > executor.config.horizon {
            return Verdict::Given;
        }
        let writes = precedents.into_iter().take(PRECEDENTS_MAX).map(|it| (it.key, it.dot.unwrap_or(push)));
        let known = executor.replica.published().knowledge;
        let is_here = |(key, dot): &(Blob, Dot)| known.covers_all(&write_at(key, *dot));
        let writes = writes.filter(|write| is_here(write) || may_come(&view, push, write)).collect_vec();
        self.0.change(|State { are_fetched, this_try }| {
            let lacked = writes.iter().filter(|write| view.serves(Position::of(&write.0)) && !is_here(write));
            let verdicts = lacked.map(|write| match are_fetched.get(write) {
                // That includes a push of this very script.
                _ if write.1.actor == executor.replica.actor() => Verdict::Given,
                Some(true) => Verdict::Given,
                Some(false) if write.1.actor == push.actor => Verdict::WithheldWithLater,
                Some(false) => Verdict::Withheld,
                None => {
                    this_try.unknown.push(write.clone());
                    Verdict::Unknown
                }
            });
            let verdict = verdicts.max().unwrap_or(Verdict::Given);
            if verdict == Verdict::Given {
                for (key, dot) in writes.into_iter().filter(|(_, dot)| !dot.is_pending()) {
                    this_try.handout.writes.push((Position::of(&key), dot));
                    // An element that is moved keeps them.
                    this_try.unindexed.push(Precedent { key, dot: Some(dot) });
                }
            } else if verdict != Verdict::Unknown {
                probe!("session: a pop passes over an element that came before its precedent");
                this_try.handout.has_withheld = true;
            }
            verdict
        })
    }
}

fn write_at(key: &[u8], dot: Dot) -> Knowledge {
    vec![(Border::around_key(Position::of(key), key), Vector::from_iter([dot]))].into()
}

fn writer(view: &View, dot: Dot) -> Option<&Cell> {
    let map = view.map.as_ref()?;
    map.cell(dot.actor.writer(map.cells().map(Cell::name))?)
}

/// Whether a write is worth waiting for. A field cell may be stolen, so its pushes count only for keys that it holds.
fn may_come(view: &View, push: Dot, (key, dot): &(Blob, Dot)) -> bool {
    let holds = |cell: &Cell| view.map.iter().any(|map| map.range_at(Position::of(key)).member(cell.name()).is_some());
    writer(view, push).is_some_and(|cell| cell.is_core() || holds(cell))
        && writer(view, *dot).is_some_and(|cell| !cell.is_retired())
        && !view.lost_disks.may_have_taken(dot.actor)
}

//! Chooses the [precedents](Precedent) of the elements that some work pushes, and gathers those of the elements that it pops.
//!
//! They become [causes](cellmesh_forward::Causes) at the client's cell. The work's own reads also wait for [listed](super::listed) keys.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Closing, Dot, Key, Knowledge, Now, Position, Unit, Vector};
use cellmesh_forward::Handout;
use cellmesh_mesh::View;
use cellmesh_replica::Refusal;
use cellmesh_resp::Reply;
use cellmesh_types::returned::{self, Identity};
use cellmesh_types::{Command, Popped, Precedence, Precedent, Undoing, parked};
use itertools::Itertools;

use super::executor::Locked;
use super::parking::Whereabouts;
use super::{Caller, Executor, Script, Step, Stop};
use crate::forward::Failure;
use crate::leaders::{Popping, Removed, Stake};

/// An element has at most this many.
pub(crate) const PRECEDENTS_MAX: usize = 4;
/// A longer key is no precedent, and a longer element names none.
pub(crate) const NAME_BYTES_MAX: usize = u8::MAX as usize;
/// How many keys that share its rarest word an element is compared with.
const CANDIDATES_MAX: usize = 64;
/// The precedents of an older element have come, or have been announced, or are out of reach. It allows for clocks that differ.
const YOUTH_MS: u64 = 8000;

/// Whether the keys that the command writes can be precedents of the elements that name them.
#[inline]
pub(crate) fn may_save(command: &Command) -> bool {
    command.is_write && !command.only_removes
}

/// Whether they can be also of one that names none. A list or a stream beside a queue is mostly a log.
#[inline]
pub(crate) fn saves(command: &Command) -> bool {
    may_save(command) && !matches!(command.group(), "list" | "stream")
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
pub(crate) fn words_of_key(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    words(key).flat_map(|word| {
        let digits = word.rsplit(|byte| !byte.is_ascii_digit()).next();
        [word].into_iter().chain(digits.filter(|digits| (1..word.len()).contains(&digits.len())))
    })
}

/// Whether each word of the element is one of the key's, as with `17` and `job:17`.
pub(crate) fn names(element: &[u8], key: &[u8]) -> bool {
    words(element).all(|word| words_of_key(key).contains(&word))
}

/// The precedents of one command or script, over all its tries.
#[derive(Default)]
pub(crate) struct Precedents {
    /// Whether its reads may wait, as under any mode but `LOCAL`.
    pub follows_listed: std::cell::Cell<bool>,
    /// Whether it is to be known which elements it takes.
    pub lists_takes: std::cell::Cell<bool>,
    /// Whether it is a lone pop that keeps a pledge of them.
    pub pledges: std::cell::Cell<bool>,
    /// Whether a command of this try has [taken something into its reply](Command::takes_into_reply).
    pub has_given: std::cell::Cell<bool>,
    /// Most work needs none.
    state: RefCell<Option<Box<State>>>,
}

#[derive(Default)]
struct State {
    /// The writes that reads wait for no longer.
    settled: BTreeSet<(Blob, Dot)>,
    /// Those of them that have only just been merged here, so that other homes may have no word of them yet.
    merged: BTreeSet<(Blob, Dot)>,
    /// One that the last try has found, and must wait for.
    awaited: Option<(Blob, Dot)>,
    /// The lists whose parked elements have been seen to.
    attended: BTreeSet<Blob>,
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
    /// The writes that reads of listed keys lack, each with whether it may come unannounced.
    unread: Vec<((Blob, Dot), bool)>,
    /// The precedents for which pops have failed, and the lists that those were to take from.
    lacked: Vec<(Blob, Dot)>,
    popped: BTreeSet<Blob>,
    has_new_lacked: bool,
    /// The lists whose parked elements this cell has yet to judge.
    unwatched: Vec<Blob>,
    handout: Handout,
    /// By their queues, the writes that made the elements which it hands out.
    given: Vec<(Position, Vector)>,
    /// The elements that it has taken, with where their keys lie.
    taken: Vec<(Position, Removed)>,
    /// What puts back those that are to be pledged, and each of them as `taken` has it.
    pledged: Option<(Undoing, Vec<u64>)>,
    /// Those that are to be noted as [spent](super::spent).
    spent: Vec<(Position, Identity)>,
}

/// The same, for the data types to ask. It knows whether its command spends what it takes.
pub(super) struct Judge<'a>(&'a Precedents, &'a Executor, bool);

impl Precedents {
    #[inline]
    pub(super) fn at<'a>(&'a self, executor: &'a Executor, spends: bool) -> Judge<'a> {
        Judge(self, executor, spends)
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        change(self.state.borrow_mut().get_or_insert_default())
    }

    /// Adds a write that an element may name.
    pub fn offer(&self, precedent: Precedent) {
        if precedent.key.len() <= NAME_BYTES_MAX {
            self.change(|State { this_try: Try { unindexed, .. }, .. }| {
                unindexed.extend((unindexed.last() != Some(&precedent)).then_some(precedent));
            });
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
        }
        if may_save(command) && key.len() <= NAME_BYTES_MAX {
            let key = Blob::new(key);
            saves(command).then(|| self.change(|state| state.this_try.last = Some(key.clone())));
            self.offer(Precedent { key, dot: None });
        }
    }

    /// The elements that this try has taken, in order.
    pub fn taken(&self) -> Vec<(Position, Removed)> {
        self.change(|state| std::mem::take(&mut state.this_try.taken))
    }

    /// What a lone pop has removed in this try, with the precedents of that.
    pub fn popped(&self) -> Option<Popping> {
        self.change(|State { this_try: Try { pledged, unindexed, .. }, .. }| {
            pledged.take().map(|(undoing, elements)| (undoing, elements, std::mem::take(unindexed)))
        })
    }

    /// A command runs again, after its keys have been restored.
    #[inline]
    pub fn forget_pops(&self) {
        if let Some(State { this_try, .. }) = self.state.borrow_mut().as_deref_mut() {
            (this_try.pledged, this_try.spent, this_try.taken) = Default::default();
        }
    }

    /// The elements that this try has spent.
    #[inline]
    pub fn take_spent(&self) -> Vec<(Position, Identity)> {
        self.state.borrow_mut().as_mut().map(|state| std::mem::take(&mut state.this_try.spent)).unwrap_or_default()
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

    /// Whether a read may have missed a listed key, or a list is first to be seen to. The try must then keep nothing.
    #[inline]
    pub fn is_unknown(&self) -> bool {
        self.state.borrow().as_ref().is_some_and(|state| {
            let Try { unread, lacked, unwatched, .. } = &state.this_try;
            !(unread.is_empty() && lacked.is_empty() && unwatched.is_empty())
        })
    }

    /// Tries a command until it has missed none.
    #[inline]
    pub(super) fn settle<T>(
        &self,
        executor: &Executor,
        reader: (u64, Duration),
        now: Now,
        run: impl Fn() -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        loop {
            let result = run()?;
            if !self.is_unknown() {
                return Ok(result);
            }
            self.find_out(executor, reader, now)?;
        }
    }

    /// Fetches what the last try lacked, with no key locked. It is [`Stop::Busy`] while the next is to wait.
    #[cold]
    pub(super) fn find_out(
        &self,
        executor: &Executor,
        (reader, waited): (u64, Duration),
        now: Now,
    ) -> Result<(), Stop> {
        let mut must_wait = false;
        let Try { unread, lacked, popped, unwatched, .. } = self.change(|state| std::mem::take(&mut state.this_try));
        // A disk that takes no more writes must not stop the pops that would empty it.
        let unless_busy = |done: Result<bool, Refusal>| {
            if matches!(done, Err(Refusal::Busy)) { Err(Stop::Busy) } else { Ok(done.unwrap_or(false)) }
        };
        for list in unwatched {
            unless_busy(executor.take_up_parked(&list, now).map(|()| true))?;
            self.change(|state| state.attended.insert(list));
        }
        let lacked = lacked.into_iter().map(|write| (executor.verdict_on(&write, now), write)).collect_vec();
        let has_any = |whereabouts| lacked.iter().any(|(its, _)| *its == whereabouts);
        let mut has_parked = false;
        for list in &popped {
            has_parked |= has_any(Whereabouts::Stranded) && unless_busy(executor.park(list, now))?;
        }
        let must_fetch = has_any(Whereabouts::InReach) && !has_parked;
        for (_, write) in lacked.into_iter().filter(|_| !has_parked) {
            if executor.awaits_precedent(&write, reader, now) {
                must_wait = true;
                self.change(|state| state.awaited = Some(write.clone()));
            } else if executor.whereabouts(&write.0, write.1) == Whereabouts::Here {
                // A key that is only fetched is in no other home's reach.
                unless_busy(executor.ahead.merge_fetched(&write.0, now).map(|()| true))?;
                self.change(|state| state.merged.insert(write.clone()));
            }
            self.change(|state| state.settled.insert(write));
        }
        if must_fetch {
            popped.iter().for_each(|list| executor.fetch_precedents(list, reader, now));
        }
        for ((key, dot), is_new) in unread {
            let (write, in_reach) =
                (write_at(&key, dot), executor.ahead.goal(&Border::around_key(Position::of(&key), &key)));
            must_wait |= !executor.poll_cover(&key, &write, reader, Waker::noop(), now)
                && (is_new || in_reach.covers_all(&write));
            self.change(|state| state.settled.insert((key, dot)));
        }
        if must_wait { Err(executor.wait_for_link(waited)) } else { Ok(()) }
    }

    /// A precedent that the last try has found, and must wait for.
    pub(super) fn take_awaited(&self) -> Option<(Blob, Dot)> {
        self.change(|state| state.awaited.take())
    }

    /// Ends a try, and gives what its client's cell must learn with the reply.
    #[inline]
    pub fn end_try(&self, executor: &Executor) -> Option<Box<Handout>> {
        self.has_given.set(false);
        let Try { mut handout, given, .. } = std::mem::take(&mut self.state.borrow_mut().as_mut()?.this_try);
        handout.origins.extend(given.iter().map(|(queue, pushes)| executor.origin_of(*queue, Some(pushes))));
        (!handout.is_empty()).then(|| handout.into())
    }
}

impl Executor {
    /// A write of this run to several ranges never comes to one in which it changed nothing. The last that did then stands in.
    fn as_made(&self, precedent @ Precedent { key, dot }: &Precedent) -> Option<Precedent> {
        let at = Position::of(key);
        let Some(dot) = dot.filter(|dot| dot.actor == self.replica.actor() && self.view.load().serves(at)) else {
            return Some(precedent.clone());
        };
        let span = Border::around_key(at, key);
        let sequence = self.replica.latest(&span).0.least(&span).get(dot.actor).min(dot.sequence);
        (sequence > 0).then(|| Precedent { key: key.clone(), dot: Some(Dot { sequence, ..dot }) })
    }

    /// What becomes of work that lacks a write. A field cell takes a busy write to wait for its disk, and so would never refuse it.
    pub(super) fn wait_for_link(&self, waited: Duration) -> Stop {
        match self.is_field() && waited >= self.config.forward.leader_wait() {
            true => Failure::Behind.to_string().into(),
            false => Stop::Busy,
        }
    }
}

impl Judge<'_> {
    /// Whether the command would pass over parked elements that nobody here has judged. It must then not run in this try.
    #[inline]
    pub fn finds_unwatched(&self, command: &Command, args: &[&[u8]], keys: &mut [&mut dyn Key]) -> bool {
        if command.group() != "list" || pushes(command) {
            return false;
        }
        let mut has_found = false;
        for (index, key) in keys.iter_mut().enumerate() {
            if parked::has_any(*key) {
                let list = Blob::new(command.keys(args)[index]);
                if !self.1.parking.watches(&list) && !self.0.change(|state| state.attended.contains(&list)) {
                    self.0.change(|state| state.this_try.unwatched.push(list));
                    has_found = true;
                }
            }
        }
        has_found
    }
}

impl Precedence for Judge<'_> {
    fn of_push(&self, queue: &[u8], element: &[u8]) -> Vec<Precedent> {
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
        let named = candidates.filter(|it| *it.key != *queue && names(element, &it.key)).unique_by(|it| &it.key);
        let mut chosen = named.take(PRECEDENTS_MAX).filter_map(|it| self.1.as_made(it)).collect_vec();
        if chosen.is_empty() {
            chosen.extend(last.clone().map(|key| Precedent { key, dot: None }));
        }
        promised.extend(chosen.iter().filter(|it| it.dot.is_none()).map(|it| it.key.clone()));
        chosen
    }

    #[inline]
    fn review(&self, command: &Command, args: &[&[u8]], keys: &mut [&mut dyn Key], reply: &Reply) {
        if reply.is_error() && self.0.is_unknown() {
            self.0.change(|State { this_try, .. }| {
                if std::mem::take(&mut this_try.has_new_lacked) {
                    let lists = command.keys(args).into_iter().take(Stake::key_count(command, args));
                    this_try.popped.extend(lists.map(Blob::new));
                }
            });
        }
        if command.takes_into_reply() && !matches!(reply, Reply::Null | Reply::NullArray | Reply::Error(_)) {
            self.0.has_given.set(true);
        }
        let listed = &self.1.listed;
        let may_list = matches!(command.group(), "sortedset" | "set" | "list") && !matches!(reply, Reply::Integer(_));
        let may_lack = !command.is_write && keys.first().is_some_and(|key| listed.has_any(key.clock_ms()));
        if !may_list && !may_lack {
            return;
        }
        for (name, key) in command.keys(args).into_iter().zip(keys) {
            if may_lack && self.0.follows_listed.get() {
                let (lacked, is_new) = listed.lacked_by(name, *key);
                for write in lacked.dots().map(|dot| (Blob::new(name), dot)) {
                    self.0.change(|State { settled, this_try, .. }| {
                        this_try.unread.extend((!settled.contains(&write)).then_some((write, is_new)));
                    });
                }
            }
            may_list.then(|| listed.note(self.1, (name, *key), reply));
        }
    }

    #[inline]
    fn note_removal(&self, key: &[u8], unit: Option<&Unit>) {
        if self.0.lists_takes.get() {
            self.0.change(|state| state.this_try.taken.push((Position::of(key), Removed::of(unit))));
        }
    }

    #[inline]
    fn note_pop(&self, popped: Popped, unit: &Unit, closings: &[Closing]) {
        if self.0.pledges.get() || self.2 {
            let identity = returned::identity(unit, closings);
            self.0.change(|State { this_try: Try { pledged, spent, .. }, .. }| {
                spent.extend(self.2.then(|| (Position::of(popped.key), identity)));
                if self.0.pledges.get() {
                    let (undoing, elements) =
                        pledged.get_or_insert_with(|| (Undoing::starting_with(popped), Vec::new()));
                    undoing.add(popped, identity);
                    elements.push(Removed::of(Some(unit)).element);
                }
            });
        }
    }

    fn note_given(&self, key: &[u8], unit: &Unit) {
        let queue = Position::of(key);
        self.0.change(|State { this_try: Try { given, .. }, .. }| {
            if given.last().is_none_or(|(last, _)| *last != queue) {
                given.push((queue, Vector::default()));
            }
            let (_, pushes) = given.last_mut().expect("the queue has an entry");
            for version in unit.parts.iter().flat_map(|part| part.versions.iter()) {
                if !pushes.has(version.dot) {
                    *pushes = pushes.with(version.dot);
                }
            }
        });
    }

    fn hand_out(&self, push: Dot, age_ms: u64, precedents: Vec<Precedent>) -> bool {
        let view = self.1.view.load();
        let writes = precedents.into_iter().take(PRECEDENTS_MAX).map(|it| (it.key, it.dot.unwrap_or(push)));
        self.0.change(
            |State { settled, merged, this_try: Try { handout, unindexed, lacked, has_new_lacked, .. }, .. }| {
                for (key, dot) in writes.filter(|(_, dot)| !dot.is_pending()) {
                    if self.0.follows_listed.get()
                        && self.1.lacks_precedent(&key, dot)
                        && !settled.contains(&(key.clone(), dot))
                    {
                        lacked.push((key, dot));
                        *has_new_lacked = true;
                        continue;
                    }
                    let position = Position::of(&key);
                    let is_expected =
                        (age_ms < YOUTH_MS && may_name(&view, push, position)) || merged.contains(&(key.clone(), dot));
                    if is_expected { &mut handout.writes } else { &mut handout.old_writes }.push((position, dot));
                    // An element that is moved keeps them.
                    unindexed.push(Precedent { key, dot: Some(dot) });
                }
                !*has_new_lacked
            },
        )
    }
}

pub(super) fn write_at(key: &[u8], dot: Dot) -> Knowledge {
    vec![(Border::around_key(Position::of(key), key), Vector::from_iter([dot]))].into()
}

/// A false cause holds up reads, and a field cell may be stolen. So its pushes are believed only for keys that it holds.
fn may_name(view: &View, push: Dot, position: Position) -> bool {
    view.map.iter().any(|map| {
        map.range_at(position).members().iter().any(|member| push.actor.is_of(&member.cell))
            || map.cells().any(|cell| cell.is_core() && push.actor.is_of(cell.name()))
    })
}

//! What a [`Script`] needs beyond its data commands: its watches, its publications, and further tries for its programs.

use std::mem::take;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cellmesh_crdt::{Blob, Key, Now, Position, probe};
use cellmesh_replica::{Access, Lsn, Notes};
use cellmesh_resp::{Protocol, Reply, parse_reply};
use cellmesh_types::{Recorder, fingerprint};
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};

use super::executor::{Call, Locked};
use super::moments::Moment;
use super::precedents::Precedents;
use super::stock::Takes;
use super::{Caller, Executor, Gate, Ran, Script, Step, Stop, Work, encode_request, is_short};
use crate::notify::Publication;
pub(crate) use crate::wire::Sighting;

/// Stock may arrive between a program's refused take and the look at what it lacks. Or it may have deleted the stock itself.
const VAIN_SHORTAGES_MAX: usize = 3;
/// A try keeps this much of its commands that may need stock. That is some 40,000 takes or deletions.
const STOCK_BYTES_MAX: usize = 4 << 20;
const TOO_MANY_TAKES: &str = "OOM the script has too many takes and deletions to fetch stock for, and was undone";

/// Programs that must be tried again take turns within a hash slot. Otherwise one could change the other's next key each time.
#[derive(Default)]
pub(crate) struct Turns([(Mutex<()>, AtomicBool); TURNS]);

pub(super) const TURNS: usize = 32;

pub(super) fn turn_of(key: &[u8]) -> usize {
    usize::from(Position::of(key).hash_slot()) % TURNS
}

struct Turn<'a> {
    /// Whether first tries wait too. They could keep moving the time on by which a program names a key.
    holds_all_back: &'a AtomicBool,
    _guard: MutexGuard<'a, ()>,
}

impl Turns {
    fn at(&self, key: &[u8]) -> &(Mutex<()>, AtomicBool) {
        &self.0[turn_of(key)]
    }

    fn take(&self, key: &[u8]) -> Turn<'_> {
        let (lock, holds_all_back) = self.at(key);
        Turn { holds_all_back, _guard: lock.lock() }
    }

    fn let_overtaken_pass(&self, key: &[u8]) {
        self.at(key).1.load(Ordering::Relaxed).then(|| drop(self.take(key)));
    }

    pub(super) fn let_all_overtaken_pass(&self) {
        for (lock, _) in self.0.iter().filter(|(_, holds_all_back)| holds_all_back.load(Ordering::Relaxed)) {
            drop(lock.lock());
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.holds_all_back.store(false, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub(super) struct Trial {
    /// The further keys that programs have turned out to need.
    pub undeclared: Vec<Blob>,
    /// What counts as declared for the programs that declare no key, or none if they are only run to find that.
    pub first_keys: Option<Vec<Blob>>,
    /// The uptime by which its programs must end, over all tries.
    pub ends_at: Option<Duration>,
    /// The error, if a program was undone for good.
    pub failure: Option<String>,
    /// The uptime after which a reply would come too late, and whether a long program was undone for that.
    pub due_at: Option<Duration>,
    pub is_late: bool,
    /// The memory that its programs start with, once one has run out of less.
    pub program_bytes: usize,
    /// Each program keeps its own over the tries if it can, so that it names the same keys by it.
    moments: Vec<Moment>,
    /// How often those have been given a later time.
    moved_count: usize,
    pub has_read_time: bool,
    /// Whether the present try keeps an earlier one's time, and whether any has read a key.
    pub keeps_time: bool,
    pub has_read_keys: bool,
    /// How many programs there are, and how many of them the present try has begun.
    program_count: usize,
    begun_count: usize,
    /// The ids that streams have made for its programs, in order, and how many of them the present try has had.
    pub made_ids: Vec<Option<Blob>>,
    pub made_count: usize,
    /// The commands of the present try that may need stock, and whether a lack of it has refused one.
    stock_steps: Vec<Step>,
    stock_bytes: usize,
    pub is_short: bool,
    pub has_program_published: bool,
    /// Whether the script's cell must first learn of that.
    pub is_unforeseen: bool,
    pub takes: Option<Takes>,
    publications: Vec<Publication>,
    published_bytes: usize,
    /// The keys that it has changed, unless those are just the ones that it names.
    changed: Vec<Position>,
    /// The last change to each key that is watched, or is about to be.
    changes: Vec<(Blob, Lsn)>,
    pub precedents: Precedents,
}

impl Script {
    /// Whether more may come with its reply: messages, or which keys it has changed. It may find some, or only read some.
    pub fn may_attach(&self) -> bool {
        self.may_publish() || (self.is_transaction && !self.reads.keys.is_empty())
    }
}

impl Trial {
    /// Call it after the last step.
    pub fn note_changed(&mut self, script: &Script, locked: &Locked) {
        self.changed.clear();
        if script.may_attach() && !(self.undeclared.is_empty() && locked.values().all(Recorder::has_changed)) {
            self.changed.extend(locked.iter().filter(|(_, key)| key.has_changed()).map(|(name, _)| Position::of(name)));
        }
    }

    /// The moment of the program that begins now.
    ///
    /// The keys were free between two tries, and must not show a later time than its own. So the second try has a new one. A program
    /// that needs more tries may name keys by the time, and keeps it unless its keys may show a later one: another script's, or
    /// a client's.
    pub fn begin_program(&mut self, executor: &Executor, locked: &Locked, now: Now) -> Moment {
        if let (0, Some(&first)) = (self.begun_count, self.moments.first()) {
            self.keeps_time = self.moved_count > 0
                && self.has_read_time
                && !(self.has_read_keys && executor.moments.has_told_later(first))
                && !locked.keys().any(|key| executor.moments.is_overtaken(first, key));
            if !self.keeps_time {
                self.moved_count += usize::from(self.has_read_time);
                self.moments.iter_mut().for_each(|moment| moment.move_to(executor.next_moment(now)));
            }
        }
        self.begun_count += 1;
        self.moments.resize_with(self.moments.len().max(self.begun_count), || executor.next_moment(now));
        self.moments[self.begun_count - 1]
    }

    /// Notes that a program has come to its end with all of its keys locked.
    pub fn end_program(&self, executor: &Executor, locked: &Locked) {
        if self.has_read_time && self.begun_count == self.program_count {
            locked.keys().for_each(|key| executor.moments.stamp(key));
        }
    }

    /// Runs a data command of a script that has programs, or has waited for stock in vain.
    pub fn run_call(&mut self, call: Call, executor: &Executor, locked: &mut Locked) -> Reply {
        let command = call.command;
        if command.may_concern_stock() && self.stock_bytes <= STOCK_BYTES_MAX {
            let request = encode_request(&call.args);
            self.stock_bytes += request.len() + size_of::<Step>();
            self.stock_steps.push(Step::Command(request));
        }
        let take = self.takes.as_ref().and_then(|_| command.stock_drawn(&call.args));
        let reply = call.run(executor, locked, Some(&self.precedents));
        self.is_short |=
            is_short(&reply) || (reply.is_error() && command.may_concern_stock() && !command.is_of_stock());
        match self.takes.as_mut().zip(take) {
            Some((takes, (key, amount))) => takes.judge(key, amount, reply),
            None => reply,
        }
    }

    pub fn publish(&mut self, publication: Publication) -> Result<(), Reply> {
        self.published_bytes += publication.bytes();
        Publication::check_size(self.published_bytes).map(|()| self.publications.push(publication))
    }

    fn sighting(&self, name: &Blob, locked: &mut Locked) -> Option<Sighting> {
        let key = locked.get_mut(&**name)?;
        let (_, changed_at) = self.changes[self.changes.binary_search_by_key(&name, |(name, _)| name).ok()?];
        Some(Sighting { actor: key.actor(), fingerprint: fingerprint(key), changed_at: changed_at.0 })
    }

    /// Whether a watched key has changed, or is now judged by another cell.
    pub fn is_tripped(&self, script: &Script, locked: &mut Locked) -> bool {
        script.watched.iter().any(|(name, then)| {
            then.zip(self.sighting(name, locked)).is_none_or(|(then, now)| {
                (then.actor, then.fingerprint) != (now.actor, now.fingerprint) || then.changed_at < now.changed_at
            })
        })
    }

    /// Runs a step that is no data command. With no reply, the script must be undone.
    pub fn run(
        &mut self,
        step: &Step,
        at: (&Executor, Caller),
        (locked, notes): (&mut Locked, &mut Notes),
        now: Now,
    ) -> Option<Reply> {
        Some(match step {
            Step::Command(_)
            | Step::Reach(_)
            | Step::Insist
            | Step::After(_)
            | Step::Claim(_)
            | Step::Publishes
            | Step::FirstKey(_) => {
                unreachable!("the executor sees to those")
            }
            Step::Answered(reply) => parse_reply(reply).ok().flatten().map_or(Reply::Null, |(reply, _)| reply),
            Step::Program(program) => return program.run(at, (locked, notes), self, now),
            Step::Publish(publication, count) => {
                let permitted = at.0.permit(at.1, None, |user| publication.check(user)).map_err(Reply::error);
                permitted.and_then(|()| self.publish((**publication).clone())).err().unwrap_or(Reply::count(*count))
            }
            Step::Watch(name) => {
                Reply::bulk(postcard::to_stdvec(&self.sighting(name, locked)).expect("it is plain data"))
            }
        })
    }
}

impl Executor {
    pub(super) fn try_script(
        &self,
        script: &Script,
        (mut caller, gate): (Caller, Gate),
        protocol: Protocol,
        now: Now,
    ) -> Result<Ran, Stop> {
        if self.is_stalled(script, caller, now) {
            return Err(self.wait_for_link(caller.waited));
        }
        let mut trial = Trial { due_at: script.ends_by.filter(|_| !script.is_transaction), ..Trial::default() };
        for key in script.watched_keys() {
            trial.changes.push((key.clone(), self.replica.execute(&[key], Access::Browse, now, |_, _| ())?.lsn));
        }
        trial.changes.sort();
        trial.first_keys = Some(script.first_keys().cloned().collect());
        trial.program_count = script.programs().count();
        script
            .other_keys()
            .next()
            .filter(|_| trial.program_count > 0)
            .inspect(|key| self.turns.let_overtaken_pass(key));
        let (mut turn, mut vain_count) = (None, 0);
        loop {
            let (locked_count, program_bytes) = (trial.undeclared.len(), trial.program_bytes);
            (trial.published_bytes, trial.begun_count, trial.made_count, trial.is_short) = Default::default();
            (trial.stock_bytes, trial.has_program_published) = Default::default();
            let result = self.run_script(script, (&[], &mut trial), caller, protocol, now);
            let (publications, steps) = (take(&mut trial.publications), take(&mut trial.stock_steps));
            let is_unknown = trial.precedents.is_unknown();
            if is_unknown && let Err(stop) = trial.precedents.find_out(self, (caller.writer, caller.waited), now) {
                trial.precedents.take_awaited().into_iter().for_each(|it| self.note_stall(script, caller, it, now));
                return Err(stop);
            }
            let (handout, failure) = (trial.precedents.end_try(self), trial.failure.take().filter(|_| !is_unknown));
            let stop = match (result, failure, &trial.undeclared[locked_count..]) {
                (Ok(ran), ..) => {
                    self.warn_of_mixed_tags(script, &trial, &ran);
                    return Ok(self.send_messages(script, &trial.changed, publications, Ran { handout, ..ran }));
                }
                (_, Some(reason), _) => return Err(reason.into()),
                _ if trial.is_late => Stop::Late,
                _ if trial.is_unforeseen => Stop::Beyond(Vec::new()),
                (_, _, found @ [key, ..]) => {
                    probe!("session: a script is tried again with more keys");
                    let place = script.other_keys().next().unwrap_or(key);
                    let turn = turn.get_or_insert_with(|| self.turns.take(place));
                    turn.holds_all_back.store(trial.moved_count > 1, Ordering::Relaxed);
                    let Err(stop) = gate(found) else { continue };
                    stop
                }
                (Err(Stop::Busy), ..) if is_unknown || trial.program_bytes > program_bytes => continue,
                (Err(Stop::Busy), ..) if trial.is_short && caller.awaits_stock => {
                    if trial.stock_bytes > STOCK_BYTES_MAX {
                        return Err(TOO_MANY_TAKES.to_owned().into());
                    }
                    let needs = Work::Script(Script { steps, ..Script::default() }.into());
                    if !self.lacking_stock(&needs, now).is_empty() {
                        return Err(Stop::Short(needs.into()));
                    }
                    vain_count += 1;
                    caller.awaits_stock = vain_count < VAIN_SHORTAGES_MAX;
                    continue;
                }
                (Err(stop), ..) => stop,
            };
            if matches!(stop, Stop::NotServed) && self.serves_only_declared(script, &trial) {
                self.host.note_transaction(Position::of(&trial.undeclared[0]));
                return Err(Stop::Failed(
                    "BEHIND the script was undone, since its hash tag has just been split".into(),
                ));
            }
            return Err(stop);
        }
    }

    fn warn_of_mixed_tags(&self, script: &Script, trial: &Trial, ran: &Ran) {
        let is_atomic = script.is_transaction || script.programs().next().is_some();
        if is_atomic && !ran.positions.iter().map(|position| position.tag_range()).all_equal() {
            self.warning_of_mixed_tags.call_once(|| {
                let keys = [Work::Script(script.clone().into()).keys(), trial.undeclared.clone()].concat();
                let apart = keys.iter().map(|key| &**key).unique_by(|key| Position::of(key).tag_range()).next_array();
                apart.into_iter().for_each(|keys| self.host.note_mixed_tags(keys));
            });
        }
    }

    fn send_messages(&self, script: &Script, changed: &[Position], publications: Vec<Publication>, ran: Ran) -> Ran {
        if script.returns_messages
            && !(publications.is_empty() && changed.is_empty())
            && let reply = Publication::attach(changed, &publications, &ran.reply)
            && reply.len() <= self.config.reply_bytes_max
        {
            return Ran { reply, ..ran };
        }
        // Its session may be at another cell, and so has not waited for room here.
        if !publications.is_empty() && !self.channels.is_overrun() {
            return Ran { lsn: ran.lsn.max(self.channels.post(publications, ran.lsn, self)), ..ran };
        }
        ran
    }

    /// Whether a tag is split between the keys that a program has declared and those that it has found.
    fn serves_only_declared(&self, script: &Script, trial: &Trial) -> bool {
        let view = self.view.load();
        let serves = |key: &Blob| view.serves(Position::of(key));
        script.other_keys().all(serves) && !trial.undeclared.iter().all(serves)
    }
}

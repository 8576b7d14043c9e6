//! What a [`Script`] needs beyond its data commands: its watches, its publications, and further tries for its programs.

use std::time::Duration;

use cellmesh_crdt::{Blob, Key, Now, Position, probe};
use cellmesh_replica::{Access, Lsn};
use cellmesh_resp::{Protocol, Reply, parse_reply};
use cellmesh_types::fingerprint;
use itertools::Itertools;
use parking_lot::Mutex;

use super::executor::Locked;
use super::moments::Moment;
use super::{Caller, Executor, Ran, Script, Step, Stop, Work};
use crate::notify::Publication;
pub(crate) use crate::wire::Sighting;

/// Programs that must be tried again take turns within a hash slot. Otherwise one could change the other's next key each time.
#[derive(Default)]
pub(crate) struct Turns([Mutex<()>; 32]);

#[derive(Default)]
pub(super) struct Trial {
    /// The further keys that programs have turned out to need.
    pub undeclared: Vec<Blob>,
    /// The uptime by which its programs must end, over all tries.
    pub ends_at: Option<Duration>,
    /// The error, if a program was undone for good.
    pub failure: Option<String>,
    /// Each program has the same in every try, so that it names the same keys by them.
    moments: Vec<Moment>,
    /// How many programs the present try has begun.
    begun_count: usize,
    publications: Vec<Publication>,
    published_bytes: usize,
    /// The last change to each key that is watched, or is about to be.
    changes: Vec<(Blob, Lsn)>,
}

impl Trial {
    /// The moment of the program that begins now.
    pub fn begin_program(&mut self, executor: &Executor, now: Now) -> Moment {
        self.begun_count += 1;
        self.moments.resize_with(self.moments.len().max(self.begun_count), || executor.next_moment(now));
        self.moments[self.begun_count - 1]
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
    pub fn run(&mut self, step: &Step, at: (&Executor, Caller), locked: &mut Locked, now: Now) -> Option<Reply> {
        Some(match step {
            Step::Command(_) => unreachable!("the executor runs those"),
            Step::Answered(reply) => parse_reply(reply).ok().flatten().map_or(Reply::Null, |(reply, _)| reply),
            Step::Program(program) => return program.run(at, locked, self, now),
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
        caller: Caller,
        protocol: Protocol,
        now: Now,
    ) -> Result<Ran, Stop> {
        let mut trial = Trial::default();
        for key in script.watched_keys() {
            trial.changes.push((key.clone(), self.replica.execute(&[key], Access::Browse, now, |_, _| ())?.lsn));
        }
        trial.changes.sort();
        let mut turn = None;
        loop {
            let locked_count = trial.undeclared.len();
            let result = self.run_script(script, (&[], &mut trial), caller, protocol, now);
            let publications = std::mem::take(&mut trial.publications);
            match (result, trial.failure.take(), trial.undeclared.first()) {
                (Ok(ran), ..) => {
                    self.warn_of_mixed_tags(script, &trial, &ran);
                    return Ok(self.send_messages(script, publications, ran));
                }
                (_, Some(reason), _) => return Err(reason.into()),
                (Err(Stop::NotServed), _, Some(key)) if self.serves_only_declared(script, &trial) => {
                    self.host.note_transaction(Position::of(key));
                    return Err(Stop::Failed(
                        "BEHIND the script was undone, since its hash tag has just been split".into(),
                    ));
                }
                (_, _, Some(key)) if trial.undeclared.len() > locked_count => {
                    probe!("session: a script is tried again with more keys");
                    let turns = &self.turns.0;
                    turn =
                        turn.or_else(|| Some(turns[usize::from(Position::of(key).hash_slot()) % turns.len()].lock()));
                    (trial.published_bytes, trial.begun_count) = (0, 0);
                }
                (Err(stop), ..) => return Err(stop),
            }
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

    fn send_messages(&self, script: &Script, publications: Vec<Publication>, ran: Ran) -> Ran {
        if script.returns_messages
            && !publications.is_empty()
            && let reply = Publication::attach(&publications, &ran.reply)
            && reply.len() <= self.config.reply_bytes_max
        {
            return Ran { reply, ..ran };
        }
        self.channels.post(publications, ran.lsn);
        ran
    }

    /// Whether a tag is split between the keys that a program has declared and those that it has found.
    fn serves_only_declared(&self, script: &Script, trial: &Trial) -> bool {
        let view = self.view.load();
        let serves = |key: &Blob| view.serves(Position::of(key));
        script.other_keys().all(serves) && !trial.undeclared.iter().all(serves)
    }
}

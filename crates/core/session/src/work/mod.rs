//! The work that a replica does for a session, whether the session is on this cell or another.

mod absences;
mod answered;
mod changes;
mod claims;
mod cover;
mod executor;
mod listed;
mod moments;
mod parking;
pub(crate) mod plain_text;
pub(crate) mod precedents;
mod programs;
mod reach;
mod scan;
mod search;
mod spent;
mod stock;
mod stragglers;
mod term;
mod tickets;
mod tokens;
mod trial;
mod watch;

use std::cell::Cell;

pub(crate) use answered::{Answered, Copies, Counted, Disks, Writes};
use cellmesh_ahead::Freshness;
use cellmesh_crdt::planted::{self, Chore};
use cellmesh_crdt::{Blob, Position};
use cellmesh_map::Stretch;
use cellmesh_replica::Wanted;
use cellmesh_resp::{Args, RequestLimits, RequestParser, write_request};
use cellmesh_types::Command;
pub(crate) use changes::{Changes, ChangesPage, Source};
pub(crate) use claims::{Claim, Claims, Taken};
pub(crate) use executor::{Caller, Executor, Holding, Ran, Stop, encode_reply, removes_elements};
pub(crate) use parking::{Attendant, Parking};
pub(crate) use programs::{FirstKey, Program};
pub(crate) use reach::{FOREIGN_KEY, Gate};
pub(crate) use scan::{CURSOR_STEP, Filter, Page, Purpose, Scan, is_at_cursor};
pub(crate) use search::{Found, Patterns, Scope, Search, positions_of, stretches_of, too_large, too_slow};
pub(crate) use stock::is_short;
pub(crate) use stragglers::{Roundup, StragglerWait};
pub(crate) use term::{Running, Stream, Term};
pub(crate) use tokens::{Attempt, Binding, PassedOn, Recalled, Sent, Token, Tokens};
pub(crate) use trial::Sighting;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use crate::connection::{BEHIND_A_BACKLOG, ReadMode, Reads};
pub(crate) use crate::wire::{Script, Step, Work};

const DRAFT_BYTES_MAX: usize = 16 << 10;

/// A command as its RESP request.
pub(crate) fn encode_request(args: &[&[u8]]) -> Blob {
    encode(args.iter().map(|arg| arg.len() + 16).sum(), |out| write_request(args, out))
}

/// Bytes that come to about this many. A blob is made by copying, so small ones are drafted in a buffer that stays in the cache.
fn encode(likely_bytes: usize, write: impl FnOnce(&mut Vec<u8>)) -> Blob {
    thread_local!(static DRAFT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut draft = DRAFT.take();
    draft.clear();
    draft.reserve(likely_bytes);
    write(&mut draft);
    let blob = Blob::new(&draft);
    (draft.capacity() <= DRAFT_BYTES_MAX).then(|| DRAFT.set(draft));
    blob
}

impl Work {
    /// The keys that it names.
    pub fn keys(&self) -> Vec<Blob> {
        match self {
            Self::Copy(keys, _) => keys.clone(),
            Self::Conflicts(key, _) => vec![key.clone()],
            _ => {
                let others = self.script().into_iter().flat_map(Script::other_keys).cloned();
                self.commands().flat_map(|(command, args)| command.keys(&args)).map(Blob::from).chain(others).collect()
            }
        }
    }

    /// A data command for the leader of that key.
    pub fn deciding(command: &Command, args: &[&[u8]], position: Position, mode: ReadMode) -> Self {
        let (steps, reads) = (vec![Step::Command(encode_request(args))], Reads::of_command(command, args, mode));
        Self::Script(Script { steps, reads, decided_at: Some(position), ..Script::default() }.into())
    }

    pub fn script(&self) -> Option<&Script> {
        if let Self::Script(script) = self { Some(script) } else { None }
    }

    /// Whether it may do more than its data commands say.
    pub fn has_program(&self) -> bool {
        self.script().is_some_and(|script| script.programs().next().is_some())
    }

    /// Where it goes over all keys, as far as the first range of each stretch reaches.
    pub fn scanned(&self) -> &[Stretch] {
        match self {
            Self::Scan(scan) => std::slice::from_ref(&scan.stretch),
            Self::Search(search) => &search.stretches,
            _ => &[],
        }
    }

    /// What its data commands will need from the store.
    pub fn wanted(&self) -> Vec<Wanted> {
        self.commands().flat_map(|(command, args)| wanted(command, &args)).collect()
    }

    /// Its data commands.
    pub fn commands(&self) -> impl Iterator<Item = (&'static Command, Args<'_>)> {
        let (request, steps) = match self {
            Self::Command(request) | Self::Read(request, _) => (Some(request), &[][..]),
            Self::Script(script) => (None, &script.steps[..]),
            _ => (None, &[][..]),
        };
        request.into_iter().chain(steps.iter().filter_map(Step::request)).filter_map(|request| parse(request))
    }

    /// What it reads that a backlog may hold something newer for.
    pub fn reads(&self) -> Reads {
        match self {
            Self::Read(_, mode) | Self::Copy(_, mode) | Self::Conflicts(_, mode) => {
                Reads { keys: self.keys(), mode: *mode }
            }
            Self::Script(script) => script.reads.clone(),
            _ => Reads::default(),
        }
    }

    /// The error that stands in for work that is not current.
    pub fn admit(freshness: Freshness) -> Result<(), String> {
        (freshness == Freshness::Current).then_some(()).ok_or_else(|| BEHIND_A_BACKLOG.to_owned())
    }

    /// The bytes of the client's commands in it.
    pub fn request_bytes(&self) -> usize {
        match self {
            Self::Command(request) | Self::Read(request, _) => request.len(),
            Self::Script(script) => script.steps.iter().map(Step::bytes).sum(),
            _ => 0,
        }
    }
}

impl Script {
    /// Its data commands.
    pub fn commands(&self) -> impl Iterator<Item = (&'static Command, Args<'_>)> {
        self.steps.iter().filter_map(Step::request).filter_map(|request| parse(request))
    }

    pub fn programs(&self) -> impl Iterator<Item = &Program> {
        self.steps.iter().filter_map(|step| if let Step::Program(program) = step { Some(&**program) } else { None })
    }

    /// Whether it reads keys other than to decide on them, as it does those that were watched.
    pub fn looks_at_keys(&self) -> bool {
        !self.reads.keys.is_empty()
            && (self.other_keys().nth(self.watched.len()).is_some()
                || self.commands().any(|(command, args)| command.reads(&args) && !command.decides(&args)))
    }

    pub fn insists(&self) -> bool {
        matches!(self.steps.first(), Some(Step::Insist))
    }

    /// The ticket of its pop's [claim](Claim), if it has one.
    pub fn claim(&self) -> Option<crate::wire::Ticket> {
        if let Some(Step::Claim(ticket)) = self.steps.last() { Some(*ticket) } else { None }
    }

    pub fn may_publish(&self) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Program(_) | Step::Publish(..)))
    }

    fn watched_keys(&self) -> impl Iterator<Item = &Blob> {
        let new = self.steps.iter().filter_map(|step| if let Step::Watch(key) = step { Some(key) } else { None });
        self.watched.iter().map(|(key, _)| key).chain(new)
    }

    /// The keys that it names outside of data commands.
    fn other_keys(&self) -> impl Iterator<Item = &Blob> {
        self.declared_keys().chain(self.first_keys())
    }

    fn declared_keys(&self) -> impl Iterator<Item = &Blob> {
        self.watched_keys().chain(self.programs().flat_map(|program| &program.keys))
    }

    fn first_keys(&self) -> impl Iterator<Item = &Blob> {
        self.steps.iter().filter_map(|step| if let Step::FirstKey(key) = step { Some(key) } else { None })
    }

    /// A hash of its data commands and programs, whatever the case of their names.
    pub fn digest(&self) -> u64 {
        let mut hash = Xxh3::with_seed(self.is_transaction.into());
        for (command, args) in self.commands() {
            hash.update(&args.len().to_le_bytes());
            for arg in [command.word.as_bytes()].iter().chain(&args[1..]) {
                hash.update(&arg.len().to_le_bytes());
                hash.update(arg);
            }
        }
        for Program { source, keys, args, .. } in self.programs() {
            hash.update(&postcard::to_stdvec(&(source, keys, args)).expect("a program is plain data"));
        }
        hash.digest()
    }

    /// A hash of its own messages, or 0 if it has none.
    pub fn digest_of_messages(&self) -> u64 {
        let messages =
            self.steps.iter().filter_map(|step| if let Step::Publish(it, _) = step { Some(it) } else { None });
        messages.flat_map(|it| [&it.channel, &it.text]).fold(0, |seed, bytes| xxh3_64_with_seed(bytes, seed))
    }
}

fn parse(request: &[u8]) -> Option<(&'static Command, Args<'_>)> {
    planted::count_chore(Chore::Pass);
    let args = RequestParser::parse_first(RequestLimits::default(), request)?.args;
    Some((Command::find(args.first()?)?, args))
}

impl Step {
    fn request(&self) -> Option<&Blob> {
        if let Self::Command(request) = self { Some(request) } else { None }
    }

    /// Whether it runs, and does not just say how the others do.
    fn has_reply(&self) -> bool {
        !matches!(
            self,
            Self::Reach(_) | Self::Insist | Self::After(_) | Self::Claim(_) | Self::Publishes | Self::FirstKey(_)
        )
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Command(bytes) | Self::Answered(bytes) | Self::Watch(bytes) | Self::FirstKey(bytes) => bytes.len(),
            Self::Program(program) => program.bytes(),
            Self::Publish(publication, _) => publication.bytes(),
            Self::After(precedent) => precedent.key.len(),
            Self::Reach(_) | Self::Insist | Self::Publishes | Self::Claim(_) => 0,
        }
    }
}

/// What a data command will need from the store.
pub(crate) fn wanted(command: &Command, args: &[&[u8]]) -> Vec<Wanted> {
    let mut units = command.likely_units(args);
    command.keys(args).into_iter().map(|key| Wanted { key: key.into(), units: std::mem::take(&mut units) }).collect()
}

//! The table of data commands: how each is called, which keys it names, and how it is run.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use cellmesh_crdt::Key;
use cellmesh_resp::{Reply, parse_integer};
use foldhash::fast::FixedState;
use itertools::Itertools;
use smallvec::SmallVec;

use crate::arguments::{self, Args};
use crate::commands::streams::reading::Request;
use crate::deciding::{Dependence, Depends};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::lost::Needs;
use crate::memory_key::MemoryKey;
use crate::precedents::Precedence;
use crate::stock::{self, Nowhere, Site};
use crate::{commands, finals, index};

/// The largest reply that any cell sends.
const GATHERED_BYTES_MAX: usize = 256 << 20;

/// The writes that only take away or set a deadline, which a full disk still takes.
const REMOVALS: &[&str] = &[
    "del",
    "unlink",
    "getdel",
    "delifeq",
    "expire",
    "pexpire",
    "expireat",
    "pexpireat",
    "hdel",
    "hgetdel",
    "srem",
    "spop",
    "zrem",
    "zpopmin",
    "zpopmax",
    "zmpop",
    "zremrangebyrank",
    "zremrangebyscore",
    "zremrangebylex",
    "edge.del",
    "json.del",
    "json.forget",
    "json.clear",
    "json.arrpop",
    "json.arrtrim",
    "bzpopmin",
    "bzpopmax",
    "bzmpop",
    "lpop",
    "rpop",
    "lmpop",
    "blpop",
    "brpop",
    "blmpop",
    "lrem",
    "ltrim",
    "xdel",
    "xtrim",
    "xack",
];

/// The distinct keys of one command, in order of first mention.
pub type KeyNames<'a> = SmallVec<[&'a [u8]; 4]>;

/// What a few commands need to know of the cell that runs them.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    /// Its part in stock.
    pub site: &'a dyn Site,
    /// For how long a trim spares a late entry.
    pub horizon: Duration,
}

impl Setting<'_> {
    /// That of a cluster whose file names none.
    pub const HORIZON: Duration = Duration::from_hours(10 * 24);
}

/// A command that works on keys.
#[derive(Clone, Copy, Debug)]
pub struct Command {
    /// In lower case.
    pub name: &'static str,
    /// What [`Self::find`] knows it by. That is its name, unless it is a variant, such as a [final](Self::is_final) removal.
    pub word: &'static str,
    /// The number of arguments with the name, as Redis gives it: a negative one is a least number.
    pub arity: i32,
    /// Whether it may change a key.
    pub is_write: bool,
    /// Whether it only takes away, or sets a deadline.
    pub only_removes: bool,
    /// Filled in from the table of families.
    group: &'static str,
    pub(crate) depends: Depends,
    handler: Handler,
}

/// Gets the key, and the arguments after it.
pub(crate) type OneKeyHandler = fn(&mut Entry, Args) -> Outcome;

/// Gets the keys, and the arguments after the command's name.
pub(crate) type ManyKeysHandler = fn(&mut Keys, Args) -> Outcome;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Handler {
    One(OneKeyHandler),
    Many(KeyLayout, ManyKeysHandler),
}

/// Where the keys are among the arguments after a command's name.
#[derive(Clone, Copy, Debug)]
pub(crate) enum KeyLayout {
    /// The first.
    First,
    /// The first two.
    Two,
    /// All but this many at the end.
    AllBut(usize),
    /// The first of each group of this many.
    Every(usize),
    /// A number, then that many keys.
    Counted,
    /// A destination, a number, then that many keys.
    DestinationAndCounted,
    /// Something else, a number, then that many keys.
    CountedSecond,
    /// A number, then that many keys, each with a value.
    CountedPairs,
    /// The first, and what follows the last `STORE` or `STOREDIST` among the options, which start after this many.
    FirstAndStored(usize),
    /// The second, if there is one.
    AfterSubcommand,
    /// The first half of what follows `STREAMS`.
    Streams,
}

impl Command {
    const fn new(name: &'static str, arity: i32, is_write: bool, handler: Handler) -> Self {
        let depends = Depends::Always(Dependence::Decides);
        Self { name, word: name, arity, is_write, only_removes: false, group: "", depends, handler }
    }

    /// The same command over many keys, with another handler.
    pub(crate) fn handled_by(self, handler: ManyKeysHandler) -> Self {
        let Handler::Many(keys, _) = self.handler else { unreachable!("it has one key") };
        Self { handler: Handler::Many(keys, handler), ..self }
    }

    /// A variant that is found by another word. It keeps the name, and so the rights.
    pub(crate) fn varied(self, word: &'static str, handler: Handler) -> Self {
        Self { word, handler, ..self }
    }

    /// Whether it is a removal under `MESH FINAL`.
    #[inline]
    pub fn is_final(&self) -> bool {
        self.word.len() != self.name.len() && self.only_removes
    }

    pub(crate) const fn read(name: &'static str, arity: i32, handler: OneKeyHandler) -> Self {
        Self::new(name, arity, false, Handler::One(handler))
    }

    pub(crate) const fn write(name: &'static str, arity: i32, handler: OneKeyHandler) -> Self {
        Self::new(name, arity, true, Handler::One(handler))
    }

    pub(crate) const fn read_many(name: &'static str, arity: i32, keys: KeyLayout, handler: ManyKeysHandler) -> Self {
        Self::new(name, arity, false, Handler::Many(keys, handler))
    }

    pub(crate) const fn write_many(name: &'static str, arity: i32, keys: KeyLayout, handler: ManyKeysHandler) -> Self {
        Self::new(name, arity, true, Handler::Many(keys, handler))
    }

    /// Every data command but the variants.
    pub fn all() -> impl Iterator<Item = &'static Self> {
        static ALL: LazyLock<Vec<Command>> = LazyLock::new(|| {
            let grouped = |&(group, family): &(_, &'static [Command])| {
                family.iter().map(move |command| Command {
                    group,
                    depends: Depends::of(command),
                    only_removes: REMOVALS.contains(&command.name),
                    ..*command
                })
            };
            commands::FAMILIES.iter().flat_map(grouped).collect()
        });
        ALL.iter()
    }

    /// The command with this [word](Self::word), in any case.
    pub fn find(name: &[u8]) -> Option<&'static Self> {
        static VARIANTS: LazyLock<Vec<Command>> = LazyLock::new(|| finals::commands().collect());
        static BY_WORD: LazyLock<HashMap<&[u8], &Command, FixedState>> =
            LazyLock::new(|| Command::all().chain(&*VARIANTS).map(|it| (it.word.as_bytes(), it)).collect());
        BY_WORD.get(&*arguments::keyword(name)).copied()
    }

    /// The category of its type in Redis' access rules, such as `hash`, or `keyspace` if it takes any type.
    pub fn group(&self) -> &'static str {
        self.group
    }

    /// Checks the number of arguments, the name included, and gives the error reply if it is wrong.
    pub fn check_arity(&self, argument_count: usize) -> Result<(), Reply> {
        let wanted = self.arity.unsigned_abs() as usize;
        let fits = if self.arity < 0 { argument_count >= wanted } else { argument_count == wanted };
        if fits { Ok(()) } else { Err(Failure::wrong_arity(self.name).into()) }
    }

    /// Whether its first argument is its only key, whatever follows.
    pub fn has_one_key(&self) -> bool {
        matches!(self.handler, Handler::One(_) | Handler::Many(KeyLayout::First, _))
    }

    /// The indexes in `args` of the keys, repeats included. `args` starts with the command's name.
    ///
    /// If a number of keys is wrong there may be none, and [`Self::run`] then gives the error.
    pub fn key_positions(&self, args: &[&[u8]]) -> impl Iterator<Item = usize> + use<> {
        let counted = |at: usize| {
            let count = args.get(at).and_then(|text| usize::try_from(parse_integer(text)?).ok());
            at + 1..at + 1 + count.filter(|count| *count < args.len() - at).unwrap_or(0)
        };
        let (destination, rest, step): (_, Range<usize>, _) = match self.handler {
            Handler::One(_) | Handler::Many(KeyLayout::First, _) => (None, 1..2, 1),
            Handler::Many(KeyLayout::Two, _) => (None, 1..3, 1),
            Handler::Many(KeyLayout::AllBut(others), _) => (None, 1..args.len().saturating_sub(others), 1),
            Handler::Many(KeyLayout::Every(step), _) => (None, 1..args.len(), step),
            Handler::Many(KeyLayout::Counted, _) => (None, counted(1), 1),
            Handler::Many(KeyLayout::DestinationAndCounted, _) => (Some(1), counted(2), 1),
            Handler::Many(KeyLayout::CountedSecond, _) => (None, counted(2), 1),
            Handler::Many(KeyLayout::CountedPairs, _) => (None, 2..2 + 2 * counted(1).len(), 2),
            Handler::Many(KeyLayout::FirstAndStored(fixed), _) => {
                let mut options = args.iter().enumerate().skip(1 + fixed);
                let is_store = |(_, word): &(_, &&[u8])| matches!(&*arguments::keyword(word), b"store" | b"storedist");
                let stored = std::iter::from_fn(|| options.find(is_store).and_then(|_| options.next())).last();
                (Some(1), stored.map_or(0..0, |(at, _)| at..at + 1), 1)
            }
            Handler::Many(KeyLayout::AfterSubcommand, _) => (None, 2..3, 1),
            Handler::Many(KeyLayout::Streams, _) => {
                let request = Request::parse(args.get(1..).unwrap_or_default(), self.is_write);
                (None, request.map_or(0..0, |it| 1 + it.keys_at..1 + it.keys_at + it.keys.len()), 1)
            }
        };
        let argument_count = args.len();
        destination.into_iter().chain(rest.step_by(step)).filter(move |position| *position < argument_count)
    }

    /// The index of the argument that says how many keys follow it, if there is one.
    pub fn key_count_position(&self) -> Option<usize> {
        match self.handler {
            Handler::Many(KeyLayout::Counted | KeyLayout::CountedPairs, _) => Some(1),
            Handler::Many(KeyLayout::DestinationAndCounted | KeyLayout::CountedSecond, _) => Some(2),
            _ => None,
        }
    }

    /// The keyword that its keys follow, if there is one.
    pub fn keyword_before_keys(&self) -> Option<&'static str> {
        matches!(self.handler, Handler::Many(KeyLayout::Streams, _)).then_some("STREAMS")
    }

    /// The keys that [`Self::run`] needs.
    pub fn keys<'a>(&self, args: &[&'a [u8]]) -> KeyNames<'a> {
        match self.handler {
            Handler::One(_) | Handler::Many(KeyLayout::First, _) => args.get(1).into_iter().copied().collect(),
            Handler::Many(..) => {
                let names: KeyNames = self.key_positions(args).map(|position| args[position]).collect();
                let is_plainly_distinct =
                    names.len() <= names.inline_size() && names.iter().tuple_combinations().all(|(a, b)| a != b);
                if is_plainly_distinct { names } else { distinct(names) }
            }
        }
    }

    /// Runs the command on the locked keys that [`Self::keys`] names, in that order. `args` starts with the
    /// command's name. After an error reply, nothing has been written.
    pub fn run(&self, args: &[&[u8]], keys: &mut [&mut dyn Key]) -> Reply {
        self.run_at(&Nowhere, args, keys)
    }

    /// The same at a cell that may have a part in stock.
    pub fn run_at(&self, site: &dyn Site, args: &[&[u8]], keys: &mut [&mut dyn Key]) -> Reply {
        self.run_in(Setting { site, horizon: Setting::HORIZON }, args, keys)
    }

    /// The same with all that a command may ask of its cell.
    pub fn run_in(&self, setting: Setting, args: &[&[u8]], keys: &mut [&mut dyn Key]) -> Reply {
        self.run_after(None, setting, args, keys)
    }

    /// The same where pushes and pops go by [precedents](crate::Precedent).
    pub fn run_after(
        &self,
        precedence: Option<&dyn Precedence>,
        setting: Setting,
        args: &[&[u8]],
        keys: &mut [&mut dyn Key],
    ) -> Reply {
        if let Err(reply) = self.check_arity(args.len()) {
            return reply;
        }
        let outcome = match self.handler {
            Handler::One(handler) => Entry::needing(Needs::Of(self, args), keys[0], |entry| {
                if self.is_write {
                    stock::protect(entry)?;
                }
                (entry.precedence, entry.name) = (precedence, args[1]);
                handler(entry, &args[2..])
            }),
            Handler::Many(_, handler) => {
                let locked = keys.iter_mut().map(|key| &mut **key as &mut dyn Key);
                let mut keys = Keys::new(self.keys(args).into_iter().zip_eq(locked), setting, Needs::Of(self, args));
                keys.precedence = precedence;
                self.check_stock(&mut keys).and_then(|()| handler(&mut keys, &args[1..]))
            }
        };
        let reply = outcome.unwrap_or_else(Reply::from);
        precedence.inspect(|it| it.review(self, args, keys, &reply));
        reply
    }

    /// Runs a read of one key as a part of another command on that key. `args` starts with the key.
    pub(crate) fn run_within(&self, keys: &mut Keys, args: Args) -> Outcome {
        match self.handler {
            Handler::One(handler) => keys.with(args[0], |entry| handler(entry, &args[1..])),
            Handler::Many(_, handler) => handler(keys, args),
        }
    }

    /// Runs a command of one key as the end of its variant. `args` follows the key.
    pub(crate) fn run_on(&self, entry: &mut Entry, args: Args) -> Outcome {
        let Handler::One(handler) = self.handler else { unreachable!("{} has one key", self.name) };
        handler(entry, args)
    }

    /// The reply that the command would get if all its keys were new.
    pub fn run_on_blanks(&self, args: &[&[u8]]) -> Reply {
        let mut blanks = self.keys(args).iter().map(|_| MemoryKey::blank()).collect_vec();
        self.run(args, &mut blanks.iter_mut().map(|key| key as &mut dyn Key).collect_vec())
    }

    /// The error that a write of one key would get if that key were new. It knows no cell, so it is not for stock.
    pub fn rehearse(&self, args: &[&[u8]]) -> Result<(), String> {
        match self.run_on_blanks(args) {
            Reply::Error(text) => Err(text.into()),
            _ => Ok(()),
        }
    }

    /// Refuses a write that may not have one of its keys, before it has changed any.
    fn check_stock(&self, keys: &mut Keys) -> Outcome<()> {
        if !self.is_write || self.is_of_stock() {
            return Ok(());
        }
        for (name, key) in &mut keys.locked {
            if index::tags(*key).has(Kind::Stock) {
                Entry::needing(Needs::None, *key, |entry| match self.is_deletion() {
                    true => stock::check_deletion(entry, name, keys.setting.site),
                    false if self.is_final() => stock::check_final(entry),
                    false => stock::protect(entry),
                })?;
            }
            key.rest();
        }
        Ok(())
    }
}

fn distinct(mut names: KeyNames) -> KeyNames {
    let mut seen = HashSet::with_capacity(names.len());
    names.retain(|name| seen.insert(*name));
    names
}

/// The locked keys of a command that names several, in order of name.
pub(crate) struct Keys<'a> {
    locked: SmallVec<[(&'a [u8], &'a mut dyn Key); 4]>,
    setting: Setting<'a>,
    needs: Needs<'a>,
    precedence: Option<&'a dyn Precedence>,
}

impl<'a> Keys<'a> {
    fn new(keys: impl Iterator<Item = (&'a [u8], &'a mut dyn Key)>, setting: Setting<'a>, needs: Needs<'a>) -> Self {
        let mut keys = Self { locked: keys.collect(), setting, needs, precedence: None };
        keys.locked.sort_unstable_by_key(|(name, _)| *name);
        keys
    }

    pub(crate) fn site(&self) -> &'a dyn Site {
        self.setting.site
    }

    pub(crate) fn horizon_ms(&self) -> u64 {
        self.setting.horizon.as_millis().try_into().unwrap_or(u64::MAX)
    }

    /// One reply for each name. It gives up as soon as they are too large, since all are held in memory.
    pub(crate) fn gather(&mut self, names: Args, read: impl Fn(&mut Entry) -> Reply) -> Outcome {
        let (mut replies, mut bytes) = (Vec::with_capacity(names.len()), 0);
        for name in names {
            let reply = self.with(name, |entry| {
                let reply = read(entry);
                // It is held once more while it is sent.
                entry.take_room(1, size_of::<Reply>() + 2 * reply.wire_bytes());
                reply
            });
            bytes += reply.wire_bytes();
            if bytes > GATHERED_BYTES_MAX {
                return Ok(Reply::error(format!(
                    "ERR the reply is larger than the limit of {GATHERED_BYTES_MAX} bytes"
                )));
            }
            replies.push(reply);
        }
        Ok(Reply::Array(replies))
    }

    /// Works on the key with this name.
    pub(crate) fn with<'b, T>(&'b mut self, name: &[u8], work: impl FnOnce(&mut Entry<'b>) -> T) -> T {
        let index = self.locked.binary_search_by_key(&name, |(name, _)| name);
        let index = index.expect("a command uses only the keys that its layout names");
        let (precedence, name) = (self.precedence, self.locked[index].0);
        Entry::needing(self.needs, self.locked[index].1, |entry| {
            (entry.precedence, entry.name) = (precedence, name);
            work(entry)
        })
    }
}

//! Adding, listing and removing a stream's entries.

use std::sync::LazyLock;

use cellmesh_crdt::Key;
use cellmesh_resp::Reply;
use itertools::Itertools;

use super::NO_KEY;
use crate::arguments::{self, Args, integer, keyword, value_of};
use crate::command::{Command, Keys};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::stream::entries::{self, Header, Stamp, Summary, Tail};
use crate::stream::id::Id;
use crate::stream::lanes::Listed;
use crate::stream::trim::{Threshold, Trim, remove_spent_reprieves};
use crate::stream::{bridges, group};

const NOT_ABOVE: Failure =
    Failure::new("ERR The ID specified in XADD is equal or smaller than the target stream top item");
const EXHAUSTED: Failure = Failure::new("ERR The stream has exhausted the last possible ID, unable to add more items");

#[derive(Clone, Copy, PartialEq)]
enum NewId {
    Made,
    /// Made, and this one if `*` could make it.
    MadeAgain(Id),
    InMillisecond(u64),
    Chosen(Id),
}

impl NewId {
    fn parse(text: &[u8]) -> Outcome<Self> {
        Ok(match text.strip_suffix(b"-*") {
            _ if text == b"*" => Self::Made,
            Some(ms) if !ms.contains(&b'-') => Self::InMillisecond(Id::parse(ms)?.ms),
            _ => Self::Chosen(Id::parse(text)?),
        })
    }

    fn after(self, tail: &Tail, entry: &mut Entry) -> Outcome<Id> {
        let next = tail.highest.next().ok_or(EXHAUSTED);
        let id = match self {
            Self::MadeAgain(id) if tail.may_make(entry, id) => return Ok(id),
            Self::Made | Self::MadeAgain(_) => return tail.make_id(entry).ok_or(EXHAUSTED),
            Self::InMillisecond(ms) if next.as_ref().is_ok_and(|next| next.ms == ms) => return next,
            Self::InMillisecond(ms) => Id { ms, sequence: 0 },
            Self::Chosen(id) => id,
        };
        if id >= next? { Ok(id) } else { Err(NOT_ABOVE) }
    }
}

/// The options of `XADD` and `XTRIM`.
struct Options<'a> {
    trim: Option<Trim>,
    makes_stream: bool,
    id: NewId,
    fields: Args<'a>,
}

impl<'a> Options<'a> {
    fn parse(mut args: Args<'a>, is_adding: bool) -> Outcome<Self> {
        let mut options = Self { trim: None, makes_stream: true, id: NewId::Made, fields: &[] };
        let mut limit = None;
        let unsigned = |text, name: &str| -> Outcome<usize> {
            usize::try_from(integer(text)?).map_err(|_| format!("ERR The {name} argument must be >= 0.").into())
        };
        while let [word, rest @ ..] = args {
            args = match (&*keyword(word), rest) {
                (b"maxlen" | b"minid", [_, ..]) if options.trim.is_some() => {
                    return Err(Failure::new(
                        "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
                    ));
                }
                (name @ (b"maxlen" | b"minid"), [first, ..]) => {
                    let at = usize::from(rest.len() > 1 && matches!(*first, b"~" | b"="));
                    let threshold = match name {
                        b"maxlen" => Threshold::Length(unsigned(rest[at], "MAXLEN")?),
                        _ => Threshold::Id(Id::parse(rest[at])?),
                    };
                    let is_approximate = at == 1 && *first == b"~";
                    let limit = if is_approximate { Trim::DEFAULT_LIMIT } else { usize::MAX };
                    options.trim = Some(Trim { threshold, is_approximate, limit });
                    &rest[at + 1..]
                }
                (b"limit", [count, rest @ ..]) => {
                    limit = Some(unsigned(count, "LIMIT")?);
                    rest
                }
                _ if !is_adding => return Err(Failure::SYNTAX),
                (b"nomkstream", _) => {
                    options.makes_stream = false;
                    rest
                }
                _ => {
                    options.id = NewId::parse(word)?;
                    options.fields = rest;
                    break;
                }
            };
        }
        let complaint = match (&mut options.trim, limit) {
            (None, Some(1..)) => "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy",
            (None, _) if !is_adding => "ERR syntax error, XTRIM must be called with a trimming strategy",
            (_, None) => return Ok(options),
            (Some(trim), Some(limit)) if trim.is_approximate => {
                trim.limit = if limit == 0 { usize::MAX } else { limit };
                return Ok(options);
            }
            _ => "ERR syntax error, LIMIT cannot be used without the special ~ option",
        };
        Err(Failure::new(complaint))
    }
}

impl Command {
    /// Where the id stands among the arguments of an `XADD` that has it made.
    pub fn place_of_made_id(&self, args: &[&[u8]]) -> Option<usize> {
        let options = Options::parse(args.get(2..).filter(|_| self.name == "xadd")?, true).ok()?;
        (options.id == NewId::Made && !options.fields.is_empty()).then(|| args.len() - options.fields.len() - 1)
    }

    /// The `XADD` of a script that is tried again. It is given the id that `*` made in the last try, and no client can name it.
    pub fn xadd_again() -> &'static Self {
        static AGAIN: LazyLock<Command> =
            LazyLock::new(|| Command::find(b"xadd").expect("it is in the table").handled_by(add_again));
        &AGAIN
    }
}

pub(super) fn add(keys: &mut Keys, args: Args) -> Outcome {
    add_with(Options::parse(&args[1..], true)?, keys, args)
}

fn add_again(keys: &mut Keys, args: Args) -> Outcome {
    let options = Options::parse(&args[1..], true)?;
    let id = if let NewId::Chosen(id) = options.id { NewId::MadeAgain(id) } else { options.id };
    add_with(Options { id, ..options }, keys, args)
}

fn add_with(options: Options, keys: &mut Keys, args: Args) -> Outcome {
    arguments::pairs(options.fields).ok_or_else(|| Failure::wrong_arity("xadd"))?;
    if options.id == NewId::Chosen(Id::MIN) {
        return Err(Failure::new("ERR The ID specified in XADD must be greater than 0-0"));
    }
    let horizon_ms = keys.horizon_ms();
    keys.with(args[0], |entry| {
        entry.expect(Kind::Stream)?;
        if !options.makes_stream && !entry.exists() {
            return Ok(Reply::Null);
        }
        let tail = Tail::read(entry);
        let id = options.id.after(&tail, entry)?;
        let added = tail.add(entry, id, options.fields);
        group::pass_over_if_early(entry, added);
        options.trim.map(|trim| trim.run(entry, horizon_ms));
        Ok(id.into())
    })
}

pub(super) fn trim(keys: &mut Keys, args: Args) -> Outcome {
    let trim = Options::parse(&args[1..], false)?.trim.ok_or(Failure::SYNTAX)?;
    let horizon_ms = keys.horizon_ms();
    keys.with(args[0], |entry| entry.expect(Kind::Stream).map(|()| Reply::count(trim.run(entry, horizon_ms))))
}

pub(super) fn delete(entry: &mut Entry, args: Args) -> Outcome {
    entry.expect(Kind::Stream)?;
    if !entry.exists() {
        return Ok(Reply::count(0));
    }
    let ids: Vec<Id> = args.iter().map(|text| Id::parse(text)).try_collect()?;
    let stamps = ids.into_iter().sorted().dedup().filter_map(|id| Some((id, Stamp::read(entry.shown(), id)?)));
    let stamps = stamps.collect_vec();
    let gone = stamps.iter().map(|&(id, Stamp { ticket, .. })| Listed { id, ticket }).collect_vec();
    entries::remove(entry, &gone, |header| &mut header.deleted);
    remove_spent_reprieves(entry, &gone);
    bridges::build(entry, &stamps);
    bridges::remove_spent(entry);
    Ok(Reply::count(gone.len()))
}

pub(super) fn set_id(entry: &mut Entry, args: Args) -> Outcome {
    let smaller = |than: &str| Err(format!("ERR The ID specified in XSETID is smaller than {than}").into());
    let id = Id::parse(args[0])?;
    let (mut added_count, mut deleted, mut options) = (None, Id::MIN, args[1..].iter());
    while let Some(option) = options.next() {
        match &*keyword(option) {
            b"entriesadded" => {
                let count = u64::try_from(integer(value_of(&mut options)?)?);
                added_count = Some(count.map_err(|_| Failure::new("ERR entries_added must be positive"))?);
            }
            b"maxdeletedid" => deleted = Id::parse(value_of(&mut options)?)?,
            _ => return Err(Failure::SYNTAX),
        }
        if id < deleted {
            return smaller("the provided max_deleted_entry_id");
        }
    }
    entry.expect(Kind::Stream)?;
    entry.exists().then_some(()).ok_or(NO_KEY)?;
    let mut header = Header::read(entry.shown());
    if id < header.deleted {
        return smaller("current max_deleted_entry_id");
    }
    if entries::top(entry.shown()).is_some_and(|top| id < top.id) {
        return smaller("the target stream top item");
    }
    if let Some(count) = added_count {
        let too_few = "ERR The entries_added specified in XSETID is smaller than the target stream length";
        header.removed_count = count.checked_sub(Summary::read(entry.shown()).length).ok_or(Failure::new(too_few))?;
    }
    header.last = (id, entry.actor().name_bits());
    header.trimmed = header.trimmed.min(id);
    header.deleted = if deleted == Id::MIN { header.deleted } else { deleted };
    header.write(entry);
    if Stamp::read(entry.shown(), id).is_none() {
        let top = entries::top(entry.shown()).map_or(Id::MIN, |top| top.id);
        bridges::build(entry, &[(id, bridges::of_no_lane(top))]);
    }
    Ok(Reply::OK)
}

pub(super) fn length(entry: &mut Entry, _: Args) -> Outcome {
    entry.expect(Kind::Stream)?;
    Ok(Reply::count(entries::ranks(entry.shown(), Id::MIN, Id::MAX).len()))
}

pub(super) fn range(entry: &mut Entry, args: Args, is_reversed: bool) -> Outcome {
    let first = Id::parse_first(args[usize::from(is_reversed)])?;
    let last = Id::parse_last(args[usize::from(!is_reversed)])?;
    let (mut count, mut options) = (usize::MAX, args[2..].iter());
    while let Some(option) = options.next() {
        if *keyword(option) != *b"count" {
            return Err(Failure::SYNTAX);
        }
        count = integer(value_of(&mut options)?)?.try_into().unwrap_or(0);
    }
    entry.expect(Kind::Stream)?;
    if count == 0 && entry.exists() {
        return Ok(Reply::NullArray);
    }
    let ranks = entries::ranks(entry.shown(), first, last);
    let count = count.min(ranks.len());
    let start = if is_reversed { ranks.end - count } else { ranks.start };
    let mut replies = entries::replies(entry, start..start + count);
    if is_reversed {
        replies.reverse();
    }
    Ok(Reply::Array(replies))
}

//! `cellmesh undelete`: writes back the keys that backups have and the cluster lacks.
//!
//! The cell itself makes sure that a key is still absent, and writes it as it was stored. A large collection goes back
//! a page at a time, and the key says which page it needs next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::{self, Display};

use anyhow::{Context, Result, bail, ensure};
use cellmesh_resp::Reply;
use itertools::{Itertools, izip};

use crate::batch::time_of;
use crate::connection::{Connection, Request, request};
use crate::darkness::Darkness;
use crate::reading::{FIRST_CURSOR, State, ask, ask_bearing, catch_up, for_each_page_of_keys, page, read};
use crate::row::Kind;

const MEMBERS_PER_PAGE: usize = 10_000;
/// About the most of the backups' keys that is held at once.
const BATCH_BYTES: usize = 4 << 20;
/// The cursors of one state of a key all start with the same digest.
const DIGEST_BYTES: usize = 8;

/// Asks the backups whether one of them has seen a key go that another still has.
pub const IS_GONE: &[u8] = b"BACKUPS.GONE";

/// What to get back.
#[derive(clap::Args)]
pub struct UndeleteOptions {
    /// The keys to get back, as a glob pattern
    #[arg(long = "match", value_name = "PATTERN")]
    pub pattern: String,
    /// List what would be written back, and write nothing
    #[arg(long)]
    pub dry_run: bool,
    // It gains the keys without waiting for a ship. It is off because no cell can know what that has removed; turn it on
    // where dark cells remove nothing from these keys, or that is the lesser harm. See journal/undelete.md.
    /// Write keys back though a cell that holds them is dark. What it has removed from them comes back too
    #[arg(long)]
    pub force: bool,
}

/// What became of a key that a backup has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// The cluster lacked it.
    Restored,
    /// The cluster has it as the backup does.
    Same,
    /// Its deadline has passed since the backup.
    Expired,
    /// Another cell's backup has seen it go. Either the backup that has it was behind, or the other is too late.
    Gone,
    /// The cluster has something else there.
    Differs,
    /// Only a part is back. A run with other backups began it, or a client has removed it or made one of its groups meanwhile.
    Unfinished,
    /// The backup has writes that the cluster has not heard of. They would count twice when they came.
    Unmerged,
    /// Some of it may have been issued since.
    Stock,
    /// No one write can give its parts their deadlines.
    EndsInParts,
    /// The cell has refused it, or a page of it, for its size.
    NoRoom,
}

impl Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Restored => "missing",
            Self::Same => "unchanged",
            Self::Expired => "expired since the backup",
            Self::Gone => "deleted in another backup",
            Self::Differs => "existing, but different",
            Self::Unfinished => "unfinished",
            Self::Unmerged => "not merged yet",
            Self::Stock => "stock",
            Self::EndsInParts => "ending in parts",
            Self::NoRoom => "refused for lack of room",
        })
    }
}

/// What a run did.
pub struct Undeleted {
    counts: BTreeMap<Verdict, u64>,
    is_dry_run: bool,
    darkness: Darkness,
    /// What a dry run has found against a real one.
    objection: Option<String>,
}

impl Undeleted {
    /// Lines that name the cells whose writes it could not see.
    pub fn warnings(&self) -> impl Display {
        fmt::from_fn(|out| {
            write!(out, "{}", self.darkness.warnings("the comparison"))?;
            self.objection.iter().try_for_each(|objection| writeln!(out, "a real run would refuse: {objection}"))
        })
    }

    /// Fails if some key was refused, or only a part of it is back.
    pub fn check_complete(&self) -> Result<()> {
        ensure!(
            !self.counts.contains_key(&Verdict::NoRoom),
            "the refused keys are not back; give their replicas more memory or disk space, and run this again"
        );
        ensure!(
            !self.counts.contains_key(&Verdict::Unfinished),
            "only a part of each unfinished key is back; stop its clients, delete it, and run this again"
        );
        Ok(())
    }
}

impl Display for Undeleted {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verb = if self.is_dry_run { "would restore" } else { "restored" };
        write!(out, "{verb} {} keys", self.counts.get(&Verdict::Restored).unwrap_or(&0))?;
        let mut left = self.counts.iter().filter(|(verdict, _)| **verdict != Verdict::Restored);
        left.try_for_each(|(verdict, count)| write!(out, "; left {count} {verdict}"))
    }
}

/// Takes each key that the backups have, and tells `report` what became of it.
pub fn undelete(
    options: &UndeleteOptions,
    backups: &mut dyn Connection,
    cluster: &mut dyn Connection,
    report: &mut dyn FnMut(&[u8], Verdict) -> Result<()>,
) -> Result<Undeleted> {
    let darkness = catch_up(cluster, &options.pattern).context("nothing was written")?;
    let objection = match options.force || !darkness.may_hide_writes() {
        true => None,
        false => objection(&options.pattern, &darkness, backups, cluster).context("nothing was written")?,
    };
    if let Some(objection) = objection.as_ref().filter(|_| !options.dry_run) {
        bail!("nothing was written: {objection}");
    }
    let mut counts = BTreeMap::new();
    let mut report = |key: &[u8], verdict| {
        *counts.entry(verdict).or_default() += 1;
        report(key, verdict)
    };
    let mut job = Job { cluster, is_dry_run: options.dry_run, report: &mut report };
    let done = for_each_page_of_keys(backups, &options.pattern, |backups, keys| job.take_keys(backups, keys));
    done.context("not every key is back; run it again")?;
    Ok(Undeleted { counts, is_dry_run: options.dry_run, darkness, objection })
}

/// Why the missing keys should not be written back now. A removal leaves no trace, so a dark cell's would be undone.
fn objection(
    pattern: &str,
    darkness: &Darkness,
    backups: &mut dyn Connection,
    cluster: &mut dyn Connection,
) -> Result<Option<String>> {
    const FORCE: &str = "add --force to write them back all the same";
    let (mut holders, mut count, mut blindness) = (BTreeSet::new(), 0, None);
    for_each_page_of_keys(backups, pattern, |backups, keys| {
        let mut missing = Vec::new();
        let mut report = |key: &[u8], verdict| {
            missing.extend((verdict == Verdict::Restored).then(|| key.to_vec()));
            Ok(())
        };
        Job { cluster, is_dry_run: true, report: &mut report }.take_keys(backups, keys)?;
        if !missing.is_empty() {
            match darkness.holders_of(cluster, &missing.iter().map(Vec::as_slice).collect_vec()) {
                Ok(dark) => {
                    count += dark.iter().filter(|cells| !cells.is_empty()).count();
                    holders.extend(dark.into_iter().flatten());
                }
                Err(why) => blindness = Some(why),
            }
        }
        Ok(())
    })?;
    Ok(match blindness {
        Some(why) => Some(format!(
            "the cell does not say whether a holder of these keys is dark ({why}); ask as another user, or {FORCE}"
        )),
        None if count == 0 => None,
        None => Some(format!(
            "these dark cells hold {count} of the missing keys, and whatever they have removed from those would come back: {}. \
             Run this again once they have merged or are retired, or {FORCE}",
            holders.iter().join(", ")
        )),
    })
}

/// A value, or a page of a collection.
struct Page {
    kind: Kind,
    /// -1 for none.
    deadline_ms: i64,
    ends_in_parts: bool,
    /// As `KEY.RESTORE` takes them.
    words: Vec<Vec<u8>>,
    next: Option<Vec<u8>>,
}

impl Page {
    /// Gives nothing if the key does not exist.
    fn of(key: &[u8], reply: &Reply) -> Result<Option<Self>> {
        let Some(State { blank, deadline, contents, ends, .. }) = State::of(key, reply)? else { return Ok(None) };
        let (next, words) = match blank.kind {
            Kind::Hash | Kind::Set | Kind::Zset | Kind::Graph | Kind::List | Kind::Stream => page(contents)?,
            _ => (None, std::slice::from_ref(contents)),
        };
        let mut words = words.iter().map(|word| word.as_bytes().unwrap_or_default().to_vec()).collect_vec();
        if blank.kind == Kind::Zset {
            // A small one may come in the order of its scores, or of its members.
            words.as_chunks_mut::<2>().0.sort();
        }
        let deadline_ms = deadline.as_integer().context("a key's deadline is no number")?;
        Ok(Some(Self { kind: blank.kind, deadline_ms, ends_in_parts: !ends.is_empty(), words, next }))
    }

    /// The first page from this cursor on that has anything.
    fn read(connection: &mut dyn Connection, key: &[u8], cursor: &[u8]) -> Result<Option<Self>> {
        let mut cursor = Some(cursor.to_vec());
        while let Some(from) = cursor {
            match Self::of(key, &ask(connection, &[read(key, &from, MEMBERS_PER_PAGE)])?[0])? {
                Some(page) if page.words.is_empty() => cursor = page.next,
                page => return Ok(page),
            }
        }
        Ok(None)
    }

    /// The page after this one, unless the key has ended, gone or changed its type.
    fn following(&self, connection: &mut dyn Connection, key: &[u8]) -> Result<Option<Self>> {
        let Some(cursor) = &self.next else { return Ok(None) };
        Ok(Self::read(connection, key, cursor)?.filter(|next| next.kind == self.kind))
    }
}

/// A page in its stored form, as the write that brings it back.
struct Revival {
    write: Request,
    next: Option<Vec<u8>>,
}

impl Revival {
    fn read(backup: &mut dyn Connection, key: &[u8], cursor: &[u8]) -> Result<Self> {
        let reply = ask(backup, &[request(&[b"KEY.SAVED", key, cursor])])?.remove(0);
        let Some([next, Reply::Bulk(page)]) = reply.as_list() else { bail!("KEY.SAVED replied {reply:?}") };
        Ok(Self { write: request(&[b"KEY.REVIVE", key, page]), next: next.as_bytes().map(<[u8]>::to_vec) })
    }
}

struct Job<'a> {
    cluster: &'a mut dyn Connection,
    is_dry_run: bool,
    report: &'a mut dyn FnMut(&[u8], Verdict) -> Result<()>,
}

impl Job<'_> {
    fn take_keys(&mut self, backup: &mut dyn Connection, keys: &[&[u8]]) -> Result<()> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for key in keys {
            let Some(first) = Page::read(backup, key, FIRST_CURSOR)? else { continue };
            bytes += first.words.iter().map(Vec::len).sum::<usize>();
            batch.push((*key, first));
            if bytes >= BATCH_BYTES {
                self.take_batch(backup, &std::mem::take(&mut batch))?;
                bytes = 0;
            }
        }
        if batch.is_empty() { Ok(()) } else { self.take_batch(backup, &batch) }
    }

    /// Each key comes with its first page in the backup.
    fn take_batch(&mut self, backup: &mut dyn Connection, batch: &[(&[u8], Page)]) -> Result<()> {
        // This comes first: a key that is absent after its writes were seen has been deleted.
        let writes = ask(backup, &batch.iter().map(|(key, _)| request(&[b"KEY.WRITES", key])).collect_vec())?;
        let questions = batch.iter().zip(&writes);
        let questions = questions.map(|((key, _), it)| request(&[b"KEY.SEEN", key, it.as_bytes().unwrap_or_default()]));
        let seen = ask(self.cluster, &questions.collect_vec())?;
        let reads = batch.iter().map(|(key, _)| read(key, FIRST_CURSOR, MEMBERS_PER_PAGE)).collect_vec();
        let (replies, now_ms, mut absent) = (ask(self.cluster, &reads)?, time_of(self.cluster)?, Vec::new());
        let cursors =
            ask(self.cluster, &batch.iter().map(|(key, _)| request(&[b"KEY.UNFINISHED", key])).collect_vec())?;
        for ((key, saved), reply, seen, cursor) in izip!(batch, replies, seen, cursors) {
            let verdict = match Page::of(key, &reply)? {
                _ if saved.kind == Kind::Stock => Verdict::Stock,
                _ if cursor.as_bytes().is_some() => self.resume(backup, key, saved)?,
                Some(live) => self.compare(backup, key, saved, live)?,
                None if seen.as_integer() != Some(1) => Verdict::Unmerged,
                None if ends_in_parts(backup, key, saved)? => Verdict::EndsInParts,
                None if (0..=now_ms).contains(&saved.deadline_ms) => Verdict::Expired,
                None if ask(backup, &[request(&[IS_GONE, key])])?[0].as_integer() == Some(1) => Verdict::Gone,
                None if self.is_dry_run => Verdict::Restored,
                None => {
                    absent.push((*key, saved, Revival::read(backup, key, FIRST_CURSOR)?));
                    continue;
                }
            };
            (self.report)(key, verdict)?;
        }
        let writes = absent.iter_mut().map(|(.., first)| std::mem::take(&mut first.write)).collect_vec();
        for ((key, saved, first), reply) in absent.into_iter().zip(ask_bearing(self.cluster, &writes, is_no_room)?) {
            let verdict = match reply.as_integer() {
                Some(1) => self.finish(backup, key, saved, first.next)?,
                None if is_no_room(&reply) => Verdict::NoRoom,
                // Another client has made the key meanwhile, or this write ran before its answer was lost.
                _ => self.resume(backup, key, saved)?,
            };
            (self.report)(key, verdict)?;
        }
        Ok(())
    }

    /// The cursor of the page that the cluster's key needs next, if it is unfinished.
    fn needed(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(ask(self.cluster, &[request(&[b"KEY.UNFINISHED", key])])?[0].as_bytes().map(<[u8]>::to_vec))
    }

    /// Goes on with a key that some run has begun, or else compares it.
    fn resume(&mut self, backup: &mut dyn Connection, key: &[u8], saved: &Page) -> Result<Verdict> {
        let Some(cursor) = self.needed(key)? else {
            return match Page::read(self.cluster, key, FIRST_CURSOR)? {
                Some(live) => self.compare(backup, key, saved, live),
                None if (0..=time_of(self.cluster)?).contains(&saved.deadline_ms) => Ok(Verdict::Expired),
                None => Ok(Verdict::Differs),
            };
        };
        let second = Revival::read(backup, key, FIRST_CURSOR)?.next;
        match second.is_some_and(|second| second.get(..DIGEST_BYTES) == cursor.get(..DIGEST_BYTES)) {
            false => Ok(Verdict::Unfinished),
            true if self.is_dry_run => Ok(Verdict::Restored),
            true => self.finish(backup, key, saved, Some(cursor)),
        }
    }

    /// Compares a key from its first pages on.
    fn compare(&mut self, backup: &mut dyn Connection, key: &[u8], first: &Page, live: Page) -> Result<Verdict> {
        if (first.kind, first.deadline_ms) != (live.kind, live.deadline_ms) {
            return Ok(Verdict::Differs);
        }
        // The two may end their pages at different members.
        let (mut unmatched, mut live, mut later) = (VecDeque::new(), Some(live), None);
        loop {
            let saved = later.as_ref().unwrap_or(first);
            while let Some(page) = live.take_if(|_| unmatched.len() <= saved.words.len()) {
                live = page.following(self.cluster, key)?;
                unmatched.extend(page.words);
            }
            if !unmatched.drain(..saved.words.len().min(unmatched.len())).eq(saved.words.iter().cloned()) {
                return Ok(Verdict::Differs);
            }
            later = saved.following(backup, key)?;
            match (&later, unmatched.is_empty()) {
                (None, true) => return Ok(Verdict::Same),
                (None, false) | (Some(_), true) => return Ok(Verdict::Differs),
                (Some(_), false) => {}
            }
        }
    }

    /// Writes a collection's pages from this one on. It stops if another client deletes or replaces the key.
    fn finish(
        &mut self,
        backup: &mut dyn Connection,
        key: &[u8],
        saved: &Page,
        mut next: Option<Vec<u8>>,
    ) -> Result<Verdict> {
        let mut verdict = Verdict::Restored;
        while let Some(cursor) = next {
            let page = Revival::read(backup, key, &cursor)?;
            next = page.next;
            let reply = ask_bearing(self.cluster, &[page.write], is_no_room)?.remove(0);
            match reply.as_integer() {
                None if is_no_room(&reply) => return Ok(Verdict::NoRoom),
                Some(1) => {}
                Some(2) => verdict = Verdict::Unfinished,
                // Another run has written the page, or this write ran before its answer was lost.
                _ => {
                    next = self.needed(key)?.filter(|needed| needed.get(..DIGEST_BYTES) == cursor.get(..DIGEST_BYTES));
                    if next.is_none() {
                        let is_whole = self.resume(backup, key, saved)? == Verdict::Same;
                        return Ok(if is_whole { verdict } else { Verdict::Unfinished });
                    }
                    ensure!(next != Some(cursor), "the cell has refused the page that it asks for");
                }
            }
        }
        Ok(verdict)
    }
}

/// Whether a write was refused for its size, so that smaller keys may still fit.
fn is_no_room(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with("OOM") || text.contains("than the limit of"))
}

fn ends_in_parts(backup: &mut dyn Connection, key: &[u8], first: &Page) -> Result<bool> {
    // Without a deadline, nothing of it ends.
    if first.ends_in_parts || first.deadline_ms < 0 {
        return Ok(first.ends_in_parts);
    }
    let mut next = first.following(backup, key)?;
    while let Some(page) = next.take_if(|page| !page.ends_in_parts) {
        next = page.following(backup, key)?;
    }
    Ok(next.is_some())
}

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
use crate::reading::{
    FIRST_CURSOR, KEYS_PER_PAGE, State, ask, ask_bearing, catch_up, for_each_page_of_keys, is_forbidden, page, read,
};
use crate::row::Kind;
use crate::traces::{Traces, is_unknown};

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
    /// The cluster lacked it when an earlier run had to wait, and it is merged with what was written since.
    Merged,
    /// `MESH FINAL` has removed it, or all its members.
    Final,
    /// The cluster has it as the backup does.
    Same,
    /// Its deadline has passed since the backup.
    Expired,
    /// Another cell's backup has seen it go. Either the backup that has it was behind, or the other is too late.
    Gone,
    /// The cluster has something else there.
    Differs,
    /// It may be what dark cells' writes made of a deleted key, and cannot be merged exactly.
    Remade,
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
            Self::Merged => "merged with later writes",
            Self::Final => "removed by MESH FINAL",
            Self::Remade => "existing with only later writes",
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

impl Verdict {
    /// Whether the run writes the key back.
    pub fn is_back(self) -> bool {
        matches!(self, Self::Restored | Self::Merged)
    }
}

/// Takes a key, what became of it, and how many of its members stay out since `MESH FINAL` has removed them.
pub type Report<'a> = &'a mut dyn FnMut(&[u8], Verdict, u64) -> Result<()>;

/// What a run did.
pub struct Undeleted {
    counts: BTreeMap<Verdict, u64>,
    is_dry_run: bool,
    darkness: Darkness,
    /// What a dry run has found against a real one.
    objection: Option<String>,
    has_met_old_cell: bool,
}

impl Undeleted {
    /// Lines that name the cells whose writes it could not see.
    pub fn warnings(&self) -> impl Display {
        fmt::from_fn(|out| {
            write!(out, "{}", self.darkness.warnings("the comparison"))?;
            if self.has_met_old_cell {
                writeln!(out, "cells of release 0.8 also write back what MESH FINAL has removed")?;
            }
            self.objection.iter().try_for_each(|objection| writeln!(out, "a real run would refuse: {objection}"))
        })
    }

    /// Fails if some key that should be back is not, or only a part of it.
    pub fn check_complete(&self) -> Result<()> {
        ensure!(
            !self.counts.contains_key(&Verdict::NoRoom),
            "the refused keys are not back; give their replicas more memory or disk space, and run this again"
        );
        ensure!(
            !self.counts.contains_key(&Verdict::Unfinished),
            "only a part of each unfinished key is back; stop its clients, delete it, and run this again"
        );
        let failures = [
            (Verdict::Unmerged, "let the cell that made their writes merge, or restore it, and run this again"),
            (Verdict::EndsInParts, "export --backup and import bring them back"),
            (
                Verdict::Remade,
                "do not delete them, which would lose those writes; see with export --backup what they had, and add what is missing",
            ),
        ];
        let failures = failures.iter().filter(|(verdict, _)| !self.is_dry_run && self.counts.contains_key(verdict));
        let text = failures
            .map(|(verdict, advice)| format!("the keys that are {verdict} are not back; {advice}"))
            .join(". Also, ");
        ensure!(text.is_empty(), text);
        Ok(())
    }
}

impl Display for Undeleted {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verb = if self.is_dry_run { "would restore" } else { "restored" };
        let (back, left): (Vec<_>, Vec<_>) = self.counts.iter().partition(|(verdict, _)| verdict.is_back());
        write!(out, "{verb} {} keys", back.into_iter().map(|(_, count)| count).sum::<u64>())?;
        left.into_iter().try_for_each(|(verdict, count)| write!(out, "; left {count} {verdict}"))
    }
}

/// Takes each key that the backups have, and tells `report` what became of it.
pub fn undelete(
    options: &UndeleteOptions,
    backups: &mut dyn Connection,
    cluster: &mut dyn Connection,
    report: Report,
) -> Result<Undeleted> {
    let darkness = catch_up(cluster, &options.pattern).context("nothing was written")?;
    let objection = match options.force || !darkness.may_hide_writes() {
        true => None,
        false => objection(options, &darkness, backups, cluster).context("nothing was written back")?,
    };
    if let Some(objection) = objection.as_ref().filter(|_| !options.dry_run) {
        bail!("nothing was written back: {objection}");
    }
    let mut counts = BTreeMap::new();
    let mut report = |key: &[u8], verdict, sealed| {
        *counts.entry(verdict).or_default() += 1;
        report(key, verdict, sealed)
    };
    let mut job = Job::new(cluster, &darkness, options.dry_run, &mut report);
    job.take_all(backups, &options.pattern).context("not every key is back; run it again")?;
    let has_met_old_cell = job.has_met_old_cell;
    Ok(Undeleted { counts, is_dry_run: options.dry_run, darkness, objection, has_met_old_cell })
}

/// Why the missing keys should not be written back now. A removal leaves no trace, so a dark cell's would be undone.
///
/// A real run notes that they are missing, since that cell's writes may make them exist again before the next one.
fn objection(
    options: &UndeleteOptions,
    darkness: &Darkness,
    backups: &mut dyn Connection,
    cluster: &mut dyn Connection,
) -> Result<Option<String>> {
    const FORCE: &str = "add --force to write them back all the same";
    let (mut holders, mut count, mut blindness, mut is_noted) = (BTreeSet::new(), 0, None, true);
    for_each_page_of_keys(backups, &options.pattern, |backups, keys| {
        let mut missing = Vec::new();
        let mut report = |key: &[u8], verdict: Verdict, _| {
            missing.extend(verdict.is_back().then(|| key.to_vec()));
            Ok(())
        };
        Job::new(cluster, darkness, true, &mut report).take_keys(backups, keys, |_, _| true)?;
        if !missing.is_empty() {
            match darkness.holders_of(cluster, &missing.iter().map(Vec::as_slice).collect_vec()) {
                Ok(dark) => {
                    count += dark.iter().filter(|cells| !cells.is_empty()).count();
                    let mut has_holder = dark.iter().map(|cells| !cells.is_empty());
                    missing.retain(|_| has_holder.next() == Some(true));
                    holders.extend(dark.into_iter().flatten());
                }
                Err(why) => blindness = Some(why),
            }
        }
        if !options.dry_run && !missing.is_empty() {
            let writes = ask(backups, &missing.iter().map(|key| request(&[b"KEY.WRITES", key])).collect_vec())?;
            let notes = missing.iter().zip(&writes);
            let notes = notes.map(|(key, it)| request(&[b"KEY.AWAIT", key, it.as_bytes().unwrap_or_default()]));
            let replies = ask_bearing(cluster, &notes.collect_vec(), |it| is_unknown(it) || is_forbidden(it))?;
            is_noted &= replies.iter().all(|reply| reply.as_integer() == Some(1));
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
             {}, or {FORCE}",
            holders.iter().join(", "),
            match (options.dry_run, is_noted) {
                (true, _) =>
                    "Run it now all the same, so that it notes what is missing, and again once they have merged",
                (false, true) =>
                    "Run this again once they have merged or are retired, and it keeps what they have written",
                (false, false) =>
                    "If you wait until they have merged, some keys that they have written cannot come back. Wait all the same",
            }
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

    /// Whether it names all the members that the other does. Only those of a hash, set, ranked list or graph can be written again.
    fn has_members_of(&self, other: &Self) -> bool {
        let (width, name_words) = match self.kind {
            Kind::Set => (1, 1),
            Kind::Hash | Kind::Zset => (2, 1),
            Kind::Graph => (4, 2),
            _ => return false,
        };
        let names: BTreeSet<_> = self.words.chunks_exact(width).map(|member| &member[..name_words]).collect();
        self.kind == other.kind && other.words.chunks_exact(width).all(|member| names.contains(&member[..name_words]))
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
    darkness: &'a Darkness,
    report: Report<'a>,
    has_met_old_cell: bool,
}

impl<'a> Job<'a> {
    fn new(cluster: &'a mut dyn Connection, darkness: &'a Darkness, is_dry_run: bool, report: Report<'a>) -> Self {
        Self { cluster, is_dry_run, darkness, report, has_met_old_cell: false }
    }

    fn take_all(&mut self, backup: &mut dyn Connection, pattern: &str) -> Result<()> {
        let mut queues = Kind::QUEUES.map(|_| Vec::new());
        for_each_page_of_keys(backup, pattern, |backup, keys| {
            self.take_keys(backup, keys, |key, kind| {
                let turn = Kind::QUEUES.iter().position(|queue| *queue == kind);
                turn.inspect(|turn| queues[*turn].push(key.to_vec())).is_none()
            })
        })?;
        queues
            .iter()
            .flat_map(|keys| keys.chunks(KEYS_PER_PAGE))
            .try_for_each(|keys| self.take_keys(backup, &keys.iter().map(Vec::as_slice).collect_vec(), |_, _| true))
    }

    fn take_keys(
        &mut self,
        backup: &mut dyn Connection,
        keys: &[&[u8]],
        mut is_due: impl FnMut(&[u8], Kind) -> bool,
    ) -> Result<()> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for key in keys {
            let Some(first) = Page::read(backup, key, FIRST_CURSOR)?.filter(|it| is_due(key, it.kind)) else {
                continue;
            };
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
        let writes = writes.iter().map(|it| it.as_bytes().unwrap_or_default()).collect_vec();
        let questions = |name| batch.iter().zip(&writes).map(|((key, _), it)| request(&[name, key, it])).collect_vec();
        let seen = ask(self.cluster, &questions(b"KEY.SEEN"))?;
        let traces = Traces::ask(self.cluster, &questions(b"KEY.TRACES"))?;
        self.has_met_old_cell |= traces.iter().any(|traces| traces.is_unknown);
        let reads = batch.iter().map(|(key, _)| read(key, FIRST_CURSOR, MEMBERS_PER_PAGE)).collect_vec();
        let (replies, now_ms, mut absent) = (ask(self.cluster, &reads)?, time_of(self.cluster)?, Vec::new());
        let has_passed = |deadline_ms: i64| (0..=now_ms).contains(&deadline_ms);
        let cursors =
            ask(self.cluster, &batch.iter().map(|(key, _)| request(&[b"KEY.UNFINISHED", key])).collect_vec())?;
        for ((key, saved), reply, seen, cursor, traces, writes) in izip!(batch, replies, seen, cursors, traces, &writes)
        {
            let live = Page::of(key, &reply)?;
            let back = if live.is_some() { Verdict::Merged } else { Verdict::Restored };
            let (left, sealed) = if traces.has_sealed_members { self.count_sealed(backup, key)? } else { (1, 0) };
            let verdict = match live {
                _ if saved.kind == Kind::Stock => Verdict::Stock,
                _ if cursor.as_bytes().is_some() => self.resume(backup, key, saved)?,
                Some(live) if !traces.was_missing => {
                    let is_by_a_ship = traces.new_writers.iter().any(|it| self.darkness.is_of_a_field_cell(*it));
                    let may_be_remade = is_by_a_ship && seen.as_integer() == Some(1) && !live.has_members_of(saved);
                    match self.compare(backup, key, saved, live)? {
                        Verdict::Differs if may_be_remade && !has_passed(saved.deadline_ms) => Verdict::Remade,
                        verdict => verdict,
                    }
                }
                _ if traces.is_sealed || left == 0 => Verdict::Final,
                _ if seen.as_integer() != Some(1) => Verdict::Unmerged,
                Some(live) if live.kind != saved.kind || ends_in_parts(backup, key, saved)? => Verdict::Remade,
                None if ends_in_parts(backup, key, saved)? => Verdict::EndsInParts,
                _ if has_passed(saved.deadline_ms) => Verdict::Expired,
                _ if ask(backup, &[request(&[IS_GONE, key])])?[0].as_integer() == Some(1) => Verdict::Gone,
                _ if self.is_dry_run => back,
                _ => {
                    let mut first = Revival::read(backup, key, FIRST_CURSOR)?;
                    first.write.extend(traces.was_missing.then(|| writes.to_vec()));
                    absent.push((*key, saved, (back, sealed), first));
                    continue;
                }
            };
            (self.report)(key, verdict, sealed)?;
        }
        let writes = absent.iter_mut().map(|(.., first)| std::mem::take(&mut first.write)).collect_vec();
        let replies = ask_bearing(self.cluster, &writes, is_no_room)?;
        for ((key, saved, (back, sealed), first), reply) in absent.into_iter().zip(replies) {
            let verdict = match reply.as_integer() {
                Some(1) => self.finish(backup, key, saved, first.next)?,
                Some(2) => self.finish(backup, key, saved, first.next).map(|_| Verdict::Unfinished)?,
                None if is_no_room(&reply) => Verdict::NoRoom,
                // Another client has made the key meanwhile, or this write ran before its answer was lost.
                _ => self.resume(backup, key, saved)?,
            };
            let verdict = match verdict {
                Verdict::Restored => back,
                Verdict::Differs | Verdict::Unfinished if back == Verdict::Merged => Verdict::Remade,
                verdict => verdict,
            };
            (self.report)(key, verdict, sealed)?;
        }
        Ok(())
    }

    /// How many of the backup's members would come back, and how many `MESH FINAL` has removed.
    fn count_sealed(&mut self, backup: &mut dyn Connection, key: &[u8]) -> Result<(u64, u64)> {
        let (mut counts, mut cursor) = ((0, 0), Some(FIRST_CURSOR.to_vec()));
        while let Some(from) = cursor {
            let Revival { write, next } = Revival::read(backup, key, &from)?;
            let reply = ask(self.cluster, &[request(&[b"KEY.SEALED", key, &write[2]])])?.remove(0);
            let numbers = reply.as_list().into_iter().flatten().filter_map(Reply::as_integer).map(i64::unsigned_abs);
            let (left, sealed) = numbers.collect_tuple().with_context(|| format!("KEY.SEALED replied {reply:?}"))?;
            (counts, cursor) = ((counts.0 + left, counts.1 + sealed), next);
        }
        Ok(counts)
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

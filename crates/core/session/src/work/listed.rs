//! The members that clients were shown of collections that a backlog has brought ahead of their hash tags.
//!
//! A scheduler lists ids, reads their jobs, and drops the ids that have none. So no read says that a key which such a member
//! [names] is missing, until it has been fetched from that backlog. Of members that find no room only a digest of the last word is
//! kept. When even those are too many, the rest count as naming every key of their tag.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};

use cellmesh_crdt::{Blob, Dot, Key, Position, Vector, hash_tag};
use cellmesh_forward::CAUSE_LIFE;
use cellmesh_resp::Reply;
use cellmesh_types::kind_of;
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Executor;
use super::precedents::{names, words, words_of_key};

/// A cell keeps between this many and twice as many.
const MEMBERS_MAX: usize = 4096;
/// They take about a mebibyte.
const DIGESTS_MAX: usize = 100_000;
const MEMBER_BYTES_MAX: usize = 128;
/// For this long after a member was shown, word of its backlog may be yet to come.
const UNANNOUNCED_MS: u64 = 2000;
const LIFE_MS: u64 = CAUSE_LIFE.as_millis() as u64;

/// By the start of its tag, its last word and itself: what each member's collection had ahead of the tag, and when that was first shown.
type Members = BTreeMap<(Position, Blob, Blob), (Vector, u64)>;

/// By the start of their tags, the same of many members together. With too many tags, they count for all.
type Tags = BTreeMap<Option<Position>, (Vector, u64)>;

/// The members that have found no room.
#[derive(Default)]
struct Overflow {
    /// Of each one's tag and last word.
    digests: HashSet<u64>,
    digested: Tags,
    /// Those that have found no room for a digest either.
    widened: Tags,
}

impl Overflow {
    fn add(&mut self, tag: Position, word: &[u8], ahead: &Vector, shown_ms: u64) {
        let digest = xxh3_64_with_seed(word, tag.0);
        if self.digests.len() < DIGESTS_MAX {
            self.digests.insert(digest);
        }
        let tags = if self.digests.contains(&digest) { &mut self.digested } else { &mut self.widened };
        let tag = Some(tag).filter(|tag| tags.len() < MEMBERS_MAX || tags.contains_key(&Some(*tag)));
        let (writes, last_ms) = tags.entry(tag).or_default();
        *last_ms = shown_ms.max(*last_ms);
        if !writes.covers(ahead) {
            *writes = writes.join(ahead);
        }
    }

    fn naming(&self, tag: Position, key: &[u8]) -> impl Iterator<Item = &(Vector, u64)> {
        let is_digested = !self.digests.is_empty()
            && words_of_key(key)
                .any(|word| self.digests.contains(&xxh3_64_with_seed(word, tag.0)) && is_beyond_tag(word, key));
        let all = [Some(&self.widened), Some(&self.digested).filter(|_| is_digested)].into_iter().flatten();
        all.flat_map(move |tags| [Some(tag), None].into_iter().filter_map(|tag| tags.get(&tag)))
    }
}

#[derive(Default)]
pub(crate) struct Listed {
    /// The later ones first.
    members: RwLock<[Members; 2]>,
    overflow: RwLock<Overflow>,
    /// The time from which on every default read waits for those writes anyway.
    ends_at_ms: AtomicU64,
    /// All that collections have had ahead, and when that last grew. A dark cell's writes are so waited for only once.
    newest: Mutex<(Vector, u64)>,
}

impl Listed {
    /// Notes the reply of a command on a collection.
    pub fn note(&self, executor: &Executor, (name, key): (&[u8], &mut dyn Key), reply: &Reply) {
        if hash_tag(name).is_none() || (reply.as_list().is_none_or(<[_]>::is_empty) && !matches!(reply, Reply::Bulk(_)))
        {
            return;
        }
        let (position, known) = (Position::of(name), executor.replica.published().knowledge);
        let tag = executor.table.load().tag_around(position).span();
        if !executor.ahead.is_active() && known.stretch_count_over(&tag) < 2 && !known.least(&tag).is_empty() {
            return;
        }
        let own = Dot { actor: key.actor(), sequence: 0 };
        let ahead = key.seen().lacked_by(&known.least(&tag)).changed([own]);
        if ahead.is_empty() {
            return;
        }
        let (mut members, now_ms) = (self.members.write(), key.clock_ms());
        let mut overflow = self.overflow.write();
        if self.ends_at_ms.swap(now_ms + LIFE_MS, Ordering::AcqRel) <= now_ms {
            *members = Default::default();
            *overflow = Overflow::default();
        }
        let mut newest = self.newest.lock();
        if !newest.0.covers(&ahead) {
            *newest = (newest.0.join(&ahead), now_ms);
        }
        let (mut unread, mut count, tag) = (vec![reply], 0, *position.tag_range().start());
        while let Some(reply) = unread.pop() {
            let list = reply.as_list().unwrap_or_default();
            unread.extend(list.iter().rev());
            if let Reply::Bulk(member) = reply
                && member.len() <= MEMBER_BYTES_MAX
                && let Some(word) = words(member).last()
            {
                if count == MEMBERS_MAX {
                    overflow.add(tag, word, &ahead, newest.1);
                    continue;
                }
                if members[0].len() == MEMBERS_MAX {
                    members.swap(0, 1);
                    for ((tag, word, _), (writes, shown_ms)) in std::mem::take(&mut members[0]) {
                        overflow.add(tag, &word, &writes, shown_ms);
                    }
                }
                // A goal that rose with each listing would never let a read run.
                let place = (tag, word.into(), Blob::new(member));
                let (writes, _) = members[0].entry(place).or_insert((Vector::default(), newest.1));
                *writes = ahead.changed(writes.dots());
                count += 1;
            }
        }
    }

    /// The writes that may make a missing key exist, if a member names it, and whether they may be coming unannounced.
    #[inline]
    pub fn lacked_by(&self, name: &[u8], key: &mut dyn Key) -> (Vector, bool) {
        let mut last_ms = 0;
        let (tag, mut writes) = (*Position::of(name).tag_range().start(), Vector::default());
        for members in &*self.members.read() {
            for word in words_of_key(name) {
                let from = members.range((tag, word.into(), Blob::default())..);
                let sharing = from.take_while(|((its_tag, its_word, _), _)| *its_tag == tag && **its_word == *word);
                for (_, (ahead, shown_ms)) in sharing.filter(|((.., member), _)| singles_out(member, name)) {
                    (writes, last_ms) = (writes.join(ahead), last_ms.max(*shown_ms));
                }
            }
        }
        for (ahead, shown_ms) in self.overflow.read().naming(tag, name) {
            (writes, last_ms) = (writes.join(ahead), last_ms.max(*shown_ms));
        }
        if writes.is_empty() || kind_of(key).is_some() {
            return Default::default();
        }
        (writes.lacked_by(&key.seen()), key.clock_ms().abs_diff(last_ms) < UNANNOUNCED_MS)
    }

    /// Whether any member still counts at this time. It takes no lock.
    #[inline]
    pub fn has_any(&self, now_ms: u64) -> bool {
        now_ms < self.ends_at_ms.load(Ordering::Acquire)
    }
}

/// Whether a member names the key by more than its tag, which all have. Or `1` would name every key of `{site-1}`.
fn singles_out(member: &[u8], key: &[u8]) -> bool {
    names(member, key) && words(member).any(|word| is_beyond_tag(word, key))
}

fn is_beyond_tag(word: &[u8], key: &[u8]) -> bool {
    let count = |text| words_of_key(text).filter(|it| *it == word).count();
    count(key) > count(hash_tag(key).unwrap_or_default())
}

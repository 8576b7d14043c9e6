//! What clients have sent and been told, and the guarantees that each reply must keep.
//!
//! The keys are sets. Each addition has a member of its own, so a member is absent, then present, then removed for good, and a
//! reply says exactly which writes it shows. It knows nothing of the cells: what a pool is owed is decided by the caller.

use std::collections::{BTreeMap, BTreeSet};

/// An index into the requests. A later request has a higher one. A member is named by the request that adds it.
pub type RequestId = usize;
pub type Member = RequestId;

/// What a request does to one set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Read,
    Add,
    Remove(Member),
    Pop,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    /// It is under way or uncertain, so it may take effect at any time.
    Open,
    /// It was refused, or has changed nothing.
    Void,
    /// It was answered when there were this many requests.
    Done(RequestId),
}

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub session: usize,
    pub set: usize,
    pub verb: Verb,
    fate: Fate,
    /// For an addition, whether any reply has shown its member.
    is_shown: bool,
}

/// What a session knows of a member, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Known {
    Added,
    ReadPresent,
    Removed,
    ReadRemoved,
}

/// The answered writes of a session's cell that a reply must show.
#[derive(Default)]
pub struct Owed {
    pub added: BTreeSet<Member>,
    pub removed: BTreeSet<Member>,
}

#[derive(Default)]
pub struct Record {
    pub requests: Vec<Request>,
    /// By session and member.
    known: BTreeMap<(usize, Member), Known>,
}

impl Record {
    pub fn send(&mut self, session: usize, set: usize, verb: Verb) -> RequestId {
        self.requests.push(Request { session, set, verb, fate: Fate::Open, is_shown: false });
        self.requests.len() - 1
    }

    /// All that were ever sent to a set, oldest first.
    pub fn members(&self, set: usize) -> Vec<Member> {
        let adds = |id: &RequestId| self.requests[*id].set == set && self.requests[*id].verb == Verb::Add;
        (0..self.requests.len()).filter(adds).collect()
    }

    /// The requests that may have removed a member.
    pub fn removals(&self, member: Member) -> impl Iterator<Item = RequestId> {
        (0..self.requests.len()).filter(move |id| {
            let Request { set, verb, fate, .. } = self.requests[*id];
            let is_over = fate == Fate::Void || matches!(fate, Fate::Done(count) if count <= member);
            let takes_it = matches!(verb, Verb::Pop | Verb::Delete) || verb == Verb::Remove(member);
            set == self.requests[member].set && takes_it && !is_over
        })
    }

    pub fn refuse(&mut self, id: RequestId) {
        assert!(!self.requests[id].is_shown, "a refused write shows: member {id}");
        self.requests[id].fate = Fate::Void;
    }

    /// Judges a reply that shows the whole set.
    pub fn read(&mut self, id: RequestId, shown: &BTreeSet<Member>, owed: &Owed) {
        for member in self.members(self.requests[id].set) {
            self.show(id, member, shown.contains(&member), owed);
        }
    }

    pub fn add(&mut self, id: RequestId) {
        self.requests[id].fate = Fate::Done(self.requests.len());
        self.known.insert((self.requests[id].session, id), Known::Added);
    }

    /// Judges the reply of a removal by name, or of a pop that gave this member.
    pub fn remove(&mut self, id: RequestId, member: Member, was_there: bool, owed: &Owed) {
        self.requests[id].fate = Fate::Void;
        self.show(id, member, was_there, owed);
        let session = self.requests[id].session;
        if was_there {
            (self.requests[id].verb, self.requests[id].fate) = (Verb::Remove(member), Fate::Done(self.requests.len()));
        }
        // An uncertain addition takes effect before its session's later writes, or never.
        if was_there || self.requests[member].session == session {
            self.known.insert((session, member), Known::Removed);
        }
    }

    /// Judges the reply of a pop or a deletion that found nothing.
    pub fn find_nothing(&mut self, id: RequestId, owed: &Owed) {
        self.requests[id].fate = Fate::Void;
        self.read(id, &BTreeSet::new(), owed);
    }

    /// Notes a deletion that found its set, and returns the members that it must have removed.
    pub fn delete(&mut self, id: RequestId) -> Vec<Member> {
        let Request { session, set, .. } = self.requests[id];
        self.requests[id].fate = Fate::Done(self.requests.len());
        let mut members = self.members(set);
        members.retain(|member| matches!(self.known.get(&(session, *member)), Some(Known::Added | Known::ReadPresent)));
        self.known.extend(members.iter().map(|member| ((session, *member), Known::Removed)));
        members
    }

    /// Judges what a reply shows of one member.
    fn show(&mut self, id: RequestId, member: Member, is_present: bool, owed: &Owed) {
        let session = self.requests[id].session;
        let is_later = |other: RequestId| self.requests[other].session == session && other > id;
        let known = self.known.get(&(session, member)).copied();
        let is_removable = || self.removals(member).any(|removal| !is_later(removal));
        let fault = match (is_present, known) {
            (true, _) if self.requests[member].fate == Fate::Void => Some("a refused write shows"),
            (true, _) if is_later(member) => Some("a pipeline runs out of order"),
            (true, Some(Known::Removed)) => Some("a session misses its own removal"),
            (true, Some(Known::ReadRemoved)) => Some("a session goes back before a removal"),
            (true, _) if owed.removed.contains(&member) => Some("a pool misses an answered removal"),
            (true, _) => None,
            (false, Some(Known::Removed | Known::ReadRemoved)) => None,
            (false, None) if !owed.added.contains(&member) => None,
            (false, _) if is_removable() => None,
            (false, Some(Known::Added)) => Some("a session misses its own write"),
            (false, Some(Known::ReadPresent)) => Some("a session goes back before a write"),
            (false, None) => Some("a pool misses an answered write"),
        };
        if let Some(fault) = fault {
            panic!("{fault}: request {id} of session {session}, member {member}");
        }
        self.requests[member].is_shown |= is_present;
        match (is_present, known) {
            (true, None) => _ = self.known.insert((session, member), Known::ReadPresent),
            (false, Some(Known::Added | Known::ReadPresent)) => {
                self.known.insert((session, member), Known::ReadRemoved);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No planted bug of a cell makes a refused write show.
    #[test]
    #[should_panic(expected = "a refused write shows")]
    fn a_write_that_has_shown_cannot_be_refused() {
        let mut record = Record::default();
        let [member, read] = [(0, Verb::Add), (1, Verb::Read)].map(|(session, verb)| record.send(session, 0, verb));
        record.read(read, &[member].into(), &Owed::default());
        record.refuse(member);
    }
}

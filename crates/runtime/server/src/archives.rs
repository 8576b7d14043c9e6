//! Reads several backups as one. When each was taken says nothing of how old its data is, so each key goes by what they had seen.

use anyhow::Result;
use cellmesh_crdt::Blob;
use cellmesh_resp::Reply;
use cellmesh_types::Merged;
use itertools::Itertools;

use crate::archive::{Archive, read_command};

/// Each key is the merge of the archives that show it.
pub struct Archives<'a> {
    all: Vec<&'a Archive>,
    /// The key that was read last. A large one is read in many pages.
    last: Option<(Blob, Source<'a>)>,
}

enum Source<'a> {
    /// It had seen all that the others had.
    One(&'a Archive),
    Merged(Box<Merged>),
}

impl<'a> Archives<'a> {
    /// Their order does not matter.
    pub fn new(all: Vec<&'a Archive>) -> Self {
        Self { all, last: None }
    }

    /// Like [`Archive::names`], with each key once. A place is an archive's index and a position.
    pub fn names(&self, (index, from): Place, pattern: &[u8], count: usize) -> Result<(Vec<Blob>, Option<Place>)> {
        let ((listed, next), mut names) = (self.all[index].names(from, pattern, count)?, Vec::new());
        for name in listed {
            let showing = self.all[..=index].iter().map(|archive| archive.shows(&name));
            names
                .extend((showing.process_results(|mut it| it.position(|shows| shows))? == Some(index)).then_some(name));
        }
        Ok((names, next.map(|next| (index, next)).or((index + 1 < self.all.len()).then_some((index + 1, 0)))))
    }

    /// Runs a data command that only reads.
    pub fn read(&mut self, arguments: &[&[u8]]) -> Result<Reply> {
        let key = arguments[1];
        let last = match self.last.take().filter(|(last, _)| **last == *key) {
            Some(last) => last,
            None => (key.into(), self.source(key)?),
        };
        match &mut self.last.insert(last).1 {
            Source::One(archive) => archive.read(arguments),
            Source::Merged(merged) => Ok(read_command(arguments)?.run(arguments, &mut [merged.key()])),
        }
    }

    fn source(&self, key: &[u8]) -> Result<Source<'a>> {
        let mut showing = Vec::new();
        for archive in &self.all {
            if archive.shows(key)? {
                showing.push((*archive, archive.with_key(key, |key| key.seen())?));
            }
        }
        if let Some((best, _)) = showing.iter().find(|(_, seen)| showing.iter().all(|(_, other)| seen.covers(other))) {
            return Ok(Source::One(best));
        }
        let mut merged = Box::<Merged>::default();
        showing.iter().try_for_each(|(archive, _)| archive.with_key(key, |key| merged.add(key)))?;
        Ok(Source::Merged(merged))
    }
}

type Place = (usize, u64);

//! Reads several backups as one. When each was taken says nothing of how old its data is, so each key goes by what they had seen.

use anyhow::Result;
use cellmesh_crdt::{Blob, CellId, Key, Vector};
use cellmesh_resp::Reply;
use cellmesh_types::Merged;
use itertools::Itertools;

use crate::archive::{Archive, read_command};

/// Each key is the merge of the archives that cover it. An archive that lacks it takes no part if another of its cell shows it:
/// whoever gives both wants what went between them.
pub struct Archives<'a> {
    all: Vec<(&'a CellId, &'a Archive)>,
    /// The key that was read last. A large one is read in many pages.
    last: Option<Reading<'a>>,
}

struct Reading<'a> {
    key: Blob,
    source: Source<'a>,
    /// Whether the merge lacks the key. Its source is then the archives that show it.
    is_gone: bool,
}

enum Source<'a> {
    /// It had seen all that the others had, and lost none of it.
    One(&'a Archive),
    Merged(Box<Merged>),
}

impl<'a> Archives<'a> {
    /// Their order does not matter.
    pub fn new(all: Vec<(&'a CellId, &'a Archive)>) -> Self {
        Self { all, last: None }
    }

    /// Like [`Archive::names`], with each key once. A place is an archive's index and a position.
    pub fn names(&self, (index, from): Place, pattern: &[u8], count: usize) -> Result<(Vec<Blob>, Option<Place>)> {
        let ((listed, next), mut names) = (self.all[index].1.names(from, pattern, count)?, Vec::new());
        for name in listed {
            let showing = self.all[..=index].iter().map(|(_, archive)| archive.shows(&name));
            names
                .extend((showing.process_results(|mut it| it.position(|shows| shows))? == Some(index)).then_some(name));
        }
        Ok((names, next.map(|next| (index, next)).or((index + 1 < self.all.len()).then_some((index + 1, 0)))))
    }

    /// Runs a data command that only reads.
    pub fn read(&mut self, arguments: &[&[u8]]) -> Result<Reply> {
        self.reading(arguments[1])?.source.read(arguments)
    }

    /// Whether another cell's archive has seen all of the key go. It can still be read as it was.
    pub fn is_gone(&mut self, key: &[u8]) -> Result<bool> {
        Ok(self.reading(key)?.is_gone)
    }

    /// Whether damage had taken a payload of the key that no archive has. It cannot be read then.
    pub fn has_lost(&mut self, key: &[u8]) -> Result<bool> {
        let has_any = self.all.iter().map(|(_, archive)| archive.has_lost(key)).fold_ok(false, |any, it| any || it)?;
        Ok(has_any && self.reading(key)?.source.with_key(key, cellmesh_types::has_lost)?)
    }

    /// The path and the text of each of the key's values that had lost a conflict.
    pub fn lost_values(&mut self, key: &[u8]) -> Result<Vec<(String, String)>> {
        let conflicts = self.reading(key)?.source.with_key(key, cellmesh_types::conflicts)?;
        Ok(conflicts.into_iter().map(|conflict| (conflict.path, conflict.value)).collect())
    }

    fn reading(&mut self, key: &[u8]) -> Result<&mut Reading<'a>> {
        let last = self.last.take().filter(|last| *last.key == *key).map_or_else(|| self.find(key), Ok)?;
        Ok(self.last.insert(last))
    }

    fn find(&self, key: &[u8]) -> Result<Reading<'a>> {
        let (mut showing, mut lacking) = (Vec::new(), Vec::new());
        for (cell, archive) in self.all.iter().filter(|(_, archive)| archive.covers(key)) {
            let (seen, has_lost) = (archive.with_key(key, |key| key.seen())?, archive.has_lost(key)?);
            let copy = Replica { cell, archive, seen, has_lost };
            if archive.shows(key)? { showing.push(copy) } else { lacking.push(copy) }
        }
        lacking.retain(|it| showing.iter().all(|other| other.cell != it.cell));
        let mut source = Source::of(key, showing.iter().chain(&lacking))?;
        let is_gone = !lacking.is_empty() && source.read(&[b"EXISTS", key])?.as_integer() == Some(0);
        let source = if is_gone { Source::of(key, showing.iter())? } else { source };
        Ok(Reading { key: key.into(), source, is_gone })
    }
}

/// An archive, with what it had seen of one key.
struct Replica<'a> {
    cell: &'a CellId,
    archive: &'a Archive,
    seen: Vector,
    has_lost: bool,
}

impl<'a> Source<'a> {
    fn of<'r>(key: &[u8], mut replicas: impl Iterator<Item = &'r Replica<'a>> + Clone) -> Result<Self>
    where
        'a: 'r,
    {
        let mut sound = replicas.clone().filter(|it| !it.has_lost);
        if let Some(best) = sound.find(|it| replicas.clone().all(|other| it.seen.covers(&other.seen))) {
            return Ok(Self::One(best.archive));
        }
        let mut merged = Box::<Merged>::default();
        replicas.try_for_each(|it| it.archive.with_key(key, |key| merged.add(key)))?;
        Ok(Self::Merged(merged))
    }

    fn with_key<T>(&mut self, name: &[u8], read: fn(&mut dyn Key) -> T) -> Result<T> {
        match self {
            Self::One(archive) => archive.with_key(name, read),
            Self::Merged(merged) => Ok(read(merged.key())),
        }
    }

    fn read(&mut self, arguments: &[&[u8]]) -> Result<Reply> {
        match self {
            Self::One(archive) => archive.read(arguments),
            Self::Merged(merged) => Ok(read_command(arguments)?.run(arguments, &mut [merged.key()])),
        }
    }
}

type Place = (usize, u64);

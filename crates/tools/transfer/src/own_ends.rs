//! Collections whose rows end at different times. One deadline would keep some too long, so each member gets its own end.

use std::collections::{HashMap, HashSet};

use crate::connection::request;
use crate::repeats::digest;
use crate::write::{Life, Write};

/// Finds them in a first reading of the file. Only digests are kept, so that a large file fits in memory.
#[derive(Default)]
pub(crate) struct OwnEnds {
    first_ends: HashMap<u128, Option<i64>>,
    keys: HashSet<u128>,
}

impl OwnEnds {
    pub fn note(&mut self, write: &Write) {
        if let Some(end_ms) = end_of_member(write) {
            let key = digest(&write.key());
            if *self.first_ends.entry(key).or_insert(end_ms) != end_ms {
                self.keys.insert(key);
            }
        }
    }

    /// Gives a row its own end, if it is of such a collection.
    pub fn mark(&self, write: Write) -> Write {
        match end_of_member(&write).filter(|_| self.keys.contains(&digest(&write.key()))) {
            Some(end_ms) => Write { life: Life::Own(end_ms), ..write },
            None => write,
        }
    }
}

fn end_of_member(write: &Write) -> Option<Option<i64>> {
    match write.life {
        Life::AtLeast(end_ms) => Some(Some(end_ms)),
        Life::Endless if write.request[0] != b"JSON.SET" => Some(None),
        _ => None,
    }
}

/// Makes one `KEY.ADD` of each key's rows that have their own ends, since each call leaves a record for each end.
pub(crate) fn gather(rows: Vec<(u64, Write)>) -> Vec<(u64, Write)> {
    let (mut gathered, mut places) = (Vec::new(), HashMap::new());
    for (line, write) in rows {
        let (Life::Own(end_ms), Some(kind)) = (write.life, write.needed_kind()) else {
            // Later rows must stay behind this one.
            places.remove(write.key());
            gathered.push((line, write));
            continue;
        };
        let place = *places.entry(write.key().to_vec()).or_insert_with(|| {
            let request = request(&[b"KEY.ADD", write.key(), kind.name().as_bytes()]);
            gathered.push((line, Write { request, life: Life::Settled }));
            gathered.len() - 1
        });
        let mut item = write.request[2..].to_vec();
        match &*write.request[0] {
            b"KEY.PUT" => drop(item.remove(0)),
            b"ZADD" => item.reverse(),
            b"EDGE.ADD" => item.resize(4, Vec::new()),
            _ => {}
        }
        for item in item.chunks(item.len() / write.row_count()) {
            gathered[place].1.request.push(end_ms.unwrap_or(-1).to_string().into_bytes());
            gathered[place].1.request.extend_from_slice(item);
        }
    }
    gathered
}

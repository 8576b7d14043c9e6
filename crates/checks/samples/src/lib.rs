//! Saved samples of what cells send, and the check that a build still agrees with them.
//!
//! Each protocol has a folder in `saved/`, with a file for each crate. A *shape* line says how one struct or variant is laid out.
//! A *sample* line has the bytes of one message, and a digest of what they were read as. `make samples` writes them anew.

mod invent;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use cellmesh_crdt::protocol;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Those that keep all they send in a module `wire`. The others lend them plain data, such as the map.
const PROTOCOL_CRATES: [&str; 6] = ["ahead", "fill", "forward", "mesh", "session", "sync"];

/// Gives what some bytes mean, in any form that stays the same.
type Reader = Box<dyn Fn(&[u8]) -> Option<Vec<u8>>>;

/// What one crate sends in this build.
#[derive(Default)]
pub struct Samples {
    shapes: BTreeSet<String>,
    /// The full names of the types that those are of.
    types: BTreeSet<&'static str>,
    kinds: BTreeMap<&'static str, (Vec<Vec<u8>>, Reader)>,
}

impl Samples {
    /// Adds a type that is sent by postcard, with a sample for each variant of each enum in it.
    #[must_use]
    pub fn message<T: Serialize + Deserialize<'static>>(mut self, kind: &'static str) -> Self {
        let values = invent::all::<T>(&mut self.shapes, &mut self.types);
        let samples = values.iter().map(|value| postcard::to_stdvec(value).expect("a message is plain data"));
        self.coded(kind, samples.collect(), |bytes| match postcard::take_from_bytes::<T>(bytes.to_vec().leak()) {
            Ok((value, [])) => postcard::to_stdvec(&value).ok(),
            _ => None,
        })
    }

    /// Adds samples of a format that has a coder of its own.
    #[must_use]
    pub fn coded(
        mut self,
        kind: &'static str,
        samples: Vec<Vec<u8>>,
        read: impl Fn(&[u8]) -> Option<Vec<u8>> + 'static,
    ) -> Self {
        assert!(!kind.contains(' ') && self.kinds.insert(kind, (samples, Box::new(read))).is_none(), "{kind}");
        self
    }

    /// Adds bytes that every build must make alike.
    #[must_use]
    pub fn exact(self, kind: &'static str, bytes: Vec<u8>) -> Self {
        self.coded(kind, vec![bytes.clone()], move |saved| (saved == bytes).then(Vec::new))
    }

    /// Holds them against those of each protocol that this build speaks.
    ///
    /// # Panics
    ///
    /// If a cell that speaks one of those would misread this build, or be misread by it.
    pub fn check(self, name: &str) {
        let strays = Vec::from_iter(self.types.iter().filter(|name| is_among_logic(name)));
        assert!(strays.is_empty(), "these types are sent, so they belong in a wire module: {strays:#?}");
        for protocol in protocol::OLDEST..=protocol::latest() {
            let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("saved/{protocol}"));
            let (path, is_latest) = (folder.join(format!("{name}.txt")), protocol == protocol::latest());
            if is_latest && std::env::var_os("CELLMESH_SAVE_SAMPLES").is_some() {
                fs::create_dir_all(folder)
                    .and_then(|()| fs::write(&path, self.text()))
                    .expect("cannot save the samples");
            }
            let faults = self.faults(&fs::read_to_string(&path).unwrap_or_default(), is_latest).join("\n");
            assert!(
                faults.is_empty(),
                "this build breaks protocol {protocol}. If that is unreleased, run `make samples`. \
                 Otherwise see \"Changing a format\" in docs/upgrades.md.\n{faults}"
            );
        }
    }

    fn text(&self) -> String {
        let samples = self.kinds.iter().flat_map(|(kind, (samples, _))| {
            samples
                .iter()
                .map(move |bytes| self.line_of(kind, bytes).unwrap_or_else(|| panic!("a {kind} is unreadable")))
        });
        self.shapes.iter().map(|shape| format!("shape {shape}")).chain(samples).map(|line| line + "\n").collect()
    }

    fn line_of(&self, kind: &str, bytes: &[u8]) -> Option<String> {
        let meaning = self.kinds.get(kind)?.1(bytes)?;
        Some(format!("sample {kind} {:016x} {}", xxh3_64(&meaning), hex::encode(bytes)))
    }

    /// A later protocol may add shapes and kinds.
    fn faults(&self, saved: &str, is_latest: bool) -> Vec<String> {
        let shapes =
            BTreeSet::from_iter(saved.lines().filter_map(|line| Some(line.strip_prefix("shape ")?.to_owned())));
        let mut faults = Vec::from_iter(shapes.difference(&self.shapes).map(|shape| format!("gone: {shape}")));
        let mut new_kinds = BTreeSet::from_iter(self.kinds.keys().copied());
        for line in saved.lines() {
            let ["sample", kind, _, digits] = Vec::from_iter(line.split(' '))[..] else { continue };
            new_kinds.remove(kind);
            if hex::decode(digits).ok().and_then(|bytes| self.line_of(kind, &bytes)).as_deref() != Some(line) {
                faults.push(format!("misread: {kind} {digits:.60}"));
            }
        }
        let new = self.shapes.difference(&shapes).map(String::as_str).chain(new_kinds);
        faults.extend(new.filter(|_| is_latest).map(|new| format!("new: {new}")));
        faults
    }
}

fn is_among_logic(type_name: &str) -> bool {
    let mut path = type_name.split('<').take(1).flat_map(|path| path.split("::"));
    let name = path.next().and_then(|name| name.strip_prefix("cellmesh_"));
    name.is_some_and(|name| PROTOCOL_CRATES.contains(&name)) && !path.any(|module| module == "wire")
}

#[cfg(test)]
mod tests {
    use super::*;

    macro_rules! samples_of {
        ($($variants:tt)*) => {{
            #[derive(Serialize, Deserialize)]
            enum Inner { $($variants)* }
            #[derive(Serialize, Deserialize)]
            enum Message { Ping, Many(Vec<Option<Inner>>), Again(Box<Message>) }
            Samples::default().message::<Message>("message")
        }};
    }

    #[test]
    fn any_change_deep_in_a_message_fails_but_a_last_variant_in_a_later_protocol() {
        let saved = samples_of!(Stop, Go { from: u64, to: u64 }).text();
        let passes = |samples: Samples| [true, false].map(|is_latest| samples.faults(&saved, is_latest).is_empty());
        assert_eq!(passes(samples_of!(Stop, Go { from: u64, to: u64 })), [true; 2]);
        assert_eq!(passes(samples_of!(Stop, Go { from: u64, to: u64 }, Wait)), [false, true]);
        assert_eq!(passes(samples_of!(Stop, Wait, Go { from: u64, to: u64 })), [false; 2]);
        assert_eq!(passes(samples_of!(Stop, Go { to: u64, from: u64 })), [false; 2]);
        assert_eq!(passes(samples_of!(Stop, Go { from: u64, to: u32 })), [false; 2]);
        assert_eq!(passes(samples_of!(Stop, Go { from: u64, to: u64, by: bool })), [false; 2]);
        assert_eq!(passes(samples_of!(Stop)), [false; 2]);
    }

    #[test]
    fn bytes_that_are_made_or_read_otherwise_fail() {
        let samples = |head, skipped: usize| {
            let read = move |bytes: &[u8]| Some(bytes[skipped..].to_vec());
            Samples::default().exact("head", vec![head]).coded("body", vec![vec![1, 2]], read)
        };
        let saved = samples(1, 0).text();
        assert_eq!(
            [(1, 0), (2, 0), (1, 1)].map(|(head, skipped)| samples(head, skipped).faults(&saved, true).len()),
            [0, 1, 1]
        );
    }
}

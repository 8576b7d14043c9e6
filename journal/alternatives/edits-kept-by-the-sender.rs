//! Two ways to send a document that was saved whole: the sender keeps how each save differs from the last few, or the
//! receiver sends a signature of what it has. Copy it to `crates/core/sync/examples/`, and give it a file with one
//! document on each line.

#[allow(dead_code)]
#[path = "../src/difference.rs"]
mod difference;

use std::collections::HashMap;
use std::io::Cursor;
use std::time::{Duration, Instant};

use difference::{Matcher, Signature};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const DOCUMENTS: usize = 4000;
/// How many earlier versions a stored version can be said in terms of.
const ANCESTORS: usize = 4;
const WORD_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 8;
/// An actor's number and a sequence number, to name a version.
const DOT_BYTES: usize = 5;

/// Stretches that a version shares with an older one: offset in it, offset in the older, and length.
type Copies = Vec<(usize, usize, usize)>;

/// What a write must work out while it still has both texts.
fn copies(old: &[u8], new: &[u8]) -> Copies {
    let words = old.chunks_exact(WORD_BYTES).enumerate().rev();
    let index: HashMap<_, _, foldhash::fast::RandomState> = words.map(|(at, word)| (word, at * WORD_BYTES)).collect();
    let (mut all, mut at, mut done) = (Copies::new(), 0, 0);
    while at + WORD_BYTES <= new.len() {
        let Some(&from) = index.get(&new[at..at + WORD_BYTES]) else {
            at += 1;
            continue;
        };
        let back = new[done..at].iter().rev().zip(old[..from].iter().rev()).take_while(|(a, b)| a == b).count();
        let ahead = new[at..].iter().zip(&old[from..]).take_while(|(a, b)| a == b).count();
        all.push((at - back, from - back, back + ahead));
        at += ahead;
        done = at;
    }
    all
}

/// The copies from a grandparent, given those from the parent and the parent's own.
fn compose(newer: &Copies, older: &Copies) -> Copies {
    let pairs = newer.iter().flat_map(|newer| older.iter().map(move |older| (newer, older)));
    let through = |(&(at, from, length), &(mid, source, span)): (&(usize, usize, usize), &(usize, usize, usize))| {
        let (start, end) = (from.max(mid), (from + length).min(mid + span));
        (start < end).then(|| (at + start - from, source + start - mid, end - start))
    };
    pairs.filter_map(through).collect()
}

fn given(new: &[u8], copies: &Copies) -> Vec<u8> {
    let (mut bytes, mut at) = (Vec::new(), 0);
    for &(start, _, length) in copies {
        bytes.extend(&new[at..start]);
        at = start + length;
    }
    [&bytes, &new[at..]].concat()
}

/// Changes one or two numbers.
fn save(text: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut text = text.to_vec();
    for _ in 0..random.random_range(1..=2) {
        let starts = (1..text.len()).filter(|at| text[at - 1] == b':' && text[*at].is_ascii_digit());
        let starts = Vec::from_iter(starts);
        let start = starts[random.random_range(0..starts.len())];
        let end = start + text[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        text.splice(start..end, random.random_range(1..100_000).to_string().into_bytes());
    }
    text
}

fn packed(bytes: &[u8]) -> usize {
    bytes.chunks(1 << 20).map(|block| zstd::bulk::compress(block, 3).expect("it packs").len()).sum()
}

fn encoded(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it encodes")
}

fn main() {
    let file = std::fs::read(std::env::args().nth(1).expect("give a file")).expect("the file reads");
    let documents = Vec::from_iter(file.split(|byte| *byte == b'\n').take(DOCUMENTS));
    let mut random = StdRng::seed_from_u64(1);
    for (saves, receiver_saves) in [(1, false), (3, false), (10, false), (1, true)] {
        let [mut floor, mut kept_heads, mut kept_given, mut asked_heads, mut asked_given] =
            [(); 5].map(|()| Vec::new());
        let (mut stored_bytes, mut signature_bytes, mut write_time, mut merge_time) =
            (0, 0, Duration::ZERO, Duration::ZERO);
        for shared in &documents {
            let (mut text, mut ancestry) = (shared.to_vec(), Vec::<Copies>::new());
            for _ in 0..saves {
                let new = save(&text, &mut random);
                let started = Instant::now();
                let last = copies(&text, &new);
                let older = ancestry.iter().take(ANCESTORS - 1).map(|older| compose(&last, older));
                ancestry = std::iter::once(last.clone()).chain(older).collect();
                write_time += started.elapsed();
                text = new;
            }
            stored_bytes += encoded(&ancestry).len() + ancestry.len() * DOT_BYTES;
            floor.extend(&text);
            match ancestry.get(saves - 1).filter(|_| !receiver_saves) {
                Some(copies) => {
                    kept_heads.extend(encoded(copies));
                    kept_heads.extend(&random.random::<[u8; DOT_BYTES]>()[..3]);
                    kept_given.extend(given(&text, copies));
                }
                None => kept_given.extend(&text),
            }
            let theirs = if receiver_saves { save(shared, &mut random) } else { shared.to_vec() };
            let started = Instant::now();
            let signature = Signature::of(&mut Cursor::new(&theirs), 1).expect("it reads");
            signature_bytes += encoded(&signature).len() + CHECKSUM_BYTES;
            let (runs, given) = Matcher::new(signature, 1).advance(&text, usize::MAX, usize::MAX);
            merge_time += started.elapsed();
            asked_heads.extend(encoded(&runs));
            asked_given.extend(given);
        }
        let share = |bytes: usize| bytes as f64 / packed(&floor) as f64;
        println!(
            "{saves} saves, receiver saved: {receiver_saves}. kept: {:.3} of the floor, {} B stored, {:.1?} a write. \
             asked: {:.3}, {:.1?} a document sent",
            share(packed(&kept_heads) + packed(&kept_given)),
            stored_bytes / DOCUMENTS,
            write_time / (DOCUMENTS * saves) as u32,
            share(signature_bytes + packed(&asked_heads) + packed(&asked_given)),
            merge_time / DOCUMENTS as u32,
        );
    }
}

//! What a pop has removed, in a form that can put it back.

use std::ops::Range;

use cellmesh_crdt::Blob;
use serde::{Deserialize, Serialize};

use crate::returned::Identity;

/// An element of a list or a sorted set that a pop or a move removes.
#[derive(Clone, Copy, Debug)]
pub struct Popped<'a> {
    /// Where it was.
    pub key: &'a [u8],
    /// A list's value, or a member.
    pub element: &'a Blob,
    /// Its place there.
    pub place: Place,
}

/// Where an element stood in its key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    /// At a list's left end.
    Left,
    /// At its right end.
    Right,
    /// In a sorted set, with this score.
    Score(f64),
}

/// What puts back the elements of a pop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Undoing {
    /// Where they were.
    pub key: Blob,
    /// Whether they came from the right end of a list.
    is_right: bool,
    /// In the order in which they were taken, each with its score if it had one.
    elements: Vec<(Blob, Option<Blob>)>,
    identities: Vec<Identity>,
}

impl Undoing {
    /// That of a pop which begins with this element. It has none yet.
    pub fn starting_with(Popped { key, place, .. }: Popped) -> Self {
        Self { key: Blob::new(key), is_right: place == Place::Right, elements: Vec::new(), identities: Vec::new() }
    }

    /// Adds the next element that the pop removes.
    pub fn add(&mut self, Popped { element, place, .. }: Popped, identity: Identity) {
        let score = if let Place::Score(score) = place { Some(format!("{score:e}").into()) } else { None };
        self.elements.push((element.clone(), score));
        self.identities.push(identity);
    }

    /// The element that was taken after so many others.
    pub fn element(&self, index: usize) -> &[u8] {
        &self.elements[index].0
    }

    /// Those of all its elements.
    pub fn identities(&self) -> &[Identity] {
        &self.identities
    }

    /// Its elements in runs of at most this count and size, the last taken first. A larger element is a run by itself.
    pub fn pieces(&self, count_max: usize, bytes_max: usize) -> Vec<Range<usize>> {
        let (mut pieces, mut bytes) = (Vec::<Range<usize>>::new(), 0);
        for (index, (element, _)) in self.elements.iter().enumerate().rev() {
            let its_bytes = self.key.len() + element.len();
            bytes += its_bytes;
            match pieces.last_mut().filter(|piece| piece.len() < count_max && bytes <= bytes_max) {
                Some(piece) => piece.start = index,
                None => {
                    pieces.push(index..index + 1);
                    bytes = its_bytes;
                }
            }
        }
        pieces
    }

    /// The command for one element. A member that has been added again meanwhile keeps its new score, and a final removal holds.
    pub fn command(&self, index: usize) -> Vec<&[u8]> {
        let ((element, score), identity) = (&self.elements[index], &self.identities[index]);
        match score {
            Some(score) => vec![b"returning zadd", &self.key, b"nx", score, element, identity],
            None if self.is_right => vec![b"returning rpush", &self.key, element, identity],
            None => vec![b"returning lpush", &self.key, element, identity],
        }
    }
}

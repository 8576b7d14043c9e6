//! How knowledge lies in memory: its stretches in order, in blocks that copies share.
//!
//! Every key that is merged by itself adds two stretches, and a cell holds dozens of copies of its knowledge that differ
//! in a few places. So a copy costs a pointer for each block, and a comparison can pass over the blocks that both share.

use std::sync::Arc;

use crate::{Border, Span, Vector, overlap};

const BLOCK_STRETCHES_MAX: usize = 64;

pub(crate) type Stretch = (Span, Vector);

/// Never empty.
type Block = Arc<Vec<Stretch>>;

/// No span or vector is empty, and neighbours that touch differ.
#[derive(Clone, Default)]
pub(crate) struct Stretches {
    blocks: Vec<Block>,
    count: usize,
}

fn start_of(block: &Block) -> &Border {
    &block[0].0.start
}

fn end_of(block: &Block) -> &Border {
    &block[block.len() - 1].0.end
}

fn continues((last, last_vector): &Stretch, (span, vector): &Stretch) -> bool {
    last.end == span.start && last_vector == vector
}

fn push(stretches: &mut Vec<Stretch>, stretch: Stretch) {
    match stretches.last_mut() {
        _ if stretch.0.is_empty() || stretch.1.is_empty() => (),
        Some(last) if continues(last, &stretch) => last.0.end = stretch.0.end,
        _ => stretches.push(stretch),
    }
}

impl Stretches {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn iter(&self) -> impl Iterator<Item = &Stretch> {
        self.blocks.iter().flat_map(|block| block.iter())
    }

    /// Those that end after the border.
    pub fn after<'a>(&'a self, border: &Border) -> impl Iterator<Item = &'a Stretch> + use<'a> {
        let blocks = &self.blocks[self.blocks.partition_point(|block| end_of(block) <= border)..];
        let first =
            blocks.first().map_or(&[][..], |block| &block[block.partition_point(|(span, _)| span.end <= *border)..]);
        first.iter().chain(blocks.iter().skip(1).flat_map(|block| block.iter()))
    }

    /// The last that starts before the border.
    pub fn last_before(&self, border: &Border) -> Option<&Stretch> {
        let block = self.blocks[..self.blocks.partition_point(|block| start_of(block) < border)].last()?;
        block[..block.partition_point(|(span, _)| span.start < *border)].last()
    }

    /// How many come before the first that fails the test, which all later ones must fail too.
    pub fn count_while(&self, is_before: impl Fn(&Span) -> bool) -> usize {
        let (before, rest) = self.blocks.split_at(self.blocks.partition_point(|it| is_before(&it[it.len() - 1].0)));
        let Some(block) = rest.first() else { return self.count };
        before.iter().map(|it| it.len()).sum::<usize>() + block.partition_point(|(span, _)| is_before(span))
    }

    /// Those that lie in no block which the others have too.
    pub fn unshared_with<'a>(&'a self, others: &'a Self) -> impl Iterator<Item = &'a Stretch> {
        let is_shared = |block: &Block| {
            let place = others.blocks.partition_point(|other| start_of(other) < start_of(block));
            others.blocks.get(place).is_some_and(|other| Arc::ptr_eq(block, other))
        };
        self.blocks.iter().filter(move |block| !is_shared(block)).flat_map(|block| block.iter())
    }

    /// Puts in the others' stretches as far as they lie in the span.
    pub fn copy_from(&mut self, others: &Self, span: &Span) {
        let blocks = &others.blocks[others.blocks.partition_point(|block| *end_of(block) <= span.start)..];
        for block in blocks.iter().take_while(|block| *start_of(block) < span.end) {
            let follows =
                |last: &Block| end_of(last) <= start_of(block) && !continues(&last[last.len() - 1], &block[0]);
            if span.start <= *start_of(block) && *end_of(block) <= span.end && self.blocks.last().is_none_or(follows) {
                self.count += block.len();
                self.blocks.push(block.clone());
                continue;
            }
            let rest = &block[block.partition_point(|(stretch, _)| stretch.end <= span.start)..];
            for (piece, vector) in rest.iter().map_while(|(stretch, vector)| Some((overlap(stretch, span)?, vector))) {
                self.replace(piece.clone(), [(piece, vector.clone())]);
            }
        }
    }

    /// Gives the stretch that is just this span another vector, unless it would then join a neighbour or be empty.
    ///
    /// Nearly every change of a calm cell is such. `change` gives none to leave it as it is. Returns whether that was all.
    pub fn change_one(&mut self, span: &Span, change: impl FnOnce(&Vector) -> Option<Vector>) -> bool {
        let index = self.blocks.partition_point(|block| *end_of(block) <= span.start);
        let Some(block) = self.blocks.get(index) else { return false };
        let place = block.partition_point(|(stretch, _)| stretch.end <= span.start);
        let (stretch, vector) = &block[place];
        if stretch.start.cmp(&span.start).is_ne() || stretch.end.cmp(&span.end).is_ne() {
            return false;
        }
        let Some(vector) = change(vector) else { return true };
        let before = block[..place].last().or_else(|| self.blocks[..index].last()?.last());
        let after = block.get(place + 1).or_else(|| self.blocks.get(index + 1)?.first());
        if vector.is_empty() || before.into_iter().chain(after).any(|(_, other)| *other == vector) {
            return false;
        }
        Arc::make_mut(&mut self.blocks[index])[place].1 = vector;
        true
    }

    /// Replaces all that lies in the span by these pieces of it, which come in order.
    pub fn replace(&mut self, span: Span, pieces: impl IntoIterator<Item = Stretch>) {
        if span.is_empty() {
            return;
        }
        if self.blocks.last().is_none_or(|last| *end_of(last) <= span.start) {
            return pieces.into_iter().for_each(|piece| self.append(piece));
        }
        // The stretches that only touch the span are taken out too, since they may join a piece.
        let first = self.blocks.partition_point(|block| *end_of(block) < span.start);
        let last = self.blocks.partition_point(|block| *start_of(block) <= span.end).max(first + 1) - 1;
        self.count -= self.blocks[first..=last].iter().map(|block| block.len()).sum::<usize>();
        let last_block = self.blocks.drain(first + 1..=last).next_back();
        let block = Arc::make_mut(&mut self.blocks[first]);
        block.extend(last_block.into_iter().flat_map(Arc::unwrap_or_clone));
        let from = block.partition_point(|(stretch, _)| stretch.end < span.start);
        let until = block.partition_point(|(stretch, _)| stretch.start <= span.end);
        let (touched, mut new) = (&block[from..until], Vec::new());
        let before = touched.first().map(|(first, vector)| (first.start.clone()..span.start, vector.clone()));
        let after = touched.last().map(|(last, vector)| (span.end..last.end.clone(), vector.clone()));
        before.into_iter().chain(pieces).chain(after).for_each(|piece| push(&mut new, piece));
        block.splice(from..until, new);
        self.count += block.len();
        if block.is_empty() || block.len() > BLOCK_STRETCHES_MAX {
            let stretches = std::mem::take(block);
            let halves = stretches.chunks(BLOCK_STRETCHES_MAX * 3 / 4).map(|part| Arc::new(part.to_vec()));
            self.blocks.splice(first..=first, halves);
        }
    }

    fn append(&mut self, stretch: Stretch) {
        match self.blocks.last_mut() {
            _ if stretch.0.is_empty() || stretch.1.is_empty() => (),
            Some(last) if last.len() < BLOCK_STRETCHES_MAX || continues(&last[last.len() - 1], &stretch) => {
                self.count -= last.len();
                push(Arc::make_mut(last), stretch);
                self.count += last.len();
            }
            _ => {
                self.count += 1;
                self.blocks.push(Arc::new(vec![stretch]));
            }
        }
    }
}

impl PartialEq for Stretches {
    fn eq(&self, other: &Self) -> bool {
        self.count == other.count && self.unshared_with(other).eq(other.unshared_with(self))
    }
}

impl Eq for Stretches {}

impl std::fmt::Debug for Stretches {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_map().entries(self.iter().map(|(span, vector)| (span, vector))).finish()
    }
}

//! A sorted set that also finds an item by its rank, and a rank by its item, in logarithmic time.
//!
//! It is a B+ tree whose branches count the items below them. A small one is a single vector.

use std::ops::Range;

const LEAF_ITEMS_MAX: usize = 64;
const BRANCH_CHILDREN_MAX: usize = 64;

#[derive(Debug)]
pub(crate) struct RankTree<T> {
    root: Node<T>,
    length: usize,
}

#[derive(Debug)]
enum Node<T> {
    Leaf(Vec<T>),
    Branch(Box<Branch<T>>),
}

/// Three vectors side by side, so that a search and a sum each read memory that lies together.
#[derive(Debug)]
struct Branch<T> {
    /// For each child but the first, a bound that is above all earlier items and not above any of its own.
    borders: Vec<T>,
    counts: Vec<usize>,
    children: Vec<Node<T>>,
}

impl<T: Ord + Clone> RankTree<T> {
    /// Sorts items that all differ, and builds the tree from its leaves up with room left in every node.
    pub(crate) fn new(mut items: Vec<T>) -> Self {
        items.sort_unstable();
        let length = items.len();
        let mut level: Vec<(T, Node<T>)> =
            groups(items, LEAF_ITEMS_MAX * 3 / 4).map(|leaf| (leaf[0].clone(), Node::Leaf(leaf))).collect();
        while level.len() > 1 {
            level = groups(level, BRANCH_CHILDREN_MAX * 3 / 4).map(Branch::over).collect();
        }
        Self { root: level.pop().map_or(Node::Leaf(Vec::new()), |(_, root)| root), length }
    }

    pub(crate) fn len(&self) -> usize {
        self.length
    }

    /// Adds an item that is not there yet.
    pub(crate) fn insert(&mut self, item: T) {
        self.length += 1;
        if let Some((border, right)) = self.root.insert(item) {
            let left = std::mem::replace(&mut self.root, Node::Leaf(Vec::new()));
            let counts = vec![left.count(), right.count()];
            self.root = Node::Branch(Box::new(Branch { borders: vec![border], counts, children: vec![left, right] }));
        }
    }

    pub(crate) fn remove(&mut self, item: &T) {
        self.length -= usize::from(self.root.remove(item));
        while let Node::Branch(branch) = &mut self.root
            && branch.children.len() == 1
        {
            self.root = branch.children.remove(0);
        }
    }

    /// How many items `is_before` holds for. They must be the first ones.
    pub(crate) fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        let (mut node, mut rank) = (&self.root, 0);
        loop {
            match node {
                Node::Leaf(items) => return rank + search(items, is_before),
                Node::Branch(branch) => {
                    let child = search(&branch.borders, &is_before);
                    rank += branch.counts[..child].iter().sum::<usize>();
                    node = &branch.children[child];
                }
            }
        }
    }

    /// The items at these ranks, as far as there are any.
    pub(crate) fn range(&self, ranks: Range<usize>) -> impl Iterator<Item = &T> {
        let mut next_rank = ranks.start;
        let leaves = std::iter::from_fn(move || {
            let items = self.leaf_from(next_rank)?;
            next_rank += items.len();
            Some(items)
        });
        leaves.flatten().take(ranks.len())
    }

    /// The item at a rank, and those after it in its leaf.
    fn leaf_from(&self, mut rank: usize) -> Option<&[T]> {
        let mut node = Some(&self.root).filter(|_| rank < self.length)?;
        loop {
            match node {
                Node::Leaf(items) => return Some(&items[rank..]),
                Node::Branch(branch) => {
                    let mut child = 0;
                    while rank >= branch.counts[child] {
                        rank -= branch.counts[child];
                        child += 1;
                    }
                    node = &branch.children[child];
                }
            }
        }
    }
}

impl<T: Ord + Clone> Node<T> {
    fn count(&self) -> usize {
        match self {
            Self::Leaf(items) => items.len(),
            Self::Branch(branch) => branch.counts.iter().sum(),
        }
    }

    /// How full it is, in quarters.
    fn fullness(&self) -> usize {
        match self {
            Self::Leaf(items) => items.len() * 4 / LEAF_ITEMS_MAX,
            Self::Branch(branch) => branch.children.len() * 4 / BRANCH_CHILDREN_MAX,
        }
    }

    /// Returns the upper half and its border if the node had to split.
    fn insert(&mut self, item: T) -> Option<(T, Self)> {
        match self {
            Self::Leaf(items) => items.insert(search(items, |other| *other < item), item),
            Self::Branch(branch) => {
                let child = search(&branch.borders, |border| *border <= item);
                branch.counts[child] += 1;
                let upper_half = branch.children[child].insert(item);
                branch.adopt(child, upper_half);
            }
        }
        self.split_if_full()
    }

    fn remove(&mut self, item: &T) -> bool {
        match self {
            Self::Leaf(items) => {
                let index = search(items, |other| other < item);
                let is_there = items.get(index).is_some_and(|found| found.cmp(item).is_eq());
                is_there.then(|| items.remove(index)).is_some()
            }
            Self::Branch(branch) => {
                let child = search(&branch.borders, |border| border <= item);
                let was_there = branch.children[child].remove(item);
                branch.counts[child] -= usize::from(was_there);
                if branch.children[child].fullness() == 0 && branch.children.len() > 1 {
                    branch.join_with_next(child.saturating_sub(1));
                }
                was_there
            }
        }
    }

    fn split_if_full(&mut self) -> Option<(T, Self)> {
        if self.fullness() < 4 {
            return None;
        }
        match self {
            Self::Leaf(items) => {
                let upper = items.split_off(items.len() / 2);
                items.shrink_to_fit();
                Some((upper[0].clone(), Self::Leaf(upper)))
            }
            Self::Branch(branch) => {
                let half = branch.children.len() / 2;
                let (counts, children) = (branch.counts.split_off(half), branch.children.split_off(half));
                let borders = branch.borders.split_off(half);
                Some((branch.borders.pop()?, Self::Branch(Box::new(Branch { borders, counts, children }))))
            }
        }
    }
}

impl<T: Ord + Clone> Branch<T> {
    /// A branch over some nodes, each given with its least item, and its own least item.
    fn over(nodes: Vec<(T, Node<T>)>) -> (T, Node<T>) {
        let (mut borders, children): (Vec<_>, Vec<_>) = nodes.into_iter().unzip();
        let counts = children.iter().map(Node::count).collect();
        (borders.remove(0), Node::Branch(Box::new(Self { borders, counts, children })))
    }

    /// Takes in the half that a child split off, if it did.
    fn adopt(&mut self, child: usize, upper_half: Option<(T, Node<T>)>) {
        let Some((border, upper)) = upper_half else { return };
        let moved = upper.count();
        self.counts[child] -= moved;
        self.borders.insert(child, border);
        self.counts.insert(child + 1, moved);
        self.children.insert(child + 1, upper);
    }

    fn join_with_next(&mut self, child: usize) {
        let (border, next) = (self.borders.remove(child), self.children.remove(child + 1));
        self.counts[child] += self.counts.remove(child + 1);
        match (&mut self.children[child], next) {
            (Node::Leaf(items), Node::Leaf(more)) => items.extend(more),
            (Node::Branch(branch), Node::Branch(more)) => {
                branch.borders.push(border);
                branch.borders.extend(more.borders);
                branch.counts.extend(more.counts);
                branch.children.extend(more.children);
            }
            _ => unreachable!("all leaves are at one depth"),
        }
        let upper_half = self.children[child].split_if_full();
        self.adopt(child, upper_half);
    }
}

fn groups<T>(items: Vec<T>, size: usize) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.into_iter();
    std::iter::from_fn(move || Some(Vec::from_iter(items.by_ref().take(size))).filter(|group| !group.is_empty()))
}

/// How many items `is_before` holds for. Unlike a binary search's, these reads do not wait on one another, so in a
/// large tree their cache misses overlap.
fn search<T>(items: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    const STRIDE: usize = 8;
    let start = STRIDE * items.chunks_exact(STRIDE).filter(|chunk| is_before(&chunk[STRIDE - 1])).count();
    start + items[start..].iter().take(STRIDE - 1).filter(|item| is_before(item)).count()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_sorted_set_while_it_grows_and_shrinks() {
        let mut random = StdRng::seed_from_u64(1);
        let mut model: BTreeSet<_> = (0..2_305).map(|item| item * 7).collect();
        let mut tree = RankTree::new(model.iter().rev().copied().collect());
        for (step, share_of_inserts) in
            [0.9, 0.5, 0.0].into_iter().flat_map(|share| std::iter::repeat_n(share, 200_000)).enumerate()
        {
            let item = random.random_range(0..20_000_u32);
            if !random.random_bool(share_of_inserts) {
                tree.remove(&item);
                model.remove(&item);
            } else if model.insert(item) {
                tree.insert(item);
            }
            if step % 5_000 == 0 {
                let rank = tree.partition_point(|other| *other < item);
                assert_eq!((tree.len(), rank), (model.len(), model.range(..item).count()));
                assert!(tree.range(rank..usize::MAX).eq(model.range(item..)));
            }
        }
        assert!(matches!(tree.root, Node::Leaf(_)));
    }
}

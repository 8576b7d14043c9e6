//! Sorting many byte strings that lie all over memory, and that often share long starts.

/// A string's next bytes, how many of those it has, and its place.
type Sorted = (u64, u8, u32);

const STEP_BYTES: usize = size_of::<u64>();
/// So few are compared directly.
const FEW: usize = 8;

/// The places of `count` strings in the order of their bytes. Equal ones stay in the order of their places.
///
/// It sorts numbers, eight bytes at a time, so each string is read a few times and not at each comparison.
pub(crate) fn places<'a>(count: usize, text: impl Fn(usize) -> &'a [u8]) -> Vec<usize> {
    let mut all: Vec<Sorted> = (0..count as u32).map(|place| (0, 0, place)).collect();
    let mut unsorted = vec![(0..count, 0)];
    while let Some((range, depth)) = unsorted.pop() {
        let (mut start, run, rest) = (range.start, &mut all[range], |place: u32| &text(place as usize)[depth..]);
        if run.len() <= FEW {
            run.sort_by_key(|(.., place)| rest(*place));
            continue;
        }
        for (number, length, place) in run.iter_mut() {
            let (rest, mut bytes) = (rest(*place), [0; STEP_BYTES]);
            match rest.first_chunk() {
                Some(first) => bytes = *first,
                None => bytes[..rest.len()].copy_from_slice(rest),
            }
            (*number, *length) = (u64::from_be_bytes(bytes), rest.len().min(STEP_BYTES) as u8);
        }
        run.sort_unstable_by_key(|&(number, length, place)| {
            u128::from(number) << 64 | u128::from(length) << 32 | u128::from(place)
        });
        for tied in run.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            if tied.len() > 1 && usize::from(tied[0].1) == STEP_BYTES {
                unsorted.push((start..start + tied.len(), depth + STEP_BYTES));
            }
            start += tied.len();
        }
    }
    all.into_iter().map(|(.., place)| place as usize).collect()
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    #[test]
    fn strings_sort_by_their_bytes_and_then_by_their_places() {
        let text = |number: usize| [vec![0; number * 7 % 23], vec![(number % 3) as u8; number % 11]].concat();
        let texts = (0..3000).map(text).collect_vec();
        let right = (0..texts.len()).sorted_by_key(|place| &texts[*place]).collect_vec();
        assert_eq!(super::places(texts.len(), |place| &texts[place]), right);
    }
}

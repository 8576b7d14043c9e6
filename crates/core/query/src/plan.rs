//! Chooses the entries among which all of a query's hits are.
//!
//! Of several conditions that must all hold, only the one with the fewest entries is looked up. Its entries' summaries decide
//! the others. There are no statistics: the conditions race, and the first whose entries end wins.

use cellmesh_crdt::Position;
use cellmesh_replica::{IndexEntry, IndexView, Refusal, Seek};
use itertools::Itertools;

use crate::filter::{Filter, Test};
use crate::place::Circle;
use crate::schema::Schema;
use crate::term::{self, Terms};
use crate::text::Pattern;

/// A circle over more bands than this is looked up in all their longitudes.
const BANDS_MAX: u16 = 8;
/// How many entries each condition may pass in each heat of a race, and whether only one bucket's count.
const HEATS: [(usize, bool); 4] = [(32, false), (512, false), (1024, true), (16_384, true)];

/// Some terms to look up.
pub(crate) struct Lookup<'a> {
    /// Those of the first bucket, if each has its own.
    terms: Terms,
    pub spread: Spread,
    /// What the text of a term must match.
    pattern: Option<&'a Pattern>,
    /// The part of the filter that wants every key under a matching term.
    proof: Option<&'a Filter>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Spread {
    /// Its entries are in the order of the ring.
    OneTerm,
    /// Each bucket has its own.
    Buckets,
    /// Each of them may have entries all over the ring.
    ManyTerms,
}

impl<'a> Lookup<'a> {
    fn of_one(terms: Terms) -> Self {
        Self { terms, spread: Spread::OneTerm, pattern: None, proof: None }
    }

    /// Every key's record.
    fn records() -> Self {
        Self::of_one(IndexView::RECORDS.start.into()..IndexView::RECORDS.end.into())
    }

    /// The keys that may have any values.
    pub fn unknown() -> Self {
        Self::of_one(vec![term::UNKNOWN]..vec![term::UNKNOWN + 1])
    }

    fn text(field: usize, pattern: &'a Pattern, proof: Option<&'a Filter>) -> Self {
        let start = if pattern.is_open_before { &[][..] } else { &pattern.text };
        type Put = fn(usize, &[u8], &mut Vec<u8>);
        let (put, spread): (Put, _) = match pattern.is_open_before || pattern.is_open_after {
            true => (term::put_start, Spread::ManyTerms),
            false => (term::put_text, Spread::OneTerm),
        };
        Self {
            terms: term::between(&(start..=start), |text, to| put(field, text, to)),
            spread,
            pattern: Some(pattern),
            proof,
        }
    }

    fn circle(field: usize, circle: &Circle) -> Vec<Self> {
        let (south, north) = (term::band_of(*circle.latitudes().start()), term::band_of(*circle.latitudes().end()));
        let strips = (south..=north).cartesian_product(circle.longitudes());
        let bounds = match north - south < BANDS_MAX {
            true => strips.map(|(band, longitudes)| (band, *longitudes.start())..=(band, *longitudes.end())).collect(),
            false => vec![(south, -180.0)..=(north, 180.0)],
        };
        let terms = bounds.iter().map(|bounds| term::between(bounds, |it, to| term::put_in_band(field, 0, it, to)));
        terms.map(|terms| Self { terms, spread: Spread::Buckets, pattern: None, proof: None }).collect()
    }

    /// Visits its entries, or those of one bucket if each has its own.
    pub fn walk(&self, view: &IndexView, bucket: u8, visit: impl FnMut(IndexEntry) -> Seek) -> Result<(), Refusal> {
        let mut terms = self.terms.clone();
        if self.spread == Spread::Buckets {
            (terms.start[1], terms.end[1]) = (bucket, bucket);
        }
        view.entries(&terms.start..&terms.end, visit)
    }

    /// Whether a key may pass for having this term, and then the part of the filter that it surely passes, if any.
    #[inline]
    pub fn admits(&self, term: &[u8]) -> Option<Option<&'a Filter>> {
        match self.pattern.map(|pattern| (pattern, term::text_of(term))) {
            Some((pattern, Some(text))) => pattern.matches(text).then_some(self.proof),
            Some((_, None)) => Some(None),
            None => Some(self.proof),
        }
    }
}

pub(crate) struct Planner<'a> {
    pub schema: &'a Schema,
    pub view: &'a IndexView<'a>,
    /// Those that the query asks for.
    pub buckets: Vec<u8>,
}

impl Planner<'_> {
    pub fn plan<'f>(&self, filter: &'f Filter) -> Result<Vec<Lookup<'f>>, Refusal> {
        Ok(self.narrow(filter)?.unwrap_or_else(|| vec![Lookup::records()]))
    }

    /// There are none if a key with no term at all may pass.
    fn narrow<'f>(&self, filter: &'f Filter) -> Result<Option<Vec<Lookup<'f>>>, Refusal> {
        let each = |parts: &'f [Filter]| parts.iter().map(|part| self.narrow(part)).try_collect::<_, Vec<_>, _>();
        let (field, test) = match filter {
            Filter::All(parts) => return self.shortest(each(parts)?.into_iter().flatten().collect()),
            Filter::Any(parts) => {
                return Ok(each(parts)?.into_iter().collect::<Option<Vec<_>>>().map(itertools::concat));
            }
            Filter::Test(field, test) if !self.schema.fields[*field].lacks_terms => (*field, test),
            Filter::Not(_) | Filter::Test(..) => return Ok(None),
        };
        Ok(Some(match test {
            Test::Tags(patterns) => patterns.iter().map(|pattern| Lookup::text(field, pattern, Some(filter))).collect(),
            Test::Word(pattern) => vec![Lookup::text(field, pattern, Some(filter))],
            Test::Phrase(words) => {
                return self.shortest(words.iter().map(|it| vec![Lookup::text(field, it, None)]).collect());
            }
            Test::Circle(circle) => Lookup::circle(field, circle),
            Test::Numbers(range) if range.is_empty() => Vec::new(),
            Test::Numbers(range) => {
                let terms = term::between(range, |number, to| term::put_number(field, 0, number, to));
                vec![Lookup { terms, spread: Spread::Buckets, pattern: None, proof: Some(filter) }]
            }
        }))
    }

    fn shortest<'f>(&self, mut rivals: Vec<Vec<Lookup<'f>>>) -> Result<Option<Vec<Lookup<'f>>>, Refusal> {
        /// So a long query cannot make a race long.
        const RIVALS_MAX: usize = 8;
        // Those that take the fewest seeks start first.
        rivals.sort_by_key(|rival| rival.iter().map(|it| self.buckets_of(it, None).len()).sum::<usize>());
        rivals.truncate(RIVALS_MAX);
        let mut busy_bucket = None;
        for (mut count_max, is_sample) in HEATS.into_iter().filter(|_| rivals.len() > 1) {
            let (sample, mut winner) = (busy_bucket.filter(|_| is_sample), None);
            for (at, rival) in rivals.iter().enumerate() {
                let count = self.count(rival, count_max, sample, &mut busy_bucket)?;
                if count < count_max {
                    (count_max, winner) = (count, Some(at));
                }
                if count < HEATS[0].0 {
                    break;
                }
            }
            if let Some(winner) = winner {
                return Ok(Some(rivals.swap_remove(winner)));
            }
        }
        Ok(rivals.into_iter().next())
    }

    fn buckets_of(&self, lookup: &Lookup, sample: Option<u8>) -> Vec<u8> {
        if lookup.spread == Spread::Buckets && sample.is_none() {
            self.buckets.clone()
        } else {
            vec![sample.unwrap_or(0)]
        }
    }

    /// Counts entries up to a limit, in one bucket if that is given. It notes the bucket of the first that it meets.
    fn count(
        &self,
        lookups: &[Lookup],
        count_max: usize,
        sample: Option<u8>,
        met: &mut Option<u8>,
    ) -> Result<usize, Refusal> {
        let mut count = 0;
        for lookup in lookups {
            let within =
                sample.filter(|_| lookup.spread == Spread::OneTerm).and_then(|it| term::buckets().nth(it.into()));
            let within = within.map_or(0..=u64::MAX, |(_, positions)| positions);
            for bucket in self.buckets_of(lookup, sample) {
                if count >= count_max {
                    return Ok(count);
                }
                lookup.walk(self.view, bucket, |entry| {
                    met.get_or_insert(term::bucket_of(entry.position));
                    count += 1;
                    let is_over = count >= count_max || entry.position.0 > *within.end();
                    if is_over { Seek::Stop } else { Seek::Position(Position(*within.start())) }
                })?;
            }
        }
        Ok(count)
    }
}

//! Paths that are read again and again, in many documents.

use cellmesh_crdt::{Blob, Part, Unit};
use itertools::Itertools;
use smallvec::SmallVec;

use super::UNIT;
use super::node::Node;
use super::path::{Path, Segment, Selector};
use super::place::Step;
use super::select::select;
use super::stored::Role;
use super::visit::with_root;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::fields::{Found, TooBroad};
use crate::number::{Item, is_number_part};

#[derive(Debug)]
pub struct DocumentPaths {
    /// Each with the number of its segments. A parsed path cannot be shared between threads.
    sources: Vec<(Blob, usize)>,
    /// The members of the root that the paths lie under, unless one may lead anywhere.
    members: Option<Vec<Vec<u8>>>,
    /// Whether what one finds may depend on other values.
    pub has_filter: bool,
}

impl DocumentPaths {
    pub fn new(sources: Vec<Blob>) -> Result<Self, String> {
        let texts = Vec::from_iter(sources.iter().map(|source| &**source));
        let paths = Path::parse_all(&texts)?;
        let mut selectors = paths.iter().flat_map(|path| &path.segments).flat_map(|segment| &segment.selectors);
        let has_filter = selectors.any(|selector| matches!(selector, Selector::Filter(_)));
        let member = |path: &Path| match path.segments.first()? {
            Segment { descends: false, selectors } if !has_filter => match &selectors[..] {
                [Selector::Key(key)] => Some(key.clone()),
                _ => None,
            },
            _ => None,
        };
        let members = paths.iter().map(member).collect();
        let sources = sources.iter().cloned().zip(paths.iter().map(|path| path.segments.len())).collect();
        Ok(Self { sources, members, has_filter })
    }

    /// The matches of each, if the key is a document.
    pub fn read(&self, entry: &mut Entry) -> Result<Option<Found>, TooBroad> {
        let found = with_root(entry, |root, _| {
            let Some(root) = root else { return Ok(None) };
            let Some(members) = &self.members else {
                return self
                    .sources
                    .iter()
                    .map(|(source, _)| matches(&root, &segments(source)))
                    .try_collect()
                    .map(Some);
            };
            let under = |(member, (source, length)): (Option<Node>, &(Blob, usize))| match member {
                Some(member) if *length == 1 => matches(&member, &[]),
                Some(member) => matches(&member, &segments(source)[1..]),
                None => Ok(SmallVec::new()),
            };
            root.members_named(members).zip(&self.sources).map(under).try_collect().map(Some)
        });
        found.or_else(|failure| if failure == Failure::WRONG_TYPE { Ok(None) } else { Err(TooBroad) })
    }

    /// The parts that the matches depend on, if the unit is a document that exists whatever the others are.
    pub fn parts_in<'a>(&self, unit: &'a Unit) -> Option<impl Iterator<Item = &'a Part>> {
        (*unit.name == *UNIT && !unit.versions(&Role::Assigned.at(&[])).is_empty()).then_some(())?;
        Some(unit.parts.iter().filter(|part| {
            let number = is_number_part(part).then(|| Item::all(std::slice::from_ref(*part)).next());
            let mut place = number.flatten().map_or(&*part.name, |item| item.place);
            let member = Step::take(&mut place).and_then(Step::key);
            member.zip(self.members.as_ref()).is_none_or(|(member, chosen)| chosen.iter().any(|it| it == member))
        }))
    }
}

fn segments(source: &[u8]) -> Vec<Segment> {
    Path::parse(source).expect("it was parsed before").segments
}

/// Each path may do as much work as it could in a command of its own.
fn matches(start: &Node, segments: &[Segment]) -> Outcome<SmallVec<[Blob; 1]>> {
    start.meter().forget_work();
    let mut matches = SmallVec::new();
    let selected = select(start, segments, &mut |node| {
        let json = Blob::new(&node.json());
        node.meter().hold(size_of::<Blob>() + json.len()).map(|()| matches.push(json))
    });
    selected.map(|()| matches)
}
